//! What a pool's wardens replicate, and what their leader does with it.

use std::rc::Rc;
use std::sync::Arc;

use keelring_control::Leader;
use keelring_control::state::State;
use keelring_protocol::council::{Leadership, Office};

/// This is called inside the event loop of Raft's thread, whenever the warden begins to lead.
pub fn open(
    reclaimer: &Arc<keelring::parts::Warden>,
    leadership: Rc<dyn Leadership<State>>,
) -> Rc<dyn Office> {
    Rc::new(Leader::new(leadership, reclaimer.surroundings()))
}
