//! Reading slots without claiming them. What is read may have changed by the time that it arrives.

use std::ops::Range;

use keelring_verbs::{Step, WORK_LIST_VERBS_MAX, WorkList};

use super::SlotRef;
use crate::layout::Slot;
use crate::{Connection, Fault};

impl Connection {
    /// Reads the words of consecutive slots.
    pub(crate) async fn read_slots(
        &self,
        step: impl Into<Step> + Copy,
        slots: Range<u32>,
    ) -> Result<Vec<SlotRef>, Fault> {
        let words =
            self.read_words(step, self.layout.slot(slots.start), slots.len() as u32).await?;
        Ok(slots
            .zip(words)
            .map(|(slot, word)| SlotRef { slot, word: Slot::from_word(word) })
            .collect())
    }

    /// Reads the words that these slots have now.
    pub async fn reread_slots(
        &self,
        step: impl Into<Step> + Copy,
        slots: &[SlotRef],
    ) -> Result<Vec<SlotRef>, Fault> {
        let mut found = Vec::new();
        for slots in slots.chunks(WORK_LIST_VERBS_MAX) {
            let mut work = WorkList::labelled(step);
            let reads: Vec<_> =
                slots.iter().map(|at| work.read_word(self.layout.slot(at.slot))).collect();
            let replies = self.post(work).await?;
            let words = reads.into_iter().map(|read| Slot::from_word(replies.word(read)));
            found.extend(slots.iter().zip(words).map(|(at, word)| SlotRef { word, ..*at }));
        }
        Ok(found)
    }
}
