//! A client's side of the board: it asks, reads, dates the proofs, and notices a board that stands still.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_verbs::WorkList;

use super::hint::Hint;
use super::{HUNGRY_ASK, LOOK, Posting};
use crate::base::notify::Notify;
use crate::base::timing::{EMPTY_AGE_MAX, RENEWAL, TICK};
use crate::layout::Layout;
use crate::map::Map;
use crate::{Connection, Fault, Instant, SERVERS_MAX, ServerId, planted};

/// A board that has not changed for this long has no warden.
const STALE_AFTER: Duration = TICK.saturating_add(LOOK);

/// A board, as a client has read it.
pub(crate) struct Board {
    posting: Posting,
    /// Each server that is [`Hint::Empty`] had no free page at some moment after this.
    pub proved_at: Option<Instant>,
}

impl Board {
    #[cfg(test)]
    pub fn of(hints: &[Hint], proved_at: Instant) -> Board {
        let hints = hints.iter().map(|hint| hint.encode()).collect();
        Board { posting: Posting { hints, ..Posting::default() }, proved_at: Some(proved_at) }
    }

    pub fn hint(&self, server: ServerId) -> Hint {
        self.posting.hints.get(server.get()).map_or(Hint::Unknown, |&byte| Hint::decode(byte))
    }
}

/// What a client knows of the board. It lends the board, or shares it.
#[derive(Clone, Copy)]
pub(crate) enum Seen<B> {
    /// It has not been read lately.
    Awaited,
    Fresh(B),
    /// No warden writes it.
    Stale,
}

pub(crate) type Sight<'a> = Seen<&'a Board>;

impl Seen<Rc<Board>> {
    pub fn as_ref(&self) -> Sight<'_> {
        match self {
            Seen::Awaited => Seen::Awaited,
            Seen::Fresh(board) => Seen::Fresh(board),
            Seen::Stale => Seen::Stale,
        }
    }
}

#[derive(Default)]
pub(crate) struct Reader {
    /// The session and the number of servers for the next READ.
    wanted: Cell<Option<(Rc<Connection>, usize)>>,
    work: Notify,
    pub is_hungry: Cell<bool>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    source: Weak<Connection>,
    /// The counts that our recent asks there found, and when we posted them.
    asks: VecDeque<(Instant, u64)>,
    is_reading: bool,
    posted_at: Instant,
    board: Option<Rc<Board>>,
    read_at: Instant,
    /// When we first saw that posting, or began to use that session.
    changed_at: Instant,
    is_stale: bool,
}

impl Reader {
    pub fn sight(&self, now: Instant) -> Seen<Rc<Board>> {
        let state = self.state.borrow();
        match &state.board {
            _ if now >= state.read_at + RENEWAL + TICK => Seen::Awaited,
            _ if state.is_stale && !planted!("stale-board-is-believed") => Seen::Stale,
            board => board.clone().map_or(Seen::Awaited, Seen::Fresh),
        }
    }

    /// Has the board read on one of these sessions, if the last READ is `gap` old. Says when to call again.
    pub fn follow(
        &self,
        sessions: impl Iterator<Item = Rc<Connection>> + Clone,
        servers: usize,
        gap: Duration,
        now: Instant,
    ) -> Instant {
        let mut state = self.state.borrow_mut();
        if state.is_reading {
            return Instant::NEVER;
        } else if now < state.posted_at + gap {
            // A tick comes soon enough for a slow reader.
            return if gap < TICK { state.posted_at + gap } else { Instant::NEVER };
        }
        let last = sessions.clone().find(|conn| Rc::as_ptr(conn) == state.source.as_ptr());
        if let Some(conn) = last.or(sessions.into_iter().next()) {
            (state.is_reading, state.posted_at) = (true, now);
            self.wanted.set(Some((conn, servers)));
            self.work.notify();
        }
        Instant::NEVER
    }

