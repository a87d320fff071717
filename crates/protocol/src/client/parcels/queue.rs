//! The seals and frees that wait for one server's driver. A seat does one thing at a time, so the
//! driver carries them out between its other transactions, many with one commit.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};

use super::moves::{self, parts_per_commit};
use super::recount::Recounts;
use super::sessions::Sessions;
use super::vacancies::Reach;
use super::{Failure, ParcelError};
use crate::base::notify::Notify;
use crate::base::timing::TICK;
use crate::client::cache::{Refiller, Refusal};
use crate::client::servers::Need;
use crate::layout::{GroupId, Link, Part};
use crate::lease::Seat;
use crate::ring::SlotRef;
use crate::{Branch, Connection, Fault, HeldPage, Instant, LeaseId, ServerId};

/// The first pause before a move is tried again. It doubles up to a tick.
const RETRY: Duration = Duration::from_millis(1);

/// A format, and a link that is valid under that format.
pub(super) type Placed = (u64, Link);

/// What a caller wants done with one part.
#[expect(clippy::large_enum_variant, reason = "each lies in an `Rc` of its own")]
pub(super) enum PartMove {
    /// The part's pages are held under `lease`. They end up sealed, returned, or lost with that lease.
    Seal {
        lease: LeaseId,
        share: (GroupId, u16),
        part: Part,
        held: Vec<HeldPage>,
    },
    Free(Placed),
}

/// The page that a seal needs for its part's body, if its slot is annexed.
#[derive(Clone, Copy, Default)]
enum Body {
    #[default]
    Unasked,
    /// The driver has found none in the reserve.
    Awaited,
    Held(HeldPage),
    /// The server has none, so only a direct slot will do.
    Refused,
}

pub(super) struct PartRequest {
    work: PartMove,
    body: Cell<Body>,
    /// The slot that a seal has claimed, and the number of the commit that would fill that slot.
    claim: Cell<Option<(Placed, u64)>>,
    /// If an attempt ends without an outcome, nothing has changed, and the work may succeed later.
    outcome: Cell<Option<Result<Placed, Failure>>>,
    /// Whether a seal has seen its share live after its slot was FULL.
    pub was_live: Cell<bool>,
    /// Wakes the caller.
    done: Notify,
    /// Whether the caller has stopped waiting.
    is_abandoned: Cell<bool>,
}

impl PartRequest {
    pub fn new(work: PartMove) -> Rc<PartRequest> {
        let (body, claim, outcome, was_live, done, is_abandoned) = Default::default();
        Rc::new(PartRequest { work, body, claim, outcome, was_live, done, is_abandoned })
    }

    /// Where the part of a seal that the driver has ended may be. Without a place, no commit has won.
    pub fn place(&self) -> Option<Placed> {
        self.outcome.get().and_then(Result::ok).or(self.claim.get().map(|(placed, _)| placed))
    }

    /// Returns the pages of a seal that will never be committed.
    fn return_pages(&self, refiller: &Refiller) {
        if let PartMove::Seal { lease, held, .. } = &self.work {
            refiller.take_back(*lease, held);
        }
        self.return_body(refiller);
    }

    fn return_body(&self, refiller: &Refiller) {
        if let (PartMove::Seal { lease, .. }, Body::Held(page)) = (&self.work, self.body.take()) {
            refiller.take_back(*lease, &[page]);
        }
    }

    /// The page for the body, if that is at hand.
    fn body(&self, refiller: &Refiller, server: ServerId) -> Option<HeldPage> {
        let page = match self.body.get() {
            Body::Held(page) => Some(page),
            _ => refiller.pop_for_body(server),
        };
        self.body.set(page.map_or(Body::Awaited, Body::Held));
        page
    }

    /// Tries to get the page that the driver has lacked.
    async fn await_body(&self, Sessions { refiller, runtime, .. }: &Sessions, until: Instant) {
        let PartMove::Seal { lease, .. } = self.work else { return };
        match refiller.grab_for_body(lease.server_id(), &**runtime, until).await {
            Ok(page) if page.lease() == lease => self.body.set(Body::Held(page.held())),
            Ok(page) => refiller.take_back(page.lease(), &[page.held()]),
            Err(Refusal::Contention | Refusal::Unreachable(_)) => {}
            Err(_) => self.body.set(Body::Refused),
        }
    }

    fn reach(&self) -> Reach {
        if matches!(self.body.get(), Body::Refused) { Reach::Direct } else { Reach::Annexes }
    }

    fn end(&self, outcome: Option<Result<Placed, Failure>>) {
        self.outcome.set(outcome);
        self.done.notify();
    }

    fn refuse(&self, refusal: Refusal) {
        self.end(Some(Err(Failure::Refused(refusal))));
    }

