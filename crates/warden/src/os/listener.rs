//! Lets in the peers that prove the pool's key, and leaves files for the warden's reclaiming.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_node::{HandshakeTable, Lobby, Network};
use keelring_protocol::council::pleas::{Ends, Hello};
use keelring_protocol::council::{KeyReport, Request, decode, encode};
use keelring_protocol::{Verdicts, planted};
use keelring_verbs::Keyring;
use keelring_verbs::rpc::{Received, Served};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::changes::{Asked, without_wanted_list};
use super::pleaders::Pleaders;
use crate::host::{now, spawn};
use crate::replica::Replica;

const HANDSHAKES_MAX: usize = 1024;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

/// A connection is closed after so long without a request, or with a reply that it does not take.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// About so many files are open in a small pool's warden that nobody has dialled.
const OWN_FILES: usize = 32;

const BACKLOG: i32 = 4096;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// A connection's place in a table. Dropping it ends the connection's work.
type Place = oneshot::Sender<()>;

/// Does the work, unless its place is given to a newer connection first.
async fn in_a_place<T>(
    take: impl FnOnce(Place) -> Option<Place>,
    work: impl Future<Output = T>,
) -> Option<T> {
    let (place, displaced) = oneshot::channel();
    drop(take(place));
    let Either::Right((outcome, _)) = select(displaced, pin!(work)).await else { return None };
    Some(outcome)
}

/// Reports the end of a connection for pleas, also if that loses its place.
struct PleaLine<'a> {
    verdicts: &'a Verdicts,
    hello: Hello,
    has_ended: bool,
}

impl PleaLine<'_> {
    fn end(mut self, has_ended: bool) {
        self.has_ended = has_ended;
    }
}

impl Drop for PleaLine<'_> {
    fn drop(&mut self) {
        self.verdicts.close(self.hello, self.has_ended, keelring::parts::now());
    }
}

pub struct Listener {
    socket: TcpListener,
    keyring: Keyring,
    replica: Rc<Replica>,
    verdicts: Arc<Verdicts>,
    pleaders: Rc<Pleaders>,
    lobby: RefCell<Lobby<Place>>,
    proven: RefCell<HandshakeTable<Place>>,
    /// The other wardens' connections. They are the oldest, so clients would displace them first.
    peers: RefCell<HandshakeTable<Place>>,
}

