//! The roll: the list of wardens that each server keeps, and the era of their latest leader.
//!
//! Clients and new wardens find the wardens by it. It is also the one record of the voters that does
//! not go back with a warden's disk, because a warden is on most rolls before it votes.
//!
//! | part   | content                                             | changed by |
//! |--------|-----------------------------------------------------|------------|
//! | era    | an [`EraWord`]                                      | CAS, upwards |
//! | words  | for each place, a hash of its card and a [`Role`]   | CAS |
//! | bodies | for each place, a [`Card`]                          | WRITE, by whoever won the word |
//!
//! A place counts only while its word has the hash of its body.

mod copy;

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use keelring_verbs::Pending;
use serde::{Deserialize, Serialize};

pub(crate) use copy::RollCopy;

use super::Reach;
use crate::layout::Layout;
use crate::{Fault, Unusable};

/// The most wardens of one pool.
pub const WARDENS_MAX: usize = 16;

/// The most bytes in a warden's address.
pub const ADDRESS_LEN_MAX: usize = BODY_LEN - 9;

/// A reader in a hurry gives each server twice the time that most of them took, and this much more.
const GRACE: Duration = Duration::from_millis(50);

/// There is room for cards that are on their way in or out.
const PLACES: usize = 2 * WARDENS_MAX - 1;
const BODY_LEN: usize = 256;
const BODIES: usize = 8 + 8 * PLACES;

/// The length of a roll. All zeros are an empty one.
pub const LEN: usize = BODIES + BODY_LEN * PLACES;
const _: () = assert!(LEN == Layout::ROLL_LEN);

/// The [`LEN`] bytes that one server keeps for the wardens. Offsets count from their start.
pub trait Board {
    /// READs all of the bytes.
    fn read(&self) -> Pending<'_, Result<Vec<u8>, Fault>>;

    /// A CAS, in the session of the last READ. Says whether it won.
    fn cas(&self, offset: usize, expect: u64, swap: u64) -> Pending<'_, Result<bool, Fault>>;

    /// A WRITE, in the session of the last READ.
    fn write(&self, offset: usize, bytes: Vec<u8>) -> Pending<'_, Result<(), Fault>>;
}

/// Names a warden. One that has lost its disk keeps its address, and one that has moved keeps its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Card {
    /// Where the warden listens, as `host:port`.
    pub address: String,
    /// The number that its directory holds.
    pub id: u64,
}

impl Card {
    fn body(&self) -> Vec<u8> {
        let address = &self.address.as_bytes()[..self.address.len().min(ADDRESS_LEN_MAX)];
        [&self.id.to_le_bytes()[..], &[address.len() as u8], address].concat()
    }

    fn word(&self, role: Role) -> u64 {
        let [high, low] = [&self.body()[..], self.address.as_bytes()].map(crc32fast::hash);
        (u64::from(high) << 32 | u64::from(low)) << 3 | 4 | role as u64
    }

    fn decode(word: u64, body: &[u8]) -> Option<(Card, Role)> {
        let (id, rest) = body.split_first_chunk().filter(|_| word != 0)?;
        let address = str::from_utf8(rest[1..].get(..rest[0].into())?).ok()?.into();
        let card = Card { address, id: u64::from_le_bytes(*id) };
        let role = [Role::Standby, Role::Voter, Role::Struck, Role::Waiver][word as usize & 3];
        (card.word(role) == word).then_some((card, role))
    }
}

/// What a roll says about a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The warden keeps a copy of the log. A cold start asks it, but can do without it.
    Standby = 0,
    /// The warden votes, or may be about to. No cold start can do without it.
    Voter = 1,
    /// An operator has said that the warden at this address is dead.
    Struck = 2,
    /// An operator has let the next cold start do without most servers. The card names nobody.
    Waiver = 3,
}

/// Orders the leaders of all eras and histories. Bits 63..32 have the era's number, bits 31..16 a
/// part of the history's id, and the rest tell apart two eras of one number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EraWord(u64);

impl EraWord {
    /// The word of an era.
    pub fn new(number: u32, history: u64, nonce: u16) -> EraWord {
        EraWord(u64::from(number) << 32 | u64::from(history as u16) << 16 | u64::from(nonce))
    }

