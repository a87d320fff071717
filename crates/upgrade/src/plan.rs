//! What an upgrade notes in a region, so that a later run can go on after the old state is gone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::format_7::{Region, Share};
use keelring_protocol::Fault;
use keelring_protocol::council::{decode, encode};
use keelring_protocol::layout::{HEADER_LEN, Layout, checksum};
use keelring_protocol::map::Map;

/// The address of a copy of the old header, since the WRITE of the new one can tear.
pub(super) const OLD_HEADER: u64 = Layout::BOARD;

/// The address of a word that is [`DECIDED`] once every server has its plan.
pub(super) const DECISION: u64 = OLD_HEADER + HEADER_LEN as u64;
pub(super) const DECIDED: u64 = u64::from_le_bytes(*b"upgrade!");

/// All that one server needs to know of the others. It lies where the ledgers were.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Plan {
    pub map: Map,
    /// By place.
    pub shares: BTreeMap<u16, Share>,
}

impl Plan {
    /// A length, a checksum and the fields.
    pub fn encode(&self) -> Vec<u8> {
        let body = encode(self);
        let start = [body.len() as u64, checksum([DECIDED], &body).into()];
        [start.map(u64::to_le_bytes).as_flattened(), &body].concat()
    }

    pub async fn read(region: &Region) -> Result<Option<Plan>, Fault> {
        let (start, body) =
            (region.words(region.ledgers.start, 2).await?, region.ledgers.start + 16);
        let body = region.read(body, start[0].min(region.ledgers.end - body) as usize).await?;
        Ok(decode(&body).filter(|_| u64::from(checksum([DECIDED], &body)) == start[1]))
    }
}
