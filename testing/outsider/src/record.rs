//! What clients sent and got back, and what was done to them meanwhile.

use std::fs::File;
use std::io::Write;

use anyhow::{Result, anyhow};
use bytemuck::{CheckedBitPattern, NoUninit};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::shape::{SERVERS, Shape};

/// Nanoseconds on the monotonic clock, which all processes of a machine share.
pub type Time = i64;
pub const MS: Time = 1_000_000;
pub const SECOND: Time = 1000 * MS;
/// The lease of a run's pool, which is the shortest.
pub const LEASE: Time = 4 * SECOND;
pub const NEVER: Time = Time::MAX / 2;

/// The client that asks for every free page whenever the others are idle.
pub const PROBE: u16 = 0;

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * SECOND + time.tv_nsec
}

#[derive(Clone, Copy, Debug, PartialEq, NoUninit, CheckedBitPattern)]
#[repr(u8)]
pub enum Kind {
    /// A run of grabs gave `value` pages, from the servers whose bits are in `servers`.
    Run,
    /// Pages were returned; see [`Event::counts`].
    Returns,
    /// A grab that needed `page` pages was refused as empty.
    Empty,
    /// The same, as busy; `value` is 1 if its run had got nothing.
    Busy,
    /// A grab overran its deadline by `value`, not counting time spent waiting for a core.
    Slow,
    /// A call answered that `lease` is lost.
    Told,
    /// A call failed in a way that no fault explains.
    Surprise,
    /// The client killed itself, right after a confirmed return.
    Farewell,
    /// The census could not prove `lease`. `value` is 1 if it was lost after its pages were listed.
    Unproven,
    /// The rest are about one followed `page`, held under `lease`. This is written after the grab.
    Grab,
    /// Written before the return.
    Return,
    Confirmed,
    /// The page was filled with `value`.
    Wrote,
    WriteFailed,
    /// The page was full of `value`, or of a mixture if that is zero.
    Read,
}

/// One call, or one run of calls, which began at `asked` and had ended by `answered`.
#[derive(Clone, Copy, Debug, NoUninit, CheckedBitPattern)]
#[repr(C)]
pub struct Event {
    pub asked: Time,
    pub answered: Time,
    pub value: u32,
    pub page: u32,
    pub lease: u32,
    pub client: u16,
    pub servers: u8,
    pub kind: Kind,
}

impl Event {
    pub fn new(kind: Kind, client: u16, asked: Time, answered: Time) -> Event {
        Event { asked, answered, value: 0, page: 0, lease: 0, client, servers: 0, kind }
    }

    pub fn returns(client: u16, asked: Time, counts: [u16; SERVERS]) -> Event {
        let [page, lease] = bytemuck::cast(counts);
        Event { page, lease, ..Event::new(Kind::Returns, client, asked, asked) }
    }

    /// How many pages of each server were returned.
    pub fn counts(&self) -> [u16; SERVERS] {
        bytemuck::cast([self.page, self.lease])
    }

    pub fn server(&self) -> usize {
        self.servers.trailing_zeros() as usize
    }
}

/// Appends events with one `write`, so that they outlive a SIGKILL.
pub fn append(mut file: &File, events: &mut Vec<Event>) {
    file.write_all(bytemuck::cast_slice(events)).expect("the record's file system is full");
    events.clear();
}

pub fn parse_events(bytes: &[u8], into: &mut Vec<Event>) -> Result<()> {
    for bytes in bytes.chunks_exact(size_of::<Event>()) {
        let event = bytemuck::checked::try_pod_read_unaligned(bytes);
        into.push(event.map_err(|error| anyhow!("a record is damaged: {error}"))?);
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Harm {
    Killed {
        client: u16,
    },
    Paused {
        client: u16,
    },
    Cut {
        client: u16,
        server: usize,
    },
    Outage {
        server: usize,
    },
    /// An outage after which the server had lost its memory, and was formatted again.
    Wiped {
        server: usize,
    },
    Warden,
}

/// A fault was in force from `began` to `lifting`, and wholly over by `ended`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub harm: Harm,
    pub began: Time,
    pub lifting: Time,
    pub ended: Time,
}

impl Fault {
    pub fn new(harm: Harm, began: Time) -> Fault {
        Fault { harm, began, lifting: NEVER, ended: NEVER }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
}

#[derive(Clone)]
pub struct Record {
    pub shape: Shape,
    pub run: Span,
    /// A stretch of full load, before the first fault.
    pub calm: Span,
    /// When none of the harness's own idle threads could run. Only this postpones the deadlines of
    /// pages and leases. In order, and apart.
    pub stalls: Vec<Span>,
    /// When any of them could not, so that a single call may have been held up as well.
    pub delays: Vec<Span>,
    pub faults: Vec<Fault>,
    /// The places in `faults` of the outages that ended with a new node on the old region.
    pub restarts: Vec<usize>,
    pub events: Vec<Event>,
    /// Every id that was held at the end, or that a fresh client then drained.
    pub census: Vec<u32>,
    /// Processes that ended though nobody ended them.
    pub deaths: Vec<String>,
    pub evidence: Evidence,
}

/// What the worker of an overdue grab was doing at one moment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub client: u16,
    pub asked: Time,
    pub core: usize,
    pub doing: String,
}

/// What helps to explain a violation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// What the kernel counted for a slow grab, by its client and its start.
    pub usage: Vec<(u16, Time, String)>,
    pub sightings: Vec<Sighting>,
    /// When a core was withheld.
    pub withheld: Vec<(usize, Span)>,
    /// When the proxy of a server did not run.
    pub proxy_stalls: Vec<(usize, Span)>,
}

