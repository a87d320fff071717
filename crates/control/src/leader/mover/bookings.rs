//! Keeping room for the indexes that a round will write. No moved part counts without one.
//!
//! A host first seals a *booking*, which has the pages and slots of a forwarding's next index, unless two racks have one.
//! Neither moved parts nor clients can take those. The copier that stores the index frees the booking, and uses its room.
//! A booking is in the group of the indexes, and no map names it, so a crash leaves garbage.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::copier::{Copier, Need};
use super::indexes::Indexes;
use super::jobs::Jobs;
use super::sight::Sight;
use keelring_protocol::layout::{GroupId, PAGE_SIZE, Part, Spot};
use keelring_protocol::{Fault, planted};

/// An index takes fewer bytes for each entry.
const ENTRY_LEN: usize = 64;

/// How much a round books.
#[derive(Clone, Copy)]
pub(super) enum Plan {
    /// Room for two indexes that have all the jobs. An index is freed only after the next is stored, so later rounds fit too.
    Ample,
    /// Room for one index that has so many more entries. The round does no more jobs than that.
    Lean(usize),
}

impl Plan {
    /// What each forwarding of these jobs needs.
    pub fn needs(self, jobs: &Jobs, indexes: &Indexes) -> BTreeMap<usize, Need> {
        let mut counts = BTreeMap::<usize, usize>::new();
        jobs.names().for_each(|it| *counts.entry(it.forwarding.into()).or_default() += 1);
        let need = |(number, count): (usize, usize)| {
            let (times, count) = match self {
                Plan::Ample if !planted!("next-round-has-no-room") => (2, count),
                Plan::Ample => (1, count),
                Plan::Lean(most) => (1, count.min(most)),
            };
            let entries = count + indexes.loaded.get(&number).map_or(0, |it| it.entries());
            let pages = (ENTRY_LEN * entries).div_ceil(PAGE_SIZE);
            let above = |&parts: &usize| (parts > 1).then(|| parts.div_ceil(Part::LINKS_MAX));
            let levels = std::iter::successors(Some(pages.div_ceil(Part::PAGES_MAX)), above);
            (number, Need { pages: times * pages, slots: times * levels.sum::<usize>() })
        };
        counts.into_iter().map(need).collect()
    }
}

#[derive(Default)]
struct Booking {
    parts: Vec<Spot>,
    is_enough: bool,
}

/// The bookings of the present round, by forwarding and host.
#[derive(Default)]
pub(super) struct Bookings(RefCell<BTreeMap<(usize, usize), Booking>>);

impl Bookings {
    /// The hosts that have room for a forwarding's index.
    pub fn keepers(&self, number: usize) -> Vec<usize> {
        let all = self.0.borrow();
        let own = all.range((number, 0)..(number + 1, 0));
        own.filter(|(_, it)| it.is_enough).map(|(&(_, host), _)| host).collect()
    }

    /// Whether a moved part on this host would get an index that outlives any other rack.
    pub fn cover(&self, sight: &Sight, number: usize, host: usize) -> bool {
        sight.suffice_for(&self.keepers(number), host) || planted!("index-has-no-booking")
    }

    /// Seals a booking from the pages that a copier has in hand.
    pub async fn make(
        &self,
        copier: &mut Copier,
        share: (GroupId, u16),
        (number, host): (usize, usize),
        need: Need,
    ) -> Result<(), Fault> {
        let parts = copier.book(share, need).await?;
        let mut all = self.0.borrow_mut();
        let booking = all.entry((number, host)).or_default();
        booking.is_enough = parts.len() == need.slots;
        booking.parts.extend(parts);
        Ok(())
    }

    /// Gives the parts of one booking, which the caller must free.
    pub fn take(&self, number: usize, host: usize) -> Vec<Spot> {
        self.0.borrow_mut().remove(&(number, host)).unwrap_or_default().parts
    }

    /// The same for all that are left.
    pub fn take_all(&self) -> Vec<Spot> {
        self.0.take().into_values().flat_map(|it| it.parts).collect()
    }
}
