//! A membership of a group.

mod batch;

use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring_protocol::client::cache::{Handle, Refusal};
use keelring_protocol::client::parcels::{Failure, KEEP_MAX, Listing, Manifest, Member, Parcels};
use keelring_protocol::client::store::StoreError;
use keelring_protocol::client::transfer::Piece;
use keelring_protocol::layout::{NAME_LEN_MAX, Part};
use keelring_protocol::map::groups::INDEXES;
use keelring_protocol::{Instant, ServerId};
use keelring_verbs::channel::{Direction, Extent};

pub use batch::PutManyError;

use super::channels::{ChannelReader, patiently};
use super::{ClientRef, reporting_loss};
use crate::calls::{Context, Work, until_done};
use crate::data::store::{Attempt, BlockingStore, explain};
use crate::data::transfer::{TransferPlan, run};
use crate::os::{clock, waits};
use crate::shared::Shared;
use crate::{
    Client, Invalid, ListedParcel, PAGE_SIZE, Page, ParcelError, ParcelRef, Result, ServerSet,
    StoreOptions,
};

/// How many parcels a list opens together, to see whether they are whole.
const OPENED_AT_ONCE: usize = 512;

/// How many pages a seal reads together, for their checksums.
const SUMMED_AT_ONCE: usize = 256;

/// A membership of a group: a named lease that holds the parcels of one job.
///
/// The group lasts while any process has a `Group` of that name, and for its keep time after the
/// last has been dropped or has died. Then its pages go back to the pool. Dropping a `Group`
/// therefore frees nothing at once; [`close`](Self::close) does.
///
/// The pool's wardens decide about groups. Joining, listing, closing and the group's first seal on each
/// server need them. A group loses its pages on a server that loses its memory, and goes on without them.
/// Joining the name after a group's end makes another group, which the old group's members cannot touch.
///
/// Clones are the same membership. Every call fails with [`Error::Closed`](crate::Error::Closed) once
/// the client has closed, and with [`Error::Forked`](crate::Error::Forked) in a forked child. A call
/// waits for up to [`Options::transfer_deadline`](crate::Options::transfer_deadline), and so outlasts
/// the restart of a server, or an election. Only closing gives up on a silent server after a few seconds.
///
/// After a lease is lost, the next call fails with [`Error::LeaseLost`](crate::Error::LeaseLost), and
/// can be repeated. The membership does not depend on that lease.
///
/// # Examples
///
/// ```
/// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
/// use std::time::Duration;
///
/// use keelring::{Client, ParcelRef};
///
/// let writer = Client::open(&pool_file)?;
/// let group = writer.join_group("query-17", Duration::from_secs(60))?;
/// let message = group.put(b"partition 0", b"sorted rows")?.to_bytes();
/// writer.close()?; // The parcel outlives its writer.
///
/// let (reader, reference) = (Client::open(&pool_file)?, ParcelRef::from_bytes(&message)?);
/// let mut rows = [0; 4];
/// reader.read_parcel(&reference, 7, &mut rows)?;
/// assert_eq!(&rows, b"rows");
/// reader.join_group("query-17", Duration::ZERO)?.close()?;
/// # Ok::<(), keelring::Error>(())
/// ```
#[derive(Clone)]
pub struct Group(Arc<GroupInner>);

struct GroupInner {
    client: ClientRef,
    name: String,
    /// The number under which the background thread keeps the [`Member`].
    number: u64,
}

/// What becomes of a call whose caller has stopped waiting.
enum Late {
    Stop,
    /// A seal must return its pages. If it succeeds instead, its parcel stays, since a list may have shown it.
    Finish,
}

