//! A command believes a restored server no more than [a client](crate::client::driver::age) does.

use keelring_verbs::WorkList;

use crate::client::witnesses::compare;
use crate::layout::{AgeMark, Layout};
use crate::{Connection, Fault, Server};

/// The places in which one server keeps the age marks of the others, row by row.
#[derive(Clone, Default)]
pub(super) struct MarkRows(Vec<Vec<u8>>);

impl MarkRows {
    pub async fn read(witness: &Connection) -> Result<MarkRows, Fault> {
        let mut work = WorkList::labelled("age.ask");
        let read = |row| work.read(Layout::age_mark(row, 0), AgeMark::PLACES * AgeMark::LEN);
        let reads = Vec::from_iter((0..AgeMark::ROWS).map(read));
        let replies = witness.post(work).await?;
        Ok(MarkRows(reads.into_iter().map(|read| replies.bytes(read).to_vec()).collect()))
    }

    /// The marks of one format of one server.
    pub fn of(&self, server: usize, format_id: u64) -> impl Iterator<Item = AgeMark> {
        let row = self.0.get(server % AgeMark::ROWS);
        let places = row.into_iter().flat_map(|row| row.as_chunks().0);
        places.filter_map(move |at| AgeMark::decode(*at, server, format_id))
    }
}

/// Poisons a server that is behind one of its marks, which were read before this call.
pub(super) async fn check_age(node: &Server, mut marks: Vec<AgeMark>) -> Result<(), Fault> {
    let conn = node.open().await?;
    let Layout { format_id, geometry, .. } = conn.layout;
    marks.retain(|mark| mark.format_id == format_id && u32::from(mark.seat) < geometry.seats);
    compare(&conn, &marks).await
}
