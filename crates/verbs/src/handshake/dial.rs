//! From an address to a stream on which the handshake has succeeded.
//!
//! A node lets clients in one after another. If each client hung up after a second and queued
//! again, a queue that was longer than a second would consist only of abandoned connections, and
//! nobody would get in for as long as the clients kept trying. So a dialer keeps its oldest
//! unanswered handshake open from one attempt to the next. Each attempt also opens a new
//! connection, in case the network has lost the old one.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsFd;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select, select_all, select_ok};
use rustix::io::Errno;
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};

use crate::event_loop::with_tokio;
use crate::handshake::kept_socket::{KeptSocket, Spare};
use crate::handshake::{
    self, ClientSocket, Greeting, Hello, Purpose, ServerName, SessionId, Terms, segments,
};
use crate::link::Link;
use crate::{ConnectError, KeepAliveToken, Keyring, NodeReport, SILENCE_MAX, ServerHello, Silence};

/// The kernel repeats a lost SYN only after a second, which is all the time that a server gets to
/// come back into use. So we send our own, on a fresh socket, this often.
const REDIAL: Duration = Duration::from_millis(250);
const DIALS: u32 = (SILENCE_MAX.as_millis() / REDIAL.as_millis()) as u32;

/// A handshake that has waited for this long is probably lost, and a newer one takes its place.
const HANDSHAKE_AGE_MAX: Duration = Duration::from_secs(60);

/// After so long without a packet, TCP asks whether the other end is still there.
const IDLE_PROBE: Duration = Duration::from_secs(15);

/// How long a dial waits for a name lookup if it knows an earlier answer.
const LOOKUP_WAIT: Duration = Duration::from_millis(50);

/// The same if it knows none. A resolver takes 5 s to give up on its first name server.
const FIRST_LOOKUP_WAIT: Duration = Duration::from_secs(6);

type Lookup = oneshot::Receiver<io::Result<Vec<SocketAddr>>>;

/// The part of a fabric that every transport shares: the fabric's identity, and the means of
/// connecting to the node.
pub struct Dialer {
    address: String,
    number: Option<usize>,
    machine: u32,
    keyring: Keyring,
    newest: Cell<SessionId>,
    /// A name lookup that outlasts one attempt to connect also serves the next attempt. So a
    /// resolver that never answers ties up only one thread.
    lookup: Mutex<Option<Lookup>>,
    /// The answer of the last lookup that succeeded.
    found: RefCell<Vec<SocketAddr>>,
    /// Our place in the node's queue.
    unanswered: RefCell<Option<Handshake>>,
    /// Whether the latest dial has got a connection.
    is_answered: Cell<bool>,
    spare: Spare,
    /// Whether its connections are [signed](segments).
    signs: bool,
}

/// A stream on which the handshake has succeeded.
#[non_exhaustive]
pub struct Dialed {
    /// The stream.
    pub stream: KeptSocket,
    /// The name of the session.
    pub session: SessionId,
    /// What the node says about itself.
    pub server_hello: ServerHello,
    /// The session's keep-alive counts from this token.
    pub token: KeepAliveToken,
    /// The stream's bytes pass through this.
    pub link: Link,
}

/// A handshake in which it is the node's turn.
struct Handshake {
    stream: KeptSocket,
    session: SessionId,
    /// A time before the connection was made.
    began: Instant,
    /// This is taken when we send our proof.
    greeting: Option<Greeting>,
    /// This takes its place.
    terms: Option<Terms>,
}

enum Winner {
    Older,
    Newer,
}

impl Handshake {
    /// Waits until the node has sent something, or the connection has broken.
    async fn answered(&self) {
        _ = self.stream.peek(&mut [0]).await;
    }
}

/// Fails once connections have been older than their node for too long.
fn may_dial_again(first_doubt: &mut Option<Instant>) -> Result<(), ConnectError> {
    if first_doubt.get_or_insert_with(Instant::now).elapsed() > SILENCE_MAX {
        return Err(ConnectError::Unreachable("the memory node keeps restarting".into()));
    }
    Ok(())
}

