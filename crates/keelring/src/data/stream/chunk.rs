//! A run of a stream's bytes, and the places that have it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use keelring_protocol::ServerId;
use keelring_protocol::client::store::StoreError;
use keelring_verbs::channel::Direction;
use smallvec::SmallVec;

use crate::data::store::{Attempt, BlockingStore, classify, plan};
use crate::data::transfer::attempt;
use crate::os::lock::lock;
use crate::shared::Shared;
use crate::{Error, LeaseId, Page, Result};

/// One copy of a chunk, in pages that are written once.
pub(super) struct Replica {
    pub pages: Vec<Page>,
    leases: SmallVec<[LeaseId; 2]>,
}

pub(super) type Replicas = SmallVec<[Arc<Replica>; 2]>;

impl Replica {
    pub fn new(pages: Vec<Page>) -> Arc<Replica> {
        let runs = pages.chunk_by(|one, next| one.lease() == next.lease());
        Arc::new(Replica { leases: runs.map(|run| run[0].lease()).collect(), pages })
    }

    /// The server of the first page. It has all of them, unless this is the chunk's only copy.
    pub fn server(&self) -> ServerId {
        self.leases[0].server_id()
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.leases.iter().map(|lease| lease.server_id())
    }

    pub fn is_held(&self, shared: &Shared) -> bool {
        self.leases.iter().all(|&lease| shared.holds(lease))
    }
}

/// Where a chunk is.
#[derive(Clone)]
pub(super) enum Place {
    Pool(Replicas),
    /// In the stream's overflow, at this offset.
    Disk(Arc<File>, Arc<u64>),
}

/// Consecutive bytes of a stream that have left local memory. They fill whole pages.
pub(super) struct Chunk {
    pub start: u64,
    pub len: usize,
    /// Kept here and not in the pages, where another holder's would be as valid as ours.
    pub checksum: u32,
    place: Mutex<Place>,
}

impl Chunk {
    pub fn new(start: u64, len: usize, checksum: u32, place: Place) -> Chunk {
        Chunk { start, len, checksum, place: place.into() }
    }

    pub fn end(&self) -> u64 {
        self.start + self.len as u64
    }

    pub fn place(&self) -> Place {
        lock(&self.place).clone()
    }

    /// The copies in the pool.
    pub fn replicas(&self) -> Replicas {
        if let Place::Pool(replicas) = self.place() { replicas } else { Replicas::new() }
    }

    /// The old pages go back once the reads that are using them have ended.
    pub fn move_to(&self, place: Place) {
        *lock(&self.place) = place;
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        crc32fast::hash(bytes) == self.checksum
    }

    /// Reads the chunk and checks it, and waits for its servers. The error must reach the user.
    ///
    /// Any copy that is held will do. The notice of an earlier lease on its server stays for a call that uses pages.
    pub fn read(&self, shared: &Shared, mut store: BlockingStore<'_>) -> Result<Vec<u8>> {
        let (mut bytes, corrupt) = (vec![0; self.len], || Error::Corrupt { offset: self.start });
        store.persist(async |deadline| {
            let replicas = match self.place() {
                Place::Pool(replicas) => replicas,
                Place::Disk(file, offset) => {
                    let read = file.read_exact_at(&mut bytes, *offset);
                    read.map_err(Error::io("read a stream's overflow"))
                        .map_err(StoreError::Final)?;
                    return self.matches(&bytes).then_some(()).ok_or(StoreError::Final(corrupt()));
                }
            };
            let held = Vec::from_iter(replicas.iter().filter(|it| it.is_held(shared)));
            let mut read = |replica: &Replica| -> Attempt<()> {
                let waits = held.len() == 1;
                let plan = plan(Direction::Read, &replica.pages, &mut *bytes, deadline, waits);
                // SAFETY: `bytes` is borrowed for the call.
                unsafe { attempt(shared, &mut plan.map_err(StoreError::Final)?) }
                    .map_err(classify)?;
                self.matches(&bytes).then_some(()).ok_or(StoreError::Final(corrupt()))
            };
            // The call goes on for as long as waiting may help any copy.
            let mut failure = None;
            for replica in &held {
                let Err(error) = read(replica) else { return Ok(()) };
                failure = failure.filter(|it| !matches!(it, StoreError::Final(_))).or(Some(error));
            }
            Err(failure.unwrap_or_else(|| {
                let lost = replicas[0].leases.iter().find_map(|&lease| shared.check(lease).err());
                StoreError::Final(lost.unwrap_or(Error::Closed))
            }))
        })?;
        Ok(bytes)
    }
}

/// A stream's chunks, in order. The lock is never held during a wait for the pool.
#[derive(Default)]
pub(super) struct Chunks(Mutex<Vec<Arc<Chunk>>>);

impl Chunks {
    pub fn push(&self, chunk: Chunk) {
        lock(&self.0).push(chunk.into());
    }

    /// Forgets the chunks that start at `offset` or later.
    pub fn truncate(&self, offset: u64) {
        let mut chunks = lock(&self.0);
        let kept = chunks.partition_point(|chunk| chunk.start < offset);
        chunks.truncate(kept);
    }

    /// Up to `count` chunks, from the one that has the byte at `offset`.
    pub fn from(&self, offset: u64, count: usize) -> Vec<Arc<Chunk>> {
        let chunks = lock(&self.0);
        let first = chunks.partition_point(|chunk| chunk.end() <= offset);
        chunks[first..].iter().take(count).cloned().collect()
    }
}
