//! A keep time that has not reached every entry of its group.
//!
//! Whoever gives an entry a longer time marks that entry as **ahead**, with the same CAS. The mark goes
//! only when every entry has the time. So a later join that finds the time can rely on it, whoever has
//! died and whichever server that join misses. The watchers of a marked entry pass the time on. If they
//! come too late, the mark tells a joiner that the other entry was lost, and not closed.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;

use super::directory::{look_up, read_records};
use super::entries::{Entry, read_names, still_in, update};
use super::removals::{drop_retired, is_current};
use super::survey::{Fate, Found, Survey, on_each};
use super::watcher::Role;
use crate::base::timing::PAUSE;
use crate::layout::{GroupRecord, GroupState, GroupWord};
use crate::{Connection, Fault, Instant, SERVERS_MAX, settings};

/// Follows a member's renewal, for `time`, of a marked group's live entries. The marks spread to all of those
/// if another entry may lack the time, or has run out. Otherwise they go, once the entries `are_linked`.
/// A crash leaves the marks to the watchers. An error names a server whose session has failed.
pub(super) async fn update_marks(
    (survey, record): (&Survey, &GroupRecord),
    (entries, time): (&[&Found], Duration),
    are_linked: bool,
) -> Result<(), usize> {
    let is_behind = record.tokens().any(|at| match survey.fate(at) {
        Fate::Lost => is_current(&survey.answered, at),
        fate => fate == Fate::Unknown,
    });
    let to = |word: GroupWord| if is_behind { word.marked(true) } else { word.unmarked(time) };
    let entries = if is_behind || are_linked { entries } else { &[] };
    on_each(entries, async |conn, at| change(conn, at.entry, to).await).await.map(drop)
}

/// Passes the time of some marked entries on to the other entries of their groups. Each entry comes with
/// the instant at which its watcher expects it to run out. A mark goes only when all the other entries
/// have the time, so a crash leaves the work to the next watcher.
pub(super) async fn pass_time_on(
    conn: &Connection,
    role: Role<'_>,
    seen: Vec<(Entry, Instant)>,
) -> Result<(), Fault> {
    let entries = Vec::from_iter(seen.iter().map(|(entry, _)| *entry));
    let mut marked = read_records(conn, &entries).await?;
    marked.retain(|at| at.entry.word.is_ahead);
    let others = (0..SERVERS_MAX).filter(|&server| server != conn.server);
    let peers = join_all(others.map(|server| role.reach(server))).await;
    let peers: Vec<_> = peers.into_iter().flatten().collect();
    let steps = async {
        let settings = settings::load(conn).await?.settings;
        let entries: Vec<_> = marked.iter().map(|at| at.entry).collect();
        for (at, name) in marked.iter().zip(read_names(conn, &entries).await?) {
            let Some(name) = name else { continue };
            let found = peers.iter().map(|peer| find(peer, &name, &at.record));
            let found: Vec<_> = join_all(found).await.into_iter().flatten().collect();
            let mut missing = at.record;
            found.iter().for_each(|other| missing.absorb(&other.namesake.record));
            missing.0[conn.server].take_if(|token| *token == conn.layout.token(at.entry.id()));
            for other in &found {
                missing.0[other.conn.server].take_if(|token| *token == other.token());
            }
            drop_retired(&settings, &peers, &mut missing);
            let read_at = conn.now();
            let fresh = still_in(conn, GroupState::Live, &[at.entry.id()]).await?.pop();
            let Some(Entry { number, word: ours, .. }) = fresh else { continue };
            // A word lags behind its watcher's count, and we may stall. Time that has gone by is not
            // passed on, or each passing would put the group's end off.
            let is_same = |it: &Entry| (it.number, it.word.heartbeat) == (number, ours.heartbeat);
            let ends_at = seen.iter().find(|(it, _)| is_same(it)).map(|(_, ends_at)| *ends_at);
            let time = || ends_at.unwrap_or(read_at + ours.time_left()) - conn.now();
            // While an entry is missing, the mark stays and these steps are repeated. They then spare
            // an entry that has only been aged sooner, or two entries would renew each other for ever.
            let slack =
                if missing.is_empty() { Duration::ZERO } else { conn.layout.geometry.lease };
            let raised = |word: GroupWord| match word.time_left() + slack < time() {
                true => word.becoming(GroupState::Live, time()).marked(true),
                false => word,
            };
            let raises = found.iter().map(|it| change(&it.conn, it.namesake.entry, raised));
            if join_all(raises).await.iter().all(|it| *it == Ok(true)) && missing.is_empty() {
                // After a stall, a mark may be that of a later join.
                let stall = || conn.now() - (read_at + PAUSE);
                let unmarked =
                    |word: GroupWord| word.unmarked(ours.time_left().saturating_sub(stall()));
                join_all(found.iter().map(|it| change(&it.conn, it.namesake.entry, unmarked)))
                    .await;
                change(conn, at.entry, unmarked).await?;
            }
        }
        Ok(())
    };
    let outcome = steps.await;
    peers.iter().for_each(|peer| role.release(peer));
    outcome
}

/// A group's live entry on another server, if that server answers.
async fn find(conn: &Rc<Connection>, name: &str, record: &GroupRecord) -> Option<Found> {
    let live = look_up(conn, name).await.ok()?.namesakes.into_iter().filter(|at| at.is_live());
    live.map(|namesake| Found { conn: conn.clone(), namesake }).find(|at| at.belongs_to(record))
}

/// Changes an entry's word, and says whether the entry was still live.
async fn change(
    conn: &Connection,
    entry: Entry,
    to: impl Fn(GroupWord) -> GroupWord,
) -> Result<bool, Fault> {
    Ok(!update(conn, "group.renew", (&[entry.id()], GroupState::Live), to).await?.is_empty())
}
