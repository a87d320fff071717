//! A session's own socket: requests come in, wait until the NIC model says so, and are executed.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use keelring_verbs::KeepAliveToken;
use keelring_verbs::handshake::Signer;
use keelring_verbs::keep_alive::now;
use keelring_verbs::tcp::WireFault;
use keelring_verbs::tcp::wire::{self, ReplyHeader, Request};

use crate::Credential;
use crate::tcp::barrier::AdmittedSession;
use crate::tcp::execute::{Reads, allocate, execute};
use crate::tcp::peer::{Close, Peer, Turn};
use crate::tcp::relayed::RelayedSession;

/// A connection moves about this much each way before the worker's other connections get a turn.
pub(crate) const TURN_BYTES: usize = 128 << 10;

/// We stop reading while this much is waiting its turn, so a client that floods us fills only its
/// own socket.
const WAITING_BYTES_MAX: usize = 256 << 10;

/// A drained buffer keeps at most this much memory beyond the worker's next sweep.
const IDLE_BYTES_MAX: usize = 4 << 10;

pub(crate) struct SessionSocket {
    socket: Arc<TcpStream>,
    session: Arc<AdmittedSession>,
    credential: Credential,
    signer: Option<Signer>,
    relayed: Option<Arc<RelayedSession>>,
    /// The whole requests that are waiting, then the start of the next.
    inbound: SocketBuffer,
    /// When each waiting request is due.
    waiting: VecDeque<u64>,
    waiting_len: usize,
    outbound: SocketBuffer,
    executed: u64,
}

impl SessionSocket {
    pub(crate) fn new(
        socket: Arc<TcpStream>,
        session: Arc<AdmittedSession>,
        credential: Credential,
        signer: Option<Signer>,
        relayed: Option<Arc<RelayedSession>>,
    ) -> Self {
        let (inbound, waiting, outbound) = Default::default();
        Self {
            socket,
            session,
            credential,
            signer,
            relayed,
            inbound,
            waiting,
            waiting_len: 0,
            outbound,
            executed: 0,
        }
    }

    /// How many bytes come in front of each request.
    fn signature_len(&self) -> usize {
        if self.signer.is_some() { Signer::LEN } else { 0 }
    }
}

impl Peer for SessionSocket {
    fn socket(&self) -> &TcpStream {
        &self.socket
    }

    fn wants_to_read(&self) -> bool {
        self.waiting_len < WAITING_BYTES_MAX
    }

    fn wants_to_write(&self) -> bool {
        !self.outbound.pending().is_empty()
    }

    /// When to call [`Self::respond`], unless the socket has to take the last replies first.
    fn due(&self) -> Option<u64> {
        self.waiting.front().copied().filter(|_| !self.wants_to_write())
    }

    /// Reads once, and queues the requests that are now whole.
    fn receive(&mut self, Turn { machine, scratch, .. }: &mut Turn<'_>) -> Result<(), Close> {
        let Some(len) = transferred(self.socket().read(scratch))? else { return Ok(()) };
        self.inbound.append().extend_from_slice(&scratch[..len]);
        let arrival = now();
        while let Some((signature, bytes)) =
            self.inbound.pending()[self.waiting_len..].split_at_checked(self.signature_len())
            && let Some(request) = Request::parse(bytes, machine.region.len())?
        {
            let bytes = &bytes[..request.wire_len()];
            if self.signer.as_mut().is_some_and(|signer| !signer.accepts(signature, bytes)) {
                return Err(WireFault::Forged.into());
            }
            self.session.session_deadline.ack(request.ack, arrival);
            request.guess.inspect(|guess| self.session.session_deadline.guess(*guess, arrival));
            let heard = request.guess.unwrap_or(request.ack);
            self.relayed.iter().for_each(|relayed| relayed.ack(heard, arrival));
            self.waiting.push_back(machine.nic.due(arrival, request.atomics));
            self.waiting_len += signature.len() + bytes.len();
        }
        Ok(())
    }

