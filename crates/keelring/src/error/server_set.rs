//! A set of a pool's servers that needs no allocation.

use std::fmt;

use keelring_protocol::settings::SERVERS_MAX;

/// A set of servers, each named by its place in the pool file.
///
/// The set is one word, so a refusal can name servers without touching the heap.
///
/// ```
/// let servers: keelring::ServerSet = [3, 1].into_iter().collect();
/// assert!(servers.contains(3));
/// assert_eq!(servers, [1, 3]);
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ServerSet(u32);

const _: () = assert!(SERVERS_MAX <= u32::BITS as usize);

impl ServerSet {
    /// The set that has only `server`.
    ///
    /// # Panics
    ///
    /// Panics unless `server` is below [`Pool::SERVERS_MAX`](crate::Pool::SERVERS_MAX).
    pub fn only(server: usize) -> ServerSet {
        assert!(server < SERVERS_MAX, "no pool has a server {server}");
        ServerSet(1 << server)
    }

    /// Whether the set has `server`.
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
        (0..SERVERS_MAX).filter(move |&server| self.contains(server))
    }
}

impl Extend<usize> for ServerSet {
    fn extend<I: IntoIterator<Item = usize>>(&mut self, servers: I) {
        servers.into_iter().for_each(|server| self.0 |= ServerSet::only(server).0);
    }
}

impl FromIterator<usize> for ServerSet {
    fn from_iter<I: IntoIterator<Item = usize>>(servers: I) -> ServerSet {
        let mut set = ServerSet::default();
        set.extend(servers);
        set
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
