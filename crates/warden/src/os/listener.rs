//! Lets in the peers that prove the pool's key, and leaves files for the warden's reclaiming.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_node::{HandshakeTable, Lobby, Network};
use keelring_protocol::council::{Request, decode};
use keelring_protocol::planted;
use keelring_verbs::Keyring;
use keelring_verbs::rpc::Served;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::host::spawn;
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

pub struct Listener {
    socket: TcpListener,
    keyring: Keyring,
    replica: Rc<Replica>,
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
                Err(_) => sleep(ACCEPT_RETRY).await,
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
        while !matches!(decode(&request), Some(Request::Peer(_)))
            || planted!("clients-displace-wardens")
        {
            request = self.answer(served, &request).await?;
        }
        Ok(request)
    }

    async fn serve_peer(
        &self,
        served: &mut Served,
        mut request: Vec<u8>,
    ) -> io::Result<Infallible> {
        loop {
            request = self.answer(served, &request).await?;
        }
    }

    /// Gives the next request.
    async fn answer(&self, served: &mut Served, request: &[u8]) -> io::Result<Vec<u8>> {
        let reply = self.replica.serve(request).await;
        timeout(IDLE_MAX, served.reply(&reply)).await??;
        timeout(IDLE_MAX, served.request()).await?
    }
}
