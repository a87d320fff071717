//! One warden's part in the decisions: one run after another, and the answers to its requests.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt, select};
use keelring_protocol::Instant;
use keelring_protocol::council::{
    Leadership, Office, PATIENCE, REQUEST_LEN_MAX, Replicated, Report, Request, WardenList, decode,
    encode,
};
use keelring_verbs::Pending;
use tokio::sync::Semaphore;

use crate::disk::{File, Medium};
use crate::host::{host, now, random, sleep, spawn, within};
use crate::leader::Leader;
use crate::lists::Lists;
use crate::machine::{Machine, Term, Typed};
use crate::member::Member;
use crate::raft;
use crate::run::Run;
use crate::seeker::{Next, Seeker};

/// How often a warden looks whether it leads, and whether its disk works.
const TICK: Duration = Duration::from_millis(50);

/// The pause between two looks for a leader grows from a tick to this.
const SEEK_PAUSE_MAX: Duration = Duration::from_millis(250);

/// After so long without a leader, the warden logs why.
const COMPLAIN_AFTER: Duration = Duration::from_secs(5);

/// How a [`Replica`] is set up.
pub struct Setup {
    /// The warden's address.
    pub address: String,
    /// The list in which it has found that.
    pub list: WardenList,
    /// The warden's file.
    pub medium: Box<dyn Medium>,
    /// After how many entries the log is folded into a snapshot.
    pub snapshot_every: u64,
}

/// The semaphore has no permits. It is closed when the office is, which ends the answers under way.
type OpenOffice = (Rc<dyn Office>, Rc<Semaphore>);

/// A warden without its sockets and threads. Its futures must be [`hosted`](crate::hosted).
pub struct Replica {
    address: String,
    lists: Rc<RefCell<Lists>>,
    file: Arc<File>,
    snapshot_every: u64,
    machine: Rc<dyn Machine>,
    run: RefCell<Option<Rc<Run>>>,
    leader: RefCell<Weak<Leader>>,
    office: RefCell<Option<OpenOffice>>,
    /// Why there is no leader, and whether that has been logged.
    hindrance: RefCell<(String, bool)>,
    led_at: Cell<Option<Instant>>,
}

/// The outcome of whichever ends first.
async fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    select(pin!(first), pin!(second)).await.factor_first().0
}

/// The answer of a follower's leader, unless that stops leading first.
async fn relay(member: &Member, request: &[u8]) -> Option<Vec<u8>> {
    let (leader, request, host) = (member.followed()?, encode(&Request::Call(request)), host());
    let replaced = async {
        while member.followed().as_ref() == Some(&leader) {
            sleep(TICK).await;
        }
        None
    };
    race(replaced, async { decode(&host.reach().send(&leader, &request).await.ok()?)? }).await
}

impl Replica {
    /// `open_office` is called whenever this warden begins to lead.
    pub fn new<S: Replicated>(
        setup: Setup,
        open_office: impl Fn(Rc<dyn Leadership<S>>) -> Rc<dyn Office> + 'static,
    ) -> Rc<Replica> {
        Rc::new(Replica {
            address: setup.address,
            lists: Rc::new(Lists::wanted(setup.list).into()),
            file: File::new(setup.medium),
            snapshot_every: setup.snapshot_every,
            machine: Typed::new(Rc::new(open_office)),
            run: RefCell::default(),
            leader: RefCell::default(),
            office: RefCell::default(),
            hindrance: RefCell::new(("it is starting".into(), false)),
            led_at: Cell::default(),
        })
    }

