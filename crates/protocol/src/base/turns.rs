//! A few places, for which the tasks of one thread wait in order.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// A position in the queue. Lower ranks go first, and then earlier tickets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    rank: u8,
    ticket: u64,
}

pub struct Turns {
    vacant: Cell<usize>,
    tickets: Cell<u64>,
    waiting: RefCell<BTreeMap<Position, Waker>>,
}

/// One of the places, until this is dropped.
pub struct Turn {
    turns: Rc<Turns>,
    /// Where we still wait, if the place is not ours yet.
    waits_at: Option<Position>,
}

impl Turns {
    pub fn new(places: usize) -> Rc<Turns> {
        let (tickets, waiting) = Default::default();
        Rc::new(Turns { vacant: Cell::new(places), tickets, waiting })
    }

    /// The position behind all earlier ones of this rank. It can be used for one turn after another.
    pub fn position(&self, rank: u8) -> Position {
        Position { rank, ticket: self.tickets.replace(self.tickets.get() + 1) }
    }

    /// Waits for a place, behind all who are waiting.
    pub async fn take(self: &Rc<Self>) -> Turn {
        self.wait(self.position(u8::MAX)).await
    }

    /// Waits for a place. A waiter that is no longer polled must be dropped, or it holds up the others.
    pub async fn wait(self: &Rc<Self>, position: Position) -> Turn {
        let mut turn = Turn { turns: self.clone(), waits_at: Some(position) };
        poll_fn(|context| {
            let mut waiting = self.waiting.borrow_mut();
            if self.vacant.get() == 0 || waiting.keys().next().is_some_and(|at| *at < position) {
                waiting.insert(position, context.waker().clone());
                return Poll::Pending;
            }
            waiting.remove(&position);
            Poll::Ready(())
        })
        .await;
        turn.waits_at = None;
        self.vacant.update(|vacant| vacant - 1);
        self.wake_next();
        turn
    }

    fn wake_next(&self) {
        if let Some(next) = self.waiting.borrow().values().next().filter(|_| self.vacant.get() > 0)
        {
            next.wake_by_ref();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        match self.waits_at {
            Some(position) => drop(self.turns.waiting.borrow_mut().remove(&position)),
            None => self.turns.vacant.update(|vacant| vacant + 1),
        }
        self.turns.wake_next();
    }
}
