//! A server whose memory has gone back in time is refused before it answers anybody.
//!
//! A machine that is restored with its RAM looks as if it had paused, so the evidence must be
//! elsewhere. After each commit, a client copies its seat's sequence number to two other servers, the
//! *witnesses*. That copy is an *age mark*. A new session reads the marks first and the sequence numbers
//! second. Those numbers only rise, so a mark that is ahead proves a rollback.
//!
//! A mark that is lost, late, torn or overwritten can only hide a rollback. So no commit waits for its
//! mark, and a session waits only briefly for a server that may have some.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, select, try_join, try_join_all};
use keelring_verbs::WorkList;

use crate::base::notify::Notify;
use crate::base::timing::{LEASE, SILENT_AFTER, TICK};
use crate::client::parcels::Role;
use crate::client::servers::KnownPool;
use crate::layout::{AgeMark, Layout, SequenceWord};
use crate::{Connection, Fault, Instant, SERVERS_MAX, Server};

/// How many servers get each mark. One of them may be silent when the mark is needed.
const WITNESSES: usize = 2;

/// Opening a session with a witness and reading its marks takes fewer round trips than this.
const ROUND_TRIPS_TO_ASK: u32 = 6;

/// The most that a witness's distance adds to the wait for it. That witness may be silent, and a server's
/// pages are due within a second of its return.
const SLACK_MAX: Duration = Duration::from_millis(600);

/// The same for a witness with which we have no session, if we have one with another. That one has the marks
/// too, and finding that our own server is back may have taken a quarter of the second.
const SPARE_SLACK_MAX: Duration = Duration::from_millis(450);

/// The numbers of the other servers, beginning with the next.
fn others(server: usize) -> impl Iterator<Item = usize> {
    (1..SERVERS_MAX).map(move |step| (server + step) % SERVERS_MAX)
}

/// Hands a mark to the sessions with its witnesses. A server that is passed over for want of a session
/// gets the mark when it has one.
fn record(pool: &KnownPool, mark: AgeMark) {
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

/// Writes the other servers' marks to this one, until the session fails. With only one list in flight,
/// a busy server's marks cannot hold up the renewals on a slow link.
async fn deliver(conn: &Connection, pool: &KnownPool) -> Result<Infallible, Fault> {
    let witness = &pool.servers[conn.server];
    loop {
        let marks = witness.unsent_marks.borrow().clone();
        if marks.is_empty() {
            witness.marks_added.notified().await;
            continue;
        }
        let mut work = WorkList::labelled("age.mark");
        for mark in marks.values() {
            work.write(Layout::age_mark(mark.server, mark.seat), &mark.encode());
        }
        conn.post(work).await?;
        witness.unsent_marks.borrow_mut().retain(|server, mark| marks.get(server) != Some(mark));
    }
}

/// The marks that a witness has of this server's format, unless its session fails.
async fn read_marks(conn: &Connection, witness: &Connection) -> Option<Vec<AgeMark>> {
    let mut work = WorkList::labelled("age.ask");
    let read = work.read(Layout::age_mark(conn.server, 0), AgeMark::PLACES * AgeMark::LEN);
    let replies = witness.post(work).await.ok()?;
    let places = replies.bytes(read).as_chunks().0.iter();
    let marks = places.filter_map(|at| AgeMark::decode(*at, conn.server, conn.layout.format_id));
    Some(marks.filter(|mark| u32::from(mark.seat) < conn.layout.geometry.seats).collect())
}

/// Poisons the server if it is behind one of these marks, which were read before this call.
pub(crate) async fn compare(conn: &Connection, marks: &[AgeMark]) -> Result<(), Fault> {
    if marks.is_empty() {
        return Ok(());
    }
    let mut work = WorkList::labelled("age.compare");
    let reads = marks.iter().map(|mark| work.read_word(conn.layout.sequence(mark.seat)));
    let reads: Vec<_> = reads.collect();
    // A new format writes the sequence numbers afresh, and must not be taken for a rollback.
    work.fence();
    let replies = conn.post_and_read_counters(work).await?;
    let mut pairs = marks.iter().zip(reads);
    match pairs.any(|(mark, read)| SequenceWord(replies.word(read)).since(mark.sequence) < 0) {
        true => Err(conn.poison().await?),
        false => Ok(()),
    }
}

/// A client's check of one session's server.
pub(super) struct AgeCheck<'a> {
    conn: &'a Connection,
    pool: &'a KnownPool,
    passed: Notify,
}

