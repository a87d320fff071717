//! What a server's removal means to the groups whose records name that server.
//!
//! A server that was removed in good order had no parts, so no record needs its tokens. The settings
//! remember the last formats that were **retired** in this way, and members ignore the tokens of those
//! formats. Before the settings forget a format, an operator erases its tokens from every record.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::directory::{Namesake, Wanted, find_or_create, note, read_records};
use super::ending::closed;
use super::entries::{Entry, read_entries, read_names, update};
use super::member::Member;
use super::survey::{Fate, Found, Survey};
use super::tombstones::clear_away;
use crate::connection::CasOp;
use crate::layout::{Facts, GROUP_SERVERS, GroupRecord, GroupState, GroupWord, ServerState, Token};
use crate::map::{self, Map};
use crate::{Connection, Fault};

/// Drops the retired tokens from a record. `conns` are the servers that answer.
pub(super) fn drop_retired(settings: &Map, conns: &[Rc<Connection>], record: &mut GroupRecord) {
    for at @ (server, token) in record.tokens() {
        let is_retired = settings.retired_formats(server).iter().any(|id| token.is_of_format(*id));
        record.0[server].take_if(|_| is_retired && !is_current(conns, at));
    }
}

/// Whether a token is of the format that its server has now.
fn is_current(conns: &[Rc<Connection>], (server, token): (usize, Token)) -> bool {
    conns.iter().any(|conn| conn.server == server && token.is_of_format(conn.layout.format_id))
}

/// Whether a server has left the pool. One that we have not heard of may have just been added.
pub(super) fn is_removed(settings: &Map, server: usize) -> bool {
    settings.has_heard_of(server) && !settings.lists(server)
}

/// Whether the settings show that an entry went with its server's memory, or with a removal by force.
pub(super) fn is_given_up(settings: &Map, (server, token): (usize, Token)) -> bool {
    let is_replaced = settings.latest_format_id(server).is_some_and(|id| !token.is_of_format(id));
    (is_replaced || is_removed(settings, server))
        && !settings.retired_formats(server).iter().any(|id| token.is_of_format(*id))
}

/// Notes the removed servers in a survey, and drops the retired tokens from it and from the member.
pub(super) fn heed_removals(settings: &Map, survey: &mut Survey, member: &Member) {
    survey.removed = (0..GROUP_SERVERS).filter(|&server| is_removed(settings, server)).collect();
    let mut record = member.record.get();
    let (whole, found) = (record, survey.found.iter());
    let was_linked = Vec::from_iter(found.map(|at| at.namesake.record.is_linked_to(&whole)));
    for record in survey.found.iter_mut().map(|at| &mut at.namesake.record).chain([&mut record]) {
        drop_retired(settings, &survey.answered, record);
    }
    // A member that has missed a replacement may know its group by retired tokens alone. Those lead it to
    // the newer entries, so it keeps them while such an entry may be on a silent server.
    if record.is_empty() {
        let heirs = survey.found.iter().zip(was_linked).filter(|(_, was_linked)| *was_linked);
        heirs.for_each(|(at, _)| record.absorb(&at.identity()));
        survey.has_no_token = record.is_empty();
        if record.is_empty() && !survey.silent.is_empty() {
            return;
        }
    }
    // The member may have slept while a token was erased, and must not bring that token back. The
    // token is not needed to prove a loss, because the surviving records name some missing entry.
    let own = Vec::from_iter(survey.entries_of(&record).iter().map(|at| at.namesake.record));
    for at @ (server, token) in record.tokens() {
        let may_be_erased = settings.format_to_forget(server).is_some()
            && own.iter().any(|other| !other.is_empty())
            && own.iter().all(|other| other.0[server] != Some(token));
        record.0[server].take_if(|_| may_be_erased && !is_current(&survey.answered, at));
    }
    member.record.set(record);
}

/// Makes sure that a removal of this server will see what we have written there, and says whether it will.
/// A removal reads the entries, and then changes the settings word only if that is still the same. So we
/// store the settings again. A crash leaves a claim, which the next writer waits out.
pub(super) async fn outlast_removal(conn: &Connection) -> Result<bool, Fault> {
    conn.read_counters().await?;
    let first = conn.settings_word();
    loop {
        let word = conn.settings_word();
        if word.state() != ServerState::Draining || word.current != first.current {
            return Ok(word.state() != ServerState::Removed);
        }
        let stored = map::load(conn).await?;
        if stored.is_corrupt {
            return Ok(false);
        } else if stored.word == word {
            map::try_store(conn, word, &stored.map, word.state()).await?;
        }
        conn.read_counters().await?;
    }
}

