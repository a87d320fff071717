//! The verbs over TCP, for machines without an RDMA NIC. This is the client's end.
//!
//! Each queue of a session has a socket, and a task that moves its bytes. Posting only queues a
//! work list and wakes that task, so all work lists of one executor turn leave in one system call.

mod channel;
mod channel_dial;
pub mod channel_wire;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod pipeline;
mod pump;
mod revocations;
mod silence;
pub mod vectored;
pub mod wire;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::task::{AbortHandle, spawn_local};

use crate::channel::ChannelOpener;
use crate::handshake::{Purpose, SessionId};
use crate::{
    ConnectError, Dialer, Fabric, InDoubt, KeepAliveToken, Keyring, Pending, Queue, Replies,
    ServerHello, Session, WorkList,
};
use channel::{Channels, Opener};
use pipeline::Pipeline;

/// The way to one memory node over TCP. It must be used inside a [`tokio::task::LocalSet`].
#[derive(Debug)]
pub struct TcpFabric(Rc<Dialer>);

impl TcpFabric {
    /// For the node at `host:port`. Nothing is sent yet.
    pub fn new(address: String, keyring: impl Into<Keyring>) -> Self {
        Self(Rc::new(Dialer::new(address, keyring)))
    }
}

impl Fabric for TcpFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            let id = self.0.next_session();
            let (stream, server_hello, token) = self.0.dial(Purpose::TcpControl, id).await?;
            let channels =
                Arc::new(Channels::new(stream.peer_addr()?, self.0.keyring().clone(), id));
            let (pipelines, pumps, ended) = Default::default();
            let shared =
                Rc::new(Shared { pipelines, token: Cell::new(token), pumps, ended, channels });
            shared.spawn_pump(Queue::Control, async { Ok(stream) });
            let (ack, has_data_socket, revocations_sent) = Default::default();
            let dialer = self.0.clone();
            Ok(Rc::new(TcpSession {
                dialer,
                id,
                server_hello,
                ack,
                has_data_socket,
                revocations_sent,
                shared,
            }) as _)
        })
    }
}

struct TcpSession {
    dialer: Rc<Dialer>,
    id: SessionId,
    server_hello: ServerHello,
    ack: Cell<KeepAliveToken>,
    /// Many clients never touch a page's contents, so that socket is opened on first use.
    has_data_socket: Cell<bool>,
    revocations_sent: RefCell<[u64; 2]>,
    shared: Rc<Shared>,
}

/// What a session shares with the tasks of its sockets.
struct Shared {
    channels: Arc<Channels>,
    pipelines: [RefCell<Pipeline>; 2],
    token: Cell<KeepAliveToken>,
    pumps: RefCell<Vec<AbortHandle>>,
    ended: RefCell<Option<InDoubt>>,
}

impl Shared {
    fn spawn_pump(
        self: &Rc<Self>,
        queue: Queue,
        stream: impl Future<Output = Result<TcpStream, ConnectError>> + 'static,
    ) {
        let shared = self.clone();
        let task = spawn_local(async move {
            let why = match stream.await {
                Ok(stream) => {
                    pump::run(stream, &shared.pipelines[queue as usize], &shared.token).await
                }
                Err(error) => InDoubt(error.to_string()),
            };
            shared.end(why);
        });
        self.pumps.borrow_mut().push(task.abort_handle());
    }

    fn end(&self, why: InDoubt) {
        self.ended.borrow_mut().get_or_insert(why);
        self.channels.end();
        self.pumps.take().iter().for_each(AbortHandle::abort);
        for pipeline in &self.pipelines {
            pipeline.take();
        }
    }
}

impl Session for TcpSession {
    fn server_hello(&self) -> ServerHello {
        self.server_hello
    }

    fn post(&self, queue: Queue, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let shared = &*self.shared;
        let head = wire::request_head(&work, self.ack.get())
            .inspect_err(|fault| shared.end(InDoubt(format!("the client posted {fault}"))));
        let replies = head.ok().filter(|_| shared.ended.borrow().is_none()).map(|head| {
            if queue == Queue::Data && !self.has_data_socket.replace(true) {
                let (dialer, id) = (self.dialer.clone(), self.id);
                let stream = async move { Ok(dialer.dial(Purpose::TcpData, id).await?.0) };
                self.shared.spawn_pump(queue, stream);
            }
            let mut pipeline = shared.pipelines[queue as usize].borrow_mut();
            let sent = &mut self.revocations_sent.borrow_mut()[queue as usize];
            for channel in shared.channels.revocations.unsent(sent) {
                drop(pipeline.post(wire::revoke_request(channel), WorkList::new()));
            }
            pipeline.post(head, work)
        });
        Box::pin(async move {
            if let Some(replies) = replies
                && let Ok(replies) = replies.await
            {
                return Ok(replies);
            }
            Err(shared.ended.borrow().clone().expect("only an ended session drops a batch"))
        })
    }

    fn channels(&self) -> Option<Arc<dyn ChannelOpener>> {
        Some(Arc::new(Opener(self.shared.channels.clone())))
    }

    fn token(&self) -> KeepAliveToken {
        self.shared.token.get()
    }

    fn ack(&self, token: KeepAliveToken) {
        self.ack.set(self.ack.get().max(token));
    }

    fn end(&self) {
        self.shared.end(InDoubt("the client ended the session".into()));
    }
}

impl Drop for TcpSession {
    fn drop(&mut self) {
        self.end();
    }
}
