//! Holds the record against the promises.

mod copies;

use std::collections::{BTreeMap, HashMap};

use crate::changes::record::{
    Answer, Call, Event, LIMIT, NEVER, Note, PAGES, Record, SECOND, Time, What,
};

/// How long a client may take to obey a setting.
const OBEYS: Time = 3 * SECOND / 2;

/// The life of a run of pages, or of a parcel.
#[derive(Default)]
struct Life {
    grab: Option<Event>,
    pages: i64,
    /// When its return or its seal began.
    left: Option<Time>,
    /// When the last transfer that succeeded began, and the last whole read of the parcel.
    used: Time,
    read: Time,
    group: u32,
    /// When its seal began. A seal can take effect although it fails, or its client dies before the answer.
    will_seal: Option<Time>,
    seal: Option<Event>,
    will_free: Option<Time>,
    freed: Option<Time>,
    listed: Option<Time>,
}

#[derive(Default)]
struct Verdict {
    violations: BTreeMap<&'static str, Vec<String>>,
    /// How often each check had something to judge.
    judged: BTreeMap<&'static str, usize>,
}

struct Judge<'a> {
    record: &'a Record,
    lives: HashMap<u64, Life>,
}

/// Prints the record's figures and the verdict, and says whether the run passed.
pub fn report(record: &Record) -> bool {
    let (mut calls, mut faults) = (BTreeMap::<_, BTreeMap<_, usize>>::new(), BTreeMap::new());
    for event in &record.events {
        *calls.entry(event.call).or_default().entry(event.answer).or_default() += 1;
    }
    for note in &record.notes {
        let name = format!("{:?}", note.what).split('(').next().unwrap_or_default().to_owned();
        *faults.entry(name).or_insert(0) += 1;
    }
    calls.iter().for_each(|(call, answers)| println!("{call:?}: {answers:?}"));
    let is_mark =
        |call| matches!(call, Call::Page | Call::WillSeal | Call::WillFree | Call::Listed);
    println!("calls: {}", record.events.iter().filter(|event| !is_mark(event.call)).count());
    let verdict = Judge::new(record).judge();
    println!("faults and changes: {faults:?}\njudged: {:?}", verdict.judged);
    for (name, cases) in &verdict.violations {
        println!("VIOLATION {name}: {}", cases.len());
        cases.iter().take(5).for_each(|case| println!("    {case}"));
    }
    record.failures.iter().for_each(|failure| println!("FAILURE {failure}"));
    let missed = if record.copies { copies::forgeries_missed } else { forgeries_missed }(record);
    println!("forgeries missed: {missed:?}");
    missed.is_empty() && verdict.violations.is_empty() && record.failures.is_empty()
}

/// Falsifies the record, to show that the checks which need reasoning can fail.
fn forgeries_missed(record: &Record) -> Vec<&'static str> {
    let mut forged = record.clone();
    forged.events.retain(|event| event.call != Call::WillFree);
    for event in forged.events.iter_mut().filter(|event| event.call == Call::Free) {
        event.answered -= SECOND;
    }
    for event in forged.events.iter_mut().filter(|event| event.call == Call::Read) {
        event.asked += 3 * SECOND;
    }
    forged.notes.retain(|note| !matches!(note.what, What::Paused(_) | What::Cut(_)));
    for note in &mut forged.notes {
        match note.what {
            What::Limited | What::Draining(_) | What::MemoryLost(_) => note.to += 20 * SECOND,
            What::Evicted(_) => note.to = note.from - 2 * SECOND,
            _ => {}
        }
    }
    let found = Judge::new(&forged).judge().violations;
    let mut names = vec!["double_hold", "untold", "evicted", "guessed", "parcel_gone", "unlisted"];
    names.extend(["read_after_free", "over_limit", "lent_while_draining", "outlived_eviction"]);
    names.retain(|name| !found.contains_key(name));
    names
}

fn earliest(time: &mut Option<Time>, other: Time) {
    *time = Some(time.map_or(other, |time| time.min(other)));
}

impl Verdict {
    fn check(&mut self, name: &'static str, holds: bool, case: impl FnOnce() -> String) {
        *self.judged.entry(name).or_default() += 1;
        if !holds {
            self.violations.entry(name).or_default().push(case());
        }
    }
}

