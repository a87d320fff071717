//! Checks a history of joins, seals, reads, lists, frees and closes against promise 6. Names are used again
//! after a close, and no group expires. Only the order of calls in time tells two groups of one name apart.
//!
//! Wardens that have forgotten a close may let its group go on, for a member that never heard of the close.
//! What was sealed before stays gone. What that member seals afterwards lasts until the group is closed again,
//! and no later job's list may call that its own without reporting a loss.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// A membership: the group's name, and when its join began and ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member(pub u8, pub f64, pub f64);

/// What happened. Parcels go by the seed of their contents, and each lies on one server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are in the variants' descriptions")]
pub enum What {
    /// A seal has succeeded.
    Sealed { by: Member, parcel: u64, server: usize },
    /// A free is about to begin, or has succeeded.
    Free { parcel: u64, is_done: bool },
    /// A close is about to begin, or has succeeded.
    Close { by: Member, is_done: bool },
    /// A read has given the sealed bytes, other bytes, or `Gone`.
    Read { parcel: u64, is_exact: Option<bool> },
    /// A list has given these parcels, as all or as the survivors of a loss.
    Listed { by: Member, parcels: BTreeSet<u64>, is_whole: bool },
    /// A member was told that its group has ended.
    Ended { by: Member },
    /// A server has lost its memory, and has been formatted.
    Wiped { server: usize },
    /// All wardens have started again on old disks.
    Forgotten,
}

/// Something that happened between two times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call(pub f64, pub f64, pub What);

struct Parcel {
    by: Member,
    server: usize,
    sealed_at: f64,
}

/// A history, sorted for the questions that the promise asks.
#[derive(Default)]
struct Facts {
    parcels: BTreeMap<u64, Parcel>,
    /// When a parcel's first free began, and when the first had succeeded.
    frees: BTreeMap<u64, [f64; 2]>,
    /// When each close began, and when each had succeeded.
    closes: [Vec<(Member, f64)>; 2],
    /// The members whose lists had each parcel.
    listers: BTreeMap<u64, Vec<Member>>,
    wipes: Vec<(usize, f64, f64)>,
    forgotten_at: Vec<f64>,
}

/// Whether `one` is in the group of `other`, or in a later one of that name.
fn is_as_late(one: Member, other: Member) -> bool {
    one == other || one.0 == other.0 && one.1 > other.2
}

impl Facts {
    /// By when a close of this member's group, or of a later one, had succeeded.
    fn closed_at(&self, member: Member) -> f64 {
        let closes = self.closes[1].iter().filter(|it| is_as_late(it.0, member));
        closes.map(|it| it.1).fold(f64::INFINITY, f64::min)
    }

    /// Whether a group that had this name at `from` may have been closed by `to`.
    fn may_be_closed(&self, name: u8, from: f64, to: f64) -> bool {
        let closes_again = |by: Member, at: f64| {
            let own = self.closes[1].iter().filter(|it| it.0 == by && it.1 >= at);
            let done = own.map(|it| it.1).reduce(f64::min);
            self.is_revived(by, done.unwrap_or(at).min(to)) && done.is_none_or(|it| it >= from)
        };
        self.closes[0].iter().any(|&(by, at)| {
            by.0 == name && at <= to && (self.closed_at(by) >= from || closes_again(by, at))
        })
    }

    /// Whether this member's group was closed, and the wardens had gone back to old disks since, by `now`.
    fn is_revived(&self, member: Member, now: f64) -> bool {
        self.forgotten_at.iter().any(|&at| at < now && self.closed_at(member) < at)
    }

    /// Whether a parcel was sealed into a revived group that had been closed before this member joined.
    fn is_an_earlier_jobs(&self, number: u64, member: Member) -> bool {
        self.parcels.get(&number).is_some_and(|it| {
            self.is_revived(it.by, it.sealed_at) && self.closed_at(it.by) < member.1
        })
    }

    /// By when a close had succeeded that took this parcel. The order of joins says nothing about
    /// a revived group, so its members are known by having sealed or listed the parcel.
    fn ended_at(&self, number: u64, parcel: &Parcel) -> f64 {
        if !self.is_revived(parcel.by, parcel.sealed_at) {
            return self.closed_at(parcel.by);
        }
        let has_listed = |by| self.listers.get(&number).is_some_and(|all| all.contains(&by));
        let takes_it = |&&(by, at): &&(Member, f64)| {
            (by == parcel.by || has_listed(by)) && self.is_revived(parcel.by, at)
        };
        self.closes[1].iter().filter(takes_it).map(|it| it.1).fold(f64::INFINITY, f64::min)
    }

    fn may_be_taken(&self, number: u64, until: f64) -> bool {
        let (Parcel { by, server, .. }, free) = (&self.parcels[&number], self.frees.get(&number));
        let is_wiped = |it: &(usize, f64, f64)| it.0 == *server && it.1 <= until && it.2 >= by.1;
        free.is_some_and(|it| it[0] <= until) || self.wipes.iter().any(is_wiped)
    }

