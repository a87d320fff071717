//! A stream's state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use super::Overflow;
use super::chunk::{Chunk, Chunks};
use super::contents::Contents;
use super::fetch::{Fetch, Pace};
use super::target::Target;
use super::turns::Turns;
use crate::StoreOptions;
use crate::shared::Shared;

/// What the handles of a stream, its readers and the client's keeper share.
pub(super) struct Body {
    /// Locked while an append waits for the pool.
    pub contents: Turns<Contents>,
    pub chunks: Arc<Chunks>,
    /// The bytes of the appends that have succeeded.
    pub len: AtomicU64,
    /// Whether the keeper knows of the stream.
    pub is_adopted: AtomicBool,
    pub pace: Arc<Pace>,
    pub target: Arc<Target>,
}

impl Body {
    pub fn new(shared: Arc<Shared>, options: StoreOptions, overflow: Option<Overflow>) -> Body {
        let (target, chunks) = (Arc::new(Target::new(shared, options, overflow)), Arc::default());
        let contents = Turns::new(Contents::new(target.clone(), Arc::clone(&chunks)));
        Body {
            contents,
            chunks,
            len: 0.into(),
            is_adopted: false.into(),
            pace: Arc::default(),
            target,
        }
    }

    /// Starts to read a chunk.
    pub fn fetch(&self, chunk: &Arc<Chunk>, buffer: Vec<u8>, deadline: Duration) -> Fetch {
        let stream = (&self.target.shared, &self.pace);
        Fetch::start(stream, chunk.clone(), buffer, deadline)
    }
}
