//! The C calls on groups and parcels.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::time::Duration;

use keelring::{Error, Invalid, LeaseId, PAGE_SIZE};

use crate::Client;
use crate::args::{self, Versioned};
use crate::handle::{self, Handle};
use crate::status::{Result, Status, call};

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
    // One is the default, since two take twice the memory and the writes. `StoreOptions::copies` says more.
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

/// # Safety
///
/// `pointer` is null, or valid for `'a`.
pub(crate) unsafe fn borrow<'a, T>(pointer: *const T, name: &str) -> Result<&'a T> {
    // SAFETY: the caller's promise.
    Ok(unsafe { args::not_null(pointer, name)?.as_ref() })
}

/// # Safety
///
/// `first` is null, or valid for `len` bytes and for `'a`.
pub(crate) unsafe fn bytes<'a>(first: *const c_void, len: usize, name: &str) -> Result<&'a [u8]> {
    // SAFETY: the caller's promise.
    Ok(unsafe { args::array(first.cast::<u8>(), len, name)?.as_ref() })
}

/// # Safety
///
/// `pointer` is null, or came from `Box::into_raw` and is not used again.
pub(crate) unsafe fn release<T>(pointer: *mut T, name: &str) -> Result<T> {
    // SAFETY: the caller's promise.
    Ok(*unsafe { Box::from_raw(args::not_null(pointer, name)?.as_ptr()) })
}

/// Joins the group of this name, and creates it if there is none. The name is 1 to 64 bytes of
/// printable UTF-8. The group outlasts its last member by `keep_us`, which is raised to one lease
/// and may be up to 7 days. A new group needs more than half of the servers, and a longer keep time
/// needs all that have the group. Without them, the status is `KEELRING_UNREACHABLE`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_join_group(
    client: *const Client,
    name: *const c_char,
    keep_us: u64,
    group: *mut *mut Group,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, group) = (Client::open(client)?, args::not_null(group, "group")?);
        let name = str::from_utf8(args::text(name, "name")?);
        let name = name.map_err(|_| Error::from(Invalid::GroupName))?;
        let joined = client.join_group(name, Duration::from_micros(keep_us))?;
        group.write(Box::into_raw(Box::new(Group(joined))));
        Ok(())
    })
}

/// Ends this membership, and frees `group`. The parcels stay until the group's keep time is up. No
/// other call that was given this group may be running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_leave_group(group: *mut Group) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(group, "group") }.map(drop))
}

/// Ends the group for all its members, and gives every parcel's pages back. Closing it again does
/// no harm. Call keelring_leave_group() afterwards. KEELRING_GONE means that the group has ended, but
/// what is left of an earlier group still has its name, so the next join gets that one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_group(group: *const Group) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| Ok(unsafe { borrow(group, "group") }?.0.close()?))
}

/// Calls `visit` for each of the group's parcels, in the order of their keys. It fails, and visits
/// none, unless every server answers. It gives KEELRING_GONE once a server has lost its share of the group.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_list_parcels(
    group: *const Group,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { visit_all(group, keelring::Group::list, visit, context) })
}

/// The same, but leaves out the parcels that were lost with a server.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_list_surviving_parcels(
    group: *const Group,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { visit_all(group, keelring::Group::list_surviving, visit, context) })
}

/// # Safety
///
/// The header's rules for pointers hold.
unsafe fn visit_all(
    group: *const Group,
    list: fn(&keelring::Group) -> keelring::Result<Vec<keelring::ListedParcel>>,
    visit: ParcelVisitor,
    context: *mut c_void,
) -> Result {
    let visit = visit.ok_or_else(|| args::null("visit"))?;
    // SAFETY: the caller's promise.
    unsafe {
        for listed in list(&borrow(group, "group")?.0)? {
            visit(context, listed.key.as_ptr().cast(), listed.key.len(), &listed.reference.into());
        }
    }
    Ok(())
}

/// Makes a parcel of `len` bytes. The key is for keelring_list_parcels(), has up to
/// KEELRING_KEY_MAX bytes, and need not be unique.
///
/// After KEELRING_BUSY or KEELRING_UNREACHABLE the parcel may exist all the same, and then goes
/// with its group. That also holds for the other two calls that seal.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_put_parcel(
    group: *const Group,
    key: *const c_void,
    key_len: usize,
    from: *const c_void,
    len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { keelring_put_parcel_with(group, std::ptr::null(), key, key_len, from, len, reference) }
}

/// Fills in the default options for storing a parcel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_default_store_options(options: *mut StoreOptions) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { StoreOptions::default().store(options, "options") })
}

/// The same as keelring_put_parcel(), with options. They may be null, for the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_put_parcel_with(
    group: *const Group,
    options: *const StoreOptions,
    key: *const c_void,
    key_len: usize,
    from: *const c_void,
    len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, reference) = (borrow(group, "group")?, args::not_null(reference, "reference")?);
        let (key, from) = (bytes(key, key_len, "key")?, bytes(from, len, "from")?);
        reference.write(group.0.put_with(key, from, StoreOptions::load(options)?)?.into());
        Ok(())
    })
}

