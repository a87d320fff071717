//! The list of clients that are waiting for a ring's pages.
//!
//! The list is two counters, as in a ticket lock: how many clients have ever joined, and how many
//! have left. The counters only advise who takes next, so any value is safe. A client that stops
//! while it is on the list delays the others once, until one of them skips it.

use keelring_verbs::WorkList;

use crate::{Branch, Connection, Fault};

/// A ring's wait list, as one client sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waiting {
    /// The other clients on the list.
    pub others: usize,
    /// How many of those come first, if this client is on the list.
    pub ahead: Option<usize>,
    /// A count that rises whenever a client leaves the list. It may wrap.
    pub departures: u64,
}

/// One session's place on the list.
#[derive(Default)]
pub(crate) struct WaitList {
    /// How many clients had joined before we did.
    number: Option<u64>,
}

/// How far `later` is beyond `earlier`, or zero. The counters may wrap.
fn beyond(later: u64, earlier: u64) -> u64 {
    (later.wrapping_sub(earlier) as i64).max(0) as u64
}

impl WaitList {
    /// The list, as the counters last showed it.
    pub fn view(&mut self, conn: &Connection) -> Waiting {
        let [joined, left] = conn.wait_list.get();
        let clients = |count: u64| count.min(conn.layout.geometry.seats.into()) as usize;
        let len = clients(beyond(joined, left));
        // If the list is empty although we have joined it, somebody has skipped us.
        self.number = self.number.filter(|&number| len > 0 || beyond(joined, number) == 0);
        let others = len.saturating_sub(self.number.is_some().into());
        let ahead = self.number.map(|number| clients(beyond(number, left)).min(others));
        Waiting { others, ahead, departures: left }
    }

    /// Joins the list if we are not on it, or else drops the clients ahead of us if `skips` is set.
    /// Either way this reads the counters. A crash leaves us on the list, until somebody skips us.
    pub async fn poll(&mut self, conn: &Connection, skips: bool) -> Result<(), Fault> {
        let ([joined, left], address) = (conn.wait_list.get(), conn.layout.wait_list());
        let mut work = WorkList::labelled("wait");
        // A client that was skipped may still leave, which puts `left` beyond `joined`.
        let behind = beyond(left, joined);
        let draw = self.number.is_none().then(|| work.faa(address, behind + 1));
        if let Some(number) = self.number.filter(|_| skips) {
            conn.took(Branch::WaitersSkipped);
            work.cas(address + 8, left, number);
        }
        work.fence();
        let replies = conn.post_and_read_counters(work).await?;
        self.number = self.number.or(draw.map(|draw| replies.word(draw).wrapping_add(behind)));
        Ok(())
    }

    /// Leaves the list, if we are on it.
    pub async fn leave(&mut self, conn: &Connection) -> Result<(), Fault> {
        if self.number.take().is_some() {
            let mut work = WorkList::labelled("wait");
            work.faa(conn.layout.wait_list() + 8, 1);
            work.fence();
            conn.post_and_read_counters(work).await?;
        }
        Ok(())
    }
}
