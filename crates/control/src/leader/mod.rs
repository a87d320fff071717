//! The work of the warden that leads: it makes sure that the log is current, answers commands and members, and tends each server.
//!
//! A leader that has been deposed may not know it yet. So it acts only on committed facts that stay
//! true, by commands that name what it saw, and it asks its majority before each stamp and format.

mod bell;
mod closes;
mod cold_start;
mod evictions;
mod forgotten;
mod grants;
mod groups;
mod import;
mod levels;
mod log;
mod marks;
mod mover;
mod presence;
mod recovery;
mod runs;
mod shares;
mod teams;
mod tending;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::future::select;
use futures_util::stream::FuturesUnordered;
use keelring_verbs::Pending;

use crate::state::State;
use keelring_protocol::admin::{Operator, Surroundings};
use keelring_protocol::base::notify::Notify;
use keelring_protocol::base::timing::TICK;
use keelring_protocol::base::turns::Turns;
use keelring_protocol::council::{
    Deposed, Leadership, Office, Unanswered, Wardens, decode, encode, within,
};
use keelring_protocol::layout::ClientId;
use keelring_protocol::map::{Command, Map, Order, Reply, Request, Revision};
use keelring_protocol::{Instant, planted};
use log::Log;
use presence::Presence;
use shares::Post;

/// How many servers the leader formats at once. Each format takes four bytes of memory for a page.
const FORMATS_AT_ONCE: usize = 4;

/// The [`Office`] of one term.
pub struct Leader {
    leadership: Rc<dyn Leadership<State>>,
    around: Surroundings,
    log: Log,
    /// The state's map, as it was when it was last needed across an `await`.
    shared_map: RefCell<Rc<Map>>,
    /// For each server that answers, a revision before which it can vouch for nothing.
    told: RefCell<BTreeMap<usize, Revision>>,
    /// The last warning about each server, and about the whole pool.
    warnings: RefCell<BTreeMap<Option<usize>, String>>,
    formats: Rc<Turns>,
    evictions: Rc<Turns>,
    /// The last eviction for which this leader has fenced each server.
    fenced: RefCell<BTreeMap<usize, ClientId>>,
    recoveries: Rc<Turns>,
    pieces: RefCell<import::Pieces>,
    /// When this leader found the log current, and until then, why it does not.
    current_since: Cell<Instant>,
    obstacle: RefCell<Option<String>>,
    /// The servers that were last found to know more than the log.
    ahead: RefCell<BTreeSet<usize>>,
    marks: marks::Marks,
    /// Cuts the pause of each server's tender short.
    greetings: RefCell<BTreeMap<usize, Rc<Notify>>>,
    posts: RefCell<BTreeMap<usize, Rc<Post>>>,
    presence: RefCell<Presence>,
    /// The pages of each team, by server.
    team_counts: RefCell<BTreeMap<usize, teams::Count>>,
    grants: RefCell<grants::Grants>,
    stopgaps: groups::Stopgaps,
    /// How many parcels of each group are known to lack a copy.
    lacking: RefCell<mover::Count>,
    /// How many bytes it has read for moves.
    copied: Cell<u64>,
}

impl Leader {
    /// A leader that does nothing until it is [run](Office::run).
    pub fn new(leadership: Rc<dyn Leadership<State>>, around: Surroundings) -> Leader {
        let (shared_map, told, warnings, posts, presence, team_counts) = Default::default();
        let log = Log::new(leadership.state().clone());
        Leader {
            log,
            current_since: Cell::new(around.runtime.now()),
            posts,
            presence,
            team_counts,
            grants: RefCell::default(),
            stopgaps: Default::default(),
            lacking: RefCell::default(),
            copied: Cell::default(),
            obstacle: RefCell::default(),
            ahead: RefCell::default(),
            greetings: RefCell::default(),
            marks: Default::default(),
            leadership,
            around,
            shared_map,
            told,
            warnings,
            recoveries: Turns::new(1),
            pieces: RefCell::default(),
            formats: Turns::new(FORMATS_AT_ONCE),
            evictions: Turns::new(1),
            fenced: RefCell::default(),
        }
    }

