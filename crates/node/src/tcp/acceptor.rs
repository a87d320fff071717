//! Turns TCP connections that have proved the key into sessions and channels, and hands each to a
//! worker.

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use keelring_verbs::handshake::{self, Hello, Purpose, Verdict};
use keelring_verbs::keep_alive::{SessionDeadline, SessionTable, now};
use keelring_verbs::{KEEP_ALIVE, KeepAliveToken, ServerHello};
use rustix::process::{Resource, getrlimit};
use tokio::task::spawn_local;

use crate::admission::shortage::Shortage;
use crate::tcp::barrier::{AdmittedSession, ExecutionBarrier};
use crate::tcp::channel::ChannelSocket;
use crate::tcp::channel_room::ChannelRoom;
use crate::tcp::connection::SessionSocket;
use crate::tcp::lag::LagMonitor;
use crate::tcp::machine::EmulatedServer;
use crate::tcp::nic::EmulatedNic;
use crate::tcp::peer::Peer;
use crate::tcp::relayed::RelayedSessions;
use crate::tcp::worker::Worker;
use crate::{Admitted, Config, Error, Executor, Listener, Origin, Region};

/// The state of the thread that accepts connections.
pub(crate) struct Acceptor {
    pub(crate) listener: Listener,
    pub(crate) origin: Origin,
    machine: Arc<EmulatedServer>,
    /// A third each serves sessions, small transfers and bulk transfers. So a renewal or a refill
    /// never waits behind page data, nor a small read behind a large one.
    workers: Vec<Worker>,
    /// How many connections of each purpose have been handed to a worker.
    admitted: [usize; 3],
    channels: ChannelRoom,
    session_table: SessionTable<Arc<AdmittedSession>>,
    relayed: RelayedSessions,
    pruned_at: Instant,
    server_hello: ServerHello,
    started: Instant,
}

impl Acceptor {
    pub(crate) fn open(config: Config) -> Result<Self, Error> {
        let listener =
            Listener::open(config.listen, config.keyring.clone(), config.number.clone())?;
        let region = Region::open(&config, Executor::Node)?;
        let origin = region.origin();
        let server_hello = region.first_hello(config.keep_alive);
        let ordinary = config.threads.max(1);
        let nic = EmulatedNic::new(config.latency, config.atomics_per_s);
        let barrier = ExecutionBarrier::new(3 * ordinary);
        let lag = LagMonitor::new(ordinary + 1, now());
        let (complaints, is_stopping) = Default::default();
        let machine =
            Arc::new(EmulatedServer { region, nic, barrier, lag, complaints, is_stopping });
        let mut workers = Vec::new();
        for kind in 0..3 {
            workers.extend(Worker::start_crew(kind * ordinary..(kind + 1) * ordinary, &machine)?);
        }
        let (session_table, started) = (SessionTable::new(config.keep_alive), Instant::now());
        Ok(Self {
            listener,
            origin,
            machine,
            workers,
            admitted: [0; 3],
            channels: ChannelRoom::default(),
            session_table,
            relayed: RelayedSessions::default(),
            pruned_at: started,
            server_hello,
            started,
        })
    }

    pub(crate) async fn serve(&mut self) {
        let shortage = self.listener.shortage();
        spawn_local(keep_checking_in(self.machine.clone(), self.workers_each(), shortage.clone()));
        let machine = self.machine.clone();
        spawn_local(async move { machine.region.watch_files().await });
        let machine = self.machine.clone();
        spawn_local(async move { machine.complaints.keep_watch(&machine.region).await });
        loop {
            let make_room = |hello: &Hello| {
                self.relayed.end_earlier(hello.session)
                    || self.relayed.end_silent(0, now())
                    || self.relayed.end_stalest()
            };
            let next = self.listener.next(&self.machine.region, make_room);
            let client = match select(pin!(next), pin!(shortage.has_lasted())).await {
                Either::Left((client, _)) => client,
                Either::Right(_) => {
                    // Each connection closes at its next request, which frees its file.
                    self.session_table.iter().for_each(|session| session.session_deadline.cut());
                    continue;
                }
            };
            if let Err(error) = self.admit(client).await {
                log::debug!("lost a client while sending the server hello: {error}");
            }
            if self.pruned_at.elapsed() > KEEP_ALIVE {
                self.pruned_at = Instant::now();
                // A session that no connection refers to has nothing left to execute.
                self.session_table.retain(|session| Arc::strong_count(session) > 1);
                self.channels.prune();
                self.relayed.end_silent(files_max() / 8, now());
            }
        }
    }

