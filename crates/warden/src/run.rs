//! A run: a warden's life from opening its disk until it leaves its era.
//!
//! An old disk looks like a current one, so no disk is trusted to remember a vote or an
//! acknowledgement. Each run is therefore a new member of Raft, with an empty log. It *waits* until
//! a leader admits it or a cold start names it, and then belongs to that one era.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::council::roll::{Card, Rolls, WARDENS_MAX};
use keelring_protocol::council::{PATIENCE, encode};
use keelring_protocol::{Instant, planted};
use openraft::Config;

use crate::disk::{Change, Disk, File};
use crate::host::{host, now, random, within};
use crate::machine::Machine;
use crate::member::Member;
use crate::pace::Pace;
use crate::peers::{Message, Stage, Status};
use crate::raft::{Membership, RunId};
use crate::record::{CANDIDATES, Era, PROMISED, Record};
use crate::store::Store;

/// For so long a warden that was a slow leader is not chosen for its pace. So the lead cannot go round and round.
const REST: Duration = Duration::from_secs(120);

/// What a cold start begins with.
pub struct Founding {
    pub era: Era,
    pub voters: Membership,
    /// Whether most of the last voters have shown disks that nothing casts doubt on.
    pub is_vouched_for: bool,
}

pub struct Run {
    pub card: Card,
    id: Cell<RunId>,
    config: Arc<Config>,
    machine: Rc<dyn Machine>,
    pub disk: Rc<Disk>,
    record: Rc<RefCell<Record>>,
    /// This is set a moment before `member`.
    era: OnceCell<Era>,
    member: OnceCell<Member>,
    /// When it last handed the lead to a quicker voter.
    pub outpaced_at: Cell<Option<Instant>>,
}

impl Run {
    /// Begins a run. The id on `card` is used if the disk has none.
    pub async fn begin(
        card: &Card,
        file: &Arc<File>,
        machine: &dyn Machine,
        config: Arc<Config>,
    ) -> io::Result<Run> {
        let (disk, rows) = Disk::open(file).await?;
        let record = Record::inherit(&disk, rows, card.id, &*machine.blank()).await?;
        record.legacy.iter().for_each(|legacy| host().recall(&legacy.state));
        Ok(Run {
            card: Card { id: record.id, ..card.clone() },
            id: Cell::new(random()),
            config,
            machine: machine.blank(),
            disk,
            record: Rc::new(record.into()),
            era: OnceCell::new(),
            member: OnceCell::new(),
            outpaced_at: Cell::default(),
        })
    }

    /// Stops the run's part in Raft. Its disk keeps whatever it has acknowledged.
    pub async fn end(&self) {
        self.disk.close();
        if let Some(member) = self.member() {
            _ = within(PATIENCE, member.raft.shutdown()).await;
        }
    }

    pub fn member(&self) -> Option<&Member> {
        self.member.get()
    }

    /// Fails if the disk or Raft has.
    pub async fn check(&self) -> io::Result<()> {
        self.disk.check()?;
        self.disk.probe();
        let Some(member) = self.member() else { return Ok(()) };
        let outcome = member.raft.is_initialized().await;
        outcome.map(drop).map_err(|why| io::Error::other(why.to_string()))
    }

    pub fn status(&self) -> Status {
        let record = self.record.borrow();
        let legacy = record.legacy.as_ref().map(|legacy| &legacy.tip);
        let log = self.member().and_then(Member::tip);
        let unstarted = if self.era.get().is_some() { Stage::CatchingUp } else { Stage::Waiting };
        Status {
            card: self.card.clone(),
            run: self.id.get(),
            stage: self.member().map_or(unstarted, Member::stage),
            tip: log.filter(|log| legacy.is_none_or(|it| log.supersedes(it))).or(legacy.cloned()),
            promised: record.promised,
            candidates: record.candidates.clone(),
            is_doubted: record.is_doubted,
        }
    }

