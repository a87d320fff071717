//! What the rolls and the wardens' answers allow while nobody leads.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::council::roll::{Card, Role, Rolls};
use keelring_protocol::planted;

use crate::peers::{Stage, Status};
use crate::plan::voter_count;
use crate::raft::Membership;

/// Why there can be no cold start.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "it waits for the wardens at {0:?}; start them, or run `keelring warden remove ADDRESS` \
         for those that are gone for good"
    )]
    Absent(BTreeSet<String>),
    #[error(
        "too few of the {0} servers answer and are formatted; start and format them, or run \
         `keelring warden remove --force` if they are gone for good"
    )]
    TooFewServers(usize),
    #[error(
        "the servers list another warden at its address; give each one an address of its own with \
         --advertise, or run `keelring warden remove {0}` if the other is gone for good"
    )]
    Twin(String),
}

pub struct Census<'a> {
    pub rolls: &'a Rolls,
    pub answers: &'a [Status],
}

/// The cards of the voters in a warden's log.
fn voters(status: &Status) -> impl Iterator<Item = &Card> {
    let memberships = status.tip.iter().map(|tip| &tip.membership);
    memberships.flat_map(|it| it.voter_ids().filter_map(|run| it.get_node(&run)))
}

/// Whether a warden's own log has it as a voter, at this address or another.
pub fn has_voted(status: &Status) -> bool {
    voters(status).any(|card| card.id == status.card.id)
}

