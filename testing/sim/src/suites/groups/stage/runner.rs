//! The calls that a play's clients make, each of which is told to the oracle.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::cache::{Handle, Refusal};
use keelring_protocol::client::parcels::Remote;
use keelring_protocol::client::parcels::{Failure, Manifest, Member, ParcelError};
use keelring_protocol::client::transfer::Delay;
use keelring_protocol::layout::PAGE_SIZE;
use keelring_protocol::{Instant, Runtime};

use super::{HOUR, Stage};
use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::base::executor::{Time, ms};
use crate::checker::REFUSAL_LIMIT;
use crate::suites::groups::oracle::{Event, Parcel, Run};

/// So many pages of each parcel are written and read back.
const WRITTEN: usize = 3;

/// A client, and the name of the group that a step is about.
#[derive(Clone)]
pub(in crate::suites::groups) struct Runner {
    pub stage: Rc<Stage>,
    pub letter: char,
    pub name: String,
    pub shipper: Shipper,
    pub deadline: Duration,
    /// Whether a call waits for silent servers until its deadline, as the library's calls do.
    pub insists: bool,
    /// Whether a read leaves out the servers that are known to be silent, as the library's first attempt does.
    pub skips_silence: bool,
}

impl Runner {
    pub fn client(&self) -> &Client {
        &self.shipper.0[0]
    }

    fn now(&self) -> Time {
        self.client().process.time()
    }

    fn until(&self) -> Instant {
        self.client().process.now() + self.deadline
    }

    pub fn key(&self) -> (char, String) {
        (self.letter, self.name.clone())
    }

    pub fn member(&self) -> Option<Rc<Member>> {
        self.stage.members.borrow().get(&self.key()).cloned()
    }

    /// What a process does in the poll in which it is killed never happened.
    fn judge(&self, verdict: Result<(), String>) {
        if let (Err(detail), false) = (verdict, self.client().process.life.is_dead()) {
            self.stage.world().fail("parcel_gone", format!("{}: {detail}", self.letter));
        }
    }

    fn note<T>(&self, member: &Member, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if let Err(Failure::Parcel(ParcelError::GroupEnded { .. })) = outcome {
            self.judge(self.stage.oracle().ended(member.id, self.now()));
        }
        outcome
    }

    pub async fn join(&self, keep: Duration) -> Result<(), Failure> {
        let began = self.now();
        let member = self.client().parcels.join(&self.name, keep, self.until()).await?;
        let run = Run {
            name: self.name.clone(),
            keep: keep.max(LEASE),
            joined_at: began,
            left_at: self.now(),
            end: Event::NONE,
            closed_at: Time::MAX,
            may_have_expired: false,
            may_be_partly_lost: false,
            may_be_forgotten: self.stage.oracle().restored_at >= Some(began),
        };
        self.judge(self.stage.oracle().joined(member.id, run, began));
        self.leave();
        self.stage.members.borrow_mut().insert(self.key(), member);
        Ok(())
    }

    /// Joins as a new job after a close. Its list must be empty, and must warn if an earlier job may still have parcels.
    pub async fn begin_afresh(&self) -> Result<(), Failure> {
        let earlier = Vec::from_iter(self.stage.oracle().runs.keys().copied());
        self.join(HOUR).await?;
        let member = self.member().expect("it has joined");
        let listing = self.client().parcels.list(&member, self.until()).await?;
        let oracle = self.stage.oracle();
        // A close that has begun ends its run before anything confirms that.
        let is_unclosed = |id: &&_| matches!(&oracle.runs[id], Run { end, closed_at: Time::MAX, .. } if end.0 == end.1);
        let mut left =
            earlier.iter().filter(is_unclosed).flat_map(|id| oracle.unfreed(*id, self.now()));
        if !listing.parcels.is_empty() || listing.loss.is_none() && left.next().is_some() {
            self.judge(Err(format!("a new job gets {listing:?}")));
        }
        Ok(())
    }

    pub fn leave(&self) {
        let member = self.stage.members.borrow_mut().remove(&self.key());
        member.iter().for_each(|it| self.stage.oracle().run(it.id).left_at = self.now());
    }

