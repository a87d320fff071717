//! What failed seals have left behind, until it is [rolled back](super::rollback).

use std::cell::RefCell;
use std::rc::Rc;

use super::ParcelRef;
use super::remote::Sought;
use super::request::PartRequest;
use crate::base::notify::Notify;
use crate::client::servers::Use;
use crate::layout::Head;

/// A step that has failed for its caller.
pub(super) enum Doubt {
    /// The seal of one part, whose commit may win or may have won.
    Seal {
        request: Rc<PartRequest>,
        head: Head,
        /// For the first root, the parcel's other parts. They stay if it exists, since the parcel is then whole.
        below: Option<Vec<Sought>>,
    },
    /// The pairing of a whole parcel.
    Pairing(ParcelRef),
}

/// What failed seals have left on one server. An item stays until its work is done, whenever a session ends.
#[derive(Default)]
pub(super) struct Leftovers {
    pub doubts: RefCell<Vec<Rc<Doubt>>>,
    pub parts: RefCell<Vec<Sought>>,
    /// Keeps our seat there while there is any item.
    pub seat: RefCell<Option<Use>>,
    pub work: Notify,
}
