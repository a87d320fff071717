//! What workers know of the pool's map: which servers lend or drain, and which share a rack.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::base::racks;
use crate::base::server_set::SharedServerSet;
use crate::layout::{ServerState, checksum};
use crate::map::Map;
use crate::{ServerId, ServerTable};

/// Only the background thread changes this. A worker may see a change in part, and then sees
/// [`changes`](Self::changes) rise.
#[derive(Default)]
pub struct Sites {
    lending: SharedServerSet,
    draining: SharedServerSet,
    /// A hash of each rack's name, or zero. Two racks whose names collide count as one, which is safe.
    racks: ServerTable<AtomicU32>,
    changes: AtomicU32,
}

impl Sites {
    /// Hears the pool's map, and its addresses by server number.
    pub(crate) fn follow(&self, map: &Map, addresses: &[String]) {
        let known = self.lending.ids().chain(self.draining.ids());
        let mut has_changed = false;
        for server in Vec::from_iter(known.chain(ServerId::all().take(addresses.len()))) {
            let address = addresses.get(server.get()).filter(|address| !address.is_empty());
            let state = address.map_or(ServerState::Removed, |_| map.server_state(server.get()));
            let rack =
                map.rack(server.get()).map_or(0, |name| checksum([0], name.as_bytes()).max(1));
            has_changed |= self.racks[server].swap(rack, Relaxed) != rack;
            for (set, meant) in
                [(&self.lending, ServerState::Active), (&self.draining, ServerState::Draining)]
            {
                has_changed |= set.contains(server) != (state == meant);
                if state == meant { set.insert(server) } else { set.remove(server) }
            }
        }
        self.changes.fetch_add(has_changed.into(), Release);
    }

    /// A count that rises after each change.
    pub fn changes(&self) -> u32 {
        self.changes.load(Acquire)
    }

    /// The servers that lend pages, to this client or to others.
    pub fn lending(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.lending.ids()
    }

    /// The servers that an operator is draining.
    pub fn draining(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.draining.ids()
    }

    /// Whether an operator is draining a server.
    pub fn is_draining(&self, server: ServerId) -> bool {
        self.draining.contains(server)
    }

    /// Whether the loss of one server, or of one declared rack, spares one of the two.
    pub fn are_apart(&self, one: ServerId, other: ServerId) -> bool {
        let is_declared = |&rack: &u32| rack != 0 && !crate::planted!("chunks-share-a-rack");
        racks::are_apart(one, other, |at| Some(self.racks[at].load(Relaxed)).filter(is_declared))
    }

    /// Whether any two servers that lend are [apart](Self::are_apart).
    pub fn has_two_racks(&self) -> bool {
        let mut servers = self.lending();
        servers.next().is_some_and(|first| servers.any(|other| self.are_apart(first, other)))
    }
}
