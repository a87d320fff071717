//! Turning pages into handles, and only good handles back into pages.

use std::mem::{ManuallyDrop, MaybeUninit};
use std::ptr::{NonNull, from_ref, slice_from_raw_parts_mut};

use keelring::parts::{PageName, looking_ahead, return_if};
use keelring::{Client, LeaseId, Page};

use crate::status::Status::{KEELRING_BAD_HANDLE, KEELRING_IN_USE, KEELRING_SYSTEM};
use crate::status::{Failure, Result};
use crate::table::{LeaseKey, Refusal, SERIAL_BIT, Slot, State, Table, Word};

const NEVER_GRABBED: &str = "was never grabbed; pass a handle on unchanged";
const NOT_HELD: &str = "is not held: it was returned before, or never grabbed";

/// A page that this process holds. Copy it freely: once any copy has been returned, all are
/// refused. A handle of all zeros is never good.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handle {
    /// Its server's place in the pool file.
    pub server: u32,
    /// Its number on that server.
    pub index: u32,
    /// The lease that it is held under. Pages of one lease are lost together.
    pub lease: u32,
    /// Private: where the library recorded this grab.
    pub entry: u32,
    /// Private: tells this grab from others that were recorded there.
    pub serial: u32,
}

impl Handle {
    /// The handle of a page that has just been grabbed. On failure the page is returned.
    #[inline]
    pub(crate) fn issue(page: Page, table: &Table) -> Result<Handle> {
        let generation = table.word(page.position()).and_then(Word::held).ok_or_else(no_memory)?;
        Ok(Handle::new(table.key.of(page.lease().to_raw()), page, generation))
    }

    /// The end of an array of handles, as room for as many pages.
    #[inline(always)]
    pub(crate) fn room(out: NonNull<[Handle]>) -> *mut [MaybeUninit<Page>] {
        const { assert!(align_of::<Page>() <= align_of::<Handle>()) };
        let gap = out.len() * const { size_of::<Handle>() - size_of::<Page>() };
        slice_from_raw_parts_mut(out.as_ptr().wrapping_byte_add(gap).cast(), out.len())
    }

    /// Fills `out` with the handles of the pages in its [room](Self::room), or returns them all.
    ///
    /// # Safety
    ///
    /// `out` is valid for writes, and its room is full of pages, which the caller gives up.
    #[inline(always)]
    pub(crate) unsafe fn issue_all(out: NonNull<[Handle]>) -> Result {
        let (mut at, count) = (0, out.len());
        let (pages, out) = (Handle::room(out).cast::<Page>(), out.as_ptr().cast::<Handle>());
        // SAFETY: the caller's promise. Handle `n` covers no page after page `n`, which is read
        // before that handle is written.
        unsafe {
            while at < count {
                let lease = (*pages.add(at)).lease();
                let table = table_for(lease);
                let (key, words) = (table.key.of(lease.to_raw()), table.early_words());
                while at < count && (*pages.add(at)).lease() == lease {
                    let entry = (*pages.add(at)).position();
                    let word = words.get(entry as usize).or_else(|| table.word(entry));
                    // No `Result` passes through this loop, since its copies cost more than all the rest.
                    let Some(generation) = word.and_then(held_before_others) else {
                        let rest = slice_from_raw_parts_mut(pages.add(at), count - at);
                        return Err(Handle::abandon(rest, std::slice::from_raw_parts(out, at)));
                    };
                    out.add(at).write(Handle::new(key, pages.add(at).read(), generation));
                    at += 1;
                }
            }
        }
        Ok(())
    }

    /// Returns the pages of a grab whose table has no memory for one of them.
    ///
    /// # Safety
    ///
    /// The caller gives up `pages`.
    #[cold]
    #[inline(never)]
    unsafe fn abandon(pages: *mut [Page], issued: &[Handle]) -> Failure {
        // SAFETY: the caller's promise.
        unsafe { pages.drop_in_place() };
        issued.iter().for_each(|handle| _ = handle.give_back());
        no_memory()
    }

    /// The handle of a page whose word has this generation.
    #[inline(always)]
    fn new(key: LeaseKey, page: Page, generation: u32) -> Handle {
        let page = ManuallyDrop::new(page);
        let [lease, index, entry] = [page.lease().to_raw(), page.index(), page.position()];
        let serial = key.serial([index, entry], generation);
        Handle { server: page.server() as u32, index, lease, entry, serial }
    }

    /// The handle of a page that has left a reserve, where its serial number was its tag.
    #[inline(always)]
    pub(crate) fn tagged(page: PageName, serial: u32) -> Handle {
        let (lease, index, entry) = (page.lease(), page.index(), page.position());
        Handle { server: lease.server() as u32, index, lease: lease.to_raw(), entry, serial }
    }

