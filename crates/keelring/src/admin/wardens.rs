//! Looks at a pool's wardens.

use std::collections::BTreeSet;

use keelring_protocol::council::pleas::PleadedSeat;
use keelring_protocol::council::{KeyReport, Report, decode, encode};
use keelring_protocol::map::{ImportPiece, ImportReply, Request};

use super::blocking::on_event_loop;
use crate::runtime::council::Wardens;
use crate::{ConnectError, Pool, Result};

/// The address of each warden that the pool lists, and what that warden says of itself.
pub fn wardens(pool: &Pool) -> Result<Vec<(String, Result<Report, ConnectError>)>> {
    pool.check()?;
    on_event_loop(async || Wardens::new(pool).reports().await)
}

/// The lists under which the wardens that answer decide. A change that is under way is not in those.
pub fn voters(pool: &Pool) -> Result<BTreeSet<BTreeSet<String>>> {
    pool.check()?;
    on_event_loop(async || Wardens::new(pool).voters().await)
}

/// A warden's address, and its keys if it answers and has level 14.
pub type WardenKeys = (String, Result<Option<KeyReport>, ConnectError>);

/// The keys of each warden that the pool lists.
pub fn warden_keys(pool: &Pool) -> Result<Vec<WardenKeys>> {
    pool.check()?;
    on_event_loop(async || Wardens::new(pool).keys().await)
}

/// The seats whose clients do not renew their leases, and keep them by pleading. Each warden names those that it knows of.
pub fn pleaded_seats(pool: &Pool) -> Result<Vec<PleadedSeat>> {
    pool.check()?;
    on_event_loop(async || Wardens::new(pool).pleaded_seats().await)
}

/// The addresses of the clients that connected to a warden without its newest key, or with one that it has retired since.
/// Those that run connect again within a second or two, with the keys that they have then.
pub fn stale_keys(pool: &Pool) -> Result<BTreeSet<std::net::IpAddr>> {
    pool.check()?;
    on_event_loop(async || Wardens::new(pool).stale_keys().await)
}

/// Why some warden would refuse a change with this pool file, if one would. That needs no leader.
#[doc(hidden)]
pub fn objection(pool: &Pool) -> Result<Option<String>> {
    pool.check()?;
    let check = encode(&Request::Import(ImportPiece::STRAY));
    let answers = on_event_loop(async || Wardens::new(pool).call_each(&check).await)?;
    Ok(answers.iter().find_map(|answer| decode::<ImportReply>(answer)?.err()))
}
