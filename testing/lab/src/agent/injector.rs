//! The faults that only the victim's own process can time or aim: cut links, and kills and pauses
//! in the middle of a protocol step. They sit between the library and its fabric.

use std::cell::Cell;
use std::fs::File;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use keelring::{Intercept, PleaIntercept};
use keelring_check::Span;
use keelring_harness::drop_pleas_while;
use keelring_harness::intercept::{
    ChannelInterceptor, Interceptor, intercepted, intercepted_channels, step_of,
};
use keelring_verbs::channel::{Channel, ChannelError, ChannelOpener, Direction, Extent, Progress};
use keelring_verbs::{ConnectError, InDoubt, Op, Pending, Replies, SILENCE_MAX, Session, WorkList};
use rustix::process::{Signal, getpid, kill_process};

use super::{Agent, Message, Role};
use crate::workload::{Injection, Kind, Target, Victim};

/// On full cores, an injection or a replacement can come about this late.
const NEMESIS_LAG_S: f64 = 0.5;

/// The intercept for this agent, if any of the workload's faults needs one.
pub(super) fn intercept(agent: &Arc<Agent>) -> Result<Option<Intercept>> {
    let me = match agent.assignment.role {
        Role::Load(number) => Some((Target::Client, number)),
        Role::Warden(number) => Some((Target::Warden, number)),
        Role::Brief | Role::Hoard | Role::Probe | Role::Drain => None,
    };
    let concerns_me = |injection: &Injection| match injection.victim {
        Victim::At(_) => me.is_some_and(|(target, _)| target == injection.target),
        Victim::Number(number) => {
            injection.kind == Kind::Cut
                && injection.interface.is_none()
                && (injection.target == Target::Server || me == Some((injection.target, number)))
        }
    };
    let mut injections: Vec<_> =
        agent.assignment.workload.injections()?.into_iter().enumerate().collect();
    let names_me = |injection: &&Injection| matches!(injection.victim, Victim::Number(number) if me == Some((injection.target, number)));
    let scheduled = injections.iter().map(|(_, injection)| injection).filter(names_me);
    let scheduled: Arc<[f64]> = scheduled.map(|injection| injection.at_s).collect();
    injections.retain(|(_, injection)| concerns_me(injection));
    if injections.is_empty() {
        return Ok(None);
    }
    let agent = agent.clone();
    Ok(Some(Arc::new(move |server, inner| {
        let on_link = injections.iter().filter(|(_, injection)| {
            injection.kind != Kind::Cut || injection.server as usize == server
        });
        let injections = on_link
            .map(|(index, injection)| (*index, injection.clone(), AtomicBool::new(false)))
            .collect();
        intercepted(inner, Link { agent: agent.clone(), injections, scheduled: scheduled.clone() })
    })))
}

/// What cuts this agent off from the wardens, if the workload or any of its faults does.
pub(super) fn plea_intercept(agent: &Arc<Agent>) -> Result<Option<PleaIntercept>> {
    let Role::Load(number) = agent.assignment.role else { return Ok(None) };
    if !agent.assignment.workload.clients.pleads {
        return Ok(Some(drop_pleas_while(|| true)));
    }
    let (mut cuts, agent) = (agent.assignment.workload.injections()?, agent.clone());
    cuts.retain(|injection| !injection.pleads && injection.victim == Victim::Number(number));
    Ok((!cuts.is_empty()).then(|| {
        drop_pleas_while(move || {
            let Some(start) = agent.start.get().copied() else { return false };
            let now = Span::at(agent.clock().now() - start);
            cuts.iter()
                .any(|it| it.cuts_off(start, agent.assignment.born) && it.span().contains(now))
        })
    }))
}

/// The faults on the way to one server.
#[derive(Clone)]
struct Link {
    agent: Arc<Agent>,
    /// Each injection, with its index among the workload's injections, and whether it has found its
    /// victim.
    injections: Arc<[(usize, Injection, AtomicBool)]>,
    /// When the injections that name this agent begin, in measured seconds.
    scheduled: Arc<[f64]>,
}

#[derive(Clone, Copy)]
struct Cut {
    /// When a real transport would give up. That is after its limit of silence, or when the link
    /// heals and the connection is reset.
    fails_at: f64,
    one_way: bool,
}

impl Link {
    fn cut(&self) -> Option<Cut> {
        let start = self.agent.assignment.start.or(self.agent.start.get().copied())?;
        let now = self.agent.clock().now();
        self.injections.iter().find_map(|(_, injection, _)| {
            let span = injection.span().shifted(start);
            let applies = injection.cuts_off(start, self.agent.assignment.born);
            let cut = Cut {
                fails_at: span.to.min(now + SILENCE_MAX.as_secs_f64()),
                one_way: injection.one_way,
            };
            (injection.kind == Kind::Cut && applies && span.contains(Span::at(now))).then_some(cut)
        })
    }

    /// The aimed strike, if any, for which a list with these steps is the first in the fleet.
    fn aimed_at(&self, steps: &[&str]) -> Option<(usize, Kind)> {
        let time = self.agent.clock().now() - self.agent.start.get()?;
        let is_loaded = time < self.agent.assignment.workload.seconds.into();
        self.injections.iter().find_map(|(index, injection, is_spent)| {
            let Victim::At(step) = &injection.victim else { return None };
            let is_due = is_loaded && injection.at_s <= time && steps.contains(&step.as_str());
            let is_due = is_due && !self.would_miss_a_fault(injection, time);
            // Only one process can create the file.
            let is_first = || {
                File::create_new(self.agent.assignment.dir.join(format!("strike-{index}"))).is_ok()
            };
            (is_due && !is_spent.swap(true, Relaxed) && is_first())
                .then_some((*index, injection.kind))
        })
    }