    /// The era's number.
    pub fn number(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// Whether the era may belong to this history.
    pub fn is_of(self, history: u64) -> bool {
        (self.0 >> 16) as u16 == history as u16
    }

    /// No pool has had so many cold starts that the top bit is set, and garbage must leave room above it.
    fn decode(word: u64) -> EraWord {
        EraWord(if word >> 63 == 0 { word } else { 0 })
    }
}

/// Cards with their roles.
pub type Cards = BTreeMap<Card, Role>;

/// A whole roll, for a server that is being formatted.
pub fn image(era: EraWord, cards: &Cards) -> Vec<u8> {
    let mut bytes = vec![0; LEN];
    let mut put = |offset: usize, part: &[u8]| bytes[offset..][..part.len()].copy_from_slice(part);
    put(0, &era.0.to_le_bytes());
    for (place, (card, &role)) in cards.iter().take(PLACES).enumerate() {
        put(8 + 8 * place, &card.word(role).to_le_bytes());
        put(BODIES + BODY_LEN * place, &card.body());
    }
    bytes
}

/// One server's roll, as it was read.
pub struct Roll {
    board: Rc<dyn Board>,
    era: u64,
    places: Vec<(u64, Option<(Card, Role)>)>,
}

impl Roll {
    /// Reads a server's roll.
    pub async fn read(board: Rc<dyn Board>) -> Result<Roll, Fault> {
        let bytes = board.read().await?;
        let mut words = bytes[..BODIES].as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let era = words.next().expect("a roll begins with its era");
        let places = words.zip(bytes[BODIES..].chunks(BODY_LEN));
        let places = places.map(|(word, body)| (word, Card::decode(word, body))).collect();
        Ok(Roll { board, era, places })
    }

    /// The cards that are whole.
    pub fn cards(&self) -> impl Iterator<Item = (&Card, Role)> {
        self.places.iter().filter_map(|(_, held)| held.as_ref().map(|(card, role)| (card, *role)))
    }

    fn has(&self, card: &Card, role: Role) -> bool {
        self.cards().any(|held| held == (card, role))
    }

    async fn swap(&self, offset: usize, expect: u64, swap: u64) -> Result<(), Fault> {
        let has_won = expect == swap || self.board.cas(offset, expect, swap).await?;
        if has_won { Ok(()) } else { Err(Unusable::Contested.into()) }
    }

    async fn put(&mut self, card: &Card, role: Role) -> Result<(), Fault> {
        let word = card.word(role);
        // Cards start their search at different places, so that a late WRITE seldom hits another.
        let places = (0..PLACES).map(|step| ((word >> 35) as usize + step) % PLACES);
        let costs = places.filter_map(|place| match &self.places[place] {
            (held, _) if held >> 2 == word >> 2 => Some((0, place)),
            (0, _) => Some((1, place)),
            (_, None) => Some((2, place)),
            _ => None,
        });
        let (_, place) = costs.min_by_key(|(cost, _)| *cost).ok_or(Unusable::Contested)?;
        self.swap(8 + 8 * place, self.places[place].0, word).await?;
        // A crash here leaves a place that nobody counts, and that is used again when room is short.
        self.places[place] = (word, Some((card.clone(), role)));
        self.board.write(BODIES + BODY_LEN * place, card.body()).await
    }

    /// Adds before it drops, so that a crash leaves too many voters and never too few.
    async fn change(&mut self, change: &Change<'_>) -> Result<(), Fault> {
        if change.era > EraWord::decode(self.era) {
            self.swap(0, self.era, change.era.0).await?;
        }
        let mut outcome = Ok(());
        for (card, &role) in change.put {
            if outcome.is_ok() && !self.has(card, role) {
                outcome = self.put(card, role).await;
            }
        }
        if outcome.is_ok() || self.cards().count() == PLACES {
            for (place, (word, held)) in self.places.iter().enumerate() {
                if let Some((card, role)) = held
                    && change.put.get(card) != Some(role)
                    && (change.drops)(card)
                {
                    self.swap(8 + 8 * place, *word, 0).await?;
                }
            }
        }
        outcome
    }
}

/// What to do to every roll.
pub struct Change<'a> {
    /// The era is raised to this.
    pub era: EraWord,
    /// These cards are added, or given these roles.
    pub put: &'a Cards,
    /// Says which of the other cards go.
    pub drops: &'a dyn Fn(&Card) -> bool,
}

