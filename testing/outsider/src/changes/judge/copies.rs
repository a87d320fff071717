//! Promise 7. The other checks apply to its run too.

use std::collections::HashMap;

use super::{Judge, Verdict, earliest};
use crate::changes::record::{Answer, Call, Event, OLD_GROUPS, REPAIR, Record, SECOND, What};

impl Judge<'_> {
    pub(super) fn copies(&self, verdict: &mut Verdict) {
        let of = |call| self.record.events.iter().filter(move |event| event.call == call);
        let mut gone = HashMap::new();
        for read in of(Call::ReadParcel).filter(|read| read.answer == Answer::Gone) {
            earliest(gone.entry(read.object).or_default(), read.answered);
        }
        for event in of(Call::ReadParcel).chain(of(Call::Listed)) {
            let (life, case) = (&self.lives[&event.object], || self.show(event));
            let is_there = event.answer == Answer::Ok;
            let ends = [life.freed, gone.get(&event.object).copied().flatten()];
            if ends.into_iter().flatten().any(|end| end < event.asked) {
                verdict.check("parcel_risen", !is_there, case);
            }
            let Some(seal) = life.seal.filter(|seal| seal.answered < event.asked) else { continue };
            // The read that reports a lost lease is repeated.
            if event.answer != Answer::LeaseLost
                && !self.may_be_gone(life, &seal, event.answered)
                && !self.may_wait(event, seal.value)
            {
                let mut notes = self.notes(event.asked, event.answered);
                let is_alone = notes.any(|note| note.what == What::NoWardens);
                verdict.check(
                    if is_alone { "needs_wardens" } else { "unreadable" },
                    is_there,
                    case,
                );
            }
        }
        for read in of(Call::ReadStream).filter(|read| !self.may_wait(read, 2)) {
            verdict.check("stream_gone", read.answer == Answer::Ok, || self.show(read));
        }
        for filled in of(Call::Filled) {
            verdict.check("table_full", filled.value == 0, || self.show(filled));
        }
        for loss in self.record.notes.iter().filter(|note| note.what == What::CopiesLost) {
            let in_time = loss.from..loss.to.min(loss.from + REPAIR);
            let succeeded = |it: &Event| it.answer == Answer::Ok && in_time.contains(&it.asked);
            let case = || format!("the loss at {} s", (loss.from - self.record.began) / SECOND);
            verdict.check("late_repair", of(Call::Inspected).any(succeeded), case);
            // New data goes elsewhere, even before a silent server is given up.
            let is_early = |it: &Event| succeeded(it) && it.answered < loss.from + 10 * SECOND;
            let is_served = of(Call::Seal).any(|seal| seal.value == 2 && is_early(seal));
            verdict.check("unserved", is_served && of(Call::Append).any(is_early), case);
        }
    }

    /// Whether the reader was paused, or each copy may have been on a silent server.
    fn may_wait(&self, read: &Event, copies: u32) -> bool {
        let notes = || self.notes(read.asked - SECOND, read.answered).map(|note| note.what);
        let is_single = copies < 2 || notes().any(|what| what == What::CopiesLost);
        notes().any(|what| match what {
            What::Paused(client) => client == read.client,
            What::NodePaused(_) => is_single,
            What::NodeKilled(_) => copies < 2,
            _ => false,
        })
    }
}

/// Falsifies one kind of answer at a time, and gives the checks that did not notice.
pub(super) fn forgeries_missed(record: &Record) -> Vec<&'static str> {
    type Forgery = (&'static str, Call, fn(&mut Event));
    let forgeries: [Forgery; 11] = [
        ("parcel_gone", Call::ReadParcel, |read| read.answer = Answer::Gone),
        ("unreadable", Call::ReadParcel, |read| read.answer = Answer::Busy),
        ("needs_wardens", Call::ReadParcel, |read| read.answer = Answer::Busy),
        ("parcel_risen", Call::ReadParcel, |read| read.answer = Answer::Ok),
        ("parcel_risen", Call::ReadParcel, |it| (it.call, it.answer) = (Call::Listed, Answer::Ok)),
        ("stream_gone", Call::ReadStream, |read| read.answer = Answer::LeaseLost),
        ("corrupt", Call::ReadStream, |read| read.answer = Answer::WrongBytes),
        ("late_repair", Call::Inspected, |inspection| inspection.asked += REPAIR),
        ("table_full", Call::Filled, |filled| filled.value = 1),
        ("unserved", Call::Seal, |seal| seal.answer = Answer::Busy),
        ("unserved", Call::Append, |append| append.answer = Answer::Busy),
    ];
    let mut record = record.clone();
    record.events.retain(|event| event.call != Call::Page);
    // Of parcels, only those are forged that a loss would have excused, had they had one copy.
    let judge = Judge::new(&record);
    // After an upgrade they are the old ones that have been through a drain, and only reads are forged.
    let is_upgraded = judge.lives.values().any(|life| life.group == OLD_GROUPS);
    let has_survived = |read: &Event| {
        if judge.lives[&read.object].group == OLD_GROUPS {
            return record
                .notes
                .iter()
                .any(|it| matches!(it.what, What::Emptied(_)) && it.to < read.asked);
        }
        let seal = judge.lives[&read.object].seal.filter(|seal| seal.value == 2);
        let mut notes = seal.iter().flat_map(|seal| judge.notes(seal.answered, read.asked));
        notes.any(|note| matches!(note.what, What::MemoryLost(_)))
    };
    let is_missed = |(name, call, forge): &Forgery| {
        let mut forged = record.clone();
        let events = forged.events.iter_mut().filter(|event| event.call == *call);
        events.filter(|event| *call != Call::ReadParcel || has_survived(event)).for_each(forge);
        !Judge::new(&forged).judge().violations.contains_key(name)
    };
    forgeries
        .into_iter()
        .filter(|it| !is_upgraded || it.1 == Call::ReadParcel)
        .filter(is_missed)
        .map(|(name, ..)| name)
        .collect()
}
