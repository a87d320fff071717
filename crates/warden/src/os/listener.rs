//! Lets in the peers that prove the pool's key, and leaves files for the warden's reclaiming.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_node::{HandshakeTable, Lobby, Network};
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
            proven: HandshakeTable::new(files / 2).into(),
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
        let served =
            served?.ok()?.inspect_err(|why| log::debug!("refused {source:?}: {why}")).ok()?;
        self.lobby.borrow_mut().trust(source);
        let take = |place| self.proven.borrow_mut().insert(source, true, serial, place);
        in_a_place(take, self.converse(served)).await;
        self.proven.borrow_mut().remove(source, serial).map(drop)
    }

    async fn converse(&self, mut served: Served) -> io::Result<Infallible> {
        loop {
            let request = timeout(IDLE_MAX, served.request()).await??;
            let reply = self.replica.serve(&request).await;
            timeout(IDLE_MAX, served.reply(&reply)).await??;
        }
    }
}