impl Dialer {
    /// A new identity, for the node at `host:port`.
    pub fn new(address: String, keyring: impl Into<Keyring>) -> Self {
        let newest = SessionId { fabric: u128::from_le_bytes(crate::random()), attempt: 0 };
        Self {
            address,
            number: None,
            machine: 0,
            keyring: keyring.into(),
            newest: Cell::new(newest),
            lookup: Mutex::default(),
            found: RefCell::default(),
            unanswered: RefCell::default(),
            is_answered: Cell::new(false),
            spare: Spare::default(),
            signs: false,
        }
    }

    /// Tells the node which of the pool's servers is meant. Behind a relay, the address does not.
    #[must_use]
    pub fn for_server(self, number: usize) -> Self {
        Self { number: Some(number), ..self }
    }

    /// Tells the node which of the machines that have had that number is meant.
    #[must_use]
    pub fn on_machine(self, machine: u32) -> Self {
        Self { machine, ..self }
    }

    /// Makes every connection a [signed](segments) one.
    pub(crate) fn signing(self) -> Self {
        Self { signs: true, ..self }
    }

    /// How a handshake names the server at the other end of this stream.
    ///
    /// # Errors
    ///
    /// Fails if the stream has broken.
    pub fn server_name(&self, stream: &TcpStream) -> io::Result<ServerName> {
        Ok(ServerName::new(self.number, self.machine, stream.peer_addr()?))
    }

