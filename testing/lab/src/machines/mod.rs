//! One workload on many machines, against a pool that is already running.
//!
//! Each machine runs its [`share`] of the clients and writes a record. They never talk to each
//! other, and nothing listens for commands: a start time is all that they have in common. They count
//! the pages together, or one [`drain`] does. [`merge`] then puts the records on one clock and checks them.

mod census;
mod declared;
mod merge;
mod poller;
mod record_file;
mod thinning;

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use keelring::{Pool, admin};
use keelring_check::{Seen, Span};

use census::Sum;
pub use declared::Declared;
pub use merge::merge;
use poller::Poller;
use record_file::{Header, Part, Writer};

use crate::agent::{Order, Role};
use crate::clock::Clock;
use crate::local::fleet::Fleet;
use crate::nemesis::{Nemesis, Relays};
use crate::run::{self, await_agents, load_progress, roles};
use crate::workload::{Kind, Target};
use crate::{Progress, Workload};

/// The drain's number among the machines. Client ids have room for no more.
const DRAIN_MACHINE: u32 = 1023;
/// How much of its record a machine can lose with its power.
const SYNC_S: f64 = 1.0;
/// For how long after the final count has begun the clients keep their pages, so that all machines can finish.
const COUNT_S: f64 = 2.0;
/// That time is longer by a second for so many pages of the pool.
const COUNTED_PAGES_PER_S: f64 = 2e8;
const START_AHEAD_S_MAX: f64 = 1800.0;

/// One machine's part in a run.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Share {
    /// This machine's number, from zero.
    pub machine: u32,
    /// How many there are.
    pub machines: u32,
    /// When the measured seconds begin, in seconds since 1970. Filling and warming up come before.
    pub start_at: f64,
    /// Whether neighbouring clients run on different machines, instead of on the same one.
    #[serde(default)]
    pub spread: bool,
    /// For how long after the load the machines drain the pool together, before they count every page.
    #[serde(default)]
    pub count_after_s: Option<u32>,
}

impl Share {
    fn plays(&self, workload: &Workload, role: Role) -> bool {
        self.machine
            == match role {
                // The wardens are part of the running pool, as its servers are.
                Role::Warden(_) => return false,
                // Each round begins one machine further on, since the clients' sizes repeat every 16.
                Role::Load(number) if self.spread => {
                    (number + number / self.machines) % self.machines
                }
                Role::Load(number) => number * self.machines / workload.clients.count,
                Role::Brief | Role::Hoard | Role::Probe | Role::Drain => 0,
            }
    }
}

/// What [`share`] and [`drain`] work with.
#[derive(Clone, Copy, Debug)]
pub struct Job<'a> {
    /// The `keelring` binary.
    pub program: &'a Path,
    /// The workload, which must be the same on every machine.
    pub workload: &'a Workload,
    /// The pool's file.
    pub pool_file: &'a Path,
    /// Where to write the record.
    pub record_file: &'a Path,
}

/// Runs this machine's clients, which give everything back at the end.
pub fn share(job: Job<'_>, share: Share, progress: &mut dyn FnMut(Progress)) -> Result<()> {
    let workload = &job.workload.adapted()?;
    let job = Job { workload, ..job };
    ensure!(
        share.machine < share.machines,
        "machines are numbered from 0 to one less than --machines"
    );
    ensure!(share.machines <= DRAIN_MACHINE, "there can be at most {DRAIN_MACHINE} machines");
    let targets_server = workload.faults.iter().any(|fault| {
        fault.target == Target::Server && (fault.kind != Kind::Cut || fault.interface.is_some())
    });
    ensure!(
        !targets_server,
        "a share cannot kill, pause or unplug a server; do that from outside, and declare it when merging"
    );
    ensure!(
        workload.faults.iter().all(|fault| fault.target != Target::Warden),
        "a share cannot strike a warden; do that from outside"
    );
    // This is the only reading of the wall clock, so it may jump later.
    let ahead_s = share.start_at - SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
    let clock = Clock::zero_in(ahead_s);
    ensure!(
        (0.0..START_AHEAD_S_MAX).contains(&ahead_s),
        "--start-at is {ahead_s:.0} s from now by this machine's clock; it must be within the next {START_AHEAD_S_MAX} s"
    );
    let (mut fleet, mut writer, poller) = begin(job, clock, share)?;
    for role in roles(workload).filter(|&role| share.plays(workload, role)) {
        fleet.spawn(role)?;
    }
    fleet.tell(Order::Start(0.0));
    let mut nemesis = Nemesis::new(workload, 0.0, Relays::default())?;
    let mut synced = clock.now();
    let brief_starts = run::brief_starts(workload, 0.0).skip(share.machine as usize);
    let mut brief_starts = brief_starts.step_by(share.machines as usize).peekable();
    while fleet.busy().0 > 0 || !nemesis.is_done(clock.now()) {
        fleet.poll()?;
        // On full cores a start can outlast the gap to the next, and agents that are not heard would block.
        if brief_starts.next_if(|&at| at <= clock.now()).is_some() {
            fleet.spawn(Role::Brief)?;
        }
        nemesis.act(&mut fleet, None)?;
        progress(load_progress(workload, clock.now()));
        if clock.now() > synced + SYNC_S {
            synced = clock.now();
            writer.write(Part::take(&mut fleet, &poller, false))?;
        }
    }
    run::reaffirm(&mut fleet, progress)?;
    if let Some(after_s) = share.count_after_s {
        let at = f64::from(workload.seconds) + f64::from(after_s);
        let until = at + COUNT_S + workload.pool.pages() as f64 / COUNTED_PAGES_PER_S;
        let census = Some(count(&mut fleet, Span::new(at, until), progress)?);
        writer.write(Part { census, ..Part::take(&mut fleet, &poller, false) })?;
    }
    end(fleet, writer, &poller, progress)
}

