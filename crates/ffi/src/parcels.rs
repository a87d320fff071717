//! The C calls on groups and parcels.

mod groups;
mod putting;
mod reading;

use std::ffi::c_void;
use std::time::Duration;

use keelring::Error;

pub use groups::*;
pub use putting::*;
pub use reading::*;

use crate::args::Versioned;
use crate::status::Result;

/// The longest key of a parcel, in bytes.
pub const KEELRING_KEY_MAX: usize = 64;
const _: () = assert!(KEELRING_KEY_MAX == keelring::Group::KEY_LEN_MAX);

/// A membership of a group: a named lease that holds the parcels of one job. The group lasts while
/// any process is a member, and for its keep time after that. Once the client has closed, every
/// call but keelring_leave_group() fails with KEELRING_CLOSED.
pub struct Group(keelring::Group);

/// A parcel that is being written. One thread at a time may use it.
pub struct ParcelWriter(keelring::ParcelWriter);

/// A parcel that is open for reading. It holds nothing in the pool.
pub struct Parcel(keelring::Parcel);

/// The name of a parcel. It is plain bytes that own nothing, and are the same on every machine.
/// They may be anything: they are checked.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ParcelRef {
    /// The encoded reference.
    pub bytes: [u8; 32],
}

impl ParcelRef {
    fn decode(&self) -> Result<keelring::ParcelRef> {
        Ok(keelring::ParcelRef::from_bytes(&self.bytes).map_err(Error::from)?)
    }
}

impl From<keelring::ParcelRef> for ParcelRef {
    fn from(reference: keelring::ParcelRef) -> ParcelRef {
        ParcelRef { bytes: reference.to_bytes() }
    }
}

/// How a parcel gets its pages. Start from keelring_default_store_options().
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// The sizeof this struct.
    pub size: usize,
    /// How long one call waits for a full pool, or for room under the client's limit. With zero, the
    /// call fails as soon as the client knows that there is no room.
    pub full_wait_us: u64,
    /// How long one call may take, and so wait for a silent server; or zero, for the client's
    /// transfer deadline.
    pub deadline_us: u64,
    /// Unless this is zero, the whole parcel goes to one server. keelring_parcel_server() names it.
    // It is off by default, since that server can be full while others have room. Turn it on so that the
    // loss of another server spares the bytes, a gain that was not measured. `StoreOptions::one_server`
    // and journal/147-one-server-and-no-wait.md say more.
    pub one_server: u64,
    /// How many copies are stored: 1 or 2, and zero means 1. Two copies survive the loss of any one
    /// server or rack.
    // One is the default, since two take twice the memory and the writes. Choose two for data that is costly
    // to make again. See journal/500-parts-keep-their-names.md.
    pub copies: u64,
}

// SAFETY: it has only words.
unsafe impl Versioned for StoreOptions {
    const SIZE_MIN: usize = 32;
}

impl Default for StoreOptions {
    fn default() -> StoreOptions {
        let full_wait_us = keelring::StoreOptions::default().full_wait.as_micros() as u64;
        StoreOptions {
            size: size_of::<Self>(),
            full_wait_us,
            deadline_us: 0,
            one_server: 0,
            copies: 1,
        }
    }
}

impl StoreOptions {
    /// # Safety
    ///
    /// `options` is null, or valid for the size that it gives.
    pub(crate) unsafe fn load(options: *const StoreOptions) -> Result<keelring::StoreOptions> {
        let mut chosen = keelring::StoreOptions::default();
        if !options.is_null() {
            // SAFETY: the caller's promise.
            let options = unsafe { StoreOptions::default().overlay(options, "options") }?;
            chosen.full_wait = Duration::from_micros(options.full_wait_us);
            chosen.deadline =
                Some(Duration::from_micros(options.deadline_us)).filter(|it| !it.is_zero());
            chosen.one_server = options.one_server != 0;
            chosen.copies = options.copies.clamp(1, u8::MAX.into()) as u8;
        }
        Ok(chosen)
    }
}

/// Hears of one parcel of a group. The pointers are valid until it returns.
pub type ParcelVisitor = Option<
    unsafe extern "C" fn(
        context: *mut c_void,
        key: *const c_void,
        key_len: usize,
        reference: *const ParcelRef,
    ),
>;