impl<'a> AgeCheck<'a> {
    /// Also has the session's commits marked from now on.
    pub fn new(conn: &'a Connection, pool: &'a Rc<KnownPool>) -> Self {
        let known = Rc::downgrade(pool);
        let on_mark = move |mark| known.upgrade().iter().for_each(|pool| record(pool, mark));
        conn.on_mark.get_or_init(|| Box::new(on_mark));
        AgeCheck { conn, pool, passed: Notify::default() }
    }

    /// Waits until the session may be used.
    pub async fn passed(&self) -> Result<(), Fault> {
        while !self.conn.is_age_checked.get() {
            self.passed.notified().await;
        }
        Ok(())
    }

    /// Lets the session be used, unless a server that answers in time knows of a later state. Gives the
    /// servers that have not answered. The first questions run beside `learning`, which may add servers.
    pub async fn admit(
        &self,
        learning: impl Future<Output = Result<(), Fault>>,
    ) -> Result<Vec<usize>, Fault> {
        let (conn, known) = (self.conn, self.peers());
        let ask = async |other| (other, self.ask_in_time(other).await);
        let early = join_all(known.iter().copied().map(ask)).map(Ok);
        let ((), mut answers) = try_join(learning, early).await?;
        let added = self.peers().into_iter().filter(|other| !known.contains(other));
        answers.extend(join_all(added.map(ask)).await);
        let (mut silent, mut marks) = (Vec::new(), Vec::new());
        for (other, answer) in answers {
            silent.extend(answer.is_none().then_some(other));
            marks.extend(answer.into_iter().flatten());
        }
        compare(conn, &marks).await?;
        conn.is_age_checked.set(true);
        conn.age_checked.notify();
        self.passed.notify();
        Ok(silent)
    }

    /// Delivers marks, and hears each of the `silent` servers when it answers at last. Without those,
    /// this begins with [`admit`](Self::admit).
    pub async fn run(&self, silent: Option<Vec<usize>>) -> Result<Infallible, Fault> {
        let hear = async |other| {
            let marks = self.ask(other, None).await;
            compare(self.conn, &marks.unwrap_or_default()).await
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

    /// Reads another server's marks, unless it is silent. A distant server must not pass for a silent one,
    /// so we first let our first attempt to reach it end, which tells us its distance.
    async fn ask_in_time(&self, other: usize) -> Option<Vec<AgeMark>> {
        let (conn, record) = (self.conn, &self.pool.servers[other]);
        // An attempt that failed earlier says nothing, since our own network may have just come back.
        let since = record.round_trip.get().map_or(Instant::default(), |_| conn.now());
        let measured = pin!(async {
            while record.round_trip.get().is_none() {
                record.attempted[conn.server].notified().await;
            }
        });
        // Our own session must not lapse meanwhile, or the check would begin again.
        let until = conn.now() + LEASE;
        let in_use = pin!(async {
            conn.sleep(SILENT_AFTER).await;
            while conn.now() < until && conn.read_counters().await.is_ok() {
                conn.sleep(SILENT_AFTER).await;
            }
        });
        select(measured, in_use).await;
        // A session that we still have may turn out to have ended.
        let present = self.pool.session(other).map(|it| it.round_trips.get().shortest());
        let needed = ROUND_TRIPS_TO_ASK * present.or(record.round_trip.get()).unwrap_or_default();
        let mut witnesses = self.peers().into_iter().take(WITNESSES);
        let is_spare = present.is_none() && witnesses.any(|at| self.pool.session(at).is_some());
        let needed = if is_spare { needed.min(SPARE_SLACK_MAX) } else { needed };
        let slack = conn.round_trips.get().shortest() + needed.min(SLACK_MAX);
        let time_out = conn.runtime.sleep_until(conn.now() + SILENT_AFTER + slack).map(|()| None);
        select(pin!(self.ask(other, Some(since))), time_out).await.factor_first().0
    }

    /// Reads another server's marks. With `since`, this ends when an attempt that began so late has failed.
    async fn ask(&self, other: usize, since: Option<Instant>) -> Option<Vec<AgeMark>> {
        let record = &self.pool.servers[other];
        loop {
            match self.pool.session(other) {
                Some(witness) => {
                    if let Some(marks) = read_marks(self.conn, &witness).await {
                        return Some(marks);
                    }
                }
                None if since.is_some() && record.failed_at.get() >= since => return None,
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
