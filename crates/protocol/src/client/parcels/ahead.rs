//! A keep time that has not reached every entry of its group.
//!
//! A join that misses a server cannot know how much time the entry there has left. So the join marks
//! the entries that it does reach as **ahead**. Their watchers pass the time on when that server is
//! back. If they come too late, the mark tells a joiner that the entry was lost, and not closed.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;

use super::directory::{look_up, read_records};
use super::entries::{Entry, read_names, update};
use super::member::Member;
use super::removals::drop_retired;
use super::survey::{Fate, Found, Survey};
use super::watcher::Role;
use crate::layout::{GroupRecord, GroupState, GroupWord};
use crate::{Connection, Fault, SERVERS_MAX, settings};

/// Marks a group's live entries if a member that `vouches` for a long keep time has missed one. The time
/// that the others have left proves nothing, since whoever gave it may have died half-way. A marked
/// group that has lost an entry marks its new ones too. An error names a server whose session has failed.
///
/// The entries must have the member's time already, or a watcher could pass the old time on and take the
/// marks away. A crash before the marks leaves a time that nobody has been promised.
pub(super) async fn mark_ahead(
    member: &Member,
    (survey, record): (&Survey, &GroupRecord),
    entries: &[&Found],
    vouches: bool,
) -> Result<(), usize> {
    let has = |fate| record.tokens().any(|at| survey.fate(at) == fate);
    let is_long = entries.iter().any(|at| member.keeps_longer_than_a_lease(&at.conn));
    let is_marked = entries.iter().any(|at| at.namesake.entry.word.is_ahead);
    if !(vouches && is_long && has(Fate::Unknown) || is_marked && has(Fate::Lost)) {
        return Ok(());
    }
    let marks = entries.iter().map(async |Found { conn, namesake }| {
        change(conn, namesake.entry, |word| word.marked(true)).await.map_err(|_| conn.server)
    });
    join_all(marks).await.into_iter().try_for_each(|outcome| outcome.map(drop))
}

/// Passes the time of some marked entries on to the other entries of their groups. A mark goes only
/// when all of those have the time, so a crash leaves the work to the next watcher.
pub(super) async fn pass_time_on(
    conn: &Connection,
    role: Role<'_>,
    entries: Vec<Entry>,
) -> Result<(), Fault> {
    let mut marked = read_records(conn, &entries).await?;
    marked.retain(|at| at.entry.word.is_ahead);
    let others = (0..SERVERS_MAX).filter(|&server| server != conn.server);
    let peers = join_all(others.map(|server| role.reach(server))).await;
    let peers: Vec<_> = peers.into_iter().flatten().collect();
    let steps = async {
        let settings = settings::load(conn).await?.settings;
        let entries: Vec<_> = marked.iter().map(|at| at.entry).collect();
        for (at, name) in marked.iter().zip(read_names(conn, &entries).await?) {
            let (Some(name), time) = (name, at.entry.word.time_left()) else { continue };
            let found = peers.iter().map(|peer| find(peer, &name, &at.record));
            let found: Vec<_> = join_all(found).await.into_iter().flatten().collect();
            let mut missing = at.record;
            found.iter().for_each(|other| missing.absorb(&other.namesake.record));
            missing.0[conn.server].take_if(|token| *token == conn.layout.token(at.entry.id()));
            for other in &found {
                missing.0[other.conn.server].take_if(|token| *token == other.token());
            }
            drop_retired(&settings, &peers, &mut missing);
            // While an entry is missing, the mark stays and these steps are repeated. They then spare
            // an entry that has only been aged sooner, or two entries would renew each other for ever.
            let slack =
                if missing.is_empty() { Duration::ZERO } else { conn.layout.geometry.lease };
            let raised = |word: GroupWord| match word.time_left() + slack < time {
                true => word.becoming(GroupState::Live, time),
                false => word,
            };
            let raises = found.iter().map(|it| change(&it.conn, it.namesake.entry, raised));
            if join_all(raises).await.iter().all(|it| *it == Ok(true)) && missing.is_empty() {
                // An entry with still more time has met another join meanwhile, and keeps its mark.
                let unmarked =
                    |word: GroupWord| word.marked(word.is_ahead && word.time_left() > time);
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
