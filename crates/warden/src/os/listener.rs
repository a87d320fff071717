//! Lets in the peers that prove the pool's key, and leaves files for the warden's reclaiming.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_node::{HandshakeTable, Network};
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

/// Connections that give way to newer ones when there are too many. Dropping an entry ends its work.
struct Crowd(RefCell<HandshakeTable<oneshot::Sender<()>>>);

impl Crowd {
    async fn admit<T>(
        &self,
        (source, serial): (Network, u64),
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (entry, evicted) = oneshot::channel();
        self.0.borrow_mut().insert(source, false, serial, entry);
        let Either::Right((outcome, _)) = select(evicted, pin!(work)).await else { return None };
        self.0.borrow_mut().remove(source, serial);
        Some(outcome)
    }
}

pub struct Listener {
    socket: TcpListener,
    keyring: Keyring,
    replica: Rc<Replica>,
    strangers: Crowd,
    proven: Crowd,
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
        let [strangers, proven] = [HANDSHAKES_MAX.min(files / 8), files / 2]
            .map(|room| Crowd(HandshakeTable::new(room).into()));
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Rc::new(Listener {
            socket: TcpListener::from_std(socket)?,
            keyring,
            replica,
            strangers,
            proven,
        }))
    }

    pub async fn accept(self: Rc<Self>) -> Infallible {
        let mut serial = 0;
        loop {
            serial += 1;
            match self.socket.accept().await {
                Ok((stream, peer)) => {
                    drop(spawn(self.clone().attend(stream, (peer.ip().into(), serial))))
                }
                Err(_) => sleep(ACCEPT_RETRY).await,
            }
            // A flood of connections must not keep Raft waiting.
            tokio::task::yield_now().await;
        }
    }

    async fn attend(self: Rc<Self>, stream: TcpStream, name: (Network, u64)) -> Option<()> {
        let handshake = timeout(HANDSHAKE_TIME_MAX, Served::accept(stream, self.keyring.clone()));
        let served = self.strangers.admit(name, handshake).await?.ok()?;
        let served = served.inspect_err(|why| log::debug!("refused {:?}: {why}", name.0)).ok()?;
        self.proven.admit(name, self.converse(served)).await.map(drop)
    }

    async fn converse(&self, mut served: Served) -> io::Result<Infallible> {
        loop {
            let request = timeout(IDLE_MAX, served.request()).await??;
            let reply = self.replica.serve(&request).await;
            timeout(IDLE_MAX, served.reply(&reply)).await??;
        }
    }
}
