//! A *copier* is a seat that the leader holds as any client would, to seal moved parts and indexes, and to free garbage.
//! It has a session of its own, whose keep-alive stops its late WRITEs. A crash leaves that seat to a reclaimer.

mod flight;

use std::ops::Range;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::sight::{room, slot_of, spot_of};
use crate::leader::Leader;
use flight::Flight;
pub(super) use flight::Pace;
use keelring_protocol::base::timing::{PAUSE, TICK, VALIDITY_WINDOW, WRITE_AGE_MAX, with_drift};
use keelring_protocol::client::parcels::moves::{self, Claimed, parts_per_commit};
use keelring_protocol::client::parcels::{Reach, heads};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{
    ClientId, Copies, GroupId, IndexCopy, MOVES_MAX, Name, PAGE_SIZE, Part, SeatState, ServerState,
    Spot,
};
use keelring_protocol::lease::Seat;
use keelring_protocol::ring::WantedSlots;
use keelring_protocol::{Connection, Fault, HeldPage, Instant, Unusable, planted};

/// Every copier has this id.
const ID: ClientId = ClientId::MOVER;

/// The nonce of every booking. Nothing looks one up.
const BOOKING: u64 = 1;

/// How long a copier waits before it repeats a step that has lost a race.
const RETRY: Duration = Duration::from_millis(5);

/// For so long at a time a copier keeps a seat that the wardens' other jobs may be waiting for.
const TURN: Duration = Duration::from_secs(1);

/// A copy ends with the first whole part after so long. A lossy link breaks its sessions every few seconds, and each
/// break loses all that is not sealed.
const FILL_TIME: Duration = Duration::from_secs(2);

/// A server has so many free seats for each further copier.
const FREE_SEATS_EACH: usize = 8;

/// Whether a copier's seat can still commit anything.
pub(super) async fn has_copier(conn: &Connection) -> Result<bool, Fault> {
    let words = conn.read_lease_words(steps::ORPHANS).await?;
    let mut seats = conn.read_holders(steps::ORPHANS, words.len()).await?.into_iter().zip(words);
    Ok(seats.any(|(holder, word)| {
        holder.names(ID) && !matches!(word.state, SeatState::Free | SeatState::Quarantined)
    }))
}

/// How many further copiers a server can seat. They leave most free seats to clients.
pub(super) async fn spare_seats(conn: &Connection) -> usize {
    let words = conn.read_lease_words(steps::ORPHANS).await.unwrap_or_default();
    words.iter().filter(|it| it.state == SeatState::Free).count() / FREE_SEATS_EACH
}

/// The room that a booking takes.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub pages: usize,
    pub slots: usize,
}

pub(super) struct Copier {
    conn: Connection,
    seat: Seat,
    pub pace: Pace,
    /// For how long it has filled pages, or waited for its turn to.
    pub filling: Duration,
    /// Whether it stores an index. A removal that misses those pages loses only one copy of several.
    may_take_from_a_drain: bool,
    turn_ends_at: Instant,
}

