//! What the wardens' leader needs from its process.

use std::rc::Rc;

use crate::map::{AddedServers, Map};
use crate::{Runtime, Server};

/// What a leader needs from the process that it runs in.
#[allow(clippy::type_complexity, reason = "the closures are plainer than names for them")]
pub struct Surroundings {
    /// The addresses in the warden's pool file, which may be out of date.
    pub file: Vec<String>,
    /// The servers that the file calls added, with their machines.
    pub added: AddedServers,
    /// Makes the way to the server with this number and address.
    pub dial: Box<dyn Fn(usize, &str) -> Server>,
    /// The clock and the randomness of the warden's machine.
    pub runtime: Rc<dyn Runtime>,
    /// Hears each new map.
    pub on_map: Box<dyn Fn(&Map)>,
    /// Says whether most wardens have seen the end of the client that a seat names so.
    pub has_ended: Box<dyn Fn(u64) -> bool>,
    /// Hears what an operator should know.
    pub warn: Box<dyn Fn(&str)>,
}
