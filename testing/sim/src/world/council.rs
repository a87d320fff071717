//! What a pool's wardens have on their disks, and which of them leads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use keelring_control::Leader;
use keelring_control::state::{Era, State};
use keelring_protocol::Verdicts;
use keelring_protocol::council::WardenList;
use keelring_protocol::layout::ClientId;

use crate::base::executor::{Signal, Time};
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
    /// Until when each client cannot reach the leader, although most wardens hear its pleas.
    pub unled_until: RefCell<BTreeMap<ClientId, Time>>,
    /// The wardens that vote, which the leader publishes.
    pub list: RefCell<WardenList>,
    /// Every warden that has listened, oldest first.
    pub wardens: RefCell<Vec<Rc<Warden>>>,
    /// Whether a script says what follows each fault of a leader.
    pub is_scripted: Cell<bool>,
    pub trap: RefCell<Option<Rc<Trap>>>,
}

/// The part of a warden that needs no leader.
pub(crate) struct Warden {
    pub address: String,
    /// The process, as its listener runs in it, and as each server that it watches sees it.
    pub process: Rc<Process>,
    pub facets: Vec<Rc<Process>>,
    pub verdicts: Verdicts,
}

/// Holds up one message between a client and the leader, or between the leader and its majority.
#[derive(Default)]
pub(crate) struct Trap {
    /// How many messages it lets pass first.
    pub points_left: Cell<usize>,
    pub sprung: Signal,
    pub released: Signal,
}

impl Council {
    /// The latest warden at an address. It may be dead.
    pub fn listener(&self, address: &str) -> Option<Rc<Warden>> {
        self.wardens.borrow().iter().rfind(|it| it.address == address).cloned()
    }

    /// The era that the last cold start has begun.
    pub fn current_era(&self) -> Era {
        let number = self.era.get();
        Era { id: u64::from(number) + 1, number, wardens: self.list.borrow().clone() }
    }

    /// Commits a decision behind the leader's back.
    pub fn decide<T>(&self, decide: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let outcome = decide(&mut state);
        state.take_changes();
        outcome
    }

    pub async fn pass_a_point(&self) {
        let is_due =
            |it: &mut Rc<Trap>| it.points_left.replace(it.points_left.get().saturating_sub(1)) == 0;
        let trap = self.trap.borrow_mut().take_if(is_due);
        if let Some(trap) = trap {
            trap.sprung.raise();
            trap.released.wait().await;
        }
    }
}

pub(crate) struct Sitting {
    pub term: u64,
    pub office: Weak<Leader>,
    /// The log, as its warden has applied it.
    pub state: Rc<RefCell<State>>,
    /// The leader's process, as each server sees it.
    pub facets: Vec<Rc<Process>>,
}