impl<'a> Judge<'a> {
    fn new(record: &'a Record) -> Self {
        let mut lives = HashMap::<_, Life>::new();
        for event in record.events.iter().filter(|event| event.answer == Answer::Ok) {
            let life = lives.entry(event.object).or_default();
            match event.call {
                Call::Grab => life.grab = Some(*event),
                Call::Page => life.pages += 1,
                Call::Write | Call::Read => life.used = life.used.max(event.asked),
                Call::Return => life.left = Some(event.asked),
                Call::WillSeal => {
                    (life.left, life.will_seal) = (Some(event.asked), Some(event.asked));
                    life.group = event.value;
                }
                Call::Seal => life.seal = Some(*event),
                Call::ReadParcel if event.value == 1 => life.read = life.read.max(event.asked),
                Call::WillFree => earliest(&mut life.will_free, event.asked),
                Call::Free => earliest(&mut life.freed, event.answered),
                Call::Listed => life.listed = Some(event.asked),
                _ => {}
            }
        }
        Judge { record, lives }
    }

    fn show(&self, event: &Event) -> String {
        format!("at {:.3} s, {event:?}", (event.asked - self.record.began) as f64 / SECOND as f64)
    }

    fn notes(&self, from: Time, to: Time) -> impl Iterator<Item = &Note> {
        self.record.notes.iter().filter(move |note| note.from <= to && note.to >= from)
    }

    /// Whether a lease that was in use at `from` had cause to end by `to`.
    fn may_lose(&self, client: u16, servers: u16, from: Time, to: Time) -> bool {
        self.notes(from - SECOND, to).any(|note| match note.what {
            What::Killed(id) | What::Evicted(id) => id == client,
            What::Paused(id) => id == client && note.to - note.from > 2 * SECOND,
            What::MemoryLost(server) => servers & 1 << server != 0,
            _ => false,
        })
    }

    /// Whether a parcel had cause to be gone by `to`.
    fn may_be_gone(&self, life: &Life, seal: &Event, to: Time) -> bool {
        life.will_free.is_some_and(|time| time <= to)
            || self.notes(seal.asked, to).any(|note| match note.what {
                What::GroupLeft(group) => group == life.group,
                What::MemoryLost(_) if seal.value == 2 => false,
                What::MemoryLost(server) => self.may_lie_on(seal, note.from) & 1 << server != 0,
                _ => false,
            })
    }

    /// The servers that can have a part of a parcel at this time.
    fn may_lie_on(&self, seal: &Event, at: Time) -> u16 {
        let first = if seal.servers == 0 { u16::MAX } else { seal.servers };
        self.notes(seal.asked, at).fold(first, |servers, note| match note.what {
            What::Emptied(server) if servers & 1 << server != 0 => {
                let has_left = seal.answered < note.to && note.to < at;
                !(u16::from(has_left) << server)
            }
            _ => servers,
        })
    }

    /// Whether a call was made under a setting that its client had had the time to read.
    fn binds(&self, setting: &Note, event: &Event, connected: Time) -> bool {
        let mut from = setting.from.max(connected);
        let hinders = |note: &&Note| matches!(note.what, What::Paused(id) | What::Cut(id) if id == event.client);
        while let Some(note) = self.notes(from + 1, from + OBEYS).find(hinders) {
            from = note.to;
        }
        event.asked > from + OBEYS && event.answered < setting.to
    }

    fn judge(&self) -> Verdict {
        let mut verdict = Verdict::default();
        self.calls(&mut verdict);
        self.holds(&mut verdict);
        self.parcels(&mut verdict);
        self.settings(&mut verdict);
        if self.record.copies {
            self.copies(&mut verdict);
        }
        verdict
    }

