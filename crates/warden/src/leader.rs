//! One term of a leader: its commits, and its care of the voters and of the rolls.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::council::roll::{self, Cards, Change, Role, Rolls};
use keelring_protocol::council::{Deposed, PATIENCE, Standing};
use keelring_protocol::{Instant, planted};
use keelring_verbs::Pending;
use openraft::{ChangeMembers, ReadPolicy};

use crate::host::{host, now, random, sleep, within};
use crate::machine::Term;
use crate::member::Member;
use crate::pace::{Pace, SLOW};
use crate::peers::{Message, Stage, ask, survey};
use crate::plan::{Plan, Seen, plan};
use crate::raft::{Command, RunId};

/// How often the leader asks the other wardens how they are.
const ROUND: Duration = Duration::from_millis(200);

/// How often it reads the rolls while it has nothing new for them.
const ROLL_PERIOD: Duration = Duration::from_millis(500);

/// A voter must beat a slow leader in so many trials in a row, since a lossy server gives everybody bad luck at times.
const TRIALS: usize = 3;

/// The pause after a search for a quicker voter.
const TRIAL_PAUSE: Duration = Duration::from_secs(3);

pub struct Leader {
    member: Member,
    term: u64,
    /// What the rolls should say.
    cards: RefCell<Cards>,
    /// When each member last answered, and whether it is up.
    heard: RefCell<BTreeMap<RunId, (Instant, bool)>>,
    /// Whether the servers that answer have been told of this era.
    pub has_posted: Cell<bool>,
    /// When the last reading of the rolls began, and how many servers it reached, if it missed any.
    shortfall: Cell<Option<(Instant, usize)>>,
    /// Whether a reading of the rolls has been slow since the last trial.
    has_lagged: Cell<bool>,
}

/// The rolls show that another era has begun. Only an operator's removal of a live warden, or the
/// loss of both disks and rolls, can lead to that.
pub struct Superseded;

impl Leader {
    pub fn new(member: Member, term: u64) -> Leader {
        let (cards, heard, has_posted, shortfall, has_lagged) = Default::default();
        let leader = Leader { member, term, cards, heard, has_posted, shortfall, has_lagged };
        leader.cards.replace(leader.cards_for(&BTreeSet::new()));
        leader
    }

    pub fn check(&self) -> Result<(), Deposed> {
        if self.member.leads() == Some(self.term) { Ok(()) } else { Err(Deposed) }
    }

    /// One line for each address. Of two runs there, a voter's counts. A change of the voters shows
    /// only once all of it is committed.
    pub fn standings(&self) -> Vec<Standing> {
        let (membership, heard) = (self.member.membership(), self.heard.borrow());
        let committed = self.member.metric(|now| now.committed_membership_config.clone());
        let mut all = Vec::from_iter(membership.nodes().map(|(run, card)| Standing {
            address: card.address.clone(),
            votes: committed.get_joint_config().first().is_some_and(|it| it.contains(run)),
            is_up: run == self.member.raft.node_id() || heard.get(run).is_some_and(|it| it.1),
        }));
        all.sort_by_key(|it| (it.address.clone(), !it.votes, !it.is_up));
        all.dedup_by(|later, first| later.address == first.address);
        all
    }

    /// Keeps the right wardens voting, and the rolls true.
    pub async fn govern(&self) -> Superseded {
        let (mut rolls, mut due, mut is_on_most_rolls) = (Rolls::default(), now(), false);
        let own = *self.member.raft.node_id();
        loop {
            let membership = self.member.membership();
            // The first round goes straight to the rolls, since the office waits for that.
            let members = match self.has_posted.get() {
                true => self.muster(&rolls).await,
                false => Vec::new(),
            };
            let planned = plan(own, &members, |_| true).voters;
            let cards = self.cards_for(&planned);
            if self.cards.replace(cards.clone()) != cards || now() >= due {
                // A warden that has restarted has no vote until this round or the next gives it back.
                let is_settled = members.iter().all(|it| it.votes == planned.contains(&it.run));
                let hurry = async {
                    while is_settled && self.member.membership() == membership {
                        sleep(ROUND / 4).await;
                    }
                };
                let began = now();
                rolls = Rolls::read_until(host().reach(), hurry).await;
                if !rolls.is_cut_short {
                    self.has_lagged.update(|it| it || now() > began + 2 * SLOW);
                    let reached = rolls.reached();
                    self.shortfall.set((reached < rolls.servers).then_some((began, reached)));
                }
                if rolls.era() > self.member.store.era.word
                    && !planted!("leader-ignores-a-later-era")
                {
                    return Superseded;
                }
                is_on_most_rolls = self.post(&mut rolls, cards, &members).await;
                due = now() + ROLL_PERIOD;
                self.has_posted.set(true);
            }
            // A cold start could overlook a voter that is not on most rolls.
            let may_vote = |standby: &Seen| {
                is_on_most_rolls
                    || members.iter().any(|it| it.votes && it.card.address == standby.card.address)
                    || planted!("warden-votes-before-it-is-on-the-rolls")
            };
            if !members.is_empty() {
                self.carry_out(plan(own, &members, may_vote), &members).await;
            }
            sleep(ROUND).await;
        }
    }

