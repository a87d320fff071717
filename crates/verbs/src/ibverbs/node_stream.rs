//! The client's end of a session's TCP stream: pings, and requests about the node's queue pairs.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::Errno;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use zerocopy::IntoBytes;

use super::error::Error;
use super::gate::Gate;
use super::wire::{Endpoint, Message, MessageKind, receive};
use crate::KeptSocket;
use crate::{KeepAliveToken, keep_alive};

const PING_PERIOD: Duration = Duration::from_millis(100);

/// A message for the node, and where the answer to an `Open` should go.
type Question = (Message, Option<oneshot::Sender<Message>>);

/// Lets any thread ask the node for queue pairs.
#[derive(Debug)]
pub(super) struct NodeHandle {
    pub gate: Gate,
    requests: mpsc::UnboundedSender<Question>,
    pairs_opened: AtomicU32,
}

impl NodeHandle {
    /// Asks the node to connect a queue pair to ours, which lasts until the session ends. Gives
    /// the queue pair's number within the session, and the node's answer.
    pub fn request_pair(&self, ours: Endpoint) -> (u32, oneshot::Receiver<Message>) {
        let number = self.pairs_opened.fetch_add(1, Relaxed);
        let (sender, answer) = oneshot::channel();
        let message = Message { endpoint: ours, ..Message::new(MessageKind::Open, number, 0) };
        _ = self.requests.send((message, Some(sender)));
        (number, answer)
    }

    /// Asks for a queue pair that lasts until the result is dropped, and blocks until the node has
    /// answered. Gives the node's endpoint too.
    pub fn open_pair(self: &Arc<Self>, ours: Endpoint) -> Result<(RemotePair, Endpoint), Error> {
        let (number, answer) = self.request_pair(ours);
        let theirs = endpoint_in(answer.blocking_recv().ok())?;
        Ok((RemotePair { node: self.clone(), number, may_be_writing: false }, theirs))
    }

    fn send(&self, kind: MessageKind, number: u32, value: u64) {
        // If the session has ended, the node revokes all of its queue pairs anyway.
        _ = self.requests.send((Message::new(kind, number, value), None));
    }
}

/// The node's endpoint, from its answer to [`NodeHandle::request_pair`].
pub(super) fn endpoint_in(answer: Option<Message>) -> Result<Endpoint, Error> {
    let answer = answer.ok_or_else(|| Error::Connection("the memory node hung up".into()))?;
    let code = answer.value.get() as i32;
    let why = match answer.kind {
        MessageKind::Opened => return Ok(answer.endpoint),
        _ if code == 0 => return Err(Error::MixedLinks),
        _ if code == Errno::TIMEDOUT.raw_os_error() => {
            "it finds no way to this machine's RDMA address; check `device` and `gid_index` in the \
             pool file's [rdma] table"
                .into()
        }
        _ => io::Error::from_raw_os_error(code).to_string(),
    };
    Err(Error::Connection(format!("the memory node cannot connect a queue pair: {why}")))
}

/// The node's end of one connection. Dropping this tells the node to revoke that end.
#[derive(Debug)]
pub(super) struct RemotePair {
    node: Arc<NodeHandle>,
    number: u32,
    /// Whether a WRITE may still be on its way. If so, the drop closes the session's gate until the
    /// node has confirmed the revocation.
    pub may_be_writing: bool,
}

impl Drop for RemotePair {
    fn drop(&mut self) {
        if self.may_be_writing {
            self.node.gate.begin_revocation();
        }
        self.node.send(
            if self.may_be_writing { MessageKind::Revoke } else { MessageKind::Close },
            self.number,
            0,
        );
    }
}

/// What the session's thread knows of the node.
pub(super) struct NodeStream {
    pub handle: Arc<NodeHandle>,
    pub token: Cell<KeepAliveToken>,
    /// Whether the session is still being opened, so that its owner cannot post yet.
    pub is_waiting: Cell<bool>,
    keep_alive: bool,
    ack: Cell<KeepAliveToken>,
    ack_is_due: Notify,
    hurried_at: Cell<Option<Instant>>,
    /// When the ping that has not been answered yet was sent, on the clock of [`keep_alive::now`].
    pinged_at: Cell<Option<u64>>,
    ponged: Notify,
    opening: RefCell<HashMap<u32, oneshot::Sender<Message>>>,
}

