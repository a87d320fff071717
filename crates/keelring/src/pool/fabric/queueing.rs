//! Waiting for a turn at a node that is out of files or queue pairs.

use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use keelring_verbs::{ConnectError, Fabric, Pending, SHORTAGE_MAX, SILENCE_MAX, Session, planted};

use crate::Pool;

static IS_WANTED: AtomicBool = AtomicBool::new(false);

/// Such a node lets the next clients in after each [`SHORTAGE_MAX`]. This covers two turns.
const QUEUE_TIME_MAX: Duration =
    SHORTAGE_MAX.saturating_mul(2).saturating_add(Duration::from_secs(3));

/// A fabric keeps its place in the node's queue from one attempt to the next.
struct Queueing(Box<dyn Fabric>);

pub(super) fn if_wanted(fabric: Box<dyn Fabric>) -> Box<dyn Fabric> {
    if IS_WANTED.load(Relaxed) { Box::new(Queueing(fabric)) } else { fabric }
}

impl Fabric for Queueing {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            let began = Instant::now();
            loop {
                let (outcome, is_queued) = attempt(&*self.0).await;
                if !is_queued
                    || began.elapsed() >= QUEUE_TIME_MAX
                    || planted!("evict-does-not-queue")
                {
                    return outcome;
                }
            }
        })
    }

    fn is_answered(&self) -> bool {
        self.0.is_answered()
    }
}

/// Also says whether the node's machine has taken the connection, and the node has left it waiting.
async fn attempt(fabric: &dyn Fabric) -> (Result<Rc<dyn Session>, ConnectError>, bool) {
    let (began, outcome) = (Instant::now(), fabric.connect().await);
    let is_silent = matches!(outcome, Err(ConnectError::Unreachable(_)));
    (outcome, is_silent && fabric.is_answered() && began.elapsed() >= SILENCE_MAX)
}

impl Pool {
    /// Makes this process wait for its turns from now on. A paused node delays it as much, so this is only
    /// for a command that must get into a full one.
    #[doc(hidden)]
    pub fn queue_at_full_nodes() {
        IS_WANTED.store(true, Relaxed);
    }

    /// Whether a server's machine answers, while its node lets no new session in.
    #[doc(hidden)]
    pub async fn is_keeping_out(&self, server: usize) -> bool {
        attempt(&*self.fabric(server)).await.1
    }
}
