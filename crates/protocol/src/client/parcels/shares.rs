//! Reading and changing the words of one server's shares.

use std::ops::Range;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use crate::connection::{CasOp, steps};
use crate::layout::{GroupId, Label, ShareWord};
use crate::{Connection, Fault};

/// A place, as it was read.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    #[doc(hidden)]
    pub number: u16,
    #[doc(hidden)]
    pub word: ShareWord,
    /// The count of its pages. Crashes can leave that too low, even below zero.
    pub count: i64,
}

impl Place {
    fn new(number: u16, [word, count]: [u64; 2]) -> Place {
        Place { number, word: ShareWord::from_word(word), count: count as i64 }
    }

    /// About how many pages its parts have.
    pub fn pages(&self) -> u64 {
        self.count.max(0) as u64
    }

    /// A CAS of its word, from the value that was read.
    pub fn change(&self, conn: &Connection, step: &'static str, to: ShareWord) -> CasOp {
        let address = conn.layout.group_word(self.number);
        CasOp { step, address, from: self.word.word(), to: to.word() }
    }
}

/// Reads every place that had been used when this call began.
pub async fn read_places(conn: &Connection) -> Result<Vec<Place>, Fault> {
    // Each READ also fetches the number of places in use. An empty range needs one for that alone.
    let known = conn.groups_used().max(1).min(conn.layout.groups);
    let mut places = read_range(conn, 0..known).await?;
    places.append(&mut read_range(conn, known..conn.groups_used().max(known)).await?);
    Ok(places)
}

async fn read_range(conn: &Connection, range: Range<u32>) -> Result<Vec<Place>, Fault> {
    let (first, count) = (range.start as u16, range.len() as u32);
    let words =
        conn.read_words(steps::GROUP_READ, conn.layout.group_word(first), 2 * count).await?;
    Ok((first..)
        .zip(words.as_chunks().0)
        .map(|(number, words)| Place::new(number, *words))
        .collect())
}

#[doc(hidden)]
pub async fn read_place(conn: &Connection, number: u16) -> Result<Place, Fault> {
    Ok(read_range(conn, number.into()..u32::from(number) + 1).await?[0])
}

/// Reads scattered places.
pub(super) async fn read_each(conn: &Connection, numbers: &[u16]) -> Result<Vec<Place>, Fault> {
    let mut places = Vec::new();
    for numbers in numbers.chunks(WORK_LIST_VERBS_MAX - 1) {
        let mut work = WorkList::labelled(steps::GROUP_READ);
        let reads =
            Vec::from_iter(numbers.iter().map(|&at| work.read(conn.layout.group_word(at), 16)));
        let replies = conn.post_and_read_counters(work).await?;
        for (&number, read) in numbers.iter().zip(reads) {
            places.push(Place::new(number, Vec::from_iter(replies.words(read)).as_chunks().0[0]));
        }
    }
    Ok(places)
}

/// Reads the label of each place. One that is missing or not whole is `None`.
pub async fn read_labels(conn: &Connection, places: &[Place]) -> Result<Vec<Option<Label>>, Fault> {
    let (layout, mut labels) = (&conn.layout, Vec::new());
    for places in places.chunks(WORK_LIST_VERBS_MAX - 1) {
        let mut work = WorkList::labelled(steps::GROUP_READ);
        let read = |at: &Place| {
            (u32::from(at.number) < layout.labelled)
                .then(|| work.read(layout.group_label(at.number), Label::LEN))
        };
        let reads: Vec<_> = places.iter().map(read).collect();
        let replies = conn.post_and_read_counters(work).await?;
        let label = |(at, read): (&Place, Option<_>)| {
            layout.decode_label(at.word.group, replies.bytes(read?))
        };
        labels.extend(places.iter().zip(reads).map(label));
    }
    Ok(labels)
}

/// Adds the WRITE of a label to a work list, if the place has room for one.
pub fn write_label(
    conn: &Connection,
    work: &mut WorkList,
    (group, place): (GroupId, u16),
    label: &Label,
) {
    if u32::from(place) < conn.layout.labelled {
        work.write(conn.layout.group_label(place), &conn.layout.encode_label(group, label));
    }
}
