//! Storing a longer keep time on a server, before the join that has asked for it is confirmed.
//!
//! A rebuilt log gives a group the longest keep time of all its labels, so one label is enough. The others get it at their
//! servers' next checks. If no server of the group answers, the group enters another one, and that share only has the label.
//! It is a *stopgap*, and [is given up](crate::leader::shares) once one of the group's own shares has that label.
//!
//! A crash at any point leaves a join that its client repeats. Only this leader knows its stopgaps, so the next keeps them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, select_ok, try_join_all};
use keelring_verbs::WorkList;

use crate::leader::Leader;
use crate::leader::shares::SHUTTING;
use keelring_protocol::client::parcels::{read_labels, read_place, write_label};
use keelring_protocol::council::{Deposed, within};
use keelring_protocol::layout::{Copies, GroupId, GroupState, ServerState};
use keelring_protocol::planted;

/// So many of a group's shares are tried at once, and then so many other servers in turn.
const TRIES: usize = 3;

/// The most stopgaps that one server relieves at once.
const AT_ONCE: usize = 64;

/// For how long each step may take. A distant server or a short pause must not make a group enter another server.
const PATIENCE: Duration = Duration::from_millis(900);

/// The groups and servers of the stopgaps, and whether each is leaving. No join relies on one that is.
#[derive(Default)]
pub(in crate::leader) struct Stopgaps(RefCell<BTreeMap<(GroupId, usize), bool>>);

impl Stopgaps {
    pub fn leaving(&self, server: usize) -> BTreeSet<GroupId> {
        let all = self.0.borrow();
        all.iter().filter(|&(key, &leaves)| leaves && key.1 == server).map(|it| it.0.0).collect()
    }

    pub fn forget(&self, server: usize, groups: &BTreeSet<GroupId>) {
        groups.iter().for_each(|&id| _ = self.0.borrow_mut().remove(&(id, server)));
    }
}

impl Leader {
    /// Writes the labels on this server for which there are stopgaps, and lets those leave.
    pub(in crate::leader) async fn relieve_stopgaps(&self, server: usize) {
        let Some(post) = self.post(server).filter(|_| !planted!("stopgap-stays")) else { return };
        let due = self.read_groups(|groups| {
            let mut all = self.stopgaps.0.borrow_mut();
            all.retain(|&(id, _), _| groups.get(id).is_some());
            let staying = all.iter().filter(|it| !it.1 && !all.contains_key(&(it.0.0, server)));
            let own = |id| Some((id, *groups.get(id)?.shares.get(&server)?));
            let own = staying.filter_map(|it| own(it.0.0));
            BTreeMap::from_iter(
                own.filter(|it| u32::from(it.1) < post.conn.layout.labelled).take(AT_ONCE),
            )
        });
        let relieve = async |(id, place)| {
            let keep = || self.read_groups(|it| it.get(id).map(|it| it.label.keep));
            let Some(stored) = keep() else { return };
            // A join that has asked for still more meanwhile may rely on the stopgap.
            if self.relabel((server, place), id, stored).await.is_ok() && keep() == Some(stored) {
                let mut all = self.stopgaps.0.borrow_mut();
                all.range_mut((id, 0)..=(id, usize::MAX)).for_each(|(_, leaves)| *leaves = true);
            }
        };
        join_all(due.into_iter().map(relieve)).await;
    }

    /// Sees to those of these joins that ask for more than their groups were made with.
    pub(super) async fn store_keep_times(
        &self,
        joins: &[(String, Duration)],
    ) -> Result<(), Deposed> {
        let longer = joins.iter().filter_map(|(name, keep)| {
            Some((self.read_groups(|it| it.may_lack_keep_time(name, *keep))?, *keep))
        });
        let longer = Vec::from_iter(longer.filter(|_| !planted!("keep-time-is-only-in-the-log")));
        try_join_all(longer.into_iter().map(|it| self.store_keep_time(it))).await.map(drop)
    }

    /// A join does not fail for want of a label, so this gives up if no server takes one.
    async fn store_keep_time(&self, (id, keep): (GroupId, Duration)) -> Result<(), Deposed> {
        let shares =
            || self.read_groups(|it| it.get(id).map(|it| it.shares.clone())).unwrap_or_default();
        let answering = shares().into_iter().filter(|(at, _)| self.post(*at).is_some()).take(TRIES);
        let tries = Vec::from_iter(answering.map(|at| Box::pin(self.relabel(at, id, keep))));
        let runtime = &*self.around.runtime;
        if !tries.is_empty()
            && within(runtime, PATIENCE, select_ok(tries)).await.is_some_and(|it| it.is_ok())
        {
            return Ok(());
        }
        let (map, own) = (self.map(), shares());
        let is_other = |at: &usize| {
            !own.contains_key(at)
                && map.server_state(*at) == ServerState::Active
                && self.post(*at).is_some()
        };
        for server in map.members().filter(is_other).take(TRIES) {
            if map.level() >= SHUTTING {
                self.stopgaps.0.borrow_mut().entry((id, server)).or_default();
            }
            // The loss of one server with only pairs flags no group.
            within(runtime, PATIENCE, Box::pin(self.enter(id, server, Copies::Two)))
                .await
                .transpose()?;
            let Some(&place) = shares().get(&server) else { continue };
            if within(runtime, PATIENCE, Box::pin(self.relabel((server, place), id, keep))).await
                == Some(Ok(()))
            {
                break;
            }
        }
        Ok(())
    }

    /// Succeeds once this share is open, and its label has at least this keep time.
    async fn relabel(
        &self,
        (server, place): (usize, u16),
        id: GroupId,
        keep: Duration,
    ) -> Result<(), ()> {
        let is_leaving = self.stopgaps.0.borrow().get(&(id, server)) == Some(&true);
        let conn = &self.post(server).filter(|_| !is_leaving).ok_or(())?.conn;
        let at = read_place(conn, place).await.map_err(drop)?;
        if !at.word.is(id, GroupState::Live) || u32::from(place) >= conn.layout.labelled {
            return Err(());
        }
        let due = || self.read_groups(|it| it.get(id).map(|it| it.label.clone())).ok_or(());
        let found = read_labels(conn, &[at]).await.map_err(drop)?.remove(0);
        if found.is_some_and(|it| it.keep >= keep) {
            return Ok(());
        }
        // A deposed leader's place may be another group's by now.
        self.leadership.confirm().await.map_err(drop)?;
        let mut work = WorkList::labelled("share.label");
        write_label(conn, &mut work, (id, place), &due()?);
        conn.post_and_read_counters(work).await.map(drop).map_err(drop)
    }
}
