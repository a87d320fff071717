//! Which table belongs to which client and server.
//!
//! A table is never freed, so a handle can be checked at any time, even while its client closes. A
//! closed client's tables pass to later clients. That does not revive its handles: their lease
//! has ended, each lease has a key of its own, and the words' generations never start again.

use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};

use keelring::{LeaseId, Pool};

use super::Table;
use super::key::Fields;

/// The table that each client number used last for each server.
static BY_LEASE: [[AtomicPtr<Table>; Pool::SERVERS_MAX]; LeaseId::CLIENTS_MAX] =
    [const { [const { AtomicPtr::new(null_mut()) }; _] }; _];

/// The newest of all the tables that were ever made. The list has no lock for a `fork` to strand.
static NEWEST: AtomicPtr<TableNode> = AtomicPtr::new(null_mut());

#[derive(Default)]
struct TableNode {
    table: Table,
    is_free: AtomicBool,
    older: AtomicPtr<TableNode>,
}

/// One client's tables, by server. Dropping them forgets the client's handles.
pub(crate) struct Tables(Box<[OnceLock<&'static TableNode>]>);

impl Table {
    /// The table for a lease's client number and server, if there has ever been one.
    #[inline]
    pub fn of(lease: LeaseId) -> Option<&'static Table> {
        let place = &BY_LEASE.as_flattened()[lease.client() * Pool::SERVERS_MAX + lease.server()];
        // SAFETY: it is null, or a table that is never freed.
        unsafe { place.load(Acquire).as_ref() }
    }
}

impl Tables {
    /// Takes tables for so many servers, unless there is no memory for them.
    ///
    /// Their memory is mapped here, by the thread that connects. On full cores, `mmap` could stall
    /// the background thread for longer than a lease.
    pub fn new(servers: usize) -> Option<Tables> {
        // An array would pass through the caller's stack, which may be small.
        let tables = Tables(vec![OnceLock::new(); Pool::SERVERS_MAX].into());
        for node in tables.0.iter().take(servers) {
            node.get_or_init(TableNode::take).table.memory.map(0)?;
        }
        Some(tables)
    }

    /// Readies a lease's table for these pages, and gives their handles' serial numbers. The client's background
    /// thread calls this before each refill.
    pub fn prepare(&self, lease: LeaseId, pages: impl Iterator<Item = Fields>) -> Vec<u32> {
        let table = &self.0[lease.server()].get_or_init(TableNode::take).table;
        let serials = table.prepare(lease, pages);
        let place = &BY_LEASE[lease.client()][lease.server()];
        // Every call reads this cache line, so it is written only when it changes.
        if !std::ptr::eq(place.load(Relaxed), table) {
            place.store(std::ptr::from_ref(table).cast_mut(), Release);
        }
        serials
    }
}

impl Drop for Tables {
    fn drop(&mut self) {
        for node in self.0.iter().filter_map(OnceLock::get) {
            node.table.release();
            node.is_free.store(true, Release);
        }
    }
}

impl TableNode {
    /// Takes a free table, or else makes one.
    fn take() -> &'static TableNode {
        // SAFETY: each link is null, or a node that is never freed.
        let follow =
            |link: &AtomicPtr<TableNode>| unsafe { link.load(Acquire).as_ref::<'static>() };
        let mut all = std::iter::successors(follow(&NEWEST), |node| follow(&node.older));
        all.find(|node| node.is_free.swap(false, Acquire)).unwrap_or_else(|| {
            let node: &TableNode = Box::leak(Box::default());
            _ = NEWEST.fetch_update(Release, Acquire, |newest| {
                node.older.store(newest, Relaxed);
                Some(std::ptr::from_ref(node).cast_mut())
            });
            node
        })
    }
}