    /// Grabs one page of each of these servers, in their order.
    pub async fn grab(&self, servers: &[usize]) -> Result<Vec<Handle>, Failure> {
        let (client, until, mut pages) = (self.client(), self.until(), Vec::new());
        let mut held = vec![Vec::<Handle>::new(); self.shipper.0.len()];
        for (at, &server) in servers.iter().enumerate() {
            while held[server].is_empty() && client.process.now() < until {
                match client.grab_anywhere(1..=servers.len() - at, REFUSAL_LIMIT).await {
                    Ok(some) => some.into_iter().for_each(|it| held[it.server().get()].push(it)),
                    Err(refusal) => {
                        // Two players may each hold all the pages that the other is looking for.
                        if matches!(refusal, crate::checker::client_view::Refusal::Empty) {
                            for other in (0..held.len()).filter(|it| !servers.contains(it)) {
                                held[other].retain(|page| client.cache.holds(page.lease()));
                                client.give_back_anywhere(&std::mem::take(&mut held[other]));
                            }
                        }
                        client.world().sleep(ms(100)).await;
                    }
                }
            }
            pages.extend(held[server].pop());
        }
        let is_enough = pages.len() == servers.len();
        let mut spare = held.concat();
        spare.extend(pages.extract_if(.., |_| !is_enough));
        spare.retain(|page| client.cache.holds(page.lease()));
        client.give_back_anywhere(&spare);
        is_enough.then_some(pages).ok_or(Failure::TimedOut)
    }

    /// Grabs and writes the pages of the client's next seal, which has so many copies.
    pub async fn prepare(&self, servers: &[usize], copies: usize) -> Result<(), Failure> {
        let (pages, len) = (self.grab(servers).await?, servers.len() / copies);
        let words = Vec::from_iter((0..len.min(WRITTEN)).map(|_| self.stage.new_word()));
        for (page, &word) in pages.chunks(len).flat_map(|copy| copy.iter().zip(&words)) {
            let route = &self.shipper.0[page.server()].route;
            let write = route.touch((page.lease(), page.index()), Some(word), self.deadline, true);
            if write.await.is_err() {
                let held = pages.iter().filter(|page| self.client().cache.holds(page.lease()));
                self.client().give_back_anywhere(&Vec::from_iter(held.copied()));
                return Err(Failure::TimedOut);
            }
        }
        self.stage.prepared.borrow_mut().insert(self.key(), (pages, words, copies));
        Ok(())
    }

    pub async fn seal(&self, member: &Member) -> Result<(), Failure> {
        let (pages, words, copies) =
            self.stage.prepared.borrow_mut().remove(&self.key()).expect("it has pages");
        let (number, began) = (self.stage.oracle().parcels.len(), self.now());
        let may_have_moved =
            pages.iter().any(|it| self.stage.oracle().draining.contains(&it.server().get()));
        self.stage.oracle().parcels.push(Parcel {
            group: member.id,
            servers: pages.iter().map(|page| page.server().get()).collect(),
            words,
            reference: None,
            sealed: Event(began, Time::MAX),
            freed: Event::NONE,
            lost_at: Time::MAX,
            is_pair: copies == 2,
            may_have_moved,
            is_at_risk: false,
        });
        pages.iter().for_each(|page| self.shipper.0[page.server()].offer(*page));
        let copies = Vec::from_iter(pages.chunks(pages.len() / copies));
        let (key, contents) =
            (number.to_le_bytes(), (&copies[..], (copies[0].len() * PAGE_SIZE) as u64));
        let outcome =
            self.client().parcels.seal_copies(member, &key, contents, &[], self.until()).await;
        let reference = self.note(member, outcome)?;
        if !self.client().process.life.is_dead() {
            self.judge(self.stage.oracle().lived(member.id, began, true));
            let parcel = &mut self.stage.oracle().parcels[number];
            parcel.reference = Some(reference);
            parcel.sealed.confirm(self.now());
        }
        Ok(())
    }

    /// The number of the newest parcel of the name that nobody has freed, or else of the newest.
    pub fn newest(&self) -> Option<usize> {
        let oracle = self.stage.oracle();
        let is_ours =
            |it: &Parcel| it.reference.is_some() && oracle.runs[&it.group].name == self.name;
        let is_left = |it: &Parcel| is_ours(it) && it.freed.1 == Time::MAX;
        oracle.parcels.iter().rposition(is_left).or(oracle.parcels.iter().rposition(is_ours))
    }

    pub async fn free(&self, number: usize) -> Result<(), Failure> {
        self.stage.oracle().parcels[number].freed.begin(self.now());
        let reference = self.stage.oracle().parcels[number].reference.expect("it was sealed");
        self.client().parcels.free(&[reference], self.until()).await?;
        if !self.client().process.life.is_dead() {
            self.stage.oracle().parcels[number].freed.confirm(self.now());
        }
        Ok(())
    }

