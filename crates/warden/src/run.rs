//! A run: a warden's life from opening its disk until it leaves its era.
//!
//! An old disk looks like a current one, so no disk is trusted to remember a vote or an
//! acknowledgement. Each run is therefore a new member of Raft, with an empty log. It *waits* until
//! a leader admits it or a cold start names it, and then belongs to that one era.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::council::{PATIENCE, WardenList, encode};
use keelring_protocol::{Instant, planted};
use openraft::Config;

use crate::census::Census;
use crate::disk::{Change, Disk, File};
use crate::host::{host, now, random, sleep, within};
use crate::lists::Lists;
use crate::machine::Machine;
use crate::member::Member;
use crate::pace::Pace;
use crate::peers::{Message, Stage, Status, survey};
use crate::raft::{Era, Membership, RunId};
use crate::record::{PROMISED, Record, WANTED};
use crate::store::Store;

/// For so long a warden that was a slow leader is not chosen for its pace. So the lead cannot go round and round.
const REST: Duration = Duration::from_secs(120);

/// How often a member looks whether its era must end for another list.
const LIST_PERIOD: Duration = Duration::from_millis(200);

/// What a cold start begins with.
pub struct ColdStart {
    pub era: Era,
    pub members: Membership,
    /// Whether half of the last wardens have shown disks that nothing casts doubt on.
    pub is_vouched_for: bool,
}

pub struct Run {
    pub address: String,
    /// This outlasts the run.
    lists: Rc<RefCell<Lists>>,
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
    /// Begins a run.
    pub async fn begin(
        address: &str,
        lists: Rc<RefCell<Lists>>,
        file: &Arc<File>,
        machine: &dyn Machine,
        config: Arc<Config>,
    ) -> io::Result<Run> {
        let (disk, rows) = Disk::open(file).await?;
        let record = Record::inherit(&disk, rows, address, &*machine.blank()).await?;
        let decided = record.legacy.as_ref().map(|it| it.tip.list()).unwrap_or_default();
        lists.borrow_mut().hear(&Lists { decided, wanted: record.wanted.clone() });
        Ok(Run {
            address: address.into(),
            lists,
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

    /// The lists, with what the servers' maps and this run's own log show.
    pub fn lists(&self) -> Lists {
        let mut lists = self.lists.borrow_mut();
        let own = self.member().and_then(Member::tip).map(|tip| tip.list()).unwrap_or_default();
        lists.hear(&Lists::decided(own));
        if !planted!("warden-ignores-the-maps") {
            lists.hear(&Lists::decided(host().sight().wardens));
        }
        lists.clone()
    }

    /// Takes in another's lists. A later wanted one goes to the disk, so that a restart does not undo a change.
    pub fn hear(&self, other: &Lists) {
        let mut lists = self.lists.borrow_mut();
        if lists.hear(other) && !planted!("restart-forgets-a-change") {
            self.disk.submit(vec![Change::Put(WANTED, encode(&lists.wanted))], drop);
        }
    }

    /// The answers of the wardens on either list, and of those on any list that they name. Ours is among them.
    pub async fn survey(&self) -> Vec<Status> {
        let (mut asked, mut answers) = (BTreeSet::from([self.address.clone()]), Vec::new());
        loop {
            let lists = self.lists();
            let unasked = &lists.addresses() - &asked;
            if unasked.is_empty() {
                answers.push(self.status());
                return answers;
            }
            let fresh = survey(&unasked, &Message::Status(lists)).await;
            fresh.iter().for_each(|status| self.hear(&status.lists));
            answers.extend(fresh);
            asked.extend(unasked);
        }
    }

    /// Ends once this run's era must give way to one with a later list. That one has begun, or all its wardens are ready.
    pub async fn outlast_the_list(&self) {
        loop {
            sleep(LIST_PERIOD).await;
            let (Some(era), lists) = (self.era.get(), self.lists()) else { continue };
            if lists.decided.epoch > era.epoch {
                if !planted!("era-outlasts-its-list") {
                    return log::warn!("other wardens have gone on with a later list");
                }
            } else if lists.wanted.epoch > era.epoch {
                let census = Census { list: &lists.wanted, answers: &self.survey().await };
                if census.check_all_answer().is_ok() || planted!("era-ends-for-an-absent-newcomer")
                {
                    return;
                }
            }
        }
    }

    pub fn status(&self) -> Status {
        let record = self.record.borrow();
        let legacy = record.legacy.as_ref().map(|legacy| &legacy.tip);
        let log = self.member().and_then(Member::tip);
        let unstarted = if self.era.get().is_some() { Stage::CatchingUp } else { Stage::Waiting };
        Status {
            address: self.address.clone(),
            run: self.id.get(),
            stage: self.member().map_or(unstarted, Member::stage),
            tip: log.filter(|log| legacy.is_none_or(|it| log.supersedes(it))).or(legacy.cloned()),
            promised: record.promised,
            lists: self.lists(),
            reached: host().sight().reached,
            is_doubted: record.is_doubted,
        }
    }

    /// Answers another warden, or refuses to.
    pub async fn answer(&self, message: Message) -> Option<Vec<u8>> {
        match message {
            _ if self.disk.is_overdue() => None,
            _ if self.disk.hangs() && planted!("slow-voter-never-votes") => None,
            // It does not count as up, although the others may need its vote, or its log for a cold start.
            Message::Status(_) if self.disk.hangs() && self.member().is_some() => None,
            Message::Status(lists) => {
                self.hear(&lists);
                Some(encode(&self.status()))
            }
            Message::Promise(list, era) => {
                self.promise(list, era).await.map(|()| encode(&self.status()))
            }
            Message::Enrol(address, run) => self.admit(address, run).await.map(|()| encode(&())),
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
    async fn promise(&self, list: WardenList, era: u32) -> Option<()> {
        let is_outbid = era <= self.record.borrow().promised;
        if self.era.get().is_some() || is_outbid || list != self.lists().wanted {
            return None;
        }
        self.id.set(random());
        self.record.borrow_mut().promised = era;
        let changes = vec![Change::Put(PROMISED, encode(&era)), Change::Put(WANTED, encode(&list))];
        self.disk.write(changes).await.ok()
    }

    /// Cold start 4, unless this warden has since promised a later era or been admitted to another.
    /// A crash here leaves the legacy, or a snapshot with the same state.
    pub async fn begin_era(
        &self,
        ColdStart { era, members, is_vouched_for }: ColdStart,
    ) -> io::Result<bool> {
        let is_outbid = self.record.borrow().promised != era.number;
        let Some(mut store) = (!is_outbid).then(|| self.enter(era)).flatten() else {
            return Ok(false);
        };
        let state = self.record.borrow().legacy.as_ref().map(|legacy| legacy.state.clone());
        let state = match state {
            Some(state) if !is_vouched_for => Some(self.machine.doubt(&state)?),
            state => state,
        };
        store.found(members, state).await?;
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

    /// Makes a run of one of this era's wardens a learner.
    async fn admit(&self, address: String, run: RunId) -> Option<()> {
        let member = self.member().filter(|member| member.leads().is_some())?;
        let membership = member.membership();
        if membership.get_node(&run).is_none() && membership.nodes().any(|it| *it.1 == address) {
            within(PATIENCE, member.raft.add_learner(run, address, false)).await?.ok()?;
        }
        Some(())
    }
}
