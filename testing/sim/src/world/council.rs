//! What a pool's wardens have on their disks, and which of them leads.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use keelring_protocol::admin::Leader;
use keelring_protocol::map::State;

use crate::base::executor::Time;
use crate::machines::process::Process;

#[derive(Default)]
pub(crate) struct Council {
    /// All that has been committed.
    pub state: RefCell<State>,
    pub era: Cell<u32>,
    /// Only the leader of this term has a majority. It is zero until a warden is first needed.
    pub term: Cell<u64>,
    /// Nobody leads until then.
    pub down_until: Cell<Time>,
    /// Those who believe that they lead, oldest first.
    pub leaders: RefCell<Vec<Sitting>>,
}

pub(crate) struct Sitting {
    pub term: u64,
    pub office: Weak<Leader>,
    /// The leader's process, as each server sees it.
    pub facets: Vec<Rc<Process>>,
}
