//! One queue of a session: its verbs on their way out, their execution, and their replies.
//!
//! A step of the node usually executes all that has arrived. A disorderly step executes a single
//! verb, which may overtake earlier READs and atomics, and tears it if it is long. A READ that is
//! overtaken is also what a device does when it repeats one whose reply was lost.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Poll, Waker};

use keelring_protocol::layout::SlotState;
use keelring_verbs::{Batch, Challenge, InDoubt, Op, Replies, Verb};

use super::connection::{Connection, timestamp};
use super::node::{len, with_offsets, word};
use crate::executor::{Signal, Time, extend, ms};
use crate::trace::{describe, trace};

/// A batch that has been posted.
struct Posted {
    batch: Batch,
    at: Time,
    echo: Challenge,
    replies: RefCell<Vec<u8>>,
    verbs_left: Cell<usize>,
    /// When the client has the replies, and the challenge that it has by then.
    answer: Cell<Option<(Time, Challenge)>>,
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
    /// The batches whose replies the client did not have when it last looked.
    outstanding: RefCell<VecDeque<Rc<Posted>>>,
    pub held_until: Cell<Time>,
    last_arrival: Cell<Time>,
    last_answer: Cell<Time>,
    heard_at: Cell<Time>,
    stirred: Signal,
}

impl Pipeline {
    /// Sends a batch. A trap may spring between any two of its verbs.
    pub fn post<'a>(
        &self,
        connection: &'a Connection,
        batch: Batch,
    ) -> impl Future<Output = Result<Replies, InDoubt>> + use<'a> {
        let (process, world) = (&connection.process, connection.world());
        let posted = Rc::new(Posted {
            at: process.time(),
            echo: connection.echo.take(),
            replies: RefCell::new(vec![0; batch.reply_len()]),
            verbs_left: Cell::new(batch.verbs().len()),
            answer: Cell::new(None),
            waker: Cell::new(None),
            batch,
        });
        if connection.is_open() && !process.life.is_dead() {
            self.silent_since(world.now());
            self.outstanding.borrow_mut().push_back(posted.clone());
            let (trap, flight) = (world.traps.watch(process, &posted.batch), world.flight());
            let mut verbs = with_offsets(posted.batch.verbs());
            if let Some((before, blow)) = trap {
                self.send(connection, &posted, flight, verbs.by_ref().take(before));
                blow.strike(process);
            }
            if !process.life.is_dead() {
                self.send(connection, &posted, flight, verbs);
            }
            self.answer(connection);
        } else if posted.batch.labels().iter().any(|step| step.ends_with(".commit"))
            && !world.scenario.keep_alive
        {
            // The client cannot tell that nothing was sent.
            process.commit_broke();
        }

        poll_fn(move |context| match (posted.answer.get(), connection.ended_at.get()) {
            (Some((at, challenge)), ended) if at <= ended.unwrap_or(world.now()) => {
                connection.challenge.update(|newest| newest.max(challenge));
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
        connection: &Connection,
        posted: &Rc<Posted>,
        flight: Time,
        verbs: impl Iterator<Item = (Verb, usize, usize)>,
    ) {
        let process = &connection.process;
        let held_until = process.requests_cut.until().max(self.held_until.get());
        extend(&self.last_arrival, process.time().max(held_until) + flight);
        let arrives_at = self.last_arrival.get();
        extend(&process.world.node.last_arrival, arrives_at);
        self.sent.borrow_mut().extend(verbs.map(|(verb, payload_at, reply_at)| Sent {
            posted: posted.clone(),
            verb,
            payload_at,
            reply_at,
            arrives_at,
        }));
        self.stirred.raise();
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

    /// Whether the client is waiting for a batch that writes.
    pub fn has_unanswered_write(&self, now: Time) -> bool {
        self.silent_since(now).is_some()
            && self.outstanding.borrow().iter().any(|posted| !posted.batch.payload().is_empty())
    }

    /// Fails the outstanding batches.
    pub fn abandon(&self) {
        self.outstanding.take().iter().filter_map(|at| at.waker.take()).for_each(Waker::wake);
        self.stirred.raise();
    }

    /// The node's end: executes verbs as they arrive, until the session is over at both ends.
    pub async fn run(&self, connection: &Connection) {
        let world = connection.world();
        loop {
            let next = self.sent.borrow().front().map(|sent| sent.arrives_at);
            match next {
                None if !connection.is_open() => return,
                None => self.stirred.wait().await,
                Some(at) if !admits(connection, at).await => break,
                // Once the client has stopped resending, any packet may be the last to arrive.
                Some(_) if !connection.is_open() && world.dice.percent(15) => break,
                Some(_) if world.dice.percent(world.scenario.disorder) => {
                    self.disorderly_step(connection).await;
                }
                Some(_) => self.orderly_step(connection).await,
            }
        }
        self.sent.take();
        if connection.is_open() {
            trace!(world, connection.process, "posts on a session that the node has ended");
            let cut_until = connection.process.replies_cut.until();
            world.executor.sleep_until(world.now().max(cut_until) + world.flight()).await;
            connection.end();
        }
    }

    async fn orderly_step(&self, connection: &Connection) {
        let world = connection.world();
        let arrived = |sent: &Sent| sent.arrives_at <= world.now();
        let count = self.sent.borrow().partition_point(arrived);
        if !world.scenario.atomic_gap.is_zero() {
            let is_atomic = |sent: &&Sent| sent.verb.op.is_atomic();
            let atomics = self.sent.borrow().iter().take(count).filter(is_atomic).count() as u32;
            if atomics > 0 {
                let free_at = &world.node.atomics_free_at;
                free_at.update(|at| at.max(world.now()) + world.scenario.atomic_gap * atomics);
                world.executor.sleep_until(free_at.get() - world.scenario.atomic_gap).await;
            }
        }
        let mut filled = false;
        for sent in self.sent.borrow_mut().drain(..count) {
            // The judge must see a batch in the ring, however briefly it is there.
            match world.node.slot_state(sent.verb) {
                Some(SlotState::Full) => filled = true,
                Some(SlotState::Taking(_)) if std::mem::take(&mut filled) => audit(connection),
                _ => {}
            }
            sent.execute(connection, 0..len(sent.verb));
            sent.complete(connection);
        }
        self.answer(connection);
        audit(connection);
    }

    async fn disorderly_step(&self, connection: &Connection) {
        let (world, dice) = (connection.world(), &connection.world().dice);
        let position = dice.pick(&self.may_go_next(world.now()));
        let sent = self.sent.borrow_mut().remove(position).expect("it was just seen");
        if position > 0 {
            world.count_fault("overtaking_verb");
        }

        let words = len(sent.verb).div_ceil(8);
        let mut cuts = [0, dice.within(0..=words), dice.within(0..=words), words];
        cuts.sort_unstable();
        let byte = |word: usize| len(sent.verb).min(8 * word);
        let mut parts: Vec<_> = cuts.windows(2).map(|cut| byte(cut[0])..byte(cut[1])).collect();
        parts.retain(|part| !part.is_empty());
        dice.shuffle(&mut parts);
        if parts.len() > 1 {
            world.count_fault("torn_verb");
        }
        for part in parts {
            if !admits(connection, world.now()).await {
                // It goes back, so that `run` too finds the session ended.
                return self.sent.borrow_mut().push_front(sent);
            }
            sent.execute(connection, part);
            audit(connection);
            world.sleep(dice.up_to(8 * world.scenario.latency)).await;
        }
        sent.complete(connection);
        self.answer(connection);
    }

    /// The positions of the verbs that the ordering rules allow to run next.
    fn may_go_next(&self, now: Time) -> Vec<usize> {
        let sent = self.sent.borrow();
        let passes = |&position: &usize| {
            let (earlier, later) = (&sent[position - 1], &sent[position]);
            later.arrives_at <= now
                && !later.verb.fenced
                && !matches!(earlier.verb.op, Op::Write { .. })
        };
        let overtakers = (1..sent.len()).take_while(passes);
        let overtakers = overtakers.filter(|&at| !matches!(sent[at].verb.op, Op::Read { .. }));
        std::iter::once(0).chain(overtakers).collect()
    }

    /// Sends the replies that are complete, in order.
    fn answer(&self, connection: &Connection) {
        let world = connection.world();
        let outstanding = self.outstanding.borrow();
        let unanswered = outstanding.iter().filter(|posted| posted.answer.get().is_none());
        for posted in unanswered.take_while(|posted| posted.verbs_left.get() == 0) {
            let cut_until = connection.process.replies_cut.until();
            extend(&self.last_answer, world.now().max(cut_until) + world.flight());
            let age = if world.scenario.rdma { world.dice.up_to(ms(100)) } else { ms(0) };
            let challenge = timestamp(world.now().saturating_sub(age));
            posted.answer.set(Some((self.last_answer.get(), challenge)));
            if let Some(waker) = posted.waker.take() {
                world.executor.wake_at(self.last_answer.get(), waker.clone());
                posted.waker.set(Some(waker));
            }
        }
    }
}

impl Sent {
    fn execute(&self, connection: &Connection, part: Range<usize>) {
        let (world, Posted { batch, replies, at, .. }) = (connection.world(), &*self.posted);
        let reply = &mut replies.borrow_mut()[self.reply_at..];
        world.node.execute(self.verb, part.clone(), &batch.payload()[self.payload_at..], reply);
        let (layout, delay) = (&world.node.layout, world.now().saturating_sub(*at));
        if delay > ms(1_000) {
            world.judge(|judge| judge.landed_late(world, self.verb, delay));
        }
        if let (Op::Write { .. }, Some(page)) = (self.verb.op, world.node.page(self.verb.address)) {
            world.judge(|judge| judge.written(&connection.process, page));
        }
        trace!(
            world,
            connection.process,
            "  [{}] {}{}{}",
            batch.labels().join(" "),
            describe(layout, self.verb, word(reply)),
            if part.len() < len(self.verb) { format!(", only {part:?}") } else { String::new() },
            if delay > ms(100) { format!(" ({delay:.3?} late)") } else { String::new() },
        );
    }

    fn complete(&self, connection: &Connection) {
        connection.world().counts.borrow_mut().verbs += 1;
        if !connection.is_open() {
            connection.world().count_fault("verb_after_session");
        }
        if self.posted.verbs_left.replace(self.posted.verbs_left.get() - 1) == 1 {
            connection.hear_echo(self.posted.echo);
        }
    }
}

/// Waits until `time` and until the node runs, and says whether it still serves the session.
async fn admits(connection: &Connection, time: Time) -> bool {
    let world = connection.world();
    while world.now() < time.max(world.node.away.until()) {
        world.executor.sleep_until(time.max(world.node.away.until())).await;
    }
    connection.is_served()
}

fn audit(connection: &Connection) {
    let mover = connection.is_open().then_some(&connection.process);
    connection.world().judge(|judge| judge.stepped(connection.world(), mover));
}
