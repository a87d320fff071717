//! One queue of a session: its verbs on their way out, their execution, and their replies.
//!
//! A step of the node usually executes all that has arrived. A disorderly step executes a single
//! verb, which may overtake earlier READs and atomics, and tears it if it is long. A READ that is
//! overtaken is also what a device does when it repeats one whose reply was lost.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};

use futures_util::future::select;
use keelring_protocol::layout::{LeaseWord, SlotState};
use keelring_verbs::{InDoubt, KeepAliveToken, Op, Replies, Verb, WorkList};

use super::endpoints::{Endpoints, timestamp};
use crate::base::executor::{Signal, Time, extend, ms};
use crate::base::trace::{describe, trace};
use crate::machines::node::{len, with_offsets, word};

/// A work list that has been posted.
struct Posted {
    work: WorkList,
    at: Time,
    ack: KeepAliveToken,
    guess: KeepAliveToken,
    /// Whether the node has refused it, because its channel had lapsed.
    is_refused: Cell<bool>,
    replies: RefCell<Vec<u8>>,
    verbs_left: Cell<usize>,
    /// Whether its channel has been revoked, so that its verbs have no effect.
    revoked: Option<Rc<Cell<bool>>>,
    /// Until when its packet is lost, which holds up all behind it too.
    lost_until: Cell<Time>,
    /// When the client has the replies, and the token that it has by then.
    answer: Cell<Option<(Time, KeepAliveToken)>>,
    waker: Cell<Option<Waker>>,
}

/// A verb that has been sent, and not executed.
struct Sent {
    posted: Rc<Posted>,
    verb: Verb,
    payload_at: usize,
    reply_at: usize,
    arrives_at: Time,
}

#[derive(Default)]
pub(super) struct Pipeline {
    sent: RefCell<VecDeque<Sent>>,
    /// The work lists whose replies the client did not have when it last looked.
    outstanding: RefCell<VecDeque<Rc<Posted>>>,
    pub held_until: Cell<Time>,
    last_arrival: Cell<Time>,
    /// How many work lists have been sent.
    lists: Cell<u64>,
    last_answer: Cell<Time>,
    heard_at: Cell<Time>,
    stirred: Signal,
}

