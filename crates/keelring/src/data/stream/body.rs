//! A stream's state, and how its chunks are moved off servers that drain, or that have failed.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, TryLockError};
use std::time::Duration;

use keelring_protocol::client::cache::Notices;
use keelring_protocol::{ServerId, planted};

use super::Overflow;
use super::chunk::{Chunk, Chunks, Place, Replica, Replicas};
use super::contents::Contents;
use super::fetch::{Fetch, Pace};
use super::target::{Target, Writes};
use crate::data::store::BlockingStore;
use crate::os::clock;
use crate::shared::Shared;
use crate::{Result, ServerSet, StoreOptions};

/// How long the read or the write of a move may take. Other streams wait meanwhile.
const MOVE_DEADLINE: Duration = Duration::from_secs(3);

/// What the handles of a stream, its readers and the client's keeper share.
pub(super) struct Body {
    /// Locked while an append waits for the pool.
    pub contents: Mutex<Contents>,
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
        let contents = Contents::new(target.clone(), Arc::clone(&chunks)).into();
        Body {
            contents,
            chunks,
            len: 0.into(),
            is_adopted: false.into(),
            pace: Arc::default(),
            target,
        }
    }

    /// Starts a read for a user.
    pub fn fetch(&self, chunk: &Arc<Chunk>, buffer: Vec<u8>, deadline: Duration) -> Fetch {
        let stream = (&self.target.shared, &self.pace);
        Fetch::start(stream, chunk.clone(), buffer, deadline, Notices::Avoided)
    }

    /// Replaces the copies that are lost, draining or on `failed` servers. Says whether nothing is left to do.
    pub fn tend(self: &Arc<Self>, failed: ServerSet) -> bool {
        let (mut is_done, mut offset) = (self.settle(), 0);
        while let Some(chunk) = self.chunks.from(offset, 1).pop()
            && Arc::strong_count(self) > 1
        {
            // If the pool has refused one chunk, it would refuse the next.
            let Ok(is_mended) = self.mend(&chunk, failed) else { return false };
            (is_done, offset) = (is_done && is_mended, chunk.end());
        }
        is_done
    }

    /// Collects the writes that an idle owner has left behind, since they hold pages too.
    fn settle(&self) -> bool {
        let mut contents = match self.contents.try_lock() {
            _ if planted!("idle-writer-keeps-its-pages") => return true,
            Ok(contents) => contents,
            Err(TryLockError::Poisoned(contents)) => contents.into_inner(),
            Err(TryLockError::WouldBlock) => return false,
        };
        let mut outcomes = std::iter::repeat_with(|| contents.settle_first(&mut self.store()));
        matches!(outcomes.find(|outcome| !matches!(outcome, Ok(true))), Some(Ok(false)))
    }

    /// The old copies stay until the new ones are written, so a failure at any step loses nothing.
    fn mend(&self, chunk: &Arc<Chunk>, failed: ServerSet) -> Result<bool> {
        let (target, shared) = (&self.target, &self.target.shared);
        let Place::Pool(mut replicas) = chunk.place() else { return Ok(true) };
        replicas.retain(|replica| replica.is_held(shared));
        let (sites, home, mut kept) = (shared.cache.sites(), target.home(), Replicas::new());
        for replica in &replicas {
            let is_fit = |server: ServerId| {
                !sites.is_draining(server)
                    && !failed.contains(server.get())
                    && home.is_none_or(|home| home == server)
                    && kept.iter().all(|other| sites.are_apart(server, other.server()))
            };
            if replica.servers().all(is_fit) {
                kept.push(replica.clone());
            }
        }
        if kept.len() == target.copies() || replicas.is_empty() {
            return Ok(true);
        }
        let answers =
            |it: &Arc<Replica>| it.servers().all(|at| shared.cache.is_valid(at, clock::now()));
        let others = kept.iter().map(|replica| replica.server()).collect();
        if !replicas.iter().any(answers) || !self.store().may_grab_apart(others) {
            return Ok(false);
        }
        let stream = (shared, &self.pace);
        let read = Fetch::start(stream, chunk.clone(), Vec::new(), MOVE_DEADLINE, Notices::Ignored);
        let Some(bytes) = read.finish().map(Arc::new) else {
            return Ok(false);
        };
        chunk.move_to(match target.finish(&mut self.store(), &bytes, (kept, Writes::new())) {
            Err(why) if why.is_full() => target.spill(&bytes, why)?,
            outcome => outcome?,
        });
        Ok(true)
    }

    /// Begins a call whose error reaches no user.
    fn store(&self) -> BlockingStore<'_> {
        let options = self.target.options.with_full_wait(Duration::ZERO);
        let notices =
            if planted!("keeper-takes-the-notice") { Notices::Given } else { Notices::Ignored };
        self.target.store_with(options.with_deadline(MOVE_DEADLINE), notices)
    }
}
