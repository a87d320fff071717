//! A bounded table of unfinished handshakes, which shares its room fairly among sources.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};

/// Where a connection comes from. One host may have a whole IPv6 /64, so that counts as one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Network(IpAddr);

impl From<IpAddr> for Network {
    fn from(address: IpAddr) -> Self {
        Network(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// The greatest rank gives way first: a source from which no client has ever come, then the source
/// with the most entries, then the source with the oldest entry.
type Rank = (bool, usize, Reverse<u64>, Network);

#[derive(Debug)]
struct Entries<T> {
    is_unknown: bool,
    by_serial: BTreeMap<u64, T>,
}

/// Entries are named by their source and by a serial number that rises with time.
#[derive(Debug)]
pub struct HandshakeTable<T> {
    room: usize,
    sources: HashMap<Network, Entries<T>>,
    ranks: BTreeSet<Rank>,
}

impl<T> HandshakeTable<T> {
    /// An empty table.
    pub fn new(capacity: usize) -> Self {
        Self { room: capacity.max(1), sources: HashMap::new(), ranks: BTreeSet::new() }
    }

    /// Adds an entry, and returns the one that had to give way, if the table was full.
    pub fn insert(&mut self, source: Network, is_known: bool, serial: u64, entry: T) -> Option<T> {
        let evicted = if self.room == 0 { self.evict() } else { None };
        self.room -= 1;
        self.change(source, |entries| {
            entries.is_unknown = !is_known;
            entries.by_serial.insert(serial, entry);
        });
        evicted
    }

    /// Removes the entry that gives way first.
    pub fn evict(&mut self) -> Option<T> {
        let (_, _, oldest, source) = self.ranks.last().copied()?;
        self.remove(source, oldest.0)
    }

    /// Removes an entry, if it is still there.
    pub fn remove(&mut self, source: Network, serial: u64) -> Option<T> {
        let removed = self.change(source, |entries| entries.by_serial.remove(&serial));
        self.room += usize::from(removed.is_some());
        removed
    }

    fn change<R>(&mut self, source: Network, change: impl FnOnce(&mut Entries<T>) -> R) -> R {
        let rank = |entries: &Entries<T>| {
            let oldest = *entries.by_serial.keys().next()?;
            Some((entries.is_unknown, entries.by_serial.len(), Reverse(oldest), source))
        };
        let blank = || Entries { is_unknown: true, by_serial: BTreeMap::new() };
        let entries = self.sources.entry(source).or_insert_with(blank);
        if let Some(before) = rank(entries) {
            self.ranks.remove(&before);
        }
        let result = change(entries);
        match rank(entries) {
            Some(after) => drop(self.ranks.insert(after)),
            None => drop(self.sources.remove(&source)),
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(text: &str) -> Network {
        text.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn a_flood_from_one_network_displaces_only_itself() {
        let mut pending = HandshakeTable::new(4);
        assert_eq!(pending.insert(source("10.0.0.1"), false, 0, "client"), None);
        for serial in 1..100 {
            let from = source(&format!("2001:db8::{serial}"));
            let evicted = pending.insert(from, false, serial, "flood");
            assert_eq!(evicted, (serial >= 4).then_some("flood"));
        }
        assert_eq!(pending.remove(source("10.0.0.1"), 0), Some("client"));
        assert_eq!(pending.insert(source("10.0.0.1"), false, 100, "client"), None);
    }

    #[test]
    fn a_flood_from_many_addresses_displaces_no_known_client() {
        let mut pending = HandshakeTable::new(4);
        for serial in 0..3 {
            pending.insert(source("10.0.0.1"), true, serial, "client");
        }
        for serial in 3..100 {
            let from = source(&format!("10.0.1.{serial}"));
            assert_ne!(pending.insert(from, false, serial, "flood"), Some("client"));
        }
        assert_eq!(pending.sources.len(), 2);
    }
}
