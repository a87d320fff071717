//! Links that make a close difficult.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use keelring::Options;
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_verbs::event_loop::sleep;
use keelring_verbs::{ConnectError, InDoubt, Pending, Replies, Session, WorkList};

/// Longer than a closing client waits for a silent server, as a close with many pages is.
const SLOW_CLOSE: Duration = Duration::from_millis(1_200);
const QUEUEING: Duration = Duration::from_millis(200);
const OUTAGE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub enum Trouble {
    /// The link breaks once, late in a close, and is soon back.
    Hiccup,
    /// The link breaks in a close, and the client's own thread then gets no processor for a while.
    #[allow(dead_code, reason = "the tests of the logger do not use it")]
    LateHiccup,
    /// The CAS with which a close leaves the seat is executed, and then the link breaks.
    #[allow(dead_code, reason = "only the tests of the logger use it")]
    LastReplyLost,
    /// Every commit of 32 KiB or more waits in a queue, and the most bytes that one of them wrote are noted here.
    Queue(&'static AtomicUsize),
    /// Everything works, but each commit of a give is held up for this long.
    Crawl(Duration),
    /// The commits of seals wait while this is set.
    HeldSeals(&'static AtomicBool),
    /// The session with server 0 waits while this is set, but its channels work.
    HeldSession(&'static AtomicBool),
}

struct BadLink {
    server: usize,
    trouble: Trouble,
    has_broken: Cell<bool>,
}

pub fn options(trouble: Trouble) -> Options {
    let intercept = move |server, inner| {
        intercepted(inner, BadLink { server, trouble, has_broken: Cell::default() })
    };
    Options::default().with_intercept(Some(Arc::new(intercept)))
}

impl Interceptor for BadLink {
    type SessionState = ();

    fn before_connect(&self) -> Pending<'_, Result<(), ConnectError>> {
        Box::pin(async {
            if self.has_broken.get() {
                if matches!(self.trouble, Trouble::LateHiccup) {
                    std::thread::sleep(SLOW_CLOSE);
                }
                sleep(OUTAGE).await;
            }
            Ok(())
        })
    }

    fn post<'a>(
        &'a self,
        (): &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        let is_at = |step| work.labels().contains(&step);
        match self.trouble {
            Trouble::Hiccup if is_at("vacate") && !self.has_broken.replace(true) => {
                Box::pin(async {
                    sleep(SLOW_CLOSE).await;
                    Err(InDoubt("a hiccup".into()))
                })
            }
            Trouble::LateHiccup if is_at("vacate") && !self.has_broken.replace(true) => {
                Box::pin(async { Err(InDoubt("a hiccup".into())) })
            }
            // The first such step ends the ledger, and the second ends the lease.
            Trouble::LastReplyLost if is_at("vacate") && self.has_broken.replace(true) => {
                Box::pin(async {
                    inner.post(work).await?;
                    Err(InDoubt("the reply was lost".into()))
                })
            }
            Trouble::Queue(largest) if is_at("give.commit") || is_at("take.commit") => {
                largest.fetch_max(work.payload().len(), Relaxed);
                // A new client's first commits are small. If those waited, its link would pass for narrow.
                let is_queued = work.payload().len() >= 32 << 10;
                Box::pin(async move {
                    if is_queued {
                        sleep(QUEUEING).await;
                    }
                    inner.post(work).await
                })
            }
            Trouble::Crawl(delay) if is_at("give.commit") => Box::pin(async move {
                sleep(delay).await;
                inner.post(work).await
            }),
            Trouble::HeldSeals(is_held) if is_at("seal.commit") => {
                Box::pin(hold(is_held, inner, work))
            }
            Trouble::HeldSession(is_held) if self.server == 0 => {
                Box::pin(hold(is_held, inner, work))
            }
            _ => inner.post(work),
        }
    }
}

async fn hold(
    is_held: &AtomicBool,
    inner: &dyn Session,
    work: WorkList,
) -> Result<Replies, InDoubt> {
    while is_held.load(Relaxed) {
        sleep(Duration::from_millis(5)).await;
    }
    inner.post(work).await
}
