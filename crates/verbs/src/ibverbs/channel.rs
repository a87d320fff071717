//! A channel: a connection of its own, which the calling thread posts to and polls.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{io, mem};

use rustix::event::{EventfdFlags, eventfd};

use super::completion::SPIN;
use super::driver_thread;
use super::error::Error;
use super::nic::Nic;
use super::node_stream::{NodeHandle, RemotePair};
use super::send_queue::{RETRIES, SendQueue};
use super::transfers::{DEPTH, TransferLists};
use super::wire::{RemoteMemory, Traffic};
use crate::channel::{Channel, ChannelError, Class, Direction, Extent, Progress, Readiness};

/// What a channel needs from its session.
#[derive(Clone, Debug)]
pub(super) struct RdmaOpener {
    pub nic: Arc<Nic>,
    pub node: Arc<NodeHandle>,
    /// The node's memory that the channels reach, and its size.
    pub window: RemoteMemory,
    pub window_len: u64,
    pub unclaimed: Arc<Unclaimed>,
}

/// A connection that another thread is making. That thread makes `is_done` readable at the end.
#[derive(Debug)]
struct PendingConnection {
    class: Class,
    outcome: mpsc::Receiver<Result<ChannelConnection, Error>>,
    is_done: Arc<OwnedFd>,
}

/// The attempts whose channels were dropped too early. The next channel takes such an attempt
/// over, and with it a place in the node's queue. If every impatient caller went to the back of
/// that queue, a busy node would make queue pairs only for callers that had left.
#[derive(Debug, Default)]
pub(super) struct Unclaimed(Mutex<Vec<PendingConnection>>);

impl Unclaimed {
    fn claim(&self, class: Class) -> Option<PendingConnection> {
        let mut attempts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let oldest = attempts.iter().position(|attempt| attempt.class == class)?;
        Some(attempts.remove(oldest))
    }

    /// The session's thread may call this, so it does not wait for the lock.
    fn leave(&self, attempt: PendingConnection) {
        match self.0.try_lock() {
            Ok(mut attempts) => attempts.push(attempt),
            Err(_) => driver_thread::discard(attempt),
        }
    }
}

impl Drop for Unclaimed {
    fn drop(&mut self) {
        let attempts = mem::take(self.0.get_mut().unwrap_or_else(PoisonError::into_inner));
        // Their connections may have been made meanwhile.
        if !attempts.is_empty() {
            driver_thread::discard(attempts);
        }
    }
}

/// Both ends of a channel's connection.
#[derive(Debug)]
pub(super) struct ChannelConnection {
    pub queue: SendQueue,
    pub remote: RemotePair,
}

impl RdmaOpener {
    /// Makes a connection, and blocks until that is done.
    pub fn connect(&self, class: Class, retries: u8) -> Result<ChannelConnection, Error> {
        // The bulk ring holds what a port of 200 Gb/s moves in three round trips. With it, all
        // channels to four servers stay within the usual limit of 8 MiB on locked memory.
        let ring_len = match class {
            Class::Small => 64 << 10,
            Class::Bulk => 256 << 10,
        };
        let mut queue = SendQueue::new(&self.nic, Traffic::Data, DEPTH, ring_len)?;
        let (remote, theirs) = self.node.open_pair(queue.pair.endpoint())?;
        queue.pair.connect(&theirs, retries)?;
        Ok(ChannelConnection { queue, remote })
    }

    /// Gives a channel at once, and connects it on another thread.
    pub fn open(&self, class: Class) -> Result<Box<dyn Channel>, ChannelError> {
        if self.node.gate.has_ended() {
            return Err(session_ended());
        }
        let attempt = self.unclaimed.claim(class).map_or_else(|| self.attempt(class), Ok)?;
        Ok(self.channel(ChannelState::Connecting(attempt)))
    }

    fn attempt(&self, class: Class) -> Result<PendingConnection, ChannelError> {
        let is_done = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let is_done = Arc::new(is_done.map_err(|error| ChannelError::Resources(error.into()))?);
        let (sender, outcome) = mpsc::sync_channel(1);
        let (opener, signal) = (self.clone(), is_done.clone());
        driver_thread::spawn(move || {
            _ = sender.send(opener.connect(class, RETRIES));
            _ = rustix::io::write(&signal, &1u64.to_ne_bytes());
        })
        .map_err(ChannelError::Resources)?;
        Ok(PendingConnection { class, outcome, is_done })
    }

    /// Gives a channel that is connected, and blocks until it is.
    pub fn open_now(&self, class: Class) -> Result<Box<dyn Channel>, Error> {
        Ok(self.channel(ChannelState::Connected(Box::new(self.connect(class, RETRIES)?))))
    }