    /// Returns the pages of a fast grab if one has no serial number, because its table had no memory for it.
    ///
    /// # Safety
    ///
    /// The handles are [tagged](Self::tagged) ones of pages that the caller has just grabbed.
    #[cold]
    #[inline(never)]
    pub(crate) unsafe fn abandon_tagged(handles: &mut [Handle]) -> Failure {
        for handle in handles.iter_mut().map(std::mem::take) {
            match handle.serial {
                // SAFETY: the caller's promise.
                0 => drop(unsafe { Page::from_raw(handle.raw()) }),
                _ => _ = handle.give_back(),
            }
        }
        no_memory()
    }

    /// Spends the handle, and returns its page.
    ///
    /// The page's word is seldom in the cache. The processor waits for the words of successive
    /// calls together only if it can look that far ahead, so each instruction here counts.
    #[inline(always)]
    pub(crate) fn give_back(&self) -> Result {
        let lease = LeaseId::from_raw(self.lease);
        if let Some(table) = Table::of(lease)
            && let Some(word) = table.early_word(self.entry)
        {
            word.prefetch_for_write();
            let claim = || {
                self.is_plausible()
                    && Slot { word, generation: self.generation(table) }.try_vacate()
            };
            // SAFETY: `issue` gave up this page, and only one call can vacate its slot.
            if unsafe { return_if(self.raw(), claim) } {
                return Ok(());
            }
        }
        self.give_back_or_explain()
    }

    /// The same for a caller that discards errors. It never asks why a lease has ended, since that gives the notice.
    #[inline(always)]
    pub(crate) fn drop_quietly(&self) -> Result {
        let Some(slot) = self.try_slot().filter(|_| self.is_plausible()) else { return Ok(()) };
        let mut refusal = None;
        let claim = || slot.claim(State::Vacant).map_err(|why| refusal = Some(why)).is_ok();
        // SAFETY: `issue` gave up this page, and only one call can vacate its slot.
        unsafe { return_if(self.raw(), claim) };
        if refusal == Some(Refusal::InUse) { Err(self.in_use()) } else { Ok(()) }
    }

    #[cold]
    #[inline(never)]
    fn give_back_or_explain(&self) -> Result {
        redeem_all(None, std::slice::from_ref(self)).map(|pages| pages.for_each(drop))
    }

    #[inline(always)]
    fn is_plausible(&self) -> bool {
        self.server as usize == LeaseId::from_raw(self.lease).server()
            && self.serial & SERIAL_BIT != 0
    }

    /// An altered handle yields a generation that its slot does not have.
    #[inline(always)]
    fn generation(&self, table: &Table) -> u32 {
        table.key.of(self.lease).generation([self.index, self.entry], self.serial)
    }

    /// The handle's slot, if its table has that word.
    #[inline(always)]
    fn try_slot(&self) -> Option<Slot<'static>> {
        let table = Table::of(LeaseId::from_raw(self.lease))?;
        Some(Slot { word: table.word(self.entry)?, generation: self.generation(table) })
    }

    /// Asks for the handle's word, if there is one, ahead of the checks.
    #[inline(always)]
    fn prefetch(&self) {
        let table = Table::of(LeaseId::from_raw(self.lease));
        if let Some(word) = table.and_then(|table| table.early_word(self.entry)) {
            word.prefetch_for_write();
        }
    }

    /// Vacates or restores the slot of a handle that this call has seized.
    #[inline(always)]
    fn settle(&self, to: State) {
        self.try_slot().expect("words stay mapped").settle(to);
    }

    /// What `Page::into_raw` gave.
    #[inline]
    fn raw(&self) -> u128 {
        u128::from(self.entry) << 64 | u128::from(self.lease) << 32 | u128::from(self.index)
    }

    /// Checks that the handle's lease stands, and is `client`'s if one is given. Gives its table.
    #[inline(always)]
    fn vet_lease(&self, client: Option<&Client>) -> Result<&'static Table> {
        let lease = LeaseId::from_raw(self.lease);
        let table = Table::of(lease).filter(|_| self.is_plausible());
        let table = table.ok_or_else(|| self.bad(NEVER_GRABBED))?;
        // In this order, a lease that ends meanwhile is not taken for another client's.
        let is_foreign = client.is_some_and(|client| !client.holds(lease));
        keelring::parts::check_lease(lease)?;
        if is_foreign {
            return Err(self.bad("is another client's; use the one that grabbed it"));
        }
        Ok(table)
    }

    /// The slot that the handle names.
    #[inline(always)]
    fn slot(&self, table: &Table) -> Result<Slot<'static>> {
        let word = table.word(self.entry).ok_or_else(|| self.refused(Refusal::Gone))?;
        Ok(Slot { word, generation: self.generation(table) })
    }

    #[cold]
    fn refused(&self, refusal: Refusal) -> Failure {
        // The lease may have ended since it was checked, and its table may have been cleared.
        match (keelring::parts::check_lease(LeaseId::from_raw(self.lease)), refusal) {
            (Err(ended), _) => ended.into(),
            (Ok(()), Refusal::Gone) => self.bad(NOT_HELD),
            (Ok(()), Refusal::InUse) => self.in_use(),
        }
    }

    #[cold]
    fn in_use(&self) -> Failure {
        KEELRING_IN_USE.because(format_args!(
            "another thread is in a call on page {}:{}; let that end first",
            self.server, self.index
        ))
    }

    #[cold]
    fn bad(&self, why: &str) -> Failure {
        KEELRING_BAD_HANDLE.because(format_args!("page {}:{} {why}", self.server, self.index))
    }
}

