//! Taking a free seat.
//!
//! A client chooses its seat at random. A join then reads only a few lease words, however large the
//! fleet is. Two joiners seldom want the same seat, and machines that fail together seldom have
//! neighbouring seats.
//!
//! The wardens' jobs must run while clients have all their seats. They take turns in the *wardens' seat*, and do
//! not wait for the quarantine in which a warden's crash leaves it.

use std::time::Duration;

use keelring_verbs::WorkList;

use super::seat::Seat;
use super::word::Lease;
use crate::base::timing::{LEASE, PAUSE};
use crate::layout::{ClientId, ClientInfo, HolderWord, LeaseWord, LevelWord, SeatState, Term};
use crate::{Branch, Connection, Fault, Unusable, planted};

/// How many seats a joiner reads at first, and by what factor that grows if none of them is free.
const SEATS_READ: u32 = 16;

/// How often a job looks whether another has left the wardens' seat.
const LOOK: Duration = Duration::from_millis(10);

impl Seat {
    /// Takes a free seat. A crash or a broken session here leaves an empty seat to be reclaimed:
    /// two joiners propose the same word, so a join in doubt cannot be resumed.
    pub async fn join(conn: &Connection, name: &str, id: ClientId) -> Result<Seat, Fault> {
        Seat::join_for(conn, name, id, Term::default()).await
    }

    /// The same, with a lease of the client's choice. That lease counts once the holder word is set.
    pub async fn join_for(
        conn: &Connection,
        name: &str,
        id: ClientId,
        term: Term,
    ) -> Result<Seat, Fault> {
        Seat::take(conn, (name, id, term), false).await
    }

    /// Takes the seat that is kept for the wardens, or else any that is free or in quarantine.
    pub async fn join_as_warden(
        conn: &Connection,
        name: &str,
        id: ClientId,
    ) -> Result<Seat, Fault> {
        Seat::take(conn, (name, id, Term::default()), true).await
    }

    async fn take(
        conn: &Connection,
        (name, id, term): (&str, ClientId, Term),
        is_warden: bool,
    ) -> Result<Seat, Fault> {
        loop {
            let (index, free) = match is_warden {
                true => find_seat_for_warden(conn).await?,
                false => find_free_seat(conn).await?,
            };
            // The owner tags of a quarantine stay. So we write only to memory that we claim afresh, skip no
            // generation, and begin the quarantine anew when we leave.
            let is_borrowed = free.state == SeatState::Quarantined;
            // After a rollback, the clients of the lost time and of the new time start from the same
            // word. A random generation keeps nearly all their words and owner tags apart.
            let skips = if is_borrowed { 1 } else { usize::from(LeaseWord::SKIP_MAX) + 1 };
            let skip = conn.pick(skips) as u16;
            let (live, mut work) = (free.joined(skip), WorkList::labelled("join"));
            // The holder and level words are read before the seat is ours. So however late our CASes of those
            // land, they cannot replace a later client's.
            let addresses = [conn.layout.holder(index), conn.layout.level(index)];
            let before = addresses.map(|address| work.read_word(address));
            work.fence();
            let mut lease = Lease::seen(conn, index, free);
            let Ok(replies) = lease.cas(conn, work, live).await? else { continue };
            let (before, holder) = (
                before.map(|it| replies.word(it)),
                HolderWord::new(id, live.generation).with_term(term),
            );

            let client_info = ClientInfo { name: name.into(), id, ..ClientInfo::default() };
            let mut work = WorkList::labelled("join");
            let ours = [holder.0, LevelWord::new(holder).0];
            let found = [0, 1].map(|at| work.cas(addresses[at], before[at], ours[at]));
            // The sequence number rises as far as the generation, so that it still shows a wrap.
            work.faa(conn.layout.sequence(index), skip.into());
            work.write(conn.layout.client_info(index), &client_info.encode());
            // This reads the settings word after the seat was taken, which a removal relies on.
            // If a CAS loses, we or an earlier joiner froze for a lease. We then abandon the seat.
            let replies = conn.post_and_read_counters(work).await?;
            if found.map(|it| replies.word(it)) == before {
                conn.call_off_format().await?;
                lease.joined_as(holder, skip);
                let mut seat = Seat::new(conn, lease);
                seat.introduction = client_info;
                if is_borrowed {
                    conn.took(Branch::QuarantinedSeatBorrowed);
                    seat.is_inherited = true;
                }
                return Ok(seat);
            }
        }
    }

