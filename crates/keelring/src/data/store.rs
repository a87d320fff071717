//! Runs the protocol's [`Store`](store::Store) on the calling thread, for parcels and streams.

use std::mem::ManuallyDrop;
use std::time::Duration;

use futures_util::FutureExt;
use keelring_protocol::client::cache::{Cache, Grab, Handle, Notices, Refusal};
use keelring_protocol::client::store::{self, Announce, StoreError, StoreHost};
use keelring_protocol::client::transfer::JobError;
use keelring_protocol::council::Unanswered;
use keelring_protocol::{Instant, ServerId, ServerSet, planted};
use keelring_verbs::channel::Direction;

use crate::data::transfer::{TransferPlan, attempt, attempt_in_parallel};
use crate::os::platform::{Os, block_on};
use crate::os::{clock, waits};
use crate::shared::Shared;
use crate::{Busy, Error, Invalid, PAGE_SIZE, Page, ParcelError, Result, StoreOptions, io};

/// Two copies of so many bytes are written by several threads. One thread cannot reach half of one copy's rate.
const PARALLEL_LEN_MIN: usize = 2 << 20;

/// The outcome of one attempt. Making one tells nobody of a lost lease, so it may be dropped.
pub(crate) type Attempt<T> = Result<T, StoreError<Error>>;

/// One call that stores or fetches bytes. Its errors must reach the user.
pub(crate) struct BlockingStore<'a> {
    shared: &'a Shared,
    inner: store::Store<&'a Shared>,
    /// Why the call has first turned from a server, which may have had free pages.
    first_refusal: Option<ParcelError>,
}

impl<'a> BlockingStore<'a> {
    /// A call that begins now. `first_server` has the first of the bytes that it continues.
    pub fn new(shared: &'a Shared, options: StoreOptions, first_server: Option<usize>) -> Self {
        let inner = store::Store::new(shared, options, shared.io.deadline())
            .after(first_server.map(ServerId::new));
        BlockingStore { shared, inner, first_refusal: None }
    }

    /// Says what becomes of the notice of a lost lease.
    pub fn with_notices(mut self, notices: Notices) -> Self {
        self.inner.notices = notices;
        self
    }

    /// Says whether the call is a [repair](store::Store::is_repair).
    pub fn repairing(mut self, is_repair: bool) -> Self {
        self.inner.is_repair = is_repair;
        self
    }

    pub fn until(&self) -> Instant {
        self.inner.until()
    }

    pub fn time_left(&self) -> Duration {
        self.inner.time_left()
    }

    pub fn grab(&mut self, count: usize) -> Result<Vec<Page>> {
        finish(self.shared, self.inner.grab(count)).map(own)
    }

    pub fn grab_apart(&mut self, count: usize, others: ServerSet) -> Result<Vec<Page>> {
        let pages = finish(self.shared, self.inner.grab_apart(count, others));
        pages.map(own).map_err(|why| self.true_reason(why))
    }

    pub fn may_grab_apart(&self, others: ServerSet) -> bool {
        self.inner.may_grab_apart(others)
    }

    /// Writes so many copies of bytes that continue the `earlier` ones.
    pub fn write_copies(
        &mut self,
        bytes: &[u8],
        copies: u8,
        earlier: &[Vec<Page>; 2],
        announce: Announce<'_>,
    ) -> Result<[Vec<Page>; 2]> {
        let [first, second] = earlier.each_ref().map(|copy| Some(copy.first()?.0.server()));
        check_copies(self.shared, copies)?;
        if copies == 1 {
            let pages = finish(self.shared, self.inner.write_once(bytes, announce));
            return Ok([own(pages.map_err(|why| self.true_reason(why))?), Vec::new()]);
        }
        let write = self.inner.write_twice(bytes, first.zip(second).map(Into::into), announce);
        let copies = finish(self.shared, write);
        copies.map(|copies| copies.map(own)).map_err(|why| self.true_reason(why))
    }

    /// Writes the bytes to each copy's pages, which the call has grabbed. It gives up on a silent server, if there is another.
    pub fn write_to(&self, pages: &[Handle], bytes: &[u8]) -> Attempt<()> {
        let waits = self.shared.cache.lenders().count() == 1;
        let write = self.shared.write(pages, bytes, self.time_left(), waits);
        write.now_or_never().expect("a blocking call never yields")
    }

    pub fn recover(&mut self, error: StoreError<Error>) -> Result<()> {
        finish(self.shared, self.inner.recover(error))
    }

    pub fn leave_home(&mut self) {
        self.inner.leave_home();
    }

    /// Says whether a put that was refused in this way should begin again on other servers.
    pub fn turn_from(&mut self, why: ParcelError, copies: u8) -> bool {
        let (ParcelError::TableFull { server } | ParcelError::TooManyGroups { server }) = why
        else {
            return false;
        };
        self.first_refusal.get_or_insert(why);
        self.inner.turn_from(server, copies)
    }

    /// The pool does not lack pages just because the servers that the call has left itself do.
    fn true_reason(&self, why: Error) -> Error {
        match (&why, self.first_refusal.filter(|_| !planted!("full-table-passes-for-few-pages"))) {
            (Error::Empty | Error::Busy(Busy::TooFew), Some(first)) => first.into(),
            _ => why,
        }
    }

    pub fn persist<T>(&mut self, attempt: impl AsyncFnMut(Duration) -> Attempt<T>) -> Result<T> {
        finish(self.shared, self.inner.persist(attempt))
    }
}

/// Fails unless the pool has places for so many copies.
pub(crate) fn check_copies(shared: &Shared, copies: u8) -> Result<()> {
    match copies {
        2 if !shared.cache.sites().has_two_racks() => Err(Invalid::OneRack.into()),
        1 | 2 => Ok(()),
        _ => Err(Invalid::Copies.into()),
    }
}

