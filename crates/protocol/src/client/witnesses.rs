//! A server's witnesses are asked again before anything that the server has said is believed.
//!
//! A restore can be over so soon that no session breaks or lapses. So after a take, a seal, a free or a
//! list, a client reads the age marks on the witnesses, and leaves its own. It then compares all these marks
//! with the server. Take a client that acted in the lost time, and one that acts after the restore. If the
//! first compares after the restore, it misses its own commit. Otherwise the second finds the first one's mark.
//!
//! The other servers must keep serving beside a silent one. So this waits only for witnesses that are prompt.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use keelring_verbs::{Silence, WorkList};

use super::servers::KnownPool;
use crate::base::notify::Notify;
use crate::base::timing::PROBE_AFTER;
use crate::layout::{AgeMark, SequenceWord};
use crate::{Connection, Fault, SERVERS_MAX};

/// How many servers get each mark. One of them may be silent when the mark is needed.
pub(super) const WITNESSES: usize = 2;

/// The numbers of the other servers, beginning with the next.
pub(super) fn others(server: usize) -> impl Iterator<Item = usize> {
    (1..SERVERS_MAX).map(move |step| (server + step) % SERVERS_MAX)
}

pub(super) fn is_of(conn: &Connection, mark: &AgeMark) -> bool {
    mark.format_id == conn.layout.format_id && u32::from(mark.seat) < conn.layout.geometry.seats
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

/// A request for the marks of one format of one server. It travels with our next marks to each witness.
pub(crate) struct Question {
    pub server: usize,
    pub format_id: u64,
    /// How long the witnesses may take.
    patience: Duration,
    /// The witnesses that have yet to answer.
    awaited: RefCell<Vec<usize>>,
    marks: RefCell<Vec<AgeMark>>,
    answered: Notify,
}

impl Question {
    /// Asks those witnesses of this session's server that are about as near as that server, if there are any.
    pub fn ask(conn: &Connection, pool: &KnownPool) -> Option<Rc<Question>> {
        Self::ask_within(conn, pool, PROBE_AFTER / 4 + 2 * conn.round_trips.get().shortest())
    }

    /// Asks the witnesses whose round trips take no longer than `distance`, if there are any.
    pub fn ask_within(
        conn: &Connection,
        pool: &KnownPool,
        distance: Duration,
    ) -> Option<Rc<Question>> {
        let is_prompt = |witness: &Rc<Connection>| {
            !pool.servers[witness.server].is_overdue.get()
                && witness.round_trips.get().shortest() <= distance
        };
        let witnesses = others(conn.server).filter_map(|other| pool.session(other)).take(WITNESSES);
        let awaited = Vec::from_iter(witnesses.filter(is_prompt).map(|witness| witness.server));
        if awaited.is_empty() {
            return None;
        }
        let question = Rc::new(Question {
            server: conn.server,
            format_id: conn.layout.format_id,
            // One list of marks may be under way already.
            patience: PROBE_AFTER / 2 + 2 * distance,
            awaited: RefCell::new(awaited),
            marks: RefCell::new(Vec::from_iter(pool.servers[conn.server].own_mark.get())),
            answered: Notify::default(),
        });
        for &other in question.awaited.borrow().iter() {
            pool.servers[other].questions.borrow_mut().push(Rc::downgrade(&question));
            pool.servers[other].marks_added.notify();
        }
        Some(question)
    }

    /// Hears a witness's marks.
    pub fn answer(&self, witness: usize, marks: impl Iterator<Item = AgeMark>) {
        self.marks.borrow_mut().extend(marks);
        self.awaited.borrow_mut().retain(|&other| other != witness);
        if self.awaited.borrow().is_empty() {
            self.answered.notify();
        }
    }

    /// Waits for the answers, and poisons the server if it is behind one of their marks.
    pub async fn settle(&self, conn: &Connection, pool: &KnownPool) -> Result<(), Fault> {
        let mut silence = Silence::new(conn.now(), PROBE_AFTER / 2);
        while !self.awaited.borrow().is_empty() && silence.look(conn.now()) < self.patience {
            select(self.answered.notified(), pin!(conn.sleep(silence.nap(self.patience)))).await;
        }
        for other in self.awaited.take() {
            pool.servers[other].is_overdue.set(true);
            // Its session may be a new one, which never got this question.
            pool.servers[other].marks_added.notify();
        }
        let mut marks = self.marks.take();
        marks.extend(pool.servers[conn.server].displaced.borrow().values());
        marks.retain(|mark| is_of(conn, mark));
        marks.sort_unstable_by_key(|mark| (mark.seat, mark.sequence.0));
        marks.dedup();
        compare(conn, &marks).await
    }
}
