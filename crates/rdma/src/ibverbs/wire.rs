//! What a session's TCP stream carries after the handshake.
//!
//! ```text
//! client                   node
//!   Endpoint        ->
//!                   <-     Offer           the queue pairs are connected
//!   ack: u64       ->                     from here on, only with the keep-alive
//!                   <-     token: u64  every overdue session has been ended
//!   ...
//! ```
//!
//! Either end finishes the session by closing the stream.

use std::io;

use sideway::ibverbs::memory_region::MemoryRegion;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::pairs::Endpoint;

/// How verbs name a node's registered memory.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Window {
    pub address: U64,
    pub key: U32,
}

impl From<&MemoryRegion> for Window {
    fn from(memory: &MemoryRegion) -> Self {
        Self { address: (memory.get_ptr() as u64).into(), key: memory.rkey().into() }
    }
}

/// The node's answer to a client's [`Endpoint`].
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Offer {
    pub endpoint: Endpoint,
    pub region: Window,
    /// A counter outside the region, on which clients try out the devices' atomics.
    pub probe: Window,
}

pub async fn receive<T: FromBytes + IntoBytes>(stream: &mut TcpStream) -> io::Result<T> {
    let mut message = T::new_zeroed();
    stream.read_exact(message.as_mut_bytes()).await?;
    Ok(message)
}
