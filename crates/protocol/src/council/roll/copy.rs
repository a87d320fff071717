//! Following one server's roll from a session that scans that server anyway.

use std::collections::BTreeSet;

use keelring_verbs::{Bytes, Replies, WorkList};

use super::{BODIES, BODY_LEN, Card, Cards, PLACES, Role};
use crate::connection::steps;
use crate::{Connection, Fault};

/// A card's body follows its word by a round trip, unless its writer has died. So many scans wait for it.
const READS_MAX: u8 = 8;

/// The cards of one roll. Their bodies are read only when their words have changed.
#[derive(Default)]
pub(crate) struct RollCopy {
    words: Vec<u64>,
    reads_left: u8,
    cards: Cards,
}

impl RollCopy {
    /// Adds the READ of the words to a scan.
    pub fn ask(conn: &Connection, work: &mut WorkList) -> Bytes {
        work.read(conn.layout.roll() + 8, 8 * PLACES)
    }

    /// Takes in the reply to that READ, and says whether the cards may have changed.
    pub async fn update(
        &mut self,
        conn: &Connection,
        replies: &Replies,
        read: Bytes,
    ) -> Result<bool, Fault> {
        if !replies.words(read).eq(self.words.iter().copied()) {
            (self.words, self.reads_left) = (replies.words(read).collect(), READS_MAX);
        }
        if self.reads_left == 0 {
            return Ok(false);
        }
        let mut work = WorkList::labelled(steps::WATCH);
        let body = |place: usize| conn.layout.roll() + (BODIES + BODY_LEN * place) as u64;
        let used = self.words.iter().enumerate().filter(|(_, word)| **word != 0);
        let reads =
            Vec::from_iter(used.map(|(place, &word)| (word, work.read(body(place), BODY_LEN))));
        let bodies = if reads.is_empty() { Replies::copied(&[]) } else { conn.post(work).await? };
        let cards = reads.iter().map(|&(word, read)| Card::decode(word, bodies.bytes(read)));
        let cards = Vec::from_iter(cards.flatten());
        self.reads_left = if cards.len() == reads.len() { 0 } else { self.reads_left - 1 };
        self.cards = cards.into_iter().collect();
        Ok(true)
    }

    /// The addresses of the wardens that have one of these roles.
    pub fn addresses(&self, roles: &[Role]) -> BTreeSet<String> {
        let cards = self.cards.iter().filter(|(_, role)| roles.contains(role));
        cards.map(|(card, _)| card.address.clone()).collect()
    }
}
