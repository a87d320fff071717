//! An entry that has missed a join, and so has less time left than its group.
//!
//! A join that misses an entry marks the other entries as **ahead** before it returns. The watchers of a
//! marked entry pass its time on, and then take the mark away. They may come too late for a server that
//! has been away. So that server's own watchers look at a group's other entries before they end one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use futures_util::{TryStreamExt, stream};

use super::directory::{Namesake, look_up, read_records};
use super::entries::{Entry, read_entries, read_names, still_in, update};
use super::removals::is_removed;
use super::survey::Found;
use super::watcher::Role;
use crate::base::timing::{PAUSE, RENEWAL, SCAN_PERIOD, VALIDITY_WINDOW, with_drift};
use crate::client::parcels::KEEP_MAX;
use crate::connection::CasOp;
use crate::layout::{
    CaughtUpWord, Deadline, GROUP_SERVERS, GroupRecord, GroupState, GroupWord, RECORD_LEN,
};
use crate::map::Map;
use crate::{Connection, Fault, Instant, map};

/// The most marked entries whose time one watcher passes on at once.
const PASSES_MAX: usize = 64;

/// About what the READs of one record and its entry's word take on the wire.
const RECORD_COST: usize = RECORD_LEN + 80;

/// For how long a watcher waits for the other servers. It begins to look so long before an entry's end.
pub(super) const LOOK_TIME: Duration = PAUSE;

/// A watcher's count is this far behind the clocks in ordinary running.
const UNCOUNTED_MAX: Duration = SCAN_PERIOD.saturating_mul(2);

/// A join can still miss a server for this long after its return, since clients must connect again.
/// That takes four round trips, of up to half a second each.
const RETURN_TIME: Duration = Duration::from_secs(2);

/// A watcher writes its count into a word so often, so a word can show this much more time than is left.
const LAG_MAX: Duration = PAUSE.saturating_add(RENEWAL);

/// Renews an entry for at least `time`, marks it, and makes sure that it has a date. Says whether it was still live.
pub(super) async fn mark(conn: &Connection, entry: Entry, time: Duration) -> Result<bool, Fault> {
    let marked =
        |word: GroupWord| word.becoming(GroupState::Live, time.max(word.time_left())).marked(true);
    let due = conn.session.server_hello().started_at + uptime_min(conn) + time;
    let was_live = change(conn, entry, marked).await?;
    // Our date can lose to that of an earlier heartbeat, which may have had less time.
    let is_dated = |at: &Namesake| at.date().is_some_and(|it| it.uptime >= due);
    while !date_renewals(conn, &[entry]).await?
        && !read_records(conn, &[entry]).await?.iter().all(is_dated)
    {}
    Ok(was_live)
}

/// Records by when some marked entries run out, after our renewal, and says whether every CAS has won.
/// Otherwise a watcher that comes late could not tell how much of their time has gone by. A crash leaves
/// that watcher to go by the date before, as if the crash had come just ahead of the renewal.
/// Heartbeats come round, so a date that is too early for our renewal is that of an old mark.
pub(super) async fn date_renewals(conn: &Connection, entries: &[Entry]) -> Result<bool, Fault> {
    date_marks(conn, entries, UNCOUNTED_MAX).await
}

/// The same for entries that have no date, or one that is earlier than their word by more than `slack`.
async fn date_marks(conn: &Connection, entries: &[Entry], slack: Duration) -> Result<bool, Fault> {
    let Some(dialled_at) = conn.dialled_at.get() else { return Ok(true) };
    let mut marked = read_records(conn, entries).await?;
    let hello = conn.session.server_hello();
    let uptime_max = hello.started_at + hello.uptime + with_drift(conn.now() - dialled_at);
    marked.retain(|at| {
        let word = at.entry.word;
        let earliest = (uptime_max + word.time_left()).saturating_sub(slack);
        word.is_ahead && at.deadline(word.heartbeat).is_none_or(|it| it < earliest)
    });
    let dates = marked.iter().filter_map(|Namesake { entry, words, .. }| {
        let (heartbeat, uptime) = (entry.word.heartbeat, uptime_max + entry.word.time_left());
        let address = conn.layout.group_token(entry.number, GROUP_SERVERS + 1);
        let to = Deadline { heartbeat, uptime }.word(entry.id())?;
        Some(CasOp { step: "group.link", address, from: words[GROUP_SERVERS + 1], to })
    });
    let dates = Vec::from_iter(dates);
    Ok(conn.cas_all(&dates).await? == dates.len())
}

