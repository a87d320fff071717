//! Links that make a close difficult.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelring::Options;
use keelring_verbs::{
    ConnectError, Fabric, InDoubt, KeepAliveToken, Pending, Queue, Replies, ServerHello, Session,
    WorkList,
};
use tokio::time::sleep;

/// Longer than a closing client waits for a silent server, as a close with many pages is.
const SLOW_CLOSE: Duration = Duration::from_millis(1_200);
const OUTAGE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub enum Trouble {
    /// The link breaks once, late in a close, and is soon back.
    Hiccup,
    /// Everything works, but each commit of a give is held up for this long.
    Crawl(Duration),
}

/// Wraps a fabric, and each of its sessions.
struct BadLink<T> {
    inner: T,
    trouble: Trouble,
    has_broken: Rc<Cell<bool>>,
}

pub fn options(trouble: Trouble) -> Options {
    let intercept =
        move |_, inner| Box::new(BadLink { inner, trouble, has_broken: Rc::default() }) as _;
    Options { intercept: Some(Arc::new(intercept)), ..Options::default() }
}

impl Fabric for BadLink<Box<dyn Fabric>> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            if self.has_broken.get() {
                sleep(OUTAGE).await;
            }
            let (inner, has_broken) = (self.inner.connect().await?, self.has_broken.clone());
            Ok(Rc::new(BadLink { inner, trouble: self.trouble, has_broken }) as _)
        })
    }
}

impl Session for BadLink<Rc<dyn Session>> {
    fn post(&self, queue: Queue, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let is_at = |step| work.labels().contains(&step);
        match self.trouble {
            Trouble::Hiccup if is_at("vacate") && !self.has_broken.replace(true) => {
                Box::pin(async {
                    sleep(SLOW_CLOSE).await;
                    Err(InDoubt("a hiccup".into()))
                })
            }
            Trouble::Crawl(delay) if is_at("give.commit") => Box::pin(async move {
                sleep(delay).await;
                self.inner.post(queue, work).await
            }),
            _ => self.inner.post(queue, work),
        }
    }

    fn server_hello(&self) -> ServerHello {
        self.inner.server_hello()
    }

    fn token(&self) -> KeepAliveToken {
        self.inner.token()
    }

    fn ack(&self, token: KeepAliveToken) {
        self.inner.ack(token);
    }

    fn end(&self) {
        self.inner.end();
    }
}