    /// Gives the sealed bytes, or says that the parcel is gone.
    pub async fn read(&self, number: usize) -> Result<bool, Failure> {
        let (parcel, began) = (self.stage.oracle().parcels[number].clone(), self.now());
        let mut bytes = vec![0; parcel.words.len() * PAGE_SIZE];
        let read = async {
            let reference = parcel.reference.expect("it was sealed");
            let is_skipped =
                |&at: &usize| self.skips_silence && self.shipper.delay(at) == Delay::Silent;
            let silent = (0..self.shipper.0.len()).filter(is_skipped).collect();
            let parcel =
                Manifest::load_all(&self.shipper, &[reference], silent).await?.remove(0)?;
            parcel.read(&self.shipper, 0, &mut bytes).await
        };
        let is_there = match read.await {
            Err(Failure::Parcel(ParcelError::Gone)) => false,
            outcome => outcome.map(|()| true)?,
        };
        let mut oracle = self.stage.oracle();
        if !is_there && !self.client().process.life.is_dead() {
            oracle.called_gone.entry(number).or_insert(self.now());
        }
        let words = bytes
            .chunks(PAGE_SIZE)
            .map(|it| u64::from_le_bytes(*it.first_chunk().expect("a page")));
        let complaint = match is_there {
            true if !words.eq(parcel.words.iter().copied()) => Some("gives other bytes"),
            true if oracle.gone_at(number) < began && !self.client().process.life.is_dead() => {
                self.stage
                    .world()
                    .fail("parcel_risen", format!("{} reads {parcel:?}", self.letter));
                None
            }
            false if oracle.kept(parcel.group, began).any(|it| it.0 == number) => Some("is gone"),
            _ => None,
        };
        self.judge(complaint.map_or(Ok(()), |it| Err(format!("{parcel:?} {it}"))));
        Ok(is_there)
    }

    /// Lists the group, reads some of what must be there, and gives the pages of what was listed.
    pub async fn list(&self, member: &Member) -> Result<u64, Failure> {
        let began = self.now();
        let listing = self.note(member, self.client().parcels.list(member, self.until()).await)?;
        self.judge(self.stage.oracle().listed(member.id, began, &listing));
        let kept = Vec::from_iter(self.stage.oracle().kept(member.id, began).map(|it| it.0));
        for number in kept.into_iter().rev().take(8) {
            if self.stage.oracle().damaged.is_empty() {
                self.patiently(async || self.read(number).await).await?;
            }
        }
        let at_risk = Vec::from_iter(
            self.stage
                .oracle()
                .unfreed(member.id, began)
                .filter(|it| it.1.is_at_risk)
                .map(|it| it.0),
        );
        for number in at_risk.into_iter().filter(|_| listing.loss.is_none()) {
            let is_gone = !self.patiently(async || self.read(number).await).await?;
            if is_gone && self.stage.oracle().parcels[number].freed.0 == Time::MAX {
                let again =
                    self.note(member, self.client().parcels.list(member, self.until()).await)?;
                self.judge(
                    again.loss.map(drop).ok_or(format!("lists hide the loss of parcel {number}")),
                );
            }
        }
        let oracle = self.stage.oracle();
        let pages = |key: &[u8]| oracle.parcels[oracle.number(key)].servers.len();
        Ok(listing.parcels.iter().map(|it| pages(&it.key) as u64).sum())
    }

    pub async fn close(&self, member: &Member) -> Result<(), Failure> {
        self.stage.oracle().run(member.id).end.begin(self.now());
        self.client().parcels.close(member, self.until()).await?;
        self.stage.closed(member.id, self.now());
        Ok(())
    }

    /// Repeats a call that has only reported a lost lease, or whose read found no session, as the library does.
    pub async fn patiently<T>(
        &self,
        call: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let until = self.until();
        loop {
            match call().await {
                Err(
                    Failure::Refused(Refusal::LeaseLost(_)) | Failure::TimedOut | Failure::MOVING,
                ) if self.client().process.now() < until => self.stage.world().sleep(ms(50)).await,
                Err(Failure::Refused(Refusal::Unreachable(_)))
                    if self.insists && self.client().process.now() < until =>
                {
                    self.stage.world().sleep(ms(50)).await
                }
                outcome => return outcome,
            }
        }
    }
}
