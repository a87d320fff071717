//! Converting servers of format 11. Today's format has every area in the same place, so the ring, the ledgers,
//! the parts and the map stay as they are, and the wardens reclaim what the stopped clients held.
//!
//! 1. Read the indexes of moved parts, and claim every server. A crash leaves regions that everybody but the next run refuses.
//! 2. Mark the moved parts, and shorten the clients' leases. After a crash it is simply done again.
//! 3. Give each server today's header. A crash leaves a mix of both headers, which the next run reads.
//! 4. Publish each server under its old format id.

mod guests;

use super::survey::Member;
use super::{ChangeError, Unindexed, on_each};
use keelring_protocol::admin::claim::FormatClaim;
use keelring_protocol::connection::steps;
use keelring_protocol::layout::Term;
use keelring_protocol::map::Map;
use keelring_protocol::{Connection, Fault, planted};

/// Converts the servers that are `due`, while those that are `done` may be in use. The `map` is the newest that any server has.
pub(super) async fn convert(
    due: &mut [Member],
    done: &mut [Member],
    map: &Map,
    unindexed: Unindexed,
) -> Result<(), ChangeError> {
    let marks = guests::Marks::find((due, done), map, unindexed).await?;
    on_each(due, usize::MAX, Member::claim).await?;
    on_each(due, usize::MAX, async |it| marks.make(&it.reader().await?).await).await?;
    on_each(due, usize::MAX, Member::shorten_leases).await?;
    on_each(due, usize::MAX, Member::write_header).await?;
    on_each(due, usize::MAX, Member::release).await.map(drop)
}

impl Member {
    /// A new session, in which today's code can read the region even while it is claimed.
    pub(super) async fn reader(&self) -> Result<Connection, Fault> {
        let (conn, _) = self.open().await?;
        conn.standing.is_upgrader.set(true);
        conn.read_counters().await.map(|()| conn)
    }

    /// WRITEs bytes at addresses, in order, under our claim. None lands after another run has taken over.
    async fn write(&mut self, changes: &[(u64, Vec<u8>)]) -> Result<(), Fault> {
        let (conn, _) = self.open().await?;
        let mut claim = FormatClaim::resume(&conn, self.word).await?;
        for (address, bytes) in changes {
            claim.write(*address, bytes).await?;
        }
        claim.suspend().await.map(|word| self.word = word)
    }

    /// No old client can renew again, so none keeps its pages for the longer lease that it has chosen.
    async fn shorten_leases(&mut self) -> Result<(), Fault> {
        let conn = self.reader().await?;
        let holders =
            conn.read_holders(steps::ORPHANS, conn.layout.geometry.seats as usize).await?;
        let changes = (0..).zip(holders).filter_map(|(seat, old)| {
            let new = old.with_term(Term::default());
            (new != old && !planted!("upgrade-keeps-long-leases"))
                .then(|| (conn.layout.holder(seat), new.0.to_le_bytes().to_vec()))
        });
        self.write(&Vec::from_iter(changes)).await
    }

    async fn write_header(&mut self) -> Result<(), Fault> {
        self.write(&[(0, self.header.encode())]).await
    }

    async fn release(&mut self) -> Result<(), Fault> {
        FormatClaim::resume(&self.open().await?.0, self.word).await?.publish().await
    }
}
