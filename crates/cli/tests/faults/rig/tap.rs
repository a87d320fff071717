//! A hook on each side of every round trip.

use std::rc::Rc;
use std::sync::Arc;

use keelring::Intercept;
use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Pending, Queue, Replies, Session,
};
use serde::{Deserialize, Serialize};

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
    Some(Arc::new(move |_, fabric| Box::new(Tapped(fabric, hook.clone()))))
}

struct Tapped<T>(T, Hook);

impl Fabric for Tapped<Box<dyn Fabric>> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Ok(Rc::new(Tapped(self.0.connect().await?, self.1.clone())) as _) })
    }
}

impl Session for Tapped<Rc<dyn Session>> {
    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        let (Tapped(session, hook), steps) = (self, batch.labels().to_vec());
        hook(Moment::Before, &steps);
        let posted = session.post(queue, batch);
        Box::pin(async move { posted.await.inspect(|_| hook(Moment::After, &steps)) })
    }

    fn greeting(&self) -> Greeting {
        self.0.greeting()
    }

    fn challenge(&self) -> Challenge {
        self.0.challenge()
    }

    fn echo(&self, challenge: Challenge) {
        self.0.echo(challenge);
    }

    fn end(&self) {
        self.0.end();
    }
}
