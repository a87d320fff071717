//! What an upgrade notes in a region, so that a later run can go on after the old state is gone.

use std::collections::BTreeMap;

use keelring_protocol::layout::Layout;
use keelring_verbs::{InDoubt, Session};
use serde::{Deserialize, Serialize};

use crate::old::bytes::{checksum, decode, encode};
use crate::old::description::Description;
use crate::old::header::Header;
use crate::old::log_3::groups::Found;
use crate::old::region::read;
use crate::old::table::Slot;
use crate::old::types::Geometry;

/// The address of a word that leads to the plan, once every server has one. That word counts the asks for a newer
/// board, and any value is safe there. So it can stay until the region is published, and afterwards.
pub(crate) const DECISION: u64 = 2816;
const _: () = assert!(DECISION == Layout::BOARD_ASKS);

/// That word has this tag above the plan's address.
const DECIDED: u64 = 0x13_d3c1 << 40;

/// All that one server needs to be rebuilt. It lies where both layouts have ledgers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Plan {
    /// The new header overwrites this one.
    pub header: Header,
    /// The old geometry, with the new lease and extensions.
    pub geometry: Geometry,
    /// The words of the table and its extensions, each with the number of slots in a row that have it.
    pub table: Vec<(Slot, u32)>,
    pub extent: u64,
    pub shares: Vec<Found>,
    /// The new first words of some parts, by address.
    pub marks: BTreeMap<u64, u64>,
    /// The pool, unless the wardens have it already.
    pub pool: Option<Description>,
}

impl Plan {
    pub fn pack(table: &[Slot]) -> Vec<(Slot, u32)> {
        table.chunk_by(PartialEq::eq).map(|run| (run[0], run.len() as u32)).collect()
    }

    pub fn table(&self) -> Vec<Slot> {
        self.table
            .iter()
            .flat_map(|&(word, count)| std::iter::repeat_n(word, count as usize))
            .collect()
    }

    /// A length, a checksum and the fields.
    pub fn encode(&self) -> Vec<u8> {
        let body = encode(self);
        let start = [body.len() as u64, checksum([DECIDED], &body).into()];
        [start.map(u64::to_le_bytes).as_flattened(), &body].concat()
    }

    /// The word at [`DECISION`] for a plan at this address.
    pub fn decision(address: u64) -> u64 {
        DECIDED | address
    }

    /// The address of the plan that a claimed region has decided on.
    pub async fn decided(session: &dyn Session) -> Result<Option<u64>, InDoubt> {
        let address = words::<1>(session, DECISION).await?[0] ^ DECIDED;
        Ok(Some(address).filter(|&it| it.saturating_add(16) < session.server_hello().region_len))
    }

    pub async fn read(session: &dyn Session, address: u64) -> Result<Option<Plan>, InDoubt> {
        let ([len, sum], body) = (words(session, address).await?, address + 16);
        if len > (session.server_hello().region_len - body).min(u32::MAX.into()) {
            return Ok(None);
        }
        let body = read(session, body, len as usize).await?;
        Ok((u64::from(checksum([DECIDED], &body)) == sum).then(|| decode(&body)).flatten())
    }
}

async fn words<const N: usize>(session: &dyn Session, address: u64) -> Result<[u64; N], InDoubt> {
    let bytes = read(session, address, 8 * N).await?;
    Ok(std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at])))
}

/// A plan whose table has yet to be packed.
pub(crate) struct Draft {
    pub plan: Plan,
    pub table: Vec<Slot>,
}
