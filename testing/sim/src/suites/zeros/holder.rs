//! The pages of one grab, which any number of threads read and write. Each read is checked.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Runtime;
use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::transfer::{Awaited, Job, JobError, Piece, Pipeline};
use keelring_protocol::layout::PAGE_SIZE;
use keelring_verbs::channel::Direction;

use super::history::History;
use crate::actors::client::Client;
use crate::actors::route::Route;
use crate::checker::REFUSAL_LIMIT;
use crate::fabric::memory::{Buffer, Memory};

/// A page's place in its grab, and bytes of that page.
pub(super) type Span = (usize, Range<usize>);

/// One thread's transfers.
pub(super) type Thread<'a> = Pipeline<'a, Route, Transfer>;

#[derive(Clone)]
pub(super) struct Transfer {
    key: usize,
    direction: Direction,
    spans: Vec<Span>,
    /// For each page of the grab, when the transfer began, and the byte that it writes there.
    stamps: Vec<(u64, u8)>,
}

pub(super) struct Holder {
    pub client: Rc<Client>,
    pub pages: Vec<Handle>,
    histories: Vec<RefCell<History>>,
}

impl Holder {
    pub async fn grab(client: &Rc<Client>, count: usize) -> Holder {
        loop {
            if let Ok(pages) = client.grab_anywhere(count..=count, REFUSAL_LIMIT).await {
                let histories = pages.iter().map(|_| RefCell::default()).collect();
                return Holder { client: client.clone(), pages, histories };
            }
            client.world().sleep(client.world().scenario.wake_period).await;
        }
    }

    pub fn give_back(self) {
        if self.client.cache.holds(self.pages[0].lease()) {
            self.client.give_back_anywhere(&self.pages);
        }
    }

    pub fn thread(&self) -> Thread<'_> {
        Pipeline::new(&self.client.route, &self.client.route.pool)
    }

    /// A blocking call.
    pub async fn run(
        &self,
        direction: Direction,
        spans: &[Span],
        deadline: Duration,
    ) -> Result<(), JobError> {
        let mut thread = self.thread();
        self.submit(&mut thread, direction, spans, deadline);
        self.wait(&mut thread).await
    }

    pub fn submit(
        &self,
        thread: &mut Thread<'_>,
        direction: Direction,
        spans: &[Span],
        deadline: Duration,
    ) -> Transfer {
        let stamp = |(page, history): (usize, &RefCell<History>)| {
            let ranges = spans.iter().filter(|span| span.0 == page).map(|span| span.1.clone());
            let mut history = history.borrow_mut();
            let byte = (direction == Direction::Write).then(|| history.begin(ranges.collect()));
            (history.now(), byte.unwrap_or(0))
        };
        let stamps = Vec::from_iter(self.histories.iter().enumerate().map(stamp));
        let (key, mut bytes) = (self.client.route.memory.new_key(), Vec::new());
        let piece = |(page, range): &Span| {
            let local = Memory::address(key, bytes.len());
            bytes.resize(bytes.len() + range.len(), stamps[*page].1);
            Piece::new(self.pages[*page], range.start, local, range.len()).expect("it fits")
        };
        let job = self.job(direction, spans.iter().map(piece).collect(), deadline);
        let transfer = Transfer { key, direction, spans: spans.to_vec(), stamps };
        self.push(thread, job, bytes, transfer.clone());
        transfer
    }

    /// Does what a seal of `len` bytes begins with, and checks what any client could then read.
    pub async fn prepare_seal(&self, len: usize, deadline: Duration) -> Result<(), JobError> {
        let pieces =
            Piece::before_seal(&*self.client.cache, self.pages.iter().copied(), len as u64);
        let (job, mut thread) =
            (self.job(Direction::Write, pieces.collect(), deadline), self.thread());
        if !job.is_empty() {
            let (key, (spans, stamps)) = (self.client.route.memory.new_key(), Default::default());
            self.push(
                &mut thread,
                job,
                Vec::new(),
                Transfer { key, direction: Direction::Write, spans, stamps },
            );
            self.wait(&mut thread).await?;
        }
        let node = &self.client.world().node;
        for (page, at) in (0..len).step_by(PAGE_SIZE).enumerate() {
            let start = node.layout.page(self.pages[page].index()) as usize;
            let now = self.histories[page].borrow_mut().now();
            self.check(page, now, 0, &node.memory.borrow()[start..][..PAGE_SIZE.min(len - at)]);
        }
        Ok(())
    }

    fn job(&self, direction: Direction, pieces: Vec<Piece>, deadline: Duration) -> Job {
        let extents = pieces.iter().map(Piece::extent).filter(|extent| extent.len > 0).collect();
        let (lease, deadline) = (self.pages[0].lease(), self.client.process.now() + deadline);
        Job {
            lease,
            direction,
            extents,
            pieces,
            fence: None,
            deadline,
            is_patient: false,
            can_move: false,
            outlasts_restart: true,
            hedge_after: None,
        }
    }

    fn push(&self, thread: &mut Thread<'_>, job: Job, bytes: Vec<u8>, transfer: Transfer) {
        let step = if job.direction == Direction::Write { "page.write" } else { "page.read" };
        let (page, began) = (Some(job.pieces[0].page().index()), self.client.world().now());
        self.client.route.memory.insert(transfer.key, Buffer { bytes, page, step, began });
        thread.push(job, transfer);
    }

    /// Runs a thread until all its transfers have ended, and gives the first failure.
    pub async fn wait(&self, thread: &mut Thread<'_>) -> Result<(), JobError> {
        let mut outcome = self.advance(thread);
        while thread.waiting() != Awaited::Idle {
            if thread.waiting() == Awaited::Claim {
                self.client.world().count_fault("write_waited_for_claim");
            }
            self.client.route.sleep(thread).await;
            outcome = outcome.and(self.advance(thread));
        }
        outcome
    }

    /// Lets a thread run until it would sleep.
    pub fn advance(&self, thread: &mut Thread<'_>) -> Result<(), JobError> {
        let mut outcome = Ok(());
        thread.advance(&mut |transfer, result: Result<(), JobError>| {
            self.conclude(transfer, result.is_ok());
            outcome = outcome.and(result);
        });
        outcome
    }

    /// Checks a transfer that has ended.
    pub fn conclude(
        &self,
        Transfer { key, direction, spans, stamps }: Transfer,
        has_succeeded: bool,
    ) {
        let buffer = self.client.route.memory.remove(key);
        if direction == Direction::Write {
            for (history, (_, byte)) in self.histories.iter().zip(stamps) {
                history.borrow_mut().end(byte, has_succeeded);
            }
            return;
        }
        let mut rest = &buffer.bytes[..];
        for (page, range) in spans {
            // A failed read may lack any of the holder's bytes, but may not have another holder's.
            let began = if has_succeeded { stamps[page].0 } else { 0 };
            self.check(page, began, range.start, rest.split_off(..range.len()).expect("it fits"));
        }
    }

    fn check(&self, page: usize, began: u64, start: usize, bytes: &[u8]) {
        if let Some(at) = self.histories[page].borrow().first_wrong(began, start, bytes) {
            let (who, index, byte) =
                (&self.client.process, self.pages[page].index(), bytes[at - start]);
            self.client
                .world()
                .fail("corrupt", format!("{who} found {byte:#x} at {at} of page {index}"));
        }
    }
}
