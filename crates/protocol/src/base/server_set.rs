//! Sets of a pool's servers that need no allocation.

use std::fmt;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::ids::{SERVERS_MAX, ServerId};

const WORDS: usize = SERVERS_MAX / 64;

/// A set of servers, each named by its place in the pool file.
///
/// The set has a bit for each possible server, so a refusal can name servers without touching the heap.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ServerSet([u64; WORDS]);

/// The servers whose bits are set in the first `words` of a set, which `word` gives by their places.
#[inline]
fn ids_in(
    words: usize,
    word: impl Fn(usize) -> u64 + Clone,
) -> impl Iterator<Item = ServerId> + Clone {
    let (mut read, mut bits) = (0, 0u64);
    std::iter::from_fn(move || {
        while bits == 0 {
            bits = (read < words).then(|| word(read))?;
            read += 1;
        }
        let lowest = bits.trailing_zeros() as usize;
        bits &= bits - 1;
        Some(ServerId::new(64 * (read - 1) + lowest))
    })
}

impl ServerSet {
    /// The set that has only `server`.
    ///
    /// # Panics
    ///
    /// Panics unless `server` is below 1,024, which is the most servers in a pool.
    pub fn only(server: usize) -> ServerSet {
        ServerId::new(server).into()
    }

    /// Whether the set has `server`.
    #[inline]
    pub fn contains(self, server: usize) -> bool {
        server < SERVERS_MAX && self.0[server / 64] >> (server % 64) & 1 == 1
    }

    /// How many servers the set has.
    pub fn len(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has no server.
    pub fn is_empty(self) -> bool {
        self.0 == [0; WORDS]
    }

    /// The servers, in rising order.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        self.ids().map(ServerId::get)
    }

    #[doc(hidden)]
    #[inline]
    pub fn ids(self) -> impl Iterator<Item = ServerId> + Clone {
        ids_in(WORDS, move |at| self.0[at])
    }

    /// The servers that are not in the other set.
    pub fn without(self, other: ServerSet) -> ServerSet {
        ServerSet(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }

    /// The servers that are in both sets.
    pub fn and(self, other: ServerSet) -> ServerSet {
        ServerSet(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl<T: Into<ServerSet>> std::ops::BitOrAssign<T> for ServerSet {
    fn bitor_assign(&mut self, servers: T) {
        self.0.iter_mut().zip(servers.into().0).for_each(|(ours, theirs)| *ours |= theirs);
    }
}

impl From<ServerId> for ServerSet {
    fn from(server: ServerId) -> ServerSet {
        [server].into_iter().collect()
    }
}

impl FromIterator<ServerId> for ServerSet {
    fn from_iter<I: IntoIterator<Item = ServerId>>(servers: I) -> ServerSet {
        let mut set = ServerSet::default();
        servers.into_iter().for_each(|at| set.0[at.get() / 64] |= 1 << (at.get() % 64));
        set
    }
}

impl FromIterator<usize> for ServerSet {
    fn from_iter<I: IntoIterator<Item = usize>>(servers: I) -> ServerSet {
        servers.into_iter().map(ServerId::new).collect()
    }
}

/// The array must list the servers in rising order.
impl<const N: usize> PartialEq<[usize; N]> for ServerSet {
    fn eq(&self, servers: &[usize; N]) -> bool {
        self.iter().eq(servers.iter().copied())
    }
}

impl fmt::Debug for ServerSet {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_list().entries(self.iter()).finish()
    }
}

/// A set that threads share. A pool of up to 64 servers touches only its first 16 bytes.
#[derive(Default)]
#[repr(C)]
pub(crate) struct SharedServerSet {
    /// How many words have ever had a bit.
    used: AtomicUsize,
    words: [AtomicU64; WORDS],
}

impl SharedServerSet {
    pub fn insert(&self, server: ServerId) {
        self.used.fetch_max(server.get() / 64 + 1, SeqCst);
        self.words[server.get() / 64].fetch_or(1 << (server.get() % 64), SeqCst);
    }

    pub fn remove(&self, server: ServerId) {
        self.words[server.get() / 64].fetch_and(!(1 << (server.get() % 64)), SeqCst);
    }

    /// Changes the set server by server. One that is in both sets is never missing.
    pub fn replace(&self, servers: ServerSet) {
        servers.ids().for_each(|server| self.insert(server));
        self.ids().filter(|at| !servers.contains(at.get())).for_each(|server| self.remove(server));
    }

    #[inline]
    pub fn contains(&self, server: ServerId) -> bool {
        self.words[server.get() / 64].load(Acquire) >> (server.get() % 64) & 1 == 1
    }

    /// The servers, in rising order. One that is inserted meanwhile may or may not be among them.
    #[inline]
    pub fn ids(&self) -> impl Iterator<Item = ServerId> + Clone {
        ids_in(self.used.load(Acquire), |at| self.words[at].load(Acquire))
    }

    /// Takes every server out, and hands it to `each`.
    pub fn drain(&self, each: impl FnMut(ServerId)) {
        ids_in(self.used.load(SeqCst), |at| self.words[at].swap(0, SeqCst)).for_each(each);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sets_keep_servers_apart_across_their_words() {
        let servers = [0, 31, 32, 63, 64, 256, SERVERS_MAX - 1];
        let (set, shared) = (ServerSet::from_iter(servers), SharedServerSet::default());
        assert_eq!(set, servers);
        assert_eq!(set.len(), servers.len());
        assert_eq!(set.and([1, 64, 257].into_iter().collect()), [64]);
        assert!((0..2 * SERVERS_MAX).filter(|&at| set.contains(at)).eq(servers));

        set.ids().for_each(|server| shared.insert(server));
        assert!(ServerId::all().filter(|&at| shared.contains(at)).eq(shared.ids()));
        let mut drained = ServerSet::default();
        shared.drain(|server| drained |= server);
        assert_eq!((drained, shared.ids().count()), (set, 0));
    }
}
