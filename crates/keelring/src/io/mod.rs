//! Reads and writes of pages. The background thread takes no part in them.
//!
//! A call becomes a [`Plan`](job::Plan), with one job for each server that it touches. A
//! [`Pipeline`](pipeline::Pipeline) runs jobs over a channel that it borrows from a
//! [`ChannelPool`], under the rules of the protocol's [`DataPath`]. The bytes move straight between
//! the channel and the caller's memory.
//!
//! A blocking call drives its own pipelines. A submitted transfer has no thread of its own to do
//! that, so it goes to an [I/O thread](io_thread), which exists only while it has work.

mod blocking;
mod buffer;
mod counters;
mod io_thread;
mod job;
mod pipeline;
mod pool;
mod range;
mod sleep;
mod submitted;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use keelring_protocol::DataPath;
use keelring_verbs::channel::Class;

pub(crate) use blocking::run;
pub use buffer::{Buffer, Registration};
use counters::Counters;
pub use counters::TransferStats;
use io_thread::IoThread;
pub(crate) use job::Plan;
use pool::ChannelPool;
pub use range::{ReadRange, WriteRange};
pub use submitted::Transfer;

use crate::Options;

const CLASSES: [Class; 2] = [Class::Small, Class::Bulk];

/// The most channels of one class that a client may keep to one server.
pub(crate) const CHANNELS_MAX: usize = 24;

/// A client's means of moving page data.
pub(crate) struct Io {
    servers: Box<[ServerIo]>,
    channels: Option<usize>,
    /// The deadline of the calls that take none.
    pub deadline: Duration,
    /// For reads and for writes.
    counters: [Counters; 2],
}

#[derive(Default)]
struct ServerIo {
    /// The path of the newest session. It is missing only before the first.
    path: ArcSwapOption<DataPath>,
    /// The channels for blocking calls, by class. They are sized when the first session begins.
    pools: OnceLock<[ChannelPool; 2]>,
    thread: IoThread,
}

impl Io {
    pub fn new(servers: usize, options: &Options) -> Io {
        Io {
            servers: (0..servers).map(|_| ServerIo::default()).collect(),
            channels: options.channels,
            deadline: options.transfer_deadline,
            counters: Default::default(),
        }
    }

    /// Takes over the path of a session that has just begun. Only the background thread calls this.
    pub fn attach(&self, server: usize, path: Arc<DataPath>) {
        let pool = |class| {
            let suggested = path.channels().map(|opener| opener.suggested(class));
            ChannelPool::new(class, self.channels.or(suggested).unwrap_or(1).clamp(1, CHANNELS_MAX))
        };
        self.servers[server].pools.get_or_init(|| CLASSES.map(pool));
        self.servers[server].path.store(Some(path));
    }

    /// Closes the channels and ends the I/O threads. Every path has ended by now.
    pub fn close(&self) {
        for server in &self.servers {
            server.thread.close();
            server.pools.get().into_iter().flatten().for_each(ChannelPool::close_idle);
        }
    }

    /// The figures for reads and for writes.
    pub fn stats(&self) -> [TransferStats; 2] {
        self.counters.each_ref().map(Counters::snapshot)
    }

    /// The path of the newest session with a server, if there has been one.
    pub fn path(&self, server: usize) -> Option<Arc<DataPath>> {
        self.servers[server].path.load_full()
    }
}
