//! What a run does while it knows no leader: it enrols with one, leaves an era that is over, or
//! makes a cold start.
//!
//! A cold start begins a new era with the newest log. It needs *every* voter, because any of them
//! may be the only one whose disk has not gone back.
//!
//! 1. The candidate puts its card on the rolls, as a voter's.
//! 2. It reads the rolls again. Of two candidates, at least one therefore sees the other.
//! 3. Each warden that it needs promises it a higher era, and says again how far its log goes.
//! 4. If its own log is still the newest, it stores that log's state as the era's first snapshot.
//!
//! `testing/models/cold_start.pml` is a model of these steps.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use keelring_protocol::council::roll::{Change, EraWord, Role, Rolls, WARDENS_MAX};
use keelring_protocol::{Instant, planted};

use crate::census::{Census, Obstacle, has_voted};
use crate::host::{host, now, random};
use crate::peers::{Message, Stage, Status, ask, survey};
use crate::record::Era;
use crate::run::{Founding, Run};

/// Members leave an era that has had no leader for this long although all of them answer. Raft can
/// stall for ever if runs end in the middle of a change of voters.
const STALL_MAX: Duration = Duration::from_secs(5);

/// For how long a lone voter waits for a silent standby, which may have the only current log. A standby that is
/// running is silent for a moment too, since it ends its run when it finds that the voter has restarted.
const STANDBY_WAIT: Duration = Duration::from_secs(3);

/// For how long a new warden watches a leader that may be its predecessor. That may have been told to stop, and
/// not have noticed yet. Its standby would then wait for it for good.
const PREDECESSOR_WAIT: Duration = Duration::from_secs(1);

/// What a step has led to.
pub enum Next {
    /// The reason is for an operator.
    Wait(String),
    /// The run must end, so that the warden can belong to another era.
    Leave,
}

pub struct Seeker<'a> {
    run: &'a Run,
    rolls: Rolls,
    /// Since when everybody has answered, and nobody has led.
    stalled_since: Option<Instant>,
    /// Since when some standby on the rolls has been silent at every look.
    missed_since: Option<Instant>,
    /// Since when every look has found a leader.
    led_since: Option<Instant>,
}