    /// Makes the READs, and notifies `done` after each.
    pub async fn run(&self, map: &RefCell<Map>, done: &Notify) -> Infallible {
        loop {
            self.work.notified().await;
            let Some((conn, servers)) = self.wanted.take() else { continue };
            let (posted_at, trip) = (conn.now(), conn.round_trips.get().usual());
            // If the server has fallen silent, the next READ goes to another.
            let (ask, limit) = (
                pin!(ask(&conn, servers, self.is_hungry.get())),
                pin!(conn.sleep(3 * LOOK + 4 * trip)),
            );
            if let Either::Left((Ok((count, bytes)), _)) = select(ask, limit).await {
                self.state.borrow_mut().hear(&conn, &map.borrow(), (posted_at, count), &bytes);
            }
            self.state.borrow_mut().is_reading = false;
            done.notify();
        }
    }
}

async fn ask(conn: &Connection, servers: usize, is_hungry: bool) -> Result<(u64, Vec<u8>), Fault> {
    let mut work = WorkList::labelled("board");
    let count = work.faa(Layout::BOARD_ASKS, if is_hungry { HUNGRY_ASK } else { 1 });
    // A warden may know of servers that we have yet to hear of.
    let read = work.read(Layout::BOARD, Posting::HEADER_LEN + (servers + 64).min(SERVERS_MAX));
    let replies = conn.post(work).await?;
    Ok((replies.word(count), replies.bytes(read).to_vec()))
}

impl State {
    fn hear(&mut self, conn: &Rc<Connection>, map: &Map, ask: (Instant, u64), bytes: &[u8]) {
        let (now, (posted_at, _)) = (conn.now(), ask);
        let is_first = Rc::as_ptr(conn) != self.source.as_ptr();
        if is_first {
            (self.source, self.changed_at, self.board) = (Rc::downgrade(conn), now, None);
            self.asks.clear();
        }
        while self.asks.pop_front_if(|(at, _)| now > *at + EMPTY_AGE_MAX).is_some() {}
        self.asks.push_back(ask);

        let posting = Posting::decode(&conn.layout, bytes);
        let last = self.board.as_ref().map(|board| &board.posting);
        if posting.is_some() && posting.as_ref() != last && !is_first {
            (self.changed_at, self.is_stale) = (now, false);
        } else if posted_at >= self.changed_at + STALE_AFTER || bytes.iter().all(|&byte| byte == 0)
        {
            self.is_stale = true;
        } else if posting.is_none() {
            // A warden was writing, and the board that we have may be from long ago.
            return;
        }
        self.read_at = now;
        if let Some(posting) = posting {
            let proved_at =
                answered_at(&self.asks, posting.answers).filter(|_| is_of(map, &posting));
            self.board = Some(Rc::new(Board { posting, proved_at }));
        }
    }
}

/// When we posted the latest of our asks that a board `answers`. No warden can have read a count beyond the last.
fn answered_at(asks: &VecDeque<(Instant, u64)>, answers: Option<u64>) -> Option<Instant> {
    let answers = answers.filter(|&count| asks.back().is_some_and(|&(_, last)| count <= last));
    let is_answered = |&&(_, found): &&(Instant, u64)| {
        Some(found) < answers || planted!("board-is-dated-by-its-reading")
    };
    asks.iter().rfind(is_answered).map(|&(at, _)| at)
}

/// Whether the servers that are empty have the formats that the map has for them.
fn is_of(map: &Map, posting: &Posting) -> bool {
    let is_empty = |(_, byte): &(usize, &u8)| matches!(Hint::decode(**byte), Hint::Empty { .. });
    let mut empty = posting.hints.iter().enumerate().filter(is_empty);
    let sum = empty.try_fold(0, |sum, (at, _)| Some(map.latest_format_id(at)?.wrapping_add(sum)));
    sum == Some(posting.formats) || !map.has_servers()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_board_is_as_old_as_the_last_ask_that_it_answers() {
        let asks = VecDeque::from([(Instant(1), 10), (Instant(2), 14), (Instant(3), 20)]);
        let dates = [None, Some(10), Some(11), Some(14), Some(20), Some(99)]
            .map(|it| answered_at(&asks, it));
        assert_eq!(dates, [None, None, Some(1), Some(1), Some(2), None].map(|at| at.map(Instant)));
    }
}
