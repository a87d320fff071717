//! One session with a formatted server.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::{
    BATCH_BYTES_MAX, BATCH_VERBS_MAX, Batch, Bytes, Fabric, Queue, Replies, Session,
};

use crate::flow::Flow;
use crate::layout::{HEADER_LEN, Header, Layout, Root, SEAL};
use crate::timing::RENEWAL;
use crate::{Branch, Event, Fault, Host, Instant, Unusable};

/// The most bytes that one round trip of a long transfer carries.
pub(crate) const CHUNK: usize = BATCH_BYTES_MAX / 2;

/// More clients than this are a crowd.
const CROWD: usize = 64;

/// Rivals get in each other's way when the lanes have fewer batches than this.
const CONTESTED_BELOW: u64 = 4;

/// A memory server as the pool file describes it, and the means to reach it.
pub struct Server {
    /// The pool's name.
    pub pool: String,
    /// The server's place in the pool file.
    pub index: u32,
    /// The way there.
    pub fabric: Box<dyn Fabric>,
    /// Our own machine.
    pub host: Rc<dyn Host>,
}

impl Server {
    /// Opens a session, if the server is formatted as this member of this pool.
    pub async fn open(&self) -> Result<Remote, Fault> {
        let session = self.fabric.connect().await?;
        let (header, seal) = read_header(&*session).await?;
        self.recognise(&header, seal)?;
        let remote = Remote::new(session, self.host.clone(), &header)?;
        remote.look().await?;
        Ok(remote)
    }

    /// Refuses a region that is not sealed, or that is not this member of this pool.
    pub(crate) fn recognise(&self, header: &Header, seal: u64) -> Result<(), Unusable> {
        Header::check_seal(header.epoch, seal)?;
        if (&header.pool, header.server) != (&self.pool, self.index) {
            return Err(Unusable::Foreign { pool: header.pool.clone(), server: header.server });
        }
        Ok(())
    }
}

/// Reads a region's header and seal.
pub(crate) async fn read_header(session: &dyn Session) -> Result<(Header, u64), Fault> {
    if session.greeting().region_len < SEAL + 8 {
        return Err(Unusable::Blank.into());
    }
    let mut batch = Batch::new();
    let (header, seal) = (batch.read(0, HEADER_LEN), batch.read_word(SEAL));
    let replies = session.post(Queue::Control, batch).await?;
    Ok((Header::decode(replies.bytes(header))?, replies.word(seal)))
}

/// A lane's counters, as last seen. They say where to look, and nothing that safety rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lane {
    pub head: u64,
    pub tail: u64,
}

impl Lane {
    /// About how many batches it has.
    pub fn depth(self) -> u64 {
        self.tail.saturating_sub(self.head).min(u32::MAX.into())
    }
}

/// A session with a server, its layout, and what was last seen of it.
pub struct Remote {
    /// Where everything is.
    pub layout: Layout,
    pub(crate) session: Rc<dyn Session>,
    pub(crate) host: Rc<dyn Host>,
    pub(crate) opened_at: Instant,
    /// The seat whose pages this session may write. While there is one, only that seat's
    /// renewals keep the session alive; until then, any reply does.
    pub(crate) own_seat: Cell<Option<u16>>,
    /// How many clients were last counted.
    pub(crate) clients: Cell<usize>,
    lanes: RefCell<Vec<Lane>>,
    pub(crate) flow: Cell<Flow>,
}

impl Remote {
    /// Uses a session with a region that has this header.
    pub fn new(
        session: Rc<dyn Session>,
        host: Rc<dyn Host>,
        header: &Header,
    ) -> Result<Remote, Unusable> {
        let (offered, needed) = (session.greeting().region_len, header.geometry.region_len());
        if offered < needed {
            return Err(Unusable::TooSmall { offered, needed });
        }
        Ok(Remote {
            layout: Layout::new(header.geometry, header.epoch),
            session,
            opened_at: host.now(),
            own_seat: Cell::new(None),
            clients: Cell::new(0),
            flow: Cell::default(),
            lanes: RefCell::new(vec![Lane::default(); header.geometry.lanes as usize]),
            host,
        })
    }

    /// One round trip.
    pub(crate) async fn post(&self, batch: Batch) -> Result<Replies, Fault> {
        let atomics = batch.verbs().iter().filter(|verb| verb.op.is_atomic()).count();
        self.host.report(Event::RoundTrip { atomics });
        let (challenge, posted_at) = (self.session.challenge(), self.now());
        let replies = self.session.post(Queue::Control, batch).await?;
        self.flow.update(|flow| flow.timed(self.now() - posted_at));
        if self.own_seat.get().is_none() {
            self.session.echo(challenge);
        }
        Ok(replies)
    }

    /// One round trip that ends with a READ of the seal and the lanes' counters.
    pub(crate) async fn post_and_look(&self, mut batch: Batch) -> Result<Replies, Fault> {
        let read = batch.read(SEAL, 8 + 16 * self.layout.geometry.lanes as usize);
        let replies = self.post(batch).await?;
        self.see(&replies, read)?;
        Ok(replies)
    }