impl Evidence {
    /// Adds another machine's evidence. `ours` translates its times.
    pub fn add(&mut self, other: Evidence, machine: usize, ours: impl Fn(Time) -> Time) {
        let span = |span: Span| Span { from: ours(span.from), to: ours(span.to) };
        let core = |core| machine * rustix::thread::CpuSet::MAX_CPU + core;
        self.usage
            .extend(other.usage.into_iter().map(|(client, at, text)| (client, ours(at), text)));
        self.sightings.extend(other.sightings.into_iter().map(|seen| Sighting {
            asked: ours(seen.asked),
            core: core(seen.core),
            ..seen
        }));
        self.withheld.extend(other.withheld.into_iter().map(|(n, time)| (core(n), span(time))));
        self.proxy_stalls.extend(other.proxy_stalls.into_iter().map(|(n, time)| (n, span(time))));
    }
}

impl Record {
    pub fn new(shape: Shape, run: Span) -> Record {
        let (stalls, delays, faults, restarts, events, census, deaths, evidence) = <_>::default();
        let calm = run;
        Record {
            shape,
            run,
            calm,
            stalls,
            delays,
            faults,
            restarts,
            events,
            census,
            deaths,
            evidence,
        }
    }

    /// Puts the faults in the order in which they began.
    pub fn sort_faults(&mut self) {
        let mut faults: Vec<_> = self.faults.iter().copied().enumerate().collect();
        faults.sort_by_key(|(_, fault)| fault.began);
        let was_restart = |&place: &usize| self.restarts.contains(&faults[place].0);
        self.restarts = (0..faults.len()).filter(was_restart).collect();
        self.faults = faults.into_iter().map(|(_, fault)| fault).collect();
    }

    pub fn of(&self, kind: Kind) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(move |event| event.kind == kind)
    }

    /// For how much of this time the machine was stalled.
    pub fn stalled(&self, from: Time, to: Time) -> Time {
        overlap(&self.stalls, from, to)
    }

    /// For how much of this time some part of the machine was.
    pub fn delayed(&self, from: Time, to: Time) -> Time {
        overlap(&self.delays, from, to)
    }

    /// A run in which nothing happened.
    #[cfg(test)]
    pub fn blank() -> Record {
        let (shape, run) = (crate::shape::Size::Small.shape(), Span { from: 0, to: NEVER });
        Record::new(shape, run)
    }

    /// Seconds into the run.
    pub fn at(&self, time: Time) -> String {
        if time >= NEVER { "never".into() } else { format!("{:.3}", seconds(time - self.run.from)) }
    }
}

fn overlap(spans: &[Span], from: Time, to: Time) -> Time {
    let first = spans.partition_point(|span| span.to <= from);
    let within = spans[first..].iter().take_while(|span| span.from < to);
    within.map(|span| span.to.min(to) - span.from.max(from)).sum()
}

/// The times that lie in at least `depth` of the spans, in order.
pub fn covered(spans: &[Span], depth: i32) -> Vec<Span> {
    let mut edges: Vec<_> = spans.iter().flat_map(|span| [(span.from, 1), (span.to, -1)]).collect();
    edges.sort_unstable();
    let (mut covered, mut open, mut from) = (vec![], 0, 0);
    for (time, step) in edges {
        open += step;
        if step == 1 && open == depth {
            from = time;
        } else if step == -1 && open == depth - 1 {
            covered.push(Span { from, to: time });
        }
    }
    covered
}

pub fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

#[test]
fn one_stalled_thread_is_not_a_stalled_machine() {
    let spans = [(0, 10), (4, 6), (20, 30)].map(|(from, to)| Span { from, to });
    let ends = |depth| covered(&spans, depth).iter().map(|s| (s.from, s.to)).collect::<Vec<_>>();
    assert_eq!((ends(1), ends(2)), (vec![(0, 10), (20, 30)], vec![(4, 6)]));
}
