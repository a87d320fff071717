//! The channels that a session opens ahead of need. Opening one needs the node's CPU.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};

use super::channel::RdmaOpener;
use super::error::Error;
use crate::channel::{Channel, ChannelError, ChannelOpener, Class};

/// Which classes of channel a client has used, in any of its sessions with a node.
#[derive(Debug, Default)]
pub(super) struct ClassesUsed([AtomicBool; 2]);

/// Hands out a session's spare channels, and opens others when those have run out.
#[derive(Debug)]
pub(super) struct SpareChannels {
    opener: RdmaOpener,
    used: Arc<ClassesUsed>,
    /// By class. The session's thread does not touch these once it has shared them.
    spares: Mutex<[Vec<Box<dyn Channel>>; 2]>,
    suggested: [usize; 2],
}

impl SpareChannels {
    /// Starts to open one channel of each class that the client has used before. After a node's
    /// restart, the whole fleet then gets its queue pairs while it is waiting to resume anyway.
    pub fn as_used_before(opener: RdmaOpener, used: Arc<ClassesUsed>) -> Self {
        let spares = Class::ALL.map(|class| {
            let was_used = used.0[class as usize].load(Relaxed);
            was_used.then(|| opener.open(class)).into_iter().flatten().collect()
        });
        // Every queue pair takes room in the node's NIC, so these are far fewer than threads.
        Self { opener, used, spares: Mutex::new(spares), suggested: [4, 2] }
    }

    /// Opens all the channels that a client will ask for, and blocks until they are connected. That
    /// is for a node without the keep-alive, whose process need not run once a session has begun.
    pub fn all(opener: RdmaOpener) -> Result<Self, Error> {
        let suggested = [2, 1];
        let [small, bulk] = Class::ALL.map(|class| {
            (0..suggested[class as usize]).map(|_| opener.open_now(class)).collect::<Result<_, _>>()
        });
        Ok(Self { opener, used: Arc::default(), spares: Mutex::new([small?, bulk?]), suggested })
    }
}

impl ChannelOpener for SpareChannels {
    fn open(&self, class: Class) -> Result<Box<dyn Channel>, ChannelError> {
        self.used.0[class as usize].store(true, Relaxed);
        let spare =
            self.spares.lock().unwrap_or_else(PoisonError::into_inner)[class as usize].pop();
        spare.map_or_else(|| self.opener.open(class), Ok)
    }

    fn suggested(&self, class: Class) -> usize {
        self.suggested[class as usize]
    }
}
