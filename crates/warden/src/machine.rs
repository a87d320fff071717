//! Hides the type of the replicated state, so that Raft is compiled once and sees only bytes.

use std::cell::{Ref, RefCell};
use std::io;
use std::rc::Rc;

use keelring_protocol::council::{
    Deposed, Leadership, Office, Replicated, WardenList, decode, encode,
};
use keelring_verbs::Pending;
use serde::de::DeserializeOwned;

use crate::raft::Era;

/// One copy of the replicated state.
pub trait Machine {
    /// Another copy, to which nothing has been applied.
    fn blank(&self) -> Rc<dyn Machine>;
    fn apply(&self, command: &[u8]) -> io::Result<Vec<u8>>;
    fn save(&self) -> Vec<u8>;
    fn load(&self, state: &[u8]) -> io::Result<()>;
    /// A saved state after [`Replicated::doubt`].
    fn doubt(&self, state: &[u8]) -> io::Result<Vec<u8>>;
    fn open_office(self: Rc<Self>, term: Rc<dyn Term>) -> Rc<dyn Office>;
}

/// [`Leadership`], in bytes.
pub trait Term {
    fn era(&self) -> Era;
    fn wardens(&self) -> WardenList;
    fn commit(&self, command: Vec<u8>) -> Pending<'_, Result<Vec<u8>, Deposed>>;
    fn confirm(&self) -> Pending<'_, Result<(), Deposed>>;
}

type OpenOffice<S> = Rc<dyn Fn(Rc<dyn Leadership<S>>) -> Rc<dyn Office>>;

pub struct Typed<S: Replicated> {
    state: RefCell<S>,
    open_office: OpenOffice<S>,
}

impl<S: Replicated> Typed<S> {
    pub fn new(open_office: OpenOffice<S>) -> Rc<Self> {
        Rc::new(Typed { state: RefCell::default(), open_office })
    }
}

/// Decodes what a warden has stored or replicated.
pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    decode(bytes).ok_or_else(|| io::Error::other("another release of Keelring has written it"))
}

impl<S: Replicated> Machine for Typed<S> {
    fn blank(&self) -> Rc<dyn Machine> {
        Typed::new(self.open_office.clone())
    }

    fn apply(&self, command: &[u8]) -> io::Result<Vec<u8>> {
        Ok(encode(&self.state.borrow_mut().apply(parse(command)?)))
    }

    fn save(&self) -> Vec<u8> {
        encode(&*self.state.borrow())
    }

    fn load(&self, state: &[u8]) -> io::Result<()> {
        parse(state).map(|state| drop(self.state.replace(state)))
    }

    fn doubt(&self, state: &[u8]) -> io::Result<Vec<u8>> {
        let mut state: S = parse(state)?;
        state.doubt();
        Ok(encode(&state))
    }

    fn open_office(self: Rc<Self>, term: Rc<dyn Term>) -> Rc<dyn Office> {
        (self.open_office)(Rc::new(Leading { machine: self.clone(), term }))
    }
}

struct Leading<S: Replicated> {
    machine: Rc<Typed<S>>,
    term: Rc<dyn Term>,
}

impl<S: Replicated> Leadership<S> for Leading<S> {
    fn history(&self) -> u64 {
        self.term.era().history
    }

    fn era(&self) -> u32 {
        self.term.era().number
    }

    fn era_id(&self) -> u64 {
        self.term.era().id
    }

    fn wardens(&self) -> WardenList {
        self.term.wardens()
    }

    fn state(&self) -> Ref<'_, S> {
        self.machine.state.borrow()
    }

    fn commit(&self, command: S::Command) -> Pending<'_, Result<S::Outcome, Deposed>> {
        Box::pin(async move { decode(&self.term.commit(encode(&command)).await?).ok_or(Deposed) })
    }

    fn confirm(&self) -> Pending<'_, Result<(), Deposed>> {
        self.term.confirm()
    }
}
