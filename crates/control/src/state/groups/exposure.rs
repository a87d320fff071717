//! Which losses a group's pairs of copies can still bear.
//!
//! The two copies of a part lie in different racks. So a group that has only pairs on a lost server has lost no
//! parcel. It is *exposed* until the leader has replaced those copies, and a loss in another rack may then take both.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use keelring_protocol::layout::Copies;
use keelring_protocol::map::Map;
use keelring_protocol::planted;

/// Stands for a lost server that the wardens may have forgotten. No server has this number, so each is in another rack.
const FORGOTTEN: usize = u32::MAX as usize;

/// What kinds of parts a group may have on each server, and which copies those may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// The servers on which it may have parts with one copy.
    pub singles: BTreeSet<usize>,
    #[doc(hidden)]
    pub pairs: BTreeSet<usize>,
    /// The silent servers whose copies of pairs have all been replaced.
    pub covered: BTreeSet<usize>,
    /// The lost servers of which that is not known yet. Only their racks matter, so another server of a rack may stand in.
    pub lost: BTreeSet<usize>,
    /// Whether a rack has been declared since the pairs were last checked.
    pub may_share_racks: bool,
}

/// Whether two numbers were in different racks, and are now in one.
pub(super) fn come_together(one: usize, other: usize, before: &Map, after: &Map) -> bool {
    before.are_apart(one, other) && !after.are_apart(one, other)
}

impl Exposure {
    /// Whether the group's share of a server may have parts with so many copies.
    pub fn has(&self, server: usize, copies: Copies) -> bool {
        match copies {
            Copies::One => self.singles.contains(&server),
            Copies::Two => self.pairs.contains(&server),
        }
    }

    /// Whether a pair may lack a copy, or have both in one rack, even if every server answers.
    pub fn is_exposed(&self) -> bool {
        !self.lost.is_empty() || self.may_share_racks
    }

    /// The servers that may have the only copy of a pair. No other server of a lost one's rack does.
    pub fn last_copies_on(&self, map: &Map) -> Vec<usize> {
        let has_lost_twins = |&at: &usize| {
            self.lost.iter().any(|&lost| {
                self.may_be_twins(at, lost, map) || planted!("lost-rack-has-last-copies")
            })
        };
        self.pairs.iter().copied().filter(has_lost_twins).collect()
    }

    /// Whether each pair has both its copies in two racks, on servers that answer.
    pub fn has_all_copies(&self, answers: impl Fn(usize) -> bool) -> bool {
        !self.is_exposed() && self.pairs.difference(&self.covered).all(|&at| answers(at))
    }

    pub(super) fn allow(&mut self, server: usize, copies: Copies) {
        match copies {
            Copies::One => self.singles.insert(server),
            Copies::Two => self.pairs.insert(server),
        };
    }

    /// Forgets a server that has no part.
    pub(super) fn retire(&mut self, server: usize) {
        for servers in [&mut self.singles, &mut self.pairs, &mut self.covered] {
            servers.remove(&server);
        }
    }

    /// Hears that a server's parts are lost, and says whether any of them may have been the last copy.
    /// Two servers of one rack are in doubt only if either `may_have_moved` there.
    pub(super) fn lose(
        &mut self,
        server: usize,
        map: &Map,
        may_have_moved: impl Fn(usize) -> bool,
    ) -> bool {
        let had_pairs = self.pairs.contains(&server) && !self.covered.contains(&server);
        let may_be_twin = |&other: &usize| {
            self.may_be_twins(server, other, map)
                && (map.are_apart(server, other) || may_have_moved(server) || may_have_moved(other))
        };
        let is_second = self.lost.iter().any(may_be_twin) && !planted!("second-loss-goes-unnoted");
        self.lost.extend(had_pairs.then_some(server));
        self.singles.contains(&server) || had_pairs && is_second
    }

    /// Hears that the log may lack a loss. Any copy may then be the last, until the leader has seen its twin.
    pub(super) fn doubt(&mut self) {
        if !self.pairs.is_empty() && !planted!("rebuilt-log-knows-of-no-loss") {
            self.lost.insert(FORGOTTEN);
        }
    }

    /// Hears that these numbers have got other racks.
    pub(super) fn follow_racks(&mut self, changed: &[usize], before: &Map, after: &Map) {
        // A lost server's rack is known only by its number, which a server of another rack may get.
        for &at in changed.iter().filter(|_| !planted!("lost-rack-goes-with-its-number")) {
            let is_mate = |it: &usize| !changed.contains(it) && !before.are_apart(at, *it);
            if self.lost.contains(&at)
                && !self.may_share_racks
                && let Some(mate) = before.numbers().find(is_mate)
            {
                self.lost.remove(&at);
                self.lost.insert(mate);
            }
        }
        let servers = &self.pairs | &self.lost;
        self.may_share_racks |= changed.iter().filter(|at| servers.contains(at)).any(|&at| {
            servers.iter().any(|&other| come_together(at, other, before, after))
                && !planted!("lost-number-changes-its-rack")
                && !planted!("new-rack-goes-unchecked")
        });
    }

    /// Whether `mend` would be news, and each pair has a copy on a `surveyed` server that shows if it is true.
    pub fn could_be_mended(
        &self,
        (surveyed, silent): (&BTreeSet<usize>, &BTreeSet<usize>),
        is_emptied: impl Fn(usize) -> bool,
        map: &Map,
    ) -> bool {
        let mut unseen = &(&self.pairs - surveyed) - &self.covered;
        let is_news = self.is_exposed() || !unseen.is_disjoint(silent);
        unseen.retain(|&at| !is_emptied(at) || planted!("emptied-server-hides-pairs"));
        let hides_no_pair = |&at: &usize| {
            silent.contains(&at)
                && (!unseen.union(&self.lost).any(|&it| self.may_be_twins(at, it, map))
                    || planted!("hidden-pair-is-mended"))
        };
        is_news && unseen.iter().all(hides_no_pair)
    }

    fn may_be_twins(&self, one: usize, other: usize, map: &Map) -> bool {
        one != other && (self.may_share_racks || map.are_apart(one, other))
    }

    /// Hears that each pair has both its copies, in different racks, on servers that are not `silent`.
    pub(super) fn mend(&mut self, silent: &BTreeSet<usize>) {
        self.covered.extend(&self.pairs & silent);
        self.may_share_racks = false;
        self.lost.clear();
    }
}
