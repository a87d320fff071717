//! A warden's place on a dry ring's wait list, on behalf of hungry clients that have no seat there.
//!
//! A client that sees no waiter reuses its own returns. Those pages would never show on the board, and a
//! client on other servers would starve beside them. The proxy makes them pass the ring, and lie there for
//! as long as a distant waiter's would, which is time enough to see them and take a seat. It never takes a page.
//! If its warden dies, it is skipped like any dead waiter.

use crate::base::timing::HOLD_MAX;
use crate::connection::steps;
use crate::ring::WaitList;
use crate::{Connection, Fault, Instant, planted};

/// A ring with more waiters than this needs no proxy. Its pages pass the ring anyway, and go out in rations.
const WAITERS_MAX: usize = 2;

#[derive(Default)]
pub(super) struct Proxy {
    list: WaitList,
    /// Since when a batch has been there for the proxy.
    served_at: Option<Instant>,
    /// The server's clients and the other waiters, at the last look that found no newcomer.
    before: Option<(usize, usize)>,
}

impl Proxy {
    /// Joins or leaves the list, given about how many clients of the pool are `hungry`, and whether a batch
    /// `was_given` since the last call. Says whether a batch is being left for the proxy.
    pub async fn tend(
        &mut self,
        conn: &Connection,
        hungry: f64,
        was_given: bool,
    ) -> Result<bool, Fault> {
        let (waiting, has_batch) = (self.list.view(conn), conn.depth() > 0);
        if waiting.ahead.is_none() {
            (self.served_at, self.before) = (None, None);
            let is_needed = hungry > waiting.others as f64 * 1.5 && waiting.others <= WAITERS_MAX;
            if is_needed && !has_batch && !planted!("nobody-waits-for-the-absent") {
                self.list.poll(conn, false).await?;
            }
            return Ok(false);
        }
        self.served_at = self.served_at.or((has_batch || was_given).then(|| conn.now()));
        let is_over = match self.served_at {
            Some(at) if has_batch && conn.now() < at + HOLD_MAX => {
                self.is_relieved(conn, waiting.others).await?
            }
            served_at => served_at.is_some_and(|at| conn.now() >= at + HOLD_MAX),
        };
        if hungry == 0.0 || is_over {
            self.list.leave(conn).await?;
        } else if has_batch && !planted!("proxy-is-skipped") {
            self.list.hold(conn).await?;
        }
        Ok(has_batch)
    }

    /// Whether a newcomer has taken a seat and joined the list, or so many wait that pages go out in rations.
    async fn is_relieved(&mut self, conn: &Connection, waiters: usize) -> Result<bool, Fault> {
        let words = conn.read_lease_words(steps::WATCH).await?;
        let clients = words.iter().filter(|word| word.state.is_clients()).count();
        self.before.take_if(|before| clients <= before.0);
        Ok(waiters > self.before.get_or_insert((clients, waiters)).1.min(WAITERS_MAX))
    }
}
