//! What the wardens' answers allow while nobody leads.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::council::WardenList;
use keelring_protocol::planted;

use crate::peers::{Stage, Status};
use crate::raft::Membership;

/// Why there can be no cold start.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "it waits for the wardens at {0:?}; start them, or run `keelring warden remove ADDRESS` \
         for those that are gone for good"
    )]
    Absent(BTreeSet<String>),
    #[error(
        "the warden at {0} has another list of wardens; give all of them the same pool file, or repeat the last change of the list"
    )]
    OtherList(String),
    #[error(
        "the pool's wardens are {0:?}, which this one is not among; stop it, or list it with \
         `keelring warden add` or `keelring warden move`"
    )]
    Unlisted(BTreeSet<String>),
}

pub struct Census<'a> {
    /// The list with which a new era would begin.
    pub list: &'a WardenList,
    pub answers: &'a [Status],
}

impl Census<'_> {
    fn listed(&self) -> impl Iterator<Item = &Status> {
        self.answers.iter().filter(|status| self.list.addresses.contains(&status.address))
    }

    /// The warden whose log a cold start would use. Of two histories under one list, that of more disks wins.
    pub fn newest(&self) -> Option<&Status> {
        let histories = || self.listed().filter_map(|it| Some(it.tip.as_ref()?.era.history));
        self.listed().max_by_key(|status| {
            let rank = status.tip.as_ref().map(|tip| {
                let epoch = Some(tip.era.epoch).filter(|_| !planted!("old-lists-log-wins"));
                let disks = histories().filter(|it| *it == tip.era.history).count();
                let disks = Some(disks).filter(|_| !planted!("abandoned-history-wins"));
                let last = Some(tip.last).filter(|_| !planted!("cold-start-from-any-log"));
                (epoch, disks, tip.era.number, tip.era.id, last)
            });
            (rank, &status.address)
        })
    }

    /// Fails unless every listed warden has answered, and wants this list.
    pub fn check_all_answer(&self) -> Result<(), Obstacle> {
        let mut absent = self.list.addresses.clone();
        self.answers.iter().for_each(|status| _ = absent.remove(&status.address));
        let is_enough =
            planted!("cold-start-by-a-majority") && self.listed().count() > absent.len();
        if !absent.is_empty() && !is_enough {
            return Err(Obstacle::Absent(absent));
        }
        let other = self.listed().find(|status| status.lists.wanted != *self.list);
        other.map_or(Ok(()), |status| Err(Obstacle::OtherList(status.address.clone())))
    }

    /// Whether half of the newest log's wardens have answered from their own disks. One of those has each confirmed entry.
    pub fn vouches_for_the_newest(&self) -> bool {
        let Some(tip) = self.newest().and_then(|it| it.tip.as_ref()) else { return false };
        let last = tip.list().addresses;
        let vouching = self.listed().filter(|it| last.contains(&it.address) && !it.is_doubted);
        2 * vouching.count() >= last.len()
    }

    /// Whether this warden has the newest log, and no era can go on.
    pub fn is_turn_of(&self, address: &str) -> Result<bool, Obstacle> {
        self.check_all_answer()?;
        let all_wait = self.answers.iter().all(|status| status.stage == Stage::Waiting);
        Ok(all_wait && self.newest().is_some_and(|newest| newest.address == address))
    }

    /// Whether Raft can find a leader by itself: some voter knows a majority of runs that still last.
    pub fn can_elect(&self) -> bool {
        let members = self.answers.iter().filter(|status| status.stage >= Stage::CaughtUp);
        let tips = members.filter_map(|status| {
            status
                .tip
                .as_ref()
                .filter(|tip| tip.membership.voter_ids().any(|run| run == status.run))
        });
        let lasts = |run: &&u64| self.answers.iter().any(|status| status.run == **run);
        tips.max_by_key(|tip| (tip.era, tip.last)).is_some_and(|tip| {
            let mut sets = tip.membership.get_joint_config().iter();
            sets.all(|set| 2 * set.iter().filter(lasts).count() > set.len())
        })
    }

    /// A number above every era that anybody has seen or promised.
    pub fn next_era(&self) -> u32 {
        let logged = self.answers.iter().filter_map(|it| Some(it.tip.as_ref()?.era.number));
        let promised = self.answers.iter().map(|status| status.promised);
        logged.chain(promised).max().unwrap_or(0).saturating_add(1)
    }

    /// The members with which the new era begins. With the founder as the only voter, its first commits would be
    /// on one disk.
    pub fn first_members(&self) -> Membership {
        let members = BTreeMap::from_iter(self.listed().map(|it| (it.run, it.address.clone())));
        let voters = match planted!("founder-votes-alone") {
            true => self.newest().iter().map(|it| it.run).collect(),
            false => members.keys().copied().collect(),
        };
        Membership::new(vec![voters], members).expect("each voter has an address")
    }
}
