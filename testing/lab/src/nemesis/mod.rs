//! Carries out a workload's faults, and records when each was really in force.

mod hostile;
mod limits;
mod operator;
pub mod relay;
mod wardens;

use std::collections::HashMap;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use keelring_check::{ClientId, Fault, FaultKind, Span};

use hostile::Attack;
use keelring_harness::Process;
use limits::Lowered;
use operator::Operation;
pub(crate) use relay::Relays;
use relay::Slowed;
use wardens::Majority;

use crate::agent::{Role, client_name};
use crate::local::fleet::{Fleet, Hit};
use crate::workload::{Injection, Kind, Target, Victim};
use crate::{Cluster, Mark, Workload};

pub(crate) struct Nemesis {
    start: f64,
    injections: Vec<Injection>,
    /// How many injections have begun, or been left to the agents to aim.
    begun: usize,
    lasting: Vec<Lasting>,
    /// How many strikes have each paused client in their grip.
    pauses: HashMap<ClientId, u32>,
    majority: Majority,
    is_cpu_free: bool,
    relays: Relays,
}

/// A strike that has yet to be undone.
struct Lasting {
    injection: Injection,
    undo: Undo,
    /// The injection took effect at some moment of this span.
    onset: Span,
}

enum Undo {
    Resume(ClientId),
    Replace(Role),
    ResumeServer,
    RestartServer,
    Plug(Unplugged),
    /// With the clients that were behind the link when it became slow.
    SpeedUp(Slowed, Vec<ClientId>),
    /// With the time at which the node is next killed or started.
    EndCrashLoop(f64),
    RaiseAgentLimit(Lowered, ClientId, Role),
    RaiseServerLimit(Lowered),
    EndAttack(Attack),
    /// With the client that the operation is aimed at, if any.
    FinishOperation(Operation, Option<(ClientId, Role)>),
}

/// A network interface that is down until this is dropped, so also if the run fails.
struct Unplugged(String);

impl Unplugged {
    fn new(interface: &str) -> Result<Self> {
        Self::set(interface, "down").map(|()| Self(interface.into()))
    }

    fn set(interface: &str, state: &str) -> Result<()> {
        let status = Command::new("ip").args(["link", "set", "dev", interface, state]).status();
        ensure!(
            status.is_ok_and(|status| status.success()),
            "cannot set {interface} {state}; that takes iproute2, and root"
        );
        Ok(())
    }
}

impl Drop for Unplugged {
    fn drop(&mut self) {
        if let Err(error) = Self::set(&self.0, "up") {
            eprintln!("{error}");
        }
    }
}

impl Nemesis {
    /// For a run whose measured seconds begin at `start`.
    pub(crate) fn new(workload: &Workload, start: f64, relays: Relays) -> Result<Self> {
        let strikes_wardens = workload.faults.iter().any(|fault| fault.target == Target::Warden);
        let wardens = if strikes_wardens { workload.pool.wardens } else { 0 };
        Ok(Self {
            start,
            injections: workload.injections()?,
            begun: 0,
            lasting: Vec::new(),
            pauses: HashMap::new(),
            majority: Majority::new(wardens, workload.pool.lease()),
            is_cpu_free: workload.pool.is_cpu_free(),
            relays,
        })
    }

    /// Whether every strike has begun and ended.
    pub(crate) fn is_done(&self, now: f64) -> bool {
        let mut cuts = self.injections.iter().filter(|injection| injection.kind == Kind::Cut);
        self.begun == self.injections.len()
            && self.lasting.is_empty()
            && cuts.all(|cut| self.start + cut.span().to < now)
    }

