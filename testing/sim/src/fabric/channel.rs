//! A channel: its handshake, its lists on their way, and the workers' memory that those name.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring_protocol::client::transfer::{SerialCheck, Wire, WriteSerial};
use keelring_protocol::layout::Forwarding;
use keelring_verbs::channel::{ChannelError, Direction, Extent, Progress};
use keelring_verbs::{Bytes, InDoubt, Replies, WorkList};

use super::memory::Memory;
use crate::base::executor::{Signal, Time};
use crate::machines::link::{Link, Queue};
use crate::machines::process::Process;
use crate::world::World;

/// Long enough for a page that a closing client gave back to be grabbed again.
const WORKER_STALL_MAX: Duration = Duration::from_secs(2);

/// What TCP sends for one list before it has had an acknowledgement.
const FIRST_FLIGHT: usize = 8 << 10;

/// The client's end of a channel.
pub(crate) struct Channel {
    state: Rc<State>,
    memory: Rc<Memory>,
    lists: VecDeque<List>,
    /// What the checks of completed lists have read.
    checked: VecDeque<[u8; SerialCheck::LEN]>,
    posted: usize,
    is_connected: bool,
    /// The worker that posted last does not run until then.
    pub stalled_until: Time,
}

/// What a channel shares with the tasks that carry its packets.
struct State {
    world: Rc<World>,
    process: Rc<Process>,
    link: Rc<dyn Link>,
    /// Is raised when a poll has something to find.
    news: Signal,
    has_shaken_hands: Cell<bool>,
    /// How many lists have crossed the shared link.
    sent: Cell<usize>,
    flight: Cell<usize>,
    is_delivering: Cell<bool>,
    revoked: Rc<Cell<bool>>,
}

struct List {
    direction: Direction,
    /// Each extent, and where the replies have its bytes unless it is written or was released.
    extents: Vec<(Extent, Option<Bytes>)>,
    /// Where the replies have the bytes of the list's check.
    check: Option<Bytes>,
    replies: Rc<RefCell<Option<Result<Replies, InDoubt>>>>,
}

impl Channel {
    pub fn open(
        (world, process): (&Rc<World>, &Rc<Process>),
        link: Rc<dyn Link>,
        memory: &Rc<Memory>,
    ) -> Channel {
        world.count_fault("channel_opened");
        let (news, has_shaken_hands, sent, is_delivering, revoked) = Default::default();
        let (world, process, flight) = (world.clone(), process.clone(), Cell::new(FIRST_FLIGHT));
        let state = Rc::new(State {
            world,
            process,
            link,
            news,
            has_shaken_hands,
            sent,
            flight,
            is_delivering,
            revoked,
        });
        state.process.spawn(state.clone().shake_hands());
        let (lists, checked, posted, is_connected, stalled_until) = Default::default();
        Channel {
            state,
            memory: memory.clone(),
            lists,
            checked,
            posted,
            is_connected,
            stalled_until,
        }
    }

    /// Waits until a poll may find something.
    pub async fn news(&self) {
        let has_reply = self.lists.front().is_some_and(|list| list.replies.borrow().is_some());
        if !has_reply && self.is_connected == self.state.has_shaken_hands.get() {
            self.state.news.wait().await;
        }
    }

    /// Lets a list leave after `stall`, and has the network hold it up for `delay`.
    fn send(&mut self, list: List, work: WorkList, stall: Duration, delay: Duration) {
        let (number, bytes) = (self.posted, list.extents.iter().map(|(at, _)| at.len).sum());
        let (state, replies) = (self.state.clone(), list.replies.clone());
        self.lists.push_back(list);
        self.posted += 1;
        self.state.process.spawn(async move {
            state.world.sleep(stall).await;
            if !delay.is_zero() {
                state.link.hold(Queue::Data, state.world.now() + delay);
            }
            let outcome = state.carry(work, number, bytes).await;
            replies.replace(Some(outcome));
            state.news.raise();
        });
    }
}

impl State {
    async fn shake_hands(self: Rc<Self>) {
        let (world, process) = (&self.world, &self.process);
        for _ in 0..3 {
            let round_trip = process.flight() + process.flight();
            let cut_until = process.requests_cut.until().max(process.replies_cut.until());
            let leaves_at = world.now().max(cut_until).max(world.node.away.until());
            let lost = world.network.retransmissions(&world.rng, round_trip);
            let ends_at = world.network.transmit(world.now(), 0).max(leaves_at) + round_trip + lost;
            world.executor.sleep_until(ends_at).await;
        }
        world.executor.sleep_until(world.network.shake_hands(world.now())).await;
        self.has_shaken_hands.set(true);
        self.news.raise();
    }

    /// Takes a list over the shared link, in flights that double, and then to the node in its turn.
    async fn carry(
        &self,
        work: WorkList,
        number: usize,
        mut bytes: usize,
    ) -> Result<Replies, InDoubt> {
        let world = &self.world;
        while bytes > 0 && world.network.bytes_per_s.get().is_some() {
            let flight = bytes.min(self.flight.get());
            let crossed_at = world.network.transmit(world.now(), flight);
            world.executor.sleep_until(crossed_at + 2 * self.process.flight()).await;
            self.flight.update(|size| size.max(2 * flight));
            self.is_delivering.set(true);
            bytes -= flight;
        }
        world.sleep(world.network.retransmissions(&world.rng, self.process.delay())).await;
        while self.sent.get() < number {
            self.news.wait().await;
        }
        let replies = self.link.post_on_channel(work, self.revoked.clone());
        self.sent.set(number + 1);
        self.news.raise();
        replies.await
    }
}

