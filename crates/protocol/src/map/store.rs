//! Reading and replacing the copy of the map on one server.
//!
//! A writer claims the spare buffer by a CAS on the settings word, fills that buffer, and makes it
//! current by a second CAS. Readers never wait, and never see half a change.

use std::cell::RefCell;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::codec::Index;
use super::room::PACKING;
use super::view::Map;
use crate::base::timing::LEASE;
use crate::layout::{Layout, SETTINGS_WORD, ServerState, SettingsWord};
use crate::{Connection, Fault, Unusable, planted};

/// How often a writer looks whether another writer's claim has ended.
const CLAIM_POLL: Duration = Duration::from_millis(20);

/// A reader's first READ has so many bytes. They hold any index, and all of a small pool's map.
const FIRST_READ: usize = 1024;

/// The map as one server has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The word that names the copy.
    pub word: SettingsWord,
    /// The copy, or if that is corrupt, an empty map.
    pub map: Map,
    /// Whether the copy fails its checksum. The next write to this server replaces it.
    pub is_corrupt: bool,
}

/// Reads the copy that was current when the connection last read its counters, or a later one.
///
/// # Errors
///
/// Fails if the session does.
pub async fn load(conn: &Connection) -> Result<Stored, Fault> {
    load_beside(conn, &Map::default()).await
}

/// The same, but fetches no section that is also one of `known`.
pub async fn load_beside(conn: &Connection, known: &Map) -> Result<Stored, Fault> {
    load_with(conn, &|_| Some(known.sections())).await
}

/// The same, but gives an empty map for a copy whose index shows that it has nothing new.
pub async fn load_news(conn: &Connection, known: &RefCell<Map>) -> Result<Stored, Fault> {
    let at_hand = |index: &Index| {
        let known = known.borrow();
        let is_old = index.history == known.history && index.revision <= known.revision();
        (!is_old).then(|| known.sections())
    };
    load_with(conn, &at_hand).await
}

/// Gives the sections that a reader has already, or `None` if it does not want this copy.
type AtHand<'a> = &'a dyn Fn(&Index) -> Option<Vec<Vec<u8>>>;

async fn load_with(conn: &Connection, at_hand: AtHand<'_>) -> Result<Stored, Fault> {
    let empty = || Map::of_history(conn.standing.history);
    loop {
        let word = conn.settings_word();
        if word.copy_len() == 0 {
            return Ok(Stored { word, map: empty(), is_corrupt: false });
        } else if let Some(map) = read_copy(conn, word, at_hand).await? {
            return Ok(Stored { word, map, is_corrupt: false });
        }
        // The buffer may have been reused for a later copy while we read it.
        conn.read_counters().await?;
        if conn.settings_word().current == word.current {
            return Ok(Stored { word, map: empty(), is_corrupt: true });
        }
    }
}

async fn read_copy(
    conn: &Connection,
    word: SettingsWord,
    at_hand: AtHand<'_>,
) -> Result<Option<Map>, Fault> {
    let (buffer, len) = (conn.layout.settings(word.current), word.copy_len());
    let mut work = WorkList::labelled("settings.read");
    let read = work.read(buffer, len.min(FIRST_READ));
    let replies = conn.post(work).await?;
    let start = replies.bytes(read);
    let index = Index::decode(start, context(&conn.layout, word.current));
    let index = index.filter(|(_, places)| places.iter().all(|place| place.end <= len));
    let Some((index, places)) = index else { return Ok(None) };
    let Some(own) = at_hand(&index) else { return Ok(Some(Map::of_history(index.history))) };

    let had = Vec::from_iter(places.iter().enumerate().map(|(at, place)| {
        let own = || own.get(at).map(Vec::as_slice).filter(|bytes| index.describes(at, bytes));
        start.get(place.clone()).or_else(own)
    }));
    let mut work = WorkList::labelled("settings.read");
    let lacking = places.iter().zip(&had).filter(|(_, had)| had.is_none());
    let reads =
        Vec::from_iter(lacking.map(|(at, _)| work.read(buffer + at.start as u64, at.len())));
    let rest = if reads.is_empty() { None } else { Some(conn.post(work).await?) };
    let mut fetched = reads.into_iter().filter_map(|read| Some(rest.as_ref()?.bytes(read)));
    let sections = had.into_iter().filter_map(|had| had.or_else(|| fetched.next()));
    Ok(Map::decode(&index, &Vec::from_iter(sections)))
}

/// Gives a server this map, unless the server has a later one. Returns what the server has then.
///
/// # Errors
///
/// Fails if the session does, if the region is not the server that the map has under this number, or if the wardens
/// have forgotten the server's copy.
pub async fn publish(conn: &Connection, map: &Map) -> Result<Stored, Fault> {
    publish_beside(conn, map, map).await
}

/// The same, but reads the whole copy, and so finds damage in any section.
pub async fn mend(conn: &Connection, map: &Map) -> Result<Stored, Fault> {
    publish_beside(conn, map, &Map::default()).await
}

