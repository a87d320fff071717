//! The C calls that connect and close a client.

use std::ffi::{OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring::Pool;
use keelring::parts::Reserves;

use crate::args::{self, Versioned};
use crate::status::{Result, Status, call};
use crate::table::Tables;
use crate::{handle, message};

/// A connection to a pool, for all the threads of a process. It has one background thread, which
/// does not survive a fork(). In the child, every call on the client or its pages fails with
/// KEELRING_FORKED and leaves the parent unharmed. The child may connect a client of its own.
pub struct Client(pub(crate) Reserves);

/// What a [`Client`] belongs to.
struct Owner {
    inner: keelring::Client,
    tables: Arc<Tables>,
}

impl Client {
    /// # Safety
    ///
    /// `client` is null, or came from `keelring_connect` and stays open for `'a`.
    #[inline]
    pub(crate) unsafe fn open<'a>(client: *const Client) -> Result<&'a keelring::Client> {
        // SAFETY: the caller's promise.
        Ok(unsafe { &(*Client::owner(client)?).inner })
    }

    /// # Safety
    ///
    /// `client` is null, or came from `keelring_connect` and is open.
    #[inline]
    unsafe fn owner(client: *const Client) -> Result<*mut Owner> {
        const { assert!(size_of::<Client>() == size_of::<Reserves>()) };
        // SAFETY: the caller's promise. As `Client` is no larger than its one field, that field begins it.
        Ok(unsafe { args::not_null(client, "client")?.as_ref() }.0.owner().load(Relaxed).cast())
    }
}

/// How a client behaves. Start from keelring_default_options().
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The sizeof this struct.
    pub size: usize,
    /// What `keelring status` calls this client; or null, for its program and process id.
    pub name: *const c_char,
    /// How long keelring_grab() may take.
    pub deadline_us: u64,
    /// The reserve holds about as many pages as are grabbed in this much time.
    pub reserve_us: u64,
    /// How long a returned page may wait for its batch to fill.
    pub linger_us: u64,
    /// How long a read or a write may take, if the call has no deadline of its own; or zero, for the
    /// default. A transfer fails much sooner than that if its server is silent.
    pub transfer_deadline_us: u64,
    /// How many threads may transfer to one server at once, up to 24; or zero, to let the transport
    /// choose. Small and large transfers each have this many channels.
    pub channels: u64,
    /// For how long this client may be silent, as at a breakpoint, before it loses its pages and leaves
    /// its groups; or zero, for the pool's lease. It is rounded up, to an hour at most. If the client's
    /// machine falls silent, its pages stay out of use for as long.
    // That is why zero is the default. Choose more for a process that may be stopped, as under a debugger.
    // See journal/591-a-goodbye-and-a-chosen-lease.md.
    pub lease_us: u64,
    /// Nonzero makes reads and writes of pages wait for a silent server until their deadlines. Otherwise
    /// they wait only for a node that was stopped in good order, so that a lost rack blocks no worker.
    // A job then outlasts a node's crash. Turn it on if the job could only fail without its pages.
    // See journal/591-a-goodbye-and-a-chosen-lease.md.
    pub patient_transfers: u64,
}

// SAFETY: it has only words.
unsafe impl Versioned for Options {
    const SIZE_MIN: usize = 40;
}

impl Default for Options {
    fn default() -> Options {
        let rust = keelring::Options::default();
        Options {
            size: size_of::<Options>(),
            name: std::ptr::null(),
            deadline_us: rust.deadline.as_micros() as u64,
            reserve_us: rust.policy.reserve.as_micros() as u64,
            linger_us: rust.policy.linger.as_micros() as u64,
            transfer_deadline_us: rust.transfer_deadline.as_micros() as u64,
            channels: 0,
            lease_us: 0,
            patient_transfers: 0,
        }
    }
}

/// Fills in the default options.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_default_options(options: *mut Options) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { Options::default().store(options, "options") })
}

/// Connects to the pool in a pool file. `options` may be null, for the defaults. Servers that are
/// down are used when they come back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_connect(
    pool_file: *const c_char,
    options: *const Options,
    client: *mut *mut Client,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let client = args::not_null(client, "client")?;
        let pool_file = OsStr::from_bytes(args::text(pool_file, "pool_file")?);
        let mut chosen = keelring::Options::default();
        if !options.is_null() {
            let options = Options::default().overlay(options, "options")?;
            if !options.name.is_null() {
                chosen.name = String::from_utf8_lossy(args::text(options.name, "name")?).into();
            }
            chosen.deadline = Duration::from_micros(options.deadline_us);
            chosen.policy.reserve = Duration::from_micros(options.reserve_us);
            chosen.policy.linger = Duration::from_micros(options.linger_us);
            if options.transfer_deadline_us > 0 {
                chosen.transfer_deadline = Duration::from_micros(options.transfer_deadline_us);
            }
            chosen.channels = Some(options.channels as usize).filter(|&count| count > 0);
            chosen.lease = Duration::from_micros(options.lease_us);
            chosen.patient_transfers = options.patient_transfers != 0;
        }
        start_logging();
        let pool = Pool::load(pool_file)?;
        let tables = Arc::new(Tables::new(pool.servers.len()).ok_or_else(handle::no_memory)?);
        let prepared = tables.clone();
        chosen.on_refill = Some(Arc::new(move |lease, pages| {
            prepared.prepare(lease, pages.iter().map(|page| [page.index(), page.position()]))
        }));
        message::prepare();
        let inner = keelring::Client::connect(&pool, chosen)?;
        let owner = Box::into_raw(Box::new(Owner { inner, tables }));
        let reserves = (*owner).inner.reserves();
        reserves.owner().store(owner.cast(), Relaxed);
        client.write(std::ptr::from_ref(reserves).cast_mut().cast());
        Ok(())
    })
}

/// A C program cannot install a Rust logger, so the library logs to standard error by itself if
/// `KEELRING_LOG` names a level.
///
/// The log says why a server is refused or a lease is lost. It is no gain in speed, and nothing was
/// measured. It is off by default, because standard error belongs to the program. Turn it on to find
/// the cause of an error. `journal/95-a-node-that-is-behind-says-so.md` has an example.
fn start_logging() {
    if let Ok(filter) = std::env::var("KEELRING_LOG") {
        let queue = env_logger::Target::Pipe(Box::new(keelring::parts::LogQueue));
        // This fails if the process has a logger already, and that logger then stays.
        _ = env_logger::Builder::new().parse_filters(&filter).target(queue).try_init();
    }
}

/// Gives back every page, even those that are still held, and frees the client. No other call that
/// was given this client may be running. Calls that take only handles may be.
///
/// It fails if a server could not be reached, or took no page for 30 s. The client is freed all the
/// same, and that server's pages are taken back as after a crash.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close(client: *mut Client) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        let Owner { inner: client, tables } = *unsafe { Box::from_raw(Client::owner(client)?) };
        if client.is_inherited() {
            // A thread of the parent may have been changing them at the fork.
            std::mem::forget(tables);
        }
        Ok(client.close()?)
    })
}
