//! Groups and parcels.

use std::ffi::{CString, c_void};
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::Duration;
use std::{ptr, slice};

use keelring::{ParcelRef, Result, StoreOptions};

use super::status::lost_share;
use super::sys::*;
use super::{Client, Page, answer, give_back, into_handles, micros, store_options};

#[derive(Clone)]
pub struct Group(Arc<Membership>);

struct Membership(*mut keelring_group);

unsafe impl Send for Membership {}
unsafe impl Sync for Membership {}

pub struct Writer(*mut keelring_parcel_writer);

pub struct Parcel(*mut keelring_parcel);

pub struct Listed {
    pub key: Vec<u8>,
    pub reference: ParcelRef,
}

fn to_c(reference: &ParcelRef) -> keelring_parcel_ref {
    keelring_parcel_ref { bytes: reference.to_bytes() }
}

fn from_c(reference: &keelring_parcel_ref) -> ParcelRef {
    ParcelRef::from_bytes(&reference.bytes).expect("the library made a bad reference")
}

impl Client {
    pub fn join_group(&self, name: &str, keep: Duration) -> Result<Group> {
        let (name, mut group) = (CString::new(name).unwrap(), ptr::null_mut());
        let status =
            unsafe { keelring_join_group(self.0, name.as_ptr(), micros(keep), &mut group) };
        answer(status, &[]).map(|()| Group(Arc::new(Membership(group))))
    }

    pub fn read_parcel(&self, reference: &ParcelRef, offset: u64, into: &mut [u8]) -> Result<()> {
        let (len, into) = (into.len(), into.as_mut_ptr().cast());
        answer(unsafe { keelring_read_parcel(self.0, &to_c(reference), offset, into, len) }, &[])
    }

    pub fn open_parcel(&self, reference: &ParcelRef) -> Result<Parcel> {
        let mut parcel = ptr::null_mut();
        answer(unsafe { keelring_open_parcel(self.0, &to_c(reference), &mut parcel) }, &[])?;
        Ok(Parcel(parcel))
    }

    pub fn free_parcels(&self, references: &[ParcelRef]) -> Result<()> {
        let all: Vec<_> = references.iter().map(to_c).collect();
        answer(unsafe { keelring_free_parcels(self.0, all.as_ptr(), all.len()) }, &[])
    }
}

type Lister = unsafe extern "C" fn(
    *const keelring_group,
    keelring_parcel_visitor,
    *mut c_void,
) -> keelring_status;

impl Group {
    pub fn put(&self, key: &[u8], bytes: &[u8]) -> Result<ParcelRef> {
        let (key, key_len, mut made) = (key.as_ptr().cast(), key.len(), <_>::default());
        let (from, len) = (bytes.as_ptr().cast(), bytes.len());
        answer(unsafe { keelring_put_parcel(self.0.0, key, key_len, from, len, &mut made) }, &[])?;
        Ok(from_c(&made))
    }

    pub fn put_with(&self, key: &[u8], bytes: &[u8], options: StoreOptions) -> Result<ParcelRef> {
        let (key, key_len, mut made) = (key.as_ptr().cast(), key.len(), <_>::default());
        let (from, len, options) = (bytes.as_ptr().cast(), bytes.len(), store_options(options));
        let status = unsafe {
            keelring_put_parcel_with(self.0.0, &options, key, key_len, from, len, &mut made)
        };
        answer(status, &[]).map(|()| from_c(&made))
    }

    pub fn seal(&self, key: &[u8], pages: &mut Vec<Page>, len: u64) -> Result<ParcelRef> {
        let (key, key_len, mut made) = (key.as_ptr().cast(), key.len(), <_>::default());
        let pages = into_handles(std::mem::take(pages));
        let status = unsafe {
            keelring_seal_pages(self.0.0, key, key_len, pages.as_ptr(), pages.len(), len, &mut made)
        };
        let result = answer(status, &pages);
        if status == KEELRING_LEASE_LOST {
            // If one handle was bad from the start, the call has spent none of the others.
            pages.into_iter().for_each(|page| _ = give_back(page));
        }
        result.map(|()| from_c(&made))
    }

    /// If the parcel cannot be begun, the writer is null, and the judge hears of its first append.
    pub fn writer(&self) -> Writer {
        let mut writer = ptr::null_mut();
        unsafe { keelring_begin_parcel(self.0.0, &mut writer) };
        Writer(writer)
    }

    pub fn writer_with(&self, options: StoreOptions) -> Writer {
        let mut writer = ptr::null_mut();
        unsafe { keelring_begin_parcel_with(self.0.0, &store_options(options), &mut writer) };
        Writer(writer)
    }

    pub fn list(&self) -> Result<Vec<Listed>> {
        self.list_with(keelring_list_parcels)
    }

    pub fn list_surviving(&self) -> Result<Vec<Listed>> {
        self.list_with(keelring_list_surviving_parcels)
    }

    fn list_with(&self, call: Lister) -> Result<Vec<Listed>> {
        unsafe extern "C" fn visit(
            list: *mut c_void,
            key: *const c_void,
            key_len: usize,
            reference: *const keelring_parcel_ref,
        ) {
            unsafe {
                let key = slice::from_raw_parts(key.cast(), key_len).to_vec();
                (*list.cast::<Vec<Listed>>()).push(Listed { key, reference: from_c(&*reference) });
            }
        }
        let mut list: Vec<Listed> = vec![];
        match unsafe { call(self.0.0, Some(visit), (&raw mut list).cast()) } {
            KEELRING_GONE => Err(lost_share()),
            status => answer(status, &[]).map(|()| list),
        }
    }

    pub fn close(&self) -> Result<()> {
        answer(unsafe { keelring_close_group(self.0.0) }, &[])
    }
}

impl Writer {
    pub fn append(&mut self, from: &[u8]) -> Result<()> {
        answer(unsafe { keelring_append_to_parcel(self.0, from.as_ptr().cast(), from.len()) }, &[])
    }

    pub fn seal(self, key: &[u8]) -> Result<ParcelRef> {
        let (key, key_len, mut made) = (key.as_ptr().cast(), key.len(), <_>::default());
        let writer = ManuallyDrop::new(self).0;
        answer(unsafe { keelring_seal_parcel(writer, key, key_len, &mut made) }, &[])?;
        Ok(from_c(&made))
    }
}

impl Parcel {
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let (len, into) = (into.len(), into.as_mut_ptr().cast());
        answer(unsafe { keelring_read_open_parcel(self.0, offset, into, len) }, &[])
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        unsafe { keelring_leave_group(self.0) };
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        unsafe { keelring_discard_parcel(self.0) };
    }
}

impl Drop for Parcel {
    fn drop(&mut self) {
        unsafe { keelring_close_parcel(self.0) };
    }
}
