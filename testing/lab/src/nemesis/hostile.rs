//! Peers that lack the pool's key, and attack a memory node's port.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::net::{AddressFamily, SocketFlags, SocketType, connect, socket_with, sockopt};

use crate::workload::Kind;

/// An attack makes up to [`DIALS_PER_ROUND`] connections in each round: about 10,000 a second.
const ROUND: Duration = Duration::from_millis(10);
const DIALS_PER_ROUND: usize = 100;

/// An attack that goes on until it is finished or dropped.
pub(super) struct Attack {
    stop: Sender<()>,
    thread: JoinHandle<u64>,
}

impl Attack {
    /// Keeps up to `connections` open to a node, in the manner of one of the hostile kinds.
    pub(super) fn start(kind: Kind, node: SocketAddr, connections: usize) -> Self {
        let (stop, stopped) = channel();
        let thread = std::thread::spawn(move || {
            let (mut open, mut dials) = (VecDeque::new(), 0);
            let noise: Vec<u8> =
                std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 16).collect();
            while stopped.recv_timeout(ROUND) == Err(RecvTimeoutError::Timeout) {
                match kind {
                    Kind::Flood => {
                        let surplus = (open.len() + DIALS_PER_ROUND).saturating_sub(connections);
                        open.drain(..surplus.min(open.len()));
                    }
                    Kind::Garbage => open.retain(|peer| send_some(peer, &noise)),
                    _ => open.retain(is_open),
                }
                let (before, wanted) = (open.len(), DIALS_PER_ROUND.min(connections - open.len()));
                open.extend((0..wanted).filter_map(|_| dial(node).ok()));
                dials += (open.len() - before) as u64;
            }
            dials
        });
        Self { stop, thread }
    }

    /// Closes every connection, and says how many were begun.
    pub(super) fn finish(self) -> u64 {
        drop(self.stop);
        self.thread.join().expect("an attack does not panic")
    }
}

/// Begins a connection without waiting for it. Closing it resets it, which frees its port at once.
fn dial(node: SocketAddr) -> rustix::io::Result<TcpStream> {
    let family = if node.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    match connect(&socket, &node) {
        Ok(()) | Err(rustix::io::Errno::INPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error),
    }
}

/// Sends a random piece of `noise`, of 1 byte to 32 KiB. Says whether the connection still stands.
fn send_some(mut peer: &TcpStream, noise: &[u8]) -> bool {
    let piece = &noise[fastrand::usize(..noise.len() / 2)..][..1 << fastrand::u32(..16)];
    peer.write(piece).map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |_| true)
}

fn is_open(mut peer: &TcpStream) -> bool {
    peer.read(&mut [0; 256])
        .map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |len| len > 0)
}
