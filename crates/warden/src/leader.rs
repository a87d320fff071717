//! One term of a leader: its commits, and its care of the voters.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::council::{Deposed, PATIENCE, Standing, WardenList};
use keelring_protocol::{Instant, planted};
use keelring_verbs::Pending;
use openraft::{ChangeMembers, ReadPolicy};

use crate::host::{host, now, random, sleep, within};
use crate::lists::Lists;
use crate::machine::Term;
use crate::member::Member;
use crate::pace::{Pace, SLOW};
use crate::peers::{Message, Stage, ask, survey};
use crate::raft::{Command, Era, RunId};

/// How often the leader asks the other wardens how they are.
const ROUND: Duration = Duration::from_millis(200);

/// For so long a voter must reach more servers than the leader. A server that comes or goes is not noticed by all at once.
const SHORTFALL_MAX: Duration = Duration::from_secs(4);

/// A voter must beat a slow leader in so many trials in a row, since a lossy server gives everybody bad luck at times.
const TRIALS: usize = 3;

/// The pause after a search for a quicker voter.
const TRIAL_PAUSE: Duration = Duration::from_secs(3);

pub struct Leader {
    member: Member,
    term: u64,
    /// The other runs that have answered in the last round and have caught up, with how many servers each reaches.
    up: RefCell<BTreeMap<RunId, usize>>,
}

impl Leader {
    pub fn new(member: Member, term: u64) -> Leader {
        Leader { member, term, up: RefCell::default() }
    }

    pub fn check(&self) -> Result<(), Deposed> {
        if self.member.leads() == Some(self.term) { Ok(()) } else { Err(Deposed) }
    }

    /// One line for each listed warden. A run counts only once its vote is committed.
    pub fn standings(&self) -> Vec<Standing> {
        let committed = self.member.metric(|now| now.committed_membership_config.clone());
        let voters = committed.get_joint_config().first().into_iter().flatten();
        let up = voters.filter(|run| *run == self.own() || self.up.borrow().contains_key(run));
        let up = BTreeSet::from_iter(up.filter_map(|run| committed.get_node(run)));
        let standing = |address| Standing { is_up: up.contains(&address), address };
        self.wardens().addresses.into_iter().map(standing).collect()
    }

    fn own(&self) -> &RunId {
        self.member.raft.node_id()
    }

    /// Gives each warden's vote to its latest run, once that has caught up, and forgets the runs that have ended.
    /// A silent warden keeps its vote, so that its return makes up for the next failure.
    pub async fn govern(&self) -> Infallible {
        loop {
            let (membership, mut others) = (self.member.membership(), self.wardens().addresses);
            others.retain(|address| membership.get_node(self.own()) != Some(address));
            let answers = survey(&others, &Message::Status(Lists::decided(self.wardens()))).await;
            let up = answers.iter().filter(|it| {
                it.stage >= Stage::CaughtUp && membership.get_node(&it.run) == Some(&it.address)
            });
            self.up.replace(up.map(|it| (it.run, it.reached)).collect());
            let successor = |run: &RunId| {
                let address = membership.get_node(run)?;
                answers.iter().find(|it| it.address == *address && it.run != *run).map(|it| it.run)
            };
            let heir = |run: &RunId| successor(run).filter(|it| self.up.borrow().contains_key(it));
            let learners = membership.nodes().map(|it| *it.0);
            let learners = learners.filter(|run| membership.voter_ids().all(|voter| voter != *run));
            let ended = BTreeSet::from_iter(learners.filter(|run| successor(run).is_some()));
            let change = match &membership.get_joint_config()[..] {
                _ if membership != self.member.membership() => None,
                // The leader that began this change may have died.
                [_, .., newest] => Some(ChangeMembers::ReplaceAllVoters(newest.clone())),
                [voters] if voters.iter().any(|it| heir(it).is_some()) => {
                    let voters = voters.iter().map(|it| heir(it).unwrap_or(*it));
                    Some(ChangeMembers::ReplaceAllVoters(voters.collect()))
                }
                _ => (!ended.is_empty()).then_some(ChangeMembers::RemoveNodes(ended)),
            };
            if let Some(change) = change {
                _ = within(PATIENCE, self.member.raft.change_membership(change, true)).await;
            }
            sleep(ROUND).await;
        }
    }

