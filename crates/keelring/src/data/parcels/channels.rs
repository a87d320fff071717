//! Runs the protocol's reads of parcels on the calling thread.

use std::cell::Cell;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::{Denial, Failure, Reads, Remote, Span};
use keelring_protocol::client::store::StoreError;
use keelring_protocol::client::transfer::Delay;
use keelring_protocol::layout::{Forwardings, GroupId, Layout};
use keelring_protocol::{Instant, ServerId, ServerSet, planted};
use keelring_verbs::channel::{Direction, Extent};

use crate::data::store::{Attempt, BlockingStore, classify};
use crate::data::transfer::{TransferPlan, attempt};
use crate::os::{clock, waits};
use crate::shared::Shared;
use crate::{Error, LeaseId, Result, StoreOptions};

/// READs that the calling thread posts and completes itself.
#[derive(Clone, Copy)]
pub(super) struct ChannelReader<'a> {
    pub shared: &'a Shared,
    began: Instant,
    pub until: Instant,
    /// Whether other parcels wait while a server is asked about one.
    is_batch: bool,
    /// Whether the call opens many servers. One class of channels then costs half as many handshakes and files as two.
    is_wide: bool,
    /// The servers that the attempt has meant to read.
    prepared: &'a Cell<ServerSet>,
}

/// Repeats work on stored parcels until their servers answer, or the client's deadline has passed.
/// A READ itself does not wait for a silent server, so that each attempt can find the server removed.
pub(super) fn patiently<T>(
    shared: &Shared,
    mut work: impl AsyncFnMut(&ChannelReader<'_>) -> Attempt<T>,
) -> Result<T> {
    let mut store = BlockingStore::new(shared, StoreOptions::default(), None);
    let (began, until, prepared) = (clock::now(), store.until(), &Cell::default());
    let channels =
        ChannelReader { shared, began, until, is_batch: false, is_wide: false, prepared };
    store.persist(async |_| work(&channels).await)
}

impl ChannelReader<'_> {
    /// Whether a server is in the pool, and the client's lease there is valid.
    pub fn is_usable(&self, server: usize) -> bool {
        let is_member = self.shared.pool.load().address(server).is_some();
        is_member && self.shared.cache.is_valid(ServerId::new(server), clock::now())
    }

    /// The reader for an attempt on so many parcels.
    pub fn for_items(self, count: usize) -> Self {
        self.prepared.take();
        ChannelReader { is_batch: count > 1, ..self }
    }

    /// The reader for a call that opens many servers, or not.
    pub fn widened(self, is_wide: bool) -> Self {
        ChannelReader { is_wide, ..self }
    }

    /// Those of the attempt's servers at which it would have failed at once, had it got so far.
    pub fn closed_servers(&self) -> ServerSet {
        // A draining server may turn out to be absent.
        let draining: ServerSet = self.shared.cache.sites().draining().collect();
        let is_closed = |&server: &usize| {
            self.server(server).is_err()
                || self.shared.io.path(server).is_some_and(|path| path.is_silent())
        };
        self.prepared.get().without(draining).iter().filter(is_closed).collect()
    }

    /// Whether the call must end.
    pub fn is_over(&self) -> bool {
        clock::now() >= self.until || waits::is_interrupted()
    }

    /// Until when a server may take to answer a question. One that stalls must leave time for the parcels that do not need it.
    fn answer_by(&self) -> Instant {
        let now = clock::now();
        let is_shared = self.is_batch && !planted!("denial-takes-the-whole-deadline");
        if is_shared { now + (self.until - now) / 2 } else { self.until }
    }

    /// The client's lease on a server, and that server's layout.
    fn server(&self, server: usize) -> Attempt<(LeaseId, Layout)> {
        let known = self.shared.cache.lease(ServerId::new(server)).zip(self.shared.io.path(server));
        let (lease, path) =
            known.ok_or(StoreError::Refused(Refusal::Unreachable(ServerSet::only(server))))?;
        Ok((lease, *path.layout()))
    }
}