    /// Hands the lead to a voter that reaches more servers, since the leader alone works on them.
    pub async fn give_way(&self) -> Infallible {
        loop {
            sleep(ROLL_PERIOD).await;
            let shortfall = self.shortfall.get().filter(|_| !planted!("blind-leader-stays"));
            let Some((_, before)) = shortfall else { continue };
            let membership = self.member.membership();
            let is_up = |run: &RunId| self.heard.borrow().get(run).is_some_and(|it| it.1);
            let others = membership.voter_ids().filter(|run| run != self.member.raft.node_id());
            let answers = others.filter(is_up).map(async |run| {
                Some((
                    ask::<usize>(&membership.get_node(&run)?.address, &Message::Reach).await?,
                    run,
                ))
            });
            let best = join_all(answers).await.into_iter().flatten().max();
            let Some((most, heir)) = best.filter(|(most, _)| *most > before) else { continue };
            // The server may just have come back for everybody.
            let answered_at = now();
            while self.shortfall.get().is_some_and(|(began, _)| began < answered_at) {
                sleep(ROUND).await;
            }
            if self.shortfall.get().is_some_and(|(_, reached)| reached < most) && is_up(&heir) {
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
            if !self.has_lagged.take() || planted!("slow-leader-stays") {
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
        let others = others.filter_map(|run| Some((run, &*membership.get_node(&run)?.address)));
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
        let reached = Rolls::read(host().reach()).await.reached();
        for (run, address) in rivals {
            let reaches_all = ask::<usize>(address, &Message::Reach).await >= Some(reached);
            if reaches_all && self.heard.borrow().get(&run).is_some_and(|it| it.1) {
                return Some(run);
            }
        }
        None
    }

    /// Waits until every member that is up has the whole log. No commit waits for a standby.
    pub async fn hand_on(&self) {
        // This queues behind every commit that was begun.
        _ = self.confirm().await;
        let lags = |run: &RunId| {
            let matched = self.member.metric(|now| *now.replication.as_ref()?.get(run)?);
            matched < self.member.store.last()
        };
        while self.check().is_ok() && self.heard.borrow().iter().any(|(run, it)| it.1 && lags(run))
        {
            sleep(ROUND / 40).await;
        }
    }

    async fn muster(&self, rolls: &Rolls) -> Vec<Seen> {
        let (membership, own) = (self.member.membership(), self.member.raft.node_id());
        let others = membership.nodes().filter(|(run, _)| *run != own);
        let addresses = others.map(|(_, card)| card.address.clone()).collect();
        let answers = survey(&addresses, &Message::Status).await;
        let (now, struck, earlier) = (now(), rolls.cards(Role::Struck), self.heard.take());
        let members = membership.nodes().map(|(run, card)| {
            let answer = answers.iter().find(|status| status.card.address == card.address);
            let stage = answer.filter(|status| status.run == *run).map(|status| status.stage);
            let stage = if run == own { Some(Stage::Leading) } else { stage };
            let heard_at = earlier.get(run).filter(|_| stage.is_none()).map_or(now, |it| it.0);
            let is_up = stage >= Some(Stage::CaughtUp);
            self.heard.borrow_mut().insert(*run, (heard_at, is_up));
            Seen {
                run: *run,
                card: card.clone(),
                votes: membership.voter_ids().any(|voter| voter == *run),
                is_up,
                silence: now - heard_at,
                has_ended: answer.is_some() && stage.is_none(),
                is_struck: answer.is_none()
                    && stage.is_none()
                    && struck.iter().any(|it| it.address == card.address),
            }
        });
        members.collect()
    }

    /// A warden has a voter's card from before it votes until its leaving is committed.
    fn cards_for(&self, planned: &BTreeSet<RunId>) -> Cards {
        let mut cards = Cards::new();
        self.member.metric(|now| {
            for membership in [&now.membership_config, &now.committed_membership_config] {
                for (run, card) in membership.nodes() {
                    let role = cards.entry(card.clone()).or_insert(Role::Standby);
                    if planned.contains(run) || membership.voter_ids().any(|voter| voter == *run) {
                        *role = Role::Voter;
                    }
                }
            }
        });
        cards
    }

    /// Says whether most servers now have the cards. An operator's word on a member stays on the
    /// rolls until that member is dropped, or answers.
    async fn post(&self, rolls: &mut Rolls, mut cards: Cards, members: &[Seen]) -> bool {
        for struck in rolls.cards(Role::Struck) {
            let is_up = members.iter().any(|it| it.is_up && it.card.address == struck.address);
            if !is_up && cards.extract_if(.., |card, _| card.address == struck.address).count() > 0
            {
                cards.insert(struck, Role::Struck);
            }
        }
        // The rolls were read before this, so a deposed leader's CAS finds none of its successor's words.
        if within(PATIENCE, self.confirm()).await != Some(Ok(())) {
            return false;
        }
        let change = Change { era: self.member.store.era.word, put: &cards, drops: &|_| true };
        2 * rolls.change(change).await > rolls.servers
    }

    async fn carry_out(&self, plan: Plan, members: &[Seen]) {
        let membership = self.member.membership();
        let mustered = members.iter().filter(|it| it.votes).map(|it| it.run).collect();
        let change = match &membership.get_joint_config()[..] {
            // The leader that began this change may have died.
            [_, .., newest] => ChangeMembers::ReplaceAllVoters(newest.clone()),
            [voters] if *voters != mustered => return,
            [voters] if *voters != plan.voters => ChangeMembers::ReplaceAllVoters(plan.voters),
            _ if !plan.gone.is_empty() => ChangeMembers::RemoveNodes(plan.gone),
            _ => return,
        };
        _ = within(PATIENCE, self.member.raft.change_membership(change, true)).await;
    }
}

impl Term for Leader {
    fn history(&self) -> u64 {
        self.member.store.era.history
    }

    fn era(&self) -> u32 {
        self.member.store.era.word.number()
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

    fn roll(&self) -> Vec<u8> {
        roll::image(self.member.store.era.word, &self.cards.borrow())
    }
}
