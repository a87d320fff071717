//! The leader's part in evictions. It fences the evicted clients' seats on each server, since a command may miss one.
//!
//! The map remembers only so many evictions, and a client that has missed more takes a surviving lease for proof that
//! none was its own. So no eviction is forgotten until every server has been fenced for it, or has lost its memory.
//! The log names the last eviction that has got so far, so a new leader need not reach every server to know that.

use super::Leader;
use keelring_protocol::admin::evict::fence;
use keelring_protocol::base::timing::PAUSE;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::ClientId;
use keelring_protocol::map::{self, EVICTIONS_MAX, Order};
use keelring_protocol::{Connection, Fault, planted};

impl Leader {
    /// Commits an eviction, unless that would push one out of the map which a server has missed.
    pub(super) async fn evict(
        &self,
        client: ClientId,
        order: Order,
    ) -> Result<Result<(), String>, Deposed> {
        let _turn = self.evictions.take().await;
        self.wait(PAUSE, || self.unfenced(client).is_empty()).await;
        match &self.unfenced(client)[..] {
            [] => self.commit(order).await,
            servers => Ok(Err(format!(
                "the pool remembers only {EVICTIONS_MAX} evictions, and servers {servers:?} may have \
                 missed all of those; start or remove these servers, and run this again"
            ))),
        }
    }

    /// The servers that may have a seat of the client whose eviction would give way to that of `next`.
    fn unfenced(&self, next: ClientId) -> Vec<usize> {
        let (map, noted) = (self.map(), self.leadership.state().fenced_everywhere());
        if map.evicted().count() < EVICTIONS_MAX
            || noted.is_some_and(|it| map.is_evicted(it)) && !planted!("next-leader-knows-no-fence")
            || map.is_evicted(next)
            || planted!("unfenced-eviction-is-forgotten")
        {
            return Vec::new();
        }
        self.members_behind(|last| map.is_evicted(last))
    }

    /// The members that have their memory, and on which this leader's last fence is not `recent`.
    fn members_behind(&self, recent: impl Fn(ClientId) -> bool) -> Vec<usize> {
        let (map, fenced) = (self.map(), self.fenced.borrow());
        let is_fenced = |at| fenced.get(&at).is_some_and(|&last| recent(last));
        map.members().filter(|&at| !is_fenced(at) && !self.has_lost_its_mark(at)).collect()
    }

    /// Fences a server, unless this session has done so since the `last` eviction.
    pub(super) async fn fence_evicted(
        &self,
        conn: &Connection,
        last: &mut Option<ClientId>,
    ) -> Result<(), Fault> {
        let map = self.map();
        if map.evicted().last() != *last && !planted!("only-the-command-fences") {
            map::publish(conn, &map).await?;
            fence(conn, &Vec::from_iter(map.evicted())).await?;
            *last = map.evicted().last();
            self.fenced.borrow_mut().extend(last.map(|it| (conn.server, it)));
            // A crash here leaves an earlier note, which only makes the next leader more careful.
            if let Some(client) =
                last.filter(|&last| self.members_behind(|it| it == last).is_empty())
                && self.leadership.state().fenced_everywhere() != Some(client)
            {
                self.log.decide(|state| state.note_fences(client)).await?;
            }
        }
        Ok(())
    }
}
