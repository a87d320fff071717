//! Everything that needs the binding.

mod fabric;
mod nic;
mod node;
mod pairs;
mod pipeline;
mod requester;
mod responder;
mod session;
mod wire;

pub use fabric::RdmaFabric;
pub use node::start_node;
