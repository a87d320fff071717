//! Local memory that a device may use directly, so that a transfer copies nothing.
//!
//! A [`DeclaredRange`] says that a range of this process's memory is long-lived. Each protection
//! domain has a table of the ranges that are registered in it. The first use of a range starts its
//! registration on another thread, and the transport copies the bytes until that is done. So no
//! transfer waits for memory to be pinned. A registration lasts until the range or the table is
//! dropped.
//!
//! # Forks
//!
//! The two lists that the whole process shares have no lock, which a fork could leave held. A
//! child inherits the declared ranges, and its own clients register them anew. The child never
//! touches its parent's tables, since their registrations are the parent's own in the device.

use std::collections::BTreeMap;
use std::process;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock, RwLockReadGuard, Weak};

use arc_swap::ArcSwapOption;

/// The first address and the length of each declared range, in order.
static RANGES: ArcSwapOption<Vec<(usize, usize)>> = ArcSwapOption::const_empty();

/// Each table, with the id of the process that made the table.
static TABLES: ArcSwapOption<Vec<(u32, Weak<KeyTable>)>> = ArcSwapOption::const_empty();

/// Replaces a list by an edited copy. `edit` runs again if another thread got there first.
fn update<T: Clone>(list: &ArcSwapOption<Vec<T>>, mut edit: impl FnMut(&mut Vec<T>)) {
    list.rcu(|old| {
        let mut new = old.as_deref().cloned().unwrap_or_default();
        edit(&mut new);
        Some(Arc::new(new))
    });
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
    /// The memory must stay mapped and writable until the result is dropped, and no transfer may be
    /// using the memory then.
    pub unsafe fn new(bytes: NonNull<[u8]>) -> Option<DeclaredRange> {
        let (start, len) = (bytes.cast::<u8>().as_ptr().expose_provenance(), bytes.len());
        let end = start.checked_add(len).filter(|_| len > 0)?;
        let mut is_free = false;
        update(&RANGES, |ranges| {
            let place = ranges.partition_point(|(at, _)| *at < end);
            is_free = ranges[..place].last().is_none_or(|(at, len)| at + len <= start);
            if is_free {
                ranges.insert(place, (start, len));
            }
        });
        is_free.then(|| DeclaredRange { start })
    }
}

impl Drop for DeclaredRange {
    fn drop(&mut self) {
        let (tables, us) = (TABLES.load_full().unwrap_or_default(), process::id());
        let ours = tables.iter().filter(|(owner, _)| *owner == us);
        ours.filter_map(|(_, table)| table.upgrade()).for_each(|table| table.release(self.start));
        update(&RANGES, |ranges| ranges.retain(|(start, _)| *start != self.start));
    }
}

/// A local key, and a value that deregisters the memory when it is dropped.
pub(crate) type Registered = (u32, Box<dyn Send>);

/// The declared ranges that one protection domain has used.
pub(crate) struct KeyTable {
    /// By their first address.
    ranges: RwLock<BTreeMap<usize, Arc<UsedRange>>>,
    register: Box<dyn Fn(NonNull<[u8]>) -> Option<Registered> + Send + Sync>,
    has_thread: AtomicBool,
}

struct UsedRange {
    len: usize,
    /// Empty until the device has answered. `None` if the device refused, or was never asked.
    key: OnceLock<Option<u32>>,
    registered: Mutex<Option<Box<dyn Send>>>,
}

#[cfg_attr(not(feature = "ibverbs"), allow(dead_code))]
impl KeyTable {
    /// `register` is called at most once for each range, and gives `None` if the device refuses.
    pub fn new(
        register: impl Fn(NonNull<[u8]>) -> Option<Registered> + Send + Sync + 'static,
    ) -> Arc<KeyTable> {
        let (ranges, has_thread) = Default::default();
        let table = Arc::new(KeyTable { ranges, register: Box::new(register), has_thread });
        update(&TABLES, |tables| {
            tables.retain(|(_, table)| table.strong_count() > 0);
            tables.push((process::id(), Arc::downgrade(&table)));
        });
        table
    }

