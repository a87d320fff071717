//! The task of a session that follows the pool's map.

use std::convert::Infallible;

use futures_util::future::{select, try_join};

use super::Driver;
use super::catch_up::CatchUp;
use crate::{Connection, Fault, map};

impl Driver {
    /// Follows the map and catches the node up, until the session fails or this driver must end.
    pub(super) async fn follow(
        &self,
        conn: &Connection,
        catch_up: &CatchUp,
        copy_read: Option<u32>,
        resumes: bool,
    ) -> Result<Infallible, Fault> {
        // A client that resumes its seat catches the node up only for the sake of later clients.
        let on_delay = |why: &Fault| {
            if !resumes {
                self.shut(why);
            }
        };
        let catching_up = catch_up.run(conn, &self.membership, &self.address, on_delay);
        try_join(self.follow_map(conn, copy_read), catching_up).await.map(|(never, ..)| never)
    }

    /// Keeps the membership up to date, until the session fails or this driver must end. Every
    /// renewal reads the settings word, so this posts nothing while that stays the same.
    async fn follow_map(
        &self,
        conn: &Connection,
        mut copy_read: Option<u32>,
    ) -> Result<Infallible, Fault> {
        loop {
            self.read_map(conn, &mut copy_read).await?;
            select(
                conn.standing.settings_changed.notified(),
                self.membership.changed(self.number()),
            )
            .await;
        }
    }

    /// Reads the server's map, unless `copy_read` is the serial number of the current copy.
    pub(super) async fn read_map(
        &self,
        conn: &Connection,
        copy_read: &mut Option<u32>,
    ) -> Result<(), Fault> {
        let mut copy = None;
        if *copy_read != Some(conn.settings_word().current) {
            let stored = map::load_news(conn, &self.membership.pool.map).await?;
            (*copy_read, copy) = (Some(stored.word.current), Some(stored.map));
        }
        self.membership.learn(conn, copy.as_ref());
        self.check_membership()?;
        self.membership.check_format(conn)
    }
}
