//! A pool of an earlier format, as `keelring upgrade` hands it to wardens whose log has never had a pool.

#![expect(missing_docs, reason = "`State` documents the fields")]

use std::collections::BTreeMap;

use keelring_protocol::council::{REQUEST_LEN_MAX, Unanswered, Wardens, decode, encode};
use keelring_protocol::layout::{Geometry, checksum};
use keelring_protocol::map::{ImportPiece, ImportReply, Map, Request};
use serde::{Deserialize, Serialize};

use super::groups::ImportedGroups;

/// All that the wardens must know of the pool. The upgrade has made the servers agree with it.
#[derive(Serialize, Deserialize)]
pub struct Import {
    pub map: Map,
    pub geometries: BTreeMap<usize, Geometry>,
    pub groups: ImportedGroups,
}

impl Import {
    /// Hands the pool to the leader, and gives its refusal if there is one.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer. They then have all of the pool, or nothing.
    pub async fn send(&self, wardens: &dyn Wardens) -> Result<Result<(), String>, Unanswered> {
        let all = encode(self);
        let (whole, mut offset) = ((all.len() as u64, checksum([], &all)), 0);
        loop {
            let bytes =
                all.iter().skip(offset as usize).take(REQUEST_LEN_MAX / 2).copied().collect();
            let reply = wardens
                .call(&encode(&Request::Import(ImportPiece { whole, offset, bytes })))
                .await?;
            match decode::<ImportReply>(&reply).unwrap_or_else(|| Err(OTHER_RELEASE.into())) {
                Ok(Some(wanted)) => offset = wanted,
                outcome => return Ok(outcome.map(drop)),
            }
        }
    }
}

pub const OTHER_RELEASE: &str = "the wardens are of another release than this command";
