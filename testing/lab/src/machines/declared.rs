//! Faults that were caused from outside, as their author declares them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use keelring_check::Span;
use serde::Deserialize;

/// A file of declared faults.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declared {
    #[serde(default, rename = "fault")]
    pub(super) faults: Vec<Declaration>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Declaration {
    pub(super) kind: Kind,
    #[serde(default)]
    pub(super) machines: Vec<u32>,
    #[serde(default)]
    pub(super) servers: Vec<u32>,
    at_s: Option<f64>,
    at_unix: Option<f64>,
    #[serde(default)]
    for_s: f64,
    /// How far off the beginning and the end may be.
    #[serde(default = "a_second")]
    pub(super) slack_s: f64,
}

fn a_second() -> f64 {
    1.0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    /// The machines' clients ended.
    Kill,
    /// The machines' clients did not run.
    Pause,
    /// The machines could not reach the servers, one way or both.
    Cut,
    /// Nobody could reach the servers.
    Outage,
    /// The servers were slow or lossy for everybody.
    Slow,
    /// The servers lost their memory, and were formatted again by the end.
    Wipe,
}

impl Declared {
    /// Reads a file of declared faults.
    pub fn load(path: &Path) -> Result<Self> {
        let context = || format!("cannot use the faults file {}", path.display());
        toml::from_str(&std::fs::read_to_string(path).with_context(context)?).with_context(context)
    }

    pub(super) fn validate(&self, machines: u32, servers: usize) -> Result<()> {
        for (number, fault) in (1..).zip(&self.faults) {
            let needs_machines = matches!(fault.kind, Kind::Kill | Kind::Pause | Kind::Cut);
            let needs_servers =
                matches!(fault.kind, Kind::Cut | Kind::Outage | Kind::Slow | Kind::Wipe);
            ensure!(
                needs_machines != fault.machines.is_empty()
                    && needs_servers != fault.servers.is_empty(),
                "fault {number}: a kill or pause lists machines, an outage, slow or wipe lists servers, and a cut lists both"
            );
            ensure!(
                fault.machines.iter().all(|&machine| machine < machines),
                "fault {number}: there are {machines} machines"
            );
            ensure!(
                fault.servers.iter().all(|&server| (server as usize) < servers),
                "fault {number}: there are {servers} servers"
            );
            ensure!(
                fault.at_s.is_some() != fault.at_unix.is_some(),
                "fault {number}: give one of at_s and at_unix"
            );
            ensure!(
                fault.for_s >= 0.0 && fault.slack_s >= 0.0,
                "fault {number}: for_s and slack_s cannot be negative"
            );
        }
        Ok(())
    }
}

impl Declaration {
    /// When it was in force, in measured seconds.
    pub(super) fn span(&self, start_at: f64) -> Span {
        let at_s = self.at_s.or(self.at_unix.map(|at_unix| at_unix - start_at)).unwrap_or(0.0);
        Span::new(at_s, at_s + self.for_s)
    }

    pub(super) fn name(&self) -> &'static str {
        match self.kind {
            Kind::Kill => "machine_kill",
            Kind::Pause => "machine_pause",
            Kind::Cut => "machine_cut",
            Kind::Outage => "server_outage",
            Kind::Slow => "server_slow",
            Kind::Wipe => "server_wipe",
        }
    }
}
