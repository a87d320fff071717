//! The moved parts that are yet to be sealed, and which hosts may take them.

use std::collections::{BTreeMap, BTreeSet};

use super::count::Parcels;
use super::indexes::Indexes;
use super::sight::{PARTS_AT_ONCE, Sight, room};
use keelring_protocol::layout::{Copies, GroupId, Name, PAGE_SIZE, Part, ServerState, Spot};
use keelring_protocol::map::Map;
use keelring_protocol::planted;

/// The most kinds in one load. They share all round trips but those of their seals.
const KINDS_AT_ONCE: usize = 64;

/// A moved part to seal.
#[derive(Clone, Copy)]
pub(super) struct Job {
    /// The part to copy. In a repair, that is the twin of the one that has this name.
    pub source: Spot,
    pub name: Name,
    /// The length of its parcel.
    pub len: u64,
}

impl Job {
    /// About how many pages its part has.
    fn pages(&self) -> usize {
        (self.len as usize).div_ceil(PAGE_SIZE).min(Part::SUMMED_PAGES_MAX)
    }
}

/// What the jobs have in common that can be sealed together. Repairs come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    pub replaces_source: bool,
    pub group: GroupId,
    pub copies: Copies,
    /// The servers of the source, of the copy that is replaced, and of the one that stays.
    pub from: usize,
    pub replaced: usize,
    pub kept: Option<usize>,
    /// The host, if it [has been chosen](Jobs::keep_together).
    pub to: Option<usize>,
}

impl Kind {
    fn suits(&self, map: &Map, host: usize) -> bool {
        let is_apart = |kept| {
            map.are_apart(kept, host) || kept != host && planted!("moved-part-ignores-racks")
        };
        self.kept.is_none_or(is_apart) && self.to.is_none_or(|to| to == host)
    }
}

/// Jobs whose sources are on one server, in the order of their kinds.
pub(super) type Load = Vec<(Kind, Job)>;

#[derive(Default)]
pub(super) struct Jobs {
    kinds: BTreeMap<Kind, Vec<Job>>,
    /// The sources take turns, and this one is next.
    next_source: usize,
}

impl Jobs {
    pub fn is_empty(&self) -> bool {
        self.kinds.is_empty()
    }

    pub fn len(&self) -> usize {
        self.kinds.values().map(Vec::len).sum()
    }

    pub fn has_repairs(&self) -> bool {
        self.kinds.keys().any(|kind| !kind.replaces_source)
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.kinds.values().flatten().map(|job| job.name)
    }

    /// The groups that have a pair without two sound copies in two racks. A drain alone leaves a pair whole.
    pub fn unsettled(&self, map: &Map) -> impl Iterator<Item = GroupId> {
        let only_drains = |kind: &Kind| {
            kind.replaces_source
                && map.server_state(kind.from) == ServerState::Draining
                && kind.kept.is_some_and(|kept| map.are_apart(kept, kind.from))
                && !planted!("drain-keeps-a-repair-open")
        };
        let pairs = self.kinds.keys().filter(|kind| kind.copies == Copies::Two);
        pairs.filter(move |kind| !only_drains(kind)).map(|kind| kind.group)
    }

    /// The parcels that lack a copy of some part, or have both in one rack.
    pub fn lacking(&self, map: &Map) -> Parcels {
        let shares_a_rack = |kind: &Kind| {
            kind.kept.is_some_and(|kept| !map.are_apart(kept, kind.from))
                && !planted!("shared-rack-is-not-counted")
        };
        let urgent =
            self.kinds.iter().filter(|(kind, _)| !kind.replaces_source || shares_a_rack(kind));
        urgent.flat_map(|(kind, jobs)| jobs.iter().map(|it| (kind.group, it.name.nonce))).collect()
    }

    pub fn add(&mut self, jobs: impl IntoIterator<Item = (Kind, Job)>) {
        jobs.into_iter().for_each(|(kind, job)| self.kinds.entry(kind).or_default().push(job));
    }

