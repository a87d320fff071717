//! What runs on a worker's thread. It touches only local memory, and never waits for a sibling.

mod grab;
mod returns;