impl Pipeline {
    /// Sends a work list. A failpoint may spring between any two of its verbs.
    pub fn post<'a>(
        &self,
        ends: &'a Endpoints,
        work: WorkList,
        revoked: Option<Rc<Cell<bool>>>,
    ) -> impl Future<Output = Result<Replies, InDoubt>> + use<'a> {
        let (process, world) = (&ends.process, &ends.world);
        let posted = Rc::new(Posted {
            at: process.time(),
            ack: if revoked.is_none() { ends.ack.take() } else { KeepAliveToken::default() },
            guess: if revoked.is_none() { ends.guess.take() } else { KeepAliveToken::default() },
            is_refused: Cell::new(false),
            replies: RefCell::new(vec![0; work.reply_len()]),
            verbs_left: Cell::new(work.verbs().len()),
            revoked,
            lost_until: Cell::default(),
            answer: Cell::new(None),
            waker: Cell::new(None),
            work,
        });
        if ends.is_open() && !process.life.is_dead() {
            self.silent_since(world.now());
            self.outstanding.borrow_mut().push_back(posted.clone());
            let (failpoint, flight) =
                (world.failpoints.watch(process, &posted.work), world.flight());
            let mut verbs = with_offsets(posted.work.verbs());
            if let Some((before, injection)) = failpoint {
                self.send(ends, &posted, flight, verbs.by_ref().take(before));
                world.inject(injection, process);
            }
            if !process.life.is_dead() {
                self.send(ends, &posted, flight, verbs);
            }
            self.answer(ends);
        } else if posted.work.labels().iter().any(|step| step.ends_with(".commit"))
            && !world.scenario.keep_alive
        {
            // The client cannot tell that nothing was sent.
            process.commit_broke();
        }

        poll_fn(move |context| match (posted.answer.get(), ends.ended_at.get()) {
            (Some((at, token)), ended) if at <= ended.unwrap_or(world.now()) => {
                if posted.is_refused.get() {
                    return Poll::Ready(Err(InDoubt("the channel has lapsed".into())));
                }
                // A channel's replies carry no token.
                if posted.revoked.is_none() {
                    ends.token.update(|newest| newest.max(token));
                }
                Poll::Ready(Ok(Replies(posted.replies.take())))
            }
            (_, Some(_)) => Poll::Ready(Err(InDoubt("the session ended".into()))),
            (answer, None) => {
                if let (None, Some((at, _))) = (posted.waker.take(), answer) {
                    world.executor.wake_at(at, context.waker().clone());
                }
                posted.waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
    }

    fn send(
        &self,
        ends: &Endpoints,
        posted: &Rc<Posted>,
        flight: Time,
        verbs: impl Iterator<Item = (Verb, usize, usize)>,
    ) {
        let process = &ends.process;
        let held_until = process.requests_cut.until().max(self.held_until.get());
        let mut leaves_at = process.time().max(held_until);
        // A channel's lists have crossed the shared link already.
        let is_on_session = posted.revoked.is_none();
        if is_on_session {
            leaves_at = leaves_at.max(process.env.network.transmit(process.env.now(), 0));
            let work = &posted.work;
            let bytes = 32 * work.verbs().len() + work.payload().len() + work.reply_len();
            leaves_at = leaves_at.max(process.own_link.transmit(process.env.now(), bytes));
        }
        extend(&self.last_arrival, leaves_at + flight + process.delay_at(leaves_at) / 2);
        let (network, number) = (&process.env.network, self.lists.replace(self.lists.get() + 1));
        if is_on_session && network.lost_list.get() == Some(number) {
            posted.lost_until.set(self.last_arrival.get() + ms(10_000));
        } else if is_on_session && (network.loss.get() > 0 || network.lost_list.get().is_some()) {
            self.risk_loss(ends, posted);
        }
        let arrives_at = self.last_arrival.get();
        extend(&process.env.node.last_arrival, arrives_at);
        self.sent.borrow_mut().extend(verbs.map(|(verb, payload_at, reply_at)| Sent {
            posted: posted.clone(),
            verb,
            payload_at,
            reply_at,
            arrives_at,
        }));
        self.stirred.raise();
    }

    /// Loses a list's packet now and then. A packet that gets through shows the sender which earlier
    /// ones were lost, so TCP repeats those a round trip later, without waiting for its timer.
    fn risk_loss(&self, ends: &Endpoints, posted: &Posted) {
        let (env, round_trip) = (&ends.process.env, ends.process.delay());
        let arrives_at = self.last_arrival.get();
        let retransmissions = || env.network.retransmissions(&env.rng, round_trip);
        posted.lost_until.set(arrives_at + retransmissions());
        if posted.lost_until.get() == arrives_at {
            for earlier in self.outstanding.borrow().iter() {
                earlier.lost_until.update(|at| at.min(arrives_at + round_trip + retransmissions()));
            }
        }
    }

    /// Since when the client has been waiting without news, if it is waiting.
    pub fn silent_since(&self, now: Time) -> Option<Time> {
        let mut outstanding = self.outstanding.borrow_mut();
        while let Some((at, _)) = outstanding.front()?.answer.get().filter(|(at, _)| *at <= now) {
            self.heard_at.set(at);
            outstanding.pop_front();
        }
        Some(outstanding[0].at.max(self.heard_at.get()))
    }

    /// Whether the client is waiting for a work list that writes.
    pub fn has_unanswered_write(&self, now: Time) -> bool {
        self.silent_since(now).is_some()
            && self.outstanding.borrow().iter().any(|posted| !posted.work.payload().is_empty())
    }

    /// Fails the outstanding work lists.
    pub fn abandon(&self) {
        self.outstanding.take().iter().filter_map(|at| at.waker.take()).for_each(Waker::wake);
        self.stirred.raise();
    }

    /// The node's end: executes verbs as they arrive, until the client's end has closed, or until the
    /// client would learn that the node has ended the session.
    pub async fn run(&self, ends: &Endpoints) {
        let world = &ends.world;
        loop {
            let first =
                self.sent.borrow().front().map(|at| (at.arrives_at, at.posted.lost_until.get()));
            let (next, lost_until) = (first.map(|first| first.0), first.unwrap_or_default().1);
            match next {
                Some(at) if lost_until > at.max(world.now()) => {
                    select(pin!(self.stirred.wait()), pin!(world.executor.sleep_until(lost_until)))
                        .await;
                }
                None if !ends.is_open() => return,
                None => self.stirred.wait().await,
                Some(at) if !admits(ends, at).await => break,
                // Once the client has stopped resending, any packet may be the last to arrive.
                Some(_) if !ends.is_open() && world.rng.percent(15) => break,
                Some(_) if world.rng.percent(world.scenario.disorder) => {
                    self.disorderly_step(ends).await;
                }
                Some(_) => self.orderly_step(ends).await,
            }
        }
        self.sent.take();
        if ends.is_open() {
            trace!(world, ends.process, "posts on a session that the node has ended");
            let cut_until = ends.process.replies_cut.until();
            world.executor.sleep_until(world.now().max(cut_until) + ends.process.flight()).await;
        }
    }

    async fn orderly_step(&self, ends: &Endpoints) {
        let world = &ends.world;
        let arrived =
            |sent: &&Sent| sent.arrives_at.max(sent.posted.lost_until.get()) <= world.now();
        let count = self.sent.borrow().iter().take_while(arrived).count();
        if !world.scenario.atomic_gap.is_zero() {
            let is_atomic = |sent: &&Sent| sent.verb.op.is_atomic();
            let atomics = self.sent.borrow().iter().take(count).filter(is_atomic).count() as u32;
            let is_first = |sent: &&Sent| sent.payload_at + sent.reply_at == 0;
            let trips = self.sent.borrow().iter().take(count).filter(is_first).count() as u32;
            let cost = world.scenario.atomic_gap * atomics + world.scenario.trip_gap * trips;
            if !cost.is_zero() {
                let free_at = &world.node.busy_until;
                free_at.update(|at| at.max(world.now()) + cost);
                world.executor.sleep_until(free_at.get() - world.scenario.atomic_gap).await;
            }
        }
        let mut filled = false;
        for sent in self.sent.borrow_mut().drain(..count) {
            // The checker must see a batch in the ring, however briefly it is there.
            match world.node.slot_state(sent.verb) {
                Some(SlotState::Full) => filled = true,
                Some(SlotState::Taking(_)) if std::mem::take(&mut filled) => audit(ends),
                _ => {}
            }
            sent.execute(ends, 0..len(sent.verb));
            sent.complete(ends);
        }
        self.answer(ends);
        audit(ends);
    }

    async fn disorderly_step(&self, ends: &Endpoints) {
        let (world, rng) = (&ends.world, &ends.world.rng);
        let position = rng.pick(&self.may_go_next(world.now(), world.scenario.rdma));
        let sent = self.sent.borrow_mut().remove(position).expect("it was just seen");
        if position > 0 {
            world.count_fault("overtaking_verb");
            if matches!(sent.verb.op, Op::Read { .. }) {
                world.count_fault("overtaking_read");
            }
        }

        let words = len(sent.verb).div_ceil(8);
        let mut cuts = [0, rng.within(0..=words), rng.within(0..=words), words];
        cuts.sort_unstable();
        let byte = |word: usize| len(sent.verb).min(8 * word);
        let mut parts: Vec<_> = cuts.windows(2).map(|cut| byte(cut[0])..byte(cut[1])).collect();
        parts.retain(|part| !part.is_empty());
        rng.shuffle(&mut parts);
        if parts.len() > 1 {
            world.count_fault("torn_verb");
        }
        for part in parts {
            if !admits(ends, world.now()).await {
                // It goes back, so that `run` too finds the session ended.
                return self.sent.borrow_mut().push_front(sent);
            }
            sent.execute(ends, part);
            audit(ends);
            world.sleep(rng.up_to(8 * world.scenario.latency)).await;
        }
        sent.complete(ends);
        self.answer(ends);
    }

    /// The positions of the verbs that the ordering rules allow to run next.
    fn may_go_next(&self, now: Time, reorders_writes: bool) -> Vec<usize> {
        let sent = self.sent.borrow();
        let is_write = |position: usize| matches!(sent[position].verb.op, Op::Write { .. });
        let passes = |&position: &usize| {
            sent[position].arrives_at <= now
                && !sent[position].verb.fenced
                && (!is_write(position - 1) || reorders_writes && is_write(position))
        };
        std::iter::once(0).chain((1..sent.len()).take_while(passes)).collect()
    }

    /// Sends the replies that are complete, in order.
    fn answer(&self, ends: &Endpoints) {
        let world = &ends.world;
        let outstanding = self.outstanding.borrow();
        let unanswered = outstanding.iter().filter(|posted| posted.answer.get().is_none());
        for posted in unanswered.take_while(|posted| posted.verbs_left.get() == 0) {
            let cut_until = ends.process.replies_cut.until();
            extend(&self.last_answer, world.now().max(cut_until) + ends.process.flight());
            let age = if world.scenario.rdma { world.rng.up_to(ms(100)) } else { ms(0) };
            let token = timestamp(world.now().saturating_sub(age));
            posted.answer.set(Some((self.last_answer.get(), token)));
            if let Some(waker) = posted.waker.take() {
                world.executor.wake_at(self.last_answer.get(), waker.clone());
                posted.waker.set(Some(waker));
            }
        }
    }
}

impl Sent {
    fn execute(&self, ends: &Endpoints, part: Range<usize>) {
        if self.posted.revoked.as_ref().is_some_and(|revoked| revoked.get()) {
            return ends.world.count_fault("revoked_write_arrives");
        }
        if self.posted.revoked.is_some() && ends.have_channels_lapsed() {
            self.posted.is_refused.set(true);
        }
        if self.posted.is_refused.get() {
            return ends.world.count_fault("channel_lapsed");
        }
        let (world, Posted { work, replies, at, .. }) = (&ends.world, &*self.posted);
        let reply = &mut replies.borrow_mut()[self.reply_at..];
        if work.labels() == ["format"] && matches!(self.verb.op, Op::Write { .. }) {
            world.node.expect_claim(&ends.process).unwrap_or_else(|why| world.fail("unsound", why));
        }
        world.node.execute(self.verb, part.clone(), &work.payload()[self.payload_at..], reply);
        let (layout, delay) = (&world.node.layout, world.now().saturating_sub(*at));
        if delay > ms(1_000) {
            world.checker(|checker| checker.landed_late(world, self.verb, delay));
        }
        if let (Op::Cas { expect, swap }, Some(seat)) =
            (self.verb.op, world.node.seat(self.verb.address))
            && word(reply) == expect
        {
            let change = (LeaseWord::from_word(expect), LeaseWord::from_word(swap));
            let by = &ends.process;
            world.checker(|checker| checker.lease_word_changed(by, *at, seat, change));
        }
        if let (Op::Cas { expect, .. }, Some(SlotState::Taking(_))) =
            (self.verb.op, world.node.slot_state(self.verb))
            && word(reply) == expect
        {
            world.checker(|checker| checker.claim_won(*at));
        }
        if let Op::Cas { swap, .. } = self.verb.op
            && work.labels() == ["note"]
            // The low 40 bits name the seats for which a note pleads.
            && swap << 24 != 0
        {
            ends.process.pleas.noted_at.set(world.now());
        }
        if let (Op::Write { .. }, Some(page)) = (self.verb.op, world.node.page(self.verb.address)) {
            world.checker(|checker| checker.written(&ends.process, (*at, ends.is_open()), page));
        }
        trace!(
            world,
            ends.process,
            "  [{}] {}{}{}",
            work.labels().join(" "),
            describe(layout, self.verb, word(reply)),
            if part.len() < len(self.verb) { format!(", only {part:?}") } else { String::new() },
            if delay > ms(100) { format!(" ({delay:.3?} late)") } else { String::new() },
        );
    }

    fn complete(&self, ends: &Endpoints) {
        let mut counts = ends.world.counts.borrow_mut();
        counts.verbs += 1;
        counts.bytes += len(self.verb) as u64;
        drop(counts);
        if !ends.is_open() {
            ends.world.count_fault("verb_after_session");
        }
        if self.posted.verbs_left.replace(self.posted.verbs_left.get() - 1) == 1 {
            let (mut counts, is_warden) =
                (ends.world.counts.borrow_mut(), ends.process.is_warden());
            counts.round_trips += u64::from(!is_warden);
            if !ends.world.scenario.checked {
                let step = self.posted.work.labels().first().unwrap_or(&"counters");
                *counts
                    .round_trips_by_step
                    .entry(if is_warden { "warden" } else { step })
                    .or_default() += 1;
            }
            drop(counts);
            ends.hear(self.posted.ack, self.posted.guess);
        }
    }
}

/// Waits until `time` and until the node runs, and says whether it still serves the session.
async fn admits(ends: &Endpoints, time: Time) -> bool {
    let world = &ends.world;
    while world.now() < time.max(world.node.away.until()) {
        world.executor.sleep_until(time.max(world.node.away.until())).await;
    }
    ends.is_served()
}

fn audit(ends: &Endpoints) {
    let mover = ends.is_open().then_some(&ends.process);
    ends.world.checker(|checker| checker.stepped(&ends.world.env, mover));
}
