//! Keeps the kernel from pacing bytes that cross no link.

use std::net::SocketAddr;
use std::os::fd::AsFd;

/// Chooses Reno for a socket that is about to listen on a loopback address, or to connect to one.
///
/// BBR would take the speed of the sender's own copying for that of a link, and set a timer for each packet.
/// See `journal/671-where-a-reads-time-goes.md`. A real link keeps its administrator's choice.
pub fn unpace_loopback(socket: impl AsFd, address: SocketAddr) {
    if address.ip().to_canonical().is_loopback() {
        // A refusal costs only speed.
        _ = rustix::net::sockopt::set_tcp_congestion(socket, "reno");
    }
}
