//! Vouching for a node that was stopped in good order, and cannot tell its region from a copy of that.

use keelring_verbs::{ServerHello, Session, WorkList};

use super::Leader;
use crate::layout::{FORMAT_WORD, Layout};
use crate::map::{Command, Order};
use crate::{Connection, Fault, Server, planted};

impl Leader {
    /// Notes which run of its node serves a server's region.
    pub(super) async fn note_run(&self, conn: &Connection) {
        let run = conn.session.server_hello().incarnation;
        if self.leadership.state().run(conn.server) != Some(run)
            && self.expect_current(conn).is_ok()
        {
            let command = Command::Ran { server: conn.server, run, after: None };
            _ = self.leadership.commit(Order { nonce: 0, command }).await;
        }
    }

    /// Lets a node's region be used, if the run whose stop it names is the last that we know of, or a later one.
    /// A blank region holds nothing that could be old.
    pub(super) async fn confirm_stop(&self, node: &Server) -> Result<(), Fault> {
        let (server, session) = (node.index as usize, node.fabric.connect().await?);
        let ServerHello { incarnation: run, doubted_stop, .. } = session.server_hello();
        let last = self.leadership.state().run(server);
        let continues = |it: u64| {
            last.is_some_and(|last| {
                ServerHello::continues(it, last)
                    && (it == last || !planted!("unseen-run-is-refused"))
            })
        };
        // The new run is on record before it serves, so no stop is confirmed twice. A crash leaves the rest to the next leader.
        let may_be_latest =
            continues(doubted_stop) || continues(run) || planted!("any-stop-is-the-latest");
        let order = Order { nonce: 0, command: Command::Ran { server, run, after: last } };
        if is_blank(&*session).await?
            || may_be_latest && self.leadership.commit(order).await?.is_ok()
        {
            let mut work = WorkList::labelled("settings.catch_up");
            work.write(Layout::CONFIRMED_STOP, &doubted_stop.to_le_bytes());
            return Ok(session.post(work).await.map(drop)?);
        }
        let advice =
            "delete it, or start its node with --assume-current if nothing has restored it";
        self.warn(Some(server), format!("server {server}'s region may be an old copy; {advice}"));
        Ok(())
    }
}

async fn is_blank(session: &dyn Session) -> Result<bool, Fault> {
    let mut work = WorkList::new();
    let start = work.read(0, FORMAT_WORD as usize + 8);
    Ok(session.post(work).await?.bytes(start).iter().all(|&byte| byte == 0))
}
