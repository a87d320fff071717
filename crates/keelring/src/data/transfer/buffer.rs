//! Local memory that is registered once, so that an RDMA device transfers it without a copy.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use keelring_verbs::memory;
use memmap2::MmapMut;

use crate::{Error, Invalid, Result};

/// Page-aligned, zeroed memory for transfers. It dereferences to `[u8]`.
///
/// Any transfer of any client may use any part of a buffer, and needs no other call to do so. Over
/// RDMA the first such transfer registers the whole buffer with the device, and from then on the
/// bytes are never copied. Other memory works too, at the cost of one copy. Over TCP all memory is
/// alike. Registering is slow, so make a few large buffers and keep them.
///
/// ```
/// let mut buffer = keelring::Buffer::new(1 << 20)?;
/// buffer[..4].copy_from_slice(b"rows");
/// # Ok::<(), keelring::Error>(())
/// ```
pub struct Buffer {
    /// This comes first, so that the device lets go of the memory before it is unmapped.
    _registration: Option<RegisteredMemory>,
    map: MmapMut,
}

impl Buffer {
    /// Maps `len` bytes.
    ///
    /// # Errors
    ///
    /// [`Error::Io`] if the system has no memory for them.
    pub fn new(len: usize) -> Result<Buffer> {
        let mut map = MmapMut::map_anon(len).map_err(Error::io("map a buffer"))?;
        // SAFETY: the map outlives the registration, and a transfer borrows or owns the buffer.
        let registration = unsafe { RegisteredMemory::new(NonNull::from(&mut map[..])) };
        Ok(Buffer { _registration: registration.ok(), map })
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Buffer").field("len", &self.len()).finish_non_exhaustive()
    }
}

/// Makes memory that the program already has, such as an engine's buffer pool, as good for
/// transfers as a [`Buffer`], until this is dropped.
#[derive(Debug)]
pub struct RegisteredMemory {
    _declared: memory::DeclaredRange,
}

impl RegisteredMemory {
    /// Registers `bytes`.
    ///
    /// # Errors
    ///
    /// [`Invalid::Registration`] if they are empty, or overlap memory that is registered already.
    ///
    /// # Safety
    ///
    /// The memory must stay mapped and writable until the registration is dropped, and no transfer
    /// may be using the memory then.
    pub unsafe fn new(bytes: NonNull<[u8]>) -> Result<RegisteredMemory> {
        // SAFETY: the caller's promise.
        let declared = unsafe { memory::DeclaredRange::new(bytes) };
        Ok(RegisteredMemory { _declared: declared.ok_or(Invalid::Registration)? })
    }
}
