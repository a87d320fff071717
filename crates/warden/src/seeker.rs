//! What a run does while it knows no leader: it enrols with one, leaves an era that is over, or
//! makes a cold start.
//!
//! A cold start begins a new era with the newest log. It needs *every* listed warden, because any of them
//! may be the only one whose disk has not gone back. It needs no server.
//!
//! 1. The candidate looks for a later list on the servers that answer, since its disk and its pool file may both be old.
//! 2. It asks every warden of the latest list how far its log goes, and goes on only if its own log is the newest.
//! 3. Each of them promises it a higher era, and says again how far its log goes.
//! 4. If its own log is still the newest, it stores that log's state as the era's first snapshot.
//!
//! A warden that was once alone, has gone back to that time, and reaches neither a later map nor another warden,
//! begins an era that it should not. Half of the servers must store the mark of a commit, so it confirms nothing, and its
//! era [ends](crate::run::Run::outlast_the_list) with the first news of the later list.
//!
//! `testing/models/cold_start.pml` is a model of these steps.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use keelring_protocol::council::WardenList;
use keelring_protocol::{Instant, planted};

use crate::census::{Census, Obstacle};
use crate::host::{host, now, random};
use crate::peers::{Message, Stage, Status, ask, survey};
use crate::raft::Era;
use crate::run::{ColdStart, Run};

/// Members leave an era that has had no leader for this long although all of them answer. Raft can
/// stall for ever if runs end in the middle of a change of voters.
const STALL_MAX: Duration = Duration::from_secs(5);

/// What a step has led to.
pub enum Next {
    /// The reason is for an operator.
    Wait(String),
    /// The run must end, so that the warden can belong to another era.
    Leave,
}

pub struct Seeker<'a> {
    run: &'a Run,
    /// Since when everybody has answered, and nobody has led.
    stalled_since: Option<Instant>,
}

impl Seeker<'_> {
    pub fn new(run: &Run) -> Seeker<'_> {
        Seeker { run, stalled_since: None }
    }

    pub async fn step(&mut self) -> io::Result<Next> {
        let (before, stalled_since) = (self.run.status(), self.stalled_since.take());
        let has_looked = host().sight().has_looked || planted!("cold-start-ignores-the-servers");
        let (answers, lists) = (self.run.survey().await, self.run.lists());
        let (census, is_waiting) =
            (Census { list: &lists.wanted, answers: &answers }, before.stage == Stage::Waiting);
        if is_waiting && !lists.wanted.addresses.contains(&before.address) {
            return Ok(Next::Wait(Obstacle::Unlisted(lists.wanted.addresses).to_string()));
        }
        let all_answer = census.check_all_answer();
        let leaders = answers.iter().filter(|status| status.stage == Stage::Leading);
        let leaders = leaders.filter_map(|status| Some((&status.address, status.tip.as_ref()?)));
        // An era that is about to end for another list is not worth joining.
        let leaders = leaders.filter(|(_, tip)| {
            tip.era.epoch >= lists.decided.epoch
                && tip.list().addresses.contains(&before.address)
                && !(lists.is_changing() && all_answer.is_ok())
        });
        if let Some((leader, tip)) = leaders.max_by_key(|(_, tip)| tip.era) {
            if is_waiting {
                ask::<()>(leader, &Message::Enrol(before.address, before.run)).await;
            } else if tip.membership.get_node(&before.run).is_none()
                && !planted!("dropped-warden-never-enrols-again")
            {
                return Ok(Next::Leave);
            }
            return Ok(Next::Wait(format!(
                "the leader, {leader}, has not called it; check that {} can be reached from there",
                self.run.address
            )));
        }

        let outcome = match all_answer {
            Ok(()) if is_waiting && !has_looked => {
                return Ok(Next::Wait("it is still looking at the servers".into()));
            }
            Ok(()) if is_waiting => self.bid(&lists.wanted, &answers).await,
            Ok(()) => {
                let since = *self.stalled_since.insert(stalled_since.unwrap_or_else(now));
                let is_over = !census.can_elect() || now() - since > STALL_MAX;
                if is_over && !planted!("member-stays-in-a-dead-era") {
                    return Ok(Next::Leave);
                }
                Ok(None)
            }
            Err(obstacle) => Err(obstacle),
        };
        match outcome {
            Err(obstacle) => return Ok(Next::Wait(obstacle.to_string())),
            Ok(None) => {}
            Ok(Some(start @ ColdStart { era, .. })) => {
                if self.run.begin_era(start).await? {
                    log::debug!("cold start of era {} in history {:x}", era.number, era.history);
                }
            }
        }
        Ok(Next::Wait("the wardens are choosing one; see their logs if this lasts".into()))
    }

    /// Cold start 2 and 3. Gives the era that this warden may found, if it is its turn.
    async fn bid(
        &self,
        list: &WardenList,
        answers: &[Status],
    ) -> Result<Option<ColdStart>, Obstacle> {
        let (census, own) = (Census { list, answers }, &self.run.address);
        if !census.is_turn_of(own)? {
            return Ok(None);
        }
        let number = census.next_era();
        let promise = || Message::Promise(list.clone(), number);
        if self.run.answer(promise()).await.is_none() {
            return Ok(None);
        }
        let mut answers =
            survey(&(&list.addresses - &BTreeSet::from([own.clone()])), &promise()).await;
        let status = self.run.status();
        let history = status.tip.as_ref().map_or_else(random, |tip| tip.era.history);
        answers.push(status);
        let census = Census { list, answers: &answers };
        Ok(census.is_turn_of(own)?.then(|| ColdStart {
            era: Era { epoch: list.epoch, number, id: random(), history },
            members: census.first_members(),
            is_vouched_for: census.vouches_for_the_newest(),
        }))
    }
}
