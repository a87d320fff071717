//! Formatting a server. Afterwards every page is free, and lies in the ring in a full batch.

use std::time::Duration;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use crate::connection::{CHUNK, read_header};
use crate::layout::{
    FORMAT_WORD, FORMAT_WORD_POISONED, Geometry, GroupWord, Header, LeaseWord, SETTINGS_WORD,
    SeatState, Slot, SlotState, Stamp,
};
use crate::parcels::read_entries;
use crate::settings::{self, Settings};
use crate::{Connection, Fault, Server, Unusable};

/// How to format a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    /// The server's geometry, which must pass [`Geometry::check`].
    pub geometry: Geometry,
    /// A seed with which to shuffle the ids, as long use would.
    pub shuffle: Option<u64>,
    /// Whether to destroy a pool that is in use, or something that is not this pool.
    pub force: bool,
}

/// Says whether [`format()`] would refuse, and changes nothing.
pub async fn check_format(server: &Server, format: &Format) -> Result<(), Fault> {
    prepare(server, format).await.map(drop)
}

/// Formats a server. If this is interrupted, the region is refused until it is formatted again.
pub async fn format(server: &Server, format: &Format) -> Result<(), Fault> {
    format_with_settings(server, format, &Settings::default()).await
}

/// Formats a server of a pool that has settings. The server has them before any client can use it.
///
/// # Errors
///
/// Fails if [`check_format`] would, or if the session does.
pub async fn format_with_settings(
    server: &Server,
    format: &Format,
    settings: &Settings,
) -> Result<(), Fault> {
    let (conn, header, grace) = prepare(server, format).await?;

    // From here until the last step the format word is zero, so every client refuses the region.
    let mut writer = Writer { conn: &conn, work: WorkList::new() };
    writer.write(FORMAT_WORD, &[0; 8]).await?;
    writer.flush().await?;
    if let Some(grace) = grace {
        // Within a lease, every client has either seen the zero or lost its session.
        let until = conn.now() + grace;
        while conn.now() < until {
            conn.sleep(crate::timing::TICK).await;
            writer.write(FORMAT_WORD, &[0; 8]).await?;
            writer.flush().await?;
        }
    }
    writer.write(0, &header.encode()).await?;
    writer.fill(format.shuffle).await?;
    let (word, copy) = settings::initial(&conn, settings);
    if !copy.is_empty() {
        writer.write(conn.layout.settings(word.current), &copy).await?;
    }
    writer.write(SETTINGS_WORD, &word.word().to_le_bytes()).await?;
    writer.write(FORMAT_WORD, &header.format_id.to_le_bytes()).await?;
    writer.flush().await
}

/// Opens a session and checks that the format is allowed. Also gives the new header, and the time
/// that the old format's clients may need to notice the new format.
async fn prepare(
    server: &Server,
    format: &Format,
) -> Result<(Connection, Header, Option<Duration>), Fault> {
    let session = server.fabric.connect().await?;
    let header = Header {
        pool: server.pool.clone(),
        server: server.index,
        format_id: 1 + server.runtime.random(FORMAT_WORD_POISONED - 1),
        geometry: format.geometry,
    };
    let conn = Connection::new(session, server.runtime.clone(), &header)?;
    let grace = match occupancy(server, &conn).await {
        Err(Fault::Unusable(_)) if format.force => Some(format.geometry.lease),
        Ok(Some((seats @ 1.., _))) if !format.force => return Err(Unusable::InUse(seats).into()),
        outcome => outcome?.map(|(_, old)| old.lease),
    };
    Ok((conn, header, grace))
}

