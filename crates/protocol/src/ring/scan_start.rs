//! The scan starts that sweepers share through the server's memory.
//!
//! A client's first sweep would read a whole lap of slots. When a pool runs dry, every client makes
//! its first sweep at about the same time. So a sweeper publishes how far a lane is settled, and the
//! others begin there. A settled slot stays settled, so a published start never becomes untrue.

use keelring_verbs::WorkList;

use crate::connection::CasOp;
use crate::layout::{Layout, checksum};
use crate::{Connection, Fault};

/// The low bits of a word are a checksum, so that a stray value cannot hide batches from a sweep.
const CHECK_BITS: u32 = 24;

/// One lane's word, as it was read.
#[derive(Clone, Copy, Debug)]
pub(super) struct SharedStart {
    lane: u32,
    word: u64,
}

impl SharedStart {
    /// Reads every lane's word.
    pub async fn read_all(conn: &Connection) -> Result<Vec<SharedStart>, Fault> {
        let mut work = WorkList::new();
        work.label("sweep");
        let read = work.read(conn.layout.scan_start(0), 8 * conn.layout.geometry.lanes as usize);
        let replies = conn.post(work).await?;
        Ok((0..).zip(replies.words(read)).map(|(lane, word)| SharedStart { lane, word }).collect())
    }

    /// The first ticket whose slot may be unsettled.
    pub fn ticket(self, layout: &Layout) -> u64 {
        let ticket = self.word >> CHECK_BITS;
        let is_sound = self.word == encode(layout, self.lane, ticket);
        if is_sound || crate::planted!("scan-start-unchecked") { ticket } else { 0 }
    }

    /// The CAS that publishes a later start. If it loses, another sweeper has published one. A crash
    /// before it only leaves the others more to read.
    pub fn advance(self, layout: &Layout, ticket: u64) -> Option<CasOp> {
        let (address, to) = (layout.scan_start(self.lane), encode(layout, self.lane, ticket));
        (ticket > self.ticket(layout)).then_some(CasOp {
            step: "sweep",
            address,
            from: self.word,
            to,
        })
    }
}

/// Raises the count of long sweeps by a READ and a CAS, so that at most one client wins in a round
/// trip. The count means nothing, and a crash here leaves nothing.
pub(super) async fn wins_long_sweep(conn: &Connection) -> Result<bool, Fault> {
    let (address, mut work) = (conn.layout.long_sweeps(), WorkList::labelled("sweep"));
    let read = work.read_word(address);
    let from = conn.post(work).await?.word(read);
    let raise = CasOp { step: "sweep", address, from, to: from.wrapping_add(1) };
    Ok(conn.cas_all(&[raise]).await? == 1)
}

/// A ticket that has outgrown the word loses its high bits. It then names an earlier start, which
/// is still true.
fn encode(layout: &Layout, lane: u32, ticket: u64) -> u64 {
    let high = ticket << CHECK_BITS;
    high | u64::from(checksum([layout.format_id, lane.into(), high], &[]) >> (32 - CHECK_BITS))
}
