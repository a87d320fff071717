//! Which of the client's servers are sick, and whether it can do without their pages.
//!
//! Servers are judged against each other, so a client that is itself slow or far away finds none sick. The work
//! follows the servers that the client uses. See `journal/1020-one-measure-of-health.md`, and for congestion
//! `journal/1321-spark-across-machines-with-checksums-and-tls.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring_verbs::Complaint;

use super::HOMES;
use super::choice::LOW;
use super::hosts::{Appetite, Hosts, spare_share};
use crate::client::board::{Board, Level};
use crate::client::cache::{Ailment, Cache, Platform, REST};
use crate::client::servers::KnownPool;
use crate::{Instant, ServerId, ServerSet, planted};

/// A round trip is slow if it takes so many times as long as the other servers' best, and so much more.
const SLOW_FACTOR: u32 = 16;
const SLOW_MIN: Duration = Duration::from_micros(200);

/// On a busy machine, it must also take so many times as long as theirs do at present.
const BUSY_FACTOR: u32 = 4;

/// For a distant client, this much beyond twice theirs is enough.
const SLOW_MAX: Duration = Duration::from_millis(12);

/// Sick servers lend while the healthy ones can spare less than this share of their pages. A fleet that shunned them for
/// longer would hunt for pages everywhere. The second share is for a server whose pages may be of no use at all.
const NEEDS: [f64; 2] = [LOW, LOW / 4.0];

/// In a pool that can spare less than this share as a whole, the healthy servers must spare as much. They cannot carry
/// such a pool alone, and all its free pages would collect on the sick ones.
const AMPLE: f64 = 0.1;

/// They go on lending until the healthy ones have so many times that share.
const RECOVERY: f64 = 1.25;

/// They also lend once workers have gone without for the first of these spans, and then for the second.
const HUNGER: Duration = Duration::from_millis(20);
const RELIEF: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Triage {
    /// The servers that have been found sick, including those that the client has left since.
    sick: ServerSet,
    is_low: [bool; 2],
    /// Whether the last board that the client read showed less than [`AMPLE`].
    is_pool_short: bool,
    hungry_until: Instant,
    /// Until then, losses make no server sick. The verdict outlasts the sessions that have shown it, or it would flap.
    congested_until: Instant,
}

impl Triage {
    /// Publishes a verdict on each server with which the client has a session.
    pub fn judge(
        &mut self,
        hosts: &mut Hosts,
        pool: &KnownPool,
        cache: &Cache<dyn Platform>,
        now: Instant,
    ) {
        let open = |&at: &ServerId| Some((at, pool.session(at.get()).filter(|_| pool.lends(at))?));
        let sessions = Vec::from_iter(hosts.0.keys().filter_map(open));
        let is_well = |at: ServerId| cache.health(at).ailment(now).is_none();
        let (mut usual, mut resting) = ([0.0; 2], 0);
        for (server, conn) in &sessions {
            let (health, chart) = (cache.health(*server), &mut hosts.entry(*server).chart);
            health.note_trips(conn.pulse.trips.take());
            chart.add(health.take_counts(), conn.round_trips.get().shortest(), now);
            resting += usize::from(now < chart.stalls_until);
            if is_well(*server) {
                usual = [0, 1].map(|at| usual[at] + chart.counts[1][at]);
            }
        }
        let well = sessions.iter().filter(|(at, _)| is_well(*at) && sessions.len() > 1);
        let bar = slow_bar(
            well.map(|(at, conn)| [conn.round_trips.get().shortest(), hosts.0[at].chart.best]),
        );
        let complaints = sessions.iter().map(|(_, conn)| conn.session.complaint());
        let lossy = complaints.filter(|&it| it == Some(Complaint::Lossy)).count();
        if is_congestion(lossy, sessions.len(), pool) {
            self.congested_until = now + REST;
        }
        for (server, conn) in &sessions {
            let (health, host) = (cache.health(*server), hosts.entry(*server));
            conn.pulse.bar.set(bar);
            // A visit to a slow server would be over before the server was found out.
            if host.seen.is_some_and(|it| bar.is_some_and(|bar| it.round_trip > bar))
                && !(host.was_seen || host.is_home)
            {
                conn.pulse.begin_slow(now);
            }
            let chart = &mut host.chart;
            let own = if is_well(*server) { chart.counts[1] } else { [0.0; 2] };
            let rate = (usual[1] - own[1]).max(0.0) / (usual[0] - own[0]).max(1.0);
            // If most servers stall, the fault is the client's own.
            let is_resting = now < chart.stalls_until;
            if chart.stands_out(rate, now) && (is_resting || resting < sessions.len() / 2) {
                resting += usize::from(!is_resting);
                (chart.stalls_until, chart.counts) = (now + REST, Default::default());
            }
            let complaint =
                conn.session.complaint().filter(|_| !planted!("complaints-are-ignored"));
            let is_excused = now < self.congested_until && complaint == Some(Complaint::Lossy);
            health.set_congested_until(if is_excused { now + REST } else { now });
            let complaint = complaint.filter(|_| !is_excused);
            let is_slow = conn.pulse.is_slow() && !planted!("slow-server-passes-for-well");
            let lasting = complaint.map(Ailment::from).or(is_slow.then_some(Ailment::Slow));
            let stalling = (now < chart.stalls_until && !planted!("stalls-are-ignored"))
                .then_some((Ailment::Stalling, chart.stalls_until));
            let verdict = lasting.map(|ailment| (ailment, now + REST)).or(stalling);
            let earlier = health.ailment(now).filter(|_| planted!("sick-server-stays-sick"));
            health.set(verdict.or(earlier.map(|ailment| (ailment, now + REST))));
            if verdict.is_some() {
                self.sick |= *server;
            }
        }
        self.sick = self.sick.ids().filter(|&at| !is_well(at) && pool.lends(at)).collect();
        hosts.0.iter_mut().for_each(|(at, host)| host.is_sick = self.sick.contains(at.get()));
    }

