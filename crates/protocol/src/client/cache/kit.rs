//! What a worker needs for an [errand](super::Errand), which its driver prepares and lends.

use std::sync::{Mutex, MutexGuard, TryLockError};
use std::time::Duration;

use keelring_verbs::work_channel::WorkChannel;

use super::errand_cell::ErrandCell;
use crate::layout::{Layout, OwnerTag};
use crate::ring::{SlotRef, Ticket};
use crate::{HeldPage, LeaseId};

/// For how long a worker polls for one reply. Errands are offered only where a round trip takes at most half of that.
pub(crate) const ERRAND_PATIENCE: Duration = Duration::from_micros(100);

/// The most pages that a worker keeps of an errand.
pub(crate) const ERRAND_PAGES_MAX: usize = 64;

/// One server's kit, and the cell that says who has it.
#[derive(Default)]
pub(crate) struct Depot {
    pub cell: ErrandCell,
    kit: Mutex<Option<Box<Kit>>>,
}

pub(crate) struct Kit {
    pub channel: Box<dyn WorkChannel>,
    pub layout: Layout,
    pub owner_tag: OwnerTag,
    pub lease: LeaseId,
    /// The lane to draw from.
    pub lane: u32,
    /// Vacant positions for the pages that the worker keeps.
    pub places: Vec<HeldPage>,
    /// A ticket that the last errand drew for the next.
    pub ticket: Option<Ticket>,
    /// The ticket of a claim that was posted, and is not known to have lost.
    pub claimed: Option<Ticket>,
    /// How many pages of that claim the worker means to keep.
    pub kept: usize,
    /// The lists that were posted: draws alone, and claims that draw too.
    pub draws: usize,
    pub claims: usize,
}

impl Depot {
    /// The kit, for the thread that has it by the cell. Nobody ever waits for this lock, since no other tries it.
    pub fn kit(&self) -> MutexGuard<'_, Option<Box<Kit>>> {
        match self.kit.try_lock() {
            Ok(kit) => kit,
            Err(TryLockError::Poisoned(kit)) => kit.into_inner(),
            Err(TryLockError::WouldBlock) => unreachable!("two threads have the kit"),
        }
    }
}

impl Kit {
    /// Where a claim's replies have the slot's old word, the next ticket, and the slot's body.
    pub const FOUND_AT: usize = 0;
    pub const DRAWN_AT: usize = 8;
    pub const BODY_AT: usize = 16;

    /// The slot of a ticket, as it is once we have claimed it.
    pub fn claim_of(&self, ticket: Ticket) -> SlotRef {
        ticket.claim(&self.layout, self.owner_tag)
    }

    /// The ids in the batch of a claim that has completed, unless they fail their checksum.
    pub fn batch(&self, claim: SlotRef) -> Option<&[[u8; 4]]> {
        let body = self.channel.replies().get(Kit::BODY_AT..)?;
        self.layout.check_body(claim.slot, claim.word.stamp, body)
    }
}