/// Runs protocol code whose steps block instead of yielding, and makes its failure the user's error.
fn finish<T>(shared: &Shared, work: impl Future<Output = Attempt<T>>) -> Result<T> {
    work.now_or_never().expect("a blocking call never yields").map_err(|why| explain(shared, why))
}

/// The user's error for a failure.
pub(crate) fn explain(shared: &Shared, error: impl Into<StoreError<Error>>) -> Error {
    match error.into() {
        StoreError::Final(error) => error,
        // The notice of a lost lease is given only once.
        StoreError::Refused(lost @ Refusal::LeaseLost(_)) => shared.explain(lost),
        _ if waits::was_interrupted() => Busy::Interrupted.into(),
        StoreError::Refused(refusal) => shared.explain(refusal),
        StoreError::TimedOut => Busy::TimedOut.into(),
        StoreError::Wardens(Unanswered::Busy) => Busy::Undecided.into(),
        StoreError::Wardens(Unanswered::NoWarden) => Busy::NoWarden.into(),
    }
}

fn own(pages: Vec<Handle>) -> Vec<Page> {
    pages.into_iter().map(Page).collect()
}

/// A transfer of consecutive parts of `bytes`, to or from the starts of the pages. Unless it
/// `waits` for its servers, it fails early, so that the bytes can go elsewhere.
pub(crate) fn plan<'a>(
    direction: Direction,
    pages: impl IntoIterator<Item = &'a Page>,
    bytes: *mut [u8],
    deadline: Duration,
    waits: bool,
) -> Result<TransferPlan> {
    let mut plan = TransferPlan::new(direction, deadline);
    for (page, at) in pages.into_iter().zip((0..bytes.len()).step_by(PAGE_SIZE)) {
        plan.add(page, 0, bytes.cast::<u8>().wrapping_add(at), PAGE_SIZE.min(bytes.len() - at))?;
    }
    Ok(with_patience(plan, waits))
}

fn with_patience(mut plan: TransferPlan, waits: bool) -> TransferPlan {
    if waits {
        plan.wait_out_silence();
    } else {
        plan.give_up_when_stuck();
    }
    plan
}

/// Says whether waiting can mend a transfer's failure.
pub(crate) fn classify((server, failure): (usize, JobError)) -> StoreError<Error> {
    match failure {
        JobError::Unreachable => StoreError::Refused(Refusal::Unreachable(ServerSet::only(server))),
        JobError::TimedOut => StoreError::TimedOut,
        _ => StoreError::Final(io::explain(server, failure)),
    }
}

impl StoreHost for &Shared {
    type Platform = Os;
    type Error = Error;

    fn cache(&self) -> &Cache<Os> {
        &self.cache
    }

    fn is_interrupted(&self) -> bool {
        waits::is_interrupted()
    }

    fn server_without_memory(error: &Error) -> Option<ServerId> {
        if let &Error::NoSpace { server } = error { Some(ServerId::new(server)) } else { None }
    }

    fn random(&self, bound: usize) -> usize {
        fastrand::Rng::with_seed(clock::now().0).usize(..bound)
    }

    async fn sleep_until(&self, until: Instant) {
        std::thread::sleep(waits::slice(until - clock::now()));
    }

    async fn grab(&self, mut grab: Grab<'_, Os>) -> Result<Vec<Handle>, Refusal> {
        let mut pages = Vec::new();
        block_on(&self.cache.platform().workers, || grab.poll(&mut pages)).map(|_| pages)
    }

    fn give_back(&self, pages: Vec<Handle>) {
        drop(own(pages));
    }

    async fn write(
        &self,
        pages: &[Handle],
        bytes: &[u8],
        deadline: Duration,
        waits: bool,
    ) -> Attempt<()> {
        let (mut plan, count) =
            (TransferPlan::new(Direction::Write, deadline), bytes.len().div_ceil(PAGE_SIZE));
        // Both copies of a page leave at about the same time, while its bytes are in the processor's cache.
        for (position, bytes) in bytes.chunks(PAGE_SIZE).enumerate() {
            for &page in pages[position..].iter().step_by(count) {
                let added = plan.add(
                    &ManuallyDrop::new(Page(page)),
                    0,
                    bytes.as_ptr().cast_mut(),
                    bytes.len(),
                );
                added.map_err(StoreError::Final)?;
            }
        }
        let mut plan = with_patience(plan, waits);
        // Only the thread that moves the bytes can let go of them early.
        let is_shared =
            pages.len() > count && bytes.len() >= PARALLEL_LEN_MIN && !waits::is_watched();
        // SAFETY: `bytes` is borrowed for the call, and a write only reads it.
        unsafe {
            if is_shared { attempt_in_parallel(self, plan) } else { attempt(self, &mut plan) }
        }
        .map_err(classify)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, Pool};

    #[test]
    fn a_last_attempt_that_has_no_time_does_not_hide_a_silent_server() {
        let pool = Pool::new("silent", vec!["127.0.0.1:1".into()]);
        let shared = Shared::register(&pool, &Options::default()).unwrap();
        let deadline = Duration::from_secs(1);
        let options = StoreOptions::default().with_deadline(deadline);
        let outcome = BlockingStore::new(&shared, options, None).persist::<()>(async |left| {
            if left < deadline / 3 {
                std::thread::sleep(left);
                return Err(StoreError::TimedOut);
            }
            Err(classify((0, JobError::Unreachable)))
        });
        shared.unregister();
        assert!(matches!(outcome, Err(Error::Busy(Busy::Unreachable(_)))), "{outcome:?}");
    }
}