/// The stream, and the requests that are to be written to it.
pub(super) struct Socket {
    stream: KeptSocket,
    requests: mpsc::UnboundedReceiver<Question>,
}

impl NodeStream {
    pub fn new(stream: KeptSocket, keep_alive: bool, token: KeepAliveToken) -> (Self, Socket) {
        let (sender, requests) = mpsc::unbounded_channel();
        let handle =
            NodeHandle { gate: Gate::new(keep_alive), requests: sender, pairs_opened: 0.into() };
        let node = Self {
            handle: Arc::new(handle),
            token: Cell::new(token),
            is_waiting: Cell::new(true),
            keep_alive,
            ack: Cell::default(),
            ack_is_due: Notify::new(),
            hurried_at: Cell::new(None),
            pinged_at: Cell::new(None),
            ponged: Notify::new(),
            opening: RefCell::default(),
        };
        (node, Socket { stream, requests })
    }

    /// Talks to the node until the stream fails. `on_answer` is called whenever the gate may have
    /// opened.
    pub async fn run(&self, mut socket: Socket, on_answer: impl Fn()) -> io::Result<Infallible> {
        let (reader, writer) = socket.stream.split();
        tokio::select! {
            failure = self.read(reader, on_answer) => failure,
            failure = self.write(writer, &mut socket.requests) => failure,
            never = self.ping() => Ok(never),
        }
    }

    /// Sends the ack at once, unless another went at once a moment ago. Then the next ping takes
    /// it, so that a client that commits all the time does not ping all the time.
    pub fn ack(&self, token: KeepAliveToken) {
        if token > self.ack.get() {
            self.ack.set(token);
            if self.hurried_at.get().is_none_or(|at| at.elapsed() >= PING_PERIOD) {
                self.hurried_at.set(Some(Instant::now()));
                self.ack_is_due.notify_one();
            }
        }
    }

    /// Closes the gate for good, and fails those who wait for an answer.
    pub fn end(&self) {
        self.handle.gate.end();
        self.opening.take();
    }

    /// Without the keep-alive, the pings stop once the session has been let in. The node need not
    /// run after that, and the stream only tells when the node has exited.
    async fn ping(&self) -> Infallible {
        while self.keep_alive || self.is_waiting.get() {
            let next = Instant::now() + PING_PERIOD;
            self.pinged_at.set(Some(keep_alive::now()));
            self.handle.send(MessageKind::Ping, 0, self.ack.get().0);
            self.ponged.notified().await;
            _ = timeout_at(next, self.ack_is_due.notified()).await;
        }
        std::future::pending().await
    }

    async fn write(
        &self,
        mut writer: WriteHalf<'_>,
        requests: &mut mpsc::UnboundedReceiver<Question>,
    ) -> io::Result<Infallible> {
        loop {
            let (message, answer) = requests.recv().await.expect("we hold a sender ourselves");
            self.opening.borrow_mut().extend(answer.map(|answer| (message.number.get(), answer)));
            writer.write_all(message.as_bytes()).await?;
        }
    }

    async fn read(&self, reader: ReadHalf<'_>, on_answer: impl Fn()) -> io::Result<Infallible> {
        let unasked = || io::Error::other("the memory node answered what was not asked");
        let (mut reader, gate) = (BufReader::with_capacity(512, reader), &self.handle.gate);
        loop {
            let message: Message = receive(&mut reader).await?;
            match message.kind {
                MessageKind::Pong => {
                    gate.vouch(self.pinged_at.take().ok_or_else(unasked)?);
                    self.token.set(KeepAliveToken(message.value.get()));
                    // Such a session is harmless, and must outlast the node's queue.
                    if self.is_waiting.get() {
                        self.ack.set(self.token.get());
                    }
                    self.ponged.notify_one();
                }
                MessageKind::Opened | MessageKind::Refused => {
                    let asker = self.opening.borrow_mut().remove(&message.number.get());
                    _ = asker.ok_or_else(unasked)?.send(message);
                }
                MessageKind::Revoked if gate.is_revoking() => gate.finish_revocation(),
                _ => return Err(unasked()),
            }
            on_answer();
        }
    }
}