impl Seeker<'_> {
    pub fn new(run: &Run) -> Seeker<'_> {
        let (rolls, stalled_since, missed_since, led_since) = Default::default();
        Seeker { run, rolls, stalled_since, missed_since, led_since }
    }

    pub async fn step(&mut self) -> io::Result<Next> {
        let before = self.run.status();
        let (stalled_since, led_since) = (self.stalled_since.take(), self.led_since.take());
        let answers = self.look().await;
        let leaders = answers.iter().filter(|status| status.stage == Stage::Leading);
        let leaders = leaders.filter_map(|status| Some((&status.card, status.tip.as_ref()?)));
        if let Some((leader, tip)) = leaders.max_by_key(|(_, tip)| tip.era) {
            let since = *self.led_since.insert(led_since.unwrap_or_else(now));
            let led_for = now() - since;
            if before.tip.is_none() && host().may_have_a_predecessor() && led_for < PREDECESSOR_WAIT
            {
                return Ok(Next::Wait("it is starting".into()));
            } else if before.stage == Stage::Waiting {
                let enrol = Message::Enrol(before.card, before.run);
                if ask(&leader.address, &enrol).await == Some(false) {
                    return Ok(Next::Wait(format!("the pool has {WARDENS_MAX} wardens already")));
                }
            } else if tip.membership.get_node(&before.run).is_none()
                && !planted!("dropped-warden-never-enrols-again")
            {
                return Ok(Next::Leave);
            }
            return Ok(Next::Wait(format!(
                "the leader, {}, has not called it; check that {} can be reached from there",
                leader.address, self.run.card.address
            )));
        }

        let census = Census { rolls: &self.rolls, answers: &answers };
        let outcome = if before.stage == Stage::Waiting {
            self.bid(&before, &answers).await
        } else {
            let required = census.required();
            if required.is_ok() {
                let since = *self.stalled_since.insert(stalled_since.unwrap_or_else(now));
                let is_over = !census.can_elect() || now() - since > STALL_MAX;
                if is_over && !planted!("member-stays-in-a-dead-era") {
                    return Ok(Next::Leave);
                }
            }
            required.map(|_| None)
        };
        match outcome {
            Err(obstacle) => return Ok(Next::Wait(obstacle.to_string())),
            Ok(None) => {}
            Ok(Some(founding @ Founding { era, .. })) => {
                if self.run.found(founding).await? {
                    log::debug!(
                        "cold start of era {} in history {:x}",
                        era.word.number(),
                        era.history
                    );
                }
            }
        }
        Ok(Next::Wait("the wardens are choosing one; see their logs if this lasts".into()))
    }

    /// Reads the rolls, and asks every warden that they, this one's disk or the answers name.
    async fn look(&mut self) -> Vec<Status> {
        self.rolls = Rolls::read_until(host().reach(), async {}).await;
        let mut asked = BTreeSet::from([self.run.card.address.clone()]);
        let mut answers = vec![self.run.status()];
        loop {
            let tips = answers.iter().filter_map(|status| status.tip.as_ref());
            let members = tips.flat_map(|tip| tip.membership.nodes().map(|(_, card)| card));
            let cards = members.chain(answers.iter().flat_map(|status| status.candidates.keys()));
            let named = cards.map(|card| card.address.clone()).chain(self.rolls.addresses());
            let unasked = BTreeSet::from_iter(named.filter(|it| asked.insert(it.clone())));
            if unasked.is_empty() {
                answers[0] = self.run.status();
                return answers;
            }
            answers.extend(survey(&unasked, &Message::Status).await);
        }
    }

    /// Cold start 1 to 3. Gives the era that this warden may found, if it is its turn.
    async fn bid(
        &mut self,
        own: &Status,
        answers: &[Status],
    ) -> Result<Option<Founding>, Obstacle> {
        let census = Census { rolls: &self.rolls, answers };
        self.missed_since =
            census.misses_a_standby().then(|| self.missed_since.unwrap_or_else(now));
        let turn = census.is_turn_of(&own.card);
        let is_candidate = matches!(turn, Ok(true));
        if is_candidate {
            census.check_servers(own)?;
        }
        // A voter that has moved posts its card too, or the others could never find it.
        if (is_candidate || has_voted(own))
            && !self.rolls.all_have_voter(&own.card)
            && !planted!("candidate-posts-no-card")
        {
            // A crash here leaves a voter's card, which the next leader corrects.
            let put = &[(own.card.clone(), Role::Voter)].into();
            self.rolls.change(Change { era: EraWord::default(), put, drops: &|_| false }).await;
            return turn.map(|_| None);
        }
        let awaits_standby = self.missed_since.is_some_and(|since| now() - since < STANDBY_WAIT)
            && !planted!("lone-voter-awaits-no-standby");
        if !turn? || awaits_standby && census.required()?.iter().all(|it| it.card == own.card) {
            return Ok(None);
        }

        let number = census.next_era();
        let promise = || Message::Promise(own.card.clone(), number);
        if self.run.answer(promise()).await.is_none() {
            return Ok(None);
        }
        let others = answers[1..].iter().map(|status| status.card.address.clone()).collect();
        let mut answers = survey(&others, &promise()).await;
        answers.push(self.run.status());
        let census = Census { rolls: &self.rolls, answers: &answers };
        if !census.is_turn_of(&own.card)? {
            return Ok(None);
        }
        let history = own.tip.as_ref().map_or_else(random, |tip| tip.era.history);
        let era = Era { word: EraWord::new(number, history, random() as u16), history };
        let (voters, is_vouched_for) = (census.first_voters()?, census.vouches_for_the_newest());
        Ok(Some(Founding { era, voters, is_vouched_for }))
    }
}