pub(crate) fn join_group(client: &Client, name: &str, keep: Duration) -> Result<Group> {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
    let shared = client.shared()?;
    if !(1..=NAME_LEN_MAX).contains(&name.len())
        || name.contains(char::is_control)
        || name == INDEXES
    {
        return Err(Invalid::GroupName.into());
    } else if keep > KEEP_MAX {
        return Err(Invalid::KeepTime.into());
    }
    let (client, number) =
        (ClientRef(client.shared_unchecked().clone()), NEXT_NUMBER.fetch_add(1, Relaxed));
    let group = Group(Arc::new(GroupInner { client, name: name.into(), number }));
    let (name, wanted) = (name.to_owned(), Arc::downgrade(&group.0));
    let until = clock::now() + shared.io.deadline();
    let join = || {
        shared.calls.run_until(until, async move |context| {
            let member = context.parcels.join(&name, keep, until).await?;
            // The caller may have stopped waiting, and has then left the group already.
            if wanted.strong_count() > 0 {
                context.members.borrow_mut().insert(number, member);
            }
            Ok::<_, Failure>(())
        })
    };
    reporting_loss(shared, || join().flatten().map(|()| group).map_err(|why| explain(shared, why)))
}

impl Group {
    /// The longest key of a parcel, in bytes.
    pub const KEY_LEN_MAX: usize = Part::KEY_LEN_MAX;

    /// The group's name.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Makes a parcel of `bytes`, which go to the pool straight from the caller's memory. `key` is
    /// for [`list`](Self::list), and need not be unique.
    ///
    /// # Errors
    ///
    /// Fails as [`ParcelWriter::append`](crate::ParcelWriter::append) and [`seal`](Self::seal) do.
    pub fn put(&self, key: &[u8], bytes: &[u8]) -> Result<ParcelRef> {
        self.put_with(key, bytes, StoreOptions::default())
    }

    /// The same as [`put`](Self::put), with a choice of how to get pages.
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// use std::time::Duration;
    ///
    /// let client = keelring::Client::open(pool_file)?;
    /// let group = client.join_group("query-17", Duration::from_secs(60))?;
    /// let options = keelring::StoreOptions::default().with_full_wait(Duration::ZERO);
    /// match group.put_with(b"map 3", b"sorted rows", options.with_one_server(true)) {
    ///     Ok(reference) => println!("the rows are on server {}", reference.server()),
    ///     Err(error) if error.is_full() => println!("the rows stay on disk"),
    ///     Err(other) => return Err(other),
    /// }
    /// # Ok::<(), keelring::Error>(())
    /// ```
    ///
    /// # Errors
    ///
    /// The same as for [`put`](Self::put).
    pub fn put_with(&self, key: &[u8], bytes: &[u8], options: StoreOptions) -> Result<ParcelRef> {
        check_key(key)?;
        let mut store = BlockingStore::new(self.client().get()?, options, None);
        let (earlier, put) = Default::default();
        let announce = |pages: &[_]| self.announce(&earlier, pages, &put);
        loop {
            let mut pages = store.write_copies(bytes, options.copies, &earlier, &announce)?;
            let (copies, sums) = (&mut pages[..options.copies.into()], Part::sums(bytes).collect());
            match self.seal_until(key, copies, (bytes.len() as u64, Some(sums)), store.until()) {
                Err(crate::Error::Busy(crate::Busy::Contention)) => {
                    store.recover(Failure::MOVING.into())?
                }
                Err(crate::Error::Parcel(why)) if store.turn_from(why, options.copies) => {}
                outcome => return outcome,
            }
        }
    }

    /// Whether the pages of a lease belong to this group's client, as far as that client knows. Only
    /// such pages can be [sealed](Self::seal).
    pub fn can_seal(&self, lease: crate::LeaseId) -> bool {
        self.client().get().is_ok_and(|shared| shared.holds(lease))
    }

    /// Seals the first `len` bytes of pages. No byte moves, and those that were never written
    /// become zeros. All are read once, for their checksums. From now on the group holds the pages, and they outlive this process.
    /// `pages` is left empty.
    ///
    /// # Errors
    ///
    /// Bad input, and a loss of lease that is known already, leave `pages` as they were. The pages
    /// are returned after any other error. If a lease was lost or the deadline passed in the
    /// middle of the seal, the client frees them in the background, once their servers answer.
    /// The whole parcel may then exist instead, and stays until somebody frees it.
    ///
    /// - [`Invalid`]: the key is too long, `len` does not end in the last page, or a page is
    ///   another client's.
    /// - [`Error::Parcel`](crate::Error::Parcel): the group has ended or is at its limit, or a
    ///   server's parcel table is full.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): some of the pages are no longer ours.
    /// - [`Error::Busy`](crate::Error::Busy): the deadline has passed. It begins anew after each MiB
    ///   that the seal has read for its checksums.
    pub fn seal(&self, key: &[u8], pages: &mut Vec<Page>, len: u64) -> Result<ParcelRef> {
        self.seal_until(
            key,
            std::slice::from_mut(pages),
            (len, None),
            clock::now() + self.client().get()?.io.deadline(),
        )
    }

