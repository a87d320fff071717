//! The seals and frees that wait for one server's driver. A seat does one thing at a time, so the
//! driver carries them out between its other transactions, many with one commit.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Weak;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_verbs::InDoubt;

use super::Failure;
use super::ahead::Announcements;
use super::moves::{self, Unclaimed, parts_per_commit};
use super::remote::Remote;
use super::request::{PartMove, PartRequest, Placed};
use super::sessions::Sessions;
use super::vacancies::Reach;
use crate::base::notify::Notify;
use crate::base::timing::{QUARANTINE, TICK};
use crate::client::cache::{Refiller, Refusal};
use crate::client::servers::Need;
use crate::connection::Recounts;
use crate::council::within;
use crate::layout::{GroupId, ServerState};
use crate::lease::Seat;
use crate::ring::SlotRef;
use crate::{Branch, Connection, Fault, Instant, ServerId, planted};

/// The first pause before a move is tried again. It doubles up to a tick.
const RETRY: Duration = Duration::from_millis(1);

/// One server's requests.
#[derive(Default)]
pub(crate) struct PartQueue {
    waiting: RefCell<Vec<Rc<PartRequest>>>,
    /// The requests that the driver has begun. They stay here while a session is broken.
    begun: RefCell<Vec<Rc<PartRequest>>>,
    announced: Announcements,
    work: Notify,
    /// Each seal whose root is yet to go to this server has a clone.
    awaited_roots: Rc<()>,
    pub(super) recounts: Recounts,
    /// Until when the server's file system counts as full, so that only direct slots will do.
    cramped_until: Cell<Instant>,
}

/// The calls of the callers' tasks.
impl PartQueue {
    /// Has the server's driver do some work, in as many attempts as that takes. A seal whose share
    /// [is outdated](PartRequest::is_outdated) gives [`Failure::MOVING`].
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
                } else if request.is_outdated.get() {
                    return Err(Failure::MOVING);
                }
                if !request.await_body(sessions, until).await {
                    runtime.sleep_until(runtime.now() + pause).await;
                    pause = TICK.min(2 * pause);
                }
                push();
            } else if matches!(request.work, PartMove::Free(_))
                && !cache.is_valid(ServerId::new(server), runtime.now())
                && has_no_parts(sessions, server, until).await
            {
                break Failure::MOVING;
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

    /// Has the driver claim so many slots for a seal that comes before the `put` ends.
    pub(super) fn announce(&self, share: (GroupId, u16), slots: usize, put: Weak<()>) {
        self.announced.add(share, slots, put);
        self.work.notify();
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
        self.waiting.borrow().is_empty()
            && self.begun.borrow().is_empty()
            && self.announced.are_served()
    }

    /// Ends the requests that a broken session has left. The resume has decided them.
    pub fn resume(&self, seat: &Seat, refiller: &Refiller) {
        self.doubt_counts();
        self.settle(seat, refiller);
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
        let is_cramped =
            conn.now() < self.cramped_until.get() && !planted!("seal-insists-on-an-extension");
        if is_cramped {
            self.waiting.borrow().iter().for_each(|request| request.forgo_extensions());
        }
        self.begin(conn, refiller);
        let begun = self.begun.borrow().clone();
        let reach = if is_cramped { Reach::Direct } else { Reach::Extensions };
        let outcome = match begun.first().map(|first| first.share()) {
            None => self.announced.claim_ahead(conn, seat, reach).await,
            Some(Some(share)) => self.seal((conn, seat, refiller), share, &begun).await,
            Some(None) => free(conn, seat, &begun).await,
        };
        // The page for a body had no memory. Each such try breaks the session, and leaves slots in quarantine.
        if matches!(&outcome, Err(Fault::Unreachable(why)) if why.contains(InDoubt::NO_SPACE)) {
            self.cramped_until.set(conn.now() + QUARANTINE / 3);
        }
        outcome?;
        self.settle(seat, refiller);
        self.announced.trim(conn, seat).await?;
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
            match request.work {
                PartMove::Seal { share, .. } => self.recounts.add(share.1),
                PartMove::Free((_, link)) => link.places().for_each(|it| self.recounts.add(it)),
            }
        }
    }

    /// Chooses the oldest request, and others of its kind.
    fn begin(&self, conn: &Connection, refiller: &Refiller) {
        let (mut waiting, mut begun) = (self.waiting.borrow_mut(), self.begun.borrow_mut());
        let kind_of =
            |request: &Rc<PartRequest>| (request.share(), request.copies(), request.reach());
        let (kind, most) = (waiting.first().map(kind_of), parts_per_commit(conn));
        waiting.retain(|request| {
            let slots: usize = begun.iter().chain([request]).map(|it| it.slots()).sum();
            if slots > most && !begun.is_empty() || Some(kind_of(request)) != kind {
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

    /// Seals those requests for which there are slots, and pages for bodies.
    async fn seal(
        &self,
        (conn, seat, refiller): (&Connection, &mut Seat, &Refiller),
        share: (GroupId, u16),
        begun: &[Rc<PartRequest>],
    ) -> Result<(), Fault> {
        let may_commit = self.announced.claim_now((conn, seat), share, begun).await?;
        for request in begun {
            match may_commit {
                Err(Unclaimed::Refused(error)) => request.outcome.set(Some(Err(error.into()))),
                Err(Unclaimed::Outdated) => request.is_outdated.set(true),
                Ok(_) => {}
            }
        }
        let stock = Vec::from_iter(seat.stock_of(share).filter(|_| may_commit == Ok(true)));
        let (mut stock, mut filled, mut sealed) = (&stock[..], Vec::new(), Vec::new());
        for request in begun {
            let Some(claims) = stock.split_off(..request.slots()) else { break };
            match request.fill((conn, refiller), claims, seat.commits() + 1) {
                Some(parts) => {
                    filled.extend(parts);
                    sealed.push(request);
                }
                None => conn.took(Branch::BodyAwaited),
            }
        }
        seat.take_from_stock(filled.iter().map(|(at, ..)| *at));
        let parts = Vec::from_iter(filled.iter().map(|(at, part, held)| (*at, part, &held[..])));
        if !parts.is_empty() && moves::seal(seat, conn, share, &parts).await? {
            sealed.iter().for_each(|request| request.was_live.set(true));
        }
        Ok(())
    }

    /// Ends the requests that were begun. This must come before the seat's next commit.
    fn settle(&self, seat: &Seat, refiller: &Refiller) {
        for request in self.begun.take() {
            let filled = request.claim.take().filter(|(_, commit)| *commit == seat.commits());
            match (filled, request.outcome.get()) {
                (Some((placed, _)), _) => {
                    request.count_as_sealed(refiller);
                    request.outcome.set(Some(Ok(placed)));
                }
                (_, None) if !request.is_abandoned.get() => {}
                _ => request.return_pages(refiller),
            }
            request.done.notify();
        }
    }
}

/// Whether a server has been drained or removed. No driver takes a seat there, so a free must look for its parts again.
async fn has_no_parts(sessions: &Sessions, server: usize, until: Instant) -> bool {
    let is_leaving = sessions.settings().server_state(server) != ServerState::Active;
    if !is_leaving || planted!("free-awaits-a-seat-on-an-empty-server") {
        return false;
    }
    let patience = until - sessions.runtime.now();
    within(&*sessions.runtime, patience, Box::pin(sessions.is_absent(server))).await
        == Some(Ok(true))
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
