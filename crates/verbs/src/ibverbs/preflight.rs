//! A check for the first day on real hardware. It tries what the protocol assumes of two devices
//! and of the network between them. It uses the node's scratch memory, so the pool may be in use.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::{try_join, try_join_all};
use zerocopy::FromBytes;

use super::error::Error;
use super::fabric::RdmaFabric;
use super::opener::ChannelConnection;
use super::send_queue::SendQueue;
use super::session::RdmaSession;
use super::wire::{DeviceLabel, LABEL_ADDRESS, RemoteMemory, SCRATCH_LEN};
use crate::channel::Class;
use crate::{ConnectError, Op, Replies, SILENCE_MAX, Session, Verb, WorkList, patiently};

const PAGE_LEN: usize = 4096;

/// The scratch memory is cut into areas, so that several checks can run at once. The first area
/// holds only counters and the label. Each other one holds two words, and a body in its second page.
const AREA_LEN: u64 = 4 * PAGE_LEN as u64;
const AREA_COUNTER: u64 = 8;
const BODY_LEN: usize = 3 * PAGE_LEN;

/// How many sessions contend for one word, and how many tickets each draws.
const CONTENDERS: usize = 4;
const TICKETS: usize = 2048;

/// How many bodies are published, and how many READs are timed.
const ROUNDS: u64 = 1000;
const TIMED_READS: usize = 200;

/// What [`RdmaFabric::preflight`] found.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Preflight {
    /// The local device and port, in words.
    pub device: String,
    /// The node's device and port, in words. It is empty if the node does not say.
    pub node_device: String,
    /// How many queue pairs the node's device can have, or zero if the node does not say.
    pub node_queue_pairs_max: u64,
    /// The size in bytes of the pages behind the node's region.
    pub page_len: u64,
    /// How long it took to open a session on a device that was open already.
    pub connect: Duration,
    /// How long the node took to revoke a queue pair and to say so.
    pub revoke: Duration,
    /// How long the device waited before it gave up on a packet. `None` if that was over 5 s.
    pub timeout: Option<Duration>,
    /// Whether a WRITE failed on a queue pair that the node had revoked, as it must.
    pub is_revocation_enforced: bool,
    /// The median time of a READ of 4 KiB.
    pub page_read: Duration,
    /// Whether contending FAAs drew each ticket once, and contending CASes won each value once.
    pub are_atomics_exact: bool,
    /// How often a reader saw an atomic, but not all of the WRITE that was posted before it.
    pub reordered_writes: u64,
}

impl RdmaFabric {
    /// Tries out the devices at both ends. This takes about a second.
    ///
    /// `sibling` makes another fabric for the same node, since a fabric has one session at a time.
    ///
    /// # Errors
    ///
    /// A session could not be opened, or broke.
    pub async fn preflight(&self, sibling: impl Fn() -> Self) -> Result<Preflight, ConnectError> {
        drop(self.open().await?);
        let began = Instant::now();
        let session = open_on_scratch(self).await?;
        let connect = began.elapsed();
        let label = read_label(&session).await?;
        let area = take_area(&session).await?;
        let page_read = time_reads(&session, area).await?;

        let others = (0..CONTENDERS).map(async |_| open_on_scratch(&sibling()).await);
        let others = try_join_all(others).await?;
        let are_atomics_exact = are_atomics_exact(&others, area).await?;
        let reordered_writes = count_reordered_writes(&others[0], &others[1], area).await?;
        drop(others);

        let session = open_on_scratch(self).await?;
        let (opener, scratch) = (&session.opener, session.offer.scratch);
        let ChannelConnection { mut queue, remote } =
            patiently(opener.connect(Class::Small, 0)).await??;
        let began = Instant::now();
        patiently(remote.revoke()).await?;
        let (revoke, domain) = (began.elapsed(), opener.domain.clone());
        let write = move || (domain.nic.to_string(), write_once(&mut queue, scratch, area));
        let (device, written) = opener.driver.run(write).await;
        let (timeout, has_landed) = written?;
        Ok(Preflight {
            device,
            node_device: label.description(),
            node_queue_pairs_max: label.queue_pairs_max.get(),
            page_len: session.offer.page_len.get(),
            connect,
            revoke,
            timeout,
            is_revocation_enforced: !has_landed,
            page_read,
            are_atomics_exact,
            reordered_writes,
        })
    }
}

async fn open_on_scratch(fabric: &RdmaFabric) -> Result<RdmaSession, ConnectError> {
    fabric.open().await.inspect(|session| session.aim(session.offer.scratch))
}

/// One round trip, which also keeps the session alive.
async fn post(session: &RdmaSession, work: &WorkList) -> Result<Replies, Error> {
    session.ack(session.token());
    session.post_checked(work).await.map_err(|why| Error::Connection(why.to_string()))
}

