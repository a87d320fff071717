//! What a play's clients may be told. It knows only what they have done and what has befallen the pool.
//! Unlike the storms' log of parcels, it excuses nothing that the play has not named.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelring_protocol::client::parcels::{Listing, ParcelError, ParcelRef};
use keelring_protocol::layout::GroupId;

use crate::base::executor::Time;

/// A time that no run reaches.
const NEVER: Time = Time::MAX;

/// When something began, and when it was confirmed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Event(pub Time, pub Time);

impl Event {
    pub const NONE: Event = Event(NEVER, NEVER);

    pub fn begin(&mut self, now: Time) {
        self.0 = self.0.min(now);
    }

    pub fn confirm(&mut self, now: Time) {
        *self = Event(self.0.min(now), self.1.min(now));
    }
}

/// A seal that has begun. Its key is its number.
#[derive(Clone, Debug)]
pub(super) struct Parcel {
    pub group: GroupId,
    /// The server of each page.
    pub servers: Vec<usize>,
    /// What its first pages begin with.
    pub words: Vec<u64>,
    pub reference: Option<ParcelRef>,
    pub sealed: Event,
    pub freed: Event,
    /// When a server lost a part of it.
    pub lost_at: Time,
    /// Whether it has two copies.
    pub is_pair: bool,
    /// Whether one of its servers has been drained.
    pub may_have_moved: bool,
    /// Whether a loss may have taken it from wherever it was by then. A list must say so, if it has.
    pub is_at_risk: bool,
}

/// One group, from its first join to its end.
#[derive(Debug)]
pub(super) struct Run {
    pub name: String,
    pub keep: Duration,
    /// When its last join began.
    pub joined_at: Time,
    /// When a member last left, or died.
    pub left_at: Time,
    pub end: Event,
    /// When a close was confirmed.
    pub closed_at: Time,
    pub may_have_expired: bool,
    pub may_be_partly_lost: bool,
    /// The wardens may have lost a group of which no server shows a trace.
    pub may_be_forgotten: bool,
}

#[derive(Default)]
pub(super) struct Oracle {
    pub runs: BTreeMap<GroupId, Run>,
    /// The newest group of each name.
    pub named: BTreeMap<String, GroupId>,
    pub parcels: Vec<Parcel>,
    /// When a read first called each of them gone.
    pub called_gone: BTreeMap<usize, Time>,
    /// The keys of the first parcels, if an earlier release has sealed those.
    pub old_keys: Vec<&'static [u8]>,
    /// The servers whose memory has been damaged, and not repaired.
    pub damaged: BTreeSet<usize>,
    pub draining: BTreeSet<usize>,
    pub has_had_a_cold_start: bool,
    /// When the wardens' disks last went back.
    pub restored_at: Option<Time>,
    /// Whether the wardens have had cause to doubt every group.
    pub is_in_doubt: bool,
}

impl Oracle {
    pub fn run(&mut self, group: GroupId) -> &mut Run {
        self.runs.get_mut(&group).expect("it was joined")
    }

    /// The parcels that must be there, with their numbers.
    pub fn kept(&self, group: GroupId, since: Time) -> impl Iterator<Item = (usize, &Parcel)> {
        let lives = self.runs[&group].end.0 == NEVER && !self.runs[&group].may_have_expired;
        self.untouched(group, since).filter(move |_| lives)
    }

    /// Those that only the group's end can have taken.
    fn untouched(&self, group: GroupId, since: Time) -> impl Iterator<Item = (usize, &Parcel)> {
        self.unfreed(group, since).filter(|(_, it)| !it.is_at_risk)
    }

    /// Those, and the ones at risk.
    pub fn unfreed(&self, group: GroupId, since: Time) -> impl Iterator<Item = (usize, &Parcel)> {
        self.parcels.iter().enumerate().filter(move |(_, it)| {
            let is_freed = it.freed.0 < NEVER;
            it.group == group && it.sealed.1 <= since && !is_freed && it.lost_at == NEVER
        })
    }

    /// From when a parcel must be gone. Wardens that have forgotten a close may let its group go on.
    pub fn gone_at(&self, number: usize) -> Time {
        let parcel = &self.parcels[number];
        let closed_at = Some(self.runs[&parcel.group].closed_at).filter(|at| parcel.sealed.0 < *at);
        // A list may have a root that has outlived another part.
        let is_final = !parcel.is_at_risk
            && parcel.lost_at == NEVER
            && !self.runs[&parcel.group].may_be_forgotten;
        let called_gone = self.called_gone.get(&number).copied().filter(|_| is_final);
        closed_at.into_iter().chain(called_gone).fold(parcel.freed.1, Time::min)
    }

    fn may_have_ended(&self, group: GroupId) -> bool {
        let run = &self.runs[&group];
        let is_forgotten =
            run.may_be_forgotten && self.kept(group, NEVER - Time::from_secs(1)).count() == 0;
        run.end.0 < NEVER || run.may_have_expired || is_forgotten
    }