    fn channel(&self, state: ChannelState) -> Box<dyn Channel> {
        Box::new(RdmaChannel {
            opener: self.clone(),
            state,
            transfers: TransferLists::default(),
            unreported: Progress::default(),
            failure: None,
        })
    }
}

#[derive(Debug)]
struct RdmaChannel {
    opener: RdmaOpener,
    state: ChannelState,
    transfers: TransferLists,
    /// What has happened since the last poll, and what has gone wrong.
    unreported: Progress,
    failure: Option<ChannelError>,
}

#[derive(Debug)]
enum ChannelState {
    Connecting(PendingConnection),
    Connected(Box<ChannelConnection>),
    Dropped,
}

impl RdmaChannel {
    /// Moves what can be moved, and keeps the outcome for the next poll.
    fn advance(&mut self) {
        if self.failure.is_none() {
            self.failure = self.try_advance().err();
        }
    }

    fn try_advance(&mut self) -> Result<(), ChannelError> {
        let gate = &self.opener.node.gate;
        if gate.has_ended() {
            return Err(session_ended());
        }
        if let ChannelState::Connecting(PendingConnection { outcome, .. }) = &self.state {
            self.state = match outcome.try_recv() {
                Ok(connection) => ChannelState::Connected(Box::new(connection?)),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(error) => return Err(ChannelError::Broken(error.to_string())),
            };
            self.unreported.moved = true;
        }
        let ChannelState::Connected(connection) = &mut self.state else { return Ok(()) };
        if self.transfers.outstanding().is_some() {
            // SAFETY: the callers of `post` keep their lists valid, and this is our only queue.
            let (pieces, lists) = unsafe { self.transfers.collect(&mut connection.queue) }?;
            self.unreported.moved |= pieces > 0;
            self.unreported.completed += lists;
        }
        if self.transfers.has_backlog() && gate.is_open() {
            // SAFETY: as above.
            unsafe { self.transfers.post(&mut connection.queue, self.opener.window) }?;
        }
        Ok(())
    }
}

impl Channel for RdmaChannel {
    unsafe fn post(&mut self, direction: Direction, list: &[Extent]) {
        let fits = |extent: &Extent| {
            let end = extent.address.checked_add(extent.len as u64);
            end.is_some_and(|end| end <= self.opener.window_len)
        };
        // The device would refuse such an extent too, but only after moving those before it.
        if !list.iter().all(fits) {
            self.failure = Some(ChannelError::Broken("an extent lies outside the region".into()));
            return;
        }
        self.transfers.push(&self.opener.nic, direction, list);
        self.advance();
    }

    fn poll(&mut self) -> Result<Progress, ChannelError> {
        self.advance();
        match self.failure.take() {
            None => Ok(mem::take(&mut self.unreported)),
            Some(failure) => {
                self.failure = Some(ChannelError::Broken(failure.to_string()));
                Err(failure)
            }
        }
    }

    fn arm(&mut self) -> Option<Readiness<'_>> {
        if let ChannelState::Connected(connection) = &self.state
            && let Err(error) = connection.queue.completions().arm()
        {
            self.failure.get_or_insert(error.into());
        }
        self.advance();
        let fd = match &self.state {
            _ if self.failure.is_some() || self.unreported.moved => return None,
            ChannelState::Connecting(attempt) => attempt.is_done.as_fd(),
            ChannelState::Connected(connection) => connection.queue.completions().as_fd(),
            ChannelState::Dropped => return None,
        };
        Some(Readiness { fd, or_writable: false })
    }

    fn spin(&self) -> Duration {
        if self.transfers.outstanding().is_some() { SPIN } else { Duration::ZERO }
    }
}

impl Drop for RdmaChannel {
    fn drop(&mut self) {
        let ChannelConnection { queue, mut remote } =
            match mem::replace(&mut self.state, ChannelState::Dropped) {
                ChannelState::Connected(connection) => *connection,
                ChannelState::Connecting(attempt) if self.failure.is_none() => {
                    return self.opener.unclaimed.leave(attempt);
                }
                ChannelState::Connecting(attempt) => return driver_thread::discard(attempt),
                ChannelState::Dropped => return,
            };
        remote.may_be_writing = self.transfers.outstanding() == Some(Direction::Write);
        drop(remote);
        // The device lets go of the caller's memory only when the queue pair has been destroyed.
        match self.transfers.outstanding() {
            Some(_) => drop(queue),
            None => driver_thread::discard(queue),
        }
    }
}

fn session_ended() -> ChannelError {
    ChannelError::Broken("the session has ended".into())
}

impl From<Error> for ChannelError {
    fn from(error: Error) -> Self {
        match error {
            Error::LockedMemory { .. } => Self::Resources(io::Error::other(error)),
            _ => Self::Broken(error.to_string()),
        }
    }
}