async fn read_label(session: &RdmaSession) -> Result<DeviceLabel, Error> {
    let mut work = WorkList::new();
    let label = work.read(LABEL_ADDRESS, size_of::<DeviceLabel>());
    let replies = post(session, &work).await?;
    Ok(DeviceLabel::read_from_bytes(replies.bytes(label)).expect("the READ has the label's size"))
}

/// Takes the next area in turn, and clears it.
async fn take_area(session: &RdmaSession) -> Result<u64, Error> {
    let mut work = WorkList::new();
    let turn = work.faa(AREA_COUNTER, 1);
    let turn = post(session, &work).await?.word(turn);
    let area = AREA_LEN * (1 + turn % (SCRATCH_LEN as u64 / AREA_LEN - 1));
    let mut work = WorkList::new();
    work.write(area, &[0; AREA_LEN as usize]);
    post(session, &work).await.map(|_| area)
}

async fn time_reads(session: &RdmaSession, area: u64) -> Result<Duration, Error> {
    let (mut work, mut times) = (WorkList::new(), Vec::new());
    work.read(area, PAGE_LEN);
    for _ in 0..TIMED_READS {
        let began = Instant::now();
        post(session, &work).await?;
        times.push(began.elapsed());
    }
    Ok(*times.select_nth_unstable(TIMED_READS / 2).1)
}

/// Each session draws tickets from one word, and tries to step another word through every value.
async fn are_atomics_exact(sessions: &[RdmaSession], area: u64) -> Result<bool, Error> {
    let mut work = WorkList::new();
    let steps = 0..TICKETS as u64;
    let words: Vec<_> =
        steps.map(|step| (work.faa(area, 1), work.cas(area + 8, step, step + 1), step)).collect();
    let (mut tickets, mut won) = (Vec::new(), Vec::new());
    for replies in try_join_all(sessions.iter().map(|session| post(session, &work))).await? {
        for &(ticket, found, step) in &words {
            tickets.push(replies.word(ticket));
            won.extend((replies.word(found) == step).then_some(step));
        }
    }
    let is_each_once = |mut values: Vec<u64>| {
        values.sort_unstable();
        !values.is_empty() && values.iter().copied().eq(0..values.len() as u64)
    };
    Ok(is_each_once(tickets) && is_each_once(won))
}

/// Publishes bodies as a commit does, by a WRITE with an atomic behind it, while another session
/// reads the atomic's word and then the body.
async fn count_reordered_writes(
    writer: &RdmaSession,
    reader: &RdmaSession,
    area: u64,
) -> Result<u64, Error> {
    let (published, body, is_done) = (area + 16, area + PAGE_LEN as u64, Cell::new(false));
    let write = async {
        for round in 1..=ROUNDS {
            let mut work = WorkList::new();
            work.write(body, &round.to_le_bytes().repeat(BODY_LEN / 8));
            work.cas(published, round - 1, round);
            post(writer, &work).await?;
        }
        is_done.set(true);
        Ok(())
    };
    let read = async {
        let (mut work, mut reordered) = (WorkList::new(), 0);
        let round = work.read_word(published);
        work.fence();
        let words = work.read(body, BODY_LEN);
        while !is_done.get() {
            let replies = post(reader, &work).await?;
            reordered += u64::from(replies.words(words).any(|word| word < replies.word(round)));
        }
        Ok(reordered)
    };
    try_join(write, read).await.map(|((), reordered)| reordered)
}

/// Sends a WRITE just once, to a queue pair that the node has revoked. Gives the time until the
/// WRITE fails, which is the device's real timeout, and whether the WRITE landed.
fn write_once(
    queue: &mut SendQueue,
    scratch: RemoteMemory,
    area: u64,
) -> Result<(Option<Duration>, bool), Error> {
    let write = Verb { address: area, op: Op::Write { len: 8 }, fenced: false };
    let (local, key) = (queue.buffer.memory.as_mut_ptr(), queue.buffer.region.local_key());
    // SAFETY: the memory is the queue's own buffer, which nothing else uses.
    unsafe { queue.add(write, scratch, local, key) };
    queue.post()?;
    let mut completed = Ok(0);
    let timeout = time_until(5 * SILENCE_MAX, || {
        completed = queue.collect();
        !matches!(completed, Ok(0))
    });
    Ok((timeout, matches!(completed, Ok(1..))))
}

fn time_until(limit: Duration, mut has_happened: impl FnMut() -> bool) -> Option<Duration> {
    let began = Instant::now();
    while !has_happened() {
        if began.elapsed() > limit {
            return None;
        }
        std::thread::sleep(Duration::from_micros(50));
    }
    Some(began.elapsed())
}