    fn calls(&self, verdict: &mut Verdict) {
        let mut leases = HashMap::new();
        for page in self.record.events.iter().filter(|event| event.call == Call::Page) {
            earliest(leases.entry((page.client, page.lease)).or_default(), page.asked);
        }
        for event in self.record.events.iter().filter(|event| event.call != Call::Page) {
            let case = || self.show(event);
            verdict.check("surprise", event.answer != Answer::Surprise, case);
            let is_read = matches!(event.call, Call::Read | Call::ReadParcel | Call::ReadStream);
            if is_read {
                verdict.check("corrupt", event.answer != Answer::WrongBytes, case);
            }
            if event.answer == Answer::LeaseLost {
                let from = leases.get(&(event.client, event.lease)).copied().flatten().unwrap_or(0);
                let caused = self.may_lose(event.client, event.servers, from, event.answered);
                verdict.check("evicted", caused, case);
            } else if event.answer == Answer::Evicted {
                let mut notes = self.notes(0, event.answered);
                verdict.check(
                    "evicted",
                    notes.any(|n| n.what == What::Evicted(event.client)),
                    case,
                );
            }
            if !matches!(event.call, Call::Grab | Call::Read | Call::Write) {
                continue;
            }
            let is_refused = event.answer != Answer::Ok;
            for note in &self.record.notes {
                match note.what {
                    What::Evicted(id) if id == event.client && event.asked > note.to => {
                        verdict.check("outlived_eviction", is_refused, case)
                    }
                    What::NodeKilled(n) | What::NodePaused(n) | What::MemoryLost(n)
                        if event.asked > note.from + SECOND && event.answered < note.to =>
                    {
                        verdict.check("guessed", is_refused || event.servers & 1 << n == 0, case)
                    }
                    _ => {}
                }
            }
        }
    }

    /// Compares each hold of a page with the one before it.
    fn holds(&self, verdict: &mut Verdict) {
        let mut pages: Vec<_> =
            self.record.events.iter().filter(|e| e.call == Call::Page).collect();
        pages.sort_unstable_by_key(|page| (page.value, page.answered));
        for pair in pages.windows(2).filter(|pair| pair[0].value == pair[1].value) {
            let (first, second) = (pair[0], pair[1]);
            let case = || format!("{} and {}", self.show(first), self.show(second));
            let (life, at) = (&self.lives[&first.object], second.answered);
            let server = 1 << (first.value / PAGES);
            // A grab that was frozen half-way may answer with pages that have since moved on.
            if self.lives[&second.object].used == 0
                && second.asked + 2 * SECOND < at
                && self.may_lose(second.client, server, second.asked, at)
            {
                continue;
            }
            // A parcel gives up a page in a drain of that page's server. Its reads are still judged.
            let drain = What::Emptied((first.value / PAGES) as usize);
            let may_have_moved = (life.seal.map(|seal| seal.asked).or(life.will_seal))
                .is_some_and(|from| from < at && self.notes(from, at).any(|n| n.what == drain));
            let needed = if may_have_moved { life.used } else { life.used.max(life.read) };
            verdict.check("untold", needed < at, case);
            let is_free = match &life.seal {
                Some(seal) if may_have_moved || self.may_be_gone(life, seal, at) => true,
                Some(seal) if seal.answered < at => false,
                _ => {
                    life.left.unwrap_or(NEVER) < at
                        || self.may_lose(first.client, server, first.asked, at)
                }
            };
            verdict.check("double_hold", is_free, case);
        }
    }

    fn parcels(&self, verdict: &mut Verdict) {
        for event in self.record.events.iter().filter(|event| event.call == Call::ReadParcel) {
            let (life, case) = (&self.lives[&event.object], || self.show(event));
            if life.freed.is_some_and(|time| time < event.asked) {
                verdict.check("read_after_free", event.answer != Answer::Ok, case);
            }
            let Some(seal) = &life.seal else { continue };
            if seal.answered < event.asked && !self.may_be_gone(life, seal, event.answered) {
                let is_there = !matches!(event.answer, Answer::Gone | Answer::GroupEnded);
                verdict.check("parcel_gone", is_there, case);
                if self.notes(0, event.asked).any(|note| note.what == What::Killed(seal.client)) {
                    verdict.check("gone_with_its_writer", is_there, case);
                }
            }
        }
        for life in self.lives.values().filter(|life| life.group == 0) {
            if let Some(seal) = life.seal.filter(|seal| !self.may_be_gone(life, seal, NEVER)) {
                let was_read =
                    life.read > 0 && life.listed.is_some_and(|t| t < life.read + 5 * SECOND);
                verdict.check("unlisted", was_read, || self.show(&seal));
            }
        }
    }