/// Seals the first `len` bytes of `count` pages that the caller has written. They must end in the
/// last page. No byte is copied.
///
/// The handles are spent, unless one of them is bad or an argument is out of range. If the seal
/// fails, the pages are returned.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_seal_pages(
    group: *const Group,
    key: *const c_void,
    key_len: usize,
    pages: *const Handle,
    count: usize,
    len: u64,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, reference) = (borrow(group, "group")?, args::not_null(reference, "reference")?);
        let (key, handles) = (bytes(key, key_len, "key")?, args::array(pages, count, "pages")?);
        if key_len > KEELRING_KEY_MAX {
            return Err(Error::from(Invalid::ParcelKey { len: key_len }).into());
        } else if len.div_ceil(PAGE_SIZE as u64) != count as u64 {
            return Err(Error::from(Invalid::ParcelLength { len, pages: count }).into());
        }
        let is_foreign = |page: &&Handle| !group.0.can_seal(LeaseId::from_raw(page.lease));
        if let Some(page) = handles.as_ref().iter().find(is_foreign) {
            // A handle that is nobody's, or whose lease has ended, has a code of its own.
            handle::vet(None, &[*page])?;
            return Err(Status::KEELRING_BAD_HANDLE.because(format_args!(
                "page {}:{} is another client's; seal it in a group that its client has joined",
                page.server, page.index
            )));
        }
        let mut pages = handle::redeem_all(None, handles.as_ref())?.collect();
        reference.write(group.0.seal(key, &mut pages, len)?.into());
        Ok(())
    })
}

/// Begins a parcel whose bytes come bit by bit. End it with keelring_seal_parcel() or
/// keelring_discard_parcel(). Until then the process stays a member of the group.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_begin_parcel(
    group: *const Group,
    writer: *mut *mut ParcelWriter,
) -> Status {
    // SAFETY: the header's rules for pointers.
    unsafe { keelring_begin_parcel_with(group, std::ptr::null(), writer) }
}

/// The same as keelring_begin_parcel(), with options. They may be null, for the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_begin_parcel_with(
    group: *const Group,
    options: *const StoreOptions,
    writer: *mut *mut ParcelWriter,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (group, writer) = (borrow(group, "group")?, args::not_null(writer, "writer")?);
        let begun = group.0.writer_with(StoreOptions::load(options)?);
        writer.write(Box::into_raw(Box::new(ParcelWriter(begun))));
        Ok(())
    })
}

/// Appends bytes to a parcel that has been begun.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_append_to_parcel(
    writer: *mut ParcelWriter,
    from: *const c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        Ok(args::not_null(writer, "writer")?.as_mut().0.append(bytes(from, len, "from")?)?)
    })
}

/// Seals what has been appended. It frees `writer` even if it fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_seal_parcel(
    writer: *mut ParcelWriter,
    key: *const c_void,
    key_len: usize,
    reference: *mut ParcelRef,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (writer, reference) =
            (release(writer, "writer")?, args::not_null(reference, "reference")?);
        reference.write(writer.0.seal(bytes(key, key_len, "key")?)?.into());
        Ok(())
    })
}

/// Returns the pages of a parcel that has been begun, and frees `writer`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_discard_parcel(writer: *mut ParcelWriter) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(writer, "writer") }.map(drop))
}

/// Gives a parcel's length in bytes. The reference alone says that, so the parcel may be gone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_parcel_len(reference: *const ParcelRef, len: *mut u64) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        args::not_null(len, "len")?.write(borrow(reference, "reference")?.decode()?.len());
        Ok(())
    })
}

/// Gives the number of the server where a parcel's root was first put. If the parcel was stored on one
/// server, this is that server. The reference alone says that, so the parcel may have moved or be gone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_parcel_server(
    reference: *const ParcelRef,
    server: *mut u32,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let reference = borrow(reference, "reference")?.decode()?;
        args::not_null(server, "server")?.write(reference.server() as u32);
        Ok(())
    })
}

/// Reads exactly `len` sealed bytes of a parcel, from `offset` on. The client need not be a member
/// of the parcel's group. After a failure the buffer is unchanged or all zeros.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_parcel(
    client: *const Client,
    reference: *const ParcelRef,
    offset: u64,
    into: *mut c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, reference) =
            (Client::open(client)?, borrow(reference, "reference")?.decode()?);
        Ok(client.read_parcel(
            &reference,
            offset,
            args::array(into.cast(), len, "into")?.as_mut(),
        )?)
    })
}

/// Opens a parcel for many reads, which saves each of them a round trip or more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_parcel(
    client: *const Client,
    reference: *const ParcelRef,
    parcel: *mut *mut Parcel,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, parcel) = (Client::open(client)?, args::not_null(parcel, "parcel")?);
        let opened = client.open_parcel(&borrow(reference, "reference")?.decode()?)?;
        parcel.write(Box::into_raw(Box::new(Parcel(opened))));
        Ok(())
    })
}

