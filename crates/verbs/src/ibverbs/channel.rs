//! A channel: a connection of its own, which the calling thread posts to and polls.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::TryRecvError;
use std::time::Duration;
use std::{io, mem};

use futures_util::future::join_all;

use super::completion::SPIN;
use super::error::Error;
use super::opener::{ChannelConnection, PendingConnection, RdmaOpener};
use super::send_queue::RETRIES;
use super::transfers::TransferLists;
use crate::channel::{
    Channel, ChannelError, ChannelOpener, Class, Direction, Extent, Progress, Readiness,
};

/// Which classes of channel a client has used, in any of its sessions with a node.
#[derive(Debug, Default)]
pub(super) struct ClassesUsed([AtomicBool; 2]);

/// Opens a session's channels.
pub(super) struct RdmaChannels {
    pub opener: RdmaOpener,
    pub used: Arc<ClassesUsed>,
}

impl RdmaChannels {
    /// Connects channels ahead of need, since that takes the node's CPU.
    ///
    /// With the keep-alive, this only starts on one of each class that the client has used before.
    /// After a node's restart, the fleet then gets its queue pairs while it waits to resume anyway.
    /// Without the keep-alive the node need not run later, so this waits for all of the channels:
    /// the suggested ones, and one more of each class for submitted transfers.
    /// A lease does not need them, so a client that is short of files or memory goes on with fewer.
    pub async fn prepare(&self) -> Result<(), Error> {
        let opener = &self.opener;
        for class in Class::ALL {
            if !opener.keep_alive {
                let all = (0..=self.suggested(class)).map(|_| opener.connect(class, RETRIES));
                for outcome in join_all(all).await {
                    match outcome {
                        Ok(connection) => opener.spares(class).connected.push(connection),
                        Err(error) if error.is_shortage() => {
                            crate::relay_log!(Warn, "{error}")
                        }
                        Err(error) => return Err(error),
                    }
                }
            } else if self.used.0[class as usize].load(Relaxed)
                && let Ok(pending) = opener.begin(class)
            {
                opener.spares(class).pending.push(pending);
            }
        }
        Ok(())
    }
}

impl ChannelOpener for RdmaChannels {
    fn open(&self, class: Class) -> Result<Box<dyn Channel>, ChannelError> {
        if self.opener.node.gate.has_ended() {
            return Err(ChannelError::SessionEnded);
        }
        self.used.0[class as usize].store(true, Relaxed);
        let spares = self.opener.spares(class);
        let state = match spares.connected.pop() {
            Some(connection) => ChannelState::Connected(Box::new(connection)),
            None => ChannelState::Connecting(
                spares.pending.pop().map_or_else(|| self.opener.begin(class), Ok)?,
            ),
        };
        Ok(Box::new(RdmaChannel {
            opener: self.opener.clone(),
            class,
            state,
            transfers: TransferLists::default(),
            unreported: Progress::default(),
            failure: None,
        }))
    }

    /// Every queue pair takes room in the node's NIC, so these are far fewer than threads.
    fn suggested(&self, class: Class) -> usize {
        (if self.opener.keep_alive { [4, 2] } else { [2, 1] })[class as usize]
    }

    fn is_prepared(&self) -> bool {
        !self.opener.keep_alive
    }
}

struct RdmaChannel {
    opener: RdmaOpener,
    class: Class,
    state: ChannelState,
    transfers: TransferLists,
    /// What has happened since the last poll, and what has gone wrong.
    unreported: Progress,
    failure: Option<ChannelError>,
}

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
            return Err(ChannelError::SessionEnded);
        }
        if let ChannelState::Connecting(pending) = &self.state {
            let spares = self.opener.spares(self.class);
            let (connection, is_spare) = match pending.outcome.try_recv() {
                Ok(connection) => (connection?, false),
                // A connection that has drained meanwhile serves as well.
                Err(TryRecvError::Empty) => match spares.connected.pop() {
                    Some(spare) => (spare, true),
                    None => return Ok(()),
                },
                Err(TryRecvError::Disconnected) => return Err(ChannelError::SessionEnded),
            };
            let before =
                mem::replace(&mut self.state, ChannelState::Connected(Box::new(connection)));
            if is_spare && let ChannelState::Connecting(pending) = before {
                spares.pending.push(pending);
            }
            self.unreported.moved = true;
        }
        let ChannelState::Connected(connection) = &mut self.state else { return Ok(()) };
        if self.transfers.outstanding().is_some() {
            // SAFETY: the callers of `post` keep their lists valid, and this is our only queue.
            let (pieces, lists) = unsafe { self.transfers.collect(&mut connection.queue) }?;
            self.unreported.moved |= pieces > 0;
            self.unreported.completed += lists;
        }
        if connection.remote.has_lapsed() {
            if self.transfers.outstanding().is_some() {
                return Err(ChannelError::Broken("the channel has lapsed".into()));
            } else if self.transfers.has_backlog() {
                // No verb is in doubt, so the rest can go on another connection.
                self.state = ChannelState::Connecting(self.opener.begin(self.class)?);
            }
        } else if self.transfers.has_backlog() && gate.is_open() {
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
        // A verb on the caller's own memory cannot outlast its queue pair, and only the node can
        // make another. Without the keep-alive the node may not be running, so all bytes are copied.
        let is_in_place = self.opener.keep_alive;
        let buffers = Some(&self.opener.domain.buffers).filter(|_| is_in_place);
        self.transfers.push(direction, list, |local, len| buffers?.key(local, len));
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

    fn is_connected(&self) -> bool {
        matches!(self.state, ChannelState::Connected(_))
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
        let (opener, transfers) = (&self.opener, &self.transfers);
        let is_sound = self.failure.is_none() && !opener.node.gate.has_ended();
        let connection = match mem::replace(&mut self.state, ChannelState::Dropped) {
            ChannelState::Connected(connection) => *connection,
            ChannelState::Connecting(pending) if is_sound => {
                return opener.spares(self.class).pending.push(pending);
            }
            _ => return,
        };
        let writes = transfers.outstanding() == Some(Direction::Write);
        // The node has revoked such a queue pair already, so no renewal need wait for that.
        let has_lapsed = connection.remote.has_lapsed();
        match transfers.outstanding_in_ring() {
            // The caller gave up at the gate, or the node may not be there to make another.
            Some(0) if is_sound && (transfers.has_backlog() || !opener.keep_alive) => {
                opener.spares(self.class).connected.push(connection);
            }
            Some(0) => {}
            Some(verbs) if is_sound && !has_lapsed => {
                opener.drain(self.class, connection, verbs, writes)
            }
            in_ring => {
                if writes && !has_lapsed {
                    opener.revoke(connection.remote);
                }
                // Until its queue pair is destroyed, a device repeats WRITEs and uses their memory.
                if writes || in_ring.is_none() {
                    drop(connection.queue.into_inner());
                }
            }
        }
    }
}

impl From<Error> for ChannelError {
    fn from(error: Error) -> Self {
        match error.is_shortage() {
            true => Self::Resources(io::Error::other(error)),
            false => Self::Broken(error.to_string()),
        }
    }
}
