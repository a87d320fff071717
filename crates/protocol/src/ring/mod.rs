//! The ring of free batches.
//!
//! A ticket only says where to look. A client claims a slot by one CAS on the slot's word, which
//! leaves the claimer's owner tag there. So nobody ever waits for a slot. Other clients pass a
//! claimed slot now, and can finish or undo the move later.
//!
//! The assertions here check what this client is about to post. None depends on what it has read,
//! because remote memory may be corrupt.

mod claim;
mod closed;
mod read;
mod scan_start;
mod sweep;
mod table;
mod ticket;
mod wait_list;

pub(crate) use claim::Claims;
pub(crate) use closed::closed_claims;
pub(crate) use sweep::{Finding, Sweeper};
#[doc(hidden)]
pub use ticket::{Ticket, Tickets, WantedSlots};
pub use wait_list::Waiting;
pub(crate) use wait_list::{WaitList, is_far_away, is_outrun};

use crate::connection::CasOp;
use crate::layout::{Layout, Slot, SlotState};

/// A slot's number, together with the word that we last read from that slot or wrote to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRef {
    pub slot: u32,
    pub word: Slot,
}

impl SlotRef {
    /// The CAS that completes this claim's move, once that is committed.
    pub fn finish(self, layout: &Layout) -> CasOp {
        assert!(self.word.owner_tag().is_some(), "{self:?} is finished, but not claimed");
        let step = if self.word.is_filling() { "give.finish" } else { "take.finish" };
        self.cas_op(layout, step, self.word.finished())
    }

    /// The CAS that withdraws this claim, once its move can never be committed.
    pub fn undo(self, layout: &Layout) -> CasOp {
        assert!(self.word.owner_tag().is_some(), "{self:?} is undone, but not claimed");
        self.cas_op(layout, "undo", self.word.undone())
    }

    /// The same slot under the same stamp, with no claim on what it holds.
    pub fn as_full(&self) -> SlotRef {
        SlotRef { word: Slot { state: SlotState::Full, ..self.word }, ..*self }
    }

    pub fn cas_op(self, layout: &Layout, step: &'static str, to: Slot) -> CasOp {
        CasOp { step, address: layout.slot(self.slot), from: self.word.word(), to: to.word() }
    }
}