    fn settings(&self, verdict: &mut Verdict) {
        for connect in self.record.events.iter().filter(|event| event.call == Call::Connect) {
            let lives = self.lives.values().filter_map(|life| Some((life.grab?, life)));
            let lives: Vec<_> = lives.filter(|(grab, _)| grab.client == connect.client).collect();
            for (grab, _) in &lives {
                for setting in self.notes(grab.asked, grab.asked) {
                    if !self.binds(setting, grab, connect.answered) {
                        continue;
                    }
                    if let What::Draining(server) = setting.what {
                        let is_elsewhere = grab.servers & 1 << server == 0;
                        verdict.check("lent_while_draining", is_elsewhere, || self.show(grab));
                    } else if setting.what == What::Limited && grab.client.is_multiple_of(2) {
                        // Only pages that a later transfer proved to be held are counted.
                        let at = grab.answered;
                        let held =
                            lives.iter().filter(|(g, life)| g.answered <= at && at < life.used);
                        let held: i64 = held.map(|(_, life)| life.pages).sum();
                        let case = || format!("{held} pages {}", self.show(grab));
                        verdict.check("over_limit", held <= LIMIT, case);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A page of server 1 is sealed at 10 s, and perhaps lent again at 30 s. The parcel is read at 50 s.
    fn record(notes: &[(What, Time, Time)], is_lent: bool, read: Answer) -> Record {
        let event = |call, object, second: Time, value| {
            let at = second * SECOND;
            Event { answered: at, value, servers: 2, ..Event::new(0, call, object, at) }
        };
        let mut events = vec![
            event(Call::Page, 1, 9, PAGES),
            event(Call::WillSeal, 1, 10, 1),
            event(Call::Seal, 1, 10, 0),
            Event { answer: read, ..event(Call::ReadParcel, 1, 50, 1) },
        ];
        events.extend(is_lent.then(|| event(Call::Page, 2, 30, PAGES)));
        let note = |&(what, from, to)| Note { what, from: from * SECOND, to: to * SECOND };
        let notes = notes.iter().map(note).collect();
        Record { copies: false, began: 0, events, notes, failures: vec![] }
    }

    fn names(record: &Record) -> Vec<&'static str> {
        Judge::new(record).judge().violations.into_keys().collect()
    }

    fn violations(notes: &[(What, Time, Time)], is_lent: bool, read: Answer) -> Vec<&'static str> {
        names(&record(notes, is_lent, read))
    }

    #[test]
    fn a_parcel_whose_seal_was_never_answered_moves_only_as_any_other_does() {
        let unanswered = |server, from, to, read| {
            let notes = [(What::Killed(0), 10, 99), (What::Emptied(server), from, to)];
            let mut record = record(&notes, true, read);
            record.events.retain(|event| event.call != Call::Seal);
            record
        };
        assert_eq!(names(&unanswered(1, 20, 25, Answer::Ok)), [""; 0]);
        assert_eq!(names(&unanswered(1, 20, 25, Answer::WrongBytes)), ["corrupt"]);
        for (server, from, to) in [(0, 20, 25), (1, 2, 8), (1, 31, 35)] {
            assert_eq!(names(&unanswered(server, from, to, Answer::Ok)), ["untold"]);
        }

        // A drain excuses no transfer of the page itself, and nothing that was never to be sealed.
        for call in [Call::Read, Call::Write] {
            let mut used = unanswered(1, 20, 25, Answer::Ok);
            used.events.push(Event::new(0, call, 1, 40 * SECOND));
            assert_eq!(names(&used), ["untold"]);
        }
        let mut unsealed = unanswered(1, 20, 25, Answer::Ok);
        unsealed.events.retain(|event| event.call != Call::WillSeal);
        assert_eq!(names(&unsealed), ["untold"]);
    }

    #[test]
    fn only_a_drain_of_its_server_in_between_frees_the_page_of_a_living_parcel() {
        let after =
            |server, from, to| violations(&[(What::Emptied(server), from, to)], true, Answer::Ok);
        assert!(after(1, 20, 25).is_empty());
        for (server, from, to) in [(0, 20, 25), (1, 2, 8), (1, 31, 35)] {
            assert_eq!(after(server, from, to), ["double_hold", "untold"]);
        }
    }

    #[test]
    fn a_moved_parcel_may_be_lost_only_with_a_server_that_can_have_it() {
        let after = |drained, lost| {
            let notes = [(What::Emptied(drained), 20, 25), (What::MemoryLost(lost), 40, 41)];
            violations(&notes, false, Answer::Gone)
        };
        assert!(after(1, 2).is_empty() && after(0, 1).is_empty());
        assert_eq!(after(1, 1), ["parcel_gone"]);
        assert_eq!(after(0, 2), ["parcel_gone"]);
        assert_eq!(violations(&[(What::Emptied(1), 20, 25)], false, Answer::Gone), ["parcel_gone"]);
    }
}