/// How many seats of this pool are in use on the server, and under what geometry; `None` if no
/// client can be using it.
async fn occupancy(server: &Server, new: &Connection) -> Result<Option<(usize, Geometry)>, Fault> {
    let (header, format_word) = match read_header(&*new.session).await {
        Err(Fault::Unusable(Unusable::Blank)) => return Ok(None),
        outcome => outcome?,
    };
    // An interrupted format left no page to protect. But some clients may not have noticed that
    // format yet.
    if format_word == 0 {
        return Ok(Some((0, header.geometry)));
    }
    server.recognise(&header, format_word)?;
    let old = Connection::new(new.session.clone(), server.runtime.clone(), &header)?;
    let lease_words = old.read_lease_words("format").await?;
    let in_use = |lease_word: &&LeaseWord| {
        !matches!(lease_word.state, SeatState::Free | SeatState::Quarantined)
    };
    // A group keeps its parcels while no client runs, so each counts like a seat.
    let groups = read_entries(&old).await?.iter().filter(|at| at.word.may_have_parts()).count();
    let seats = lease_words.iter().filter(in_use).count() + groups;
    Ok((seats > 0).then_some((seats, header.geometry)))
}

/// Gathers WRITEs into work lists.
struct Writer<'a> {
    conn: &'a Connection,
    work: WorkList,
}

impl Writer<'_> {
    async fn fill(&mut self, shuffle: Option<u64>) -> Result<(), Fault> {
        let layout = self.conn.layout;
        let Geometry { pages, batch, lanes, seats, .. } = layout.geometry;
        let mut ids: Vec<u32> = Vec::with_capacity(pages as usize);
        let mut random = shuffle.map(fastrand::Rng::with_seed);
        for id in 0..pages {
            ids.push(id);
            if let Some(random) = &mut random {
                ids.swap(id as usize, random.usize(..=id as usize));
            }
            // A session that says nothing for seconds is ended by the keep-alive.
            if id % (1 << 19) == (1 << 19) - 1 {
                self.write(FORMAT_WORD, &[0; 8]).await?;
                self.flush().await?;
            }
        }

        let empty = Slot { state: SlotState::Empty, stamp: Stamp::of_lap(0).previous() };
        let mut slots = vec![empty.word(); layout.all_slots() as usize];
        let mut counters = vec![[0, 0]; lanes as usize];
        for (lane, ids) in (0..lanes).cycle().zip(ids.chunks(batch as usize)) {
            let [_, tail] = &mut counters[lane as usize];
            let (slot, stamp) = layout.locate(lane, *tail);
            *tail += 1;
            slots[slot as usize] = Slot { state: SlotState::Full, stamp }.word();
            self.write(layout.body(slot), &layout.encode_body(slot, stamp, ids)).await?;
        }
        self.write_words(layout.slot(0), &slots).await?;
        let (groups_used, caught_up) = (0, self.conn.session.server_hello().incarnation);
        let words = [counters.as_flattened(), &[groups_used, caught_up]].concat();
        self.write_words(layout.head(0), &words).await?;
        let groups = vec![[GroupWord::FORMATTED.word(), 0]; layout.groups as usize];
        self.write_words(layout.group_word(0), groups.as_flattened()).await?;
        self.write_words(layout.lease_word(0), &vec![LeaseWord::FORMATTED.word(); seats as usize])
            .await?;
        // Like every field that wraps, the sequence numbers start just short of that.
        self.write_words(layout.sequence(0), &vec![u64::MAX - 8; seats as usize]).await?;
        self.write_words(layout.owner(0), &vec![0; layout.segments as usize]).await
    }

    async fn write_words(&mut self, address: u64, words: &[u64]) -> Result<(), Fault> {
        for (address, words) in (address..).step_by(CHUNK).zip(words.chunks(CHUNK / 8)) {
            let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            self.write(address, &bytes).await?;
        }
        Ok(())
    }

    async fn write(&mut self, address: u64, bytes: &[u8]) -> Result<(), Fault> {
        let work = &self.work;
        if work.verbs().len() == WORK_LIST_VERBS_MAX || work.payload().len() + bytes.len() > CHUNK {
            self.flush().await?;
        }
        self.work.write(address, bytes);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Fault> {
        self.work.label("format");
        self.conn.post(std::mem::take(&mut self.work)).await.map(drop)
    }
}
