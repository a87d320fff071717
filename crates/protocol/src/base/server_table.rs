//! A value for each server, in memory that follows the servers in use.

use std::ops::Index;
use std::sync::OnceLock;

use super::ids::{SERVERS_MAX, ServerId};

const BLOCK: usize = 32;

/// A value for each possible server, which starts as the default and never moves.
///
/// The first 32 lie in the table itself, so that a grab follows no pointer to them. Each further block
/// of 32 is allocated when one of its servers is first indexed. [`get`](Self::get) allocates nothing.
#[derive(Default)]
#[repr(C)]
pub struct ServerTable<T> {
    first: [T; BLOCK],
    further: [OnceLock<Box<[T; BLOCK]>>; SERVERS_MAX / BLOCK - 1],
}

impl<T> ServerTable<T> {
    /// A server's value, unless its block was never used or no pool has such a server.
    #[inline]
    pub fn get(&self, server: usize) -> Option<&T> {
        if server < BLOCK {
            return Some(&self.first[server]);
        }
        std::hint::cold_path();
        Some(&self.further.get(server / BLOCK - 1)?.get()?[server % BLOCK])
    }

    /// The values of all blocks that are in use. There may be gaps between their servers' numbers.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        let further = self.further.iter().filter_map(OnceLock::get).flat_map(|block| &**block);
        self.first.iter().chain(further)
    }
}

impl<T: Default> ServerTable<T> {
    #[cold]
    fn allocate(&self, server: usize) -> &T {
        &self.further[server / BLOCK - 1].get_or_init(Box::default)[server % BLOCK]
    }
}

impl<T: Default> Index<usize> for ServerTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, server: usize) -> &T {
        self.get(server).unwrap_or_else(|| self.allocate(server))
    }
}

impl<T: Default> Index<ServerId> for ServerTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, server: ServerId) -> &T {
        &self[server.get()]
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_indexing_allocates_and_no_two_servers_share_a_value() {
        let table = ServerTable::<Cell<usize>>::default();
        assert!(table.get(BLOCK).is_none() && table.get(SERVERS_MAX).is_none());
        table[SERVERS_MAX - 1].set(1);
        assert_eq!(table.values().count(), 2 * BLOCK);
        (0..SERVERS_MAX).for_each(|server| table[server].set(server));
        assert!(table.values().map(Cell::get).eq(0..SERVERS_MAX));
    }
}
