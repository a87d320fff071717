//! The task of a session that takes or resumes a seat, serves the workers from it, and leaves it.

use std::pin::pin;

use futures_util::future::select;

use super::Driver;
use super::catch_up::CatchUp;
use super::serve::Service;
use crate::base::notify::Notify;
use crate::base::timing::{SCAN_PERIOD, VALIDITY_WINDOW};
use crate::client::servers::Need;
use crate::layout::ServerState;
use crate::lease::Seat;
use crate::{Branch, Connection, Fault, Unusable};

impl Driver {
    /// Gets the seat, and serves the workers from it. `wants_seat` hears when the session is for more
    /// than some calls' verbs.
    pub(super) async fn hold(
        &self,
        conn: &Connection,
        seat: &mut Option<Seat>,
        resumes: bool,
        catch_up: &CatchUp,
        wants_seat: &Notify,
    ) -> Result<(), Fault> {
        while seat.is_none() && !self.refiller.cache().is_closing() {
            match self.record().need.get() {
                None => return Ok(()),
                // This keeps the session alive, and shows a change of the map.
                Some(Need::Session) => conn.read_counters().await?,
                Some(Need::Seat) => wants_seat.notify(),
            }
            let retry_at = conn.runtime.next_tick(conn.now(), SCAN_PERIOD);
            let news = select(catch_up.proved(), self.record().directed.notified());
            let retry = select(news, conn.runtime.sleep_until(retry_at));
            select(pin!(self.refiller.closing(self.number())), retry).await;
            *seat = self.try_to_join(conn, catch_up).await?;
        }
        let kept = seat;
        let Some(seat) = kept else { return Ok(()) };
        wants_seat.notify();
        self.membership.parcels.count_comeback(conn, !resumes).await?;
        if resumes {
            let may_have_left = seat.may_have_left();
            match conn.with_probes(seat.resume(conn)).await {
                // Our own CAS has ended the lease, or else the seat was reclaimed with nothing in it.
                Err(Fault::Fenced) if may_have_left => return Ok(()),
                outcome => outcome?,
            }
            self.listener.resumed();
        }
        conn.own.seat.set(Some(seat.index()));
        // If the node's memory went back in time, the clients that it has forgotten may use their
        // pages for one more validity window. By then they have stopped, or have poisoned the
        // server.
        let wait = (VALIDITY_WINDOW + VALIDITY_WINDOW / 20)
            .saturating_sub(conn.session.server_hello().uptime);
        seat.renew_until(conn, conn.opened_at + wait).await?;
        Service::new(self, conn, seat).run().await?;
        if self.refiller.cache().is_closing() {
            return seat.release(conn).await;
        }
        let mut seat = kept.take().expect("we have just served from it");
        if self.record().need.get().is_some() && !self.membership.pool.lends(self.number()) {
            return Err(self.leave_draining(conn, seat).await);
        }
        // If the release fails, the empty seat is left to the wardens.
        self.leave();
        _ = seat.release(conn).await;
        Ok(())
    }

    /// Whether the client has a use for its seat, even if it holds no page.
    pub(super) fn keeps_seat(&self, conn: &Connection) -> bool {
        let pool = &self.membership.pool;
        (self.record().need.get().is_some() || crate::planted!("seats-are-never-left"))
            && (pool.lends(self.number()) || pool.may_have_parts(conn))
    }

    /// Releases an empty seat on a draining server, and says why the session ends. If the release
    /// fails, the seat is left to the wardens, which costs us nothing.
    async fn leave_draining(&self, conn: &Connection, mut seat: Seat) -> Fault {
        self.shut(&Unusable::Draining.into());
        seat.release(conn).await.err().unwrap_or(Unusable::Draining.into())
    }

    /// Takes a seat, unless none is needed or free, the server is draining or has not caught up, or
    /// the client is closing.
    pub(super) async fn try_to_join(
        &self,
        conn: &Connection,
        catch_up: &CatchUp,
    ) -> Result<Option<Seat>, Fault> {
        let is_needed = self.record().need.get() == Some(Need::Seat);
        if !is_needed
            || self.refiller.cache().is_closing()
            || !catch_up.is_member()
            || !self.membership.may_join()
        {
            return Ok(None);
        }
        // Reading and freeing parcels needs a seat, even on a server that lends nothing.
        let lends = self.membership.pool.lends(self.number());
        if !lends && !self.membership.pool.may_have_parts(conn) {
            self.shut(&Unusable::Draining.into());
            return Ok(None);
        }
        if !self.listener.may_take_seat() {
            self.shut(&Unusable::NoLeaseId.into());
            return Ok(None);
        }
        let seat = match Seat::join_for(conn, &self.membership.name, self.membership.id, self.term)
            .await
        {
            Err(full @ Fault::Unusable(Unusable::NoSeat(_))) => {
                self.shut(&full);
                return Ok(None);
            }
            outcome => outcome?,
        };
        self.pleader.note_seat(conn.server, seat.index());
        self.membership.set_lost_since(self.number(), None);
        // The join read the settings word after it took the seat. If that word says that the server
        // lends, a removal is yet to read the seats, and will find ours.
        if conn.settings_word().state() == ServerState::Active || !lends {
            return Ok(Some(seat));
        }
        conn.took(Branch::JoinedTooLate);
        Err(self.leave_draining(conn, seat).await)
    }
}