    /// Writes our name and id again, if a late WRITE of an earlier holder has replaced them. Only a
    /// node without the keep-alive lets that happen. It is checked once in each lease.
    pub(super) async fn restore_name(&mut self, conn: &Connection) -> Result<(), Fault> {
        if conn.session.server_hello().keep_alive || conn.now() < self.name_checked_at + LEASE {
            return Ok(());
        }
        self.name_checked_at = conn.now();
        let address = conn.layout.client_info(self.index()) + ClientInfo::COUNTERS_LEN as u64;
        let name = self.introduction.encode().split_off(ClientInfo::COUNTERS_LEN);
        let until = self.lease.writable_until();
        let restore = async {
            let mut work = WorkList::labelled("name");
            let read = work.read(address, name.len());
            if conn.post(work).await?.bytes(read) != name && conn.now() <= until {
                let mut work = WorkList::labelled("name");
                work.write(address, &name);
                conn.post(work).await?;
            }
            Ok(())
        };
        self.keep_during(conn, restore).await
    }

    /// Takes a seat under a reclaimer's short lease, to pass pages through it that no worker will
    /// use. Nobody mistakes that seat for a client's, and a crash holds the pages up only briefly.
    pub async fn join_as_reclaimer(conn: &Connection, name: &str) -> Result<Seat, Fault> {
        let mut seat = Seat::join_as_warden(conn, name, ClientId::default()).await?;
        let fenced = seat.lease.word().next_generation(SeatState::Fenced);
        seat.cas_lease_word(conn, WorkList::labelled("adopt.fence"), fenced).await?;
        let reclaiming = LeaseWord { state: SeatState::Reclaiming, ..seat.lease.word().renewed() };
        seat.cas_lease_word(conn, WorkList::labelled("adopt.close"), reclaiming).await?;
        Ok(seat)
    }

    /// Whether this is the wardens' seat, and their other jobs can have no other.
    pub async fn is_wardens_only_seat(&mut self, conn: &Connection) -> Result<bool, Fault> {
        Ok(u32::from(self.index()) >= conn.layout.geometry.client_seats()
            && !self.keep_during(conn, conn.read_lease_words("join")).await?.iter().any(is_vacant))
    }
}

fn is_vacant(word: &LeaseWord) -> bool {
    word.state == SeatState::Free
        || word.state == SeatState::Quarantined && !planted!("warden-waits-for-a-quarantine")
}

/// A free seat comes before one in quarantine, so that quarantines end.
async fn find_seat_for_warden(conn: &Connection) -> Result<(u16, LeaseWord), Fault> {
    let (geometry, until) = (conn.layout.geometry, conn.now() + PAUSE);
    let kept = (!planted!("wardens-ignore-their-seat")).then(|| geometry.client_seats() as u16);
    if let Some(kept) = kept
        && let Some(free) = pick_free_seat(conn, kept, 1).await?
    {
        return Ok(free);
    }
    let refusal = match find_free_seat(conn).await {
        Err(refusal @ Fault::Unusable(Unusable::NoSeat(_))) => refusal,
        found => return found,
    };
    let mut seats = Vec::from_iter((0..).zip(conn.read_lease_words("join").await?));
    seats.truncate(geometry.client_seats() as usize + usize::from(kept.is_some()));
    if let Some(last) = seats.into_iter().rfind(|(_, word)| is_vacant(word)) {
        return Ok(last);
    }
    while let Some(kept) = kept.filter(|_| conn.now() < until) {
        conn.sleep(LOOK).await;
        let words = conn.read_words("join", conn.layout.lease_word(kept), 1).await?;
        if let Some(word) = words.into_iter().map(LeaseWord::from_word).find(is_vacant) {
            return Ok((kept, word));
        }
    }
    Err(refusal)
}

async fn find_free_seat(conn: &Connection) -> Result<(u16, LeaseWord), Fault> {
    let (seats, mut count) = (conn.layout.geometry.client_seats(), 0);
    while count < seats {
        count = seats.min(count.max(1) * SEATS_READ);
        // Aligned stretches give each seat nearly the same chance, the first and last ones too.
        let first = (conn.pick(seats as usize) as u32 / count * count).min(seats - count) as u16;
        if let Some(free) = pick_free_seat(conn, first, count).await? {
            return Ok(free);
        }
    }
    Err(Unusable::NoSeat(seats).into())
}

async fn pick_free_seat(
    conn: &Connection,
    first: u16,
    count: u32,
) -> Result<Option<(u16, LeaseWord)>, Fault> {
    let words = conn.read_words("join", conn.layout.lease_word(first), count).await?;
    let words = (first..).zip(words.into_iter().map(LeaseWord::from_word));
    let free: Vec<_> = words.filter(|(_, word)| word.state == SeatState::Free).collect();
    Ok((!free.is_empty()).then(|| free[conn.pick(free.len())]))
}
