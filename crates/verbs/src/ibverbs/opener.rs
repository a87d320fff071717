//! Makes the connections of a session's channels, and takes back those that a caller gave up on.
//! All of that runs on the session's thread, which leaves the driver's calls to the driver thread.

use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use rustix::event::{EventfdFlags, eventfd};

use super::domain::Domain;
use super::driver_thread::{DriverOwned, DriverThread};
use super::error::{Error, failed};
use super::node_stream::{NodeHandle, RemotePair};
use super::send_queue::{RETRIES, SendQueue};
use super::wire::RemoteMemory;
use crate::channel::Class;
use crate::event_loop::sleep;

/// How often the verbs of a dropped channel are polled.
const DRAIN_PERIOD: Duration = Duration::from_millis(1);

/// What a channel needs from its session.
#[derive(Clone)]
pub(super) struct RdmaOpener {
    pub domain: Arc<DriverOwned<Domain>>,
    pub driver: DriverThread,
    pub node: Arc<NodeHandle>,
    /// The node's memory that the channels reach, and its size.
    pub window: RemoteMemory,
    pub window_len: u64,
    pub keep_alive: bool,
    /// By class.
    pub spares: Arc<[Spares; 2]>,
}

/// The connections that no channel has. The next channel takes one over. If every impatient caller
/// went to the back of the node's queue, a busy node would make queue pairs only for callers that
/// had left.
#[derive(Default)]
pub(super) struct Spares {
    pub connected: SegQueue<ChannelConnection>,
    pub pending: SegQueue<PendingConnection>,
}

/// Both ends of a channel's connection.
pub(super) struct ChannelConnection {
    pub queue: DriverOwned<SendQueue>,
    pub remote: RemotePair,
}

/// A connection that is being made. `is_done` becomes readable at the end.
pub(super) struct PendingConnection {
    pub outcome: mpsc::Receiver<Result<ChannelConnection, Error>>,
    pub is_done: Arc<OwnedFd>,
}

/// Wakes the channel that waits for a connection, even if the session has ended instead.
struct DoneSignal(Arc<OwnedFd>);

impl Drop for DoneSignal {
    fn drop(&mut self) {
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }
}

impl RdmaOpener {
    pub fn spares(&self, class: Class) -> &Spares {
        &self.spares[class as usize]
    }

    pub async fn connect(&self, class: Class, retries: u8) -> Result<ChannelConnection, Error> {
        let (domain, driver) = (self.domain.clone(), self.driver.clone());
        let create = move || domain.channel_queue(class).map(|queue| driver.own(queue));
        let mut queue = self.driver.run(create).await?;
        let (remote, theirs) = self.node.open_pair(queue.pair.endpoint()).await?;
        let connect = move || queue.pair.connect(&theirs, retries).map(|()| queue);
        Ok(ChannelConnection { queue: self.driver.run(connect).await?, remote })
    }

    /// Starts to make a connection, from any thread.
    pub fn begin(&self, class: Class) -> Result<PendingConnection, Error> {
        let is_done = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        let is_done = Arc::new(is_done.map_err(failed("make a descriptor"))?);
        let (sender, outcome) = mpsc::sync_channel(1);
        let (opener, signal) = (self.clone(), DoneSignal(is_done.clone()));
        self.node.spawn(async move {
            _ = sender.send(opener.connect(class, RETRIES).await);
            drop(signal);
        });
        Ok(PendingConnection { outcome, is_done })
    }

    /// Takes over a connection whose channel was dropped with `verbs` outstanding, none of which
    /// touches the caller's memory. If they are WRITEs, the gate stays closed until they have
    /// completed or been revoked, whichever is first.
    ///
    /// Completing needs only the devices, so a stopped node costs neither the lease nor the channel.
    /// Revoking does not wait for a retransmission, so a running node opens the gate sooner.
    pub fn drain(&self, class: Class, connection: ChannelConnection, verbs: usize, writes: bool) {
        let (opener, ChannelConnection { mut queue, remote }) = (self.clone(), connection);
        if writes {
            self.node.gate.hold();
        }
        self.node.spawn(async move {
            let kept = {
                let mut completed = pin!(complete(&mut queue, verbs));
                tokio::select! {
                    biased;
                    () = &mut completed => Some(remote),
                    () = opener.node.until_running() => {
                        if writes {
                            tokio::select! {
                                () = completed => {}
                                () = remote.revoke() => {}
                            }
                        }
                        None
                    }
                }
            };
            if let Some(remote) = kept {
                opener.spares(class).connected.push(ChannelConnection { queue, remote });
            } else if !opener.keep_alive
                && let Ok(pending) = opener.begin(class)
            {
                // The node runs now, and may not when the next channel is opened.
                opener.spares(class).pending.push(pending);
            }
            if writes {
                opener.node.gate.release();
            }
        });
    }

    /// Closes the gate until the node has revoked a queue pair whose WRITEs can no longer complete.
    pub fn revoke(&self, remote: RemotePair) {
        let node = self.node.clone();
        node.gate.hold();
        self.node.spawn(async move {
            remote.revoke().await;
            node.gate.release();
        });
    }
}

/// Waits until so many verbs have succeeded. After a failure they are in doubt, and this never ends.
async fn complete(queue: &mut SendQueue, mut verbs: usize) {
    while let Ok(completed) = queue.collect() {
        verbs -= completed;
        if verbs == 0 {
            return;
        }
        sleep(DRAIN_PERIOD).await;
    }
    std::future::pending().await
}
