//! Accepts connections, and lets through those that prove a key.
//!
//! A peer without the key must not keep a client out, however fast it connects. A client's first
//! packet shows that it has the key, and moves its handshake to a table that such a peer cannot
//! enter. Until that packet comes, the connection waits in a table in which a flood displaces its
//! own connections first. Together the two tables hold at most a quarter of the node's files.
//!
//! Nor must such a peer make the node count a [`Shortage`]. So a full node still shakes hands, with
//! the files of a [`Reserve`], and is short only while a client that has proved the key has no file.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use keelring_verbs::handshake::{
    self, ClientSocket, Hello, Opening, Proof, Purpose, Signer, Verdict,
};
use keelring_verbs::{Keyring, NodeReport, RestoreGuard, SILENCE_MAX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{sleep, timeout};

use crate::admission::credentials::Credentials;
use crate::admission::naming::{Arrival, Naming, Recognition, is_same};
use crate::admission::owners::Owners;
use crate::admission::pending::{HandshakeTable, Network};
use crate::admission::reserve::Reserve;
use crate::admission::shortage::Shortage;
use crate::{Credential, Error, Region, ServerNumber, retry_while};

/// A whole fleet may connect at once. The kernel cuts this down to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// The most handshakes in each of the two tables.
const PENDING_MAX: u64 = 4096;

/// How long a peer may take over each of its two messages.
const MESSAGE_TIME_MAX: Duration = SILENCE_MAX.saturating_mul(5);

/// The most files in the reserve.
const RESERVE_MAX: usize = 8;

/// The node knows at least so many of the latest first messages, if it sees them again.
const NONCES_MAX: usize = 1 << 16;

/// How often the node looks for a file for a client that is waiting.
const SHORTAGE_RETRY: Duration = Duration::from_millis(100);

/// How often the node looks whether a client's handshake has freed a file.
const HANDSHAKE_RETRY: Duration = Duration::from_millis(5);

/// A listening socket.
pub struct Listener {
    address: SocketAddr,
    keyring: Keyring,
    credentials: Credentials,
    proven: mpsc::UnboundedReceiver<Proven>,
    /// The client whose turn it is, until the node has a file for it.
    waiting: Option<(Admitted, Rc<()>)>,
    acceptor: AbortHandle,
    handshakes: Rc<Handshakes>,
}

/// A connection whose peer has proved a key.
struct Proven {
    stream: TcpStream,
    peer: SocketAddr,
    arrival: Arrival,
    /// Whether the peer is the client's own socket, and that has dialled the node's own address.
    is_direct: bool,
    proof: Proof,
    ticket: Rc<()>,
}

/// A client that has proved a key, and is waiting for [`keelring_verbs::handshake::answer`].
pub struct Admitted {
    /// The client's connection.
    pub stream: TcpStream,
    /// What the client asks for.
    pub hello: Hello,
    /// The client's connection must keep this credential, and must end when the credential is revoked.
    pub credential: Credential,
    /// This is there unless the connection is direct. Its peer may then be a stranger who has passed
    /// the handshake on, so no request may be executed without the client's signature.
    pub signer: Option<Signer>,
    /// This signs the verdict, on every connection.
    pub seal: Signer,
}

impl Listener {
    /// Listens, inside a [`tokio::task::LocalSet`], and raises the limit on open files as far as
    /// is allowed.
    ///
    /// # Errors
    ///
    /// Fails if the address cannot be bound.
    pub fn open(
        address: SocketAddr,
        keyring: Keyring,
        number: ServerNumber,
    ) -> Result<Self, Error> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, listener) = retry_while(io::ErrorKind::AddrInUse, listen)
            .map_err(|error| Error::Listen(address, error))?;
        ClientSocket::prepare();
        let limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })
            .map_err(io::Error::from)?;
        let capacity = limit.map_or(PENDING_MAX, |files| PENDING_MAX.min(files / 8)) as usize;
        let (handshakes, proven) = Handshakes::new(keyring.clone(), address, number, capacity);
        let accepting = handshakes.clone();
        let accept = async move {
            accepting.accept(&listener, |context| listener.poll_accept(context)).await
        };
        let acceptor = spawn_local(accept).abort_handle();
        let credentials = Credentials::new(keyring.clone());
        Ok(Self { address, keyring, credentials, proven, waiting: None, acceptor, handshakes })
    }

    /// Hears each time that a client cannot be let in, because files have run out.
    pub(crate) fn shortage(&self) -> Rc<Shortage> {
        self.handshakes.shortage.clone()
    }

    /// The address on which the listener listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next client that wants a session or a channel. Requests for a report are answered
    /// meanwhile. A client that is waiting for a file keeps its turn if this future is dropped.
    ///
    /// If that client has no file, `make_room` may close connections that a stranger could be holding.
    /// While it says that a file is about to be free, the node counts no shortage.
    pub async fn next(
        &mut self,
        region: &Region,
        mut make_room: impl FnMut(&Hello) -> bool,
    ) -> Admitted {
        self.handshakes.naming.borrow_mut().recall(region.server_name());
        loop {
            let Some((client, _)) = &self.waiting else {
                let proven = self.proven.recv().await.expect("we keep the sender");
                self.waiting = self.examine(proven, region).await;
                continue;
            };
            let is_void = client.credential.is_revoked();
            let fits = !is_void && self.handshakes.reserve.can_spare_one();
            let must_wait = !fits && !is_void && !has_hung_up(&client.stream);
            self.handshakes.is_short.set(must_wait);
            if must_wait && make_room(&client.hello) {
                self.handshakes.shortage.note_delay();
                sleep(HANDSHAKE_RETRY).await;
            } else if must_wait {
                log::warn!("cannot accept a connection: a client is waiting, and no file is free");
                self.handshakes.shortage.note(Instant::now());
                sleep(SHORTAGE_RETRY).await;
            } else if let Some((client, _)) = self.waiting.take().filter(|_| fits) {
                return client;
            }
        }
    }

    /// Answers the client here, unless it is to get a session or a channel. An answer fits the empty
    /// send buffer, so its reader cannot hold up the next client.
    async fn examine(&mut self, proven: Proven, region: &Region) -> Option<(Admitted, Rc<()>)> {
        let Proven { mut stream, peer, arrival, is_direct, proof, ticket } = proven;
        if !self.keyring.keys().iter().any(|key| *key == proof.key) {
            log::warn!("refused {peer}: its key was retired during the handshake");
            return None;
        }
        let Hello { purpose, server, .. } = proof.hello;
        let Some(recognition) = self.recognise(&proof, arrival, region) else {
            log::warn!(
                "refused {peer}: its handshake is for another server, at {}; if that address is meant \
                 to lead here, start this node with `--relayed` and the right `--server`",
                server.address
            );
            if purpose != Purpose::Report {
                _ = handshake::answer(&mut stream, &proof.signer, Verdict::WrongServer).await;
            }
            return None;
        };
        self.handshakes.known.borrow_mut().insert(peer.ip().into());
        region.restores.expect_none();
        let is_local = is_direct && is_own_machine(peer, arrival.local);
        let serves = is_local || region.restores.guard != RestoreGuard::OwnMachineOnly;
        if !serves && purpose != Purpose::Report {
            log::warn!("refused {peer}: {}", RestoreGuard::REFUSAL);
            _ = handshake::answer(&mut stream, &proof.signer, Verdict::OwnMachineOnly).await;
            return None;
        }
        let credential = self.credentials.record(&proof, peer.ip(), recognition);
        if purpose != Purpose::Report {
            let (hello, seal) = (proof.hello, proof.signer);
            let signer = (!is_direct).then(|| seal.clone());
            return Some((Admitted { stream, hello, credential, signer, seal }, ticket));
        }
        drop(credential);
        _ = stream
            .write_all(&proof.signer.signed_answer(&self.report(&proof, region).encode()))
            .await;
        None
    }

    fn recognise(&self, proof: &Proof, arrival: Arrival, region: &Region) -> Option<Recognition> {
        let (mut naming, name) = (self.handshakes.naming.borrow_mut(), proof.hello.server);
        if let Some(learned) = naming.learn(name, arrival, || region.begins_with_zeros()) {
            region.set_server_name(learned);
        }
        naming.recognise(name, arrival)
    }

    fn report(&self, asker: &Proof, region: &Region) -> NodeReport {
        let keys = self.keyring.keys();
        let (allocated, available) = region.usage().unwrap_or_default();
        let old_key_peers = self.credentials.lacking(&keys.newest);
        NodeReport {
            allocated,
            available,
            transferred: region.transferred(),
            has_old_key: keys.old.is_some(),
            shares_newest_key: asker.key == keys.newest,
            old_key_users: old_key_peers.len() as u64,
            old_key_peers,
            is_deleted: region.is_deleted(),
            restore_guard: region.restores.guard,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

/// Why a stranger may have got hold of any number of first messages like this one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// The message seems older than the node, so it may have gone to whoever held the port before.
    Dated,
    /// The message has not come from the client's own socket, and the relay may be a stranger's.
    Relayed,
}

/// The handshakes that are under way, each in a task of its own.
struct Handshakes {
    keyring: Keyring,
    naming: RefCell<Naming>,
    owners: Owners,
    /// The nonces of the latest first messages for which `owners` was asked before a proof.
    asked: RefCell<HashSet<u128>>,
    /// A time at which the node was listening already.
    since: Instant,
    /// The handshakes whose first message has not come, or may be a stranger's copy.
    anonymous: RefCell<HandshakeTable<AbortHandle>>,
    /// The handshakes whose first message is new, and was made with a key for this node.
    tagged: RefCell<HandshakeTable<AbortHandle>>,
    /// Those of the tagged that a stranger may have passed on, in the order in which they give way.
    doubtful: RefCell<BTreeMap<(Doubt, u64), Network>>,
    /// The nonces of the latest first messages, and of those before.
    nonces: RefCell<[HashSet<u128>; 2]>,
    /// The sources from which somebody has proved a key.
    known: RefCell<HashSet<Network>>,
    reserve: Reserve,
    /// Whether a client that has proved a key is waiting for a file.
    is_short: Cell<bool>,
    shortage: Rc<Shortage>,
    proven: mpsc::UnboundedSender<Proven>,
}

impl Handshakes {
    fn new(
        keyring: Keyring,
        address: SocketAddr,
        number: ServerNumber,
        capacity: usize,
    ) -> (Rc<Self>, mpsc::UnboundedReceiver<Proven>) {
        let (proven, receiver) = mpsc::unbounded_channel();
        let handshakes = Self {
            keyring,
            naming: RefCell::new(Naming::new(address, number)),
            owners: Owners::new(address),
            asked: RefCell::default(),
            since: Instant::now(),
            anonymous: RefCell::new(HandshakeTable::new(capacity)),
            tagged: RefCell::new(HandshakeTable::new(capacity)),
            doubtful: RefCell::default(),
            nonces: RefCell::default(),
            known: RefCell::default(),
            reserve: Reserve::new((capacity / 2).clamp(1, RESERVE_MAX)),
            is_short: Cell::new(false),
            shortage: Rc::default(),
            proven,
        };
        (Rc::new(handshakes), receiver)
    }

    /// `accept` takes a connection from `listener`.
    async fn accept(
        self: Rc<Self>,
        listener: &TcpListener,
        mut accept: impl FnMut(&mut Context<'_>) -> Poll<io::Result<(TcpStream, SocketAddr)>>,
    ) {
        for serial in 0.. {
            let next = poll_fn(|context| {
                if self.is_short.get() { Poll::Ready(None) } else { accept(context).map(Some) }
            });
            // The clients behind one that is waiting keep their places in the kernel's queue.
            let Some(accepted) = next.await else {
                sleep(HANDSHAKE_RETRY).await;
                continue;
            };
            let (stream, peer) = match accepted {
                Ok(accepted) => accepted,
                Err(error) if is_lack_of_resources(&error) => {
                    self.make_room(listener, &error).await;
                    continue;
                }
                // Any other error is one connection's, and its peer can cause it at will.
                Err(error) => {
                    log::debug!("lost a connection before accepting it: {error}");
                    yield_now().await;
                    continue;
                }
            };
            let ticket = self.reserve.ticket();
            let task = spawn_local(self.clone().shake_hands(stream, peer, serial, ticket));
            if self.enter(&self.anonymous, peer, serial, task.abort_handle()) {
                // The displaced socket closes, and first messages are read, only when we yield.
                yield_now().await;
            }
        }
    }

    /// Frees a file for the next connection, or waits a little for one.
    async fn make_room(&self, listener: &TcpListener, error: &io::Error) {
        if !has_queue(listener) {
            return sleep(HANDSHAKE_RETRY).await;
        }
        if self.reserve.release() {
            return;
        }
        // A client's first message takes it out of the table, once its task has started and has
        // been told that the message is there.
        let tickets = self.reserve.tickets();
        yield_now().await;
        yield_now().await;
        if self.reserve.tickets() < tickets {
            return;
        }
        let displaced = self.anonymous.borrow_mut().evict().or_else(|| self.evict_doubtful());
        if let Some(displaced) = displaced {
            displaced.abort();
            yield_now().await;
        } else if tickets > 0 {
            self.shortage.note_delay();
            sleep(HANDSHAKE_RETRY).await;
        } else {
            // No peer can bring this about. The node's limit was lowered, or its machine is out of
            // files or memory. It cannot find out who is waiting, and must not let a client starve.
            log::warn!("cannot accept a connection: {error}");
            self.shortage.note(Instant::now());
            sleep(SHORTAGE_RETRY).await;
        }
    }

    /// Takes out a handshake whose first message a stranger may have passed on. That may still be a
    /// client's, so the node says that clients may be waiting.
    fn evict_doubtful(&self) -> Option<AbortHandle> {
        let ((_, serial), source) = self.doubtful.borrow_mut().pop_first()?;
        self.shortage.note_delay();
        self.tagged.borrow_mut().remove(source, serial)
    }

    /// Whether the kernel may be asked about a first message before its proof. A question can take
    /// many milliseconds, and a stranger can repeat a client's message at will.
    fn may_ask_about(&self, opening: &Opening) -> bool {
        let mut asked = self.asked.borrow_mut();
        if asked.len() >= NONCES_MAX {
            asked.clear();
        }
        asked.insert(opening.nonce())
    }

    /// Whether a first message comes from a client, as far as can be told before its proof.
    fn is_credible(&self, opening: &Opening, arrival: Arrival) -> bool {
        let [latest, before] = &mut *self.nonces.borrow_mut();
        if latest.len() >= NONCES_MAX {
            *before = std::mem::take(latest);
        }
        self.naming.borrow().may_recognise(opening.server(), arrival)
            && latest.insert(opening.nonce())
            && !before.contains(&opening.nonce())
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

    async fn shake_hands(
        self: Rc<Self>,
        mut stream: TcpStream,
        peer: SocketAddr,
        serial: u64,
        ticket: Rc<()>,
    ) {
        let source = peer.ip().into();
        let _listing = Listing(&self.doubtful, serial);
        let proof = async {
            let opening = Opening::receive(&mut stream, &self.keyring);
            let opening = timeout(MESSAGE_TIME_MAX, opening).await??;
            let local = stream.local_addr()?;
            let (dialled, client) = (opening.server().address, opening.socket());
            let is_direct = is_same(dialled, local) && client.is_at(peer);
            let may_be_tunnel = dialled.ip().is_loopback() && dialled != local;
            let must_prove_first = may_be_tunnel && !self.may_ask_about(&opening);
            let is_ours = may_be_tunnel && !must_prove_first && self.owners.is_ours(peer, local);
            let mut arrival = Arrival { local, is_ours, began_with_ours: false };
            if self.is_credible(&opening, arrival) {
                let task = self.anonymous.borrow_mut().remove(source, serial);
                self.enter(
                    &self.tagged,
                    peer,
                    serial,
                    task.expect("a displaced task does not run"),
                );
                if opening.made_at().elapsed().is_ok_and(|age| age > self.since.elapsed()) {
                    self.doubtful.borrow_mut().insert((Doubt::Dated, serial), source);
                } else if !is_direct {
                    self.doubtful.borrow_mut().insert((Doubt::Relayed, serial), source);
                }
            }
            tune(&stream)?;
            let age = self.since.elapsed();
            let proof = timeout(MESSAGE_TIME_MAX, opening.verify(&mut stream, age)).await??;
            arrival.is_ours |= must_prove_first && self.owners.is_ours(peer, local);
            arrival.began_with_ours = arrival.is_ours
                && self.naming.borrow().is_nameless()
                && self.owners.has_accepted(dialled, client);
            io::Result::Ok((arrival, is_direct, proof))
        };
        match proof.await {
            Ok((arrival, is_direct, proof)) => {
                _ = self.proven.send(Proven { stream, peer, arrival, is_direct, proof, ticket })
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

/// Takes a handshake out of [`Handshakes::doubtful`] when its task ends or is aborted.
struct Listing<'a>(&'a RefCell<BTreeMap<(Doubt, u64), Network>>, u64);

impl Drop for Listing<'_> {
    fn drop(&mut self) {
        for doubt in [Doubt::Dated, Doubt::Relayed] {
            self.0.borrow_mut().remove(&(doubt, self.1));
        }
    }
}

/// Whether a direct peer is on this machine, and so would be restored together with the node.
fn is_own_machine(peer: SocketAddr, local: SocketAddr) -> bool {
    let peer = peer.ip().to_canonical();
    peer.is_loopback() || peer == local.ip().to_canonical()
}

fn is_lack_of_resources(error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM))
}

fn has_hung_up(stream: &TcpStream) -> bool {
    let peeked = recv(stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    !matches!(peeked, Ok((1, _)) | Err(Errno::AGAIN | Errno::INTR))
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

#[cfg(test)]
mod tests {
    use keelring_verbs::{Dialer, Key};
    use tokio::io::AsyncReadExt;
    use tokio::task::LocalSet;

    use super::*;
    use crate::admission::owners::QUESTIONS;

    #[test]
    fn copies_of_a_first_message_make_the_node_ask_the_kernel_once() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let test = async {
            let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (listener, tap, key) = (bind().await, bind().await, Key::generate());
            let address = listener.local_addr().unwrap();
            let dialer = Dialer::new(tap.local_addr().unwrap().to_string(), key.clone());
            spawn_local(async move { while dialer.report().await.is_err() {} });
            let mut message = [0; 167];
            tap.accept().await.unwrap().0.read_exact(&mut message).await.unwrap();

            let (handshakes, _proven) =
                Handshakes::new(key.into(), address, ServerNumber::default(), 16);
            spawn_local(async move {
                handshakes.accept(&listener, |at| listener.poll_accept(at)).await
            });
            for _ in 0..10 {
                let mut stranger = TcpStream::connect(address).await.unwrap();
                stranger.write_all(&message).await.unwrap();
                stranger.read_u8().await.unwrap();
            }
            assert_eq!(QUESTIONS.get(), 1);
        };
        LocalSet::new()
            .block_on(&runtime, async { timeout(Duration::from_secs(20), test).await.unwrap() });
    }

    /// Linux fails an `accept` in this way for each connection from port 0.
    #[test]
    fn connections_that_cannot_be_accepted_neither_delay_the_next_nor_count_as_a_shortage() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        LocalSet::new().block_on(&runtime, async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let (keyring, number) = (Key::generate().into(), ServerNumber::default());
            let (handshakes, _proven) = Handshakes::new(keyring, address, number, 16);
            let shortage = handshakes.shortage.clone();
            let mut next = TcpStream::connect(address).await.unwrap();
            next.write_all(b"KEELWIRE\x03").await.unwrap();
            spawn_local(async move {
                let errors = [Errno::CONNABORTED, Errno::PROTO, Errno::PERM];
                let mut errors = errors.into_iter().cycle().take(3_000);
                let accept = |context: &mut Context<'_>| match errors.next() {
                    Some(errno) => Poll::Ready(Err(errno.into())),
                    None => listener.poll_accept(context),
                };
                handshakes.accept(&listener, accept).await;
            });
            timeout(Duration::from_secs(20), next.read_u8()).await.unwrap().unwrap();
            assert!(!shortage.take_news());
        });
    }
}
