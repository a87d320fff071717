//! Step 1 of a seal: finding empty slots, by READs whose size does not grow with the table.
//!
//! A direct slot needs no page for its body, so those come first. A quarter of them are kept for sealers that
//! can get no such page. Other parts go to an extension. A session stays with its extension until that is full, then
//! looks into a few at random, and opens a new one only if those are full too.
//!
//! The slots that a search leaves over serve the next seals, until a claim on one of them loses.

use std::ops::Range;

use futures_util::future::try_join;
use keelring_verbs::WorkList;

use crate::connection::CasOp;
use crate::layout::{Extent, Layout, Part, Slot, SlotState};
use crate::ring::SlotRef;
use crate::{Connection, Fault, planted};

const STEP: &str = "seal.find";

/// How many direct slots a sealer reads at first, and by what factor that grows if none is empty.
const SLOTS_READ: u32 = 64;

/// Into how many extensions a sealer looks before it opens one, and before it calls them all full.
const EXTENSIONS_SAMPLED: u32 = 4;
const EXTENSIONS_SEARCHED: u32 = 256;

/// Which slots a sealer can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It expects to have a page for each body that needs one.
    Extensions,
    /// It has no such page.
    Direct,
}

/// Finds up to `count` empty slots. It finds none only if the table is full, or all but a few in a thousand extensions are.
pub(super) async fn find_empty_slots(
    conn: &Connection,
    count: usize,
    reach: Reach,
) -> Result<Vec<SlotRef>, Fault> {
    let mut left = conn.groups.vacancies.take();
    if let Some(rest) = left.len().checked_sub(count).filter(|_| reach == Reach::Extensions) {
        let empty = left.drain(rest..).map(|(slot, word)| SlotRef { slot, word }).collect();
        conn.groups.vacancies.replace(left);
        return Ok(empty);
    }
    let (mut empty, mut len) = (Vec::new(), 0);
    if reach == Reach::Extensions && conn.layout.geometry.extensions > 0 {
        empty = find_sparingly(conn).await?;
    }
    while empty.is_empty() && len < conn.layout.direct_slots().len() as u32 {
        len = len.max(1) * SLOTS_READ;
        (empty, _) = sample_direct(conn, len).await?;
    }
    if !empty.is_empty() {
        // Other sealers may have read the same slots. Start somewhere else than they do.
        let start = conn.pick(empty.len());
        empty.rotate_left(start);
        let left = empty.drain(count.min(empty.len())..).map(|at| (at.slot, at.word));
        // In a table of one run, every other sealer takes from these slots too.
        if conn.layout.direct_slots().len() > SLOTS_READ as usize {
            conn.groups.vacancies.replace(left.collect());
        }
    }
    Ok(empty)
}

/// Whether a table is seen to have fewer than `count` slots left. It is read only if it can hardly grow.
pub(super) async fn lacks_slots(conn: &Connection, count: usize) -> Result<bool, Fault> {
    let (layout, extensions) = (&conn.layout, conn.layout.geometry.extensions);
    let used = conn.read_extent(STEP).await?.used(layout);
    if layout.extended_slots(used..extensions).len() >= count {
        return Ok(false);
    }
    // The claimed slots may be our own.
    let parts = conn.read_table(STEP).await?.iter().filter(|at| !at.word.is_filling()).count();
    Ok(parts + count > layout.direct_slots().len() + layout.extended_slots(0..extensions).len())
}

/// The empty slots in some run of direct slots, and the length of that run.
async fn sample_direct(conn: &Connection, len: u32) -> Result<(Vec<SlotRef>, usize), Fault> {
    let table = conn.layout.direct_slots();
    let (slots, len) = (table.len() as u32, len.min(table.len() as u32));
    let first = table.start + (conn.pick(slots as usize) as u32 / len * len).min(slots - len);
    let mut empty = conn.read_slots(STEP, first..first + len).await?;
    empty.retain(|at| at.word.state == SlotState::Empty);
    Ok((empty, len as usize))
}

/// The same, but for the quarter that is kept.
async fn spare_direct(conn: &Connection, len: u32) -> Result<Vec<SlotRef>, Fault> {
    let (mut empty, len) = sample_direct(conn, len).await?;
    let kept = if planted!("no-direct-slot-is-kept") { 0 } else { len.div_ceil(4) };
    empty.truncate(empty.len().saturating_sub(kept));
    Ok(empty)
}

async fn find_sparingly(conn: &Connection) -> Result<Vec<SlotRef>, Fault> {
    let (layout, last) = (&conn.layout, conn.groups.extension.get());
    let (direct, extended) =
        try_join(spare_direct(conn, SLOTS_READ), look_into(conn, last)).await?;
    let mut empty = if direct.is_empty() { extended } else { direct };
    if empty.is_empty() {
        empty = spare_direct(conn, SLOTS_READ * SLOTS_READ).await?;
    }
    while empty.is_empty() {
        let extent = conn.read_extent(STEP).await?;
        let open = extent.open(layout);
        empty = look_into(conn, spread(conn, open, EXTENSIONS_SAMPLED)).await?;
        if empty.is_empty() && open == layout.geometry.extensions {
            return look_into(conn, spread(conn, open, EXTENSIONS_SEARCHED)).await;
        } else if empty.is_empty() && open_next(conn, extent).await? {
            empty = look_into(conn, [open]).await?;
        }
    }
    Ok(empty)
}