/// The same as keelring_read_parcel(), for a parcel that is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_open_parcel(
    parcel: *const Parcel,
    offset: u64,
    into: *mut c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let into = args::array(into.cast(), len, "into")?.as_mut();
        Ok(borrow(parcel, "parcel")?.0.read_at(offset, into)?)
    })
}

/// One range of one parcel, for keelring_read_parcels().
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct ParcelRead {
    /// The parcel, unless `parcel` is given.
    pub reference: ParcelRef,
    /// Null, or the parcel if it is open. That saves the round trip that opens it.
    pub parcel: *const Parcel,
    /// Where the range starts in the parcel.
    pub offset: u64,
    /// The buffer. It must overlap no other read's.
    pub into: *mut c_void,
    /// The length of the range in bytes.
    pub len: usize,
}

/// Reads ranges of many parcels together: in one round trip if the parcels are open, and otherwise in
/// two, or a few for large parcels.
///
/// `statuses` gets one code for each read, so a parcel that is gone, or a server that is silent,
/// fails only its own reads. The call returns the code of the last read that failed, if any did.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_parcels(
    client: *const Client,
    reads: *const ParcelRead,
    count: usize,
    statuses: *mut Status,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let statuses = prefilled(statuses, count)?;
        let (client, reads) = (Client::open(client)?, args::array(reads, count, "reads")?);
        let decode = |read: &ParcelRead| {
            let into = args::array(read.into.cast(), read.len, "into")?.as_mut();
            Ok(match read.parcel.as_ref() {
                Some(parcel) => keelring::ParcelRead::of(&parcel.0, read.offset, into),
                None => keelring::ParcelRead::new(read.reference.decode()?, read.offset, into),
            })
        };
        let reads: Vec<_> = reads.as_ref().iter().map(decode).collect::<Result<_>>()?;
        report(client.read_parcels(reads), statuses)
    })
}

/// Opens many parcels, in as many round trips as the largest of them takes alone. `parcels` gets
/// null for each that was not opened. The codes are as for keelring_read_parcels().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_parcels(
    client: *const Client,
    references: *const ParcelRef,
    count: usize,
    parcels: *mut *mut Parcel,
    statuses: *mut Status,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let parcels = args::array(parcels.cast::<MaybeUninit<_>>(), count, "parcels")?.as_mut();
        parcels.fill(MaybeUninit::new(std::ptr::null_mut()));
        let statuses = prefilled(statuses, count)?;
        let opened = Client::open(client)?.open_parcels(&decode_all(references, count)?);
        let keep = |(opened, place): (keelring::Result<_>, &mut MaybeUninit<_>)| {
            opened.map(|parcel| _ = place.write(Box::into_raw(Box::new(Parcel(parcel)))))
        };
        report(opened.into_iter().zip(parcels).map(keep), statuses)
    })
}

/// Marks every item as not done, in case the whole call is refused.
///
/// # Safety
///
/// `first` is null, or valid for `count` codes and for `'a`.
unsafe fn prefilled<'a>(first: *mut Status, count: usize) -> Result<&'a mut [MaybeUninit<Status>]> {
    // SAFETY: the caller's promise.
    let statuses = unsafe { args::array(first.cast(), count, "statuses")?.as_mut() };
    statuses.fill(MaybeUninit::new(Status::KEELRING_INVALID));
    Ok(statuses)
}

/// Stores each result's code, and gives the last failure, whose message is the one that stays.
fn report(
    results: impl IntoIterator<Item = keelring::Result<()>>,
    statuses: &mut [MaybeUninit<Status>],
) -> Result {
    let mut last = Ok(());
    for (result, status) in results.into_iter().zip(statuses) {
        let result: Result = result.map_err(Into::into);
        status.write(result.as_ref().map_or_else(|failure| failure.0, |()| Status::KEELRING_OK));
        last = result.and(last);
    }
    last
}

/// # Safety
///
/// `first` is null, or valid for `count` references.
unsafe fn decode_all(first: *const ParcelRef, count: usize) -> Result<Vec<keelring::ParcelRef>> {
    // SAFETY: the caller's promise.
    let references = unsafe { args::array(first, count, "references")?.as_ref() };
    references.iter().map(ParcelRef::decode).collect()
}

/// Frees `parcel`, and leaves the parcel itself in the pool.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_parcel(parcel: *mut Parcel) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(parcel, "parcel") }.map(drop))
}

/// Frees parcels of any groups. One that is gone already counts as freed. After KEELRING_BUSY or
/// KEELRING_UNREACHABLE some may be freed, and calling this again finishes the job.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_free_parcels(
    client: *const Client,
    references: *const ParcelRef,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { Ok(Client::open(client)?.free_parcels(&decode_all(references, count)?)?) })
}