    /// The share to seal into, or `None` for a free.
    fn share(&self) -> Option<(GroupId, u16)> {
        match self.work {
            PartMove::Seal { share, .. } => Some(share),
            PartMove::Free(_) => None,
        }
    }
}

/// One server's requests.
#[derive(Default)]
pub(crate) struct PartQueue {
    waiting: RefCell<Vec<Rc<PartRequest>>>,
    /// The requests that the driver has begun. They stay here while a session is broken.
    begun: RefCell<Vec<Rc<PartRequest>>>,
    work: Notify,
    /// Each seal whose root is yet to go to this server has a clone.
    awaited_roots: Rc<()>,
    pub(super) recounts: Recounts,
}

/// The calls of the callers' tasks.
impl PartQueue {
    /// Has the server's driver do some work, in as many attempts as that takes.
    pub(super) async fn run(
        &self,
        sessions: &Sessions,
        (server, request): (usize, &Rc<PartRequest>),
        until: Instant,
    ) -> Result<Placed, Failure> {
        let Sessions { refiller, runtime, known } = sessions;
        let _seat = known.want(server, Need::Seat);
        let push = || {
            self.waiting.borrow_mut().push(request.clone());
            self.work.notify();
        };
        let (cache, mut pause) = (refiller.cache(), RETRY);
        push();
        let failure = loop {
            let tick = pin!(runtime.sleep_until(runtime.now() + TICK));
            if let Either::Left(_) = select(request.done.notified(), tick).await {
                if let Some(outcome) = request.outcome.get() {
                    return outcome;
                }
                if matches!(request.body.get(), Body::Awaited) {
                    request.await_body(sessions, until).await;
                } else {
                    runtime.sleep_until(runtime.now() + pause).await;
                    pause = TICK.min(2 * pause);
                }
                push();
            }
            match runtime.now() >= until {
                _ if cache.is_closing() => break Failure::Refused(Refusal::Closed),
                true if cache.is_valid(ServerId::new(server), runtime.now()) => {
                    break Failure::TimedOut;
                }
                true => break Failure::unreachable(server),
                false => {}
            }
        };
        // If the driver has begun the request, the driver ends it.
        request.is_abandoned.set(true);
        let mut waiting = self.waiting.borrow_mut();
        waiting
            .extract_if(.., |at| Rc::ptr_eq(at, request))
            .for_each(|at| at.return_pages(refiller));
        Err(failure)
    }

    /// Whether the driver has begun a request, and has yet to end it.
    pub(super) fn has_begun(&self, request: &Rc<PartRequest>) -> bool {
        self.begun.borrow().iter().any(|at| Rc::ptr_eq(at, request))
    }

    /// Keeps the driver in its seat on a draining server for as long as the result exists.
    pub(super) fn await_root(&self) -> Rc<()> {
        self.awaited_roots.clone()
    }
}

/// The calls of the driver.
impl PartQueue {
    /// Waits until there may be requests.
    pub fn work(&self) -> impl Future<Output = ()> + Unpin {
        self.work.notified()
    }