impl Census<'_> {
    /// The warden whose log a cold start would use. Of two histories, the servers' one wins.
    pub fn newest(&self) -> Option<&Status> {
        let listed = self.rolls.cards(Role::Voter);
        self.answers.iter().max_by_key(|status| {
            let rank = status.tip.as_ref().map(|tip| {
                let last = Some(tip.last).filter(|_| !planted!("cold-start-from-any-log"));
                (self.rolls.era().is_of(tip.era.history), tip.era, last)
            });
            (rank, has_voted(status), listed.contains(&status.card), &status.card)
        })
    }

    /// The answer that shows what has become of the warden with this card. Its directory may have
    /// moved to another address, or its address may have another directory.
    fn heir(&self, card: &Card, required: &BTreeSet<Card>) -> Option<&Status> {
        let has_moved_here = |status: &Status| {
            required.iter().any(|it| it.id == status.card.id && it.address != status.card.address)
        };
        let here = self.answers.iter().find(|status| status.card.address == card.address);
        here.filter(|status| status.card.id == card.id || !has_moved_here(status))
            .or_else(|| self.answers.iter().find(|status| status.card.id == card.id))
    }

    /// The answers of all wardens that may vote in some era, or may be founding one.
    pub fn required(&self) -> Result<Vec<&Status>, Obstacle> {
        let newest = self.newest();
        let mut cards: BTreeSet<Card> = newest.into_iter().flat_map(voters).cloned().collect();
        if !planted!("cold-start-ignores-the-rolls") {
            cards.extend(self.rolls.cards(Role::Voter));
        }
        // A candidate may have won unseen, unless a log shows its era or a later one.
        let seen = newest.and_then(|it| it.tip.as_ref()).map_or(0, |tip| tip.era.word.number());
        for _ in self.answers.iter().filter(|_| !planted!("cold-start-forgets-candidates")) {
            let heirs = cards.iter().filter_map(|card| self.heir(card, &cards)).chain(newest);
            let candidates = heirs.flat_map(|heir| &heir.candidates).filter(|it| *it.1 > seen);
            cards.extend(Vec::from_iter(candidates.map(|(card, _)| card.clone())));
        }
        let heirs = Vec::from_iter(cards.iter().filter_map(|card| self.heir(card, &cards)));
        let absent = cards.iter().filter(|card| self.heir(card, &cards).is_none());
        let absent = absent.filter(|card| !self.rolls.is_struck(card));
        let absent = BTreeSet::from_iter(absent.map(|card| card.address.clone()));
        let is_enough = planted!("cold-start-by-a-majority") && heirs.len() > absent.len();
        if absent.is_empty() || is_enough { Ok(heirs) } else { Err(Obstacle::Absent(absent)) }
    }

    /// Whether most voters of the newest log have answered from their own disks. One of those has each confirmed entry.
    pub fn vouches_for_the_newest(&self) -> bool {
        let Some(tip) = self.newest().and_then(|it| it.tip.as_ref()) else { return false };
        let vouches = |run: &&u64| {
            let id = tip.membership.get_node(run).map(|card| card.id);
            self.answers.iter().any(|it| Some(it.card.id) == id && !it.is_doubted)
        };
        let mut sets = tip.membership.get_joint_config().iter();
        sets.all(|set| 2 * set.iter().filter(vouches).count() > set.len())
    }

    /// Whether a warden that the rolls list as a standby has not answered.
    pub fn misses_a_standby(&self) -> bool {
        let cards = self.rolls.cards(Role::Standby);
        cards.iter().any(|card| self.heir(card, &cards).is_none())
    }

    /// Whether the rolls that were read must name every voter, and show this candidate to all
    /// others. A voter is on most rolls already, so half of the servers are enough for it.
    pub fn check_servers(&self, candidate: &Status) -> Result<(), Obstacle> {
        let (formatted, servers) = (self.rolls.formatted(), self.rolls.servers);
        let is_enough = match &candidate.tip {
            _ if !self.rolls.cards(Role::Waiver).is_empty() => true,
            _ if planted!("cold-start-with-a-minority-of-servers") => true,
            // Only a leader formats servers that have rebooted, so those must not keep it from leading.
            Some(_) if has_voted(candidate) => 2 * (formatted + self.rolls.blank) >= servers,
            Some(_) => 2 * (formatted + self.rolls.blank) > servers,
            None => 2 * formatted > servers,
        };
        if is_enough { Ok(()) } else { Err(Obstacle::TooFewServers(servers)) }
    }

    /// Whether this warden has the newest log, and no era can go on.
    pub fn is_turn_of(&self, card: &Card) -> Result<bool, Obstacle> {
        let all_wait = self.required()?.iter().all(|status| status.stage == Stage::Waiting);
        let Some(own) = self.newest().filter(|newest| newest.card == *card) else {
            return Ok(false);
        };
        // Wardens behind two NATs can have the same address, so nobody vouches for its own predecessor
        // unless a leader has.
        let is_logged =
            |other: &Card| own.tip.iter().any(|tip| tip.membership.nodes().any(|it| it.1 == other));
        let is_twin = |other: &Card| other.address == card.address && other != card;
        let listed = self.rolls.cards(Role::Voter);
        if listed.iter().any(|other| is_twin(other) && !is_logged(other))
            && !planted!("warden-takes-a-twin-for-its-predecessor")
        {
            return Err(Obstacle::Twin(card.address.clone()));
        }
        Ok(all_wait)
    }

    /// Whether Raft can find a leader by itself: some voter knows a majority of runs that still last.
    pub fn can_elect(&self) -> bool {
        let members = self.answers.iter().filter(|status| status.stage >= Stage::CaughtUp);
        let tips = members.filter_map(|status| {
            status
                .tip
                .as_ref()
                .filter(|tip| tip.membership.voter_ids().any(|run| run == status.run))
        });
        let lasts = |run: &&u64| self.answers.iter().any(|status| status.run == **run);
        tips.max_by_key(|tip| (tip.era, tip.last)).is_some_and(|tip| {
            let mut sets = tip.membership.get_joint_config().iter();
            sets.all(|set| 2 * set.iter().filter(lasts).count() > set.len())
        })
    }

    /// A number above every era that anybody has seen or promised.
    pub fn next_era(&self) -> u32 {
        let logged = self.answers.iter().filter_map(|it| Some(it.tip.as_ref()?.era.word.number()));
        let promised = self.answers.iter().map(|status| status.promised);
        logged.chain(promised).fold(self.rolls.era().number(), u32::max).saturating_add(1)
    }

    /// The voters with which the new era begins. With the founder alone, its first commits would be
    /// on one disk.
    pub fn first_voters(&self) -> Result<Membership, Obstacle> {
        let (mut all, mut runs) = (self.required()?, BTreeSet::new());
        all.splice(..0, self.newest());
        all.retain(|status| runs.insert(status.run));
        all.truncate(if planted!("founder-votes-alone") { 1 } else { voter_count(all.len()) });
        let cards: BTreeMap<_, _> = all.iter().map(|it| (it.run, it.card.clone())).collect();
        let voters = cards.keys().copied().collect();
        Ok(Membership::new(vec![voters], cards).expect("each voter has a card"))
    }
}
