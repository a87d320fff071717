//! Wardens with real sockets, files and servers.

mod council;
mod earlier;
mod faults;
#[path = "../ledger/mod.rs"]
mod ledger;
mod members;
mod speed;
mod strangers;
