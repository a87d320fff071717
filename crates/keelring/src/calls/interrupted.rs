//! The work that interrupted calls have left to the background thread, and the calls that wait for it.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_protocol::base::timing::RECONNECT;
use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::Failure;
use keelring_verbs::event_loop::sleep;

use super::{Calls, Context};
use crate::os::lock::lock;
use crate::os::{clock, waits};

/// The deadline of one attempt that nobody waits for.
const ATTEMPT_TIME: Duration = Duration::from_secs(30);

/// What an interrupted call was doing.
#[derive(PartialEq, Eq)]
pub(crate) enum Work {
    /// A seal in the group of this name. A list waits for it, so that it tells whether to repeat the put.
    Seal(String),
    /// A free, or the close of a group. The client's close waits for it, since it would end there.
    Free,
}

struct Leftover {
    work: Work,
    /// The work has the strong reference.
    running: Weak<()>,
}

#[derive(Default)]
pub(super) struct Leftovers(Mutex<Vec<Leftover>>);

impl Calls {
    /// Hears that the caller of some work has been interrupted, or has timed out. The work drops `running` when it ends.
    pub fn leave(&self, work: Work, running: Weak<()>) {
        let mut leftovers = lock(&self.leftovers.0);
        leftovers.retain(|it| it.running.strong_count() > 0);
        leftovers.push(Leftover { work, running });
    }

    /// Starts the rest of an interrupted call that frees parcels.
    pub fn go_on(&self, rest: impl AsyncFnOnce(&Context) + Send + 'static) {
        let running = Arc::new(());
        self.leave(Work::Free, Arc::downgrade(&running));
        self.post(async move |context| {
            rest(context).await;
            drop(running);
        });
    }

    /// Waits until all such work has ended. Work that is left later does not count.
    pub fn await_leftovers(&self, work: &Work, until: Instant) -> Result<(), Failure> {
        let running = |it: &Leftover| (it.work == *work).then(|| it.running.clone());
        let awaited = Vec::from_iter(lock(&self.leftovers.0).iter().filter_map(running));
        let have_ended = || awaited.iter().all(|it| it.strong_count() == 0);
        _ = waits::poll(|| (have_ended() || clock::now() >= until).then_some(()));
        have_ended().then_some(()).ok_or_else(|| self.why_late())
    }
}

/// Repeats an attempt for as long as waiting can help it. The attempt is given its deadline.
pub(crate) async fn until_done(attempt: impl AsyncFn(Instant) -> Result<(), Failure>) {
    use Refusal::{Closed, Evicted};
    while !matches!(
        attempt(clock::now() + ATTEMPT_TIME).await,
        Ok(()) | Err(Failure::Parcel(_) | Failure::Refused(Closed | Evicted))
    ) {
        sleep(RECONNECT).await;
    }
}