/// The rolls of all servers that answered.
#[derive(Default)]
pub struct Rolls {
    rolls: Vec<Roll>,
    /// How many more servers answered, but are not formatted.
    pub blank: usize,
    /// How many servers the pool has.
    pub servers: usize,
    /// Whether some of them might still have answered.
    pub is_cut_short: bool,
}

impl Rolls {
    /// Reads every server's roll.
    pub async fn read(reach: &dyn Reach) -> Rolls {
        Rolls::read_until(reach, pending()).await
    }

    /// The same, but once most servers have given theirs and `hurry` has ended, the others soon count as silent.
    pub async fn read_until(reach: &dyn Reach, hurry: impl Future<Output = ()>) -> Rolls {
        let (runtime, boards) = (reach.runtime(), reach.boards());
        let (began, mut all) = (runtime.now(), Rolls { servers: boards.len(), ..Rolls::default() });
        let mut reads = FuturesUnordered::from_iter(boards.into_iter().map(Roll::read));
        while 2 * all.formatted() <= all.servers {
            let Some(outcome) = reads.next().await else { return all };
            all.add(outcome);
        }
        let due = runtime.now() + (runtime.now() - began) + GRACE;
        let giving_up = async {
            hurry.await;
            if crate::planted!("silent-server-holds-the-wardens-up") {
                pending::<()>().await;
            }
            runtime.sleep_until(due).await;
        };
        let mut reads = pin!(reads.take_until(giving_up));
        while let Some(outcome) = reads.next().await {
            all.add(outcome);
        }
        Rolls { is_cut_short: !reads.get_ref().is_empty(), ..all }
    }

    fn add(&mut self, outcome: Result<Roll, Fault>) {
        match outcome {
            Ok(roll) => self.rolls.push(roll),
            Err(Fault::Unusable(Unusable::Blank | Unusable::Unfinished)) => self.blank += 1,
            Err(fault) if fault.is_unconfirmed() => self.blank += 1,
            Err(_) => {}
        }
    }

    /// How many servers gave a roll.
    pub fn formatted(&self) -> usize {
        self.rolls.len()
    }

    /// How many servers answered.
    pub fn reached(&self) -> usize {
        self.rolls.len() + self.blank
    }

    /// The highest era on any roll.
    pub fn era(&self) -> EraWord {
        self.rolls.iter().map(|roll| EraWord::decode(roll.era)).max().unwrap_or_default()
    }

    /// The cards that have this role on any roll.
    pub fn cards(&self, role: Role) -> BTreeSet<Card> {
        let cards = self.rolls.iter().flat_map(Roll::cards);
        cards.filter(|held| held.1 == role).map(|(card, _)| card.clone()).collect()
    }

    /// The addresses of the voters and the standbys.
    pub fn addresses(&self) -> BTreeSet<String> {
        let cards = [Role::Voter, Role::Standby].into_iter().flat_map(|role| self.cards(role));
        cards.map(|card| card.address).collect()
    }

    /// Whether this card's address was struck, and no roll has the card again or still. Most servers outweigh the
    /// others, which may have missed that. A warden that has come back is on most rolls before it votes.
    pub fn is_struck(&self, card: &Card) -> bool {
        let is_strike =
            |(it, role): (&Card, Role)| role == Role::Struck && it.address == card.address;
        let without = self.rolls.iter().filter(|roll| !roll.has(card, Role::Voter));
        let strikes = without.clone().filter(|roll| roll.cards().any(is_strike)).count();
        strikes > 0 && without.count() == self.rolls.len()
            || 2 * strikes > self.servers && !crate::planted!("one-roll-undoes-a-strike")
    }

    /// Whether every roll has this card as a voter's.
    pub fn all_have_voter(&self, card: &Card) -> bool {
        self.rolls.iter().all(|roll| roll.has(card, Role::Voter))
    }

    /// Changes every roll that is still as it was read, and says how many now have the change.
    pub async fn change(&mut self, change: Change<'_>) -> usize {
        let outcomes = join_all(self.rolls.iter_mut().map(|roll| roll.change(&change))).await;
        outcomes.iter().flatten().count()
    }
}