impl Remote for ChannelReader<'_> {
    type Error = StoreError<Error>;

    fn prepare(&self, server: usize) {
        if self.shared.pool.load().address(server).is_some() {
            self.prepared.update(|mut all| {
                all |= ServerId::new(server);
                all
            });
            self.shared.cache.ask_for_seat(ServerId::new(server));
        }
    }

    fn forwardings(&self) -> Arc<Forwardings> {
        self.shared.cache.forwardings.load_full()
    }

    fn delay(&self, server: usize) -> Delay {
        Delay::of(
            &self.shared.cache,
            ServerId::new(server),
            self.shared.io.path(server).map(|it| it.delay()),
        )
    }

    async fn is_absent(&self, server: usize) -> Attempt<bool> {
        if self.is_usable(server) {
            return Ok(false);
        }
        let answer = self
            .shared
            .calls
            .run_until(self.answer_by(), async move |at| at.parcels.is_absent(server).await);
        // Without an answer, all that we know is that this server cannot be used.
        let answer = answer.map_err(|why| match why {
            Failure::Refused(Refusal::Closed) => why,
            _ => Failure::Refused(Refusal::Unreachable(ServerSet::only(server))),
        });
        match answer? {
            // The silent servers are others, but a batch must know which of its reads to put off.
            Err(Failure::Refused(Refusal::Unreachable(mut silent))) => {
                silent |= ServerSet::only(server);
                Err(StoreError::Refused(Refusal::Unreachable(silent)))
            }
            answer => Ok(answer?),
        }
    }

    async fn expect_current(&self, denial: &Denial) -> Attempt<()> {
        let (server, denial) = (denial.server, denial.clone());
        let answer = self
            .shared
            .calls
            .run_until(self.answer_by(), async move |at| at.parcels.expect_current(&denial).await);
        let answer = answer.map_err(|why| match why {
            Failure::Refused(Refusal::Closed) => why,
            _ => Failure::Refused(Refusal::Unreachable(ServerSet::only(server))),
        });
        Ok(answer??)
    }

    async fn group_lives(&self, group: GroupId) -> Result<bool, Failure> {
        let until = self.answer_by();
        self.shared
            .calls
            .run_until(until, async move |at| at.parcels.group_lives(group, until).await)?
    }

    async fn layout(&self, server: usize) -> Attempt<Layout> {
        self.server(server).map(|(_, layout)| layout)
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Attempt<()> {
        self.read_in_turn(vec![(spans, into)], (&[], &mut []), ServerSet::default()).await
    }

    async fn read_in_turn(
        &self,
        first: Vec<Reads<'_>>,
        last: Reads<'_>,
        hurried: ServerSet,
    ) -> Attempt<()> {
        let (mut plan, mut known) =
            (TransferPlan::new(Direction::Read, self.until - clock::now()), BTreeMap::new());
        plan.is_bulk = self.is_wide;
        let before_fence = first.len();
        for (number, (spans, mut into)) in
            first.into_iter().chain([(last.0, &mut *last.1)]).enumerate()
        {
            if number == before_fence {
                plan.fence();
            }
            for &Span { server, address, len } in spans {
                let (lease, first_page) = match known.entry(server) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(unknown) => {
                        *unknown.insert(self.server(server).map(|(id, at)| (id, at.page(0)))?)
                    }
                };
                let local =
                    into.split_off_mut(..len).expect("`into` has room for the spans").as_mut_ptr();
                plan.add_extent(
                    lease,
                    Extent { address: address.wrapping_sub(first_page), local, len },
                );
            }
        }
        plan.hedge(|server, len| {
            let patience = |more| self.delay(server).patience(len, more);
            // A server that stalls fails the whole transfer, and must leave the others time for another.
            let is_shared = known.len() > 1 && !planted!("stall-takes-the-whole-deadline");
            let shared = || {
                let left = is_shared.then(|| self.until - clock::now())?;
                // After a pause, that server's usual round trip alone can be longer than the call.
                let most = if planted!("slow-past-takes-the-whole-deadline") {
                    left
                } else {
                    left / 4 * 3
                };
                Some(patience(left / 2).min(most))
            };
            hurried.contains(server).then(|| patience(clock::now() - self.began)).or_else(shared)
        });
        // SAFETY: the extents are separate parts of buffers that are borrowed for the call.
        unsafe { attempt(self.shared, &mut plan) }.map_err(classify)
    }
}