    /// The keys that the dialer proves.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.is_answered.get()
    }

    /// The name of a session that is newer than all before it.
    pub fn next_session(&self) -> SessionId {
        let last = self.newest.get();
        self.newest.set(SessionId { attempt: last.attempt + 1, ..last });
        self.newest.get()
    }

    /// Connects and shakes hands. The session gets the name `session`, unless the node first
    /// answers the handshake of an earlier call. All calls must therefore have the same purpose.
    /// The call and its stream need [Tokio](with_tokio).
    ///
    /// # Errors
    ///
    /// Fails if the node refuses us, or if one of the steps takes longer than [`SILENCE_MAX`].
    pub async fn dial(&self, purpose: Purpose, session: SessionId) -> Result<Dialed, ConnectError> {
        self.is_answered.set(false);
        let handshake = self.proved(purpose, session).await?;
        if let Err(silence) = patiently(handshake.answered()).await {
            self.unanswered.replace(Some(handshake));
            return Err(silence);
        }
        let Handshake { mut stream, session, terms, .. } = handshake;
        let verdict = handshake::receive_verdict(&mut *stream, terms.expect("we have proved"));
        let (server_hello, token, link) = patiently(verdict).await??;
        Ok(Dialed { stream, session, server_hello, token, link })
    }

    /// A handshake in which we have sent our proof. A connection that may be older than the node may
    /// lead to whoever held the node's port before, so we dial again. That also happens, harmlessly,
    /// if we dial within a round trip of the node's start.
    async fn proved(
        &self,
        purpose: Purpose,
        session: SessionId,
    ) -> Result<Handshake, ConnectError> {
        let mut first_doubt = None;
        loop {
            let mut handshake = self.first_answered(purpose, session).await?;
            let Some(greeting) = handshake.greeting.take() else { return Ok(handshake) };
            let challenge = patiently(greeting.challenge(&mut *handshake.stream)).await??;
            if challenge.node_listened_at(handshake.began) {
                handshake.terms = Some(patiently(challenge.prove(&mut *handshake.stream)).await??);
                return Ok(handshake);
            }
            may_dial_again(&mut first_doubt)?;
        }
    }

    /// Begins a handshake, and gives that one or the unanswered one, whichever the node answers
    /// first. The other is closed, so that it cannot replace the session that we are about to get.
    async fn first_answered(
        &self,
        purpose: Purpose,
        session: SessionId,
    ) -> Result<Handshake, ConnectError> {
        let (mut newer, mut lacks_socket) = (None, false);
        let attempt = async {
            self.await_first_lookup().await?;
            let began = Instant::now();
            let connected = patiently(self.connect_any_socket()).await?;
            lacks_socket = connected.as_ref().is_err_and(is_out_of_files);
            let failure = connected.as_ref().err().map(io::Error::kind);
            self.is_answered.set(failure.is_none_or(|it| it == io::ErrorKind::ConnectionRefused));
            let mut stream = connected?;
            let hello = Hello { purpose, session, server: self.server_name(&stream)? };
            let socket = ClientSocket::of(&*stream, stream.local_addr()?)?;
            let greeting = Some(Greeting::send(&mut *stream, &self.keyring, hello, socket).await?);
            let handshake = Handshake { stream, session, began, greeting, terms: None };
            patiently(newer.insert(handshake).answered()).await
        };
        let older = self.unanswered.take().filter(|it| it.began.elapsed() < HANDSHAKE_AGE_MAX);
        let mut outcome = match &older {
            None => attempt.await.map(|()| Winner::Newer),
            Some(older) => match select(pin!(older.answered()), pin!(attempt)).await {
                Either::Left(_) => Ok(Winner::Older),
                Either::Right((outcome, _)) => outcome.map(|()| Winner::Newer),
            },
        };
        if let Some(older) = older.as_ref().filter(|_| lacks_socket) {
            // It has our only socket. If it stays silent, dropping it frees that for the next attempt.
            patiently(older.answered()).await?;
            outcome = Ok(Winner::Older);
        }
        let answered = match outcome {
            Ok(Winner::Older) => older,
            Ok(Winner::Newer) => newer,
            Err(error) => {
                self.unanswered.replace(older.or(newer));
                return Err(error);
            }
        };
        Ok(answered.expect("only a handshake that exists is answered"))
    }

    /// Asks the node about itself, without beginning a session. This also shows the node the
    /// keyring's newest key, on behalf of all of the keyring's sessions.
    ///
    /// # Errors
    ///
    /// Fails as [`dial`](Self::dial) does.
    pub async fn report(&self) -> Result<NodeReport, ConnectError> {
        with_tokio(self.ask_for_report()).await
    }

    async fn ask_for_report(&self) -> Result<NodeReport, ConnectError> {
        self.await_first_lookup().await?;
        let mut first_doubt = None;
        loop {
            let began = Instant::now();
            let mut stream = self.connect().await?;
            let server = self.server_name(&stream)?;
            let hello = Hello { purpose: Purpose::Report, session: self.newest.get(), server };
            let socket = ClientSocket::of(&*stream, stream.local_addr()?)?;
            let greeting =
                patiently(Greeting::send(&mut *stream, &self.keyring, hello, socket)).await??;
            let challenge = patiently(greeting.challenge(&mut *stream)).await??;
            if challenge.node_listened_at(began) {
                let terms = patiently(challenge.prove(&mut *stream)).await??;
                return Ok(patiently(NodeReport::receive(&mut *stream, &terms)).await??);
            }
            may_dial_again(&mut first_doubt)?;
        }
    }

    pub(crate) async fn connect(&self) -> Result<KeptSocket, ConnectError> {
        self.await_first_lookup().await?;
        Ok(patiently(self.connect_any_socket()).await??)
    }

    /// The resolver's time does not count against the node.
    async fn await_first_lookup(&self) -> Result<(), ConnectError> {
        if self.address.parse::<SocketAddr>().is_ok() || !self.found.borrow().is_empty() {
            return Ok(());
        }
        let why = match with_tokio(async { timeout(FIRST_LOOKUP_WAIT, self.look_up()).await }).await
        {
            Ok(Ok(found)) => {
                self.found.replace(found);
                return Ok(());
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("the lookup of its name took over {FIRST_LOOKUP_WAIT:?}"),
        };
        Err(ConnectError::Unreachable(why))
    }

    async fn connect_any_socket(&self) -> io::Result<KeptSocket> {
        let stream = match self.connect_afresh().await {
            Err(error) if is_out_of_files(&error) || self.spare.is_needed() => {
                self.spare.redial().await?
            }
            outcome => outcome?,
        };
        // Dialling a closed port of this machine can connect a socket to itself, which would keep
        // the node from binding that port when it restarts.
        if stream.local_addr()? == stream.peer_addr()? {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        stream.set_nodelay(true)?;
        probe_when_idle(&*stream)?;
        Ok(stream)
    }

    async fn connect_afresh(&self) -> io::Result<KeptSocket> {
        let stream = self.reach_address().await?;
        let peer = stream.peer_addr()?;
        Ok(self.spare.keep(stream, peer))
    }

    /// Dials the newest addresses that we know of. A lease must not depend on the resolver, so the last
    /// answer serves for as long as lookups fail, are slow, or cannot be started.
    async fn reach_address(&self) -> io::Result<TcpStream> {
        if let Ok(literal) = self.address.parse() {
            return reach(&[literal], self.signs).await;
        }
        if let Ok(Ok(found)) = timeout(LOOKUP_WAIT, self.look_up()).await {
            self.found.replace(found);
        }
        let known = self.found.borrow().clone();
        let moved =
            match select(pin!(reach(&known, self.signs)), pin!(self.moved_from(&known))).await {
                Either::Left((outcome, _)) => return outcome,
                Either::Right((moved, _)) => moved,
            };
        self.found.replace(moved.clone());
        reach(&moved, self.signs).await
    }

    /// Ends if the next answer has a new address, so that no dial goes on waiting for a silent old one.
    async fn moved_from(&self, known: &[SocketAddr]) -> Vec<SocketAddr> {
        sleep(LOOKUP_WAIT).await;
        match self.look_up().await {
            Ok(found) if found.iter().any(|it| !known.contains(it)) => found,
            _ => std::future::pending().await,
        }
    }

    async fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        let mut running = self.lookup.lock().await;
        let lookup = match &mut *running {
            Some(lookup) => lookup,
            None => {
                let (sender, lookup) = oneshot::channel();
                let name = self.address.clone();
                crate::threads::builder().name("keelring-lookup".into()).spawn(move || {
                    let _ = sender.send(name.to_socket_addrs().map(Iterator::collect));
                })?;
                running.insert(lookup)
            }
        };
        let found = lookup.await;
        *running = None;
        found.map_err(io::Error::other)?
    }
}

