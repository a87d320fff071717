//! Finding parts by their names, wherever the wardens have moved them, and choosing between two copies.
//!
//! A part that is found counts at once. A part that is missing or marked counts only if its server, asked
//! afterwards, has no map in which a forwarding of that part differs or is moving. The wardens publish such a
//! map on the server that they copy from, before they look whether the source is still there.
//!
//! One missing copy says nothing of the other, since a group ends server by server. So both are asked.
//!
//! A freer also needs the *stray* roots, which the wardens have replaced and not yet freed. So no root outlasts a
//! confirmed free, and a reader may use one that it has found by a map or an index of any age.
//!
//! A part is gone only if each copy, and each stray of a root, is marked or missing. No step undoes either. A freer's
//! claim proves nothing, because it is withdrawn if its commit does not follow.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::index::look_up;
use super::remote::{
    Denial, FoundPart, Lack, Outcomes, Premise, Remote, Sought, Source, Wanted, layout_of,
    read_parts,
};
use super::{Failure, ParcelError};
use crate::client::transfer::Delay;
use crate::layout::{Copies, Forwarding, Forwardings, Name, ShareWord, Spot, Strays};
use crate::{SERVERS_MAX, ServerSet, planted};

/// Which copies of a part a caller needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// One that nobody has begun to free.
    Whole,
    /// All that are left, with the strays of a root.
    All,
}

/// What has become of one part.
#[derive(Default)]
pub(super) struct Finding {
    /// With [`Goal::Whole`], this has one copy or none.
    pub found: Vec<FoundPart>,
    /// The copies that were not read, with the best one last.
    pub unread: Wanted,
    /// The strays of a root, which a reader never uses.
    strays: Vec<Sought>,
    lacks: Vec<(Sought, Lack)>,
    failure: Option<Failure>,
}

impl Finding {
    fn has(&self, goal: Goal) -> bool {
        goal == Goal::Whole && self.found.last().is_some_and(FoundPart::is_whole)
    }
}

fn as_moved_part(copy: Sought, Spot { link, format }: Spot) -> Sought {
    Sought { link, source: Source::Format(format), has_stamp: true, is_moved_part: true, ..copy }
}

/// One attempt of a call, under one map.
pub(super) struct Lookup<'a, R> {
    pub remote: &'a R,
    pub forwardings: Arc<Forwardings>,
    /// What needs one of these servers fails without a READ.
    pub silent: ServerSet,
}

impl<'a, R: Remote> Lookup<'a, R> {
    pub fn new(remote: &'a R, silent: ServerSet) -> Self {
        Lookup { remote, forwardings: remote.forwardings(), silent }
    }

    pub fn delay(&self, server: usize) -> Delay {
        let is_silent = server >= SERVERS_MAX || self.silent.contains(server);
        if is_silent { Delay::Silent } else { self.remote.delay(server) }
    }

