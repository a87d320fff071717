//! A client's session, and the one task that drives it.
//!
//! # A node whose process has stopped
//!
//! The node's CPU ends overdue sessions, but its device executes verbs without it. If both went
//! their own ways, one client could reclaim another's seat while that one's queue pair still took
//! WRITEs. So with the keep-alive on, the node answers an ack only after it has ended every overdue
//! session, and a client posts verbs only for [`ACK_VALIDITY`] after sending an ack that was
//! answered. A seat is reclaimed a whole lease after its last renewal, which is more than
//! [`keelring_verbs::KEEP_ALIVE`] and [`ACK_VALIDITY`] together: the old holder's session is gone
//! before the reclaimer's CAS can leave. To its clients, a stopped node is then simply unreachable.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::tcp::wire::check;
use keelring_verbs::{
    InDoubt, KeepAliveToken, Pending, Queue, Replies, SILENCE_MAX, ServerHello, Session, WorkList,
    keep_alive,
};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout_at};

use super::requester::Requester;
use super::wire::Window;
use crate::Error;

/// How long an answered ack lets a client post. With the validity window on top, a stopped node's
/// pages are refused within a second.
const ACK_VALIDITY: Duration = Duration::from_millis(400);

/// How often the node is asked for a token, and the queues for progress.
const TICK: Duration = Duration::from_millis(100);

pub struct RdmaSession {
    server_hello: ServerHello,
    shared: Rc<Shared>,
    task: AbortHandle,
}

struct Shared {
    /// The queue pairs, or why they are gone.
    requester: RefCell<Result<Requester, InDoubt>>,
    token: Cell<KeepAliveToken>,
    ack: Cell<KeepAliveToken>,
    ack_changed: Notify,
    /// On [`keep_alive::now`], which counts suspended time.
    confirmed_until: Cell<u64>,
    /// For each queue, the ticks for which it has had verbs outstanding and no progress.
    silent_ticks: [Cell<u32>; 2],
}

impl RdmaSession {
    /// Takes over queue pairs that are connected, and the stream over which that was done.
    pub fn start(
        requester: Requester,
        mut stream: TcpStream,
        server_hello: ServerHello,
        token: KeepAliveToken,
    ) -> io::Result<Self> {
        let events = requester.events()?;
        let shared = Rc::new(Shared {
            requester: RefCell::new(Ok(requester)),
            token: Cell::new(token),
            ack: Cell::default(),
            ack_changed: Notify::new(),
            confirmed_until: Cell::new(if server_hello.keep_alive { 0 } else { u64::MAX }),
            silent_ticks: Default::default(),
        });
        let driven = shared.clone();
        let task = spawn_local(async move {
            let Err(why) = tokio::select! {
                why = driven.follow_completions(events) => why,
                why = driven.follow_node(&mut stream, server_hello.keep_alive) => why.map_err(hung_up),
                why = driven.watch_silence() => why,
            };
            driven.end(why);
        });
        Ok(Self { server_hello, shared, task: task.abort_handle() })
    }

    /// Chooses the memory that later verbs go to.
    pub fn aim(&self, window: Window) {
        if let Ok(requester) = &mut *self.shared.requester.borrow_mut() {
            requester.window = window;
        }
    }

    fn end_because(&self, why: InDoubt) {
        self.shared.end(why);
        self.task.abort();
    }
}

impl Shared {
    /// Runs `action` on the queue pairs, unless the session has ended.
    fn with<T>(
        &self,
        action: impl FnOnce(&mut Requester) -> Result<T, Error>,
    ) -> Result<T, InDoubt> {
        let mut requester = self.requester.borrow_mut();
        let requester = requester.as_mut().map_err(|why| why.clone())?;
        action(requester).map_err(|error| InDoubt(error.to_string()))
    }

    /// Posts what is queued, if the node has vouched for it.
    fn post(&self) -> Result<(), InDoubt> {
        let confirmed = keep_alive::now() < self.confirmed_until.get();
        if confirmed { self.with(Requester::post) } else { Ok(()) }
    }