impl Copier {
    /// Does some work on the server of `beside`. After a fault, the seat is left to a reclaimer.
    pub async fn on<T>(
        leader: &Leader,
        beside: &Connection,
        work: impl AsyncFnOnce(&mut Copier) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (around, map) = (&leader.around, leader.map());
        let node = (around.dial)(
            beside.server,
            map.route(beside.server, &around.file, &around.added).unwrap_or_default(),
        );
        let conn = node.open().await?;
        if conn.layout.format_id != beside.layout.format_id || !conn.has_caught_up() {
            return Err(Fault::Unreachable("its node has restarted".into()));
        }
        conn.link.allowance.set(beside.link.allowance.get());
        let mut seat = Seat::join_as_warden(&conn, "warden moving parcels", ID).await.inspect_err(
            |fault| {
                if matches!(fault, Fault::Unusable(Unusable::NoSeat(_))) {
                    let text = format!(
                        "server {} has no seat for moving parcels; stop a client",
                        conn.server
                    );
                    leader.warn(Some(conn.server), text);
                }
            },
        )?;
        conn.own.seat.set(Some(seat.index()));
        // Clients that a restarted node has forgotten may use their pages for so long.
        let wait =
            with_drift(VALIDITY_WINDOW + TICK).saturating_sub(conn.session.server_hello().uptime);
        seat.renew_until(&conn, conn.opened_at + wait).await?;
        // All that we have found was found while we led, so no later leader's moved part passes for garbage.
        let leads =
            seat.keep_during(&conn, async { Ok(leader.leadership.confirm().await) }).await?;
        let (pace, turn_ends_at) = (Pace::default(), conn.now() + TURN);
        let mut copier = Copier {
            conn,
            seat,
            pace,
            filling: Duration::ZERO,
            may_take_from_a_drain: false,
            turn_ends_at,
        };
        let outcome = match leads {
            Err(deposed) if !planted!("deposed-leader-sweeps") => Err(deposed.into()),
            _ => Ok(work(&mut copier).await?),
        };
        copier.commit_takes().await?;
        copier.seat.release(&copier.conn).await.and(outcome)
    }

