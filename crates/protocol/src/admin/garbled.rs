//! Slot words that no client can have written.
//!
//! A flipped bit can leave an EMPTY or FULL word with a piece of an owner tag. No claim expects such a word, so its
//! slot stays out of use. In the word that marks an annex, it hides all the annex's parts.

use crate::connection::{CHUNK, CasOp};
use crate::layout::{ANNEX_LEN, Layout, Part, Slot, SlotState};
use crate::ring::SlotRef;
use crate::{Connection, Fault};

/// Finds those among the `words` of the ring and the table, and in the annexes. Gives each one's slot, and the CAS that mends it.
pub(super) async fn garbled_words(
    conn: &Connection,
    words: Vec<u64>,
    renew_or_yield: &mut impl AsyncFnMut() -> Result<(), Fault>,
) -> Result<Vec<(u32, CasOp)>, Fault> {
    let (layout, mut found) = (&conn.layout, Vec::new());
    let mut expect = |slot: u32, from: u64, to: u64| {
        let mend = CasOp { step: "repair", address: layout.slot(slot), from, to };
        found.extend((from != to).then_some((slot, mend)));
    };
    let used = conn.read_extent("audit").await?.used(layout);
    let (hosts, mut marked) = (layout.host(0)..layout.host(layout.geometry.annexes), Vec::new());
    for (slot, word) in (0..).zip(words) {
        let plain = Slot::from_word(word);
        let mark = Layout::marked(Slot { state: SlotState::Empty, ..plain }.word());
        let may_be_marked = (word ^ mark).is_power_of_two() && slot < hosts.start + used;
        if hosts.contains(&slot) && Layout::is_marked(word) {
            marked.push(slot - hosts.start);
        } else if hosts.contains(&slot)
            && may_be_marked
            && has_parts(conn, slot - hosts.start).await?
        {
            expect(slot, word, mark);
            renew_or_yield().await?;
        } else {
            expect(slot, word, plain.word());
        }
    }
    let batch = |annex: u32| annex as usize / (CHUNK / Part::LEN);
    marked.retain(|&annex| annex < used);
    for annexes in marked.chunk_by(|&one, &next| next == one + 1 && batch(one) == batch(next)) {
        let slots = layout.annexed_slots(annexes[0]..annexes[annexes.len() - 1] + 1);
        let words = conn.read_words("audit", layout.slot(slots.start), slots.len() as u32).await?;
        slots.zip(words).for_each(|(slot, word)| expect(slot, word, Slot::from_word(word).word()));
        renew_or_yield().await?;
    }
    Ok(found)
}

/// Whether an annex that is not marked has a part all the same. Bytes of anything else fail the checksums.
async fn has_parts(conn: &Connection, annex: u32) -> Result<bool, Fault> {
    let first = conn.layout.annexed_slots(annex..annex + 1).start;
    let mut slots: Vec<SlotRef> = conn.read_slots("audit", first..first + ANNEX_LEN).await?;
    slots.retain(|at| at.word.state == SlotState::Full);
    Ok(!slots.is_empty() && conn.read_parts("audit", &slots).await?.iter().any(Option::is_some))
}
