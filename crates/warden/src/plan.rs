//! Which wardens should vote, and which should stand by.

use std::collections::BTreeSet;
use std::time::Duration;

use keelring_protocol::council::Standing;
use keelring_protocol::council::roll::Card;
use keelring_protocol::planted;

use crate::raft::RunId;

const VOTERS_MAX: usize = 5;

/// After this long a silence, a standby is forgotten, or takes the place of a voter.
const REPLACE_AFTER: Duration = Duration::from_secs(10);

/// How many of so many wardens vote. An even number would survive no more failures than one fewer.
pub fn voter_count(wardens: usize) -> usize {
    let most = wardens.clamp(1, VOTERS_MAX);
    if planted!("even-number-of-voters") { most } else { (most - 1) | 1 }
}

/// A warden keeps its address when it loses its directory, and its directory when it moves.
pub fn is_same_warden(one: &Card, other: &Card) -> bool {
    one.address == other.address || one.id == other.id
}

/// Whether the leader that gave these standings counts on this warden as much as it is going to.
/// Until then, the next warden must not be stopped.
pub fn has_its_place(address: &str, standings: &[Standing]) -> bool {
    let (voters, up) =
        (standings.iter().filter(|it| it.votes), standings.iter().filter(|it| it.is_up));
    let has_vacancy =
        voters.clone().any(|it| !it.is_up) || voters.count() < voter_count(up.clone().count());
    let may_stand_by = !has_vacancy || planted!("standby-is-ready-beside-a-vacancy");
    up.into_iter().any(|it| it.address == address && (it.votes || may_stand_by))
}

/// What the leader knows of a member.
#[derive(Debug)]
pub struct Seen {
    pub run: RunId,
    pub card: Card,
    pub votes: bool,
    /// It has just answered, and has caught up.
    pub is_up: bool,
    /// Zero if it has just answered.
    pub silence: Duration,
    /// Another run answers at its address.
    pub has_ended: bool,
    /// It is silent, and an operator has said that it is dead.
    pub is_struck: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    pub voters: BTreeSet<RunId>,
    /// The standbys to forget.
    pub gone: BTreeSet<RunId>,
}

/// `may_vote` says which of the standbys can be chosen.
pub fn plan(leader: RunId, members: &[Seen], may_vote: impl Fn(&Seen) -> bool) -> Plan {
    let standbys = || members.iter().filter(|it| !it.votes && it.is_up && may_vote(it));
    let succeeds = |standby: &Seen, voter: &Seen| {
        voter.votes && !voter.is_up && is_same_warden(&standby.card, &voter.card)
    };
    let keeps_all = planted!("leader-keeps-a-voter-that-is-gone");
    let voters = members.iter().filter(|it| it.votes).filter_map(|voter| match voter.silence {
        _ if voter.run == leader => Some((0, voter)),
        _ if voter.is_struck || standbys().any(|standby| succeeds(standby, voter)) => None,
        silence if silence < REPLACE_AFTER || keeps_all => Some((1, voter)),
        _ => Some((3, voter)),
    });
    let newcomers = standbys().map(|standby| {
        (if members.iter().any(|voter| succeeds(standby, voter)) { 1 } else { 2 }, standby)
    });
    let mut ranked = Vec::from_iter(voters.chain(newcomers));
    ranked.sort_by_key(|(rank, member)| (*rank, member.silence));
    // Only an operator lowers the number of voters. With fewer, the return of a silent one would not
    // make up for the next failure. So only members that are up raise it: the others may be gone for good.
    let seats = members.iter().filter(|it| it.votes && !planted!("silence-lowers-the-voters"));
    let up = ranked.iter().filter(|(_, it)| it.is_up || planted!("dead-voter-raises-the-voters"));
    ranked.truncate(voter_count(seats.count().clamp(up.count(), ranked.len())));
    let is_gone =
        |it: &&Seen| !it.votes && (it.has_ended || it.is_struck || it.silence >= REPLACE_AFTER);
    Plan {
        voters: ranked.iter().map(|(_, member)| member.run).collect(),
        gone: members.iter().filter(is_gone).map(|member| member.run).collect(),
    }
}