    /// Whether this member's group has given its name up, but is still being emptied: a close is under way,
    /// and only members that joined since that began have succeeded with theirs.
    fn is_closing(&self, member: Member, now: f64) -> bool {
        let done = || self.closes[1].iter().filter(|it| it.1 < now && is_as_late(it.0, member));
        let is_under_way = |&(by, at): &(Member, f64)| {
            by.0 == member.0
                && done().all(|it| it.0 != member && it.0.2 > at)
                && self.closes[1].iter().any(|it| it.0 == by && it.1 >= now)
                && self.closed_at(by) >= member.1
        };
        done().next().is_some() && self.closes[0].iter().any(is_under_way)
    }

    fn is_freed(&self, number: u64, since: f64) -> bool {
        self.frees.get(&number).is_some_and(|it| it[1] < since)
    }

    /// A read asks no warden, so it may succeed for longer than a list.
    fn may_be_read(&self, number: u64, since: f64) -> bool {
        let is_closing = |it: &Parcel| self.is_closing(it.by, since);
        !self.must_be_gone(number, since)
            || !self.is_freed(number, since) && self.parcels.get(&number).is_some_and(is_closing)
    }

    fn must_be_gone(&self, number: u64, since: f64) -> bool {
        self.is_freed(number, since)
            || self.parcels.get(&number).is_some_and(|it| self.ended_at(number, it) < since)
    }

    fn complaint(&self, Call(began, ended, what): &Call) -> Option<String> {
        let is_kept = |number: u64, joined_at: f64| {
            let by = self.parcels[&number].by;
            !self.may_be_taken(number, *ended)
                && !self.may_be_closed(by.0, by.1.min(joined_at), *ended)
        };
        let has_forgotten =
            |since: f64| self.forgotten_at.iter().any(|at| (since..=*ended).contains(at));
        let text = match *what {
            What::Sealed { by, .. } | What::Listed { by, .. }
                if self.closed_at(by) < *began && !has_forgotten(by.1) =>
            {
                "a closed group is used".into()
            }
            What::Read { is_exact: Some(false), .. } => "a read gives other bytes".into(),
            What::Read { parcel, is_exact: Some(true) } if !self.may_be_read(parcel, *began) => {
                "a parcel has risen".into()
            }
            What::Read { parcel, is_exact: None }
                if self.parcels.contains_key(&parcel) && is_kept(parcel, *ended) =>
            {
                "a parcel is gone".into()
            }
            What::Ended { by }
                if !self.may_be_closed(by.0, by.1, *ended) && !has_forgotten(by.1) =>
            {
                "a group has ended".into()
            }
            What::Listed { by, ref parcels, is_whole } => {
                let is_foreign = |it: &u64| {
                    self.parcels.get(it).is_some_and(|it| it.by.0 != by.0)
                        || is_whole && self.is_an_earlier_jobs(*it, by)
                };
                let ours =
                    self.parcels.iter().filter(|it| it.1.by.0 == by.0 && it.1.sealed_at < *began);
                let mut lacking = ours.filter(|it| !parcels.contains(it.0));
                let is_due = |&(&number, it): &(&u64, &Parcel)| {
                    let is_freed = self.frees.get(&number).is_some_and(|it| it[0] <= *ended);
                    let is_open = || !self.may_be_closed(by.0, it.by.1.min(by.1), *ended);
                    !is_freed && (is_whole || !self.may_be_taken(number, *ended)) && is_open()
                };
                if let Some(it) =
                    parcels.iter().find(|it| is_foreign(it) || self.must_be_gone(**it, *began))
                {
                    format!("a list has {it}, which is not the group's")
                } else if !is_whole
                    && !has_forgotten(0.0)
                    && self.wipes.iter().all(|it| it.1 > *ended)
                {
                    "a list reports a loss that never was".into()
                } else {
                    format!("a list lacks {}", lacking.find(is_due)?.0)
                }
            }
            _ => return None,
        };
        Some(text)
    }
}