    /// Does what is due. Servers can be killed and paused only if they are a local `cluster`.
    pub(crate) fn act(
        &mut self,
        fleet: &mut Fleet,
        mut cluster: Option<&mut Cluster>,
    ) -> Result<()> {
        let now = fleet.clock.now();
        let is_over = |lasting: &mut Lasting| match &lasting.undo {
            Undo::FinishOperation(operation, _) => operation.is_finished(),
            _ => lasting.injection.for_s.is_some_and(|for_s| lasting.onset.from + for_s <= now),
        };
        for lasting in self.lasting.extract_if(.., is_over).collect::<Vec<_>>() {
            self.undo(lasting, fleet, cluster.as_deref_mut())?;
        }
        if let Some(cluster) = cluster.as_deref_mut() {
            self.lasting.iter_mut().try_for_each(|lasting| lasting.loop_crashes(fleet, cluster))?;
        }
        for Hit { client, injection, at } in std::mem::take(&mut fleet.hits) {
            self.inject_into_agent(self.injections[injection].clone(), client, at, fleet)?;
        }
        while let Some(injection) = self
            .injections
            .get(self.begun)
            .filter(|injection| self.start + injection.at_s <= now)
            .cloned()
        {
            self.begun += 1;
            if injection.kind == Kind::Slow {
                // A link stays slow while its agent is dead, and for the agent's replacement.
                let undo =
                    Undo::SpeedUp(self.relays.slow_down(&injection)?, behind(&injection, fleet));
                self.lasting.push(Lasting { injection, undo, onset: Span::at(now) });
                continue;
            }
            if let Some(target) = injection.kind.operation_target() {
                let cluster = cluster.as_deref().context("only a local pool can be operated")?;
                let victim = fleet.clients().find(|&(_, other)| Some(other) == role(&injection));
                if victim.is_some() || target == Target::Server {
                    let name = victim.map(|(client, _)| client_name(client)).unwrap_or_default();
                    let operation = Operation::start(&injection, &name, cluster, fleet.clock);
                    let undo = Undo::FinishOperation(operation, victim);
                    self.lasting.push(Lasting { injection, undo, onset: Span::at(now) });
                }
                continue;
            }
            if injection.target == Target::Server {
                self.inject_into_server(injection, fleet, cluster.as_deref_mut())?;
                continue;
            }
            let Some(role) = role(&injection) else { continue };
            // The victim may be on another machine, or have fallen to an aimed strike.
            let victim = fleet.clients().find(|&(_, other)| other == role);
            if let Some((client, _)) = victim {
                self.inject_into_agent(injection, client, fleet.clock.now(), fleet)?;
            }
        }
        let (start, lasting, injections) = (self.start, &self.lasting, &self.injections);
        let lack = self.majority.note(now, |number| {
            let is_its = |it: &Injection| role(it) == Some(Role::Warden(number));
            let is_cut =
                |it: &Injection| it.kind == Kind::Cut && it.span().contains(Span::at(now - start));
            let running = fleet.clients().find(|&(_, role)| role == Role::Warden(number));
            running.is_none_or(|(client, _)| self.pauses.contains_key(&client))
                || lasting.iter().any(|it| is_its(&it.injection))
                || injections.iter().any(|it| is_its(it) && is_cut(it))
        });
        record_lack(lack, fleet);
        Ok(())
    }

    /// Records what has lasted to the end of the load.
    pub(crate) fn finish(&mut self, fleet: &mut Fleet) {
        record_lack(self.majority.note(fleet.clock.now(), |_| false), fleet);
    }

    fn inject_into_agent(
        &mut self,
        injection: Injection,
        client: ClientId,
        since: f64,
        fleet: &mut Fleet,
    ) -> Result<()> {
        let Some((_, role)) = fleet.clients().find(|&(other, _)| other == client) else {
            return Ok(());
        };
        let undo = match injection.kind {
            // If we are late, this may be a replacement that began after the cut, and ignores it.
            Kind::Cut if !injection.cuts_off(self.start, fleet.born(client)) => return Ok(()),
            Kind::Cut => {
                self.record_cut(&injection, FaultKind::Cut(client, injection.server), fleet);
                return Ok(());
            }
            Kind::Kill => {
                fleet.kill(client, since, injection.name());
                Undo::Replace(role)
            }
            Kind::Pause => {
                fleet.process(client).map(Process::pause);
                *self.pauses.entry(client).or_default() += 1;
                Undo::Resume(client)
            }
            Kind::NoFiles | Kind::NoMemory => {
                if injection.kind == Kind::NoMemory {
                    fleet.allow_abort(client);
                }
                let process = fleet.process(client).expect("it is a member");
                Undo::RaiseAgentLimit(Lowered::new(injection.kind, process)?, client, role)
            }
            kind => unreachable!("{kind:?} does not strike an agent's process"),
        };
        if injection.for_s.is_some() {
            self.lasting.push(Lasting {
                injection,
                undo,
                onset: Span::new(since, fleet.clock.now()),
            });
        }
        Ok(())
    }