/// Why a server's groups cannot do without it yet.
pub(crate) enum Obstacle {
    /// The session with this server has failed.
    Fault(usize, Fault),
    /// No other server has room for this group, whose last entry is leaving.
    NoRoom(String),
}

/// Before a server's tokens are retired, gives the entries on the `others` all that only `leaving` may know:
/// the losses that it proves, its tokens, its time, and a close. A crash leaves the server in the pool, and
/// all of that with it.
pub(crate) async fn keep_losses(
    settings: &Map,
    others: &[Rc<Connection>],
    leaving: &Rc<Connection>,
) -> Result<(), Obstacle> {
    let mut others = others.to_vec();
    loop {
        while !try_to_keep_losses(settings, &others, leaving).await? {}
        // Another removal may have counted on the leaving server, as we have counted on that one's. It
        // must start over, unless it has ended. Then we do.
        let mut staying = Vec::new();
        for conn in &others {
            let stays = outlast_removal(conn).await.map_err(failed_on(conn))?;
            staying.extend(stays.then(|| conn.clone()));
        }
        if staying.len() == others.len() {
            return Ok(());
        }
        others = staying;
    }
}

/// `false` means that an entry has ended meanwhile, so the leaving one may now be its group's last.
async fn try_to_keep_losses(
    settings: &Map,
    others: &[Rc<Connection>],
    leaving: &Rc<Connection>,
) -> Result<bool, Obstacle> {
    let others = &Vec::from_iter(others.iter().filter(|it| it.server < GROUP_SERVERS).cloned())[..];
    // An entry exists before a record names it, so the leaving server is read last.
    let conns = [others, std::slice::from_ref(leaving)].concat();
    let mut by_name = BTreeMap::<String, Vec<Found>>::new();
    for conn in &conns {
        for (name, mut at) in read_named(conn).await.map_err(failed_on(conn))? {
            drop_retired(settings, &conns, &mut at.namesake.record);
            // If the leaving server has a rival, the survey then finds that one.
            by_name.entry(name).or_default().insert(0, at);
        }
    }
    let mut is_done = true;
    for (name, found) in by_name {
        let mut survey = Survey { answered: conns.clone(), found, ..Survey::default() };
        for at in survey.found.clone() {
            let Found { conn, namesake } = &at;
            if !namesake.is_live() || namesake.record.is_empty() {
                continue;
            }
            survey.record = survey.complete(at.identity());
            if survey.is_closed(&at) {
                let id = [namesake.entry.id()];
                let close = update(conn, "group.end", (&id, GroupState::Live), closed);
                close.await.map_err(failed_on(conn))?;
                continue;
            }
            let mut record = survey.record;
            let is_lost =
                record.0.get_mut(leaving.server).and_then(Option::take).is_some_and(|token| {
                    token.is_of_format(leaving.layout.format_id)
                        && survey.fate((leaving.server, token)) == Fate::Lost
                });
            let is_lost = is_lost || survey.rival() == Some(leaving.server);
            let lost_on = is_lost.then_some(leaving.server);
            let facts = survey.facts().and(Facts { lost_on, ..Facts::default() });
            if conn.server == leaving.server {
                let linked = survey.open().filter(|it| it.belongs_to(&survey.record)).count();
                if linked == 1 {
                    is_done &= pass_on((&name, &at), facts, &survey, settings, |_| true).await?;
                } else if 2 * (linked.max(1) - 1) < others.len() {
                    // A majority without any entry could start a second group. The next round links the rest.
                    let is_unnamed = |server: usize| survey.record.0[server].is_none();
                    match pass_on((&name, &at), facts, &survey, settings, is_unnamed).await {
                        Err(Obstacle::NoRoom(_)) => {}
                        outcome => is_done &= outcome.map(|_| false)?,
                    }
                }
                for heir in survey.live().iter().filter(|it| it.conn.server != conn.server) {
                    is_done &= leave_time_to(heir, &at).await?;
                }
                continue;
            }
            let lacks = record.tokens().any(|(server, _)| namesake.record.0[server].is_none());
            if facts != namesake.facts() {
                note(conn, namesake.entry, facts).await.map_err(failed_on(conn))?;
            }
            if lacks {
                namesake.link(conn, &record).await.map_err(failed_on(conn))?;
            }
        }
    }
    Ok(is_done)
}