/// Describes each call that breaks the promise.
pub fn judge(history: &[Call]) -> Vec<String> {
    let mut facts = Facts::default();
    for &Call(began, ended, ref what) in history {
        match *what {
            What::Sealed { by, parcel, server } => {
                _ = facts.parcels.insert(parcel, Parcel { by, server, sealed_at: ended })
            }
            What::Free { parcel, is_done } => {
                let at = &mut facts.frees.entry(parcel).or_insert([f64::INFINITY; 2])
                    [usize::from(is_done)];
                *at = at.min(if is_done { ended } else { began });
            }
            What::Close { by, is_done } => {
                facts.closes[usize::from(is_done)].push((by, if is_done { ended } else { began }))
            }
            What::Listed { by, ref parcels, .. } => {
                parcels.iter().for_each(|&it| facts.listers.entry(it).or_default().push(by))
            }
            What::Wiped { server } => facts.wipes.push((server, began, ended)),
            What::Forgotten => facts.forgotten_at.extend([began, ended]),
            _ => {}
        }
    }
    let describe = |call: &Call| {
        let text = format!("{}: {call:?}", facts.complaint(call)?);
        Some(text.chars().take(200).collect())
    };
    history.iter().filter_map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::What::*;
    use super::*;

    const FIRST: Member = Member(0, 0.0, 0.1);
    const LATER: Member = Member(0, 5.0, 5.1);
    const CLOSE: [What; 2] =
        [Close { by: FIRST, is_done: false }, Close { by: FIRST, is_done: true }];

    /// The complaints about these events, which take a second each, after a seal of parcel 1.
    fn complaints(events: &[What]) -> usize {
        let events = [&[Sealed { by: FIRST, parcel: 1, server: 0 }], events].concat();
        let at = (1..).map(f64::from);
        judge(&Vec::from_iter(at.zip(events).map(|(at, what)| Call(at, at + 0.5, what)))).len()
    }

    fn list(by: Member, parcels: &[u64], is_whole: bool) -> What {
        Listed { by, parcels: parcels.iter().copied().collect(), is_whole }
    }

    #[test]
    fn lawful_histories_pass() {
        let gone = Read { parcel: 1, is_exact: None };
        assert_eq!(
            complaints(&[list(FIRST, &[1], true), Read { parcel: 1, is_exact: Some(true) }]),
            0
        );
        assert_eq!(complaints(&[Wiped { server: 0 }, gone.clone(), list(FIRST, &[], false)]), 0);
        assert_eq!(
            complaints(
                &[&CLOSE[..], &[Ended { by: FIRST }, gone, list(LATER, &[], true)]].concat()
            ),
            0
        );
    }

    #[test]
    fn a_seal_after_a_forgotten_close_lasts_until_the_next_close() {
        let sealed = Sealed { by: FIRST, parcel: 2, server: 0 };
        let read = |parcel| Read { parcel, is_exact: Some(true) };
        let after = |events: &[&[What]]| {
            complaints(&[&CLOSE[..], &[Forgotten, sealed.clone()], &events.concat()].concat())
        };
        let close = [false, true].map(|is_done| Close { by: LATER, is_done });
        assert_eq!(after(&[&[read(2), list(FIRST, &[2], false), list(LATER, &[2], false)]]), 0);
        assert_eq!(after(&[&CLOSE, &[Ended { by: LATER }]]), 0);

        assert_eq!(after(&[&[Ended { by: LATER }]]), 1);
        assert_eq!(after(&[&[read(1)]]), 1);
        assert_eq!(after(&[&[list(LATER, &[1, 2], false)]]), 1);
        assert_eq!(after(&[&[list(LATER, &[2], true)]]), 1);
        assert_eq!(after(&[&CLOSE, &[read(2)]]), 1);
        assert_eq!(after(&[&[list(LATER, &[2], false)], &close, &[read(2)]]), 1);
        assert_eq!(complaints(&[&CLOSE[..], &[sealed.clone(), Forgotten, read(2)]].concat()), 2);
    }

    #[test]
    fn a_later_groups_close_may_overtake_an_earlier_ones() {
        let later = Member(0, 2.1, 2.2);
        let count = |later, first_done, what| {
            let history = [
                Call(1.0, 1.1, Sealed { by: FIRST, parcel: 1, server: 0 }),
                Call(2.0, 2.0, Close { by: FIRST, is_done: false }),
                Call(2.0, first_done, Close { by: FIRST, is_done: true }),
                Call(3.0, 3.0, Close { by: later, is_done: false }),
                Call(3.0, 3.1, Close { by: later, is_done: true }),
                Call(4.0, 4.1, what),
            ];
            judge(&history).len()
        };
        let read = Read { parcel: 1, is_exact: Some(true) };
        assert_eq!(count(later, 5.0, read.clone()), 0);
        assert_eq!(count(later, 3.5, read.clone()), 1);
        assert_eq!(count(Member(0, 1.5, 1.6), 5.0, read), 1);
        assert_eq!(count(later, 5.0, list(Member(0, 3.2, 3.3), &[1], true)), 1);
    }

    #[test]
    fn each_planted_violation_is_found() {
        let freed = [Free { parcel: 1, is_done: false }, Free { parcel: 1, is_done: true }];
        let (exact, wiped) = (Read { parcel: 1, is_exact: Some(true) }, [Wiped { server: 0 }]);
        for (before, last) in [
            (&[][..], list(FIRST, &[], true)),
            (&[], list(FIRST, &[1], false)),
            (&[], list(Member(1, 0.0, 0.1), &[1], true)),
            (&[], Read { parcel: 1, is_exact: None }),
            (&[], Read { parcel: 1, is_exact: Some(false) }),
            (&[], Ended { by: FIRST }),
            (&[Wiped { server: 1 }], list(FIRST, &[], false)),
            (&[Forgotten], list(FIRST, &[], false)),
            (&wiped, list(FIRST, &[], true)),
            (&freed, exact.clone()),
            (&freed, list(FIRST, &[1], true)),
            (&CLOSE, exact),
            (&CLOSE, list(LATER, &[1], true)),
            (&CLOSE, Sealed { by: FIRST, parcel: 2, server: 0 }),
        ] {
            assert_eq!(complaints(&[before, std::slice::from_ref(&last)].concat()), 1, "{last:?}");
        }
    }
}
