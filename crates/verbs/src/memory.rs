//! Local memory that a device may use directly, so that a transfer copies nothing.
//!
//! A [`DeclaredRange`] declares a range of this process's memory to be long-lived. A transport that
//! needs registered memory asks [`local_key`] about each extent that it is given. The first use of
//! a range in a protection domain registers the whole range there, and that lasts until the
//! `DeclaredRange` is dropped. The transport copies other memory through buffers of its own.

use std::collections::BTreeMap;
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, PoisonError, RwLock};

/// The declared ranges, by their first address.
static RANGES: RwLock<BTreeMap<usize, Arc<Range>>> = RwLock::new(BTreeMap::new());

struct Range {
    len: usize,
    keys: Mutex<Vec<DomainKey>>,
}

/// What one protection domain knows a range by.
struct DomainKey {
    domain: u64,
    /// `None` if the device refused the range.
    registered: Option<(u32, Box<dyn Send>)>,
}

/// Declares a range of memory to the transports until it is dropped.
#[derive(Debug)]
pub struct DeclaredRange {
    start: usize,
}

impl DeclaredRange {
    /// Declares `bytes`. It gives `None` if they are empty, or overlap a range that is declared.
    ///
    /// # Safety
    ///
    /// The memory must stay mapped and writable until the registration is dropped, and no transfer
    /// may be using the memory then.
    pub unsafe fn new(bytes: NonNull<[u8]>) -> Option<DeclaredRange> {
        let (start, len) = (bytes.cast::<u8>().as_ptr().expose_provenance(), bytes.len());
        let end = start.checked_add(len).filter(|_| len > 0)?;
        let mut ranges = RANGES.write().unwrap_or_else(PoisonError::into_inner);
        if ranges.range(..end).next_back().is_some_and(|(at, range)| at + range.len > start) {
            return None;
        }
        ranges.insert(start, Arc::new(Range { len, keys: Mutex::default() }));
        Some(DeclaredRange { start })
    }
}

impl Drop for DeclaredRange {
    fn drop(&mut self) {
        let range = RANGES.write().unwrap_or_else(PoisonError::into_inner).remove(&self.start);
        // Deregistering is slow, so it happens after the lock is released.
        drop(range);
    }
}

/// The key by which a device knows `len` bytes at `local`, if a [`DeclaredRange`] covers them.
///
/// `domain` is a number that the transport never uses for two protection domains. `register` is
/// called once for each range and domain, with the whole range. It gives the local key and a value
/// that deregisters the range when it is dropped, or `None` if the device refuses.
pub fn local_key(
    local: *const u8,
    len: usize,
    domain: u64,
    register: impl FnOnce(NonNull<[u8]>) -> Option<(u32, Box<dyn Send>)>,
) -> Option<u32> {
    let (start, range) = {
        let ranges = RANGES.read().unwrap_or_else(PoisonError::into_inner);
        let (&start, range) = ranges.range(..=local.addr()).next_back()?;
        (local.addr() + len <= start + range.len).then(|| (start, range.clone()))?
    };
    let mut keys = range.keys.lock().unwrap_or_else(PoisonError::into_inner);
    let known = keys.iter().position(|key| key.domain == domain).unwrap_or_else(|| {
        let first = NonNull::new(std::ptr::with_exposed_provenance_mut(start));
        let whole = first.map(|first| NonNull::slice_from_raw_parts(first, range.len));
        keys.push(DomainKey { domain, registered: whole.and_then(register) });
        keys.len() - 1
    });
    keys[known].registered.as_ref().map(|(key, _)| *key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_registered_once_for_each_domain_and_released_with_its_registration() {
        let (mut bytes, device) = ([0u8; 64], Arc::new(()));
        let (whole, first) = (NonNull::from(&mut bytes[8..40]), bytes.as_ptr());
        // SAFETY: `bytes` outlives the registrations, and nothing transfers.
        let (registration, again) =
            unsafe { (DeclaredRange::new(whole), DeclaredRange::new(whole)) };
        assert!(registration.is_some() && again.is_none());
        let key = |offset, len, domain| {
            local_key(first.wrapping_add(offset), len, domain, |range| {
                assert_eq!(range, whole);
                Some((domain as u32, Box::new(device.clone())))
            })
        };
        assert_eq!([key(8, 32, 1), key(20, 1, 1), key(20, 1, 2)], [Some(1), Some(1), Some(2)]);
        assert_eq!([key(7, 2, 1), key(39, 2, 1)], [None, None]);
        assert_eq!(Arc::strong_count(&device), 3);
        drop(registration);
        assert_eq!((Arc::strong_count(&device), key(8, 1, 1)), (1, None));
    }
}