fn failed_on(conn: &Connection) -> impl Fn(Fault) -> Obstacle {
    |fault| Obstacle::Fault(conn.server, fault)
}

/// Gives an entry at least the time that a leaving entry of its group has, and says whether it was live.
/// The other entry may have missed a join or some renewals.
async fn leave_time_to(heir: &Found, leaving: &Found) -> Result<bool, Obstacle> {
    let word = leaving.namesake.entry.word;
    // A mark goes with its server, so all of its time is passed on, whatever its date says.
    let time = word.time_left();
    // A word lags behind its watcher's count. So an entry that has missed a join is renewed in any case.
    let raised = |heirs: GroupWord| match word.is_ahead || heirs.time_left() < time {
        true => heirs.becoming(GroupState::Live, time.max(heirs.time_left())),
        false => heirs,
    };
    if raised(heir.namesake.entry.word) == heir.namesake.entry.word {
        return Ok(true);
    }
    let id = [heir.namesake.entry.id()];
    let live = update(&heir.conn, "group.renew", (&id, GroupState::Live), raised).await;
    Ok(!live.map_err(failed_on(&heir.conn))?.is_empty())
}

/// Gives a group an entry in place of the leaving one, on the first server that has room and `may_inherit`.
/// Without its last entry the group would end under its members, and the job's next run would not hear of
/// a loss. Says whether the new entry was live in the end.
/// A crash leaves an entry with an empty record, which the next attempt links.
async fn pass_on(
    (name, last): (&str, &Found),
    facts: Facts,
    survey: &Survey,
    settings: &Map,
    may_inherit: impl Fn(usize) -> bool,
) -> Result<bool, Obstacle> {
    let (mut record, time) = (survey.record, last.namesake.entry.word.time_left());
    let heirs = survey.answered.iter().filter(|conn| may_inherit(conn.server));
    for conn in heirs.filter(|conn| conn.server != last.conn.server) {
        let will_do = |other: &Namesake| {
            !other.record.contradicts(&record) && !survey.is_meant_for_closed_group(conn, other)
        };
        let clear = async |tombstones: &[Entry]| {
            clear_away(conn, tombstones, (settings, &survey.answered)).await.is_ok()
        };
        let wanted = Wanted { name, time, label: record.label() };
        let found = find_or_create(conn, wanted, will_do, clear).await.map_err(failed_on(conn))?;
        let Some(namesake) = found else { continue };
        let new = Found { conn: conn.clone(), namesake };
        record.absorb(&new.identity());
        // As for a member, the older entry must name the new one first, and must be live after that.
        if last.namesake.link(&last.conn, &record).await.map_err(failed_on(&last.conn))? {
            note(conn, new.namesake.entry, facts).await.map_err(failed_on(conn))?;
            new.namesake.link(conn, &record).await.map_err(failed_on(conn))?;
        }
        return leave_time_to(&new, last).await;
    }
    Err(Obstacle::NoRoom(name.into()))
}

/// All of a server's live and ending entries and tombstones, with their names.
async fn read_named(conn: &Rc<Connection>) -> Result<Vec<(String, Found)>, Fault> {
    conn.read_counters().await?;
    let mut entries = read_entries(conn).await?;
    entries.retain(|entry| entry.word.may_have_parts() || entry.word.is_tombstone());
    let found = read_records(conn, &entries).await?;
    let names = read_names(conn, &Vec::from_iter(found.iter().map(|at| at.entry))).await?;
    let named = names.into_iter().zip(found);
    Ok(named
        .filter_map(|(name, namesake)| Some((name?, Found { conn: conn.clone(), namesake })))
        .collect())
}

/// Erases the tokens of another server's retired format from the records on one server. A CAS that
/// loses has met a newer token. A crash leaves tokens that members still know to ignore.
pub(crate) async fn erase_tokens(
    conn: &Connection,
    server: usize,
    format_id: u64,
) -> Result<(), Fault> {
    let mut entries = read_entries(conn).await?;
    entries.retain(|entry| entry.word.may_have_parts());
    let mut found = read_records(conn, &entries).await?;
    found.retain(|at| at.record.token(server).is_some_and(|token| token.is_of_format(format_id)));
    let erasures = found.iter().map(|at| {
        let address = conn.layout.group_token(at.entry.number, server);
        CasOp { step: "remove", address, from: at.words[server], to: 0 }
    });
    conn.cas_all(&Vec::from_iter(erasures)).await.map(drop)
}