    /// See [`Region::holds_up_a_stop`].
    pub(crate) fn must_stay(&self) -> impl Fn() -> bool + use<> {
        let machine = self.machine.clone();
        move || machine.region.holds_up_a_stop()
    }

    /// Ends when the node has been asked to stop, and its clients have had notice of that.
    pub(crate) fn give_notice<'a>(&self, cue: &'a tokio::sync::Notify) -> impl Future + use<'a> {
        let machine = self.machine.clone();
        async move {
            cue.notified().await;
            machine.complaints.give_notice().await;
        }
    }

    /// Has the workers say goodbye on every session when they next check in, and waits until those have ended.
    pub(crate) async fn say_goodbye(&self) {
        self.machine.is_stopping.store(true, SeqCst);
        while self.session_table.iter().any(|session| !session.session_deadline.is_dead(now())) {
            tokio::time::sleep(crate::GOODBYE_POLL).await;
        }
    }

    /// An answer always fits the empty send buffer, so no client can hold up the next one here.
    async fn admit(&mut self, client: Admitted) -> io::Result<()> {
        let Admitted { mut stream, hello, credential, is_direct, terms } = client;
        let token = KeepAliveToken(now());
        let session = match hello.purpose {
            Purpose::TcpControl => self.begin(hello, token),
            Purpose::TcpSmallChannel | Purpose::TcpBulkChannel => {
                let session = self.session_table.get(hello.session);
                session.filter(|_| self.channels.make_room(&hello, files_max(), token.0)).cloned()
            }
            _ => return handshake::answer(&mut stream, &terms, Verdict::WrongTransport).await,
        };
        let Some(session) = session else {
            return handshake::answer(&mut stream, &terms, Verdict::Stale).await;
        };
        let server_hello = crate::region::with_clocks(self.server_hello, self.started);
        handshake::answer(&mut stream, &terms, Verdict::Welcome(server_hello, token)).await?;
        let (socket, link) = (Arc::new(stream.into_std()?), terms.link);
        let is_relayed = !is_direct && hello.purpose == Purpose::TcpControl;
        let relayed = is_relayed.then(|| self.relayed.begin(hello.session, token));
        self.relayed.add(hello.session, &socket);
        let mut channel = |socket, session, credential, link| {
            let place = self.channels.enter(&hello, &socket, token.0);
            Box::new(ChannelSocket::new(socket, session, credential, link, place))
        };
        let (kind, peer): (_, Box<dyn Peer>) = match hello.purpose {
            Purpose::TcpSmallChannel => (1, channel(socket, session, credential, link)),
            Purpose::TcpBulkChannel => (2, channel(socket, session, credential, link)),
            _ => (0, Box::new(SessionSocket::new(socket, session, credential, link, relayed))),
        };
        self.admitted[kind] += 1;
        let each = self.workers_each();
        self.workers[kind * each + self.admitted[kind] % each].hand(peer);
        Ok(())
    }

    /// How many workers serve each kind of connection.
    fn workers_each(&self) -> usize {
        self.workers.len() / self.admitted.len()
    }

    fn begin(&mut self, hello: Hello, token: KeepAliveToken) -> Option<Arc<AdmittedSession>> {
        let session = Arc::new(AdmittedSession::new(SessionDeadline::new(
            token,
            self.server_hello.keep_alive,
        )));
        for replaced in self.session_table.admit(hello.session, session.clone())? {
            replaced.end();
        }
        self.relayed.end_earlier(hello.session);
        Some(session)
    }
}

fn files_max() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Shows the lag monitor how far behind the listener is. This task queues with the handshakes.
/// A listener that cannot accept is behind too.
async fn keep_checking_in(machine: Arc<EmulatedServer>, thread: usize, shortage: Rc<Shortage>) {
    loop {
        machine.region.restores.expect_none();
        let time = now();
        if shortage.take_news() {
            machine.lag.fall_behind(time);
        }
        let due = machine.lag.check_in(thread, time);
        tokio::time::sleep(Duration::from_nanos(due - time)).await;
    }
}