    /// Keeps the seat during work that does not concern it.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Fault> {
        self.seat.keep_during(&self.conn, async { Ok(work.await) }).await
    }

    /// Whether it is time to leave the seat for a moment, so that the pages of ended groups come back in time.
    pub async fn must_give_way(&mut self) -> Result<bool, Fault> {
        if self.conn.now() < self.turn_ends_at || planted!("copier-keeps-the-only-seat") {
            return Ok(false);
        }
        self.turn_ends_at = self.conn.now() + TURN;
        self.seat.is_wardens_only_seat(&self.conn).await
    }

    /// Whether we may take pages and seal parts. The seat was taken before this word was read, as a removal expects.
    fn is_welcome(&self) -> bool {
        match self.conn.settings_word().state() {
            ServerState::Draining => self.may_take_from_a_drain,
            state => state == ServerState::Active,
        }
    }

    /// Takes batches until it has so many pages in hand, or the ring has no more. Says how many it has.
    pub async fn stock(&mut self, wanted: usize) -> Result<usize, Fault> {
        let mut misses = 0;
        while self.seat.arrived.len() < wanted
            && self.is_welcome()
            && room(&self.conn) > 0
            && misses < 8
        {
            let Copier { conn, seat, .. } = self;
            let before = seat.arrived.len();
            let takes = (wanted - before)
                .div_ceil(conn.layout.geometry.batch as usize)
                .min(conn.depth() as usize)
                .min(if planted!("copier-takes-all-at-once") { usize::MAX } else { MOVES_MAX });
            let visit = seat.visit(conn, WantedSlots { takes, ..WantedSlots::default() }).await?;
            seat.settle(conn, visit).await?;
            seat.finish(conn).await?;
            seat.renew_or_yield(conn).await?;
            misses = if seat.arrived.len() > before { 0 } else { misses + 1 };
        }
        self.commit_takes().await.map(|()| self.seat.arrived.len())
    }

    async fn commit_takes(&mut self) -> Result<(), Fault> {
        let Copier { conn, seat, .. } = self;
        while seat.has_open_takes() {
            let visit = seat.visit(conn, WantedSlots::default()).await?;
            seat.settle(conn, visit).await?;
            seat.finish(conn).await?;
            seat.renew_until(conn, conn.now() + RETRY * seat.has_open_takes().into()).await?;
        }
        Ok(())
    }

    /// Fills the pages in hand with the bytes that `source` gives for each range of them, unless that fails. It goes on
    /// to the last of the parts' `ends`, or to an earlier one if it is slow.
    pub async fn fill(
        &mut self,
        ends: &[usize],
        source: impl AsyncFn(Range<usize>) -> Option<Vec<u8>>,
    ) -> Result<Option<Vec<HeldPage>>, Fault> {
        let Copier { conn, seat, pace, .. } = self;
        let (mut count, until) = (ends.last().copied().unwrap_or(0), conn.now() + FILL_TIME);
        let (mut flight, mut posted, mut has_failed) = (Flight::new(conn, pace), 0, false);
        // Without the keep-alive, only renewals keep the WRITEs of a leader that has slept from other holders' pages.
        let renews = !planted!("copier-writes-without-a-lease");
        while flight.written < count {
            while let Some(step) = flight.room().filter(|_| flight.asked < count) {
                let range = flight.asked..count.min(flight.asked + step);
                flight.read(range.len(), source(range));
            }
            let Some(bytes) = flight.arrived.pop_front_if(|_| posted < count) else {
                match renews {
                    true => seat.keep_during(conn, flight.advance()).await?,
                    false => flight.advance().await?,
                }
                let is_late = conn.now() > until && flight.written > 0 && !has_failed;
                if is_late && !planted!("slow-load-is-sealed-whole") {
                    count = ends[ends.partition_point(|&end| end < posted)];
                }
                continue;
            };
            // No WRITE is left under way, since the pages serve the next copy.
            let Some(mut bytes) = bytes else {
                (count, has_failed) = (posted, true);
                continue;
            };
            let due = |seat: &Seat| seat.renewal_at(conn).min(seat.renewed_at() + WRITE_AGE_MAX);
            while renews && (seat.must_renew_first(conn) || conn.now() >= due(seat)) {
                flight.beside(seat.renew(conn)).await?;
            }
            bytes.truncate((count - posted) * PAGE_SIZE);
            let mut work = WorkList::labelled("move.write");
            let pages = seat.arrived[posted..].iter().map(|page| conn.layout.page(page.index()));
            posted += bytes.len().div_ceil(PAGE_SIZE);
            work.write_all(pages, PAGE_SIZE, bytes);
            flight.write(work);
        }
        Ok((!has_failed).then(|| seat.arrived.drain(..count).collect()))
    }

    /// How many pages a part may need beside its own.
    pub fn pages_for_a_body(&self) -> usize {
        (self.conn.layout.geometry.extensions > 0).into()
    }

    /// Seals the first so many parts that the share and the table take, and gives their places. Their pages are these, in order.
    pub async fn seal(
        &mut self,
        share: (GroupId, u16),
        parts: &[Part],
        mut pages: &[HeldPage],
    ) -> Result<Vec<Spot>, Fault> {
        // A part need not have a page.
        if !self.is_welcome() && !planted!("copier-seals-on-a-closed-server") {
            return Ok(Vec::new());
        }
        let bodies = self.pages_for_a_body();
        if bodies > 0 {
            self.stock(parts.len()).await?;
        }
        let (Copier { conn, seat, .. }, mut spots) = (self, Vec::new());
        let mut until = conn.now() + PAUSE;
        while spots.len() < parts.len() && conn.now() < until {
            let rest = &parts[spots.len()..];
            let mut count = rest.len().min(parts_per_commit(conn));
            if bodies > 0 && !seat.arrived.is_empty() {
                count = count.min(seat.arrived.len());
            }
            let reach = if seat.arrived.len() < count { Reach::Direct } else { Reach::Extensions };
            let copies = Some(rest[0].pair.map_or(Copies::One, |_| Copies::Two));
            let claimed = moves::claim_for_parts(seat, conn, share, (count, copies), reach).await?;
            let Ok(Claimed { slots: claims, .. }) = claimed else {
                break;
            };
            let held = Vec::from_iter(claims.iter().zip(rest).map(|(at, part)| {
                let own = pages.split_off(..part.pages.len()).expect("each part has its pages");
                let body = seat.arrived.pop_if(|_| conn.layout.is_extended(at.slot));
                [own, body.as_slice()].concat()
            }));
            let claimed =
                claims.iter().zip(rest).zip(&held).map(|((&at, part), held)| (at, part, &held[..]));
            let (claimed, commits) = (Vec::from_iter(claimed), seat.commits());
            if claimed.is_empty() {
                seat.renew_until(conn, conn.now() + RETRY).await?;
                continue;
            }
            moves::seal(seat, conn, share, &claimed).await?;
            if seat.commits() == commits {
                break;
            }
            spots.extend(claims.iter().map(|&at| spot_of(conn, at)));
            until = conn.now() + PAUSE;
        }
        Ok(spots)
    }

    /// Seals unwritten pages in so many parts, or in fewer if the server has no room.
    pub async fn book(&mut self, share: (GroupId, u16), need: Need) -> Result<Vec<Spot>, Fault> {
        if self.stock(need.pages).await? < need.pages {
            return Ok(Vec::new());
        }
        let pages = Vec::from_iter(self.seat.arrived.drain(..need.pages));
        let mut each = pages.chunks(need.pages.div_ceil(need.slots));
        let root = |_| {
            let own = each.next().unwrap_or_default();
            let mut part = Part::new(BOOKING, (own.len() * PAGE_SIZE) as u64, &[]);
            (0..).zip(own).for_each(|(position, page)| assert!(part.push(position, page.index())));
            part.key = Some(Vec::new());
            part
        };
        self.seal(share, &Vec::from_iter((0..need.slots).map(root)), &pages).await
    }

    /// Frees a booking, and keeps its pages in hand. Says whether it has gone.
    pub async fn redeem(&mut self, booking: &[Spot]) -> Result<bool, Fault> {
        let (Copier { conn, seat, .. }, mut has_gone) = (self, true);
        for parts in booking.chunks(parts_per_commit(conn)) {
            let slots = Vec::from_iter(parts.iter().copied().map(slot_of));
            has_gone &= moves::free(seat, conn, &slots).await?.iter().all(|it| *it == Ok(true));
        }
        Ok(has_gone)
    }

    /// Seals the bytes of an index. If the server has no room, it may be left with some of the parts.
    pub async fn store(
        &mut self,
        share: (GroupId, u16),
        nonce: u64,
        bytes: &[u8],
    ) -> Result<Option<IndexCopy>, Fault> {
        let count = bytes.len().div_ceil(PAGE_SIZE);
        self.may_take_from_a_drain = true;
        if self.stock(count).await? < count {
            return Ok(None);
        }
        let source = async |pages: Range<usize>| {
            Some(bytes[pages.start * PAGE_SIZE..bytes.len().min(pages.end * PAGE_SIZE)].to_vec())
        };
        let pages = self.fill(&[count], source).await?.expect("that source does not fail");
        let part = |links: &[_]| Part::new(nonce, bytes.len() as u64, links);
        let mut level = vec![part(&[])];
        for (position, page) in (0..).zip(&pages) {
            while !level.last_mut().is_some_and(|it| it.push(position, page.index())) {
                level.push(part(&[]));
            }
        }
        loop {
            if let [root] = &mut level[..] {
                root.key = Some(Vec::new());
            }
            let links = match self.seal(share, &level, &pages).await?[..] {
                ref spots if spots.len() < level.len() => return Ok(None),
                [root] => return Ok(Some(IndexCopy { root, nonce })),
                ref spots => Vec::from_iter(spots.iter().map(|it| it.link)),
            };
            level = links.chunks(Part::LINKS_MAX).map(part).collect();
        }
    }

    /// Frees parts, and says whether none is left but the damaged, which only a repair can free. Gives those too.
    pub async fn free(&mut self, parts: &[Spot]) -> Result<(bool, Vec<(Spot, Name)>), Fault> {
        let (Copier { conn, seat, .. }, mut are_gone, mut damaged) = (self, true, Vec::new());
        for parts in parts.chunks(parts_per_commit(conn)) {
            let slots = Vec::from_iter(parts.iter().copied().map(slot_of));
            for (&spot, outcome) in parts.iter().zip(moves::free(seat, conn, &slots).await?) {
                are_gone &= outcome != Ok(false);
                if outcome.is_err() {
                    let head = seat.keep_during(conn, heads(conn, &[slot_of(spot)])).await?[0];
                    damaged.push((spot, head.name(spot)));
                }
            }
            seat.arrived.clear();
        }
        Ok((are_gone, damaged))
    }
}