    /// Refreshes the lanes' counters.
    pub(crate) async fn look(&self) -> Result<(), Fault> {
        self.post_and_look(Batch::new()).await.map(drop)
    }

    fn see(&self, replies: &Replies, read: Bytes) -> Result<(), Unusable> {
        let mut words = replies.words(read);
        let mut next = || words.next().expect("the READ covers the seal and every lane");
        Header::check_seal(self.layout.epoch, next())?;
        self.lanes.borrow_mut().fill_with(|| Lane { head: next(), tail: next() });
        let heads = self.lanes().iter().fold(0, |sum, lane| lane.head.wrapping_add(sum));
        self.flow.update(|flow| flow.saw(self.now(), heads));
        Ok(())
    }

    pub(crate) fn lanes(&self) -> Ref<'_, Vec<Lane>> {
        self.lanes.borrow()
    }

    /// About how many batches the ring has.
    pub(crate) fn depth(&self) -> u64 {
        self.lanes().iter().map(|lane| lane.depth()).sum()
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.clients.get() > CROWD
    }

    /// In a crowd, about how many other clients take from the ring in one tick. Otherwise zero.
    pub(crate) fn rivals(&self) -> usize {
        self.taken_by_rivals_in(RENEWAL).min(self.clients.get() as u64) as usize
    }

    /// In a crowd, about how many batches the others take in `span`. Otherwise zero.
    pub(crate) fn taken_by_rivals_in(&self, span: Duration) -> u64 {
        if self.is_crowded() { self.flow.get().taken_by_others_in(span) } else { 0 }
    }

    /// Whether many others are after the same few batches.
    pub(crate) fn is_contested(&self) -> bool {
        let ready = self.depth().saturating_sub(self.flow.get().unfinished());
        self.rivals() > CROWD / 2 && ready < CONTESTED_BELOW * self.lanes().len() as u64
    }

    /// Whether the ring is so deep that tickets and marks may wait a few renewals: no head will
    /// reach them meanwhile, and a few batches for each client make little difference to it.
    pub(crate) fn is_leisurely(&self) -> bool {
        let depth = self.depth();
        depth >= 4 * (self.clients.get() + self.lanes().len()) as u64
            && self.flow.get().taken_in(4 * RENEWAL).is_some_and(|taken| depth > taken)
    }

    /// Whether a short batch has somewhere to go.
    pub(crate) fn has_shallow_lane(&self) -> bool {
        self.lanes().iter().any(|lane| lane.depth() < self.layout.shallow.into())
    }

    /// Reads an array of words. It is not a snapshot.
    pub(crate) async fn read_words(
        &self,
        step: &'static str,
        address: u64,
        count: u32,
    ) -> Result<Vec<u64>, Fault> {
        let mut words = Vec::with_capacity(count as usize);
        while words.len() < count as usize {
            let mut batch = Batch::new();
            batch.label(step);
            let len = CHUNK.min(8 * (count as usize - words.len()));
            let read = batch.read(address + 8 * words.len() as u64, len);
            words.extend(self.post_and_look(batch).await?.words(read));
        }
        Ok(words)
    }

    /// Reads every seat's root.
    pub(crate) async fn read_roots(&self, step: &'static str) -> Result<Vec<Root>, Fault> {
        let words = self.read_words(step, self.layout.root(0), self.layout.geometry.seats).await?;
        Ok(words.into_iter().map(Root::from_word).collect())
    }

    /// Posts independent CASes, and says how many won.
    pub(crate) async fn swap_all(&self, swaps: &[Swap]) -> Result<usize, Fault> {
        let mut won = 0;
        for swaps in swaps.chunks(BATCH_VERBS_MAX) {
            let mut batch = Batch::new();
            swaps.iter().for_each(|swap| swap.add_to(&mut batch));
            let replies = self.post(batch).await?;
            let found = replies.0.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
            won += found.zip(swaps).filter(|(found, swap)| *found == swap.from).count();
        }
        Ok(won)
    }

    pub(crate) fn now(&self) -> Instant {
        self.host.now()
    }

    pub(crate) async fn sleep(&self, span: Duration) {
        self.host.sleep_until(self.now() + span).await;
    }

    /// A random index into something of this length.
    pub(crate) fn pick(&self, len: usize) -> usize {
        self.host.random(len as u64) as usize
    }

    pub(crate) fn took(&self, branch: Branch) {
        self.host.report(Event::Took(branch));
    }
}

/// A CAS that lets go of a claim, closes a hole or makes a repair. Its `from` names one lap or one
/// tenure, so it is harmless to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Swap {
    pub step: &'static str,
    pub address: u64,
    pub from: u64,
    pub to: u64,
}

impl Swap {
    pub fn add_to(&self, batch: &mut Batch) {
        batch.label(self.step);
        batch.cas(self.address, self.from, self.to);
    }
}
