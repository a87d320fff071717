//! What a careless C program can do, against real memory nodes.

// Every unsafe block here is a call that follows the header's rules for pointers.
#![allow(clippy::undocumented_unsafe_blocks)]

mod api;
mod arguments;
mod handles;
mod lifetimes;
mod parcels;
mod races;
mod streams;
mod threads;
mod transfers;
mod zeros;