impl Listener {
    /// Also raises the limit on open files as far as is allowed.
    pub fn new(
        socket: std::net::TcpListener,
        keyring: Keyring,
        replica: Rc<Replica>,
        verdicts: Arc<Verdicts>,
    ) -> io::Result<Rc<Listener>> {
        let limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
        let files = limit.map_or(usize::MAX, |files| files as usize);
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Rc::new(Listener {
            socket: TcpListener::from_std(socket)?,
            keyring,
            replica,
            verdicts,
            pleaders: Rc::default(),
            lobby: Lobby::new(HANDSHAKES_MAX.min(files / 8)).into(),
            proven: HandshakeTable::new(files.saturating_sub(OWN_FILES) / 2).into(),
            peers: HandshakeTable::new(files / 8).into(),
        }))
    }

    pub async fn accept(self: Rc<Self>) -> Infallible {
        let mut serial = 0;
        loop {
            serial += 1;
            match self.socket.accept().await {
                Ok((stream, peer)) => {
                    drop(spawn(self.clone().attend(stream, peer.ip().into(), serial)))
                }
                Err(_) => {
                    self.verdicts.miss(now(), now() + ACCEPT_RETRY);
                    sleep(ACCEPT_RETRY).await;
                }
            }
            // A flood of connections must not keep Raft waiting.
            tokio::task::yield_now().await;
        }
    }

    async fn attend(self: Rc<Self>, stream: TcpStream, source: Network, serial: u64) -> Option<()> {
        let opened = |nonce| {
            let mut lobby = self.lobby.borrow_mut();
            if lobby.is_new(nonce) {
                lobby.tag(source, serial);
            }
        };
        let handshake =
            timeout(HANDSHAKE_TIME_MAX, Served::accept(stream, self.keyring.clone(), opened));
        let served =
            in_a_place(|place| self.lobby.borrow_mut().enter(source, serial, place), handshake)
                .await;
        self.lobby.borrow_mut().leave(source, serial);
        let mut served =
            served?.ok()?.inspect_err(|why| log::debug!("refused {source:?}: {why}")).ok()?;
        self.lobby.borrow_mut().trust(source);
        let take = |place| self.proven.borrow_mut().insert(source, true, serial, place);
        let request = in_a_place(take, self.serve_client(&mut served)).await;
        self.proven.borrow_mut().remove(source, serial);
        let take = |place| self.peers.borrow_mut().insert(source, true, serial, place);
        in_a_place(take, self.serve_peer(&mut served, request?.ok()?)).await;
        self.peers.borrow_mut().remove(source, serial).map(drop)
    }

    /// Ends with the first request that only a warden makes.
    async fn serve_client(&self, served: &mut Served) -> io::Result<Vec<u8>> {
        let mut request = timeout(IDLE_MAX, served.request()).await??;
        let mut is_first = true;
        loop {
            match decode(&request) {
                Some(Request::Peer(_) | Request::Poll(_))
                    if !planted!("clients-displace-wardens") =>
                {
                    return Ok(request);
                }
                Some(Request::Plead(hello, ends)) => {
                    return Err(self.hear_pleas(served, hello, ends).await);
                }
                _ => request = self.answer(served, &request, is_first).await?,
            }
            is_first = false;
        }
    }

    /// Listens to a client until its connection ends, and says how that came.
    async fn hear_pleas(&self, served: &mut Served, hello: Hello, ends: Ends) -> io::Error {
        let line = PleaLine { verdicts: &self.verdicts, hello, has_ended: false };
        self.verdicts.greet(hello);
        let pleader = self.pleaders.note(ends[0].ip(), served.has_stale_keys());
        let is_direct = served.become_one_way(ends).unwrap_or(false);
        loop {
            match served.receive(|| pleader.should_redial()).await {
                Ok(Received::Message(bytes)) => match decode(&bytes) {
                    Some(plea) => self.verdicts.hear(hello, &plea, now()),
                    None => return io::ErrorKind::InvalidData.into(),
                },
                Ok(Received::Fin) => {
                    line.end(is_direct || planted!("relays-fin-is-an-end"));
                    return io::ErrorKind::UnexpectedEof.into();
                }
                Err(error) => return error,
            }
        }
    }

    async fn serve_peer(
        &self,
        served: &mut Served,
        mut request: Vec<u8>,
    ) -> io::Result<Infallible> {
        loop {
            request = self.answer(served, &request, false).await?;
        }
    }

    /// Gives the next request. `is_first` says whether this one has opened the connection.
    async fn answer(
        &self,
        served: &mut Served,
        request: &[u8],
        is_first: bool,
    ) -> io::Result<Vec<u8>> {
        let decoded = decode(request);
        let change = decoded.as_ref().and_then(Asked::of);
        if let Some(forbidden) = change.as_ref().filter(|it| !it.is_allowed(served)) {
            // The sender may have got the key since it connected. Without a reply, it asks again on a new connection.
            if is_first {
                timeout(IDLE_MAX, served.reply(&forbidden.refusal(served))).await??;
            }
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let reply = match decoded {
            Some(Request::Poll(queries)) => encode(&Some(self.verdicts.vote(&queries, now()))),
            Some(Request::StaleKeys) => encode(&Some(self.pleaders.challenge())),
            Some(Request::Voters) => encode(&Some(self.verdicts.voters())),
            Some(Request::PleadedSeats) => encode(&Some(self.verdicts.pleaded_seats(now()))),
            Some(Request::Keys) => encode(&Some(KeyReport::from(self.keyring.keys()))),
            Some(Request::Peer(message))
                if let Some(plain) = without_wanted_list(message, served) =>
            {
                self.replica.serve(&plain).await
            }
            _ => self.replica.serve(request).await,
        };
        change.inspect(|it| it.log(served, &reply));
        timeout(IDLE_MAX, served.reply(&reply)).await??;
        timeout(IDLE_MAX, served.request()).await?
    }
}
