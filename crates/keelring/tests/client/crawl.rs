//! A link on which everything works, but each commit of a give is held up.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelring::Options;
use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Pending, Queue, Replies, Session,
};

/// Wraps a fabric, and each of its sessions.
struct Crawl<T> {
    inner: T,
    delay: Duration,
}

pub fn options(delay: Duration) -> Options {
    let intercept = move |_, inner| Box::new(Crawl { inner, delay }) as _;
    Options { intercept: Some(Arc::new(intercept)), ..Options::default() }
}

impl Fabric for Crawl<Box<dyn Fabric>> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            Ok(Rc::new(Crawl { inner: self.inner.connect().await?, delay: self.delay }) as _)
        })
    }
}

impl Session for Crawl<Rc<dyn Session>> {
    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        if !batch.labels().contains(&"give.commit") {
            return self.inner.post(queue, batch);
        }
        Box::pin(async move {
            tokio::time::sleep(self.delay).await;
            self.inner.post(queue, batch).await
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
