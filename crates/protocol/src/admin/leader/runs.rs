//! Vouching for a node that was stopped in good order, and cannot tell its region from a copy of that.

use keelring_verbs::ServerHello;

use super::Leader;
use crate::admin::format::confirm;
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
        if may_be_latest && self.leadership.commit(order).await?.is_ok() {
            return confirm(&*session).await;
        }
        let advice =
            "delete it, or start its node with --assume-current if nothing has restored it";
        self.warn(Some(server), format!("server {server}'s region may be an old copy; {advice}"));
        Ok(())
    }
}