/// A firewall or NAT forgets an idle connection, and then drops its packets without a word. TCP's probes keep its state.
/// They carry no data, the kernel sends them even for a stopped process, and a failed one ends in a reset and not in a FIN.
pub(crate) fn probe_when_idle(socket: &impl AsFd) -> Result<(), Errno> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, IDLE_PROBE)?;
    sockopt::set_tcp_keepintvl(socket, IDLE_PROBE / 3)
}

/// The first answer to any of several staggered attempts, each at all of the addresses.
async fn reach(addresses: &[SocketAddr], signs: bool) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::Error::other("the host name has no address"));
    }
    let attempts = (0..DIALS).map(|earlier| {
        Box::pin(async move {
            if earlier > 0 {
                sleep(REDIAL * earlier).await;
            }
            let each = addresses.iter().map(|&address| Box::pin(segments::connect(address, signs)));
            select_ok(each).await
        })
    });
    select_all(attempts).await.0.map(|(stream, _)| stream)
}

fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// Waits for [`SILENCE_MAX`] in steps, so that a pause of this process uses up only one step.
pub async fn patiently<T>(step: impl Future<Output = T>) -> Result<T, ConnectError> {
    let (mut step, mut silence) = (pin!(step), Silence::new(Instant::now(), REDIAL));
    while silence.look(Instant::now()) < SILENCE_MAX {
        let nap = async { timeout(silence.nap(SILENCE_MAX), &mut step).await };
        if let Ok(done) = with_tokio(nap).await {
            return Ok(done);
        }
    }
    Err(ConnectError::Unreachable(format!("no answer within {SILENCE_MAX:?}")))
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        Self::Unreachable(match error.kind() {
            io::ErrorKind::UnexpectedEof => "the peer hung up during the handshake".into(),
            _ => error.to_string(),
        })
    }
}

#[cfg(test)]
mod tests;
