//! What a pool's wardens replicate, and what their leader does with it.

use std::rc::Rc;
use std::sync::Arc;

use keelring_protocol::council::{Deposed, Leadership, Office, Replicated};
use keelring_verbs::Pending;
use serde::{Deserialize, Serialize};

/// A state with nothing in it.
#[derive(Default, Serialize, Deserialize)]
pub struct State;

impl Replicated for State {
    type Command = ();
    type Outcome = ();

    fn apply(&mut self, (): ()) {}
}

struct Idle;

impl Office for Idle {
    fn run(&self) -> Pending<'_, Deposed> {
        Box::pin(std::future::pending())
    }

    fn answer<'a>(&'a self, _: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>> {
        Box::pin(async { Err(Deposed) })
    }
}

/// This is called inside the event loop of Raft's thread, whenever the warden begins to lead.
pub fn open(_reclaimer: &Arc<keelring::Warden>, _: Rc<dyn Leadership<State>>) -> Rc<dyn Office> {
    Rc::new(Idle)
}
