//! The real connections on which a client pleads with the wardens.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use keelring_protocol::council::pleas::{Hello, Plea, PleaDialer, PleaLine};
use keelring_protocol::council::{Request, WardenList, decode, encode};
use keelring_verbs::rpc::{Line, OneWay};
use keelring_verbs::{Keyring, Pending};
use tokio::sync::Notify;

use super::council::Lines;
use crate::Pool;
use crate::os::fork::{self, ClosedInChildren};

/// A child that was forked during a dial keeps that socket, so we dial again. But pleas matter more than an early end.
const REDIALS_MAX: usize = 3;

/// The fields drop in this order, so that no child closes the descriptor of a later socket.
struct Connection {
    _closed_in_children: ClosedInChildren,
    line: OneWay,
}

/// A client's ways to the wardens, for its pleas.
pub(super) struct Dialer {
    keyring: Keyring,
    /// The wardens in the pool file, as that was last read.
    pub listed: RefCell<WardenList>,
    /// The cue to read that list again.
    pub isolated: Notify,
    lines: Lines,
}

impl Dialer {
    pub fn new(pool: &Pool) -> Dialer {
        let listed = pool.wardens.clone().into();
        Dialer { keyring: pool.keyring(), listed, isolated: Notify::new(), lines: Lines::default() }
    }

    fn line(&self, address: &str) -> Rc<Line> {
        self.lines.get(address, |address| Line::for_one_way(address, self.keyring.clone()))
    }
}

impl PleaDialer for Dialer {
    fn listed(&self) -> WardenList {
        self.listed.borrow().clone()
    }

    fn note_isolation(&self) {
        self.isolated.notify_one();
    }

    fn dial<'a>(&'a self, address: &'a str, hello: Hello) -> Pending<'a, Option<Rc<dyn PleaLine>>> {
        Box::pin(async move {
            let mut redials = 0..REDIALS_MAX;
            let connection = loop {
                let forks = fork::count();
                let line = self.line(address).open_one_way().await.ok()?;
                let _closed_in_children = ClosedInChildren::new(line.descriptor());
                if fork::count() == forks || redials.next().is_none() {
                    break Connection { _closed_in_children, line };
                }
            };
            connection.line.send(&encode(&Request::Plead(hello, connection.line.ends())));
            Some(Rc::new(connection) as Rc<dyn PleaLine>)
        })
    }

    fn voters<'a>(&'a self, address: &'a str) -> Pending<'a, Option<BTreeSet<String>>> {
        Box::pin(async { decode(&self.line(address).send(&encode(&Request::Voters)).await.ok()?)? })
    }
}

impl PleaLine for Connection {
    fn send(&self, plea: &Plea) {
        self.line.send(&encode(plea));
    }

    fn broken(&self) -> Pending<'_, ()> {
        Box::pin(self.line.broken())
    }

    fn finish(&self) {
        self.line.finish();
    }
}