    fn inject_into_server(
        &mut self,
        injection: Injection,
        fleet: &mut Fleet,
        cluster: Option<&mut Cluster>,
    ) -> Result<()> {
        let (server, since) = (injection.server as usize, fleet.clock.now());
        if injection.kind == Kind::Cut && injection.interface.is_none() {
            self.record_cut(&injection, FaultKind::Outage(injection.server), fleet);
            return Ok(());
        }
        let cluster = cluster.context("only a cut can strike a server that is not local")?;
        // If we are late, the last flap of this server may still be in force.
        let is_last_flap = |lasting: &mut Lasting| {
            let last = &lasting.injection;
            last.cycle.is_some()
                && last.victim == injection.victim
                && last.name() == injection.name()
        };
        for lasting in self.lasting.extract_if(.., is_last_flap).collect::<Vec<_>>() {
            self.undo(lasting, fleet, Some(cluster))?;
        }
        let undo = match injection.kind {
            Kind::Cut => {
                Undo::Plug(Unplugged::new(injection.interface.as_deref().unwrap_or_default())?)
            }
            Kind::Kill => {
                cluster.kill(server);
                Undo::RestartServer
            }
            Kind::Pause => {
                cluster.node(server).map(Process::pause);
                Undo::ResumeServer
            }
            Kind::Slow => unreachable!("a link is slowed without its server"),
            Kind::Limit | Kind::Evict | Kind::Drain | Kind::Replace | Kind::NewKey => {
                unreachable!("an operation strikes no process")
            }
            Kind::CrashLoop => Undo::EndCrashLoop(since),
            Kind::NoFiles | Kind::NoMemory => {
                if injection.kind == Kind::NoMemory {
                    cluster.allow_abort(server);
                }
                let Some(node) = cluster.node(server) else { return Ok(()) };
                Undo::RaiseServerLimit(Lowered::new(injection.kind, node)?)
            }
            Kind::Flood | Kind::Garbage | Kind::IdleConnections => {
                let node = cluster.pool().servers[server].parse()?;
                Undo::EndAttack(Attack::start(injection.kind, node, injection.connections as usize))
            }
        };
        self.lasting.push(Lasting { injection, undo, onset: Span::new(since, fleet.clock.now()) });
        Ok(())
    }

    /// The agents cut their own links, by the same clock and the same list.
    fn record_cut(&self, injection: &Injection, kind: FaultKind, fleet: &mut Fleet) {
        let span = injection.span().shifted(self.start);
        fleet.record.history.faults.push(Fault::exact(kind, span));
        if let (FaultKind::Cut(client, _), true) = (kind, injection.pleads) {
            fleet.record.history.faults.push(Fault::exact(FaultKind::Heard(client), span));
        }
        fleet.record.marks.push(Mark { kind: injection.name(), span });
    }

