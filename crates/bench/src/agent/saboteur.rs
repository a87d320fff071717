//! The faults that only the victim's own process can time or aim: cut links, and kills and pauses
//! in the middle of a protocol step. They sit between the library and its fabric.

use std::cell::Cell;
use std::fs::File;
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use keelring::Intercept;
use keelring_check::Span;
use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Op, Pending, Queue, Replies,
    SILENCE_MAX, Session,
};
use rustix::process::{Signal, getpid, kill_process};

use super::{Agent, Message, Role};
use crate::workload::{Kind, Strike, Target, Victim};

/// The intercept for this agent, if any of the workload's faults needs one.
pub(super) fn intercept(agent: &Arc<Agent>) -> Result<Option<Intercept>> {
    let me = match agent.assignment.role {
        Role::Load(number) => Some((Target::Client, number)),
        Role::Warden(number) => Some((Target::Warden, number)),
        Role::Probe | Role::Drain => None,
    };
    let concerns_me = |strike: &Strike| match strike.victim {
        Victim::At(_) => me.is_some_and(|(target, _)| target == strike.target),
        Victim::Number(number) => {
            strike.kind == Kind::Cut
                && strike.interface.is_none()
                && (strike.target == Target::Server || me == Some((strike.target, number)))
        }
    };
    let mut strikes: Vec<_> =
        agent.assignment.workload.strikes()?.into_iter().enumerate().collect();
    strikes.retain(|(_, strike)| concerns_me(strike));
    if strikes.is_empty() {
        return Ok(None);
    }
    let agent = agent.clone();
    Ok(Some(Arc::new(move |server, inner| {
        let on_link = strikes
            .iter()
            .filter(|(_, strike)| strike.kind != Kind::Cut || strike.server as usize == server);
        let strikes =
            on_link.map(|(index, strike)| (*index, strike.clone(), Cell::new(false))).collect();
        Box::new(FaultyFabric { inner, link: Rc::new(Link { agent: agent.clone(), strikes }) })
    })))
}

/// The faults on the way to one server.
struct Link {
    agent: Arc<Agent>,
    /// Each with its index among the workload's strikes, and whether it has found its victim.
    strikes: Vec<(usize, Strike, Cell<bool>)>,
}

#[derive(Clone, Copy)]
struct Cut {
    /// When a transport would give up: after its silence, or when the healed link resets it.
    fails_at: f64,
    one_way: bool,
}

impl Link {
    fn cut(&self) -> Option<Cut> {
        let (start, now) = (*self.agent.start.get()?, self.agent.clock().now());
        self.strikes.iter().find_map(|(_, strike, _)| {
            let span = strike.span().shifted(start);
            let applies = strike.cuts_off(start, self.agent.assignment.born);
            let cut = Cut {
                fails_at: span.to.min(now + SILENCE_MAX.as_secs_f64()),
                one_way: strike.one_way,
            };
            (strike.kind == Kind::Cut && applies && span.contains(Span::at(now))).then_some(cut)
        })
    }

    /// The aimed strike, if any, for which this batch is the first in the fleet.
    fn aimed_at(&self, batch: &Batch) -> Option<(usize, Kind)> {
        let time = self.agent.clock().now() - self.agent.start.get()?;
        let is_loaded = time < self.agent.assignment.workload.seconds.into();
        self.strikes.iter().find_map(|(index, strike, is_spent)| {
            let Victim::At(step) = &strike.victim else { return None };
            let is_due =
                is_loaded && strike.at_s <= time && batch.labels().contains(&step.as_str());
            // Only one process can create the file.
            let is_first = || {
                File::create_new(self.agent.assignment.dir.join(format!("strike-{index}"))).is_ok()
            };
            (is_due && !is_spent.replace(true) && is_first()).then_some((*index, strike.kind))
        })
    }

    fn hit(&self, strike: usize, signal: Signal) {
        self.agent.send(&Message::Hit { strike, at: self.agent.clock().now() });
        let _ = kill_process(getpid(), signal);
    }

    async fn sleep_until(&self, moment: f64) {
        tokio::time::sleep(self.agent.clock().until(moment)).await;
    }
}

struct FaultyFabric {
    inner: Box<dyn Fabric>,
    link: Rc<Link>,
}

impl Fabric for FaultyFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            if let Some(cut) = self.link.cut() {
                self.link.sleep_until(cut.fails_at).await;
                return Err(ConnectError::Unreachable("the link is cut".into()));
            }
            let (inner, link) = (self.inner.connect().await?, self.link.clone());
            Ok(Rc::new(FaultySession {
                inner,
                link,
                cut: Cell::new(None),
                is_dying: Cell::new(false),
            }) as _)
        })
    }
}

struct FaultySession {
    inner: Rc<dyn Session>,
    link: Rc<Link>,
    /// The cut that this session ran into. It does not recover.
    cut: Cell<Option<Cut>>,
    /// Whether part of a batch has been posted, so that nothing may follow.
    is_dying: Cell<bool>,
}

impl Session for FaultySession {
    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        if self.is_dying.get() {
            return Box::pin(pending());
        }
        if let Some(cut) = self.cut.get().or_else(|| self.link.cut()) {
            self.cut.set(Some(cut));
            if cut.one_way {
                drop(self.inner.post(queue, batch));
            }
            return Box::pin(async move {
                self.link.sleep_until(cut.fails_at).await;
                self.inner.end();
                Err(InDoubt("the link is cut".into()))
            });
        }
        match self.link.aimed_at(&batch) {
            None => self.inner.post(queue, batch),
            Some((strike, Kind::Kill)) => {
                self.is_dying.set(true);
                let posted = self
                    .inner
                    .post(queue, prefix(&batch, fastrand::usize(1..=batch.verbs().len().max(1))));
                Box::pin(async move {
                    let _ = posted.await;
                    self.link.hit(strike, Signal::KILL);
                    pending().await
                })
            }
            Some((strike, _)) => {
                let posted = self.inner.post(queue, batch);
                Box::pin(async move {
                    let replies = posted.await;
                    self.link.hit(strike, Signal::STOP);
                    replies
                })
            }
        }
    }

    fn echo(&self, challenge: Challenge) {
        if self.cut.get().or_else(|| self.link.cut()).is_none_or(|cut| cut.one_way) {
            self.inner.echo(challenge);
        }
    }

    fn greeting(&self) -> Greeting {
        self.inner.greeting()
    }

    fn challenge(&self) -> Challenge {
        self.inner.challenge()
    }

    fn end(&self) {
        self.inner.end();
    }
}

/// A batch of the first `count` verbs.
fn prefix(batch: &Batch, count: usize) -> Batch {
    let (mut prefix, mut payload) = (Batch::new(), batch.payload());
    for verb in batch.verbs().iter().take(count) {
        if verb.fenced {
            prefix.fence();
        }
        match verb.op {
            Op::Read { len } => _ = prefix.read(verb.address, len as usize),
            Op::Write { len } => {
                prefix.write(verb.address, payload.split_off(..len as usize).unwrap_or_default())
            }
            Op::Cas { expect, swap } => _ = prefix.cas(verb.address, expect, swap),
            Op::Faa { add } => _ = prefix.faa(verb.address, add),
        }
    }
    prefix
}