    /// Hands the lead to a voter that reaches more servers, since the leader alone works on them.
    pub async fn give_way(&self) -> Infallible {
        let mut short_since = None;
        loop {
            sleep(ROUND).await;
            let (membership, own) = (self.member.membership(), host().sight().reached);
            let reach = |run| Some((*self.up.borrow().get(&run)?, run));
            let best = membership.voter_ids().filter_map(reach).max();
            let better = best.filter(|it| it.0 > own && !planted!("blind-leader-stays"));
            short_since = better.map(|_| short_since.unwrap_or_else(now));
            if let Some((_, heir)) = better
                && short_since.take_if(|since| now() - *since > SHORTFALL_MAX).is_some()
            {
                log::warn!("another warden reaches more servers than this one, and takes the lead");
                _ = self.member.raft.trigger().transfer_leader(heir).await;
            }
        }
    }

    /// Hands the lead to a voter whose link to the servers is much better, and notes when in `outpaced_at`.
    pub async fn give_way_if_slow(
        &self,
        copied: impl Fn() -> u64,
        outpaced_at: &Cell<Option<Instant>>,
    ) -> Infallible {
        loop {
            sleep(ROUND).await;
            if host().sight().slowest <= 2 * SLOW || planted!("slow-leader-stays") {
                continue;
            }
            if let Some(heir) = self.find_quicker(&copied).await {
                log::warn!(
                    "another warden has a much better link to the servers, and takes the lead"
                );
                outpaced_at.set(Some(now()));
                _ = self.member.raft.trigger().transfer_leader(heir).await;
            }
            sleep(TRIAL_PAUSE).await;
        }
    }

    async fn find_quicker(&self, copied: &impl Fn() -> u64) -> Option<RunId> {
        let (membership, own) = (self.member.membership(), self.member.raft.node_id());
        let others = membership.voter_ids().filter(|run| run != own);
        let others = others.filter_map(|run| Some((run, &**membership.get_node(&run)?)));
        let (mut rivals, first) = (Vec::from_iter(others), random() as usize);
        if rivals.is_empty() || !Pace::measure(first, copied).await.is_slow() {
            return None;
        }
        for _ in 0..TRIALS {
            let asking = rivals.iter().map(async |&(run, address)| {
                Some((ask::<Pace>(address, &Message::Pace(first)).await?, (run, address)))
            });
            let (pace, answers) = join(Pace::measure(first, copied), join_all(asking)).await;
            let mut winners = Vec::from_iter(answers.into_iter().flatten());
            winners.retain(|it| it.0.beats(&pace));
            winners.sort_by_key(|it| it.0.total());
            rivals = winners.into_iter().map(|it| it.1).collect();
            rivals.first()?;
        }
        // One that reaches fewer servers would hand the lead back.
        let (reached, up) = (host().sight().reached, self.up.borrow());
        rivals.into_iter().map(|it| it.0).find(|run| up.get(run) >= Some(&reached))
    }
}

impl Term for Leader {
    fn era(&self) -> Era {
        self.member.store.era
    }

    fn wardens(&self) -> WardenList {
        self.era().list(&self.member.membership())
    }

    fn commit(&self, command: Vec<u8>) -> Pending<'_, Result<Vec<u8>, Deposed>> {
        Box::pin(async {
            self.check()?;
            let written = self.member.raft.client_write(Command(command)).await;
            written.map(|reply| reply.data).map_err(|_| Deposed)
        })
    }

    fn confirm(&self) -> Pending<'_, Result<(), Deposed>> {
        Box::pin(async {
            if planted!("leader-reads-without-a-majority") {
                return Ok(());
            }
            let confirmed = self.member.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
            confirmed.map_err(|_| Deposed).and_then(|_| self.check())
        })
    }
}