async fn publish_beside(conn: &Connection, map: &Map, known: &Map) -> Result<Stored, Fault> {
    loop {
        conn.read_counters().await?;
        let stored = load_beside(conn, known).await?;
        if map.has_forgotten(&stored.map) && !planted!("forgotten-map-is-replaced") {
            return Err(Unusable::Forgotten.into());
        }
        let mut newest = map.clone();
        newest.advance(&stored.map);
        // A superseded region gets the map, which then turns away the clients that reach no other server.
        newest.admit_format(conn.server, conn.standing.history, &super::FormatRecord::of(conn))?;
        if newest == stored.map && !stored.is_corrupt {
            return Ok(stored);
        }
        // A removal closes the server before it is committed, and only an undrain opens it again.
        let state = match (stored.word.state(), newest.server_state(conn.server)) {
            (ServerState::Removed, ServerState::Draining)
                if !planted!("closed-server-reopened") =>
            {
                ServerState::Removed
            }
            (_, state) => state,
        };
        if let Some(word) = try_store(conn, stored.word, &newest, state).await? {
            return Ok(Stored { word, map: newest, is_corrupt: false });
        }
    }
}

/// Reads the current copy, and says whether the server is a witness. A witness lends pages and has
/// caught up. A majority of witnesses knows of every confirmed removal.
pub async fn load_testimony(conn: &Connection, known: &Map) -> Result<(Stored, bool), Fault> {
    // A server gets its map before it is stamped, so we look at the stamp first.
    let had_caught_up = conn.has_caught_up() || planted!("any-server-vouches");
    conn.read_counters().await?;
    let stored = load_beside(conn, known).await?;
    let is_witness = had_caught_up && stored.word.state() == ServerState::Active;
    let is_witness = is_witness && !stored.is_corrupt;
    Ok((stored, is_witness))
}

/// Gives a node the map, and records that this run of the node has caught up, so that it may give
/// out seats. `map` must have every confirmed change from before the node started.
pub async fn stamp(conn: &Connection, map: &Map) -> Result<(), Fault> {
    // A crash after this leaves a node that the leader or the next client stamps.
    if !planted!("stamp-without-the-map") {
        publish(conn, map).await?;
    }
    while !conn.has_caught_up() {
        let mut work = WorkList::labelled("settings.catch_up");
        let seen = conn.standing.caught_up.get().unwrap_or_default();
        work.cas(conn.layout.caught_up(), seen, conn.caught_up_now().0);
        conn.post_and_read_counters(work).await?;
    }
    Ok(())
}

/// Stores a copy and the server's state, if the settings word is still `seen`. Gives the new word then.
pub async fn try_store(
    conn: &Connection,
    seen: SettingsWord,
    map: &Map,
    state: ServerState,
) -> Result<Option<SettingsWord>, Fault> {
    // Another writer's claim stands for a lease. By then the keep-alive has ended that writer's
    // session, so its WRITE cannot land on a later copy.
    let claim_ends = conn.now() + LEASE;
    while seen.is_claimed() && conn.now() < claim_ends {
        conn.sleep(CLAIM_POLL).await;
        conn.read_counters().await?;
        if conn.settings_word() != seen {
            return Ok(None);
        }
    }

    // Publish 1. A crash from here on leaves a claim, which the next writer waits out.
    // A guess at the node's clock between our claim and our WRITE would let that WRITE outlast the claim.
    let _no_guess = (!planted!("guess-outlasts-a-claim")).then(|| conn.own.guesses.ban());
    let claim = seen.with_next_claim();
    let mut work = WorkList::labelled("settings.claim");
    // A server may have missed the rise of the level. An older release would take a packed copy for damaged, and replace it.
    let [required, _] = conn.standing.level_words.get();
    if Layout::decode_level(required) < PACKING && map.is_packed() {
        work.cas(conn.layout.required_level(), required, Layout::encode_level(PACKING));
    }
    let found = work.cas(SETTINGS_WORD, seen.word(), claim.word());
    if conn.post(work).await?.word(found) != seen.word() {
        return Ok(None);
    }

    // Publish 2. The CAS runs after the WRITE, so the word never names an unfinished copy.
    let (word, bytes) = copy(&conn.layout, claim.claimed, map, state);
    let mut work = WorkList::labelled("settings.commit");
    work.write(conn.layout.settings(word.current), &bytes);
    let found = work.cas(SETTINGS_WORD, claim.word(), word.word());
    Ok((conn.post(work).await?.word(found) == claim.word()).then_some(word))
}

/// The word and the copy with which a format starts a server. The copy may be empty.
pub fn initial(conn: &Connection, map: &Map) -> (SettingsWord, Vec<u8>) {
    match map.server_state(conn.server) {
        _ if *map == Map::default() => Default::default(),
        ServerState::Active => copy(&conn.layout, 1, map, ServerState::Active),
        // A server that is being added must not pass for one that a removal has closed.
        _ => copy(&conn.layout, 1, map, ServerState::Draining),
    }
}

fn copy(layout: &Layout, serial: u32, map: &Map, state: ServerState) -> (SettingsWord, Vec<u8>) {
    let mut bytes = map.encode(context(layout, serial));
    // No command makes so long a map. A forged one must not reach the memory behind the buffer.
    bytes.truncate(SettingsWord::BUFFER_LEN);
    (SettingsWord::new(state, bytes.len(), serial), bytes)
}

fn context(layout: &Layout, serial: u32) -> [u64; 2] {
    [layout.format_id, serial.into()]
}
