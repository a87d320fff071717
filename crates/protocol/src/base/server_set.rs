//! A set of a pool's servers that needs no allocation.

use std::fmt;

use super::ids::{SERVERS_MAX, ServerId};

/// A set of servers, each named by its place in the pool file.
///
/// The set is one word, so a refusal can name servers without touching the heap.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ServerSet(pub(crate) u32);

const _: () = assert!(SERVERS_MAX <= u32::BITS as usize);

impl ServerSet {
    /// The set that has only `server`.
    ///
    /// # Panics
    ///
    /// Panics unless `server` is below 32, which is the most servers in a pool.
    pub fn only(server: usize) -> ServerSet {
        ServerId::new(server).into()
    }

    /// Whether the set has `server`.
    #[inline]
    pub fn contains(self, server: usize) -> bool {
        server < SERVERS_MAX && self.0 >> server & 1 == 1
    }

    /// How many servers the set has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether the set has no server.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The servers, in rising order.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        self.ids().map(ServerId::get)
    }

    #[doc(hidden)]
    #[inline]
    pub fn ids(mut self) -> impl Iterator<Item = ServerId> + Clone {
        std::iter::from_fn(move || {
            let lowest = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
            self.0 &= self.0 - 1;
            Some(ServerId::new(lowest))
        })
    }

    /// The servers that are in both sets.
    pub(crate) fn and(self, other: ServerSet) -> ServerSet {
        ServerSet(self.0 & other.0)
    }
}

impl<T: Into<ServerSet>> std::ops::BitOrAssign<T> for ServerSet {
    fn bitor_assign(&mut self, servers: T) {
        self.0 |= servers.into().0;
    }
}

impl From<ServerId> for ServerSet {
    fn from(server: ServerId) -> ServerSet {
        ServerSet(1 << server.get())
    }
}

impl FromIterator<ServerId> for ServerSet {
    fn from_iter<I: IntoIterator<Item = ServerId>>(servers: I) -> ServerSet {
        ServerSet(servers.into_iter().fold(0, |set, server| set | 1 << server.get()))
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