    /// Hears what the board says of the servers that lend.
    pub fn read(&mut self, board: &Board, servers: &[ServerId]) {
        if self.has_sick() && !planted!("full-pool-shuns-its-sick") {
            let spare: f64 = servers.iter().map(|&at| board.hint(at).spare_share()).sum();
            self.is_pool_short = spare < AMPLE * servers.len() as f64;
        }
    }

    /// Marks and gives the servers from which the client borrows nothing for now.
    pub fn shun(
        &mut self,
        hosts: &mut Hosts,
        cache: &Cache<dyn Platform>,
        Appetite { now, unserved_for, .. }: Appetite,
    ) -> ServerSet {
        let spare = spare_share(hosts.0.values().filter(|host| !host.is_sick));
        let needs = if self.is_pool_short { [AMPLE, NEEDS[1]] } else { NEEDS };
        for (is_low, need) in self.is_low.iter_mut().zip(needs) {
            let least = if *is_low { RECOVERY * need } else { need };
            *is_low = !self.sick.is_empty() && spare.is_none_or(|share| share < least);
        }
        if unserved_for >= Some(HUNGER) {
            self.hungry_until = now + RELIEF;
        }
        let is_shunned = |&at: &ServerId| {
            let ailment = cache.health(at).ailment(now);
            let is_useless = ailment.is_some_and(Ailment::spoils_pages);
            let is_needed = self.is_low[usize::from(is_useless)] || now < self.hungry_until;
            !is_needed || planted!("sick-server-is-no-last-resort")
        };
        let shunned = ServerSet::from_iter(self.sick.ids().filter(is_shunned));
        hosts.0.iter_mut().for_each(|(at, host)| host.is_shunned = shunned.contains(at.get()));
        shunned
    }

    /// Marks the sick servers that pairs must use. All free pages can be paired only while no rack has more of them than
    /// the others together. The client must have a session with each of the `servers` that answer.
    pub fn keep_room_for_pairs(
        &self,
        pool: &KnownPool,
        cache: &Cache<dyn Platform>,
        servers: &[ServerId],
        now: Instant,
    ) {
        if !self.has_sick() {
            return;
        }
        let level = |at: &ServerId| pool.session(at.get()).map(|conn| Level::of(&conn));
        let is_seen_whole =
            servers.iter().all(|at| level(at).is_some() || pool.servers[*at].has_failed.get());
        let spare = |is_meant: &dyn Fn(ServerId) -> bool| -> u64 {
            let meant = servers.iter().filter(|&&at| is_meant(at));
            meant.filter_map(level).map(Level::spare_pages).sum()
        };
        let is_of_use = |at| cache.health(at).ailment(now).is_some_and(|it| !it.spoils_pages());
        for server in self.sick.ids() {
            let is_apart = |at| cache.sites().are_apart(server, at);
            // The levels are up to a tick old, so pairs turn a little early.
            let is_needed = is_seen_whole
                && is_of_use(server)
                && 9 * spare(&|at| !is_apart(at) && is_of_use(at)) > 8 * spare(&is_apart)
                && !planted!("pairs-strand-a-sick-servers-pages");
            cache.health(server).is_needed_for_pairs.store(is_needed, Relaxed);
        }
    }

    pub fn has_sick(&self) -> bool {
        !self.sick.is_empty()
    }
}

/// Whether so many of the client's servers lose packets that the load must be the cause. Shunning them would only crowd
/// the rest. In a large pool, a client can have a few faulty links among its homes by chance, so it takes more to say so.
fn is_congestion(lossy: usize, sessions: usize, pool: &KnownPool) -> bool {
    let listed = || pool.addresses.borrow().iter().filter(|it| !it.is_empty()).count();
    lossy > 1
        && 2 * lossy >= sessions
        && (lossy >= HOMES || 2 * lossy >= listed())
        && !planted!("congestion-is-a-sickness")
}

/// The longest round trip that is not slow, by these servers' present round trips and their best.
fn slow_bar(servers: impl Iterator<Item = [Duration; 2]>) -> Option<Duration> {
    let mut servers = Vec::from_iter(servers.filter(|[present, _]| !present.is_zero()));
    // The median counts, so one near server makes no other slow.
    let middle = servers.len().checked_sub(1)? / 2;
    let [present, best] =
        [0, 1].map(|at| servers.select_nth_unstable_by_key(middle, |it| it[at]).1[at]);
    let near = (SLOW_FACTOR * best + SLOW_MIN).max(BUSY_FACTOR * present);
    Some(near.min(2 * present + SLOW_MAX))
}