    /// What we rely on when we look for these copies.
    pub fn premise<'b>(&self, copies: impl IntoIterator<Item = &'b Sought>) -> Premise {
        let numbers = copies.into_iter().map(|it| it.name.forwarding.into()).collect();
        Premise { forwardings: self.forwardings.clone(), numbers }
    }

    fn forwarding(&self, copy: &Sought) -> Option<&Forwarding> {
        self.forwardings
            .get(&copy.name.forwarding.into())
            .filter(|forwarding| !forwarding.index.is_empty())
    }

    /// Gives those of the copies that have moved their new places. Names the forwardings whose latest indexes cannot be
    /// read, and goes by older ones for those.
    pub async fn locate<'b>(
        &self,
        copies: impl Iterator<Item = &'b mut Sought>,
    ) -> Result<BTreeMap<u16, Failure>, R::Error> {
        Ok(self.consult(copies, Goal::Whole).await?.0)
    }

    /// The same, which also gives their stray moved parts. A reader tries older indexes if it cannot have the latest.
    async fn consult<'b>(
        &self,
        copies: impl Iterator<Item = &'b mut Sought>,
        goal: Goal,
    ) -> Result<(BTreeMap<u16, Failure>, Strays), R::Error> {
        let (mut by_forwarding, mut failures) = (BTreeMap::<u16, Vec<_>>::new(), BTreeMap::new());
        for copy in copies.filter(|copy| self.forwarding(copy).is_some()) {
            by_forwarding.entry(copy.name.forwarding).or_default().push(copy);
        }
        let mut all_strays = Strays::new();
        for (number, mut copies) in by_forwarding {
            let names = Vec::from_iter(copies.iter().map(|it| it.name));
            for stored in self.forwardings[&number.into()].usable() {
                match look_up(self.remote, (number, stored), &names, self.silent).await? {
                    Ok((index, strays)) => {
                        for copy in &mut copies {
                            **copy = index
                                .get(&copy.name)
                                .map_or(**copy, |&at| as_moved_part(**copy, at));
                        }
                        all_strays.extend(strays);
                        break;
                    }
                    Err(why) => _ = failures.entry(number).or_insert(why),
                }
                if goal == Goal::All {
                    break;
                }
            }
        }
        Ok((failures, all_strays))
    }

    /// Whether a copy of a part with so many copies may have been replaced, and yet be where it was sealed.
    fn may_be_stray(&self, copy: &Sought, count: usize) -> bool {
        let copies = if count > 1 { Copies::Two } else { Copies::One };
        !copy.is_moved_part
            && self.forwarding(copy).is_some_and(|it| it.stray_kinds.contains(&copies))
    }

    /// Makes the `unread` of each open finding the places at which to look.
    async fn plan(
        &self,
        findings: &mut [Finding],
        wanted: &[Wanted],
        goal: Goal,
    ) -> Result<(), R::Error> {
        let open = findings.iter_mut().filter(|it| !it.has(goal));
        let (failures, strays) = self.consult(open.flat_map(|it| &mut it.unread), goal).await?;
        for (it, copies) in findings.iter_mut().zip(wanted).filter(|(it, _)| !it.has(goal)) {
            it.failure =
                copies.iter().find_map(|copy| failures.get(&copy.name.forwarding)).copied();
            let may_guess = goal == Goal::Whole && !planted!("reader-needs-the-latest-index");
            it.unread.retain(|copy| {
                !failures.contains_key(&copy.name.forwarding)
                    || may_guess && !self.may_be_stray(copy, copies.len())
            });
            for root in copies.iter().filter(|it| it.name.piece == Name::ROOT) {
                if self.may_be_stray(root, copies.len()) && !it.unread.contains(root) {
                    it.strays.push(*root);
                }
                let moved_parts =
                    strays.get(&root.name).filter(|_| !planted!("free-leaves-a-stray-moved-part"));
                it.strays
                    .extend(moved_parts.into_iter().flatten().map(|&at| as_moved_part(*root, at)));
            }
            if goal == Goal::All && !planted!("free-leaves-a-stray") {
                it.unread.extend(it.strays.drain(..));
            }
        }
        Ok(())
    }

    /// Finds parts. One of which nothing is found is gone.
    pub async fn find(&self, wanted: &[Wanted], goal: Goal) -> Outcomes<Finding, R> {
        let start = |copies: &Wanted| Finding { unread: copies.clone(), ..Finding::default() };
        let mut findings = Vec::from_iter(wanted.iter().map(start));
        if !self.forwardings.is_empty() {
            // A number that has been given to a new server has mostly parts that never moved.
            let is_at_home = |it: &Sought| {
                self.delay(it.server()).is_prompt()
                    && (self.forwarding(it).is_none_or(|it| !it.has_strays)
                        || planted!("stray-is-read"))
            };
            let guess = |it: &Finding| {
                let is_in_doubt = it.unread.iter().any(|copy| self.forwarding(copy).is_some());
                usize::from(goal == Goal::Whole && is_in_doubt && it.unread.iter().all(is_at_home))
            };
            self.read(&mut findings, goal, guess).await?;
            let open = findings.iter_mut().zip(wanted).filter(|(it, _)| !it.has(goal));
            open.for_each(|(finding, copies)| *finding = start(copies));
            self.plan(&mut findings, wanted, goal).await?;
        }
        let prompt = |it: &Finding| {
            it.unread.iter().filter(|at| self.delay(at.server()).is_prompt()).count()
        };
        for _ in 0..findings.iter().map(|it| it.unread.len()).max().unwrap_or(0) {
            let count = |it: &Finding| match () {
                () if it.has(goal) => 0,
                () if planted!("missing-root-passes-for-freed") && !it.lacks.is_empty() => {
                    prompt(it)
                }
                () if goal == Goal::All => prompt(it).max(1),
                () => 1,
            };
            self.read(&mut findings, goal, count).await?;
        }
        if goal == Goal::Whole {
            self.rule_out_strays(&mut findings).await?;
        }
        // The READs may have waited for a session with a later format, under which the parts do exist.
        if !self.confirm(&mut findings, wanted, goal).await? {
            return Box::pin(self.find(wanted, goal)).await;
        }
        let conclude = |mut it: Finding| {
            let corrupt = it.lacks.iter().find(|(_, lack)| lack.is_corrupt);
            let damage = corrupt.map(|(at, _)| ParcelError::Corrupt { server: at.server() }.into());
            let is_claimed = goal == Goal::Whole && it.found.iter().any(FoundPart::may_stay);
            let claim = is_claimed.then_some(Failure::MOVING);
            let failure = it.failure.or(claim).or(damage).filter(|_| !it.has(goal));
            it.found.retain(|copy| goal == Goal::All || copy.is_whole());
            failure.map_or(Ok(it), Err)
        };
        Ok(findings.into_iter().map(conclude).collect())
    }

    /// Lets no root count as gone while a reader with an older map could use a stray. A free that has failed may have
    /// missed one, and a group ends last on the servers that are silent.
    async fn rule_out_strays(&self, findings: &mut [Finding]) -> Result<(), R::Error> {
        let is_in_doubt = |it: &&mut Finding| {
            let is_overlooked = match it.found.is_empty() {
                true => planted!("end-outweighs-a-stray"),
                false => planted!("marks-outweigh-a-stray"),
            };
            !it.strays.is_empty() && !it.has(Goal::Whole) && it.failure.is_none() && !is_overlooked
        };
        let doubtful = Vec::from_iter(findings.iter_mut().filter(is_in_doubt));
        let start =
            |it: &&mut Finding| Finding { unread: it.strays[..].into(), ..Finding::default() };
        let mut strays = Vec::from_iter(doubtful.iter().map(start));
        self.read(&mut strays, Goal::All, |it| it.unread.len()).await?;
        for (it, Finding { found, lacks, failure, .. }) in doubtful.into_iter().zip(strays) {
            it.failure =
                failure.or(found.iter().any(FoundPart::may_stay).then_some(Failure::MOVING));
            // Nobody can read a damaged stray.
            let missing = |(at, lack)| (at, Lack { is_corrupt: false, ..lack });
            it.lacks.extend(lacks.into_iter().map(missing));
        }
        Ok(())
    }

    /// Reads so many more copies of each part as `count` says, in one round trip.
    async fn read(
        &self,
        findings: &mut [Finding],
        goal: Goal,
        count: impl Fn(&Finding) -> usize,
    ) -> Result<(), R::Error> {
        let (mut owners, mut copies) = (Vec::new(), Vec::new());
        let (mut hurried, mut needed) = (ServerSet::default(), ServerSet::default());
        for (number, it) in findings.iter_mut().enumerate() {
            let delay = |copy: &Sought| self.delay(copy.server());
            if matches!(&it.unread[..], [first, second] if !delay(second).beats(delay(first))) {
                it.unread.reverse();
            }
            for _ in 0..count(it) {
                let Some(copy) = it.unread.pop().filter(|it| it.server() < SERVERS_MAX) else {
                    break;
                };
                let other =
                    it.unread.last().filter(|it| goal == Goal::Whole && it.server() < SERVERS_MAX);
                other
                    .filter(|_| !delay(&copy).is_prompt())
                    .inspect(|it| self.remote.prepare(it.server()));
                if self.silent.contains(copy.server()) {
                    it.failure = Some(Failure::unreachable(copy.server()));
                    continue;
                }
                let has_other = other.is_some_and(|other| delay(other).may_relieve(delay(&copy)));
                *if has_other { &mut hurried } else { &mut needed } |=
                    ServerSet::only(copy.server());
                owners.push(number);
                copies.push(copy);
            }
        }
        let outcomes = read_parts(self.remote, &copies, hurried.without(needed)).await?;
        for ((number, copy), outcome) in owners.into_iter().zip(copies).zip(outcomes) {
            match outcome {
                Ok(part) if goal == Goal::Whole && self.is_doubted(&copy, &part).await? => {
                    findings[number].failure =
                        Some(ParcelError::PartlyLost { server: copy.server() }.into());
                }
                Ok(part) => findings[number].found.push(part),
                Err(lack) => findings[number].lacks.push((copy, lack)),
            }
        }
        Ok(())
    }

    /// Whether a root may be a stray of a freed parcel. Its share's word says whose it is.
    async fn is_doubted(&self, copy: &Sought, found: &FoundPart) -> Result<bool, R::Error> {
        let Some(Forwarding { doubted, .. }) = self.forwardings.get(&copy.server()) else {
            return Ok(false);
        };
        if doubted.is_empty() || copy.is_moved_part || copy.name.piece != Name::ROOT {
            return Ok(false);
        }
        let mut word = [0; 8];
        Box::pin(self.remote.read(&[found.share_word()], &mut word)).await?;
        let copies = found.part.pair.map_or(Copies::One, |_| Copies::Two);
        Ok(doubted.contains(&(ShareWord::from_word(u64::from_le_bytes(word)).group, copies)))
    }

    /// Asks the servers on which parts are missing or marked. Says whether they still have the same formats.
    async fn confirm(
        &self,
        findings: &mut [Finding],
        wanted: &[Wanted],
        goal: Goal,
    ) -> Result<bool, R::Error> {
        let mut denials = BTreeMap::<(usize, Option<u64>), Denial>::new();
        for (it, copies) in findings.iter_mut().zip(wanted).filter(|(it, _)| !it.has(goal)) {
            let own = self.premise(copies);
            it.failure = it.failure.or(own.expect_in(&self.forwardings).err());
            let missing =
                it.lacks.iter().map(|(at, lack)| (at.server(), lack.format_id, at.source));
            let marked = it.found.iter().filter(|_| goal == Goal::Whole);
            let marked =
                marked.map(|at| (at.link.server.into(), Some(at.layout.format_id), Source::Own));
            for (server, format_id, source) in
                missing.chain(marked).filter(|_| it.failure.is_none())
            {
                let denial = denials.entry((server, format_id)).or_insert_with(|| {
                    let (sources, premise) = (Default::default(), self.premise([]));
                    Denial { server, format_id, sources, premise }
                });
                denial.sources.insert(source);
                denial.premise.numbers.extend(&own.numbers);
            }
        }
        for denial in denials.values() {
            let verdict = self.remote.expect_current(denial).await;
            if layout_of(self.remote, denial.server).await?.map(|it| it.format_id)
                != denial.format_id
            {
                return Ok(false);
            }
            verdict?;
        }
        Ok(true)
    }
}