    /// Whether there is nothing to do.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.waiting.borrow().is_empty() && self.begun.borrow().is_empty()
    }

    /// Ends the requests that a broken session has left. The resume has decided them.
    pub fn resume(&self, conn: &Connection, seat: &Seat, refiller: &Refiller) {
        self.doubt_counts();
        self.settle(conn, seat, refiller);
    }

    /// Whether a seal will put its root here. Without our seat, its parts would pass for orphans.
    pub fn awaits_root(&self) -> bool {
        Rc::strong_count(&self.awaited_roots) > 1
    }

    /// Does one commit's worth of work. The pages of freed parts are then in the seat's `arrived`.
    pub async fn serve(
        &self,
        conn: &Connection,
        seat: &mut Seat,
        refiller: &Refiller,
    ) -> Result<(), Fault> {
        self.begin(conn, refiller);
        let begun = self.begun.borrow().clone();
        match begun.first().map(|first| first.share()) {
            None => {}
            Some(Some(share)) => seal((conn, seat, refiller), share, &begun).await?,
            Some(None) => free(conn, seat, &begun).await?,
        }
        self.settle(conn, seat, refiller);
        if !self.is_idle() {
            self.work.notify();
        }
        Ok(())
    }

    /// Hears that the seat is lost. A seal that was in doubt may have been committed all the same,
    /// so its pages are left alone. The cache has forgotten them.
    pub fn lose_lease(&self) {
        self.doubt_counts();
        for request in self.begun.take().into_iter().chain(self.waiting.take()) {
            match request.work {
                PartMove::Seal { lease, .. } => request.refuse(Refusal::LeaseLost(lease)),
                PartMove::Free(_) => request.end(None),
            }
        }
    }

    /// Has the groups counted whose requests a broken session has left.
    fn doubt_counts(&self) {
        for request in self.begun.borrow().iter() {
            self.recounts.add(match request.work {
                PartMove::Seal { share, .. } => share.1,
                PartMove::Free((_, link)) => link.sealed().stamp.group(),
            });
        }
    }

    /// Chooses the oldest request, and others of its kind.
    fn begin(&self, conn: &Connection, refiller: &Refiller) {
        let (mut waiting, mut begun) = (self.waiting.borrow_mut(), self.begun.borrow_mut());
        let kind_of = |request: &Rc<PartRequest>| (request.share(), request.reach());
        let (kind, most) = (waiting.first().map(kind_of), parts_per_commit(conn));
        waiting.retain(|request| {
            if begun.len() == most || Some(kind_of(request)) != kind {
                return true;
            }
            match request.work {
                // A closing client may have given these pages back already, in an earlier session.
                PartMove::Seal { .. } if refiller.cache().is_closing() => {
                    request.refuse(Refusal::Closed)
                }
                PartMove::Seal { lease, .. } if !refiller.cache().holds(lease) => {
                    request.refuse(Refusal::LeaseLost(lease));
                }
                PartMove::Free(at) if at.0 != conn.layout.format_id => request.end(Some(Ok(at))),
                _ => begun.push(request.clone()),
            }
            false
        });
    }

    /// Ends the requests that were begun. This must come before the seat's next commit.
    fn settle(&self, conn: &Connection, seat: &Seat, refiller: &Refiller) {
        for request in self.begun.take() {
            let filled = request.claim.take().filter(|(_, commit)| *commit == seat.commits());
            match (&request.work, filled, request.outcome.get()) {
                (PartMove::Seal { part, .. }, Some((placed, _)), _) => {
                    let is_annexed = conn.layout.is_annexed(placed.1.slot);
                    if !is_annexed {
                        request.return_body(refiller);
                    }
                    let pages = part.pages.len() + usize::from(is_annexed);
                    refiller.sealed(ServerId::new(conn.server), pages);
                    request.outcome.set(Some(Ok(placed)));
                }
                (_, _, None) if !request.is_abandoned.get() => {}
                _ => request.return_pages(refiller),
            }
            request.done.notify();
        }
    }
}

async fn seal(
    (conn, seat, refiller): (&Connection, &mut Seat, &Refiller),
    share: (GroupId, u16),
    begun: &[Rc<PartRequest>],
) -> Result<(), Fault> {
    let claims = moves::claim_for_parts(seat, conn, share, begun.len(), begun[0].reach()).await?;
    let refuse = |&error: &ParcelError| {
        begun.iter().for_each(|at| at.outcome.set(Some(Err(Failure::from(error)))))
    };
    let (mut filled, mut unused) = (Vec::new(), Vec::new());
    for (request, claim) in begun.iter().zip(claims.inspect_err(refuse).unwrap_or_default()) {
        let PartMove::Seal { part, held, .. } = &request.work else { continue };
        let mut held = held.clone();
        if conn.layout.is_annexed(claim.slot) {
            let Some(page) = request.body(refiller, ServerId::new(conn.server)) else {
                conn.took(Branch::BodyAwaited);
                unused.push(claim);
                continue;
            };
            held.push(page);
        }
        let link = Link { server: conn.server as u16, slot: claim.slot, stamp: claim.word.stamp.0 };
        request.claim.set(Some(((conn.layout.format_id, link), seat.commits() + 1)));
        filled.push((request, claim, part, held));
    }
    if !unused.is_empty() {
        seat.unclaim_some(conn, &unused).await?;
    }
    let parts =
        Vec::from_iter(filled.iter().map(|(_, claim, part, held)| (*claim, *part, &held[..])));
    if !parts.is_empty() && moves::seal(seat, conn, share, &parts).await? {
        filled.iter().for_each(|(request, ..)| request.was_live.set(true));
    }
    Ok(())
}

async fn free(conn: &Connection, seat: &mut Seat, begun: &[Rc<PartRequest>]) -> Result<(), Fault> {
    let parts = Vec::from_iter(begun.iter().filter_map(|request| match request.work {
        PartMove::Free(placed) => Some(placed),
        PartMove::Seal { .. } => None,
    }));
    let slots =
        Vec::from_iter(parts.iter().map(|(_, at)| SlotRef { slot: at.slot, word: at.sealed() }));
    let outcomes = moves::free(seat, conn, &slots).await?;
    for ((request, placed), is_gone) in begun.iter().zip(parts).zip(outcomes) {
        match is_gone {
            Ok(false) => conn.took(Branch::FreeWaited),
            _ => request.outcome.set(Some(is_gone.map(|_| placed).map_err(Failure::from))),
        }
    }
    Ok(())
}
