//! The `[[fault]]` and `[[probe]]` tables, and the choice of victims.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use keelring_check::{Span, terms};
use serde::{Deserialize, Serialize};

use super::{Workload, within};

/// The labels of the library's batches of verbs.
const STEPS: &str = "take.draw take.claim take.commit take.finish give.draw give.claim give.commit give.finish \
    renew watch sweep join resume.fence adopt.fence adopt.read adopt.close vacate page.read page.write";

/// One fault, or a series of like ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    /// What happens.
    pub kind: Kind,
    /// To whom.
    #[serde(default)]
    pub target: Target,
    /// When, in measured seconds.
    pub at_s: f64,
    /// For how long. A killed process is replaced after this, or never.
    pub for_s: Option<f64>,
    /// How many are struck at once.
    #[serde(default = "one")]
    pub count: u32,
    /// How often it happens.
    #[serde(default = "one")]
    pub times: u32,
    /// The time from one to the next.
    pub every_s: Option<f64>,
    /// Which server is struck, or which one's link is cut. By default they take turns.
    pub server: Option<u32>,
    /// Whether a cut link still carries verbs, and loses only their replies.
    #[serde(default)]
    pub one_way: bool,
    /// Strike whoever next comes to this step of the protocol, in the middle of it.
    pub step: Option<String>,
    /// Cut a server off for real, by taking this network interface down.
    pub interface: Option<String>,
}

fn one() -> u32 {
    1
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// Verbs vanish: on one link of a client or warden, or on all links to a server.
    Cut,
}

/// Whom a fault strikes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// A client that carries load.
    #[default]
    Client,
    /// A warden.
    Warden,
    /// A memory node.
    Server,
}

/// A time in which one more client grabs every page that it can. It returns them at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    /// When, in measured seconds.
    pub at_s: f64,
    /// For how long.
    pub for_s: f64,
}

/// One blow to one victim.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Injection {
    pub(crate) kind: Kind,
    pub(crate) target: Target,
    pub(crate) victim: Victim,
    pub(crate) at_s: f64,
    pub(crate) for_s: Option<f64>,
    /// The far end of a cut link.
    pub(crate) server: u32,
    pub(crate) one_way: bool,
    pub(crate) interface: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Victim {
    /// The client, warden or server with this number.
    Number(u32),
    /// The first to post a batch with this label.
    At(String),
}

impl Injection {
    /// When it is in force, if it begins on time.
    pub(crate) fn span(&self) -> Span {
        Span::new(self.at_s, self.at_s + self.for_s.unwrap_or(f64::INFINITY))
    }

    /// Whether a cut affects a process that was `born` then, in a run with this `start`. A client's
    /// own cut is only for the process that was there when it began.
    pub(crate) fn cuts_off(&self, start: f64, born: f64) -> bool {
        self.target == Target::Server || born < start + self.at_s
    }

    /// Its name in the report.
    pub(crate) fn name(&self) -> String {
        let manner = match self.victim {
            Victim::At(_) => "_aimed",
            Victim::Number(_) if self.one_way => "_one_way",
            Victim::Number(_) => "",
        };
        format!("{:?}_{:?}{manner}", self.target, self.kind).to_lowercase()
    }
}

impl Workload {
    /// The faults that begin while the load runs, in order. Every process derives the same list.
    /// Victims take turns in a seeded order, and none is chosen while an earlier strike has it.
    pub(crate) fn injections(&self) -> Result<Vec<Injection>> {
        let mut rounds = Vec::new();
        for (number, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("in fault {}", number + 1))?;
            let times = (0..fault.times)
                .map(|time| fault.at_s + f64::from(time) * fault.every_s.unwrap_or(0.0));
            rounds.extend(
                times.filter(|&at_s| at_s < self.seconds.into()).map(|at_s| (at_s, number, fault)),
            );
        }
        rounds.sort_by(|a, b| a.0.total_cmp(&b.0));

