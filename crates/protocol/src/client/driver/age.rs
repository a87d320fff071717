//! A server whose memory has gone back in time is refused before it answers anybody.
//!
//! A machine that is restored with its RAM looks as if it had paused, so the evidence must be
//! elsewhere. After each commit, a client copies its seat's sequence number to two other servers, the
//! *witnesses*. That copy is an *age mark*. A new session reads the marks first and the sequence numbers
//! second. Those numbers only rise, so a mark that is ahead proves a rollback.
//!
//! A mark that is lost, late, torn or overwritten can only hide a rollback. Marks are also
//! [asked for](crate::client::witnesses) in a running session. A new session waits until each other
//! server has answered, or a new attempt to reach it has failed. One silent server must not stop the
//! others, so a timer can end the wait for it once the rest have answered.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::{pending, ready};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select, try_join, try_join_all, try_maybe_done};
use keelring_verbs::{Bytes, SILENCE_MAX, Silence, WorkList};

use crate::base::notify::Notify;
use crate::base::timing::{LEASE, PROBE_AFTER, SILENT_AFTER, TICK};
use crate::client::parcels::Role;
use crate::client::servers::KnownPool;
use crate::client::witnesses::{WITNESSES, compare, is_of, others};
use crate::layout::{AgeMark, Layout};
use crate::{Connection, Fault, Instant, Server};

/// To notice that a session has ended, and to open another, takes no more round trips than this.
const ROUND_TRIPS_TO_RECONNECT: u32 = 6;

/// Hands a mark to the sessions with its witnesses. A server that is passed over for want of a session
/// gets the mark when it has one.
fn record(pool: &KnownPool, mark: AgeMark) {
    pool.servers[mark.server].own_mark.set(Some(mark));
    // It could replace the only evidence of a restore, and we may be gone before our check ends.
    if pool.session(mark.server).is_some_and(|conn| !conn.is_age_checked.get()) {
        return pool.servers[mark.server].held_mark.set(Some(mark));
    }
    let mut lacking = WITNESSES;
    for other in others(mark.server).filter(|&other| pool.has(other)) {
        let witness = &pool.servers[other];
        witness.unsent_marks.borrow_mut().insert(mark.server, mark);
        witness.marks_added.notify();
        lacking -= usize::from(witness.session.borrow().is_some());
        if lacking == 0 {
            return;
        }
    }
}

/// Writes the other servers' marks to this one, and answers their questions, until the session fails.
/// With only one list in flight, a busy server's marks cannot hold up the renewals on a slow link.
async fn deliver(conn: &Connection, pool: &KnownPool) -> Result<Infallible, Fault> {
    let witness = &pool.servers[conn.server];
    loop {
        let marks = witness.unsent_marks.borrow().clone();
        let questions = Vec::from_iter(witness.questions.take().iter().filter_map(Weak::upgrade));
        witness.is_overdue.set(false);
        if marks.is_empty() && questions.is_empty() {
            witness.marks_added.notified().await;
            continue;
        }
        // We must not wipe out the evidence of what we have missed, so we first read the marks that ours replace.
        let place = |mark: &AgeMark| Layout::age_mark(mark.server, mark.seat);
        let mut work = WorkList::labelled("age.mark");
        let reads = marks.values().map(|mark| (mark, work.read(place(mark), AgeMark::LEN)));
        let reads = Vec::from_iter(reads);
        let rows = Vec::from_iter(questions.iter().map(|it| read_row(&mut work, it.server)));
        work.fence();
        for mark in marks.values() {
            work.write(place(mark), &mark.encode());
        }
        let replies = conn.post(work).await?;
        for (ours, read) in reads {
            let bytes = replies.bytes(read).try_into().expect("the READ has the length of a mark");
            let theirs = AgeMark::decode(bytes, ours.server, ours.format_id);
            if let Some(theirs) = theirs.filter(|theirs| theirs.seat != ours.seat) {
                pool.servers[ours.server].displaced.borrow_mut().insert(conn.server, theirs);
            }
        }
        for (question, row) in questions.iter().zip(rows) {
            let marks = decode_row(replies.bytes(row), question.server, question.format_id);
            question.answer(conn.server, marks);
        }
        witness.unsent_marks.borrow_mut().retain(|server, mark| marks.get(server) != Some(mark));
    }
}

