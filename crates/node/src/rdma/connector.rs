//! Makes the node's queue pairs on other threads, a few at a time and in order of arrival.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use keelring_verbs::ibverbs::wire::{Endpoint, Traffic};
use keelring_verbs::ibverbs::{CompletionQueue, Error, Nic, QueuePair};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::admission::KeptOut;

/// How many queue pairs are made at once. That keeps a device's firmware busy, and yet a
/// revocation waits behind only these few calls, however many clients are in the queue.
const TURNS: usize = 8;

/// A queue pair that takes longer than this to connect is waiting for an address to resolve. That
/// occupies a thread but not the firmware, so its turn passes to the next client.
const RESOLUTION_MAX: Duration = Duration::from_millis(20);

/// How often a session tries again while the device has no queue pair for it.
const RETRY: Duration = Duration::from_millis(100);

pub(super) struct Connector {
    /// A queue pair must have a completion queue, although nothing is ever posted here.
    completions: Arc<CompletionQueue>,
    turns: Semaphore,
    /// Limits the channels that are in the queue for a turn. After a restart, clients that have
    /// been let in would otherwise delay those whose leases are running out.
    channel_places: Semaphore,
    /// While the device is out of queue pairs, only the holder of this fair lock asks for one.
    shortage_queue: Mutex<()>,
}

impl Connector {
    pub fn new(nic: &Arc<Nic>) -> Result<Self, Error> {
        Ok(Self {
            completions: CompletionQueue::new(nic, 1)?,
            turns: Semaphore::new(TURNS),
            channel_places: Semaphore::new(TURNS),
            shortage_queue: Mutex::default(),
        })
    }

    /// Connects a queue pair to the client's, unless it is no longer wanted when its turn comes.
    /// If the device has none for a new session, that session calls `on_shortage` and keeps its turn.
    /// A channel fails instead.
    /// The future must run to its end, or a queue pair could be destroyed on this thread.
    pub async fn connect(
        &self,
        client: Endpoint,
        is_wanted: impl Fn() -> bool,
        kept_out: &KeptOut,
        on_shortage: impl Fn(),
    ) -> Option<Result<QueuePair, Error>> {
        let is_first = client.traffic == Traffic::Control;
        let place = if is_first { None } else { Some(self.channel_places.acquire().await) };
        // Only a session's first queue pair stands between a client and its lease.
        let unreported = KeptOut::default();
        let kept_out = if is_first { kept_out } else { &unreported };
        let turn = kept_out.during(self.turns.acquire()).await;
        let is_short = self.shortage_queue.try_lock().is_err();
        let mut front = if is_short { Some(self.shortage_queue.lock().await) } else { None };
        let mut pair = loop {
            if !is_wanted() {
                return None;
            }
            let (had_pairs, completions) = (self.has_pairs(), self.completions.clone());
            let create = call(move || QueuePair::for_responses(&completions, client.traffic));
            let error = match kept_out.during(create).await {
                Ok(pair) => break pair,
                Err(error) if is_first => error,
                Err(error) => return Some(Err(error)),
            };
            on_shortage();
            if !had_pairs && !self.has_pairs() {
                return Some(Err(error));
            } else if front.is_none() {
                front = Some(self.shortage_queue.lock().await);
            }
            sleep(RETRY).await;
        };
        drop(front);
        let mut connecting = pin!(call(move || pair.start_receiving(&client).map(|()| pair)));
        let prompt = timeout(RESOLUTION_MAX, &mut connecting).await;
        drop((turn, place));
        Some(if let Ok(outcome) = prompt { outcome } else { connecting.await })
    }

    /// Whether the node has a queue pair that it could free, so that waiting for one has a point.
    fn has_pairs(&self) -> bool {
        Arc::strong_count(&self.completions) > 1
    }
}

async fn call<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(job).await.expect("a call into the driver does not panic")
}
