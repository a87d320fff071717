//! A server's memory, behind the allocator's back: to see where a fault struck, or to be one.

use keelring::Pool;
use keelring_bench::Cluster;
use keelring_protocol::layout::{Layout, Mark, Root, Slot};

use crate::commands::tamper;

/// The books of server 0.
pub struct Books {
    pub layout: Layout,
    pool: Pool,
}

impl Books {
    pub fn of(cluster: &Cluster) -> Books {
        let pool = cluster.pool().clone();
        let survey = keelring::admin::Observer::connect(&pool, 0).unwrap().survey().unwrap();
        // No address depends on the epoch.
        Books { layout: Layout::new(survey.geometry, 0), pool }
    }

    pub fn read(&self, address: u64, len: usize) -> Vec<u8> {
        tamper(&self.pool, 0, |batch| batch.read(address, len))
    }

    pub fn write(&self, address: u64, bytes: &[u8]) {
        tamper(&self.pool, 0, |batch| batch.write(address, bytes));
    }

    fn words(&self, address: u64, count: u32) -> Vec<u64> {
        let bytes = self.read(address, 8 * count as usize);
        bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect()
    }

    /// How many times the first lane's tail has gone round.
    pub fn laps(&self) -> u64 {
        self.words(self.layout.tail(0), 1)[0] / u64::from(self.layout.lane_len)
    }

    pub fn slot(&self, slot: u32) -> Slot {
        Slot::from_word(self.words(self.layout.slot(slot), 1)[0])
    }

    /// The slots that somebody has claimed.
    pub fn claims(&self) -> Vec<(u32, Slot)> {
        let slots =
            self.words(self.layout.slot(0), self.layout.slots()).into_iter().map(Slot::from_word);
        (0..).zip(slots).filter(|(_, slot)| slot.mark().is_some()).collect()
    }

    pub fn roots(&self) -> Vec<Root> {
        let words = self.words(self.layout.root(0), self.layout.geometry.seats);
        words.into_iter().map(Root::from_word).collect()
    }

    /// The ledger segments that any seat owns.
    pub fn segments(&self) -> Vec<u32> {
        let owners = (0..).zip(self.words(self.layout.owner(0), self.layout.segments));
        owners.filter_map(|(segment, word)| Mark::from_owner(word).map(|_| segment)).collect()
    }
}