    /// Executes a turn's worth of the requests that are due, and writes once.
    fn respond(&mut self, &mut Turn { machine, worker, .. }: &mut Turn<'_>) -> Result<(), Close> {
        let time = now();
        if machine.lag.is_shut(time) {
            log::error!("the listener is stuck, so a session is ended; restart this node");
            return Err(WireFault::Dead.into());
        }
        while self.outbound.pending().len() < TURN_BYTES
            && self.waiting.front().is_some_and(|due| *due <= time)
        {
            let bytes = &self.inbound.pending()[self.signature_len()..];
            let request =
                Request::parse(bytes, machine.region.len())?.expect("a waiting request is whole");
            let writes = request.atomics > 0 || !request.payload.is_empty();
            if writes && !self.credential.may_write(&machine.region) {
                return Err(WireFault::Dead.into());
            }
            if let Some(channel) = request.revoke {
                self.session.revoke(channel);
            }
            allocate(&request, &machine.region).map_err(|_| WireFault::NoSpace)?;
            let replies = self.outbound.append();
            self.executed += 1;
            let reads = Reads::of_request(self.executed);
            let header = ReplyHeader {
                token: KeepAliveToken(time),
                len: request.reply_len,
                is_node_behind: machine.lag.is_behind(time),
            };
            let reply = || {
                replies.extend(header.encode());
                execute(&request, reads, &machine.region, replies);
            };
            machine.barrier.pass(worker, &self.session, reply).ok_or(WireFault::Dead)?;
            let len = self.signature_len() + request.wire_len();
            self.inbound.consume(len);
            self.waiting_len -= len;
            self.waiting.pop_front();
        }
        let pending = self.outbound.pending();
        let turn = &pending[..pending.len().min(2 * TURN_BYTES)];
        if !turn.is_empty()
            && let Some(len) = transferred(self.socket().write(turn))?
        {
            self.outbound.consume(len);
        }
        Ok(())
    }

    /// Housekeeping: notices a dead session that has fallen silent, and frees idle buffers.
    fn sweep(&mut self, now: u64) -> Result<(), Close> {
        self.inbound.shrink();
        self.outbound.shrink();
        // Until a request comes, nothing shows that the welcome has got past the relay.
        let is_unused = self.executed == 0 && self.waiting.is_empty();
        let is_over = self.session.session_deadline.is_dead(now)
            || self.credential.is_revoked()
            || is_unused && self.relayed.as_ref().is_some_and(|relayed| relayed.is_silent(now));
        if is_over { Err(WireFault::Dead.into()) } else { Ok(()) }
    }

    /// Ends the session, and so its channels.
    fn close(mut self: Box<Self>, why: Close) {
        self.session.session_deadline.cut();
        why.log(&self.socket);
        if let Close::Refused(fault) = why {
            self.outbound.append().extend(wire::refusal(fault));
            // A courtesy: the client learns of the end from the closed socket in any case.
            let _ = self.socket().write(self.outbound.pending());
        }
    }
}

/// How many bytes a read or write moved, or `None` if the socket was not ready.
fn transferred(result: io::Result<usize>) -> Result<Option<usize>, Close> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        Ok(0) | Err(_) => Err(Close::Gone),
        Ok(len) => Ok(Some(len)),
    }
}

/// Bytes that are appended at one end and consumed at the other.
#[derive(Default)]
struct SocketBuffer {
    bytes: Vec<u8>,
    consumed: usize,
}

impl SocketBuffer {
    fn pending(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    fn append(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// Moves the rest to the front only when that copies less than was consumed.
    fn consume(&mut self, len: usize) {
        self.consumed += len;
        if self.consumed >= self.pending().len() {
            self.bytes.drain(..std::mem::take(&mut self.consumed));
        }
    }

    fn shrink(&mut self) {
        if self.bytes.is_empty() && self.bytes.capacity() > IDLE_BYTES_MAX {
            self.bytes = Vec::new();
        }
    }
}
