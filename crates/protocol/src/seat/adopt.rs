//! Recovering a dead client's seat. Whoever dies on the way is recovered by the same steps.

use std::collections::BTreeMap;

use super::{Seat, labelled};
use crate::layout::{Layout, Mark, Root, SeatState, Slot};
use crate::ledger::{Recovered, Segment, segments_by_seat};
use crate::remote::Swap;
use crate::ring::Place;
use crate::{Branch, Event, Fault, Remote};

/// Adopts a seat whose root has stood still at `root` for its whole lease, and gives its pages
/// back. Says whether it did, or lost the seat to another adopter.
pub(crate) async fn adopt(remote: &Remote, index: u16, root: Root) -> Result<bool, Fault> {
    // Adopt 1, the fence: the old holder can commit nothing more. A crash from here on leaves a
    // root that stands still, and is adopted again after a short lease.
    let mut seat = Seat::seen(remote, index, root);
    let fence = root.next_tenure(SeatState::Settling);
    if seat.try_swing(remote, labelled("adopt.fence"), fence).await?.is_err() {
        remote.took(Branch::AdoptionRaceLost);
        return Ok(false);
    }
    match seat.settle_and_vacate(remote).await {
        Err(Fault::Fenced) => {
            remote.took(Branch::AdopterSuperseded);
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

impl Seat {
    async fn settle_and_vacate(&mut self, remote: &Remote) -> Result<(), Fault> {
        // Adopt 2: read the ledger. Had we been superseded meanwhile, its segments might have
        // been reused, so it counts only once a renewal has won.
        let (index, newest) = (self.index, self.root.newest);
        let owned = segments_by_seat(remote, "adopt.read", |seat| seat == index).await?;
        let segments = owned.into_values().next().unwrap_or_default();
        let read = Recovered::read(remote, newest, &segments, async || self.pace(remote).await);
        let recovered = read.await?;
        self.renew(remote).await?;
        let Some(Recovered { ledger, moves }) = recovered else {
            let damaged = self.root.next_tenure(SeatState::Damaged);
            self.swing(remote, labelled("adopt.close"), damaged).await?;
            remote.host.report(Event::DamagedLedger { seat: index });
            return Ok(());
        };

        // Adopt 3: finish the committed moves. Each CAS expects the very word of the claim, kind
        // and all, since one seat can give a slot and take it back under the same stamp.
        let finishes: Vec<_> = moves.iter().map(|place| place.finish(&remote.layout)).collect();
        if remote.swap_all(&finishes).await? > 0 {
            remote.took(Branch::MoveFinished);
        }

        // Adopt 4: close the older tenures. Their remaining claims were never committed, and
        // anyone may now undo the takes among them.
        let adopted = Root { state: SeatState::Adopted, ..self.root.renewed() };
        self.swing(remote, labelled("adopt.close"), adopted).await?;

        // Adopt 5: give everything back.
        let pages = ledger.held();
        (self.ledger, self.nameplate.held) = (ledger, pages as u64);
        self.vacate(remote).await?;
        remote.host.report(Event::Reclaimed { seat: index, pages });
        Ok(())
    }

    /// Removes the marks of earlier tenures, whose quarantine must be over. That is usually left
    /// until the seat has rested, but they may be what keeps us from giving its pages back.
    pub(super) async fn make_room(&mut self, remote: &Remote) -> Result<(), Fault> {
        let ours = self.mark();
        let (places, mut segments) = marked(remote, |seat| seat == ours.seat).await?;
        // Had we been superseded, the marks might be those of a later tenure.
        self.renew(remote).await?;
        segments.retain(|at| !self.ledger.lies_in(*at) && !self.spares.ready.contains(at));
        let swaps = removals(&remote.layout, &places, &segments, |mark| mark != ours);
        if remote.swap_all(&swaps).await? > 0 {
            remote.took(Branch::RoomMade);
        }
        Ok(())
    }
}

/// Ends the quarantine of seats whose roots have stood still, RESTING, for all of it: removes
/// every mark that they left, and makes them vacant.
pub(crate) async fn clean(remote: &Remote, seats: Vec<(u16, Root)>) -> Result<(), Fault> {
    // Raising the beat restarts the other watchers' clocks, so that only one of us does the work.
    // A crash after it costs another quarantine.
    let mut ours = BTreeMap::new();
    for (index, root) in seats {
        let mut seat = Seat::seen(remote, index, root);
        if seat.try_swing(remote, labelled("clean"), root.renewed()).await?.is_ok() {
            ours.insert(index, seat);
        }
    }
    if ours.is_empty() {
        return Ok(());
    }

    let (places, segments) = marked(remote, |seat| ours.contains_key(&seat)).await?;
    // If we were slow, a seat may have a new holder by now, whose marks we must not touch.
    let roots = remote.read_roots("clean").await?;
    ours.retain(|&index, seat| roots[usize::from(index)] == seat.root);
    let is_ours = |mark: Mark| ours.contains_key(&mark.seat);

    remote.swap_all(&removals(&remote.layout, &places, &segments, is_ours)).await?;

    for mut seat in ours.into_values() {
        let vacant = seat.root.next_tenure(SeatState::Vacant);
        if seat.try_swing(remote, labelled("clean"), vacant).await?.is_ok() {
            remote.took(Branch::SeatCleaned);
        }
    }
    Ok(())
}

/// The slots and segments that carry the marks of some seats.
async fn marked(
    remote: &Remote,
    wanted: impl Fn(u16) -> bool,
) -> Result<(Vec<Place>, Vec<Segment>), Fault> {
    let words = remote.read_words("clean", remote.layout.slot(0), remote.layout.slots()).await?;
    let places = (0..).zip(words).map(|(slot, word)| Place { slot, word: Slot::from_word(word) });
    let places = places.filter(|at| at.word.mark().is_some_and(|mark| wanted(mark.seat))).collect();
    let segments = segments_by_seat(remote, "clean", wanted).await?;
    Ok((places, segments.into_values().flatten().collect()))
}

/// The CASes that remove the marks that are `over`.
fn removals(
    layout: &Layout,
    places: &[Place],
    segments: &[Segment],
    over: impl Fn(Mark) -> bool,
) -> Vec<Swap> {
    let places = places.iter().filter(|at| at.word.mark().is_some_and(&over));
    let segments = segments.iter().filter(|at| over(at.owner));
    places.map(|at| at.undo(layout)).chain(segments.map(|at| at.release(layout))).collect()
}