        let mut rng = fastrand::Rng::with_seed(self.seed);
        let mut queues = HashMap::<Target, Vec<(u32, f64)>>::new();
        let mut injections = Vec::new();
        for (at_s, number, fault) in rounds {
            let &FaultSpec { kind, target, for_s, one_way, .. } = fault;
            let queue = queues.entry(target).or_insert_with(|| {
                let mut queue: Vec<_> =
                    (0..self.population(target)).map(|victim| (victim, 0.0)).collect();
                rng.shuffle(&mut queue);
                queue
            });
            let named = fault.server.filter(|_| target == Target::Server);
            for _ in 0..fault.count {
                let victim = match &fault.step {
                    Some(step) => Victim::At(step.clone()),
                    None => {
                        let is_ready = |&(victim, free_at): &(u32, f64)| {
                            free_at <= at_s && named.is_none_or(|named| named == victim)
                        };
                        let next = queue.iter().position(is_ready).with_context(|| {
                            format!(
                                "in fault {}: at {at_s} s too few of its targets are unharmed",
                                number + 1
                            )
                        })?;
                        let (victim, _) = queue.remove(next);
                        queue.push((victim, at_s + for_s.unwrap_or(f64::INFINITY)));
                        Victim::Number(victim)
                    }
                };
                let server = match victim {
                    Victim::Number(server) if target == Target::Server => server,
                    _ => fault
                        .server
                        .unwrap_or(injections.len() as u32 % self.population(Target::Server)),
                };
                let interface = fault.interface.clone();
                injections.push(Injection {
                    kind,
                    target,
                    victim,
                    at_s,
                    for_s,
                    server,
                    one_way,
                    interface,
                });
            }
        }
        Ok(injections)
    }

    fn population(&self, target: Target) -> u32 {
        match target {
            Target::Client => self.clients.count,
            Target::Warden => self.pool.wardens,
            Target::Server => self.pool.servers as u32,
        }
    }
}

impl FaultSpec {
    fn validate(&self, workload: &Workload) -> Result<()> {
        within("at_s", self.at_s, 0.0, 1e6)?;
        within("for_s", self.for_s.unwrap_or(1.0), 0.05, 1e6)?;
        within("every_s", self.every_s.unwrap_or(1.0), 0.01, 1e6)?;
        within("count", self.count, 1.0, 8000.0)?;
        within("times", self.times, 1.0, 10_000.0)?;
        within("server", self.server.unwrap_or(0), 0.0, workload.pool.servers as f64 - 1.0)?;
        let may_last = self.kind == Kind::Kill && self.target != Target::Server;
        ensure!(self.for_s.is_some() || may_last, "say how long it lasts, with for_s");
        ensure!(
            self.times == 1 || self.every_s.is_some(),
            "say how far apart the times are, with every_s"
        );
        ensure!(!self.one_way || self.kind == Kind::Cut, "only a cut can be one_way");
        let cuts_server = self.kind == Kind::Cut && self.target == Target::Server && !self.one_way;
        ensure!(
            self.interface.is_none() || (cuts_server && self.server.is_some()),
            "only a two-way cut of a server can have an interface; say which one, with server"
        );
        if workload.pool.redis {
            let is_brief = self.kind == Kind::Pause && self.for_s <= Some(terms::PAUSE);
            let is_plain = self.target != Target::Server && self.step.is_none();
            ensure!(
                is_plain && (self.kind == Kind::Kill || is_brief),
                "with pool.redis, only kill clients and wardens, or pause them for up to 2 s"
            );
        }
        if let Some(step) = &self.step {
            ensure!(
                STEPS.split(' ').any(|known| known == step),
                "there is no step `{step}`; there are: {STEPS}"
            );
            let can_aim = self.kind != Kind::Cut && self.target != Target::Server;
            ensure!(can_aim, "only a kill or a pause of a client or a warden can have a step");
        }
        Ok(())
    }
}
