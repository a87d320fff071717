//! Watching other seats, and adopting those that stand still.
//!
//! In quiet times a client looks only at the few seats after its own. That is enough as long as
//! one of them has a running client, which watches those after it in turn. When none has, or one
//! misses a renewal, it looks at every seat until all is well again. A warden always does.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use keelring_verbs::{Batch, Pending};

use crate::layout::{Root, SeatState};
use crate::seat::{adopt, clean};
use crate::timing::{ADOPTER_LEASE, WATCH};
use crate::{Fault, Instant, Remote};

/// The seats that a client watches in quiet times.
const NEIGHBOURS: u32 = 16;

/// Between two looks further apart than this, we or the server may have been away, so that time
/// counts against nobody's lease.
const GAP_MAX: Duration = Duration::from_millis(750);

/// A running holder renews more often than this, even on a slow server. Were it shorter, a busy
/// fleet would all widen their watch at once, and make itself busier.
const OVERDUE: Duration = Duration::from_millis(500);

/// A client looks at every seat at least once in this many looks. If the neighbour that watched a
/// dead seat dies too, we have then timed most of that seat's lease already.
const CENSUS_LOOKS: u32 = 8;

/// At most about this many alarmed clients look at every seat in one period.
const ALARMED_MAX: u32 = 700;

/// Adoptions that a warden runs at once. A client has workers to serve, and runs fewer unless too
/// few others are left to share them.
const ADOPTIONS_MAX: usize = 8;
const ADOPTIONS_MIN: usize = 2;

/// After losing this many races for dead seats, a watcher waits for its next look. Otherwise each
/// of a thousand watchers would try each of a thousand seats.
const RACES_MAX: usize = 4;

/// One client's watch over one server. It outlives sessions.
#[derive(Default)]
pub(crate) struct Watcher {
    epoch: u64,
    seats: Vec<Option<Sighting>>,
    looks: u32,
    calm: bool,
    looked_at: Instant,
    /// For how long, in all, we have been running and the server answering.
    watched: Duration,
}

#[derive(Clone, Copy)]
struct Sighting {
    root: Root,
    at: Instant,
    /// The watcher's `watched` at that time.
    watched: Duration,
    /// How long we have watched since the CAS that wrote this root was posted, at least.
    still: Duration,
    /// Whether we have ever seen it change.
    moved: bool,
}

impl Sighting {
    fn is_overdue(&self) -> bool {
        self.root.state.is_leased() && (self.still >= OVERDUE || self.root.state != SeatState::Live)
    }

    fn is_running(&self) -> bool {
        self.root.state == SeatState::Live && self.moved && self.still < OVERDUE
    }
}

impl Watcher {
    /// Watches and adopts until the session fails.
    pub async fn run(&mut self, remote: &Remote) -> Result<Infallible, Fault> {
        if self.epoch != remote.layout.epoch {
            let seats = vec![None; remote.layout.geometry.seats as usize];
            *self = Watcher { epoch: remote.layout.epoch, seats, ..Watcher::default() };
        }
        let races_lost = &Cell::new(0);
        let mut jobs = FuturesUnordered::<Pending<Result<(), Fault>>>::new();
        loop {
            let seen = alongside(&mut jobs, self.look(remote)).await?;
            let seated = remote.own_seat.get().is_some();
            let (rested, mut dead): (Vec<_>, Vec<_>) = (seen.into_iter())
                .filter_map(|seat| Some((seat, self.expired(remote, seat)?)))
                .partition(|(_, root)| root.state == SeatState::Resting);
            if !rested.is_empty() {
                jobs.push(Box::pin(clean(remote, rested)));
            }

            let at_once = if seated { self.share_of(dead.len()) } else { ADOPTIONS_MAX };
            let lost_before = races_lost.get();
            let period = if seated { WATCH } else { WATCH / 2 };
            let mut tick = remote.host.sleep_until(remote.host.next_tick(remote.now(), period));
            loop {
                if races_lost.get() - lost_before >= RACES_MAX {
                    dead.clear();
                }
                while jobs.len() < at_once && !dead.is_empty() {
                    let (seat, root) = dead.swap_remove(remote.pick(dead.len()));
                    jobs.push(Box::pin(async move {
                        let won = adopt(remote, seat, root).await?;
                        races_lost.update(|lost| lost + usize::from(!won));
                        Ok(())
                    }));
                }
                match select(&mut tick, jobs.next()).await {
                    Either::Left(_) => break,
                    Either::Right((Some(outcome), _)) => outcome?,
                    Either::Right((None, _)) => break tick.await,
                }
            }
        }
    }

    /// How many of the dead seats a client adopts at once.
    fn share_of(&self, dead: usize) -> usize {
        if dead <= ADOPTIONS_MIN {
            return ADOPTIONS_MIN;
        }
        let others = self.seats.iter().flatten().filter(|seat| seat.is_running()).count();
        (dead / (others + 1)).clamp(ADOPTIONS_MIN, ADOPTIONS_MAX)
    }

