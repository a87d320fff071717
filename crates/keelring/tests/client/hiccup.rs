//! A link that breaks once, late in a close, and is soon back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Pending, Queue, Replies, Session,
};
use tokio::time::sleep;

/// Longer than a closing client waits for a silent server, as a close with many pages is.
const SLOW_CLOSE: Duration = Duration::from_millis(1_200);
const OUTAGE: Duration = Duration::from_millis(200);

/// Wraps a fabric, and each of its sessions.
pub struct Hiccup<T> {
    inner: T,
    has_broken: Rc<Cell<bool>>,
}

pub fn intercept(_server: usize, inner: Box<dyn Fabric>) -> Box<dyn Fabric> {
    Box::new(Hiccup { inner, has_broken: Rc::default() })
}

impl Fabric for Hiccup<Box<dyn Fabric>> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            if self.has_broken.get() {
                sleep(OUTAGE).await;
            }
            let inner = self.inner.connect().await?;
            Ok(Rc::new(Hiccup { inner, has_broken: self.has_broken.clone() }) as _)
        })
    }
}

impl Session for Hiccup<Rc<dyn Session>> {
    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        if !batch.labels().contains(&"vacate") || self.has_broken.replace(true) {
            return self.inner.post(queue, batch);
        }
        Box::pin(async {
            sleep(SLOW_CLOSE).await;
            Err(InDoubt("a hiccup".into()))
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
