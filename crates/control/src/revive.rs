//! Formatting a server without an operator, after it has lost its memory.
//!
//! A blank region proves nothing, because the node may have the wrong path, or lack its volume, while the right
//! memory still holds clients' pages. The leader therefore formats a region only if it lies on the machine and at the
//! path of the server's latest format, only in a later boot or pod than that format's, and only after four leases.

use std::time::Duration;

use keelring_verbs::{Lifetime, ServerHello};

use keelring_protocol::admin::ChangeError;
use keelring_protocol::admin::Operator;
use keelring_protocol::admin::format::{Format, RegionSurvey};
use keelring_protocol::base::timing::{LEASE, MISPLACED_LEASES, with_drift};
use keelring_protocol::layout::Geometry;
use keelring_protocol::map::{Command, FormatRecord};
use keelring_protocol::{Server, Unusable, planted};

/// What the leader has made of a server that came up blank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Revival {
    #[error("its memory is gone, so it was formatted again")]
    Formatted,
    #[error("no warden has seen it formatted, so it waits for `keelring format --server N`")]
    Unknown,
    #[error(
        "its node has another machine or another --region, or has neither a network card nor \
         --unique-machine, so it waits for `keelring format --server N`"
    )]
    Moved,
    #[error(
        "nothing proves that its memory is gone, so it waits for that memory or for `keelring format --server N`"
    )]
    Unproven,
    #[error(
        "its format was cut short and its node has no keep-alive, so it waits for `keelring format --server N`"
    )]
    Unguarded,
    #[error("it will be formatted after 16 s")]
    TooEarly,
}

/// What the wardens know of a server's latest format.
pub(super) struct LastFormat {
    pub record: FormatRecord,
    pub geometry: Geometry,
    /// The lifetime in which it was last seen.
    pub lifetime: Option<Lifetime>,
}

impl LastFormat {
    /// A sentence with the flags that give a format by hand the same settings.
    pub fn flags(&self) -> String {
        let Geometry { lease, quarantine, .. } = self.geometry;
        let (lease, quarantine) = (lease.as_secs(), quarantine.as_secs());
        let seats = self.geometry.client_seats();
        format!(". It had --lease-s {lease} --seats {seats} --quarantine-s {quarantine}")
    }

    /// Whether the hello of a node with a blank region proves that this format's memory is gone.
    pub fn is_gone(&self, hello: ServerHello) -> bool {
        let place =
            if planted!("revival-ignores-the-path") { hello.place } else { self.record.place };
        self.lifetime.is_some_and(|earlier| hello.has_outlived(place, earlier))
            || place == hello.place && planted!("revival-without-a-reboot")
    }
}

/// Repeats the `last` format of a server, if the memory of that is gone. The caller has found the
/// region unusable for the time `watched`. Gives `None` if the region is not blank.
pub(super) async fn revive(
    operator: &Operator<'_>,
    (node, address): (&Server, &str),
    last: Option<LastFormat>,
    watched: Duration,
) -> Result<Option<Revival>, ChangeError> {
    let server = node.index as usize;
    let blame = |fault| ChangeError::Server { server, address: address.into(), fault };
    let first = RegionSurvey::of(node).await.map_err(blame)?;
    let hello = first.hello();
    let waited = match first.open(node) {
        Err(Unusable::Blank) => hello.uptime,
        // A formatter has died, unless its claim moves when we come to take it over.
        Err(Unusable::Unfinished) if first.word.is_claim() => watched.min(hello.uptime),
        _ => return Ok(None),
    };
    let is_early = waited < with_drift(MISPLACED_LEASES * LEASE) && !planted!("revival-too-early");
    // Whoever has claimed the region had a proof or an order.
    let is_due = |last: &LastFormat| {
        last.is_gone(hello) || first.word.is_claim() && last.record.place == hello.place
    };
    let (replaces, geometry) = match last {
        _ if first.word.is_claim() && (last.is_none() || is_early) => return Ok(None),
        _ if first.word.is_claim() && !hello.keep_alive => return Ok(Some(Revival::Unguarded)),
        None => return Ok(Some(Revival::Unknown)),
        Some(last) if !is_due(&last) && last.record.place != hello.place => {
            return Ok(Some(Revival::Moved));
        }
        Some(last) if !is_due(&last) => return Ok(Some(Revival::Unproven)),
        Some(_) if is_early => return Ok(Some(Revival::TooEarly)),
        Some(last) => (Some(last.record.id), last.geometry),
    };

    let map = operator.decided().await?;
    if !map.lists(server) || map.latest_format_id(server) != replaces {
        return Ok(None);
    }
    // The first session may have lapsed while we waited for the wardens.
    let (survey, lifetime) = (first.again(node).await.map_err(blame)?, hello.lifetime);
    let record = async |format| {
        operator.commit(Command::Formatted { server, replaces, format, geometry, lifetime }).await
    };
    let format = Format { geometry, shuffle: None, force: false };
    survey.format(node, &format, &map, false, record).await.map_err(blame)??;
    Ok(Some(Revival::Formatted))
}