/// Helps to drain the pool, and sums up this machine's pages during `still`, in which no machine returns any.
fn count(fleet: &mut Fleet, still: Span, progress: &mut dyn FnMut(Progress)) -> Result<Vec<Sum>> {
    let (began, drainer) = (fleet.clock.now(), fleet.spawn(Role::Drain)?);
    while let Some(now) = Some(fleet.clock.now()).filter(|&now| now < still.from) {
        progress(Progress { phase: "draining", done: (now - began) / (still.from - began) });
        fleet.poll()?;
    }
    let is_dry = fleet.record.history.events.iter().any(|event| {
        event.client == drainer && event.seen == Seen::Dry && event.span.to > still.from - COUNT_S
    });
    ensure!(
        is_dry,
        "the drain was still getting pages, so `lost` cannot be judged; try a larger --count-after"
    );
    let sums = fleet.summarise_held(|pages| Sum::of(pages));
    ensure!(
        fleet.clock.now() < still.to,
        "this machine was too slow for the final count; try a larger --count-after"
    );
    fleet.clock.sleep_until(still.to + SYNC_S);
    Ok(sums)
}

/// Takes every page of the pool with a fresh client, and gives them back. Run it once, after all
/// shares have ended. Returns how many pages did not turn up.
pub fn drain(job: Job<'_>, progress: &mut dyn FnMut(Progress)) -> Result<u64> {
    let share = Share {
        machine: DRAIN_MACHINE,
        machines: 0,
        start_at: 0.0,
        spread: false,
        count_after_s: None,
    };
    let (mut fleet, writer, poller) = begin(job, Clock::zero_in(0.0), share)?;
    let drainer = fleet.spawn(Role::Drain)?;
    let missing = run::drain(&mut fleet, drainer, progress)?;
    end(fleet, writer, &poller, progress)?;
    Ok(missing)
}

fn begin(job: Job<'_>, clock: Clock, share: Share) -> Result<(Fleet, Writer, Poller)> {
    let Job { program, workload, pool_file, record_file } = job;
    workload.validate()?;
    ensure!(!workload.pool.redis, "pool.redis runs on one machine only; use `keelring-lab bench`");
    let pool = Pool::load(pool_file)?;
    let (servers, pages) = (pool.servers.len(), workload.pool.pages_per_server);
    // The workload may count servers that will be added while it runs.
    ensure!(
        servers <= workload.pool.servers,
        "the pool has {servers} servers; add --set pool.servers={servers}"
    );
    for server in 0..servers {
        // A server that is down now may be part of the experiment.
        if let Ok(geometry) = admin::geometry(&pool, server) {
            let actual = geometry.pages;
            ensure!(
                actual == pages,
                "server {server} has {actual} pages; add --set pool.pages_per_server={actual}"
            );
            let lease_s = geometry.lease.as_secs_f64();
            ensure!(
                lease_s == workload.pool.lease(),
                "server {server} has a lease of {lease_s} s; add --set pool.lease_s={lease_s}"
            );
        }
    }
    let writer = Writer::create(record_file, &Header { workload: workload.clone(), share })?;
    let fleet = Fleet::new(program, workload, pool_file, clock, Some(share.machine))?;
    Ok((fleet, writer, Poller::start(&pool, clock, share)))
}

fn end(
    mut fleet: Fleet,
    mut writer: Writer,
    poller: &Poller,
    progress: &mut dyn FnMut(Progress),
) -> Result<()> {
    writer.write(Part::take(&mut fleet, poller, false))?;
    fleet.tell(Order::Close);
    await_agents(&mut fleet, "closing", progress)?;
    writer.write(Part::take(&mut fleet, poller, true))?;
    writer.finish()
}
