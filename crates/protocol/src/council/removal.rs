//! An operator's word that a warden is dead. It goes to the servers, so it needs no warden.

use futures_util::future::join_all;

use super::roll::{Card, Cards, Change, EraWord, Role, Rolls};
use super::{PATIENCE, Reach, Request, decode, encode, within};

/// How often the rolls are changed, if a warden keeps changing them too.
const ATTEMPTS: usize = 5;

/// Why no warden was removed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotRemoved {
    /// The warden is not dead.
    #[error("the warden at {0:?} still answers; stop it first")]
    Alive(String),
    /// No roll has the address.
    #[error(
        "the servers list no warden at {0:?}; see `keelring doctor`, and use --force if another \
         warden waits for it all the same"
    )]
    Unknown(String),
    /// Wardens on the other side of a cut might go on by themselves.
    #[error(
        "only {formatted} of {servers} servers answer and are formatted; bring more back, or use \
         --force, which needs one, if no warden runs where the others are"
    )]
    TooFewServers {
        /// How many servers gave a roll.
        formatted: usize,
        /// How many the pool has.
        servers: usize,
    },
    /// The rolls changed under every attempt.
    #[error("the servers' lists of wardens keep changing; run the command again")]
    Contested,
}

/// Strikes the wardens at these addresses off the rolls. A leader then drops them at once, and
/// wardens without a leader make their cold start without them. `force` accepts any address, and
/// lets that cold start do with a minority of the servers.
pub async fn remove(reach: &dyn Reach, dead: &[String], force: bool) -> Result<(), NotRemoved> {
    let request = encode(&Request::Card);
    let asked =
        dead.iter().map(|it| within(reach.runtime(), 3 * PATIENCE, reach.send(it, &request)));
    let replies = join_all(asked).await;
    for _ in 0..ATTEMPTS {
        let mut rolls = Rolls::read(reach).await;
        let listed = &rolls.cards(Role::Voter) | &rolls.cards(Role::Standby);
        for (address, reply) in dead.iter().zip(&replies) {
            // A new warden may have taken the dead one's address, and be waiting for this very word.
            if let Some(Ok(reply)) = reply
                && decode(reply).flatten().is_none_or(|card: Card| listed.contains(&card))
            {
                return Err(NotRemoved::Alive(address.clone()));
            }
        }
        let (formatted, servers) = (rolls.formatted(), rolls.servers);
        let cards = dead.iter().map(|address| Card { address: address.clone(), id: 0 });
        let mut put: Cards = cards.map(|card| (card, Role::Struck)).collect();
        if formatted == 0 || 2 * formatted <= servers && !force {
            return Err(NotRemoved::TooFewServers { formatted, servers });
        }
        let known = &listed | &rolls.cards(Role::Struck);
        let is_unknown = |card: &&Card| known.iter().all(|it| it.address != card.address);
        if let Some(card) = put.keys().find(is_unknown).filter(|_| !force) {
            return Err(NotRemoved::Unknown(card.address.clone()));
        }
        if 2 * formatted <= servers {
            put.insert(Card::default(), Role::Waiver);
        }
        // A crash here leaves some rolls with the warden's card, so that it is not yet struck.
        let drops = &|card: &Card| dead.contains(&card.address);
        if rolls.change(Change { era: EraWord::default(), put: &put, drops }).await == formatted {
            return Ok(());
        }
    }
    Err(NotRemoved::Contested)
}