/// The marks that a witness has of this server's format, unless its session fails.
async fn read_marks(conn: &Connection, witness: &Connection) -> Option<Vec<AgeMark>> {
    let mut work = WorkList::labelled("age.ask");
    let row = read_row(&mut work, conn.server);
    let replies = witness.post(work).await.ok()?;
    let marks = decode_row(replies.bytes(row), conn.server, conn.layout.format_id);
    Some(marks.filter(|mark| is_of(conn, mark)).collect())
}

fn read_row(work: &mut WorkList, server: usize) -> Bytes {
    work.read(Layout::age_mark(server, 0), AgeMark::PLACES * AgeMark::LEN)
}

fn decode_row(row: &[u8], server: usize, format_id: u64) -> impl Iterator<Item = AgeMark> {
    row.as_chunks().0.iter().filter_map(move |at| AgeMark::decode(*at, server, format_id))
}

/// Who has answered in one check.
#[derive(Default)]
struct Heard {
    count: Cell<usize>,
    /// Once one of the witnesses has, since when we have had our session with that one.
    witness: Cell<Option<Instant>>,
}

/// A client's check of one session's server.
pub(super) struct AgeCheck<'a> {
    conn: &'a Connection,
    pool: &'a KnownPool,
    passed: Notify,
    has_passed: Cell<bool>,
}

impl<'a> AgeCheck<'a> {
    /// Also has the session's commits marked from now on.
    pub fn new(conn: &'a Connection, pool: &'a Rc<KnownPool>) -> Self {
        let known = Rc::downgrade(pool);
        let on_mark = move |mark| known.upgrade().iter().for_each(|pool| record(pool, mark));
        conn.on_mark.get_or_init(|| Box::new(on_mark));
        AgeCheck { conn, pool, passed: Notify::default(), has_passed: Cell::new(false) }
    }

    /// Waits until the session may be used.
    pub async fn passed(&self) -> Result<(), Fault> {
        while !self.conn.is_age_checked.get() {
            self.passed.notified().await;
        }
        Ok(())
    }

    /// Lets the session be used, unless a server that answers knows of a later state. Gives the servers
    /// that are silent. The first questions run beside `learning`, which may add servers.
    pub async fn admit(
        &self,
        learning: impl Future<Output = Result<(), Fault>>,
    ) -> Result<Vec<usize>, Fault> {
        let (conn, mut learning) = (self.conn, pin!(try_maybe_done(learning)));
        loop {
            // Marks that were read before a lapse say nothing of the time that it may have lost.
            let lapses = conn.lapses.get();
            let has_lapsed = || conn.lapses.get() != lapses;
            let in_use = pin!(async {
                while !has_lapsed() {
                    conn.sleep(SILENT_AFTER).await;
                    conn.read_counters().await?;
                }
                Ok(Vec::new())
            });
            let checking = pin!(self.check(learning.as_mut()));
            let silent = select(checking, in_use).await.factor_first().0?;
            if !has_lapsed() {
                conn.is_age_checked.set(true);
                let held = self.pool.servers[conn.server].held_mark.take();
                held.filter(|it| is_of(conn, it)).into_iter().for_each(|it| record(self.pool, it));
                conn.age_checked.notify();
                self.has_passed.set(true);
                self.passed.notify();
                return Ok(silent);
            }
        }
    }

    async fn check(
        &self,
        learning: impl Future<Output = Result<(), Fault>>,
    ) -> Result<Vec<usize>, Fault> {
        let (known, heard) = (self.peers(), Heard::default());
        let ask = async |other| (other, self.ask_unless_silent(other, &heard).await);
        let early = join_all(known.iter().copied().map(ask)).map(Ok);
        let ((), mut answers) = try_join(learning, early).await?;
        let added = self.peers().into_iter().filter(|other| !known.contains(other));
        answers.extend(join_all(added.map(ask)).await);
        let (mut silent, mut marks) = (Vec::new(), Vec::new());
        for (other, answer) in answers {
            silent.extend(answer.is_none().then_some(other));
            marks.extend(answer.into_iter().flatten());
        }
        self.compare(&marks).await.map(|()| silent)
    }

    /// Compares the server with these marks, and with those that ours had replaced before these were read.
    async fn compare(&self, marks: &[AgeMark]) -> Result<(), Fault> {
        compare(self.conn, marks).await?;
        let displaced = &self.pool.servers[self.conn.server].displaced;
        let seen = displaced.borrow().clone();
        let marks = Vec::from_iter(seen.values().copied().filter(|mark| is_of(self.conn, mark)));
        compare(self.conn, &marks).await?;
        displaced.borrow_mut().retain(|witness, mark| seen.get(witness) != Some(mark));
        Ok(())
    }

