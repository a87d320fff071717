//! A hook on each side of every round trip.

use std::rc::Rc;
use std::sync::Arc;

use keelring::Intercept;
use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Pending, Queue, Replies, Session,
};
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;

/// A side of a round trip.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Moment {
    /// The client has made all its checks, and no verb has left.
    Before,
    /// Every verb has run, and the client has not seen the replies.
    After,
}

type Hook = Arc<dyn Fn(Moment, &[&str]) + Send + Sync>;

/// Calls `hook` on the background thread, with the steps that the round trip serves.
pub fn tap(hook: impl Fn(Moment, &[&str]) + Send + Sync + 'static) -> Option<Intercept> {
    let hook: Hook = Arc::new(hook);
    Some(Arc::new(move |_, fabric| Box::new(TappedFabric(fabric, hook.clone()))))
}

struct TappedFabric(Box<dyn Fabric>, Hook);

impl Fabric for TappedFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            let (inner, hook) = (self.0.connect().await?, self.1.clone());
            Ok(Rc::new(TappedSession { inner, hook, transfers: RwLock::default() }) as _)
        })
    }
}

struct TappedSession {
    inner: Rc<dyn Session>,
    hook: Hook,
    /// The allocator's replies wait for pages' transfers to end. So a late write always wins its
    /// race against the news that would make the client end the session.
    transfers: RwLock<()>,
}

impl Session for TappedSession {
    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        let steps = batch.labels().to_vec();
        (self.hook)(Moment::Before, &steps);
        let transfer = (queue == Queue::Data).then(|| self.transfers.try_read());
        let posted = self.inner.post(queue, batch);
        Box::pin(async move {
            let replies = posted.await?;
            if transfer.is_none() {
                drop(self.transfers.write().await);
            }
            (self.hook)(Moment::After, &steps);
            Ok(replies)
        })
    }

    fn greeting(&self) -> Greeting {
        self.inner.greeting()
    }

    fn challenge(&self) -> Challenge {
        self.inner.challenge()
    }

    fn echo(&self, challenge: Challenge) {
        self.inner.echo(challenge);
    }

    fn end(&self) {
        self.inner.end();
    }
}