    /// Has the slots for a parcel claimed while its `last` pages are being written. They are kept until `put` is dropped.
    pub(super) fn announce(&self, earlier: &[Vec<Page>; 2], last: &[Vec<Handle>], put: &Arc<()>) {
        let copies = earlier.iter().zip(last);
        let copies = Vec::from_iter(
            copies.map(|(earlier, last)| runs(earlier.iter().map(|page| &page.0).chain(last))),
        );
        let (Ok(shared), number, put) = (self.client().get(), self.0.number, Arc::downgrade(put))
        else {
            return;
        };
        shared.calls.post(async move |context| {
            if let Some(member) = context.members.borrow().get(&number) {
                context.parcels.announce(member, &copies, &put);
            }
        });
    }

    /// Whether a declaration has put both copies of a page into one rack.
    pub(super) fn shares_a_rack(&self, [first, second]: &[Vec<Page>; 2], until: Instant) -> bool {
        let twins =
            first.iter().zip(second).map(|(one, other)| [one.server(), other.server()]).collect();
        let look =
            async move |parcels: &Parcels, _: &Member| Ok(parcels.share_a_rack(twins, until).await);
        !second.is_empty()
            && !keelring_protocol::planted!("writer-ignores-a-new-rack")
            && matches!(self.call(until, Late::Stop, look), Ok(true))
    }

    /// A server whose table is too full for a parcel of these pages.
    pub(super) fn find_full_table(&self, pages: &[Vec<Page>; 2], until: Instant) -> Option<usize> {
        let copies = pages.each_ref().map(|copy| runs(copy.iter().map(|page| &page.0)));
        let look =
            async move |at: &Parcels, _: &Member| Ok(at.find_full_table(&copies, until).await);
        self.call(until, Late::Stop, look).ok()?
    }

    /// Without the pages' `sums`, this reads the first copy for them.
    pub(super) fn seal_until(
        &self,
        key: &[u8],
        copies: &mut [Vec<Page>],
        (len, sums): (u64, Option<Vec<u32>>),
        until: Instant,
    ) -> Result<ParcelRef> {
        let shared = self.client().get()?;
        check_key(key)?;
        if len.div_ceil(PAGE_SIZE as u64) != copies[0].len() as u64 {
            return Err(Invalid::ParcelLength { len, pages: copies[0].len() }.into());
        }
        copies.iter().flatten().try_for_each(|page| shared.check(page.lease()))?;
        let copies = Vec::from_iter(copies.iter_mut().map(std::mem::take));
        copies.iter().try_for_each(|pages| zero_unwritten(shared, pages, len, until))?;
        let (sums, until) = match sums {
            Some(sums) => (sums, until),
            None => {
                let left = until - clock::now();
                (read_sums(shared, &copies[0], len, left)?, clock::now() + left)
            }
        };
        let handles = |pages: Vec<Page>| pages.into_iter().map(Page::into_handle).collect();
        let copies: Vec<Vec<Handle>> = copies.into_iter().map(handles).collect();
        let key = key.to_vec();
        let seal = async move |parcels: &Parcels, member: &Member| {
            let copies = Vec::from_iter(copies.iter().map(Vec::as_slice));
            parcels.seal_copies(member, &key, (&copies, len), &sums, until).await
        };
        let seal =
            || self.call(until, Late::Finish, seal).map_err(|failure| explain(shared, failure));
        // The grab of a page came after the report of every earlier loss on that page's server.
        if len > 0 { seal() } else { reporting_loss(shared, seal) }
    }

