//! Accepts connections, and lets through those that prove a key.
//!
//! A peer without the key must not keep a client out, however fast it connects. A client's first
//! packet shows that it has the key, and moves its handshake to a table that such a peer cannot
//! enter. Until that packet comes, the connection waits in a table in which a flood displaces its
//! own connections first. Together the two tables hold at most a quarter of the node's files.

use std::cell::RefCell;
use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use keelring_verbs::handshake::{Hello, Opening, Proof, Purpose};
use keelring_verbs::{Keyring, NodeReport, SILENCE_MAX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{sleep, timeout};

use crate::admission::credentials::Credentials;
use crate::admission::pending::{HandshakeTable, Network};
use crate::admission::shortage::Shortage;
use crate::{Credential, Error, Region, retry_while};

/// A whole fleet may connect at once. The kernel cuts this down to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// The most handshakes in each of the two tables.
const PENDING_MAX: u64 = 4096;

/// How long a peer may take over each of its two messages.
const MESSAGE_TIME_MAX: Duration = SILENCE_MAX.saturating_mul(5);

/// A listening socket.
pub struct Listener {
    address: SocketAddr,
    keyring: Keyring,
    credentials: Credentials,
    proven: mpsc::UnboundedReceiver<(TcpStream, SocketAddr, Proof)>,
    acceptor: AbortHandle,
    shortage: Rc<Shortage>,
}

/// A client that has proved a key, and is waiting for [`keelring_verbs::handshake::answer`].
pub struct Admitted {
    /// The client's connection.
    pub stream: TcpStream,
    /// What the client asks for.
    pub hello: Hello,
    /// The client's session must keep this credential, and must end when the credential is revoked.
    pub credential: Credential,
}

impl Listener {
    /// Listens, inside a [`tokio::task::LocalSet`], and raises the limit on open files as far as
    /// is allowed.
    ///
    /// # Errors
    ///
    /// Fails if the address cannot be bound.
    pub fn open(address: SocketAddr, keyring: Keyring) -> Result<Self, Error> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, listener) = retry_while(io::ErrorKind::AddrInUse, listen)
            .map_err(|error| Error::Listen(address, error))?;
        let limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })
            .map_err(io::Error::from)?;
        let capacity = limit.map_or(PENDING_MAX, |files| PENDING_MAX.min(files / 8)) as usize;
        let (sender, proven) = mpsc::unbounded_channel();
        let handshakes = Rc::new(Handshakes {
            keyring: keyring.clone(),
            anonymous: RefCell::new(HandshakeTable::new(capacity)),
            tagged: RefCell::new(HandshakeTable::new(capacity)),
            known: RefCell::default(),
            proven: sender,
        });
        let shortage = Rc::<Shortage>::default();
        let acceptor = spawn_local(handshakes.accept(listener, shortage.clone())).abort_handle();
        let credentials = Credentials::new(keyring.clone());
        Ok(Self { address, keyring, credentials, proven, acceptor, shortage })
    }

    /// Hears each time that a waiting connection cannot be accepted, as when files have run out.
    pub(crate) fn shortage(&self) -> Rc<Shortage> {
        self.shortage.clone()
    }

    /// The address on which the listener listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next client that wants a session. Requests for a report are answered meanwhile.
    pub async fn next(&mut self, region: &Region) -> Admitted {
        loop {
            let proven = self.proven.recv().await;
            let (mut stream, peer, proof) = proven.expect("the acceptor lives as long as we do");
            let credential = self.credentials.record(&proof, peer.ip());
            if proof.hello.purpose != Purpose::Report {
                return Admitted { stream, hello: proof.hello, credential };
            }
            drop(credential);
            // A report fits the empty send buffer, so its reader cannot hold up the next client.
            _ = stream.write_all(&self.report(&proof, region).encode()).await;
        }
    }

    fn report(&self, asker: &Proof, region: &Region) -> NodeReport {
        let keys = self.keyring.keys();
        let (allocated, available) = region.usage().unwrap_or_default();
        let old_key_peers = self.credentials.lacking(&keys.newest);
        NodeReport {
            allocated,
            available,
            has_old_key: keys.old.is_some(),
            shares_newest_key: asker.key == keys.newest,
            old_key_users: old_key_peers.len() as u64,
            old_key_peers,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

/// The handshakes that are under way, each in a task of its own.
struct Handshakes {
    keyring: Keyring,
    /// The handshakes whose first message has not come.
    anonymous: RefCell<HandshakeTable<AbortHandle>>,
    /// The handshakes whose first message was made with a key.
    tagged: RefCell<HandshakeTable<AbortHandle>>,
    /// The sources from which somebody has proved a key.
    known: RefCell<HashSet<Network>>,
    proven: mpsc::UnboundedSender<(TcpStream, SocketAddr, Proof)>,
}

impl Handshakes {
    async fn accept(self: Rc<Self>, listener: TcpListener, shortage: Rc<Shortage>) {
        for serial in 0.. {
            let (stream, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    if has_queue(&listener) {
                        log::warn!("cannot accept a connection: {error}");
                        shortage.note(Instant::now());
                    }
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let task = spawn_local(self.clone().shake_hands(stream, peer, serial));
            if self.enter(&self.anonymous, peer, serial, task.abort_handle()) {
                // The displaced socket closes, and first messages are read, only when we yield.
                yield_now().await;
            }
        }
    }

    /// Adds a handshake to a table, and says whether another had to give way.
    fn enter(
        &self,
        table: &RefCell<HandshakeTable<AbortHandle>>,
        peer: SocketAddr,
        serial: u64,
        task: AbortHandle,
    ) -> bool {
        let source = peer.ip().into();
        let is_known = self.known.borrow().contains(&source);
        let Some(displaced) = table.borrow_mut().insert(source, is_known, serial, task) else {
            return false;
        };
        log::warn!("too many unfinished handshakes, the latest from {peer}; dropping the excess");
        displaced.abort();
        true
    }

    async fn shake_hands(self: Rc<Self>, mut stream: TcpStream, peer: SocketAddr, serial: u64) {
        let source = peer.ip().into();
        let proof = async {
            let keys = self.keyring.keys();
            let opening = timeout(MESSAGE_TIME_MAX, Opening::receive(&mut stream, &keys)).await??;
            let task = self.anonymous.borrow_mut().remove(source, serial);
            self.enter(&self.tagged, peer, serial, task.expect("a displaced task does not run"));
            tune(&stream)?;
            timeout(MESSAGE_TIME_MAX, opening.verify(&mut stream)).await?
        };
        match proof.await {
            Ok(proof) => {
                self.known.borrow_mut().insert(source);
                _ = self.proven.send((stream, peer, proof));
            }
            // A client that dials twice over a slow link hangs up on the loser.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                log::debug!("{peer} hung up during the handshake");
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                log::warn!("refused {peer}: it did not finish the handshake in time");
            }
            Err(error) => log::warn!("refused {peer}: {error}"),
        }
        self.anonymous.borrow_mut().remove(source, serial);
        self.tagged.borrow_mut().remove(source, serial);
    }
}

/// Whether a connection may be waiting. Without a free file, `accept` fails even if none is.
fn has_queue(listener: &TcpListener) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

/// TCP's own probes free the sockets of vanished machines when the keep-alive is off.
fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    Ok(sockopt::set_tcp_keepidle(stream, Duration::from_secs(60))?)
}
