//! A socket that outlives its connection, so that a process that is out of files can dial again.
//!
//! If a broken session gave its descriptor back, any other thread could take that descriptor
//! before the node returns. The client could then not resume, and would lose its lease to a mere
//! outage. Linux lets a TCP socket be disconnected and connected again, so the descriptor never has
//! to be free.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustix::io::Errno;
use rustix::net::{connect, connect_unspec};
use tokio::net::TcpStream;

use crate::event_loop::Watched;

/// The socket of a dialer's last connection once that has ended, and the address that it reached.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spare(Arc<Mutex<Option<(std::net::TcpStream, SocketAddr)>>>);

impl Spare {
    /// Takes charge of a new connection to `peer`, whose socket becomes the next spare.
    pub fn keep(&self, stream: TcpStream, peer: SocketAddr) -> KeptSocket {
        *self.lock() = None;
        KeptSocket { stream: Some(stream), peer, spare: self.clone() }
    }

    /// Whether there is a spare socket, and the process can have no other.
    pub fn is_needed(&self) -> bool {
        let copy = self.lock().as_ref().map(|(socket, _)| socket.as_fd().try_clone_to_owned());
        copy.is_some_and(|copy| copy.is_err())
    }

    /// Connects the spare socket to its old peer. That needs no name lookup, which would need files.
    pub async fn redial(&self) -> io::Result<KeptSocket> {
        let (socket, peer) = self.lock().take().ok_or(Errno::MFILE)?;
        let started = connect_unspec(&socket).and_then(|()| {
            // The error that ended the old connection must not be taken for the new one's.
            _ = socket.take_error();
            connect(&socket, &peer)
        });
        let stream = self.keep(TcpStream::from_std(socket)?, peer);
        started.or_else(|errno| if errno == Errno::INPROGRESS { Ok(()) } else { Err(errno) })?;
        stream.writable().await?;
        stream.take_error()?.map_or(Ok(stream), Err)
    }

    fn lock(&self) -> MutexGuard<'_, Option<(std::net::TcpStream, SocketAddr)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A connection to a node. Dropping it ends the connection, and leaves the socket with its
/// [`Dialer`](crate::Dialer).
pub struct KeptSocket {
    /// This is `None` only during the drop.
    stream: Option<TcpStream>,
    peer: SocketAddr,
    spare: Spare,
}

impl Deref for KeptSocket {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        self.stream.as_ref().expect("only the drop takes the stream")
    }
}

impl DerefMut for KeptSocket {
    fn deref_mut(&mut self) -> &mut TcpStream {
        self.stream.as_mut().expect("only the drop takes the stream")
    }
}

impl KeptSocket {
    /// Moves the connection from Tokio to the current event loop.
    pub(crate) fn watch(mut self) -> io::Result<Watched<BareSocket>> {
        Watched::new(self.take_bare().expect("only the drop takes the stream")?)
    }

    fn take_bare(&mut self) -> Option<io::Result<BareSocket>> {
        let (socket, peer) = (self.stream.take()?.into_std(), self.peer);
        Some(socket.map(|it| BareSocket { socket: Some(it), peer, spare: self.spare.clone() }))
    }
}

impl Drop for KeptSocket {
    fn drop(&mut self) {
        self.take_bare();
    }
}

/// A [`KeptSocket`] that Tokio does not watch.
pub(crate) struct BareSocket {
    /// This is `None` only during the drop.
    socket: Option<std::net::TcpStream>,
    peer: SocketAddr,
    spare: Spare,
}

impl AsFd for BareSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_ref().expect("only the drop takes the socket").as_fd()
    }
}

impl Drop for BareSocket {
    fn drop(&mut self) {
        let Some(socket) = self.socket.take() else { return };
        // A socket that reached itself must let go of the node's port at once.
        if socket.local_addr().is_ok_and(|local| local == self.peer) {
            _ = connect_unspec(&socket);
        }
        // This tells the node, although the socket stays open here and in any forked child.
        _ = socket.shutdown(Shutdown::Both);
        *self.spare.lock() = Some((socket, self.peer));
    }
}
