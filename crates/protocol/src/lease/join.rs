//! Taking a free seat.
//!
//! A client chooses its seat at random. A join then reads only a few lease words, however large the
//! fleet is. Two joiners seldom want the same seat, and machines that fail together seldom have
//! neighbouring seats.

use keelring_verbs::WorkList;

use super::seat::Seat;
use super::word::Lease;
use crate::base::timing::LEASE;
use crate::layout::{ClientId, ClientInfo, HolderWord, LeaseWord, SeatState, Term};
use crate::{Branch, Connection, Fault, Unusable};

/// How many seats a joiner reads at first, and by what factor that grows if none of them is free.
const SEATS_READ: u32 = 16;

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

    /// Takes the seat that is kept for the wardens, or else any other.
    pub(crate) async fn join_as_warden(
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
            let (index, free) = find_free_seat(conn, is_warden).await?;
            // After a rollback, the clients of the lost time and of the new time start from the same
            // word. A random generation keeps nearly all their words and owner tags apart.
            let skip = conn.pick(usize::from(LeaseWord::SKIP_MAX) + 1) as u16;
            let (live, mut work) = (free.joined(skip), WorkList::labelled("join"));
            // The holder word is read before the seat is ours. So however late our CAS of that word
            // lands, it cannot replace a later client's.
            let before = work.read_word(conn.layout.holder(index));
            work.fence();
            let mut lease = Lease::seen(conn, index, free);
            let Ok(replies) = lease.cas(conn, work, live).await? else { continue };
            let (before, holder) =
                (replies.word(before), HolderWord::new(id, live.generation).with_term(term));

            let client_info = ClientInfo { name: name.into(), id, ..ClientInfo::default() };
            let mut work = WorkList::labelled("join");
            let found = work.cas(conn.layout.holder(index), before, holder.0);
            // The sequence number rises as far as the generation, so that it still shows a wrap.
            work.faa(conn.layout.sequence(index), skip.into());
            work.write(conn.layout.client_info(index), &client_info.encode());
            // This reads the settings word after the seat was taken, which a removal relies on.
            // If the CAS loses, we or an earlier joiner froze for a lease. We then abandon the seat.
            if conn.post_and_read_counters(work).await?.word(found) == before {
                conn.call_off_format().await?;
                lease.joined_as(holder, skip);
                let mut seat = Seat::new(conn, lease);
                seat.introduction = client_info;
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
        let mut seat = match Seat::join(conn, name, ClientId::default()).await {
            Ok(mut seat) => {
                let fenced = seat.lease.word().next_generation(SeatState::Fenced);
                seat.cas_lease_word(conn, WorkList::labelled("adopt.fence"), fenced).await?;
                seat
            }
            Err(Fault::Unusable(Unusable::NoSeat(_))) => Seat::borrow_quarantined(conn).await?,
            Err(fault) => return Err(fault),
        };
        let reclaiming = LeaseWord { state: SeatState::Reclaiming, ..seat.lease.word().renewed() };
        seat.cas_lease_word(conn, WorkList::labelled("adopt.close"), reclaiming).await?;
        Ok(seat)
    }

    /// Fences a seat that is in quarantine, as may be the case with all of them after a mass crash.
    /// We write only to memory that we claim afresh, and its quarantine starts over when we leave.
    async fn borrow_quarantined(conn: &Connection) -> Result<Seat, Fault> {
        for (index, word) in (0..).zip(conn.read_lease_words("join").await?) {
            let (mut lease, work) =
                (Lease::seen(conn, index, word), WorkList::labelled("adopt.fence"));
            let fenced = word.next_generation(SeatState::Fenced);
            if word.state == SeatState::Quarantined && lease.cas(conn, work, fenced).await?.is_ok()
            {
                conn.took(Branch::QuarantinedSeatBorrowed);
                return Ok(Seat::new(conn, lease));
            }
        }
        Err(Unusable::NoSeat(conn.layout.geometry.client_seats()).into())
    }
}

async fn find_free_seat(conn: &Connection, is_warden: bool) -> Result<(u16, LeaseWord), Fault> {
    let (seats, mut count) = (conn.layout.geometry.client_seats(), 0);
    if is_warden
        && conn.layout.geometry.has_wardens_seat
        && let Some(kept) = pick_free_seat(conn, seats as u16, 1).await?
    {
        return Ok(kept);
    }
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
