//! The verbs over TCP, for machines without an RDMA NIC. This is the client's end.
//!
//! A session has a socket, and a task that moves its bytes. Posting only queues a work list and
//! wakes that task, so all work lists of one executor turn leave in one system call. Each of the
//! session's channels is a further socket, which no task watches.

mod channel;
mod channel_dial;
pub mod channel_wire;
mod fault;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod pacing;
mod pipeline;
mod pump;
mod revocations;
mod silence;
pub mod vectored;
pub mod wire;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use futures_util::future::{AbortHandle, abortable};

use crate::channel::ChannelOpener;
use crate::event_loop::{spawn, with_tokio};
use crate::handshake::Purpose;
use crate::{
    ConnectError, Dialed, Dialer, Fabric, InDoubt, KeepAliveToken, Keyring, Pending, Replies,
    ServerHello, Session, WorkList,
};
use channel::{Opener, SessionChannels};
pub use fault::WireFault;
pub use pacing::unpace_loopback;
use pipeline::Outstanding;
use silence::SilenceTimer;

/// The way to one memory node over TCP. It must be used inside an [`EventLoop`](crate::event_loop::EventLoop).
pub struct TcpFabric(Dialer);

impl TcpFabric {
    /// For the node at `host:port`. Nothing is sent yet.
    pub fn new(address: String, keyring: impl Into<Keyring>) -> Self {
        Self(Dialer::new(address, keyring))
    }

    /// See [`Dialer::for_server`].
    #[must_use]
    pub fn for_server(self, number: usize) -> Self {
        Self(self.0.for_server(number))
    }

    /// See [`Dialer::on_machine`].
    #[must_use]
    pub fn on_machine(self, machine: u32) -> Self {
        Self(self.0.on_machine(machine))
    }
}

impl Fabric for TcpFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            let began = Instant::now();
            let Dialed { stream, session: id, server_hello, token, link } =
                with_tokio(self.0.dial(Purpose::TcpControl, self.0.next_session())).await?;
            let channels = Arc::new(SessionChannels::new(
                self.0.server_name(&stream)?,
                self.0.keyring().clone(),
                id,
            ));
            let (pipeline, ended) = Default::default();
            let shared =
                Rc::new(TcpSessionCore { channels, pipeline, token: Cell::new(token), ended });
            let silence = SilenceTimer::new(stream.peer_addr()?, began.elapsed());
            let peer = stream.peer_addr()?.ip();
            let in_the_clear = (!link.is_tls()).then(|| (self.0.keyring().clone(), peer));
            let (pumped, stream) = (shared.clone(), stream.watch()?);
            let (task, pump) = abortable(async move {
                pumped.end(pump::run(stream, link, silence, &pumped.pipeline, &pumped.token).await);
            });
            spawn(task);
            let (ack, revocations_sent) = Default::default();
            Ok(Rc::new(TcpSession {
                server_hello,
                ack,
                revocations_sent,
                in_the_clear,
                shared,
                pump,
            }) as _)
        })
    }

    fn is_answered(&self) -> bool {
        self.0.is_answered()
    }
}

struct TcpSession {
    server_hello: ServerHello,
    ack: Cell<KeepAliveToken>,
    revocations_sent: RefCell<u64>,
    /// For a session without TLS: our keys, which may come to demand that, and the node's address.
    in_the_clear: Option<(Keyring, IpAddr)>,
    shared: Rc<TcpSessionCore>,
    pump: AbortHandle,
}

/// What a session shares with the task of its socket.
struct TcpSessionCore {
    channels: Arc<SessionChannels>,
    pipeline: RefCell<Outstanding>,
    token: Cell<KeepAliveToken>,
    ended: RefCell<Option<InDoubt>>,
}

impl TcpSessionCore {
    fn end(&self, why: InDoubt) {
        self.ended.borrow_mut().get_or_insert(why);
        self.channels.end();
        self.pipeline.borrow_mut().end();
    }
}

/// The result of a work list that has been posted.
struct Answer<'a> {
    shared: &'a TcpSessionCore,
    key: usize,
}

impl Future for Answer<'_> {
    type Output = Result<Replies, InDoubt>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        match self.shared.pipeline.borrow_mut().take(self.key, cx.waker()) {
            Some(replies) => Poll::Ready(Ok(replies)),
            None => self
                .shared
                .ended
                .borrow()
                .clone()
                .map_or(Poll::Pending, |why| Poll::Ready(Err(why))),
        }
    }
}

impl Drop for Answer<'_> {
    fn drop(&mut self) {
        self.shared.pipeline.borrow_mut().forget(self.key);
    }
}

impl TcpSession {
    fn end_because(&self, why: String) {
        self.shared.end(InDoubt(why));
        self.pump.abort();
    }
}

impl Session for TcpSession {
    fn server_hello(&self) -> ServerHello {
        self.server_hello
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let shared = &*self.shared;
        if let Err(fault) = wire::check_size(&work) {
            self.end_because(format!("the client posted {fault}"));
        }
        if self.in_the_clear.as_ref().is_some_and(|(keyring, peer)| keyring.wants_tls(*peer)) {
            self.end_because("the pool file now demands TLS".into());
        }
        if let Some(why) = shared.ended.borrow().clone() {
            return Box::pin(async { Err(why) });
        }
        let mut pipeline = shared.pipeline.borrow_mut();
        for channel in shared.channels.revocations.unsent(&mut self.revocations_sent.borrow_mut()) {
            pipeline.tell(wire::revoke_request(channel));
        }
        Box::pin(Answer { shared, key: pipeline.post(work, self.ack.get()) })
    }

    fn channels(&self) -> Option<Arc<dyn ChannelOpener>> {
        Some(Arc::new(Opener(self.shared.channels.clone())))
    }

    fn has_heard_goodbye(&self) -> bool {
        self.shared.pipeline.borrow().has_heard_goodbye
    }

    fn is_node_behind(&self) -> bool {
        self.shared.pipeline.borrow().is_node_behind
    }

    fn complaint(&self) -> Option<crate::Complaint> {
        self.shared.pipeline.borrow().complaint
    }

    fn is_sparse(&self) -> bool {
        true
    }

    fn token(&self) -> KeepAliveToken {
        self.shared.token.get()
    }

    fn ack(&self, token: KeepAliveToken) {
        self.ack.set(self.ack.get().max(token));
    }

    fn guess(&self, guess: KeepAliveToken) {
        if self.shared.ended.borrow().is_none() {
            self.shared.pipeline.borrow_mut().tell(wire::guess_request(guess));
        }
    }

    fn end(&self) {
        self.end_because("the client ended the session".into());
    }
}

impl Drop for TcpSession {
    fn drop(&mut self) {
        self.end();
    }
}