    /// The key by which the device knows `len` bytes at `local`. `None` means that they must be
    /// copied this time.
    pub fn key(self: &Arc<Self>, local: *const u8, len: usize) -> Option<u32> {
        let declared = RANGES.load();
        let declared = declared.as_deref()?;
        let &(start, whole) = declared[..declared.partition_point(|(at, _)| *at <= local.addr())]
            .last()
            .filter(|(at, whole)| local.addr() + len <= at + whole)?;
        let known = self.read().get(&start).map(|range| range.key.get().copied());
        match known {
            Some(Some(key)) => return key,
            Some(None) => {}
            None => {
                let (key, registered) = Default::default();
                let mut ranges = self.ranges.write().unwrap_or_else(PoisonError::into_inner);
                ranges.entry(start).or_insert(Arc::new(UsedRange { len: whole, key, registered }));
            }
        }
        // If no thread can be had, or the last one is just leaving, the next use tries again.
        if !self.has_thread.swap(true, SeqCst) {
            let (table, builder) = (self.clone(), crate::threads::builder());
            if builder.name("keelring-pin".into()).spawn(move || table.register_all()).is_err() {
                self.has_thread.store(false, SeqCst);
            }
        }
        None
    }

    fn register_all(&self) {
        let next = || {
            let ranges = self.read();
            let waiting = ranges.iter().find(|(_, range)| range.key.get().is_none());
            waiting.map(|(start, range)| (*start, range.clone()))
        };
        while let Some((start, range)) = next() {
            range.key.get_or_init(|| {
                let first = NonNull::new(ptr::with_exposed_provenance_mut(start))?;
                let (key, value) =
                    (self.register)(NonNull::slice_from_raw_parts(first, range.len))?;
                *range.registered.lock().unwrap_or_else(PoisonError::into_inner) = Some(value);
                Some(key)
            });
        }
        self.has_thread.store(false, SeqCst);
    }

    /// Once this has returned, the range is not registered here and never will be.
    fn release(&self, start: usize) {
        let range = self.ranges.write().unwrap_or_else(PoisonError::into_inner).remove(&start);
        if let Some(range) = range {
            // This waits for a registration that has begun, and prevents one that has not.
            range.key.get_or_init(|| None);
            drop(range.registered.lock().unwrap_or_else(PoisonError::into_inner).take());
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, BTreeMap<usize, Arc<UsedRange>>> {
        self.ranges.read().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    /// A table whose registrations each hold a copy of `pinned`, and first run `before`.
    fn table(
        key: u32,
        pinned: &Arc<()>,
        before: impl Fn() + Send + Sync + 'static,
    ) -> Arc<KeyTable> {
        let pinned = Arc::downgrade(pinned);
        KeyTable::new(move |range| {
            before();
            Some((key + range.len() as u32, Box::new(pinned.upgrade())))
        })
    }

    fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
        std::iter::repeat_with(std::thread::yield_now).find_map(|()| look()).unwrap()
    }

    #[test]
    fn a_range_is_registered_once_in_each_table_and_released_with_either() {
        let (mut bytes, pinned) = ([0u8; 64], Arc::new(()));
        let (whole, first) = (NonNull::from(&mut bytes[8..40]), bytes.as_ptr());
        // SAFETY: `bytes` outlives the declarations, and nothing transfers.
        let (range, again) = unsafe { (DeclaredRange::new(whole), DeclaredRange::new(whole)) };
        assert!(range.is_some() && again.is_none());
        let [kept, closed] = [100, 200].map(|key| table(key, &pinned, || ()));
        let at = |offset| first.wrapping_add(offset);
        assert_eq!([&kept, &closed].map(|it| eventually(|| it.key(at(8), 32))), [132, 232]);
        let keys = [(20, 1), (7, 2), (39, 2)].map(|(offset, len)| kept.key(at(offset), len));
        assert_eq!((keys, Arc::strong_count(&pinned)), ([Some(132), None, None], 3));
        drop(closed);
        eventually(|| (Arc::strong_count(&pinned) == 2).then_some(()));
        drop(range);
        assert_eq!((Arc::strong_count(&pinned), kept.key(at(8), 1)), (1, None));
    }

    #[test]
    fn a_use_does_not_wait_for_the_device_but_the_end_of_the_range_does() {
        let (mut bytes, pinned, step) = ([0u8; 64], Arc::new(()), Arc::new(Barrier::new(2)));
        let in_device = step.clone();
        let table = table(0, &pinned, move || _ = [in_device.wait(), in_device.wait()]);
        // SAFETY: `bytes` outlives the declaration, and nothing transfers.
        let range = unsafe { DeclaredRange::new(NonNull::from(&mut bytes[..])) };
        assert_eq!(table.key(bytes.as_ptr(), 1), None);
        step.wait();
        assert_eq!(table.key(bytes.as_ptr(), 1), None);
        let ending = std::thread::spawn(move || drop(range));
        eventually(|| table.read().is_empty().then_some(()));
        assert!(!ending.is_finished());
        step.wait();
        ending.join().unwrap();
        assert_eq!(Arc::strong_count(&pinned), 1);
    }
}