impl Channel {
    fn post_list(
        &mut self,
        direction: Direction,
        list: &[Extent],
        serial: Option<&WriteSerial>,
        check: Option<&SerialCheck>,
    ) {
        let (state, mut work) = (self.state.clone(), WorkList::new());
        let (world, process) = (&state.world, &state.process);
        let mut extents: Vec<_> = list.iter().map(|&extent| (extent, None)).collect();
        for (place, (extent, fetched)) in extents.iter_mut().enumerate() {
            let page =
                world.node.page(extent.address).filter(|_| extent.len != Forwarding::BUCKET_LEN);
            let len =
                if page.is_some() { extent.len.min(world.node.page_len.get()) } else { extent.len };
            self.memory.access(&self.state.world, &extent.clone(), |buffer, at| {
                if place == 0 {
                    work.label(buffer.step);
                }
                match direction {
                    Direction::Read => *fetched = Some(work.read(extent.address, len)),
                    Direction::Write => work.write(extent.address, &buffer.bytes[at..][..len]),
                }
                if let Some(page) = buffer.page {
                    world.checker(|checker| checker.touches(process, page, "began", buffer.began));
                }
            });
        }
        if let Some(serial) = serial {
            let (address, local, len) = (serial.address(), std::ptr::null_mut(), WriteSerial::LEN);
            work.write(address, &serial.word().load(Relaxed).to_ne_bytes());
            extents.push((Extent { address, local, len }, None));
        }
        let check = check.map(|check| {
            let (address, local, len) = (check.address(), std::ptr::null_mut(), SerialCheck::LEN);
            extents.push((Extent { address, local, len }, None));
            work.read(address, len)
        });

        // The worker may stall just before its post and just after it, and the network in between.
        let strikes =
            || world.scenario.worker_stalls > 0 && world.rng.percent(world.scenario.worker_stalls);
        let [before, delay, after] = [(); 3]
            .map(|()| if strikes() { world.rng.up_to(WORKER_STALL_MAX) } else { Duration::ZERO });
        if !(before + after).is_zero() {
            world.count_fault("worker_stall");
            self.stalled_until = self.stalled_until.max(world.now() + before + after);
        }
        self.send(List { direction, extents, check, replies: Rc::default() }, work, before, delay);
    }
}

impl Wire for Channel {
    fn post(&mut self, direction: Direction, list: &[Extent]) {
        self.post_list(direction, list, None, None);
    }

    fn post_numbered(&mut self, list: &[Extent], serial: &WriteSerial) {
        self.post_list(Direction::Write, list, Some(serial), None);
    }

    fn post_checked(&mut self, list: &[Extent], check: &SerialCheck) {
        self.post_list(Direction::Read, list, None, Some(check));
    }

    fn checked(&mut self) -> [u8; SerialCheck::LEN] {
        self.checked.pop_front().expect("a check has completed")
    }

    fn probe(&mut self, address: u64) {
        let mut work = WorkList::labelled("probe");
        work.read_word(address);
        let extents = vec![(Extent { address, local: std::ptr::null_mut(), len: 8 }, None)];
        let list =
            List { direction: Direction::Read, extents, check: None, replies: Rc::default() };
        self.send(list, work, Duration::ZERO, Duration::ZERO);
    }

    fn poll(&mut self) -> Result<Progress, ChannelError> {
        if !self.state.link.is_open() {
            return Err(ChannelError::SessionEnded);
        }
        let was_connected =
            std::mem::replace(&mut self.is_connected, self.state.has_shaken_hands.get());
        let mut progress = Progress { completed: 0, moved: self.is_connected != was_connected };
        while let Some(replies) = self.lists.front().and_then(|list| list.replies.take()) {
            let replies = replies.map_err(|InDoubt(why)| ChannelError::Broken(why))?;
            let List { extents, check, .. } = self.lists.pop_front().expect("it was just seen");
            self.checked.extend(check.and_then(|check| replies.bytes(check).first_chunk()));
            for (extent, fetched) in extents {
                let Some(bytes) = fetched.map(|fetched| replies.bytes(fetched)) else { continue };
                self.memory.access(&self.state.world, &extent, |buffer, at| {
                    buffer.bytes[at..][..bytes.len()].copy_from_slice(bytes)
                });
            }
            progress.completed += 1;
        }
        Ok(progress)
    }

    fn release(&mut self, bytes: Range<usize>) -> bool {
        self.state.world.count_fault("read_drained");
        let mut start = 0;
        for (extent, fetched) in self.lists.iter_mut().flat_map(|list| &mut list.extents) {
            fetched.take_if(|_| bytes.contains(&start));
            start += extent.len;
        }
        true
    }

    fn is_delivering(&mut self) -> bool {
        self.state.is_delivering.take()
    }

    fn is_connected(&self) -> bool {
        self.is_connected
    }

    fn is_ordered(&self) -> bool {
        false
    }
}

impl Drop for Channel {
    /// A revocation travels on the session, so after the session's end it stops nothing.
    fn drop(&mut self) {
        let is_writing = self.lists.iter().any(|list| list.direction == Direction::Write);
        let is_sent = self.state.link.is_open() && !self.state.process.life.is_dead();
        self.state.revoked.set(is_writing && is_sent);
    }
}