    fn operator(&self) -> Operator<'_> {
        let Surroundings { file, added, dial, runtime, .. } = &self.around;
        Operator { file, added, dial, wardens: self, runtime: &**runtime }
    }

    fn map(&self) -> Rc<Map> {
        let (state, mut shared) = (self.leadership.state(), self.shared_map.borrow_mut());
        if shared.revision() != state.map().revision() {
            *shared = Rc::new(state.map().clone());
            (self.around.on_map)(&shared);
        }
        shared.clone()
    }

    /// Commits a command, or its refusal, so that no late repeat has another outcome.
    async fn commit(&self, order: Order) -> Result<Result<(), String>, Deposed> {
        self.log.decide(|state| state.decide(order)).await
    }

    fn warn(&self, server: Option<usize>, text: String) {
        if self.warnings.borrow_mut().insert(server, text.clone()).as_ref() != Some(&text) {
            (self.around.warn)(&text);
        }
    }

    fn now(&self) -> Instant {
        self.around.runtime.now()
    }

    async fn tend_all(&self) -> Deposed {
        let (mut duties, mut tended) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let wardens = self.leadership.wardens();
            if wardens.is_later_than(self.map().wardens()) {
                _ = self.operator().commit(Command::Wardens(wardens)).await;
            }
            let map = self.map();
            for server in map.numbers() {
                let added = map.added_at(server);
                if tended.insert(server, added) != Some(added) {
                    duties.push(self.tend(server, added));
                }
            }
            if within(&*self.around.runtime, TICK, duties.next()).await == Some(None) {
                self.sleep(TICK).await;
            }
        }
    }

    async fn govern(&self) -> Deposed {
        let moving = Box::pin(async {
            // The last leader may have died between a commit and its marks.
            match self.secure_all().await {
                Ok(()) => self.move_parts().await,
                Err(deposed) => deposed,
            }
        });
        let timing = pin!(self.keep_time());
        select(timing, moving).await.factor_first().0
    }

    async fn sleep(&self, span: std::time::Duration) {
        let runtime = &self.around.runtime;
        runtime.sleep_until(runtime.next_tick(runtime.now(), span)).await;
    }
}

impl Office for Leader {
    fn run(&self) -> Pending<'_, Deposed> {
        Box::pin(async {
            let duties = Box::pin(async {
                self.await_a_current_log().await;
                self.current_since.set(self.now());
                select(pin!(self.tend_all()), pin!(self.govern())).await.factor_first().0
            });
            select(pin!(self.log.write(&*self.leadership)), duties).await.factor_first().0
        })
    }

    fn copied(&self) -> u64 {
        self.copied.get()
    }

    fn answer<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>> {
        Box::pin(async {
            let outcome = match decode(request) {
                Some(Request::Troubles) => return Ok(encode(&self.troubles()?)),
                Some(Request::Recover(lost, file)) => {
                    return Ok(encode(&self.recover(lost, &file).await?));
                }
                Some(Request::Import(piece)) => return Ok(encode(&self.import(piece).await?)),
                Some(Request::HasMet(server)) => return Ok(encode(&self.has_met(server).await?)),
                Some(Request::Create(first)) if !self.map().has_servers() => {
                    // The command's pool file may be older than ours, and lack the servers that have kept a pool.
                    let found = self.operator().read().await;
                    let kept = found.copies.iter().find(|(_, copy)| copy.is_ok());
                    if let Some((server, _)) = kept
                        && !self.map().has_servers()
                        && !planted!("shorter-file-hides-a-pool")
                    {
                        Err(format!(
                            "server {server} has a pool that the wardens do not know; run `keelring recover`"
                        ))
                    } else {
                        let (era, history) = (self.era(), 1 + self.around.runtime.random(u64::MAX));
                        self.log
                            .decide(|state| state.create(*first, history, &era))
                            .await
                            .map(Ok)?
                    }
                }
                // Wardens that have no pool say so, and refuse every command.
                Some(Request::Read | Request::Commit(_)) if !self.map().has_servers() => {
                    self.leadership.confirm().await?;
                    let is_read = matches!(decode(request), Some(Request::Read));
                    is_read.then_some(()).ok_or(Map::NO_POOL.into())
                }
                _ if !self.is_current() => return Err(Deposed),
                Some(Request::Read) if planted!("deposed-leader-answers") => Ok(()),
                Some(Request::Read | Request::Create(_)) => {
                    self.leadership.confirm().await.map(Ok)?
                }
                Some(Request::Commit(order)) => self.obey(*order).await?,
                Some(Request::LastGeometry(server)) => {
                    return Ok(encode(&Ok::<_, String>(self.leadership.state().geometry(server))));
                }
                Some(Request::Unreached) => return Ok(encode(&self.unreached())),
                Some(Request::Greet(server)) => return Ok(encode(&self.greet(server).await)),

                Some(Request::Room(wish)) => return Ok(encode(&self.grant(&wish))),
                Some(Request::Attend(it)) => return Ok(encode(&self.attend_to(it).await?)),
                Some(Request::Enter(group, at, copies)) => {
                    return Ok(encode(&self.enter(group, at, copies).await?));
                }
                Some(Request::Describe(group)) => {
                    let mut records = self.describe(group).await?;
                    self.lacking.borrow().withhold_zeros(&mut records.groups);
                    return Ok(encode(&records));
                }
                Some(Request::Close(it)) => return Ok(encode(&self.close(it).await?)),
                None => Err("the wardens are of another release; upgrade them".into()),
            };
            let reply: Reply = outcome.map(|()| (*self.map()).clone());
            Ok(encode(&reply))
        })
    }
}

impl Wardens for Leader {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        Box::pin(async { true })
    }

    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        Box::pin(async { self.answer(request).await.map_err(|Deposed| Unanswered::Busy) })
    }
}
