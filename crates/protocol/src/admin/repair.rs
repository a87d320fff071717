//! Recovering the pages of spoiled batches and damaged ledgers, on a quiet pool.

use super::audit::audit_paced;
use crate::layout::{MOVES_MAX, Root, SeatState, Slot, SlotState};
use crate::remote::Swap;
use crate::ring::Place;
use crate::seat::Seat;
use crate::timing::RENEWAL;
use crate::{Fault, Remote, Unusable};

/// Discards what cannot be read, puts every page that is then nowhere back in the ring, and says
/// how many those were. If this is interrupted, running it again finishes the job.
pub async fn repair(remote: &Remote) -> Result<u64, Fault> {
    // We hold a seat throughout, so that a second repair sees us and refuses, and so that our
    // adopter fences us if we stall.
    let mut seat = Seat::join(remote, "repair").await?;
    let outcome = repair_from(remote, &mut seat).await;
    if matches!(outcome, Ok(_) | Err(Fault::Unusable(Unusable::InUse(_)))) {
        seat.vacate(remote).await?;
    }
    outcome
}

async fn repair_from(remote: &Remote, seat: &mut Seat) -> Result<u64, Fault> {
    let layout = &remote.layout;
    let roots = remote.read_roots("repair").await?;
    let others = roots.iter().filter(|root| root.state.is_leased()).count().saturating_sub(1);
    let slots = remote.read_words("repair", layout.slot(0), layout.slots()).await?;
    if others > 0 {
        return Err(Unusable::InUse(others).into());
    }

    // First discard, so that nothing is left from which a missing page could come back twice.
    let found = audit_paced(remote, &mut |_, _| {}, async || seat.pace(remote).await).await?;
    if !found.quiet {
        return Err(Unusable::InUse(1).into());
    }
    let spoiled = found.spoiled_slots.iter().map(|&slot| {
        let word = Slot::from_word(slots[slot as usize]);
        Place { slot, word }.swap(layout, "repair", Slot { state: SlotState::Empty, ..word })
    });
    remote.swap_all(&spoiled.collect::<Vec<_>>()).await?;
    let damaged = found.damaged_seats.iter().map(|&index| {
        let root = roots[usize::from(index)];
        let resting = Root { newest: 0, has_spare: false, ..root.next_tenure(SeatState::Resting) };
        Swap { step: "repair", address: layout.root(index), from: root.word(), to: resting.word() }
    });
    remote.swap_all(&damaged.collect::<Vec<_>>()).await?;

    let left = audit_paced(remote, &mut |_, _| {}, async || seat.pace(remote).await).await?;
    if !left.quiet || !left.spoiled_slots.is_empty() || !left.damaged_seats.is_empty() {
        return Err(Unusable::InUse(1).into());
    }
    // The missing pages enter our ledger, and leave it in the ordinary way.
    for ids in left.missing.chunks(MOVES_MAX * layout.geometry.batch as usize) {
        while !seat.commit(remote, ids).await? {
            seat.finish(remote).await?;
            remote.sleep(RENEWAL).await;
            seat.pace(remote).await?;
        }
    }
    Ok(left.missing.len() as u64)
}