    /// A join that began at `began` has given this group.
    pub fn joined(&mut self, group: GroupId, run: Run, began: Time) -> Result<(), String> {
        let (now, keep) = (run.left_at, run.keep);
        if let Some(known) = self.runs.get_mut(&group) {
            if known.end.1 < began && !known.may_be_forgotten {
                return Err(format!("a join gives {known:?}, which had ended"));
            }
            (known.keep, known.joined_at) = (known.keep.max(keep), began);
            known.may_have_expired = false;
            return Ok(());
        }
        if let Some(earlier) = self.named.insert(run.name.clone(), group) {
            if !self.may_have_ended(earlier) {
                return Err(format!("a join makes a new group beside {:?}", self.runs[&earlier]));
            }
            self.run(earlier).end.confirm(now);
        }
        self.runs.insert(group, run);
        Ok(())
    }

    pub fn ended(&mut self, group: GroupId, now: Time) -> Result<(), String> {
        let is_lawful = self.may_have_ended(group);
        let run = self.run(group);
        let verdict = is_lawful.then_some(()).ok_or(format!("{run:?} has ended"));
        run.end.confirm(now);
        verdict
    }

    /// A list or a seal that began at `began` has succeeded. A seal asks no warden, so only a close
    /// that has been confirmed must stop it.
    pub fn lived(&self, group: GroupId, began: Time, is_seal: bool) -> Result<(), String> {
        let run = &self.runs[&group];
        let is_lawful =
            began <= if is_seal { run.closed_at } else { run.end.1 } || run.may_be_forgotten;
        is_lawful.then_some(()).ok_or(format!("{run:?} is used after its end"))
    }

    /// A server has lost its parts.
    pub fn lose(&mut self, server: usize, now: Time) {
        self.damaged.remove(&server);
        // The server may have gone before the wardens could check their disks against it.
        self.is_in_doubt |= self.has_had_a_cold_start;
        self.risk(|it| it.may_have_moved && !it.is_pair);
        let is_there =
            |it: &&mut Parcel| it.servers.contains(&server) && !it.may_have_moved && !it.is_pair;
        for parcel in self.parcels.iter_mut().filter(is_there) {
            parcel.lost_at = parcel.lost_at.min(now);
            self.runs.get_mut(&parcel.group).expect("it was joined").may_be_partly_lost = true;
        }
    }

    pub fn risk(&mut self, is_hit: impl Fn(&Parcel) -> bool) {
        for parcel in self.parcels.iter_mut().filter(|it| is_hit(it)) {
            parcel.is_at_risk = true;
            self.runs.get_mut(&parcel.group).expect("it was joined").may_be_partly_lost = true;
        }
    }

    pub fn drain(&mut self, server: usize) {
        self.draining.insert(server);
        self.parcels.iter_mut().for_each(|it| it.may_have_moved |= it.servers.contains(&server));
    }

    /// The number of the parcel that has this key.
    pub fn number(&self, key: &[u8]) -> usize {
        let old = self.old_keys.iter().position(|it| *it == key);
        old.unwrap_or(key.try_into().map_or(usize::MAX, usize::from_le_bytes))
    }

    pub fn listed(&self, group: GroupId, began: Time, listing: &Listing) -> Result<(), String> {
        self.lived(group, began, false)?;
        let run = &self.runs[&group];
        let number = |key: &[u8]| self.number(key);
        let listed = BTreeSet::from_iter(listing.parcels.iter().map(|it| number(&it.key)));
        let is_right = |key: &[u8], reference| {
            self.parcels.get(number(key)).is_some_and(|it| {
                let is_same = it.reference.is_none_or(|known| known == reference);
                it.group == group && self.gone_at(number(key)) >= began && is_same
            })
        };
        let is_damaged = |it: &Parcel| it.servers.iter().any(|at| self.damaged.contains(at));
        let ours = self.parcels.iter().filter(|it| it.group == group && it.sealed.1 < NEVER);
        let mut ours = ours.filter(|it| it.freed.0 == NEVER);
        // A root that is left may pass for its parcel. The library looks for those, once it is told of a loss.
        let must_warn = ours.any(|it| it.lost_at < began || is_damaged(it));
        let lacks = |&(at, it): &(usize, &Parcel)| !listed.contains(&at) && !is_damaged(it);
        let complaint = match listing.loss {
            _ if listed.len() < listing.parcels.len() => "has a parcel twice",
            _ if !listing.parcels.iter().all(|it| is_right(&it.key, it.reference)) => {
                "has a parcel that is freed, or is not the group's"
            }
            // Wardens that have forgotten a close take its parcels for lost.
            Some(_) if run.may_be_forgotten && run.end.0 < NEVER => return Ok(()),
            _ if self.untouched(group, began).any(|it| lacks(&it)) => "lacks a parcel",
            None if must_warn || self.unfreed(group, began).any(|it| lacks(&it)) => "hides a loss",
            Some(ParcelError::PartlyLost { .. }) if run.may_be_partly_lost || self.is_in_doubt => {
                return Ok(());
            }
            Some(ParcelError::Corrupt { server }) if self.damaged.contains(&server) => {
                return Ok(());
            }
            Some(_) => "reports a loss that never was",
            None => return Ok(()),
        };
        Err(format!("a list {complaint}: {listing:?} of {run:?}"))
    }
}
