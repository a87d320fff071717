//! Getting a higher [ceiling](super::ceiling), from the leader or else from a reading of the servers.

use std::convert::Infallible;

use futures_util::future::select;

use super::Parcels;
use crate::base::timing::{RENEWAL, TICK};
use crate::map::{GRANT_LIFE, Wish};
use crate::planted;

impl Parcels {
    /// Has the ceiling raised whenever the client nears it. A client that is in no team, or does not grow, sets no timer.
    pub(super) async fn ask_for_grants(&self) -> Infallible {
        let (ceiling, refiller, runtime) = (&self.team.ceiling, &*self.refiller, &*self.runtime);
        loop {
            let is_near = refiller.limit_watch.is_near.notified();
            match ceiling.lapse() {
                Some(lapse) => _ = select(is_near, runtime.sleep_until(lapse)).await,
                None => is_near.await,
            }
            ceiling.follow_time(refiller, runtime.now());
            if let Some(wish) = ceiling.wish(refiller, (self.id.0, &self.team.name)) {
                let lapse = runtime.now() + GRANT_LIFE;
                let answer = self.answer(&wish).await;
                if ceiling.hear(refiller, &wish, answer, lapse) {
                    runtime.sleep_until(runtime.now() + TICK).await;
                }
            }
        }
    }

    /// A leader that has not answered is asked again only once it has been seen, so that one grab waits for it.
    async fn answer(&self, wish: &Wish) -> u64 {
        let ceiling = &self.team.ceiling;
        if !ceiling.is_unled.get() {
            match self.groups.ask_for_room(wish.clone(), RENEWAL).await {
                Some(grant) => return grant,
                None if planted!("growth-needs-a-leader") => return wish.taken,
                // These two rules stand behind the readings, for when those come too late.
                None if planted!("tally-misses-teammates")
                    || planted!("time-renews-an-allowance") =>
                {
                    return wish.most;
                }
                None => ceiling.is_unled.set(true),
            }
        }
        let teams = Box::pin(self.read_teams()).await;
        ceiling.grant_alone(&self.refiller, wish, &teams)
    }
}
