//! The handles that a fast grab copies into its caller's array, before it knows whether their pages are its own.

use std::hint::cold_path;
use std::mem::MaybeUninit;

use keelring::parts::PageName;

use crate::handle::Handle;
use crate::status::Result;
use crate::table::SERIAL_BIT;

pub(crate) struct Copies {
    are_any: bool,
    /// The bit that every good serial number has, unless one has lacked it.
    serials: u32,
}

impl Copies {
    #[inline(always)]
    pub fn none() -> Copies {
        Copies { are_any: false, serials: SERIAL_BIT }
    }

    #[inline(always)]
    pub fn add(&mut self, page: PageName, serial: u32) -> MaybeUninit<Handle> {
        *self = Copies { are_any: true, serials: self.serials & serial };
        MaybeUninit::new(Handle::tagged(page, serial))
    }

    /// Leaves the handles in the array only if the grab has got its pages, and each has a serial number.
    ///
    /// # Safety
    ///
    /// If it `has_grabbed`, every place has what [`add`](Self::add) made of one of its pages.
    #[inline(always)]
    pub unsafe fn settle(self, places: &mut [MaybeUninit<Handle>], has_grabbed: bool) -> Result {
        if !has_grabbed && self.are_any {
            cold_path();
            // These handles are good, but their pages are not the caller's.
            places.fill(MaybeUninit::new(Handle::default()));
        } else if has_grabbed && self.serials == 0 {
            cold_path();
            // SAFETY: the caller's promise.
            unsafe {
                let handles = places.assume_init_mut();
                // The zero may have been in a copy that lost a race.
                if handles.iter().any(|handle| handle.serial == 0) {
                    return Err(Handle::abandon_tagged(handles));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a grab of two pages ends well, and what its array then has. Each try copies two serial numbers.
    fn grab(tries: &[[u32; 2]], has_grabbed: bool) -> (bool, [u32; 2]) {
        let before = Handle { serial: 1, ..Handle::default() };
        let (mut copies, mut places) = (Copies::none(), [MaybeUninit::new(before); 2]);
        for serials in tries {
            places = serials.map(|serial| copies.add(PageName::default(), serial));
        }
        // SAFETY: every place has a handle, and no client has its lease.
        unsafe {
            let outcome = copies.settle(&mut places, has_grabbed);
            (outcome.is_ok(), places.map(|place| place.assume_init().serial))
        }
    }

    const GOOD: u32 = SERIAL_BIT + 7;

    #[test]
    fn a_grab_that_loses_a_race_leaves_no_handle_and_one_that_copied_none_changes_nothing() {
        assert_eq!(grab(&[[GOOD; 2]], false), (true, [0; 2]));
        assert_eq!(grab(&[], false), (true, [1; 2]));
    }

    #[test]
    fn a_grab_fails_whole_if_one_of_its_own_pages_has_no_serial_number() {
        assert_eq!(grab(&[[GOOD, 0]], true), (false, [0; 2]));
        assert_eq!(grab(&[[GOOD, 0], [GOOD; 2]], true), (true, [GOOD; 2]));
    }
}