    /// Whether a scheduled fault would find no victim, if an aimed kill struck this agent at `time`.
    /// The kill then goes to the next agent that takes the step.
    fn would_miss_a_fault(&self, aimed: &Injection, time: f64) -> bool {
        let dead = Span::new(time, time + aimed.span().seconds()).widened(NEMESIS_LAG_S);
        aimed.kind == Kind::Kill && self.scheduled.iter().any(|&at| dead.contains(Span::at(at)))
    }

    fn hit(&self, injection: usize, signal: Signal) {
        self.agent.send(&Message::Hit { injection, at: self.agent.clock().now() });
        let _ = kill_process(getpid(), signal);
    }

    async fn sleep_until(&self, moment: f64) {
        keelring_verbs::event_loop::sleep(self.agent.clock().until(moment)).await;
    }
}

/// What has happened to one session.
#[derive(Default)]
struct SessionFaults {
    /// The cut that this session ran into. It does not recover.
    cut: Cell<Option<Cut>>,
    /// Whether part of a work list has been posted, so that nothing may follow.
    is_dying: Cell<bool>,
}

impl Interceptor for Link {
    type SessionState = SessionFaults;

    fn before_connect(&self) -> Pending<'_, Result<(), ConnectError>> {
        Box::pin(async {
            let Some(cut) = self.cut() else { return Ok(()) };
            self.sleep_until(cut.fails_at).await;
            Err(ConnectError::Unreachable("the link is cut".into()))
        })
    }

    fn post<'a>(
        &'a self,
        session: &'a SessionFaults,
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        if session.is_dying.get() {
            return Box::pin(pending());
        }
        if let Some(cut) = session.cut.get().or_else(|| self.cut()) {
            session.cut.set(Some(cut));
            if cut.one_way {
                drop(inner.post(work));
            }
            return Box::pin(async move {
                self.sleep_until(cut.fails_at).await;
                inner.end();
                Err(InDoubt("the link is cut".into()))
            });
        }
        match self.aimed_at(work.labels()) {
            None => inner.post(work),
            Some((injection, Kind::Kill)) => {
                session.is_dying.set(true);
                let posted =
                    inner.post(prefix(&work, fastrand::usize(1..=work.verbs().len().max(1))));
                Box::pin(async move {
                    let _ = posted.await;
                    self.hit(injection, Signal::KILL);
                    pending().await
                })
            }
            Some((injection, _)) => {
                let posted = inner.post(work);
                Box::pin(async move {
                    let replies = posted.await;
                    self.hit(injection, Signal::STOP);
                    replies
                })
            }
        }
    }

    fn channels(&self, _: &SessionFaults, inner: &dyn Session) -> Option<Arc<dyn ChannelOpener>> {
        let link = self.clone();
        intercepted_channels(inner, move || ChannelFaults {
            link: link.clone(),
            cut: None,
            aimed: None,
        })
    }

    fn passes_ack(&self, session: &SessionFaults) -> bool {
        session.cut.get().or_else(|| self.cut()).is_none_or(|cut| cut.one_way)
    }
}

/// What has happened to one channel.
struct ChannelFaults {
    link: Link,
    /// The cut that this channel ran into. It does not recover.
    cut: Option<Cut>,
    /// The injection that strikes when a list next completes.
    aimed: Option<(usize, Kind)>,
}

impl ChannelInterceptor for ChannelFaults {
    fn before_post(&mut self, direction: Direction, list: &[Extent]) -> usize {
        let extents = list.len();
        self.cut = self.cut.or_else(|| self.link.cut());
        match (self.cut, self.aimed) {
            (Some(Cut { one_way: false, .. }), _) | (_, Some((_, Kind::Kill))) => return 0,
            (None, None) => self.aimed = self.link.aimed_at(&[step_of(direction)]),
            _ => {}
        }
        if let Some((_, Kind::Kill)) = self.aimed { fastrand::usize(1..=extents) } else { extents }
    }

    fn poll(&mut self, inner: &mut dyn Channel) -> Result<Progress, ChannelError> {
        let polled = inner.poll();
        if let Some(cut) = self.cut {
            if self.link.agent.clock().now() >= cut.fails_at {
                return Err(ChannelError::Broken("the link is cut".into()));
            }
            // The real channel may stay ready, and its caller would then never sleep.
            std::thread::sleep(Duration::from_millis(1));
            return Ok(Progress::default());
        }
        let is_over = polled.as_ref().map_or(true, |progress| progress.completed > 0);
        if let Some((injection, kind)) = self.aimed.take_if(|_| is_over) {
            self.link.hit(injection, if kind == Kind::Kill { Signal::KILL } else { Signal::STOP });
        }
        polled
    }
}

/// A work list of the first `count` verbs.
fn prefix(work: &WorkList, count: usize) -> WorkList {
    let (mut prefix, mut payload) = (WorkList::new(), work.payload());
    for verb in work.verbs().iter().take(count) {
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
