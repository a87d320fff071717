//! One pass of a keeper over its streams, and what it has learnt of the servers.
//!
//! A failure can take seconds. So a pass meets each one once, however many chunks and streams it would strike,
//! and goes on with the chunks that need other servers.

use crate::{Error, Result, ServerSet};

/// Which copies a pass replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    /// Those that are lost, or on a failed server.
    Repair,
    /// Also those that are only in the wrong place.
    Move,
}

/// The servers that may take a chunk's new copies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Wish {
    /// The only one, for a stream that has a home.
    pub home: Option<keelring_protocol::ServerId>,
    /// The servers of the copies that stay.
    pub apart_from: ServerSet,
}

pub(crate) struct Pass {
    pub goal: Goal,
    /// The servers that have been silent for too long.
    pub failed: ServerSet,
    /// The servers of each chunk whose read has stalled.
    pub stalled: Vec<ServerSet>,
    /// The writes that have failed, with their lengths.
    refusals: Vec<(Wish, usize, Error)>,
}

impl Pass {
    pub(super) fn new(goal: Goal, failed: ServerSet) -> Pass {
        Pass { goal, failed, stalled: Vec::new(), refusals: Vec::new() }
    }

    /// Why such a write has failed before. A full server may still have room for a shorter chunk.
    pub fn refusal(&self, wish: Wish, len: usize) -> Option<&Error> {
        let mut refusals = self.refusals.iter().filter(|(refused, ..)| *refused == wish);
        refusals.find(|(_, refused, why)| len >= *refused || !why.is_full()).map(|(.., why)| why)
    }

    /// Makes a write, unless such a one has failed before.
    pub fn write<T>(
        &mut self,
        wish: Wish,
        len: usize,
        write: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        match self.refusal(wish, len) {
            Some(why) => Err(why.repeat()),
            None => write().inspect_err(|why| self.refusals.push((wish, len, why.repeat()))),
        }
    }
}