    /// Reads the roots that need watching, and lists the seats among them that are not vacant.
    async fn look(&mut self, remote: &Remote) -> Result<Vec<u16>, Fault> {
        let count = remote.layout.geometry.seats;
        let own = remote.own_seat.get();
        let next = own.map_or(0, |own| (u32::from(own) + 1) % count);
        let neighbours = NEIGHBOURS.min(count - 1);
        self.looks = self.looks.wrapping_add(1);
        // A new client counts more often: the fleet may be starting around it. A resumed one
        // counts at once, or it would act as if it were alone.
        let is_due = self.looks.is_power_of_two() || self.looks.is_multiple_of(CENSUS_LOOKS);
        let census = is_due || remote.clients.get() == 0;
        // In a huge fleet, an alarm that everybody follows at once would make more seats overdue.
        let spacing = 1 + remote.clients.get() as u32 / ALARMED_MAX;
        let is_alarmed = !self.calm && self.looks.is_multiple_of(spacing);
        let wide = census || is_alarmed || own.is_none();
        let (first, len) = if wide { (0, count) } else { (next, neighbours) };

        let mut batch = Batch::new();
        batch.label("watch");
        let before_wrap = len.min(count - first);
        let reads = [(first, before_wrap), (0, len - before_wrap)].into_iter();
        let reads: Vec<_> = (reads.filter(|(_, len)| *len > 0))
            .map(|(from, len)| {
                (from, batch.read(remote.layout.root(from as u16), 8 * len as usize))
            })
            .collect();
        let replies = remote.post_and_look(batch).await?;

        let (now, mut seen) = (remote.now(), Vec::new());
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        self.watched += if gap <= GAP_MAX { gap } else { Duration::ZERO };
        for (from, read) in reads {
            for (seat, word) in (from as u16..).zip(replies.words(read)) {
                let root = Root::from_word(word);
                let watched =
                    root.state != SeatState::Vacant && Some(seat) != remote.own_seat.get();
                let sighting = &mut self.seats[usize::from(seat)];
                *sighting = watched.then(|| sight(*sighting, root, now, self.watched));
                seen.extend(watched.then_some(seat));
            }
        }

        let sightings = || seen.iter().filter_map(|&seat| self.seats[usize::from(seat)]);
        if wide {
            remote.clients.set(1 + sightings().filter(|s| s.root.state == SeatState::Live).count());
        }
        // Only trouble nearby raises the alarm, but it lasts until there is none anywhere.
        let near = || (0..neighbours).filter_map(|i| self.seats[((next + i) % count) as usize]);
        self.calm = near().any(|s| s.is_running())
            && !near().any(|s| s.is_overdue())
            && (self.calm || wide && !sightings().any(|s| s.is_overdue()));
        Ok(seen)
    }

    /// The seat's root, if it has stood still for as long as its state allows.
    fn expired(&self, remote: &Remote, seat: u16) -> Option<Root> {
        let Sighting { root, still, .. } = self.seats[usize::from(seat)]?;
        let geometry = &remote.layout.geometry;
        let allowed = match root.state {
            SeatState::Live | SeatState::Resuming => geometry.lease,
            SeatState::Settling | SeatState::Adopted => ADOPTER_LEASE,
            SeatState::Resting => geometry.quarantine,
            SeatState::Vacant | SeatState::Damaged => return None,
        };
        // The margin is for clocks that drift. A client also gives a warden the first chance.
        let courtesy = remote.own_seat.get().map_or(Duration::ZERO, |_| WATCH / 2);
        (still >= allowed + allowed / 100 + courtesy).then_some(root)
    }
}

fn sight(before: Option<Sighting>, root: Root, at: Instant, watched: Duration) -> Sighting {
    let Some(before) = before else {
        return Sighting { root, at, watched, still: Duration::ZERO, moved: false };
    };
    // A quarantine only waits for time to pass, whoever was running.
    let is_resting = root.state == SeatState::Resting;
    let counted = if is_resting { at - before.at } else { watched - before.watched };
    let still = before.still + counted;
    if root == before.root {
        return Sighting { at, watched, still, ..before };
    }
    // A lease runs from when its CAS was posted. One that lands late, perhaps from a client that
    // is long dead, wins only the time that its beat vouches for, on a clock that may be slow.
    let won = before.root.time_until(root).map_or(still, |span| span + span / 100);
    Sighting { root, at, watched, still: still.saturating_sub(won), moved: true }
}

/// Runs `main` to its end, and the jobs meanwhile.
async fn alongside<T>(
    jobs: &mut FuturesUnordered<Pending<'_, Result<(), Fault>>>,
    main: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    let mut main = pin!(main);
    loop {
        match select(&mut main, jobs.next()).await {
            Either::Left((outcome, _)) => return outcome,
            Either::Right((Some(outcome), _)) => outcome?,
            Either::Right((None, _)) => return main.await,
        }
    }
}