    /// Answers another warden, or refuses to.
    pub async fn answer(&self, message: Message) -> Option<Vec<u8>> {
        match message {
            _ if self.disk.is_overdue() => None,
            _ if self.disk.hangs() && planted!("slow-voter-never-votes") => None,
            // Until it is replaced, the others may need its vote, or its log for a cold start.
            Message::Status if self.disk.hangs() && self.member().is_some() => None,
            Message::Status => Some(encode(&self.status())),
            Message::Promise(candidate, era) => {
                self.promise(candidate, era).await.map(|()| encode(&self.status()))
            }
            Message::Enrol(card, run) => self.admit(card, run).await.map(|it| encode(&it)),
            Message::Reach => Some(encode(&Rolls::read(host().reach()).await.reached())),
            Message::Pace(_) if self.rests() => None,
            Message::Pace(first) => Some(encode(&Box::pin(Pace::measure(first, || 0)).await)),
            Message::Raft(run, era, message) => {
                if planted!("run-takes-its-predecessors-place") && self.era.get().is_none() {
                    self.id.set(run);
                }
                if run != self.id.get() {
                    return None;
                }
                if let Some(store) = self.enter(era) {
                    self.start(store).await.ok()?;
                }
                self.member().filter(|member| member.store.era == era)?.receive(message).await
            }
        }
    }

    fn rests(&self) -> bool {
        self.outpaced_at.get().is_some_and(|at| now() < at + REST) && !planted!("lead-goes-round")
    }

    /// Cold start 3. The run takes a new id, so nothing that an earlier leader has sent can change
    /// its log. A crash here leaves a promise that the next cold start outbids.
    async fn promise(&self, candidate: Card, era: u32) -> Option<()> {
        let changes = {
            let mut record = self.record.borrow_mut();
            if self.era.get().is_some() || era <= record.promised {
                return None;
            }
            self.id.set(random());
            record.promised = era;
            record.candidates.insert(candidate, era);
            vec![
                Change::Put(PROMISED, encode(&era)),
                Change::Put(CANDIDATES, encode(&record.candidates)),
            ]
        };
        self.disk.write(changes).await.ok()
    }

    /// Cold start 4, unless this warden has since promised a later era or been admitted to another.
    /// A crash here leaves the legacy, or a snapshot with the same state.
    pub async fn found(
        &self,
        Founding { era, voters, is_vouched_for }: Founding,
    ) -> io::Result<bool> {
        let is_outbid = self.record.borrow().promised != era.word.number();
        let Some(mut store) = (!is_outbid).then(|| self.enter(era)).flatten() else {
            return Ok(false);
        };
        let state = self.record.borrow().legacy.as_ref().map(|legacy| legacy.state.clone());
        let state = match state {
            Some(state) if !is_vouched_for => Some(self.machine.doubt(&state)?),
            state => state,
        };
        store.found(voters, state).await?;
        _ = self.start(store).await?.raft.trigger().elect(false).await;
        Ok(true)
    }

    /// Stops waiting, if the run still waits.
    fn enter(&self, era: Era) -> Option<Store> {
        self.era.set(era).ok()?;
        let (machine, disk) = (self.machine.clone(), self.disk.clone());
        Some(Store::new(self.id.get(), era, machine, disk, self.record.clone()))
    }

    async fn start(&self, store: Store) -> io::Result<&Member> {
        let member = Member::start(self.id.get(), self.config.clone(), store).await;
        let member = member.inspect_err(|_| self.disk.close())?;
        Ok(self.member.get_or_init(|| member))
    }

    /// Makes another warden's run a standby. Says whether the pool has room for it.
    async fn admit(&self, card: Card, run: RunId) -> Option<bool> {
        let member = self.member().filter(|member| member.leads().is_some())?;
        let membership = member.membership();
        if membership.get_node(&run).is_none() {
            let others = membership.nodes().filter(|(_, other)| other.address != card.address);
            if others.count() >= WARDENS_MAX {
                return Some(false);
            }
            within(PATIENCE, member.raft.add_learner(run, card, false)).await?.ok()?;
        }
        Some(true)
    }
}