    /// Lists the group's parcels in the order of their keys, so that a process which has restarted
    /// finds them again. It reads the whole parcel table of each of the group's servers, so do not call it for each parcel.
    ///
    /// A parcel that has lost a part with a server may still be listed.
    ///
    /// # Errors
    ///
    /// A partial list is never given. So this fails if a server is silent until the deadline, if the group has
    /// ended, and with [`ParcelError::PartlyLost`] once a server has lost
    /// its share of the group. While a part is damaged, it fails with [`ParcelError::Corrupt`].
    pub fn list(&self) -> Result<Vec<ListedParcel>> {
        let listing = self.listing(async |_, listing| Ok(listing))?;
        listing.loss.map_or(Ok(listing.parcels), |loss| Err(loss.into()))
    }

    /// Lists as [`list`](Self::list) does, but leaves out the parcels that were lost with a server, or whose roots are damaged.
    ///
    /// # Errors
    ///
    /// A server is silent, the wardens have no majority, or the group has ended.
    pub fn list_surviving(&self) -> Result<Vec<ListedParcel>> {
        self.listing(async |channels, Listing { parcels, loss }| match loss {
            Some(_) => without_the_lost(channels, parcels).await,
            None => Ok(parcels),
        })
    }

    /// Lists the group's roots, and passes them through `sift` within the same deadline.
    fn listing<T>(
        &self,
        sift: impl AsyncFn(&ChannelReader<'_>, Listing) -> Attempt<T>,
    ) -> Result<T> {
        let shared = self.client().get()?;
        let list = async |channels: &ChannelReader<'_>| {
            let until = channels.until;
            shared.calls.await_leftovers(&Work::Seal(self.name().into()), until)?;
            let mut roots = self.call(until, Late::Stop, async move |at, member| {
                at.await_failed_seals(member, until).await?;
                at.list(member, until).await
            })?;
            roots.parcels.sort_unstable();
            sift(channels, roots).await
        };
        reporting_loss(shared, || patiently(shared, list))
    }

    /// Ends the group for all its members, and gives every parcel's pages back. Closing it again
    /// does no harm. Joining the name again makes a new, empty group.
    ///
    /// # Errors
    ///
    /// [`Error::Busy`](crate::Error::Busy) if the wardens do not answer, or if one of the group's servers is
    /// silent. In the second case the group has ended, and its pages there come back with the server.
    pub fn close(&self) -> Result<()> {
        let shared = self.client().get()?;
        let until = clock::now() + shared.io.deadline();
        let close = || {
            self.call(until, Late::Stop, async move |parcels, member| {
                parcels.close(member, until).await
            })
        };
        let number = self.0.number;
        let go_on = |_: &_| {
            if waits::was_interrupted() {
                shared.calls.go_on(async move |at| {
                    let Some(member) = at.members.borrow().get(&number).cloned() else { return };
                    let close = async |until| match at.parcels.close(&member, until).await {
                        // The group has ended all the same.
                        Err(Failure::Refused(Refusal::Unreachable(_))) => Ok(()),
                        outcome => outcome,
                    };
                    until_done(close).await;
                });
            }
        };
        reporting_loss(shared, || close().inspect_err(go_on).map_err(|why| explain(shared, why)))
    }

    pub(super) fn client(&self) -> &ClientRef {
        &self.0.client
    }

    fn call<T: Send + 'static>(
        &self,
        until: Instant,
        late: Late,
        work: impl AsyncFnOnce(&Parcels, &Member) -> Result<T, Failure> + Send + 'static,
    ) -> Attempt<T> {
        let (shared, number) = (self.client().get().map_err(StoreError::Final)?, self.0.number);
        let call = async move |context: &Context| {
            let member: Option<Rc<Member>> = context.members.borrow().get(&number).cloned();
            work(&context.parcels, &*member.ok_or(Failure::Refused(Refusal::Closed))?).await
        };
        let outcome = match late {
            Late::Stop => shared.calls.run_until(until, call),
            Late::Finish => {
                let running = Arc::new(());
                let seal = Arc::downgrade(&running);
                let outcome = shared.calls.finish_until(until, async move |context| {
                    let _running = running;
                    call(context).await
                });
                if outcome.is_err() {
                    shared.calls.leave(Work::Seal(self.name().into()), seal);
                }
                outcome
            }
        };
        Ok(outcome??)
    }
}

