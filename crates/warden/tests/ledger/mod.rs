//! A list that the wardens replicate, and the check of what its clients see.

use std::cell::Cell;
use std::rc::Rc;

use keelring_protocol::council::{Deposed, Leadership, Office, Replicated, decode, encode};
use keelring_verbs::Pending;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger(Vec<u32>);

impl Replicated for Ledger {
    type Command = u32;
    type Outcome = ();

    fn apply(&mut self, token: u32) {
        self.0.push(token);
    }
}

/// Appends a token or only reads, and asks for the list from some place on.
#[derive(Serialize, Deserialize)]
pub struct Question {
    pub token: Option<u32>,
    pub from: usize,
    /// How long the list was known to be when the call began.
    pub known: usize,
}

/// The history, the list's length, and its end.
type Answer = (u64, usize, Vec<u32>);

pub struct Clerk {
    pub leadership: Rc<dyn Leadership<Ledger>>,
    pub copied: Rc<Cell<u64>>,
}

impl Office for Clerk {
    fn run(&self) -> Pending<'_, Deposed> {
        Box::pin(std::future::pending())
    }

    fn copied(&self) -> u64 {
        self.copied.get()
    }

    fn answer<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>> {
        Box::pin(async {
            let Question { token, from, .. } = decode(request).ok_or(Deposed)?;
            match token {
                Some(token) => self.leadership.commit(token).await?,
                None => self.leadership.confirm().await?,
            }
            let list = &self.leadership.state().0;
            Ok(encode(&(
                self.leadership.history(),
                list.len(),
                list.get(from..).unwrap_or_default(),
            )))
        })
    }
}

/// Everything that any client has been told.
#[derive(Default)]
pub struct Witness {
    history: Option<u64>,
    pub list: Vec<u32>,
    tokens: u32,
}

impl Witness {
    pub fn question(&mut self, appends: bool) -> Question {
        self.tokens += 1;
        let known = self.list.len();
        Question { token: appends.then_some(self.tokens), from: known.saturating_sub(8), known }
    }

    /// A read of the whole list.
    pub fn audit(&mut self) -> Question {
        Question { from: 0, ..self.question(false) }
    }

    /// Panics unless the answer fits one list that only grows.
    pub fn check(&mut self, question: &Question, answer: &[u8]) {
        let (history, len, end): Answer = decode(answer).unwrap();
        assert_eq!(*self.history.get_or_insert(history), history, "two histories");
        assert!(
            len >= question.known,
            "a stale read or a lost commit: {len} of {}",
            question.known
        );
        let known = &self.list[question.from..];
        assert!(
            known.iter().zip(&end).all(|(old, new)| old == new),
            "a lost commit: {known:?}, then {end:?}"
        );
        assert!(question.token.is_none_or(|token| end.contains(&token)), "a commit had no effect");
        self.list.extend(end.iter().skip(known.len()));
    }
}