    pub fn append(&mut self, other: Jobs) {
        other
            .kinds
            .into_iter()
            .for_each(|(kind, jobs)| self.kinds.entry(kind).or_default().extend(jobs));
    }

    /// Takes some jobs whose moved parts may lie on this server, and that it `wants`. At least so many are `left`,
    /// and they have about so many `pages` at most.
    pub fn take(
        &mut self,
        map: &Map,
        host: usize,
        (left, mut pages): (usize, usize),
        wants: impl Fn(&Kind) -> bool,
    ) -> Load {
        let most = PARTS_AT_ONCE.min(self.len().saturating_sub(left));
        let suits = |kind: &Kind| kind.suits(map, host) && wants(kind);
        let source = |kind: Kind| (kind.replaces_source, kind.from < self.next_source, kind.from);
        let (mut first, mut load) = (None, Load::new());
        for &kind in self.kinds.keys() {
            if first.is_none_or(|it| source(kind) < source(it)) && suits(&kind) {
                first = Some(kind);
            }
        }
        let alike = self
            .kinds
            .iter_mut()
            .filter(|(it, _)| first.map(source) == Some(source(**it)) && suits(it));
        for (&kind, jobs) in
            alike.take(if planted!("load-has-one-group") { 1 } else { KINDS_AT_ONCE })
        {
            let start = load.len();
            while let Some(job) = jobs.pop_if(|_| load.len() < most && pages > 0) {
                pages = pages.saturating_sub(job.pages());
                load.push((kind, job));
            }
            load[start..].reverse();
        }
        self.next_source = first.map_or(self.next_source, |it| it.from + 1);
        self.kinds.retain(|_, jobs| !jobs.is_empty());
        load
    }

    /// Chooses one of these hosts for all the parts of a parcel that leave a server, if one may have room for them.
    /// That is the one to which some have gone before, or else the one that stays emptiest. Gives the chosen hosts.
    pub fn keep_together(
        &mut self,
        sight: &Sight,
        indexes: &Indexes,
        hosts: &[usize],
    ) -> BTreeSet<usize> {
        let mut booked = BTreeMap::<usize, usize>::new();
        let hosts = Vec::from_iter(
            hosts.iter().map(|&at| (at, sight.is_slow(at), room(&sight.conns[&at]))),
        );
        for (kind, mut jobs) in std::mem::take(&mut self.kinds) {
            let kind = Kind { to: None, ..kind };
            let hosts = Vec::from_iter(
                hosts.iter().filter(|it| kind.replaces_source && kind.suits(&sight.map, it.0)),
            );
            jobs.sort_by_key(|it| (!hosts.is_empty()).then_some(it.name.nonce));
            for parts in jobs.chunk_by(|one, other| one.name.nonce == other.name.nonce) {
                let Job { name, len, .. } = parts[0];
                let pages = (len as usize).div_ceil(PAGE_SIZE).min(parts.len() * Part::PAGES_MAX);
                let earlier = indexes.siblings(name).map(Spot::server).find(|&at| at != kind.from);
                let rank = |&&(at, is_slow, room): &&(usize, bool, usize)| {
                    let used = booked.get(&at).unwrap_or(&0) + pages;
                    (used < room || earlier == Some(at))
                        .then(|| (earlier != Some(at), is_slow, (used << 20) / room.max(1), at))
                };
                let is_split =
                    (parts.len() > 1 || earlier.is_some()) && !planted!("drain-splits-a-parcel");
                let to =
                    hosts.iter().take_while(|_| is_split).filter_map(rank).min().map(|(.., at)| at);
                to.inspect(|&at| *booked.entry(at).or_default() += pages);
                self.add(parts.iter().map(|&job| (Kind { to, ..kind }, job)));
            }
        }
        booked.into_keys().collect()
    }
}
