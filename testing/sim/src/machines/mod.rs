//! The simulated hardware: a memory node, its network, and the machines of the clients.

pub mod direct;
pub mod environment;
pub mod link;
mod network;
pub mod node;
pub mod platform;
pub mod process;