    fn undo(
        &mut self,
        Lasting { injection, undo, onset }: Lasting,
        fleet: &mut Fleet,
        cluster: Option<&mut Cluster>,
    ) -> Result<()> {
        let (server, certain) = (injection.server as usize, Span::new(onset.to, fleet.clock.now()));
        let is_harmless = self.is_cpu_free && matches!(undo, Undo::ResumeServer);
        let kind = match undo {
            Undo::Replace(role) => return fleet.spawn(role).map(drop),
            Undo::Resume(client) => {
                self.pauses.entry(client).and_modify(|grips| *grips -= 1);
                if self.pauses[&client] == 0 {
                    self.pauses.remove(&client);
                    fleet.process(client).map(Process::resume);
                }
                Some(FaultKind::Pause(client))
            }
            Undo::ResumeServer => {
                cluster.and_then(|cluster| cluster.node(server)).map(Process::resume);
                Some(FaultKind::Outage(injection.server))
            }
            Undo::Plug(unplugged) => {
                drop(unplugged);
                Some(FaultKind::Outage(injection.server))
            }
            Undo::SpeedUp(slowed, mut clients) => {
                drop(slowed);
                // The last delayed bytes are still on their way.
                let span = Span::new(onset.from, fleet.clock.now() + injection.round_trip_s);
                clients.extend(behind(&injection, fleet));
                clients.dedup();
                let (server, ms) =
                    (injection.server, (injection.round_trip_s * 1e3).round() as u32);
                let own = clients.iter().map(|&client| FaultKind::SlowLink(client, server, ms));
                let heard =
                    clients.iter().filter(|_| injection.pleads).map(|&it| FaultKind::Heard(it));
                let common =
                    (injection.target == Target::Server).then_some(FaultKind::Slow(server));
                let kinds = own.chain(heard).chain(common);
                fleet.record.history.faults.extend(kinds.map(|kind| Fault::suspected(kind, span)));
                None
            }
            Undo::EndCrashLoop(_) => {
                cluster.map(|cluster| cluster.restart(server)).transpose()?;
                suspect_outage(&injection, onset.from, fleet);
                None
            }
            Undo::RaiseAgentLimit(lowered, client, role) => {
                lowered.restore(fleet.process(client))?;
                let has_aborted =
                    injection.kind == Kind::NoMemory && fleet.process(client).is_none();
                if has_aborted && fleet.clients().all(|(_, other)| other != role) {
                    fleet.spawn(role)?;
                }
                None
            }
            Undo::RaiseServerLimit(lowered) => {
                let cluster = cluster.expect("only a local server's limit is lowered");
                lowered.restore(cluster.node(server))?;
                if cluster.node(server).and_then(Process::exited).is_some() {
                    cluster.check()?;
                    cluster.restart(server)?;
                    let span = Span::at(fleet.clock.now());
                    fleet.record.marks.push(Mark { kind: "server_abort".into(), span });
                }
                // Meanwhile the node could admit nobody, if it ran at all.
                suspect_outage(&injection, onset.from, fleet);
                None
            }
            Undo::EndAttack(attack) => {
                ensure!(attack.finish() > 0, "no hostile peer could connect; see `ulimit -n`");
                None
            }
            Undo::FinishOperation(operation, victim) => {
                let ordered = Span::new(onset.from, operation.finish()?);
                if let Some((client, role)) = victim.filter(|_| injection.kind == Kind::Evict) {
                    let kinds = [FaultKind::Evict(client), FaultKind::Crash(client)];
                    fleet
                        .record
                        .history
                        .faults
                        .extend(kinds.map(|it| Fault::suspected(it, ordered)));
                    fleet.kill(client, fleet.clock.now(), "client_kill".into());
                    fleet.spawn(role)?;
                } else if matches!(injection.kind, Kind::Drain | Kind::Replace) {
                    // Its free pages are not lent meanwhile. That excuses no lost lease.
                    suspect_outage(&injection, onset.from, fleet);
                }
                None
            }
            Undo::RestartServer => {
                cluster.map(|cluster| cluster.restart(server)).transpose()?;
                Some(FaultKind::Outage(injection.server))
            }
        };
        let possible = Span::new(onset.from, fleet.clock.now());
        // A pause that the NIC works through is no outage, and excuses nothing.
        if let Some(kind) = kind.filter(|_| !is_harmless) {
            fleet.record.history.faults.push(Fault { kind, possible, certain: Some(certain) });
        }
        fleet.record.marks.push(Mark { kind: injection.name(), span: possible });
        Ok(())
    }
}

impl Lasting {
    /// Kills or starts a crash-looping node, if that is due.
    fn loop_crashes(&mut self, fleet: &Fleet, cluster: &mut Cluster) -> Result<()> {
        let server = self.injection.server as usize;
        if let (Undo::EndCrashLoop(due), Some((down_s, up_s))) =
            (&mut self.undo, self.injection.cycle)
            && *due <= fleet.clock.now()
        {
            let was_up = cluster.node(server).is_some();
            match was_up {
                true => cluster.kill(server),
                false => cluster.restart(server)?,
            }
            *due = fleet.clock.now() + if was_up { down_s } else { up_s };
        }
        Ok(())
    }
}

/// The agent that an injection names, unless it strikes a server or is aimed at a step.
fn role(injection: &Injection) -> Option<Role> {
    match (injection.target, &injection.victim) {
        (Target::Client, &Victim::Number(number)) => Some(Role::Load(number)),
        (Target::Warden, &Victim::Number(number)) => Some(Role::Warden(number)),
        _ => None,
    }
}

/// The running agent that an injection names, if there is one.
fn behind(injection: &Injection, fleet: &Fleet) -> Vec<ClientId> {
    let named = fleet.clients().filter(|&(_, other)| Some(other) == role(injection));
    named.map(|(client, _)| client).collect()
}

/// Records a time without a majority of the wardens, if there was one.
fn record_lack(lack: Option<Span>, fleet: &mut Fleet) {
    let fault = lack.map(|span| Fault::suspected(FaultKind::NoWardens, span));
    fleet.record.history.faults.extend(fault);
}

/// Records that a server may have been out of service at any time from `since` until now.
fn suspect_outage(injection: &Injection, since: f64, fleet: &mut Fleet) {
    let span = Span::new(since, fleet.clock.now());
    fleet.record.history.faults.push(Fault::suspected(FaultKind::Outage(injection.server), span));
}