/// How many of some pages each server has, in the order of their first.
fn runs<'a>(pages: impl Iterator<Item = &'a Handle>) -> Vec<(ServerId, usize)> {
    let mut runs = Vec::new();
    for page in pages {
        match runs.iter_mut().find(|(server, _)| *server == page.server()) {
            Some((_, pages)) => *pages += 1,
            None => runs.push((page.server(), 1)),
        }
    }
    runs
}

/// Writes zeros to what is unwritten of the first `len` bytes of the pages. Usually that is nothing.
fn zero_unwritten(shared: &Shared, pages: &[Page], len: u64, until: Instant) -> Result<()> {
    let pages = pages.iter().map(|page| page.0);
    let mut pieces = Piece::before_seal(&*shared.cache, pages, len).peekable();
    if pieces.peek().is_none() {
        return Ok(());
    }
    let mut plan = TransferPlan::new(Direction::Write, until - clock::now());
    pieces.for_each(|piece| plan.add_piece(piece));
    plan.wait_out_silence();
    // SAFETY: the plan has no local memory.
    unsafe { run(shared, plan) }
}

/// The checksum of each page's share of the first `len` bytes, all of which are written. Each MiB
/// may take so long.
fn read_sums(shared: &Shared, pages: &[Page], len: u64, patience: Duration) -> Result<Vec<u32>> {
    let (mut sums, mut bytes) = (Vec::with_capacity(pages.len()), Vec::new());
    let until = clock::now() + patience;
    for pages in pages.chunks(SUMMED_AT_ONCE) {
        let patience = if keelring_protocol::planted!("sums-use-up-a-seals-deadline") {
            until - clock::now()
        } else {
            patience
        };
        bytes.resize((len as usize - sums.len() * PAGE_SIZE).min(pages.len() * PAGE_SIZE), 0);
        let mut plan = TransferPlan::new(Direction::Read, patience);
        for (page, into) in pages.iter().zip(bytes.chunks_mut(PAGE_SIZE)) {
            let address = u64::from(page.0.index()) * PAGE_SIZE as u64;
            plan.add_extent(
                page.lease(),
                Extent { address, local: into.as_mut_ptr(), len: into.len() },
            );
        }
        plan.wait_out_silence();
        // SAFETY: the extents are separate parts of `bytes`, which nothing else uses during the call.
        unsafe { run(shared, plan) }?;
        sums.extend(Part::sums(&bytes));
    }
    Ok(sums)
}

pub(super) fn check_key(key: &[u8]) -> Result<()> {
    match key.len() {
        ..=Group::KEY_LEN_MAX => Ok(()),
        len => Err(Invalid::ParcelKey { len }.into()),
    }
}

impl Drop for GroupInner {
    fn drop(&mut self) {
        if let Ok(shared) = self.client.get() {
            let number = self.number;
            shared.calls.post(async move |context| {
                context.members.borrow_mut().remove(&number);
            });
        }
    }
}

impl fmt::Debug for Group {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Group").field("name", &self.name()).finish_non_exhaustive()
    }
}

/// Leaves out the parcels whose roots have outlived another of their parts.
async fn without_the_lost(
    channels: &ChannelReader<'_>,
    parcels: Vec<ListedParcel>,
) -> Attempt<Vec<ListedParcel>> {
    let mut surviving = Vec::new();
    for parcels in parcels.chunks(OPENED_AT_ONCE) {
        let references = Vec::from_iter(parcels.iter().map(|parcel| parcel.reference));
        let manifests = Manifest::load_all(channels, &references, ServerSet::default()).await?;
        for (parcel, manifest) in parcels.iter().zip(manifests) {
            match manifest {
                Err(Failure::Parcel(ParcelError::Gone)) => {}
                Ok(_) | Err(Failure::Parcel(_)) => surviving.push(parcel.clone()),
                Err(why) => return Err(why.into()),
            }
        }
    }
    Ok(surviving)
}