    /// Delivers marks, and hears each of the `silent` servers when it answers at last. Without those,
    /// this begins with [`admit`](Self::admit).
    pub async fn run(&self, silent: Option<Vec<usize>>) -> Result<Infallible, Fault> {
        let hear = async |other| {
            let marks = self.ask(other, None).await;
            self.compare(&marks.unwrap_or_default()).await
        };
        let checking = async {
            let mut unheard = match silent {
                Some(silent) => silent,
                None => self.admit(ready(Ok(()))).await?,
            };
            loop {
                until_next_lapse(self.conn, unheard.into_iter().map(hear)).await?;
                let is_in_use = self.conn.is_age_checked.get();
                unheard = if is_in_use { self.peers() } else { self.admit(ready(Ok(()))).await? };
            }
        };
        try_join(deliver(self.conn, self.pool), checking).await.map(|(_, never)| never)
    }

    /// The other servers that this client drives.
    fn peers(&self) -> Vec<usize> {
        let is_driven = |&at: &usize| self.pool.has(at) && !self.pool.servers[at].is_declined.get();
        others(self.conn.server).filter(is_driven).collect()
    }

    /// Reads another server's marks, unless it is silent.
    async fn ask_unless_silent(&self, other: usize, heard: &Heard) -> Option<Vec<AgeMark>> {
        // An attempt that failed earlier says nothing, since our own network may have just come back.
        // A first attempt counts if it has hardly begun, or `connect` would wait twice for a silent server.
        let is_first = self.pool.servers[other].round_trip.get().is_none();
        let lead = if is_first { SILENT_AFTER.as_nanos() as u64 } else { 0 };
        let since = Instant(self.conn.now().0.saturating_sub(lead));
        let counted = Cell::default();
        let asking = pin!(self.ask(other, Some((since, &counted))));
        let spare = pin!(self.spare(other, heard, &counted));
        let Either::Left((Some(marks), _)) = select(asking, spare).await else { return None };
        heard.count.update(|count| count + 1);
        if self.peers().into_iter().take(WITNESSES).any(|witness| witness == other) {
            heard.witness.update(|first| first.or(self.pool.session(other).map(|it| it.opened_at)));
        }
        Some(marks)
    }

    /// Ends when we can do without a server that has not answered. Either it has left the pool, or a witness
    /// has answered, and this server is overdue and is the last one or is known to have fallen silent.
    /// Keeps in `counted` for how long we have waited, less our own pauses.
    async fn spare(&self, other: usize, heard: &Heard, counted: &Cell<Duration>) {
        let (conn, record) = (self.conn, &self.pool.servers[other]);
        let (asked_at, mut silence) = (conn.now(), Silence::new(conn.now(), 2 * PROBE_AFTER));
        // If our session is new, the others may be between two attempts. After a lapse, work is waiting.
        let mut patience = if self.has_passed.get() { PROBE_AFTER } else { SILENT_AFTER };
        let mut has_hurried = false;
        loop {
            conn.sleep(PROBE_AFTER / 3).await;
            let peers = self.peers();
            if !peers.contains(&other) || !record.is_driven.get() {
                return;
            }
            let (session, waited) = (self.pool.session(other), silence.look(conn.now()));
            counted.set(waited);
            // A server that we are not even dialling is not silent.
            if record.is_pausing.get() && !std::mem::replace(&mut has_hurried, true) {
                record.wanted.notify();
                patience = patience.max(waited + PROBE_AFTER);
            }
            let is_back = session.as_ref().is_some_and(|it| it.opened_at > asked_at);
            let Some(network_works_since) = heard.witness.get().filter(|_| !is_back) else {
                continue;
            };
            let distance = session.map(|it| it.round_trips.get().shortest());
            let distance = distance.or(record.round_trip.get()).unwrap_or(SILENCE_MAX);
            let needed = ROUND_TRIPS_TO_RECONNECT * distance;
            let has_fallen_silent = record.failed_at.get() > Some(network_works_since);
            let is_last = heard.count.get() + 1 >= peers.len();
            if (is_last || has_fallen_silent) && waited >= patience + needed {
                return;
            }
        }
    }