/// A marked entry, as its watcher has seen it.
pub(super) struct SeenMark {
    pub entry: Entry,
    /// When it runs out by the watcher's count, which stands still while the server is away.
    pub ends_at: Instant,
    /// By when its last renewal runs out on the watcher's clock.
    pub deadline: Instant,
    /// Whether that renewal may be much older than the watcher's first sight of it.
    pub is_seen_late: bool,
}

/// Passes the time of some marked entries on to the other entries of their groups. A mark goes only when
/// all the other entries have the time, so a crash leaves the work to the next watcher.
pub(super) async fn pass_time_on(
    conn: &Connection,
    role: Role<'_>,
    seen: Vec<SeenMark>,
) -> Result<(), Fault> {
    let entries = Vec::from_iter(seen.iter().map(|it| it.entry));
    let mut marked = read_records(conn, &entries).await?;
    marked.retain(|at| at.entry.word.is_ahead);
    let others = (0..GROUP_SERVERS).filter(|&server| server != conn.server);
    let peers = join_all(others.map(|server| role.reach(server))).await;
    let peers: Vec<_> = peers.into_iter().flatten().collect();
    let steps = async {
        let settings = map::load(conn).await?.map;
        let peers =
            Vec::from_iter(peers.iter().filter(|peer| settings.admit(peer).is_ok()).cloned());
        let entries: Vec<_> = marked.iter().map(|at| at.entry).collect();
        let named = marked.iter().zip(read_names(conn, &entries).await?);
        let named = named.filter_map(|(at, name)| Some(Ok((at, name?))));
        let pass = async |(at, name): (&Namesake, String)| {
            pass_one_on(conn, (role, &peers, &settings), (at, &name), &seen).await
        };
        stream::iter(named).try_for_each_concurrent(PASSES_MAX, pass).await
    };
    let outcome = steps.await;
    peers.iter().for_each(|peer| role.release(peer));
    outcome
}