/// Up to `count` numbers below `end`, evenly spaced from a random start.
fn spread(conn: &Connection, end: u32, count: u32) -> impl Iterator<Item = u32> {
    let stride = end.div_ceil(count).max(1) as usize;
    (conn.pick(stride) as u32..end).step_by(stride)
}

/// Says whether the CAS won. A crash after it leaves an empty extension, which other sealers fill or a reader closes.
async fn open_next(conn: &Connection, extent: Extent) -> Result<bool, Fault> {
    let open = extent.open(&conn.layout) + 1;
    let (from, to) = (extent.0, extent.becoming(open, open.max(extent.used(&conn.layout))).0);
    Ok(conn.cas_all(&[CasOp { step: "extension.open", address: Layout::EXTENT, from, to }]).await?
        == 1)
}

/// The empty slots of the emptiest of some extensions, with which the session then stays.
async fn look_into(
    conn: &Connection,
    extensions: impl IntoIterator<Item = u32>,
) -> Result<Vec<SlotRef>, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled(STEP));
    let reads = Vec::from_iter(extensions.into_iter().map(|extension| {
        let slots = layout.extended_slots(extension..extension + 1);
        let host = work.read_word(layout.slot(layout.host(extension)));
        (extension, host, work.read(layout.slot(slots.start), Part::LEN), slots)
    }));
    if reads.is_empty() {
        return Ok(Vec::new());
    }
    let replies = conn.post(work).await?;
    let empty = |words, slots: Range<u32>| {
        let slots = slots.zip(replies.words(words).map(Slot::from_word));
        let empty = slots.filter(|(_, word)| word.state == SlotState::Empty);
        Vec::from_iter(empty.map(|(slot, word)| SlotRef { slot, word }))
    };
    let (marked, missing): (Vec<_>, Vec<_>) =
        reads.into_iter().partition(|(_, host, ..)| Layout::is_marked(replies.word(*host)));
    let found = marked
        .into_iter()
        .map(|(extension, _, words, slots)| (Some(extension), empty(words, slots)));
    let (extension, empty) = found.max_by_key(|(_, empty)| empty.len()).unwrap_or_default();
    if empty.is_empty() && !missing.is_empty() && !planted!("upgraded-table-never-grows") {
        let missing = missing.into_iter().map(|(extension, ..)| extension).collect();
        if let Some((extension, empty)) = Box::pin(add_extension(conn, missing)).await? {
            conn.groups.extension.set(Some(extension));
            return Ok(empty);
        }
    }
    conn.groups.extension.set(extension);
    Ok(empty)
}

/// Adds one of the extensions that an upgrade has left out, if the parts in its way have gone. Gives it and its slots.
///
/// Its words still have the bytes of such a part. Each is cleared by a CAS from those bytes, so a sealer that comes
/// late changes nothing. A crash before the mark leaves fewer words for the next sealer to clear.
async fn add_extension(
    conn: &Connection,
    missing: Vec<u32>,
) -> Result<Option<(u32, Vec<SlotRef>)>, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled(STEP));
    let hosts = Vec::from_iter(missing.into_iter().map(|extension| {
        let slots = [0, layout.geometry.extensions].map(|further| layout.host(extension) + further);
        (extension, slots.map(|slot| work.read_word(layout.slot(slot))))
    }));
    let replies = conn.post(work).await?;
    let is_empty = |word| Slot::from_word(word).state == SlotState::Empty;
    let mut hosts =
        hosts.into_iter().map(|(extension, reads)| (extension, reads.map(|it| replies.word(it))));
    let is_free = |words: [u64; 2]| {
        words.into_iter().all(is_empty) || planted!("extension-replaces-an-old-part")
    };
    let Some((extension, [host, _])) = hosts.find(|(_, words)| is_free(*words)) else {
        return Ok(None);
    };

    let (slots, mark) =
        (layout.extended_slots(extension..extension + 1), layout.slot(layout.host(extension)));
    let mut work = WorkList::labelled(STEP);
    let words = work.read(layout.slot(slots.start), Part::LEN);
    work.fence();
    let host_now = work.read_word(mark);
    let replies = conn.post(work).await?;
    // If another sealer has added the extension meanwhile, these are the words of its slots.
    let is_added = Layout::is_marked(replies.word(host_now));
    let (mut work, mut empty) = (WorkList::labelled("extension.open"), Vec::new());
    for (slot, old) in slots.zip(replies.words(words)) {
        let word = Slot::from_word(if is_empty(old) { old } else { 0 });
        if old != word.word() && !is_added {
            work.cas(layout.slot(slot), old, word.word());
        }
        empty.extend((!is_added || is_empty(old)).then_some(SlotRef { slot, word }));
    }
    work.fence();
    work.cas(mark, host, Layout::MARK);
    conn.post(work).await.map(|_| Some((extension, empty)))
}
