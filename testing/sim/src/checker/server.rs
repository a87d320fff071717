//! A server, its processes, and the checker that hears of them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::{Rc, Weak};

use keelring_protocol::layout::ClientId;
use keelring_protocol::{Branch, Event};

use super::{Checker, Verdict};
use crate::checker::client_view::ClientView;
use crate::machines::environment::Environment;
use crate::machines::process::{Host, Process, Voters};

pub(crate) struct CheckedServer {
    pub env: Rc<Environment>,
    /// The clients and wardens that have not ended.
    pub processes: Rc<RefCell<Vec<Rc<Process>>>>,
    pub voters: Rc<Voters>,
    clients: RefCell<BTreeMap<ClientId, Weak<ClientView>>>,
    /// Absent when a run only measures.
    checker: Option<RefCell<Checker>>,
}

impl CheckedServer {
    pub fn new(env: Rc<Environment>, voters: Rc<Voters>) -> CheckedServer {
        let processes = Rc::default();
        let checker = Checker { processes: Rc::clone(&processes), ..Checker::default() };
        let checker = env.scenario.checked.then(|| RefCell::new(checker));
        CheckedServer { env, processes, voters, clients: RefCell::default(), checker }
    }

    /// Notes that a process of this server is a client.
    pub fn add_client(&self, client: &Rc<ClientView>) {
        self.clients.borrow_mut().insert(client.process.id(), Rc::downgrade(client));
    }

    /// The workers' side of a process, unless the process is a warden or an operator.
    pub fn client(&self, process: &Process) -> Option<Rc<ClientView>> {
        self.clients.borrow().get(&process.id())?.upgrade()
    }

    /// The clients that have not ended.
    pub fn clients(&self) -> Vec<Rc<ClientView>> {
        self.processes.borrow().iter().filter_map(|process| self.client(process)).collect()
    }

    /// Whether a process is a client that has begun to close.
    pub fn is_closing(&self, process: &Process) -> bool {
        self.client(process).is_some_and(|client| client.is_closing())
    }

    /// Tells the checker something, and ends the run if it objects.
    pub fn checker(&self, hear: impl FnOnce(&mut Checker) -> Verdict) {
        let Some(checker) = self.checker.as_ref().filter(|_| !self.is_over.get()) else { return };
        let verdict = hear(&mut checker.borrow_mut());
        if let Err((name, detail)) = verdict {
            self.fail(name, detail);
        }
    }

    /// Asks the checker of a run that has one.
    pub fn ask<T>(&self, question: impl FnOnce(&Checker) -> T) -> T {
        question(&self.checker.as_ref().expect("the run has a checker").borrow())
    }

    /// Forgets every process, at the end of a run.
    pub fn clear(&self) {
        self.processes.take();
        self.checker.as_ref().map(RefCell::take);
    }
}

impl Deref for CheckedServer {
    type Target = Environment;

    fn deref(&self) -> &Environment {
        &self.env
    }
}

impl Host for CheckedServer {
    fn env(&self) -> &Rc<Environment> {
        &self.env
    }

    fn processes(&self) -> &RefCell<Vec<Rc<Process>>> {
        &self.processes
    }

    fn voters(&self) -> &Voters {
        &self.voters
    }

    fn ended(&self, process: &Rc<Process>) {
        self.checker(|checker| checker.ended(process));
    }

    fn reported(&self, process: &Process, event: &Event) {
        match event {
            Event::Took(Branch::Poisoned) => self.checker(|checker| checker.poisoning(process)),
            Event::Took(branch @ (Branch::Merging | Branch::Merged | Branch::NothingToMerge)) => {
                self.checker(|checker| checker.merges(process, *branch == Branch::Merging));
            }
            Event::CorruptBatch { .. } | Event::CorruptLedger { .. } => {
                self.checker(|checker| checker.reported(process, event));
            }
            _ => {}
        }
    }
}
