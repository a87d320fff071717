//! A client's membership of a group.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use crate::base::notify::Notify;
use crate::base::turns::Turns;
use crate::client::parcels::{Failure, ParcelError};
use crate::layout::GroupId;
use crate::map::groups::{Digest, Share};
use crate::{Connection, Instant};

/// The client is a member of the group for as long as this exists. All its joins of one group share this.
pub struct Member {
    /// Which group of its name this is.
    pub id: GroupId,
    pub(crate) name: String,
    pub(super) born: u64,
    pub(super) history: u64,
    /// Whether the wardens have said that the group has ended.
    pub(super) has_ended: Cell<bool>,
    /// The shares that were open when we last saw them, by server.
    pub(super) shares: RefCell<BTreeMap<usize, Share>>,
    /// One seal at a time looks for the share of a server.
    pub(super) lookups: RefCell<BTreeMap<usize, Rc<Turns>>>,
    /// When we last asked the wardens for the group's shares, and each one's pages then.
    pub(super) sized_at: Cell<Option<Instant>>,
    pub(super) sizes: RefCell<Vec<(Share, u64)>>,
    departures: Rc<Departures>,
}

/// The groups that the client has left since its clerk last looked.
#[derive(Default)]
pub(super) struct Departures {
    pub left: RefCell<Vec<GroupId>>,
    /// The groups whose members have gone or ended, and that the clerk has yet to strike off.
    pub lapsed: RefCell<Vec<GroupId>>,
    /// Of the groups of all other members.
    pub digest: Cell<Digest>,
    /// Wakes the clerk.
    pub work: Notify,
}

impl Member {
    pub(super) fn new(
        (id, born): (GroupId, u64),
        history: u64,
        name: &str,
        departures: Rc<Departures>,
    ) -> Member {
        let (has_ended, shares, lookups, sized_at, sizes) = Default::default();
        departures.digest.update(|it| it.with(id));
        Member {
            id,
            name: name.into(),
            born,
            history,
            has_ended,
            shares,
            lookups,
            sized_at,
            sizes,
            departures,
        }
    }

    pub(crate) fn share_on(&self, conn: &Connection) -> Option<Share> {
        let last = self.shares.borrow().get(&conn.server).copied();
        last.filter(|share| share.format_id == conn.layout.format_id)
    }

    /// Forgets a share, unless a later one is known already.
    pub(super) fn forget(&self, share: Share) {
        self.shares.borrow_mut().retain(|_, known| *known != share);
    }

    /// Notes that the group has ended.
    pub(super) fn end(&self) {
        if !self.has_ended.replace(true) {
            self.departures.digest.update(|it| it.without(self.id));
            self.departures.lapsed.borrow_mut().push(self.id);
        }
    }

    /// The same, and gives the error that says so.
    pub(super) fn ended(&self, server: usize) -> Failure {
        self.end();
        ParcelError::GroupEnded { server }.into()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.end();
        self.departures.left.borrow_mut().push(self.id);
        self.departures.work.notify();
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Member({:?}, {:?})", self.name, self.id)
    }
}
