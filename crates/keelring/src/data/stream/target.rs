//! Chooses the places for a stream's chunks, and writes them there.

use std::sync::{Arc, Mutex};

use keelring_protocol::client::cache::Notices;
use keelring_protocol::{Instant, ServerId, planted};
use keelring_verbs::channel::Direction;
use smallvec::SmallVec;

use super::Overflow;
use super::chunk::{Place, Replica, Replicas};
use crate::data::store::{BlockingStore, check_copies, classify, plan};
use crate::os::lock::lock;
use crate::os::{clock, fork};
use crate::shared::Shared;
use crate::{Error, Invalid, PAGE_SIZE, Result, ServerSet, StoreOptions, Transfer};

/// The writes of a chunk's copies, which run at once.
pub(super) type Writes = SmallVec<[Transfer<(Arc<Replica>, Arc<Vec<u8>>)>; 2]>;

/// Whether a chunk's first attempt has stored it.
pub(super) fn have_succeeded(writes: &Writes) -> bool {
    !writes.is_empty() && writes.iter().all(Transfer::has_succeeded)
}

/// Where a stream's chunks go.
pub(super) struct Target {
    pub shared: Arc<Shared>,
    pub options: StoreOptions,
    overflow: Option<Mutex<Overflow>>,
    home: Mutex<Home>,
}

/// Where a stream on one server is.
#[derive(Default)]
struct Home {
    server: Option<ServerId>,
    /// The servers that have had no room for the stream since it had to move.
    outgrown: ServerSet,
}

impl Target {
    pub fn new(shared: Arc<Shared>, options: StoreOptions, overflow: Option<Overflow>) -> Target {
        let options = options.with_one_server(options.one_server && options.copies == 1);
        Target { shared, options, overflow: overflow.map(Mutex::new), home: Mutex::default() }
    }

    pub fn copies(&self) -> usize {
        self.options.copies.into()
    }

    /// Fails unless the pool has places for the copies.
    pub fn check(&self) -> Result<()> {
        check_copies(&self.shared, self.options.copies)
    }

    /// The deadline of a call that begins now.
    pub fn until(&self) -> Instant {
        clock::now() + self.options.deadline.unwrap_or(self.shared.io.deadline())
    }

