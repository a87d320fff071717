//! The *roll* of formats 11 and 12: the list of wardens that each server kept. A warden was on most rolls before it
//! voted, so the rolls name every voter, even if the wardens' disks have gone back.

use std::collections::BTreeSet;

use keelring_verbs::InDoubt;
use serde::Deserialize;

use super::region::Region;

const PLACES: usize = 31;
const BODY_LEN: usize = 256;
const BODIES: usize = 8 + 8 * PLACES;
const LEN: usize = BODIES + BODY_LEN * PLACES;

const VOTER: u64 = 1;
const STRUCK: u64 = 2;

/// Names a warden.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Card {
    pub address: String,
    /// The number that its log has.
    pub id: u64,
}

impl Card {
    /// A place counts only while its word has the hash of its body.
    fn decode(word: u64, body: &[u8]) -> Option<Card> {
        let body = body.get(..9 + usize::from(body[8]))?;
        let [high, low] = [body, &body[9..]].map(crc32fast::hash);
        ((u64::from(high) << 32 | u64::from(low)) << 3 | 4 == word & !3).then_some(())?;
        let id = u64::from_le_bytes(*body.first_chunk()?);
        Some(Card { address: str::from_utf8(&body[9..]).ok()?.into(), id })
    }
}

#[derive(Clone, Default)]
pub struct Roll {
    /// The latest era's number in bits 63..32, and the end of its history's id in 31..16.
    era: u64,
    voters: BTreeSet<Card>,
    /// The addresses at which an operator has said that the warden is dead.
    struck: BTreeSet<String>,
}

impl Region {
    pub async fn roll(&self) -> Result<Roll, InDoubt> {
        let bytes = self.read(self.at.pages - LEN as u64, LEN).await?;
        let mut words = bytes[..BODIES].as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let mut roll =
            Roll { era: words.next().filter(|era| era >> 63 == 0).unwrap_or(0), ..Roll::default() };
        for (word, body) in words.zip(bytes[BODIES..].chunks(BODY_LEN)) {
            match (Card::decode(word, body), word & 3) {
                (Some(card), VOTER) => _ = roll.voters.insert(card),
                (Some(card), STRUCK) => _ = roll.struck.insert(card.address),
                _ => {}
            }
        }
        Ok(roll)
    }
}

/// The rolls that were read, of a pool with so many servers.
pub struct Rolls<'a> {
    pub rolls: Vec<&'a Roll>,
    pub servers: usize,
}

impl Rolls<'_> {
    /// Whether the latest era on any roll may belong to this history.
    pub fn are_of(&self, history: u64) -> bool {
        self.rolls
            .iter()
            .map(|it| it.era)
            .max()
            .is_some_and(|era| (era >> 16) as u16 == history as u16)
    }

    pub fn voters(&self) -> impl Iterator<Item = &Card> {
        self.rolls.iter().flat_map(|it| &it.voters)
    }

    /// Whether this card's address was struck, and no roll has the card again or still. Most servers outweigh the
    /// others, which may have missed that.
    pub fn is_struck(&self, card: &Card) -> bool {
        let without = self.rolls.iter().filter(|roll| !roll.voters.contains(card));
        let strikes = without.clone().filter(|roll| roll.struck.contains(&card.address)).count();
        strikes > 0 && without.count() == self.rolls.len() || 2 * strikes > self.servers
    }
}
