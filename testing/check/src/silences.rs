//! The times in which a client could neither renew a lease nor plead for it, through no fault of the allocator.

use std::collections::HashMap;

use crate::terms::{HANG, PAUSE, RENEW_ROUND_TRIPS, RESUME_ROUND_TRIPS, ROUND_TRIP};
use crate::{ClientId, FaultKind, History, Span};

/// Every client's pauses, cuts and starvation.
pub(crate) struct Silences {
    /// Each with the server that it concerns, if not all.
    own: HashMap<ClientId, Vec<(Span, Option<u32>)>>,
    freezes: Vec<Span>,
    /// The longest silence that a lease must survive.
    survived: f64,
}

impl Silences {
    pub(crate) fn of(history: &History) -> Self {
        let (mut own, mut freezes) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let heard = history.faults.iter().filter(|it| matches!(it.kind, FaultKind::Heard(_)));
        let heard = Vec::from_iter(heard.map(|it| (it.kind, it.possible)));
        let is_heard = |client, span| heard.contains(&(FaultKind::Heard(client), span));
        for fault in &history.faults {
            match fault.kind {
                // Starvation is measured by the second, and a second's many short waits leave many
                // chances to renew.
                FaultKind::Starved(_) if fault.possible.seconds() < PAUSE / 2.0 => {}
                FaultKind::Pause(client) | FaultKind::Starved(client) => {
                    own.entry(client).or_default().push((fault.possible, None))
                }
                FaultKind::Cut(client, server) if !is_heard(client, fault.possible) => {
                    own.entry(client).or_default().push((fault.possible, Some(server)))
                }
                FaultKind::Freeze => freezes.push(fault.possible),
                _ => {}
            }
        }
        for fault in &history.faults {
            let FaultKind::SlowLink(client, server, round_trip_ms) = fault.kind else { continue };
            if is_heard(client, fault.possible) {
                continue;
            }
            let (own, round_trip) =
                (own.entry(client).or_default(), f64::from(round_trip_ms) / 1e3);
            let slow: Vec<Span> = if round_trip > ROUND_TRIP {
                // A client that is this far away cannot be told from one that is cut off.
                vec![fault.possible]
            } else {
                // A silence is over only when the client has renewed. A pause that a lease must
                // survive leaves the session standing, unless a cut or the server has broken it.
                let cut = FaultKind::Cut(client, server);
                let breaks = [cut, FaultKind::Outage(server), FaultKind::Slow(server)];
                let may_reconnect = history.faults.iter().any(|other| {
                    breaks.contains(&other.kind) && other.possible.overlaps(fault.possible)
                });
                let tail =
                    round_trip * if may_reconnect { RESUME_ROUND_TRIPS } else { RENEW_ROUND_TRIPS };
                let silences = history
                    .faults
                    .iter()
                    .filter(|other| [FaultKind::Pause(client), cut].contains(&other.kind));
                let ends = silences.map(|other| other.possible.to);
                let ends = ends.filter(|&end| fault.possible.contains(Span::at(end)));
                ends.map(|end| Span::new(end, end + tail)).collect()
            };
            own.extend(slow.into_iter().map(|span| (span, Some(server))));
        }
        Self { own, freezes, survived: history.pause() }
    }

    /// The silences inside `window` that are longer than a lease must survive.
    pub(crate) fn long(&self, client: ClientId, server: u32, window: Span) -> Vec<Span> {
        let own = self.own.get(&client).into_iter().flatten();
        let own = own.filter(|(_, only)| only.is_none_or(|only| only == server));
        let parts = own.map(|(span, _)| span).chain(&self.freezes);
        let parts = parts.map(|part| part.intersection(window));
        long_runs(parts.filter(|part| part.seconds() > 0.0), self.survived)
    }

    /// The same for all clients and all time.
    pub(crate) fn long_on(&self, server: u32) -> Vec<Span> {
        let always = Span::new(f64::MIN, f64::MAX);
        let own = self.own.keys().flat_map(|&client| self.long(client, server, always));
        own.chain(long_runs(self.freezes.iter().copied(), self.survived)).collect()
    }
}

/// A client that runs for the scheduler's allowance, [`HANG`], has had its chance to renew. Parts
/// with less time between them add up, but the time between them does not count.
fn long_runs(parts: impl Iterator<Item = Span>, survived: f64) -> Vec<Span> {
    let parts = Span::union(parts, 0.0);
    let runs = parts.chunk_by(|earlier, later| later.from - earlier.to < HANG);
    runs.filter(|run| run.iter().map(|part| part.seconds()).sum::<f64>() > survived)
        .map(|run| Span::new(run[0].from, run[run.len() - 1].to))
        .collect()
}