#[inline]
pub(crate) fn table_for(lease: LeaseId) -> &'static Table {
    Table::of(lease).expect("a table is prepared before the first page of its lease is grabbed")
}

#[cold]
pub(crate) fn no_memory() -> Failure {
    KEELRING_SYSTEM.because("no memory for handles; return some pages, or raise `ulimit -v`")
}

/// The generation of a grabbed page's word. Positions rise, so the next grabs' words follow this one.
#[inline(always)]
fn held_before_others(word: &Word) -> Option<u32> {
    keelring::parts::prefetch(from_ref(word).addr() + 256);
    word.held()
}

/// A look at a page, without its ownership.
fn view(raw: u128) -> ManuallyDrop<Page> {
    // SAFETY: this copy is never dropped.
    ManuallyDrop::new(unsafe { Page::from_raw(raw) })
}

/// Checks that handles are good, and of `client` if one is given.
pub(crate) fn vet(client: Option<&Client>, handles: &[Handle]) -> Result {
    for handle in looking_ahead(handles, Handle::prefetch) {
        if !handle.slot(handle.vet_lease(client)?)?.is_occupied() {
            return Err(handle.refused(Refusal::Gone));
        }
    }
    Ok(())
}

/// Seizes the slots of all the handles, or of none. The caller must then settle each.
#[inline(always)]
fn seize_all(client: Option<&Client>, handles: &[Handle]) -> Result {
    for (at, handle) in looking_ahead(handles, Handle::prefetch).enumerate() {
        let slot = handle.vet_lease(client).and_then(|table| handle.slot(table));
        match slot.map(|slot| slot.claim(State::Seized)) {
            Ok(Ok(())) => {}
            Ok(Err(refusal)) => return restore(client, handles, at, Ok(refusal)),
            Err(failure) => return restore(client, handles, at, Err(failure)),
        }
    }
    Ok(())
}

/// Gives back the slots that were seized before the handle `at` failed, and says what is wrong.
#[cold]
fn restore(client: Option<&Client>, handles: &[Handle], at: usize, why: Result<Refusal>) -> Result {
    let (seized, handle) = (&handles[..at], &handles[at]);
    seized.iter().for_each(|handle| handle.settle(State::Held));
    let refusal = why?;
    // A bad handle comes first, since trying again would not help.
    vet(client, handles)?;
    Err(match seized.contains(handle) {
        true => handle.bad("is listed twice; list it once"),
        false => handle.refused(refusal),
    })
}

/// Spends all the handles and returns their pages, or spends none.
#[inline(always)]
pub(crate) fn give_back_all(handles: &[Handle]) -> Result {
    seize_all(None, handles)?;
    for handle in handles {
        handle.settle(State::Vacant);
        // SAFETY: `issue` gave up this page, and only one call can seize a slot.
        unsafe { return_if(handle.raw(), || true) };
    }
    Ok(())
}

/// Spends all the handles and gives their pages, or spends none. Pages that the caller does not
/// take from the iterator stay held until their client closes.
pub(crate) fn redeem_all<'a>(
    client: Option<&Client>,
    handles: &'a [Handle],
) -> Result<impl ExactSizeIterator<Item = Page> + use<'a>> {
    seize_all(client, handles)?;
    handles.iter().for_each(|handle| handle.settle(State::Vacant));
    // SAFETY: `issue` gave up these pages, and only one call can seize a slot.
    Ok(handles.iter().map(|handle| unsafe { Page::from_raw(handle.raw()) }))
}

/// Pages that cannot be returned for now, so that a write in flight cannot land on their next
/// holder.
pub(crate) struct PinGuard {
    slots: Vec<(&'static Table, Slot<'static>)>,
    pages: Vec<ManuallyDrop<Page>>,
}

impl PinGuard {
    pub fn new(client: Option<&Client>, handles: &[Handle]) -> Result<PinGuard> {
        vet(client, handles)?;
        let count = handles.len();
        let mut guard =
            PinGuard { slots: Vec::with_capacity(count), pages: Vec::with_capacity(count) };
        for handle in handles {
            let table = table_for(LeaseId::from_raw(handle.lease));
            let slot = handle.slot(table)?;
            table.pins.pin(slot).map_err(|refusal| handle.refused(refusal))?;
            guard.slots.push((table, slot));
            guard.pages.push(view(handle.raw()));
        }
        Ok(guard)
    }

    pub fn pages(&mut self) -> &mut [Page] {
        // SAFETY: `ManuallyDrop` is transparent.
        unsafe { &mut *(&raw mut *self.pages as *mut [Page]) }
    }
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        self.slots.iter().for_each(|&(table, slot)| table.pins.unpin(slot));
    }
}
