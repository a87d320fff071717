//! A client's membership of a group. A group has an entry of its own on each server, and nothing
//! but its name ties those together.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::try_join_all;

use super::ParcelError;
use super::entries::{self, Entry};
use crate::cache::SERVERS_MAX;
use crate::layout::{GroupId, GroupState};
use crate::timing::SCAN_PERIOD;
use crate::{Connection, Fault};

/// A member leaves the renewal to the others for one scan, so a group's last renewal can be this
/// much older than its last member's end.
const RENEWAL_AGE_MAX: Duration = SCAN_PERIOD.saturating_mul(2);

/// A membership. The client renews the group for as long as this exists.
#[derive(Debug)]
pub struct Member {
    pub(super) name: String,
    keep: Duration,
    places: [Cell<Option<Place>>; SERVERS_MAX],
    /// The first server on which the group was found to have ended. From then on the member
    /// creates the group nowhere, so that a closed group stays closed.
    ended_on: Cell<Option<usize>>,
}

/// The group on one server.
#[derive(Clone, Copy, Debug)]
struct Place {
    format_id: u64,
    id: GroupId,
    /// The heartbeat at our last scan or renewal.
    heartbeat: Option<u16>,
}

impl Member {
    /// The group's id on a server. It joins or creates the group there if it has not yet, as on a
    /// server that is new, or was formatted again. The group may have ended since.
    pub(super) async fn place(
        &self,
        conn: &Connection,
    ) -> Result<Result<GroupId, ParcelError>, Fault> {
        if let Some(id) = self.id_on(conn) {
            return Ok(Ok(id));
        } else if let Some(server) = self.ended_on.get() {
            return Ok(Err(ParcelError::GroupEnded { server }));
        }
        let Some(id) = entries::join(conn, &self.name, self.time(conn)).await? else {
            return Ok(Err(ParcelError::TooManyGroups { server: conn.server }));
        };
        Ok(Ok(self.settle_on(conn, id)))
    }

    /// The group's id on a server, for closing it there. Other members may have parcels on a
    /// server where we have not joined. The answer is final, so that a second close leaves a later
    /// group of the same name alone.
    pub(super) async fn place_to_close(&self, conn: &Connection) -> Result<GroupId, Fault> {
        const NO_GROUP: GroupId = GroupId { entry: 0, generation: u32::MAX };
        if let Some(id) = self.id_on(conn) {
            return Ok(id);
        }
        let live = entries::find(conn, &self.name, GroupState::Live).await?.pop();
        Ok(self.settle_on(conn, live.unwrap_or(NO_GROUP)))
    }

    /// Takes `id` as the group's on a server, unless another of our tasks was first to find one.
    fn settle_on(&self, conn: &Connection, id: GroupId) -> GroupId {
        self.id_on(conn).unwrap_or_else(|| {
            let place = Place { format_id: conn.layout.format_id, id, heartbeat: None };
            self.places[conn.server].set(Some(place));
            id
        })
    }

    /// The group's id on a server, if we have joined it there.
    pub(super) fn id_on(&self, conn: &Connection) -> Option<GroupId> {
        let place = self.places[conn.server].get()?;
        (place.format_id == conn.layout.format_id).then_some(place.id)
    }

    /// Notes that the group has ended on a server, and gives the error that says so.
    pub(super) fn ended(&self, server: usize) -> ParcelError {
        self.ended_on.set(self.ended_on.get().or(Some(server)));
        ParcelError::GroupEnded { server }
    }

    /// The time that a renewal leaves in the group's word.
    fn time(&self, conn: &Connection) -> Duration {
        self.keep.max(conn.layout.geometry.lease) + RENEWAL_AGE_MAX
    }

    /// Renews the group, unless another member has done so since our last scan.
    async fn renew(&self, conn: &Connection, entries: &[Entry]) -> Result<(), Fault> {
        let (cell, time) = (&self.places[conn.server], self.time(conn));
        let Some(place) = cell.get() else { return Ok(()) };
        let Some(entry) = entries.get(usize::from(place.id.entry)) else { return Ok(()) };
        let mut word = entry.word;
        if !word.is(place.id, GroupState::Live) {
            self.ended(conn.server);
            return Ok(());
        }
        if place.heartbeat.is_none_or(|seen| seen == word.heartbeat) || word.time_left() < time {
            let renewed = entries::renewed(word, time);
            // A CAS that loses has met another member's renewal, or a watcher that aged the word.
            // Either way, the next scan finds out.
            if entry.cas(conn, "group.renew", renewed).await? {
                word = renewed;
            }
        }
        cell.set(Some(Place { heartbeat: Some(word.heartbeat), ..place }));
        Ok(())
    }
}

/// All of a client's memberships.
#[derive(Debug, Default)]
pub(crate) struct Members(RefCell<Vec<Weak<Member>>>);

impl Members {
    pub(super) fn add(&self, name: &str, keep: Duration) -> Rc<Member> {
        let (places, ended_on) = Default::default();
        let member = Rc::new(Member { name: name.into(), keep, places, ended_on });
        self.0.borrow_mut().push(Rc::downgrade(&member));
        member
    }

    fn all(&self) -> Vec<Rc<Member>> {
        self.0.borrow_mut().retain(|member| member.strong_count() > 0);
        self.0.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// Those that have joined their groups on this server.
    pub(super) fn joined(&self, conn: &Connection) -> Vec<Rc<Member>> {
        self.all().into_iter().filter(|member| member.id_on(conn).is_some()).collect()
    }

    /// Joins each group on a server that could not be reached until now.
    pub(super) async fn join_all(&self, conn: &Connection) -> Result<(), Fault> {
        try_join_all(self.all().iter().map(|member| member.place(conn))).await.map(drop)
    }

    /// Renews the groups of members that had joined before `entries` were read.
    pub(super) async fn renew(
        conn: &Connection,
        joined: &[Rc<Member>],
        entries: &[Entry],
    ) -> Result<(), Fault> {
        try_join_all(joined.iter().map(|member| member.renew(conn, entries))).await.map(drop)
    }
}
