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
    /// No call waits for the work beyond this time.
    until: Instant,
    /// The work has the strong reference.
    running: Weak<()>,
}

#[derive(Default)]
pub(super) struct Leftovers(Mutex<Vec<Leftover>>);

impl Calls {
    /// Hears that the caller of some work has been interrupted. The work drops `running` when it ends.
    pub fn leave(&self, work: Work, until: Instant, running: Weak<()>) {
        let mut leftovers = lock(&self.leftovers.0);
        leftovers.retain(|it| it.running.strong_count() > 0);
        leftovers.push(Leftover { work, until, running });
    }

    /// Starts the rest of an interrupted call that frees parcels.
    pub fn go_on(&self, rest: impl AsyncFnOnce(&Context) + Send + 'static) {
        let running = Arc::new(());
        self.leave(Work::Free, Instant::NEVER, Arc::downgrade(&running));
        self.post(async move |context| {
            rest(context).await;
            drop(running);
        });
    }

    /// Waits until all such work has ended, or is a seal that has passed its deadline. Says whether it has ended.
    pub fn await_leftovers(&self, work: &Work, until: Instant) -> Result<bool, Failure> {
        let look = || {
            let (leftovers, now) = (lock(&self.leftovers.0), clock::now());
            let running = leftovers.iter().filter(|it| it.running.strong_count() > 0);
            match running.filter(|it| it.work == *work).map(|it| it.until).max() {
                None => Some(Some(true)),
                Some(last) if now >= last => Some(Some(false)),
                Some(_) => (now >= until).then_some(None),
            }
        };
        waits::poll(look).ok().flatten().ok_or_else(|| self.why_late())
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
