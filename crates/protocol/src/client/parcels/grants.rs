//! Asking the leader for a higher [ceiling](super::ceiling).

use std::convert::Infallible;

use futures_util::future::select;

use super::Parcels;
use crate::base::timing::{RENEWAL, TICK};
use crate::map::GRANT_LIFE;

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
            if ceiling.follow_time(refiller, runtime.now())
                && let Some(wish) = ceiling.wish(refiller, (self.id.0, &self.team.name))
            {
                let lapse = runtime.now() + GRANT_LIFE;
                let answer = self.groups.ask_for_room(wish.clone(), RENEWAL).await;
                if ceiling.hear(refiller, &wish, answer, lapse) {
                    runtime.sleep_until(runtime.now() + TICK).await;
                }
            }
        }
    }
}
