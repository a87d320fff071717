//! All that a node's CPU does: it connects queue pairs, and destroys those whose session is over.
//!
//! Everything runs on one thread and a queue pair is destroyed without waiting for anything, so
//! whatever this thread says next, it says after the device has stopped serving that pair.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use keelring_node::{Admitted, Config, Credential, Listener, Node};
use keelring_verbs::handshake::{self, Purpose, Verdict};
use keelring_verbs::keep_alive::{SessionDeadline, SessionTable, now};
use keelring_verbs::{KeepAliveToken, ServerHello};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify};
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;
use zerocopy::IntoBytes;

use super::pairs::{Endpoint, Pairs};
use super::responder::Responder;
use super::wire::{Offer, receive};
use crate::{Device, Error};

/// How often the node looks for sessions to end.
const ROUND: Duration = Duration::from_millis(25);

/// Starts a memory node on RDMA, and pins all of its region. Clients know it by `address`, which
/// decides what `device` leaves open. The emulated NIC's part of `config` does not apply.
pub fn start_node(config: Config, device: Device, address: IpAddr) -> Result<Node, Error> {
    Node::start_with(move || {
        // Pinning a large region takes a while. Until then clients are refused, not kept waiting.
        let responder = Responder::open(&config, &device, address)?;
        let listener = Listener::open(config.listen, config.keyring)?;
        let (address, origin) = (listener.address(), responder.region.origin());
        Ok((address, origin, Acceptor::new(responder, config.keep_alive).serve(listener)))
    })
}

struct Acceptor {
    session_table: RefCell<SessionTable<Rc<Session>>>,
    /// No session that is still connected falls due before this time.
    clear_until: Cell<u64>,
    connecting: Mutex<()>,
    responder: Responder,
    server_hello: ServerHello,
    started: Instant,
}

struct Session {
    session_deadline: SessionDeadline,
    credential: Credential,
    pairs: RefCell<Option<Pairs>>,
    ended: Notify,
}

impl Session {
    fn end(&self) {
        self.session_deadline.cut();
        self.pairs.take();
        self.ended.notify_one();
    }
}

impl Acceptor {
    fn new(responder: Responder, keep_alive: bool) -> Rc<Self> {
        let server_hello = ServerHello {
            region_len: responder.region.len(),
            incarnation: u64::from_le_bytes(handshake::random()),
            uptime: Duration::ZERO,
            keep_alive,
        };
        let (session_table, started) =
            (RefCell::new(SessionTable::new(keep_alive)), Instant::now());
        Rc::new(Self {
            session_table,
            clear_until: Cell::new(0),
            connecting: Mutex::new(()),
            responder,
            server_hello,
            started,
        })
    }

    async fn serve(self: Rc<Self>, mut listener: Listener) {
        spawn_local(self.clone().do_rounds());
        loop {
            let client = listener.next(&self.responder.region).await;
            let acceptor = self.clone();
            spawn_local(async move {
                if let Err(error) = acceptor.attend(client).await {
                    log::debug!("a session ended: {error}");
                }
            });
        }
    }

    async fn do_rounds(self: Rc<Self>) {
        loop {
            self.end_overdue();
            // The device does not tell us when it writes, so we assume that it always does.
            self.responder.region.note_change();
            sleep(ROUND).await;
        }
    }

    /// A device cannot be given a deadline, so a session ends a little early rather than late.
    fn end_overdue(&self) {
        let horizon = now() + 2 * ROUND.as_nanos() as u64;
        self.session_table.borrow_mut().retain(|session| {
            let dead = session.session_deadline.is_dead(horizon) || session.credential.is_revoked();
            if dead {
                session.end();
            }
            !dead
        });
        self.clear_until.set(horizon);
    }

    /// One session, from its server hello to its end.
    async fn attend(&self, client: Admitted) -> io::Result<()> {
        let Admitted { mut stream, hello, credential } = client;
        if hello.purpose != Purpose::Rdma {
            return handshake::answer(&mut stream, Verdict::WrongTransport).await;
        }
        let token = KeepAliveToken(now());
        let session_deadline = SessionDeadline::new(token, self.server_hello.keep_alive);
        let session = Rc::new(Session {
            session_deadline,
            credential,
            pairs: RefCell::default(),
            ended: Notify::new(),
        });
        let Some(replaced) = self.session_table.borrow_mut().admit(hello.session, session.clone())
        else {
            return handshake::answer(&mut stream, Verdict::Stale).await;
        };
        replaced.iter().for_each(|earlier| earlier.end());

        // The end is looked at first, so that an ended session never gets queue pairs.
        let outcome = tokio::select! {
            biased;
            () = session.ended.notified() => Ok(()),
            Err(error) = self.converse(&mut stream, &session, token) => Err(error),
        };
        session.end();
        outcome
    }

    async fn converse(
        &self,
        stream: &mut TcpStream,
        session: &Session,
        token: KeepAliveToken,
    ) -> io::Result<Infallible> {
        let server_hello = ServerHello { uptime: self.started.elapsed(), ..self.server_hello };
        handshake::answer(stream, Verdict::Welcome(server_hello, token)).await?;
        let endpoint = receive(stream).await?;
        let offer = tokio::select! {
            biased;
            _ = stream.read_u8() => return Err(io::Error::other("the client gave up waiting")),
            offer = self.connect(session, &endpoint) => offer.map_err(io::Error::other)?,
        };
        stream.write_all(offer.as_bytes()).await?;
        loop {
            let ack = KeepAliveToken(stream.read_u64_le().await?);
            let heard = now();
            session.session_deadline.ack(ack, heard);
            // The answer vouches that no overdue session is left. After a pause of this process,
            // the ack may be here before the next round is.
            if heard >= self.clear_until.get() {
                self.end_overdue();
            }
            stream.write_u64_le(heard).await?;
        }
    }

    /// A device takes its time over new queue pairs. So when a whole fleet connects at once, they
    /// are made for one session at a time, and the others' acks are answered in between.
    async fn connect(&self, session: &Session, endpoint: &Endpoint) -> Result<Offer, Error> {
        let _turn = self.connecting.lock().await;
        yield_now().await;
        let (pairs, offer) = (self.responder.connect(endpoint))
            .inspect_err(|error| log::warn!("cannot connect a client's queue pairs: {error}"))?;
        session.pairs.replace(Some(pairs));
        Ok(offer)
    }
}
