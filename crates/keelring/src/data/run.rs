//! Pages that are addressed as one run of bytes.

use keelring_verbs::channel::Direction;

use crate::data::transfer::{TransferPlan, lay_out, run};
use crate::page::client_of;
use crate::{Invalid, PAGE_SIZE, Page, Result};

/// Pages of one client, laid end to end. Dropping the run returns them.
///
/// ```
/// # let (_running, _, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
/// # let client = keelring::Client::open(pool_file)?;
/// let mut run = keelring::Run::default();
/// client.grab_exact(2, std::time::Duration::from_secs(30), &mut run.pages)?;
/// run.write_at(4094, b"rows")?;
///
/// let mut bytes = [1; 6];
/// run.read_at(4093, &mut bytes)?;
/// assert_eq!(&bytes, b"\0rows\0");
/// # Ok::<(), keelring::Error>(())
/// ```
#[derive(Debug, Default)]
pub struct Run {
    /// The pages, in order.
    pub pages: Vec<Page>,
}

impl Run {
    /// Fills `into` with the bytes from `offset` on.
    ///
    /// # Errors
    ///
    /// The same as for [`Page::read`], and [`Invalid::OutsidePages`].
    pub fn read_at(&self, offset: usize, into: &mut [u8]) -> Result<()> {
        // SAFETY: `into` is borrowed for the call.
        unsafe { self.transfer(Direction::Read, offset, into) }
    }

    /// Copies `from` to the bytes from `offset` on. Where two writes in flight overlap, each byte
    /// ends up with the value from either.
    ///
    /// # Errors
    ///
    /// The same as for [`Page::write`], and [`Invalid::OutsidePages`].
    pub fn write_at(&self, offset: usize, from: &[u8]) -> Result<()> {
        // SAFETY: `from` is borrowed for the call, and a write only reads it.
        unsafe { self.transfer(Direction::Write, offset, std::ptr::from_ref(from).cast_mut()) }
    }

    /// # Safety
    ///
    /// The bytes are the caller's to transfer in that direction.
    unsafe fn transfer(&self, direction: Direction, start: usize, bytes: *mut [u8]) -> Result<()> {
        let (end, pages) = (start.saturating_add(bytes.len()), self.pages.len());
        if end > pages * PAGE_SIZE {
            return Err(Invalid::OutsidePages { start, end, pages }.into());
        }
        let Some(first) = self.pages.first() else { return Ok(()) };
        let shared = client_of(first.lease())?;
        let plan = TransferPlan::new(direction, shared.io.deadline());
        // SAFETY: the caller's promise.
        unsafe { run(&shared, lay_out(plan, &self.pages, std::iter::once(start..end), bytes)?) }
    }
}