    /// Retires what has completed, and posts into the room that this makes.
    fn advance(&self) -> Result<(), InDoubt> {
        let progressed = self.with(Requester::collect)?;
        for (ticks, _) in self.silent_ticks.iter().zip(progressed).filter(|(_, moved)| *moved) {
            ticks.set(0);
        }
        self.post()
    }

    async fn follow_completions(&self, events: AsyncFd<OwnedFd>) -> Result<Infallible, InDoubt> {
        loop {
            events.readable().await.map_err(|error| InDoubt(error.to_string()))?.clear_ready();
            self.advance()?;
        }
    }

    /// Exchanges acks for tokens. Without the keep-alive the node says nothing more, and need not
    /// even run; the stream then only tells that it has exited.
    async fn follow_node(
        &self,
        stream: &mut TcpStream,
        keep_alive: bool,
    ) -> io::Result<Infallible> {
        if !keep_alive {
            stream.read_u8().await?;
            return Err(io::ErrorKind::InvalidData.into());
        }
        loop {
            let (asked, next) = (keep_alive::now(), Instant::now() + TICK);
            stream.write_u64_le(self.ack.get().0).await?;
            self.token.set(KeepAliveToken(stream.read_u64_le().await?));
            self.confirmed_until.set(asked + ACK_VALIDITY.as_nanos() as u64);
            self.post().map_err(|why| io::Error::other(why.0))?;
            let _ = timeout_at(next, self.ack_changed.notified()).await;
        }
    }

    /// Devices round their retry timers up, some by a lot, and verbs that wait for the node to
    /// vouch have no timer at all. Counting ticks leaves out time in which this process stood still.
    async fn watch_silence(&self) -> Result<Infallible, InDoubt> {
        loop {
            sleep(TICK).await;
            self.advance()?;
            let busy = self.with(|requester| Ok(requester.busy()))?;
            for (ticks, busy) in self.silent_ticks.iter().zip(busy) {
                ticks.set(if busy { ticks.get() + 1 } else { 0 });
                if TICK * ticks.get() > SILENCE_MAX {
                    return Err(InDoubt(format!("no answer within {SILENCE_MAX:?}")));
                }
            }
        }
    }

    /// Destroys the queue pairs, which fails every outstanding work list. The first reason stays.
    fn end(&self, why: InDoubt) {
        let mut requester = self.requester.borrow_mut();
        if requester.is_ok() {
            *requester = Err(why);
        }
    }
}

fn hung_up(error: io::Error) -> InDoubt {
    InDoubt(match error.kind() {
        io::ErrorKind::UnexpectedEof => "the memory node hung up".into(),
        _ => error.to_string(),
    })
}

impl Session for RdmaSession {
    fn server_hello(&self) -> ServerHello {
        self.server_hello
    }

    fn post(&self, queue: Queue, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        // The device would refuse a bad verb too, but only after running those before it.
        let replies = check(&work, self.server_hello.region_len)
            .map_err(|fault| InDoubt(format!("the client posted {fault}")))
            .and_then(|()| self.shared.with(|requester| Ok(requester.push(queue, &work))))
            .and_then(|replies| self.shared.post().map(|()| replies))
            .inspect_err(|why| self.end_because(why.clone()));
        Box::pin(async move {
            replies?.await.map_err(|_| {
                self.shared.with(|_| Ok(())).expect_err("only an ended session drops a batch")
            })
        })
    }

    fn token(&self) -> KeepAliveToken {
        self.shared.token.get()
    }

    fn ack(&self, token: KeepAliveToken) {
        if token > self.shared.ack.get() {
            self.shared.ack.set(token);
            self.shared.ack_changed.notify_one();
        }
    }

    fn end(&self) {
        self.end_because(InDoubt("the client ended the session".into()));
    }
}

impl Drop for RdmaSession {
    fn drop(&mut self) {
        self.end();
    }
}
