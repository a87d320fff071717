//! Starts and stops a node's threads, and turns proven connections into sessions.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use futures_util::future::select;
use keelring_verbs::handshake::{self, Hello, Purpose, Verdict};
use keelring_verbs::keep_alive::{SessionDeadline, SessionTable, now};
use keelring_verbs::{KEEP_ALIVE, KeepAliveToken, ServerHello};
use rustix::process::{Resource, getpriority_process, getrlimit, setpriority_process};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::LocalSet;

use crate::barrier::{ExecutionBarrier, Session};
use crate::channel::Channel;
use crate::connection::Connection;
use crate::nic::Nic;
use crate::peer::Peer;
use crate::worker::Worker;
use crate::{Admitted, Config, Error, Listener, Origin, Region};

/// What all workers share.
pub(crate) struct Machine {
    pub(crate) region: Region,
    pub(crate) nic: Nic,
    pub(crate) barrier: ExecutionBarrier,
}

/// A running memory node. Dropping the node stops it, and leaves the region for the next node.
#[derive(Debug)]
pub struct Node {
    address: SocketAddr,
    origin: Origin,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Node {
    /// Opens the region and starts serving it over TCP.
    pub fn start(config: Config) -> Result<Self, Error> {
        Self::start_with(|| {
            let mut acceptor = Acceptor::open(config)?;
            Ok((
                acceptor.listener.address(),
                acceptor.origin,
                async move { acceptor.serve().await },
            ))
        })
    }

    /// Starts a node of any transport. `open` runs on the node's thread, inside a [`LocalSet`],
    /// and gives its address, its region's origin, and the future that serves until it is dropped.
    pub fn start_with<F: Future, E: From<Error> + Send + 'static>(
        open: impl FnOnce() -> Result<(SocketAddr, Origin, F), E> + Send + 'static,
    ) -> Result<Self, E> {
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::from)?;
        let (ready, is_ready) = std::sync::mpsc::channel();
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("memnode-listen".into()).spawn(move || {
            outrank_clients();
            LocalSet::new().block_on(&runtime, async {
                match open() {
                    Ok((address, origin, serving)) => {
                        let _ = ready.send(Ok((address, origin)));
                        select(stopped, pin!(serving)).await;
                    }
                    Err(error) => drop(ready.send(Err(error))),
                }
            })
        });
        let thread = thread.map_err(Error::from)?;
        let (address, origin) =
            is_ready.recv().map_err(io::Error::other).map_err(Error::from)??;
        Ok(Self { address, origin, running: Some((stop, thread)) })
    }

    /// The address on which the node listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Whether the node kept the region's contents.
    pub fn origin(&self) -> Origin {
        self.origin
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// The state of the thread that accepts connections.
struct Acceptor {
    listener: Listener,
    origin: Origin,
    machine: Arc<Machine>,
    /// The first half serves sessions and small transfers. The second half serves bulk transfers,
    /// so that neither a renewal nor a small read ever waits behind one.
    workers: Vec<Worker>,
    /// How many connections of each purpose have been handed to a worker.
    admitted: [usize; 3],
    /// Each open channel has a clone of this.
    channel_count: Arc<()>,
    session_table: SessionTable<Arc<Session>>,
    pruned_at: Instant,
    server_hello: ServerHello,
    started: Instant,
}

impl Acceptor {
    fn open(config: Config) -> Result<Self, Error> {
        let listener = Listener::open(config.listen, config.keyring)?;
        let region = Region::open(&config.region_path, config.region_len)?;
        let origin = region.origin();
        let server_hello = ServerHello {
            region_len: region.len(),
            incarnation: u64::from_le_bytes(handshake::random()),
            uptime: Duration::ZERO,
            keep_alive: config.keep_alive,
        };
        let threads = 2 * config.threads.max(1);
        let nic = Nic::new(config.latency, config.atomics_per_s);
        let machine = Arc::new(Machine { region, nic, barrier: ExecutionBarrier::new(threads) });
        let workers = (0..threads).map(|index| Worker::start(index, machine.clone()));
        let workers = workers.collect::<io::Result<_>>()?;
        let (session_table, started) = (SessionTable::new(config.keep_alive), Instant::now());
        Ok(Self {
            listener,
            origin,
            machine,
            workers,
            admitted: [0; 3],
            channel_count: Arc::new(()),
            session_table,
            pruned_at: started,
            server_hello,
            started,
        })
    }

    async fn serve(&mut self) {
        loop {
            let client = self.listener.next(&self.machine.region).await;
            if let Err(error) = self.admit(client).await {
                log::debug!("lost a client while sending the server hello: {error}");
            }
            if self.pruned_at.elapsed() > KEEP_ALIVE {
                self.pruned_at = Instant::now();
                // A session that no connection refers to has nothing left to execute.
                self.session_table.retain(|session| Arc::strong_count(session) > 1);
            }
        }
    }

    /// An answer always fits the empty send buffer, so no client can hold up the next one here.
    async fn admit(&mut self, client: Admitted) -> io::Result<()> {
        let Admitted { mut stream, hello, credential } = client;
        let token = KeepAliveToken(now());
        let session = match hello.purpose {
            Purpose::TcpControl => self.begin(hello, token),
            Purpose::TcpSmallChannel | Purpose::TcpBulkChannel => {
                let session = self.session_table.get(hello.session);
                session.filter(|session| self.has_room_for_channel(session)).cloned()
            }
            _ => return handshake::answer(&mut stream, Verdict::WrongTransport).await,
        };
        let Some(session) = session else {
            return handshake::answer(&mut stream, Verdict::Stale).await;
        };
        let server_hello = ServerHello { uptime: self.started.elapsed(), ..self.server_hello };
        handshake::answer(&mut stream, Verdict::Welcome(server_hello, token)).await?;
        let socket = stream.into_std()?;
        let (ordinary, bulk) = self.workers.split_at(self.workers.len() / 2);
        let channel =
            |socket, session| Box::new(Channel::new(socket, session, self.channel_count.clone()));
        let (kind, workers, peer): (_, _, Box<dyn Peer>) = match hello.purpose {
            Purpose::TcpSmallChannel => (0, ordinary, channel(socket, session)),
            Purpose::TcpBulkChannel => (1, bulk, channel(socket, session)),
            _ => (2, ordinary, Box::new(Connection::new(socket, session, credential))),
        };
        self.admitted[kind] += 1;
        workers[self.admitted[kind] % workers.len()].hand(peer);
        Ok(())
    }

    /// Channels get at most half of the node's files, so that sessions always fit. Beyond a quarter,
    /// a session gets no more than two, so that every client can still transfer.
    fn has_room_for_channel(&self, session: &Arc<Session>) -> bool {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        // The session table and the session's own connection have the other two references.
        let share = if Arc::strong_count(session) < 2 + 2 { files / 2 } else { files / 4 };
        Arc::strong_count(&self.channel_count) as u64 <= share
    }

    fn begin(&mut self, hello: Hello, token: KeepAliveToken) -> Option<Arc<Session>> {
        let session =
            Arc::new(Session::new(SessionDeadline::new(token, self.server_hello.keep_alive)));
        for replaced in self.session_table.admit(hello.session, session.clone())? {
            replaced.end();
        }
        Some(session)
    }
}

/// A NIC does not wait for a core, so this thread and the workers that it starts take a higher
/// priority, where the process may. The listener needs that priority too. After an outage, a client
/// that is admitted seconds later than the others could lose its lease.
fn outrank_clients() {
    const NICE: i32 = -15;
    let thread = Some(rustix::thread::gettid());
    _ = getpriority_process(thread).and_then(|nice| setpriority_process(thread, nice.min(NICE)));
}
