//! The C calls that say how much of the pool is free, and which of its servers are leaving.

use std::time::Duration;

use crate::Client;
use crate::args::{self, Versioned};
use crate::status::{Status, call};

/// What keelring_next_drain() gives if no drain has begun.
pub const KEELRING_NO_SERVER: u32 = 0xffff_ffff;

/// The pages of the servers that lend and have answered.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// The sizeof this struct.
    pub size: usize,
    /// All of their pages.
    pub pages: u64,
    /// Those that no client and no group holds. A client's reserve counts as held.
    pub free_pages: u64,
    /// How many servers have not answered.
    pub silent_servers: u64,
}

// SAFETY: it has only words.
unsafe impl Versioned for Space {
    const SIZE_MIN: usize = 32;
}

/// Asks every server how many of its pages are free, and waits up to 3 s for a silent one. The call opens
/// a brief connection to each, so make it for a query and not for a grab. An operator's limit may allow
/// the client fewer pages than are free.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_get_space(client: *const Client, space: *mut Space) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let keelring::Space { pages, free, silent_servers, .. } = Client::open(client)?.space()?;
        Space { size: size_of::<Space>(), pages, free_pages: free, silent_servers }
            .store(space, "space")
    })
}

/// Waits up to `wait_us` for an operator to drain a server, and gives that server's number, or else
/// KEELRING_NO_SERVER. Each drain is given once, to one caller.
///
/// The server cannot be removed until its pages are back, so copy each page whose handle names it to a
/// fresh page. Streams and parcels move by themselves.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_next_drain(
    client: *const Client,
    wait_us: u64,
    server: *mut u32,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, server) = (Client::open(client)?, args::not_null(server, "server")?);
        let drained = client.next_drain(Duration::from_micros(wait_us))?;
        server.write(drained.map_or(KEELRING_NO_SERVER, |number| number as u32));
        Ok(())
    })
}