async fn pass_one_on(
    conn: &Connection,
    (role, peers, settings): (Role<'_>, &[Rc<Connection>], &Map),
    (at, name): (&Namesake, &str),
    seen: &[SeenMark],
) -> Result<(), Fault> {
    let lookups = join_all(peers.iter().map(|peer| find(peer, name, &at.record))).await;
    let (mut record, found) = (at.record, Vec::from_iter(lookups.iter().flatten().flatten()));
    found.iter().for_each(|other| record.absorb(&other.namesake.record));
    // A lost entry may have been the only one to name another, so every server of the pool must answer.
    let missing = Vec::from_iter((0..GROUP_SERVERS).filter(|&server| {
        let has_answered =
            peers.iter().zip(&lookups).any(|(peer, it)| peer.server == server && it.is_ok());
        let is_done = server == conn.server || has_answered || is_removed(settings, server);
        !is_done && (record.0[server].is_some() || settings.lists(server) || role.knows(server))
    }));
    let read_at = conn.now();
    let fresh = still_in(conn, GroupState::Live, &[at.entry.id()]).await?.pop();
    let Some(Entry { number, word: ours, .. }) = fresh else { return Ok(()) };
    // A word lags behind its watcher's count, and we may stall. Time that has gone by is not
    // passed on, or each passing would put the group's end off.
    let is_same = |it: &Entry| (it.number, it.word.heartbeat) == (number, ours.heartbeat);
    let seen = seen.iter().find(|it| is_same(&it.entry));
    let ends_at = seen.map(|it| it.ends_at);
    let counted = || ends_at.unwrap_or(read_at + ours.time_left()) - conn.now();
    // Clocks also show the time that nobody has counted, and that is not passed on either. But a member may
    // have spent it waiting for both servers. So the mark stays, and the other entries then end only when
    // their own servers have answered for a whole keep time.
    let machine_uptime = conn.session.server_hello().started_at + uptime_min(conn);
    // A join dates its mark before it returns, and no date is earlier than the one before. So an old
    // heartbeat without a date is a renewal that was cut short, and only the last date is owed to anybody.
    let is_cut_short = seen.is_some_and(|it| it.is_seen_late)
        && Deadline::fits(with_drift(machine_uptime + KEEP_MAX + PAUSE));
    let last_date = is_cut_short.then(|| at.date().map_or(Duration::ZERO, |it| it.uptime));
    let dated = at.deadline(ours.heartbeat).or(last_date);
    let dated = dated.map(|it| it.saturating_sub(machine_uptime));
    let by_clocks = dated.into_iter().chain(seen.map(|it| it.deadline - conn.now())).min();
    let uncounted = counted().saturating_sub(by_clocks.unwrap_or(Duration::MAX));
    let is_last = missing.is_empty() && uncounted <= UNCOUNTED_MAX;
    let uncounted = if is_last { Duration::ZERO } else { uncounted };
    let time = || counted().saturating_sub(uncounted);
    // While the mark stays, these steps are repeated. They then spare
    // an entry that has only been aged sooner, or two entries would renew each other for ever.
    // That cannot go on for long in an entry's last moments, so it gets the rest of its time then.
    let slack = |word: GroupWord| match is_last || word.time_left() <= LAG_MAX + RENEWAL {
        true => Duration::ZERO,
        false => conn.layout.geometry.lease,
    };
    // Before the mark goes, an entry that may be behind although its word is not gets a new heartbeat.
    // A join dates its mark before it returns, and gives two scans more than the keep time.
    // Within those two scans nothing is owed, and a new heartbeat would make a spent mark pass for a new one.
    let is_last_look = is_last && at.deadline(ours.heartbeat).is_some() && time() > 2 * RENEWAL;
    let may_lag =
        |word: GroupWord| is_last_look && word.time_left() + 2 * RENEWAL < time() + LAG_MAX;
    let raised = |word: GroupWord| match word.time_left() + slack(word) < time() {
        true => word.becoming(GroupState::Live, time()).marked(true),
        false if may_lag(word) => word.becoming(GroupState::Live, word.time_left()),
        false => word,
    };
    let given = time();
    let raises = found.iter().map(|it| change(&it.conn, it.namesake.entry, raised));
    if join_all(raises).await.iter().all(|it| *it == Ok(true)) && is_last {
        // After a stall, a mark may be that of a later join.
        let stall = || conn.now() - (read_at + PAUSE);
        // So may any mark that has more time than we have passed on, which is less than our word shows.
        let unmarked = |word: GroupWord| word.unmarked(given.saturating_sub(stall()));
        join_all(found.iter().map(|it| change(&it.conn, it.namesake.entry, unmarked))).await;
        let own = |word: GroupWord| match word.heartbeat == ours.heartbeat {
            true => word.unmarked(ours.time_left().saturating_sub(stall())),
            false => unmarked(word),
        };
        change(conn, at.entry, own).await?;
    }
    // A new heartbeat has no date, and a mark with more time than ours stays even after the last passing.
    // A heartbeat that our lookup has found may be of any age, so a date from us could put the group's end off.
    let date = async |it: &&Found| {
        let Entry { word: before, .. } = it.namesake.entry;
        let mut now = still_in(&it.conn, GroupState::Live, &[it.namesake.entry.id()]).await?;
        now.retain(|at| at.word.heartbeat != before.heartbeat);
        date_marks(&it.conn, &now, Duration::MAX).await
    };
    join_all(found.iter().map(date)).await;
    Ok(())
}

/// The least that a node's uptime can be now.
fn uptime_min(conn: &Connection) -> Duration {
    conn.session.server_hello().uptime + (conn.now() - conn.opened_at) / 101 * 100
}

/// For how long a server is known to have let members in, under its present format. A pause counts too.
fn service_min(conn: &Connection) -> Duration {
    let word = conn.standing.caught_up.get().filter(|_| conn.has_caught_up()).map(CaughtUpWord);
    word.map_or(Duration::ZERO, |word| uptime_min(conn).saturating_sub(word.uptime()))
}

/// What a watcher may end in this session.
pub(super) struct Cleared {
    /// The entries, each with the heartbeat for which that holds.
    pub entries: RefCell<BTreeSet<(u16, u16)>>,
    /// Since when the watcher has seen that its server lets members in.
    since: Cell<Instant>,
    /// Whether the watcher has seen an outage before `since`.
    saw_outage: Cell<bool>,
    scanned_at: Cell<Instant>,
}

impl Cleared {
    pub fn new(now: Instant, saw_outage: bool) -> Cleared {
        Cleared {
            entries: RefCell::default(),
            since: now.into(),
            saw_outage: saw_outage.into(),
            scanned_at: now.into(),
        }
    }

    /// Hears of a scan. A pause of the server can end a joiner's session and not ours, so we start over after
    /// any gap in which that may have happened. That includes our own pauses, which the server may have shared.
    pub fn scanned(&self, conn: &Connection, can_join: bool) {
        let now = conn.now();
        let (gap, silence) =
            (now - self.scanned_at.replace(now), conn.groups.longest_silence.take());
        // A long scan of a narrow link has many replies, which show that the server was there.
        let gap = if conn.link.allowance.get().is_narrow() { gap.min(silence) } else { gap };
        if !can_join || gap > VALIDITY_WINDOW + conn.round_trips.get().shortest() {
            self.entries.borrow_mut().clear();
            self.since.set(now);
            self.saw_outage.set(true);
        }
    }
}

/// Clears those of some entries, whose time is nearly up, that cannot be behind their groups.
///
/// An entry is cleared if its server has answered us for its keep time, and members have had time to return
/// before that. A join that missed it while the server was away has then had all its time.
/// Otherwise every other server must answer, and have no marked entry of the group.
/// Nor may a mark that still matters have been lost with a server's memory.
pub(super) async fn clear_for_ending(
    conn: &Connection,
    role: Role<'_>,
    entries: Vec<Entry>,
    cleared: &Cleared,
) -> Result<(), Fault> {
    // What we have read before an outage says nothing of the joins during it.
    let since = cleared.since.get();
    let clear = |at: &Namesake| {
        if cleared.since.get() == since {
            cleared.entries.borrow_mut().insert((at.entry.number, at.entry.word.heartbeat));
        }
    };
    let others = |at: &Namesake| at.record.tokens().filter(|(server, _)| *server != conn.server);
    let keep_time = |at: &Namesake| at.facts().keep.max(conn.layout.geometry.lease);
    let is_safe = |at: &mut Namesake| {
        let keep = keep_time(at);
        conn.now() >= cleared.since.get() + RETURN_TIME + with_drift(keep)
            || others(at).next().is_none()
    };
    // A scan that waits behind many records on a narrow link passes for an outage, which undoes this work.
    let (mut doubtful, mut rest) = (Vec::new(), &entries[..]);
    while !rest.is_empty() {
        let link = conn.link.allowance.get();
        let bytes = if link.is_narrow() { link.bytes() / 4 } else { link.bytes() };
        let len = (bytes / RECORD_COST).min(rest.len());
        let mut some = read_records(conn, &rest[..len]).await?;
        some.extract_if(.., is_safe).for_each(|at| clear(&at));
        doubtful.extend(some);
        rest = &rest[len..];
    }
    if doubtful.is_empty() {
        return Ok(());
    }
    let settings = map::load(conn).await?.map;
    // A join may have marked only an entry that our record does not name, so every server is asked.
    let servers = (0..GROUP_SERVERS).filter(|&server| server != conn.server);
    let looks = servers.map(async |server| {
        if is_removed(&settings, server) {
            return Some((server, Peer::default()));
        }
        match select(pin!(read_marks(role, &settings, server)), pin!(conn.sleep(LOOK_TIME))).await {
            Either::Left((marks, _)) => Some((server, marks?)),
            Either::Right(_) => None,
        }
    });
    let (answered, peers): (Vec<_>, Vec<_>) = join_all(looks).await.into_iter().flatten().unzip();
    let marks = peers.iter().flat_map(|peer| &peer.marked).flat_map(GroupRecord::tokens);
    let marks = BTreeSet::from_iter(marks);
    // A mark that went with a server's memory is older than that server's format, and a join that missed
    // our server is older than its return. Our record need not name the entry that had the mark.
    let own_service = if cleared.saw_outage.get() { Duration::ZERO } else { service_min(conn) };
    let may_have_lost_a_mark = |at: &Namesake, server: usize, peer: &Peer| {
        let is_of = |id: &u64| at.record.0[server].is_some_and(|token| token.is_of_format(*id));
        let is_unnamed =
            at.record.0[server].is_none() || settings.retired_formats(server).iter().any(is_of);
        let loss_age_min = match peer.format_id {
            Some(id) if is_of(&id) => return false,
            Some(_) => peer.service,
            // Nothing tells for how long a server has been removed. If it may have had our entry, it is as
            // good as silent. Otherwise groups must go on ending, since all later ones look the same.
            None if !is_unnamed => Duration::ZERO,
            None if settings.is_latest_format_retired(server) => return false,
            None => Duration::MAX,
        };
        own_service.saturating_sub(RETURN_TIME).min(loss_age_min) < with_drift(keep_time(at))
    };
    // A group may have reached a silent server while ours was away.
    let is_silent = |server| server != conn.server && !answered.contains(&server);
    let mut pool =
        (0..GROUP_SERVERS).filter(|&server| settings.lists(server) || role.knows(server));
    let is_any_silent = pool.any(is_silent);
    let is_level = |at: &&Namesake| {
        !is_any_silent
            && others(at).all(|(server, _)| answered.contains(&server))
            && !at.record.tokens().any(|token| marks.contains(&token))
            && !answered.iter().zip(&peers).any(|(&it, peer)| may_have_lost_a_mark(at, it, peer))
    };
    doubtful.iter().filter(is_level).for_each(clear);
    Ok(())
}

/// What a look at another server has shown. One that was removed has no format.
#[derive(Default)]
struct Peer {
    format_id: Option<u64>,
    service: Duration,
    /// The records of its marked entries.
    marked: Vec<GroupRecord>,
}

/// Looks at another server, if that server answers from its own region.
async fn read_marks(role: Role<'_>, settings: &Map, server: usize) -> Option<Peer> {
    let peer = role.reach(server).await?;
    let marked = async {
        peer.read_counters().await?;
        let mut entries = read_entries(&peer).await?;
        entries.retain(|at| at.word.is_ahead);
        read_records(&peer, &entries).await
    };
    let marked = marked.await;
    role.release(&peer);
    let marked = marked.ok().filter(|_| settings.admit(&peer).is_ok())?;
    let marked = marked.iter().map(|at| at.record).collect();
    Some(Peer { format_id: Some(peer.layout.format_id), service: service_min(&peer), marked })
}

/// A group's live entry on another server.
async fn find(
    conn: &Rc<Connection>,
    name: &str,
    record: &GroupRecord,
) -> Result<Option<Found>, Fault> {
    let live = look_up(conn, name).await?.namesakes.into_iter().filter(|at| at.is_live());
    Ok(live.map(|namesake| Found { conn: conn.clone(), namesake }).find(|at| at.belongs_to(record)))
}

/// Changes an entry's word, and says whether the entry was still live.
async fn change(
    conn: &Connection,
    entry: Entry,
    to: impl Fn(GroupWord) -> GroupWord,
) -> Result<bool, Fault> {
    Ok(!update(conn, "group.renew", (&[entry.id()], GroupState::Live), to).await?.is_empty())
}