    /// Takes part for ever. A full disk, or even a panic, ends only one run.
    pub fn take_part(self: Rc<Self>) -> Pending<'static, Infallible> {
        Box::pin(async move {
            loop {
                let outcome = spawn(self.clone().one_run()).await;
                self.close_office();
                if let Some(run) = self.run.take() {
                    run.end().await;
                }
                match outcome {
                    Ok(Ok(())) => continue,
                    Ok(Err(error)) => self.note(format!("it cannot use its log: {error}"), true),
                    Err(_) => self.note("it has panicked, and starts again".into(), true),
                }
                sleep(PATIENCE).await;
            }
        })
    }

    /// The latest list with which an era is known to have begun.
    pub fn decided_list(&self) -> WardenList {
        self.lists.borrow().decided.clone()
    }

    /// The reply to a [`Request`].
    pub fn serve<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Vec<u8>> {
        Box::pin(async {
            let run = self.run.borrow().clone();
            let reply = match decode(request) {
                Some(Request::Report) => return encode(&Some(self.report())),
                Some(Request::Level) => return encode(&Some(keelring_verbs::Level::NEWEST.0)),
                Some(Request::List(list)) => return encode(&Some(self.hear(list, run).await)),
                Some(Request::EarlierLog { offset }) => self.file.read_earlier(offset).await.ok(),
                Some(Request::Call(bytes)) if bytes.len() <= REQUEST_LEN_MAX => {
                    self.call(bytes).await
                }
                Some(Request::Relay(bytes)) if bytes.len() <= REQUEST_LEN_MAX => {
                    async { relay(run?.member()?, bytes).await }.await
                }
                Some(Request::Peer(bytes)) => async { run?.answer(decode(bytes)?).await }.await,
                _ => None,
            };
            encode(&reply)
        })
    }

    /// Hears an operator's list, and gives the latest one.
    async fn hear(&self, list: WardenList, run: Option<Rc<Run>>) -> WardenList {
        let lists = Lists::wanted(Some(list).filter(|it| it.check().is_ok()).unwrap_or_default());
        match run {
            Some(run) => {
                run.hear(&lists);
                within(PATIENCE, run.disk.flush()).await;
            }
            None => _ = self.lists.borrow_mut().hear(&lists),
        }
        self.lists.borrow().wanted.clone()
    }

    /// What this warden says of itself.
    pub fn report(&self) -> Report {
        let run = self.run.borrow();
        if run.as_ref().is_some_and(|run| run.disk.hangs()) {
            return Report::Waits("its disk does not answer".into());
        }
        let leader = self.leader.borrow().upgrade().filter(|leader| leader.check().is_ok());
        match (run.as_ref().and_then(|run| run.member()), leader) {
            (Some(_), Some(leader)) => Report::Leads(leader.standings()),
            (Some(member), None) if member.follows() => {
                member.lack().map_or(Report::Follows, |why| Report::Waits(why.into()))
            }
            _ => Report::Waits(self.hindrance.borrow().0.clone()),
        }
    }

    async fn call(&self, request: &[u8]) -> Option<Vec<u8>> {
        let (office, open) = self.office.borrow().clone()?;
        let closed = async { open.acquire().await.ok().and(None) };
        race(closed, async { office.answer(request).await.ok() }).await
    }

    async fn one_run(self: Rc<Self>) -> io::Result<()> {
        let config = raft::config(self.snapshot_every);
        let run = Rc::new(
            Run::begin(&self.address, self.lists.clone(), &self.file, &*self.machine, config)
                .await?,
        );
        self.run.replace(Some(run.clone()));
        let checking = async {
            loop {
                sleep(2 * TICK).await;
                run.check().await?;
            }
        };
        let outlasting = Box::pin(run.outlast_the_list().map(Ok));
        race(race(checking, outlasting), self.keep_place(&run)).await
    }

    /// Ends when the run must.
    async fn keep_place(&self, run: &Run) -> io::Result<()> {
        loop {
            // A look that began before a leader was found says nothing about the time since.
            let found = async {
                while !run.member().is_some_and(Member::has_leader) {
                    sleep(TICK / 5).await;
                }
                Ok(run.member())
            };
            let seeking = async { self.seek(run).await.map(|()| None) };
            let Some(member) = race(found, seeking).await? else { return Ok(()) };
            match member.leads() {
                None => sleep(TICK).await,
                Some(term) => self.lead(run, member, term).await,
            }
            self.led_at.set(Some(now()));
        }
    }

    /// Ends when the run must.
    async fn seek(&self, run: &Run) -> io::Result<()> {
        let (mut seeker, mut pause) = (Seeker::new(run), TICK / 5);
        let since = self.led_at.get().unwrap_or_else(now);
        while let Next::Wait(why) = seeker.step().await? {
            self.note(why, now() - since > COMPLAIN_AFTER);
            sleep(pause / 2 + pause * (random() % 64) as u32 / 128).await;
            pause = SEEK_PAUSE_MAX.min(2 * pause);
        }
        Ok(())
    }

    /// Ends with the term.
    async fn lead(&self, run: &Run, member: &Member, term: u64) {
        let leader = Rc::new(Leader::new(member.clone(), term));
        self.leader.replace(Rc::downgrade(&leader));
        let deposed = async {
            while leader.check().is_ok() {
                sleep(TICK).await;
            }
        };
        let serving = async {
            loop {
                if leader.confirm().await.is_ok() {
                    let office = member.store.machine.clone().open_office(leader.clone());
                    self.office.replace(Some((office.clone(), Semaphore::new(0).into())));
                    office.run().await;
                    self.close_office();
                }
                sleep(TICK).await;
            }
        };
        let copied = || self.office.borrow().as_ref().map_or(0, |(office, _)| office.copied());
        let yielding = race(leader.give_way(), leader.give_way_if_slow(copied, &run.outpaced_at));
        // Each race doubles the size of its futures, which are built on the stack.
        let yielding = Box::pin(yielding);
        let governing = async { match race(leader.govern(), yielding).await {} };
        race(deposed, race(governing, serving)).await;
        self.close_office();
    }

    fn close_office(&self) {
        if let Some((_, open)) = self.office.take() {
            open.close();
        }
    }

    fn note(&self, why: String, is_worth_logging: bool) {
        let (last, is_logged) = &mut *self.hindrance.borrow_mut();
        *is_logged &= *last == why;
        if is_worth_logging && !std::mem::replace(is_logged, true) {
            log::warn!("this warden reclaims, but has no leader: {why}");
        }
        *last = why;
    }
}
