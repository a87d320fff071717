//! A fabric that is as weak as the verbs' contract allows.

pub mod channel;
mod connection;
mod endpoints;
pub(crate) mod memory;
mod pipeline;
mod port;
mod stray;
mod work_channel;

pub(crate) use port::server;
