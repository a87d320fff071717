//! Reading the roots of one share, for a list.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::client::parcels::sessions::READS_MAX;
use crate::client::parcels::shares::read_place;
use crate::client::parcels::{ParcelError, ParcelRef};
use crate::connection::steps;
use crate::layout::{GroupId, GroupState, Link, Part, ShareWord, Slot, SlotState, Spot};
use crate::map::groups::Share;
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

/// A parcel that a group has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub struct ListedParcel {
    /// The key that it was sealed with.
    pub key: Vec<u8>,
    /// Its reference.
    pub reference: ParcelRef,
}

#[derive(Clone)]
pub(super) struct Root {
    pub parcel: ListedParcel,
    /// The number of its forwarding.
    pub born_on: u16,
    /// Its place, if it is a moved part.
    pub moved_part: Option<Link>,
}

impl Root {
    fn of(part: Part, here: Spot) -> Option<Root> {
        // Readers may have been told that a marked root's parcel is gone.
        if part.is_abandoned && (part.pair.is_some() || !planted!("gone-parcel-is-listed")) {
            return None;
        }
        Some(Root {
            born_on: part.head().name(here).forwarding,
            moved_part: part.birth.map(|_| here.link),
            parcel: ListedParcel {
                reference: ParcelRef::of_root(&part, here)?,
                key: part.key.unwrap_or_default(),
            },
        })
    }
}

/// The roots of one share.
#[derive(Default)]
pub(super) struct Roots {
    pub found: Vec<Root>,
    pub loss: Option<ParcelError>,
}

/// The parts that the earlier attempts of one list have read, by format and link. Each was so at some moment of the call.
/// A later attempt reads only the tables and the new parts, so it is short enough to pass between two rounds of moves.
#[derive(Default)]
pub(in crate::client::parcels) struct SeenParts(RefCell<BTreeMap<(u64, Link), Option<Root>>>);

/// Reads a share's word. If a flipped bit may hide that it is live, its server counts as silent until the leader has mended that.
async fn read_word(conn: &Connection, group: GroupId, share: Share) -> Result<ShareWord, Fault> {
    let word = read_place(conn, share.place).await?.word;
    match word.is_garbled_share_of(group) && !word.is(group, GroupState::Live) {
        true => Err(Fault::Unreachable("the word of the group's share is garbled".into())),
        false => Ok(word),
    }
}

/// The parcels whose roots are in a share, or `None` unless that was live throughout.
pub(super) async fn list_roots(
    conn: &Connection,
    group: GroupId,
    share: Share,
    seen: Option<&SeenParts>,
) -> Result<Option<Roots>, Fault> {
    let server = conn.server;
    let before = read_word(conn, group, share).await?;
    if !before.is(group, GroupState::Live) {
        return Ok(None);
    }
    let may_be_ours = |word: Slot| word.stamp.group() == share.place || word.is_garbled();
    let mut slots = conn.read_table_for(steps::PARCEL_READ, may_be_ours).await?;
    let (mut found, mut unreadable) = (Vec::new(), Vec::new());
    let has_garbled = slots.iter().any(|at| at.word.is_garbled() && at.word.may_be_in(share.place));
    // A freer's claim may yet be withdrawn.
    let is_claimed = |at: &SlotRef| {
        matches!(at.word.state, SlotState::Taking(_)) && !planted!("claimed-root-is-unlisted")
    };
    let is_sealed = |at: &SlotRef| at.word.state == SlotState::Full;
    slots.retain(|at| (is_sealed(at) || is_claimed(at)) && at.word.stamp.group() == share.place);
    let format_id = conn.layout.format_id;
    let link = |at: &SlotRef| Link { server: server as u16, slot: at.slot, stamp: at.word.stamp.0 };
    if let Some(SeenParts(seen)) = seen {
        let seen = seen.borrow();
        slots.retain(|at| {
            seen.get(&(format_id, link(at))).map(|root| found.extend(root.clone())).is_none()
        });
    }
    let _turn = if slots.len() > READS_MAX { Some(conn.groups.listers.take().await) } else { None };
    for slots in slots.chunks(READS_MAX) {
        for (at, part) in slots.iter().zip(conn.read_parts(steps::PARCEL_READ, slots).await?) {
            let Some(part) = part else {
                unreadable.extend(is_sealed(at).then_some(*at));
                continue;
            };
            let root = Root::of(part, Spot::new(format_id, link(at)));
            if let Some(SeenParts(seen)) = seen {
                seen.borrow_mut().insert((format_id, link(at)), root.clone());
            }
            found.extend(root);
        }
    }
    // A part that fails its checksum while its slot stays sealed is damaged, and may be a root.
    let again = conn.reread_slots(steps::PARCEL_READ, &unreadable).await?;
    let is_corrupt =
        has_garbled || again.iter().zip(&unreadable).any(|(now, before)| now == before);
    // Had the group ended meanwhile, these might be the parcels of the place's next group.
    let word = read_word(conn, group, share).await?;
    if word.is(group, GroupState::Live) && !word.is_of_one_life_with(before) {
        return Err(Fault::Unreachable("another group may have had the place meanwhile".into()));
    }
    let loss = word.is_damaged.then_some(ParcelError::PartlyLost { server });
    let loss = loss.or(is_corrupt.then_some(ParcelError::Corrupt { server }));
    Ok(word.is(group, GroupState::Live).then_some(Roots { found, loss }))
}
