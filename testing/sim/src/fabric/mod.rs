//! A fabric that is as weak as the verbs' contract allows, and the memory node at its far end.

mod connection;
mod direct;
mod node;
mod pipeline;

pub(crate) use connection::{Connection, Port, Queue};
pub(crate) use direct::{Direct, at_once};
pub(crate) use node::Node;
