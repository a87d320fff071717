//! Setting a group's count of pages right after a seal or a free was cut off, or a repair has discarded a part.
//!
//! An FAA that was never answered may have landed or not, and is not harmless to repeat. So whoever
//! notices counts the pages in the group's parts, which costs as much as a list of that server.
//!
//! That needs a moment in which no part of the group moves, and whoever has noticed may die. So where a limit depends
//! on the counts, the leader also [raises](raise_counts) them, which works while parts come and go.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::sessions::READS_MAX;
use super::shares::{read_place, read_places};
use crate::base::timing::PAUSE;
use crate::connection::{CasOp, Recounts, steps};
use crate::layout::{GroupState, SlotState};
use crate::ring::closed_claims;
use crate::{Connection, Fault};

/// The longest pause before a group that was busy is counted again.
const RETRY_MAX: Duration = Duration::from_secs(60);

impl Recounts {
    /// Counts until the session fails. A crash leaves the counts as they are.
    pub async fn run(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let mut pause = PAUSE;
        loop {
            while self.places.borrow().is_empty() {
                pause = PAUSE;
                self.work.notified().await;
            }
            conn.sleep(pause).await;
            pause = RETRY_MAX.min(2 * pause);
            let places = self.places.borrow().clone();
            for place in places {
                if u32::from(place) >= conn.layout.groups || recount(conn, place).await? {
                    self.places.borrow_mut().remove(&place);
                }
            }
        }
    }
}

/// Says whether the count needs no more work. It can be set only while no part of the group moves.
pub async fn recount(conn: &Connection, number: u16) -> Result<bool, Fault> {
    let read_share = async || read_place(conn, number).await;
    let read_slots = async || {
        // An empty slot keeps its stamp, and so shows a part that has come and gone.
        let mut slots = conn.read_slots(steps::GROUP_READ, conn.layout.table()).await?;
        slots.retain(|at| at.word.stamp.group() == number);
        slots.extend(conn.read_extended(steps::GROUP_READ, |it| it.stamp.group() == number).await?);
        Ok::<_, Fault>(slots)
    };
    // The count is read between two equal tables, so it belongs to the parts that they show.
    let (earlier, slots) = (read_share().await?, read_slots().await?);
    let place = read_share().await?;
    if place.word.state != GroupState::Live {
        return Ok(true);
    }
    let (mut used, mut pages) = (slots.clone(), 0);
    // The claim of a dead sealer never becomes a part.
    let claims = Vec::from_iter(slots.iter().copied().filter(|at| at.word.is_filling()));
    let dead = closed_claims(conn, &claims).await?;
    used.retain(|at| at.word.state != SlotState::Empty && !dead.contains(at));
    if place.count != earlier.count || used.iter().any(|at| at.word.state != SlotState::Full) {
        return Ok(false);
    }
    let _turn = conn.groups.listers.take().await;
    for slots in used.chunks(READS_MAX) {
        let parts = conn.read_parts(steps::GROUP_READ, slots).await?;
        pages += parts.iter().flatten().map(|part| part.pages.len() as u64).sum::<u64>();
        pages += slots.iter().filter(|at| conn.layout.is_extended(at.slot)).count() as u64;
    }
    if read_slots().await? != slots || read_share().await?.word != place.word {
        return Ok(false);
    }
    // The CAS loses if later moves have changed the count. Those that cancel out do no harm.
    let (address, from) = (conn.layout.group_pages(number), place.count as u64);
    Ok(conn.cas_all(&[CasOp { step: "group.count", address, from, to: pages }]).await? == 1)
}

/// Raises each count to the pages of the parts that were there both before and after it was read, and says whether any
/// was too low. An FAA commutes with the moves, so only one caller may do this. A crash leaves the rest to the next.
pub async fn raise_counts(conn: &Connection) -> Result<bool, Fault> {
    let (earlier, mut sizes) = (read_places(conn).await?, BTreeMap::new());
    // The second pass is short, so few parts that are newer than it can hide what the count lacks.
    for _ in 0..2 {
        let mut new = conn.read_table(steps::GROUP_READ).await?;
        new.retain(|at| {
            at.word.state == SlotState::Full && !sizes.contains_key(&(at.slot, at.word.word()))
        });
        for slots in new.chunks(READS_MAX) {
            for (at, part) in slots.iter().zip(conn.read_parts(steps::GROUP_READ, slots).await?) {
                let body = usize::from(conn.layout.is_extended(at.slot));
                sizes.insert((at.slot, at.word.word()), body + part.map_or(0, |it| it.pages.len()));
            }
        }
    }
    let (places, mut least) = (read_places(conn).await?, BTreeMap::<u16, i64>::new());
    for at in conn.read_table(steps::GROUP_READ).await? {
        let size = sizes.get(&(at.slot, at.word.word())).copied().unwrap_or(0);
        *least.entry(at.word.stamp.group()).or_default() += size as i64;
    }
    let mut has_raised = false;
    for (earlier, place) in earlier.iter().zip(places) {
        if earlier.word != place.word || place.word.state != GroupState::Live {
            continue;
        }
        let lack = least.get(&place.number).unwrap_or(&0).saturating_sub(place.count);
        if lack > 0 {
            let mut work = WorkList::labelled("group.count");
            work.faa(conn.layout.group_pages(place.number), lack as u64);
            conn.post(work).await?;
            has_raised = true;
        }
        // Another may have set the count right just before our FAA, or before that of an earlier leader.
        if lack > 0 || lack < 0 && earlier.count == place.count {
            conn.groups.recounts.add(place.number);
        }
    }
    Ok(has_raised)
}