    /// Reads another server's marks. With `since`, this ends when an attempt that began so late has failed.
    async fn ask(
        &self,
        other: usize,
        question: Option<(Instant, &Cell<Duration>)>,
    ) -> Option<Vec<AgeMark>> {
        let (since, counted) = question.unzip();
        let waited = || counted.map_or(Duration::ZERO, Cell::get);
        let record = &self.pool.servers[other];
        loop {
            match self.pool.session(other) {
                Some(witness) => {
                    // A session can outlast a long silence of its server.
                    let asked_after = waited();
                    let silence = pin!(async {
                        while waited() < asked_after + 2 * SILENCE_MAX {
                            if counted.is_none() {
                                pending::<()>().await;
                            }
                            self.conn.sleep(SILENT_AFTER).await;
                        }
                    });
                    match select(pin!(read_marks(self.conn, &witness)), silence).await {
                        Either::Left((None, _)) if waited() < 2 * SILENCE_MAX => {}
                        Either::Left((marks, _)) => return marks,
                        Either::Right(_) => return None,
                    }
                }
                None if since.is_some() && record.failed_at.get() >= since => return None,
                // An attempt can last for many seconds. This one has failed in a silence that followed the question.
                // Our own pauses do not count, since they prolong an attempt that was lost before it.
                None if record.failed_at.get().is_some() && waited() >= 2 * SILENCE_MAX => {
                    return None;
                }
                None => {}
            }
            record.attempted[self.conn.server].notified().await;
        }
    }
}

/// Runs checks until the session comes out of a lapse. A session that carried nothing between a
/// snapshot and its restore can survive that, so the checks must then begin again.
async fn until_next_lapse(
    conn: &Connection,
    checks: impl Iterator<Item = impl Future<Output = Result<(), Fault>>>,
) -> Result<(), Fault> {
    let checks = pin!(async {
        try_join_all(checks).await?;
        pending().await
    });
    select(checks, conn.lapsed.notified().map(Ok)).await.factor_first().0
}

/// A warden's check, which runs until the session fails. Its reclaims raise the sequence numbers of dead
/// clients, and so would wipe the evidence out before any client came.
pub(super) async fn check_as_warden(
    conn: &Connection,
    role: Role<'_>,
) -> Result<Infallible, Fault> {
    let hear = async |other| {
        let mut pause = SILENT_AFTER;
        loop {
            if let Some(witness) = role.reach(other).await {
                let marks = read_marks(conn, &witness).await;
                role.release(&witness);
                if let Some(marks) = marks {
                    return compare(conn, &marks).await;
                }
            }
            conn.runtime.sleep_until(conn.runtime.next_tick(conn.now() + pause, TICK)).await;
            pause = (2 * pause).min(LEASE / 2);
        }
    };
    let checking = async {
        loop {
            let others = others(conn.server).filter(|&at| role.knows(at));
            until_next_lapse(conn, others.map(hear)).await?;
        }
    };
    let marking = async {
        loop {
            while conn.kept_mark.get().is_none() {
                conn.mark_kept.notified().await;
            }
            let is_delivered = deliver_kept(conn, role).await;
            conn.sleep(if is_delivered { TICK } else { LEASE / 2 }).await;
        }
    };
    try_join(checking, marking).await.map(|(never, _): (_, Infallible)| never)
}

/// Tells the other servers of the parcels that [`end_group`](crate::client::parcels::end_group) has freed in
/// this session, so that a restore cannot bring those back unnoticed. `dial` makes the way to another server.
pub async fn tell_witnesses(conn: &Connection, dial: impl Fn(usize) -> Option<Server>) {
    deliver_kept(conn, Role::Warden(&dial)).await;
}

/// Writes the session's kept mark to the first witnesses that answer. It stays kept if all of them fail.
async fn deliver_kept(conn: &Connection, role: Role<'_>) -> bool {
    let Some(mark) = conn.kept_mark.take() else { return true };
    let (mut asked, mut told) = (0, 0);
    for other in others(conn.server).filter(|&at| role.knows(at)) {
        asked += 1;
        if let Some(witness) = role.reach(other).await {
            let mut work = WorkList::labelled("age.mark");
            work.write(Layout::age_mark(mark.server, mark.seat), &mark.encode());
            told += usize::from(witness.post(work).await.is_ok());
            role.release(&witness);
        }
        if told == WITNESSES {
            break;
        }
    }
    let has_failed = told == 0 && asked > 0;
    conn.kept_mark.update(|newer| newer.or(has_failed.then_some(mark)));
    !has_failed
}
