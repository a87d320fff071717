//! A connection on which only the client speaks, and whose orderly end says that the client has ended.
//!
//! When a process dies, its kernel closes its sockets. That sends a FIN, unless a socket has unread bytes. So the warden
//! sends nothing here after the handshake, and a client that goes on living ends such a connection only by a reset.

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use rustix::net::{RecvFlags, connect_unspec, recv, shutdown};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Line, Served, framed};
use crate::event_loop::{Watched, sleep, with_tokio};
use crate::handshake::dial::probe_when_idle;
use crate::handshake::kept_socket::BareSocket;
use crate::handshake::segments;
use crate::link::Link;
use crate::{ConnectError, Keyring, Level, planted};

/// TCP repeats a lost packet less and less often, so a new connection gets through a cut that has healed sooner.
/// Only a running client can make one, so the kernel gets no such limit. With `TCP_USER_TIMEOUT`, one lost probe would end the connection.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);

/// From this level on, a client [signs](segments) these connections.
const SIGNED_SINCE: Level = Level(14);

/// How often the warden looks whether the key of an idle connection has been retired.
const KEY_CHECK_PERIOD: Duration = Duration::from_secs(2);

/// The client's end. Dropping it resets the connection.
pub struct OneWay {
    socket: Watched<BareSocket>,
    ends: [SocketAddr; 2],
    link: Link,
    /// When we last sent a message with no earlier one unacknowledged.
    waiting_since: Cell<Instant>,
    has_failed: Cell<bool>,
    is_finished: Cell<bool>,
    has_sent: Notify,
}

/// What the warden's end has found.
pub enum Received {
    /// A message.
    Message(Vec<u8>),
    /// The other end has closed the connection in order.
    Fin,
}

fn canonical(ends: [SocketAddr; 2]) -> [SocketAddr; 2] {
    ends.map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()))
}

impl Line {
    /// A line to the warden at `host:port`, for [`open_one_way`](Self::open_one_way).
    pub fn for_one_way(address: String, keyring: Keyring) -> Line {
        let line = Line::new(address, keyring);
        Line { dialer: line.dialer.signing(), ..line }
    }

    /// Makes a connection of that kind. This must be called inside an event loop.
    ///
    /// # Errors
    ///
    /// Fails if no warden with one of our keys answers.
    pub async fn open_one_way(&self) -> Result<OneWay, ConnectError> {
        let opening = async {
            let (stream, link) = self.connect().await?;
            let ends = canonical([stream.local_addr()?, stream.peer_addr()?]);
            let (socket, waiting_since) = (stream.watch()?, Instant::now().into());
            let (has_failed, is_finished, has_sent) = Default::default();
            Ok(OneWay { socket, ends, link, waiting_since, has_failed, is_finished, has_sent })
        };
        with_tokio(opening).await
    }
}

impl OneWay {
    /// Our address and the warden's.
    pub fn ends(&self) -> [SocketAddr; 2] {
        self.ends
    }

    /// The socket, which a forked child should close. Its copy would hold the FIN back.
    pub fn descriptor(&self) -> RawFd {
        self.socket.as_fd().as_raw_fd()
    }

    /// Sends a short message without waiting. If the socket has no room for it, or the earlier ones are stuck, the
    /// connection is broken.
    pub fn send(&self, bytes: &[u8]) {
        let is_whole = |message: Vec<u8>| {
            self.link
                .send(&self.socket, &[IoSlice::new(&message)])
                .is_ok_and(|len| len == message.len())
        };
        if self.has_failed.get() || self.is_stuck() || !framed(bytes).is_ok_and(is_whole) {
            self.has_failed.set(true);
        }
        self.has_sent.notify_one();
    }

    fn is_stuck(&self) -> bool {
        let Some(silence) = segments::unacknowledged(&self.socket) else {
            self.waiting_since.set(Instant::now());
            return false;
        };
        silence.min(self.waiting_since.get().elapsed()) >= UNACKNOWLEDGED_MAX
    }

    /// Waits until the connection is broken.
    pub async fn broken(&self) {
        let read = || recv(&self.socket, &mut [0; 1], RecvFlags::empty()).map(|(len, _)| (len, 1));
        // Unacknowledged bytes suspend the idle probes, so the last message needs watching too.
        while !self.has_failed.get() && !self.is_stuck() {
            let is_waiting = segments::unacknowledged(&self.socket).is_some();
            let tick = pin!(async {
                if is_waiting { sleep(UNACKNOWLEDGED_MAX / 3).await } else { pending().await }
            });
            let ended = poll_fn(|cx| self.socket.poll_read_with(cx, read));
            if let Either::Left(_) =
                select(ended, select(pin!(self.has_sent.notified()), tick)).await
            {
                return;
            }
        }
    }

    /// Closes the connection in order, as the end of the process would.
    pub fn finish(&self) {
        self.is_finished.set(true);
        _ = shutdown(&self.socket, rustix::net::Shutdown::Write);
    }
}

impl Drop for OneWay {
    fn drop(&mut self) {
        if !self.is_finished.get() && !planted!("living-client-sends-a-fin") {
            _ = connect_unspec(&self.socket);
        }
    }
}

impl Served {
    /// Makes this a connection of that kind. Says whether it has the addresses that the client sees, and the segments that
    /// the client has asked for. If not, it passes a relay or a NAT, whose FIN says nothing about the client.
    ///
    /// # Errors
    ///
    /// Fails if the connection is broken.
    pub fn become_one_way(&self, ends: [SocketAddr; 2]) -> io::Result<bool> {
        probe_when_idle(&self.stream)?;
        let is_own = self.terms.level < SIGNED_SINCE || segments::is_signed(&self.stream);
        Ok(is_own && canonical([self.stream.peer_addr()?, self.stream.local_addr()?]) == ends)
    }

    /// Waits for the client's next message, for any time.
    ///
    /// If its key is retired, or `should_redial` says so, we close our half. A running client then connects again with the
    /// keys that it has now. A paused one stays connected, and so stays known.
    ///
    /// # Errors
    ///
    /// Fails as [`request`](Self::request) does.
    pub async fn receive(&mut self, should_redial: impl Fn() -> bool) -> io::Result<Received> {
        while !self.terms.link.has_unread() {
            let peeked = timeout(KEY_CHECK_PERIOD, self.stream.peek(&mut [0])).await;
            match peeked {
                Ok(Ok(0)) => return self.check_key().map(|()| Received::Fin),
                Ok(Ok(_)) => break,
                Ok(Err(error)) => return Err(error),
                Err(_) if self.check_key().is_err() || should_redial() => {
                    _ = shutdown(&self.stream, rustix::net::Shutdown::Write)
                }
                Err(_) => {}
            }
        }
        self.request().await.map(Received::Message)
    }
}
