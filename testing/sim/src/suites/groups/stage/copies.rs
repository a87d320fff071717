//! What a play demands of second copies, and of the leader's count of those that are lacking.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Operator;
use keelring_protocol::layout::{GroupId, ServerState};

use super::demands::sealed_words;
use super::{HOUR, Stage};
use crate::actors::{operator, wardens};
use crate::base::executor::ms;
use crate::run::lifecycle::snapshot;
use crate::world::World;

/// A second copy is back within so long.
const REPAIR: Duration = ms(60_000);

/// A server has room for a copy if it has so many pages and slots beside it, for the indexes.
const SPARE: usize = 4;

/// A page of a pair that does not lie in two racks, on servers that answer.
#[derive(Debug)]
struct Lack {
    group: GroupId,
    /// A server that has the page.
    holder: Option<usize>,
    /// How many pages one copy of the pair has.
    pages: usize,
}

impl Stage {
    fn answering(&self) -> impl Iterator<Item = &Rc<World>> {
        self.pool.iter().filter(|it| !it.is_removed.get() && it.node.closed_until() <= it.now())
    }

    fn lacks(&self) -> Vec<Lack> {
        let (world, oracle) = (self.world(), self.oracle());
        let kept = oracle.runs.keys().flat_map(|&it| oracle.kept(it, world.now()));
        let pairs = Vec::from_iter(kept.map(|it| it.1).filter(|it| it.is_pair));
        if pairs.is_empty() {
            return Vec::new();
        }
        let (map, mut lacks) = (wardens::map(world), Vec::new());
        let held = Vec::from_iter(self.answering().map(|it| (it.index, sealed_words(it))));
        for pair in pairs {
            for word in &pair.words {
                let mut servers = held.iter().filter(|it| it.1.contains(word)).map(|it| it.0);
                if BTreeSet::from_iter(servers.clone().map(|at| map.rack(at).ok_or(at))).len() < 2 {
                    let pages = pair.servers.len() / 2;
                    lacks.push(Lack { group: pair.group, holder: servers.next(), pages });
                }
            }
        }
        lacks
    }

    /// Waits until each page of each pair lies in two racks, on servers that answer. That may take so long.
    pub(super) async fn expect_whole(&self, limit: Duration) {
        let (world, due) = (self.world(), self.world().now() + limit);
        while !self.lacks().is_empty() {
            if world.now() > due {
                world.fail("late_repair", format!("a pair still lacks a copy after {limit:?}"));
            }
            world.sleep(ms(200)).await;
        }
    }

    /// What the leader says of a group's pairs that lack a copy, if it has counted them.
    async fn count(&self, group: GroupId) -> Option<u64> {
        let ask = async |it: &Operator| it.groups().await;
        let records = operator::start(&self.pool, ask).outcome().await.ok()?;
        records.iter().find(|it| it.id == group)?.lacking
    }

    /// Waits until the leader's count is this one. That may take so long.
    pub(super) async fn expect_lacking(&self, group: GroupId, right: u64, limit: Duration) {
        let (world, due) = (self.world(), self.world().now() + limit);
        loop {
            let count = self.count(group).await;
            if count == Some(right) {
                return;
            } else if world.now() > due {
                world.fail("late_repair", format!("{count:?} pairs lack a copy, and not {right}"));
            }
            world.sleep(ms(500)).await;
        }
    }

    /// Demands that for so long the leader's count is never zero.
    pub(super) async fn expect_no_zero(&self, group: GroupId, span: Duration) {
        let (world, until) = (self.world(), self.world().now() + span);
        while world.now() <= until {
            if self.count(group).await == Some(0) {
                world.fail(
                    "guessed",
                    "a pair lacks a copy or an index, and the leader counts none".into(),
                );
            }
            world.sleep(ms(50)).await;
        }
    }

    /// The rule for every play, once all is calm. Each pair gets its two copies, unless there is no room, and the leader says so.
    pub(super) async fn expect_repairs(&self) {
        let (world, due) = (self.world(), self.world().now() + REPAIR);
        // The others may have expired.
        let lasts = |it: &Lack| self.oracle().runs[&it.group].keep >= HOUR;
        let lacks = || Vec::from_iter(self.lacks().into_iter().filter(lasts));
        while !lacks().is_empty() {
            if world.now() < due {
                world.sleep(ms(1_000)).await;
                continue;
            }
            if let Some(lack) = lacks().iter().find(|it| self.has_room_for(it)) {
                world.fail("late_repair", format!("there is room, and no copy for {lack:?}"));
            }
            for group in BTreeSet::from_iter(lacks().iter().map(|it| it.group)) {
                self.expect_no_zero(group, Duration::ZERO).await;
            }
            return;
        }
    }

    fn has_room_for(&self, lack: &Lack) -> bool {
        let map = wardens::map(self.world());
        let is_apart = |it: &&Rc<World>| lack.holder.is_some_and(|at| map.are_apart(at, it.index));
        self.answering().filter(is_apart).filter_map(snapshot).any(|it| {
            it.state == ServerState::Active
                && it.free as usize >= lack.pages + SPARE
                && it.parcel_slots as usize >= it.parcel_slots_used as usize + 2 + SPARE
        })
    }
}
