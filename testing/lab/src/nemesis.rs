//! Carries out a workload's faults, and records when each was really in force.

use std::collections::HashMap;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use keelring_check::{ClientId, Fault, FaultKind, Span};

use crate::agent::Role;
use crate::fleet::{Fleet, Hit};
use crate::workload::{Injection, Kind, Target, Victim};
use crate::{Cluster, Mark, Process, Workload};

pub(crate) struct Nemesis {
    start: f64,
    injections: Vec<Injection>,
    /// How many of them have begun, or been left to the agents to aim.
    begun: usize,
    lasting: Vec<Lasting>,
    /// How many strikes have each paused client in their grip.
    pauses: HashMap<ClientId, u32>,
    /// Since when no agent has been running.
    blind_since: Option<f64>,
    is_cpu_free: bool,
}

/// A strike that has yet to be undone.
struct Lasting {
    injection: Injection,
    undo: Undo,
    /// It took effect at some moment of this.
    onset: Span,
}

enum Undo {
    Resume(ClientId),
    Replace(Role),
    ResumeServer,
    RestartServer,
    Plug(Unplugged),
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
    pub(crate) fn new(workload: &Workload, start: f64) -> Result<Self> {
        Ok(Self {
            start,
            injections: workload.injections()?,
            begun: 0,
            lasting: Vec::new(),
            pauses: HashMap::new(),
            blind_since: None,
            is_cpu_free: workload.pool.is_cpu_free(),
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
        let is_over = |lasting: &mut Lasting| {
            lasting.injection.for_s.is_some_and(|for_s| lasting.onset.from + for_s <= now)
        };
        for lasting in self.lasting.extract_if(.., is_over).collect::<Vec<_>>() {
            self.undo(lasting, fleet, cluster.as_deref_mut())?;
        }
        for Hit { client, injection, at } in std::mem::take(&mut fleet.hits) {
            self.inject_into_agent(self.injections[injection].clone(), client, at, fleet);
        }
        while let Some(injection) = self
            .injections
            .get(self.begun)
            .filter(|injection| self.start + injection.at_s <= now)
            .cloned()
        {
            self.begun += 1;
            let role = match (injection.target, &injection.victim) {
                (_, Victim::At(_)) => continue,
                (Target::Server, _) => {
                    self.inject_into_server(injection, fleet, cluster.as_deref_mut())?;
                    continue;
                }
                (Target::Client, &Victim::Number(number)) => Role::Load(number),
                (Target::Warden, &Victim::Number(number)) => Role::Warden(number),
            };
            // The victim may be on another machine, or have fallen to an aimed strike.
            let victim = fleet.clients().find(|&(_, other)| other == role);
            if let Some((client, _)) = victim {
                self.inject_into_agent(injection, client, fleet.clock.now(), fleet);
            }
        }
        if fleet.clients().all(|(client, _)| self.pauses.contains_key(&client)) {
            self.blind_since.get_or_insert(now);
        } else {
            self.end_blindness(fleet);
        }
        Ok(())
    }

    /// Records the time in which nobody could have recovered anything, if there was one.
    pub(crate) fn end_blindness(&mut self, fleet: &mut Fleet) {
        if let Some(since) = self.blind_since.take() {
            fleet
                .record
                .history
                .faults
                .push(Fault::suspected(FaultKind::Blind, Span::new(since, fleet.clock.now())));
        }
    }

    fn inject_into_agent(
        &mut self,
        injection: Injection,
        client: ClientId,
        since: f64,
        fleet: &mut Fleet,
    ) {
        let Some((_, role)) = fleet.clients().find(|&(other, _)| other == client) else { return };
        let undo = match injection.kind {
            // If we are late, this may be a replacement that began after the cut, and ignores it.
            Kind::Cut if !injection.cuts_off(self.start, fleet.born(client)) => return,
            Kind::Cut => {
                return self.record_cut(
                    &injection,
                    FaultKind::Cut(client, injection.server),
                    fleet,
                );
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
        };
        if injection.for_s.is_some() {
            self.lasting.push(Lasting {
                injection,
                undo,
                onset: Span::new(since, fleet.clock.now()),
            });
        }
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
        let cluster = cluster.context("only a local server can be killed or paused")?;
        let undo = if let Some(interface) = &injection.interface {
            Undo::Plug(Unplugged::new(interface)?)
        } else if injection.kind == Kind::Kill {
            cluster.kill(server);
            Undo::RestartServer
        } else {
            cluster.node(server).map(Process::pause);
            Undo::ResumeServer
        };
        self.lasting.push(Lasting { injection, undo, onset: Span::new(since, fleet.clock.now()) });
        Ok(())
    }

    /// The agents cut their own links, by the same clock and the same list.
    fn record_cut(&self, injection: &Injection, kind: FaultKind, fleet: &mut Fleet) {
        let span = injection.span().shifted(self.start);
        fleet.record.history.faults.push(Fault::exact(kind, span));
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
                FaultKind::Pause(client)
            }
            Undo::ResumeServer => {
                cluster.and_then(|cluster| cluster.node(server)).map(Process::resume);
                FaultKind::Outage(injection.server)
            }
            Undo::Plug(unplugged) => {
                drop(unplugged);
                FaultKind::Outage(injection.server)
            }
            Undo::RestartServer => {
                cluster.map(|cluster| cluster.restart(server)).transpose()?;
                FaultKind::Outage(injection.server)
            }
        };
        let possible = Span::new(onset.from, fleet.clock.now());
        // A pause that the NIC works through is no outage, and excuses nothing.
        if !is_harmless {
            fleet.record.history.faults.push(Fault { kind, possible, certain: Some(certain) });
        }
        fleet.record.marks.push(Mark { kind: injection.name(), span: possible });
        Ok(())
    }
}