    /// Begins a call of the user's. A stream that can do without a server keeps off it until its loss is told.
    pub fn store(&self, until: Instant) -> Result<BlockingStore<'_>> {
        fork::check(self.shared.number())?;
        let notices = match self.copies() > 1 || self.overflow.is_some() {
            true if planted!("append-ignores-the-notice") => Notices::Ignored,
            true => Notices::Avoided,
            false => Notices::Given,
        };
        Ok(self.store_with(self.options.with_deadline(until - clock::now()), notices))
    }

    pub fn store_with(&self, options: StoreOptions, notices: Notices) -> BlockingStore<'_> {
        let store = BlockingStore::new(&self.shared, options, self.home().map(ServerId::get));
        store.with_notices(notices)
    }

    /// The server that the next chunk must follow the earlier ones to.
    pub fn home(&self) -> Option<ServerId> {
        lock(&self.home)
            .server
            .filter(|&home| self.shared.cache.sites().lending().any(|at| at == home))
    }

    /// The server that the earlier chunks must move to. There is none once every server has proved too small.
    pub fn home_for_all(&self) -> Option<ServerId> {
        self.home().filter(|home| !lock(&self.home).outgrown.contains(home.get()))
    }

    /// Hears that the home cannot take a chunk that must move, and gives the next server a turn.
    pub fn outgrow(&self, old: ServerId) {
        let (cache, mut home) = (&self.shared.cache, lock(&self.home));
        home.outgrown |= old;
        let others = cache.lenders().filter(|&at| at != old && cache.is_valid(at, clock::now()));
        let next = others.min_by_key(|&at| (home.outgrown.contains(at.get()), at < old, at));
        home.server = next.or(home.server);
    }

    /// Gives the disk back that forgotten chunks have had.
    pub fn shrink_overflow(&self) {
        self.overflow.iter().for_each(|overflow| lock(overflow).shrink());
    }

    pub fn has_overflow(&self) -> bool {
        self.overflow.is_some()
    }

    /// Whether the servers that lend are in enough racks for the copies that a chunk lacks.
    pub fn has_racks_for(&self, kept: &Replicas) -> bool {
        let sites = self.shared.cache.sites();
        match kept.first() {
            _ if self.copies() == 1 => true,
            Some(other) => sites.lending().any(|at| sites.are_apart(at, other.server())),
            None => sites.has_two_racks(),
        }
    }

    /// Hears that the stream has no chunk any more.
    pub fn leave_home(&self) {
        *lock(&self.home) = Home::default();
    }

    /// Starts to write the copies that a chunk lacks, apart from those that it has.
    pub fn start(
        &self,
        store: &mut BlockingStore<'_>,
        bytes: &Arc<Vec<u8>>,
        kept: &Replicas,
    ) -> Result<Writes> {
        let (count, mut fresh) = (bytes.len() / PAGE_SIZE, Replicas::new());
        match self.copies() {
            1 => fresh.push(Replica::new(store.grab(count)?)),
            _ if self.has_racks_for(kept) => {
                while kept.len() + fresh.len() < 2 {
                    let others =
                        ServerSet::from_iter(kept.iter().chain(&fresh).map(|it| it.server()));
                    fresh.push(Replica::new(store.grab_apart(count, others)?));
                }
            }
            _ => return Err(Invalid::OneRack.into()),
        }
        Ok(self.write(store, bytes, fresh))
    }

    /// Starts to write a chunk's bytes to new copies.
    pub fn write(
        &self,
        store: &BlockingStore<'_>,
        bytes: &Arc<Vec<u8>>,
        fresh: Replicas,
    ) -> Writes {
        let lay_out = |(replica, bytes): &mut (Arc<Replica>, Arc<Vec<u8>>)| {
            let bytes = std::ptr::from_ref(bytes.as_slice()).cast_mut();
            // A chunk that has nowhere else to go keeps what it has written so far.
            let waits = self.copies() == 1
                && (self.home().is_some() || self.shared.cache.lenders().count() == 1);
            plan(Direction::Write, &replica.pages, bytes, store.time_left(), waits)
        };
        // SAFETY: the plan's memory is borrowed from what the transfer owns, and is only read.
        let write = |it| unsafe { Transfer::start_on(&self.shared, (it, bytes.clone()), lay_out) };
        fresh.into_iter().map(write).collect()
    }

    /// Waits for the writes, and repeats those that fail on other pages, until the chunk has all its copies.
    pub fn finish(
        &self,
        store: &mut BlockingStore<'_>,
        bytes: &Arc<Vec<u8>>,
        (mut kept, mut writes): (Replicas, Writes),
    ) -> Result<Place> {
        loop {
            // Abandoned writes return their pages when they end, and the next call writes the chunk again.
            writes.iter().try_for_each(Transfer::heed_interrupt)?;
            let mut failures = Vec::new();
            for (outcome, (replica, _)) in writes.into_iter().map(Transfer::end) {
                outcome.map_or_else(|failure| failures.push(failure), |()| kept.push(replica));
            }
            // A write may have ended long ago.
            kept.retain(|replica| replica.is_held(&self.shared));
            if kept.len() == self.copies() || planted!("one-copy-counts-as-two") && kept.len() == 1
            {
                if self.options.one_server && self.home().is_none() {
                    *lock(&self.home) = Home { server: Some(kept[0].server()), ..Home::default() };
                }
                return Ok(Place::Pool(kept));
            }
            failures.into_iter().try_for_each(|failure| store.recover(classify(failure)))?;
            writes = self.start(store, bytes, &kept)?;
        }
    }

    /// Writes a chunk that the pool has refused to the overflow, if there is one.
    pub fn spill(&self, bytes: &[u8], why: Error) -> Result<Place> {
        // No other call would be given this notice.
        let is_notice =
            matches!(why, Error::LeaseLost { .. }) && !planted!("overflow-hides-the-notice");
        let is_pools_fault = !is_notice
            && !matches!(
                why,
                Error::Closed | Error::Forked | Error::Busy(crate::Busy::Interrupted)
            );
        let Some(overflow) = self.overflow.as_ref().filter(|_| is_pools_fault) else {
            return Err(why);
        };
        let state = if why.is_full() { "is full" } else { "has failed" };
        let (file, offset) = lock(overflow).append(bytes).map_err(|error| {
            Error::io(format!("overflow to disk while the Keelring pool {state} ({why})"))(error)
        })?;
        Ok(Place::Disk(file, offset))
    }
}
