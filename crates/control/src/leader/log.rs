//! The leader's way into the log.
//!
//! It decides on a draft, which is the state with all that it has decided so far. One batch of changed rows is under way
//! at a time, and the decisions that are made meanwhile form the next. If a batch fails, the draft is worthless, and so
//! this leader decides nothing more.

use std::cell::{Cell, RefCell};

use super::bell::Bell;
use crate::state::State;
use keelring_protocol::base::notify::Notify;
use keelring_protocol::council::{Deposed, Leadership};

pub(super) struct Log {
    draft: RefCell<State>,
    /// How many decisions have been made, and how many of those are committed.
    decided: Cell<u64>,
    committed: Cell<u64>,
    /// How many rows the large decisions have put into the next batch.
    load: Cell<usize>,
    has_failed: Cell<bool>,
    has_news: Notify,
    progress: Bell,
}

/// Fails all decisions once nobody writes them any more.
struct Writer<'a>(&'a Log);

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.0.has_failed.set(true);
        self.0.progress.ring();
    }
}

impl Log {
    pub fn new(state: State) -> Log {
        let (decided, committed, load, has_failed, has_news, progress) = Default::default();
        Log { draft: state.into(), decided, committed, load, has_failed, has_news, progress }
    }

    /// Makes a decision, and gives its outcome once that is committed.
    pub async fn decide<T>(&self, decide: impl FnOnce(&mut State) -> T) -> Result<T, Deposed> {
        let outcome = decide(&mut self.draft.borrow_mut());
        let number = self.decided.replace(self.decided.get() + 1);
        self.has_news.notify();
        let is_committed = || self.committed.get() > number;
        self.progress.until(|| is_committed() || self.has_failed.get()).await;
        is_committed().then_some(outcome).ok_or(Deposed)
    }

    /// Waits until the next batch can take a decision that changes so many rows. That must follow at once.
    pub async fn await_room(&self, rows: usize) {
        self.progress
            .until(|| self.load.get() < State::ROWS_AT_ONCE || self.has_failed.get())
            .await;
        self.load.update(|it| it + rows);
    }

    /// Commits the decisions, until that fails.
    pub async fn write(&self, leadership: &dyn Leadership<State>) -> Deposed {
        let _writer = Writer(self);
        loop {
            self.has_news.notified().await;
            self.load.set(0);
            let (decided, batch) = (self.decided.get(), self.draft.borrow_mut().take_changes());
            if leadership.commit(batch).await != Ok(true) {
                return Deposed;
            }
            self.committed.set(decided);
            self.progress.ring();
        }
    }
}
