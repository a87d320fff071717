//! The work of the warden that leads: it adopts the pool, answers commands and members, and tends each server.
//!
//! A leader that has been deposed may not know it yet. So it acts only on committed facts that stay
//! true, by commands that name what it saw, and it asks its majority before each stamp and format.

mod closes;
mod groups;
mod mover;
mod presence;
mod runs;
mod shares;
mod teams;
mod tending;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join_all, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keelring_verbs::Pending;

use super::census::Census;
use super::operator::Operator;
use crate::base::notify::Notify;
use crate::base::timing::{PAUSE, RENEWAL, TICK};
use crate::base::turns::Turns;
use crate::council::{Deposed, Leadership, Office, Unanswered, Wardens, decode, encode, within};
use crate::layout::GroupId;
use crate::map::{Command, Map, Order, Reply, Request, Revision, State};
use crate::{Instant, Runtime, Server, planted};
use presence::Presence;
use shares::Post;

/// How many servers the leader formats at once. Each format takes four bytes of memory for a page.
const FORMATS_AT_ONCE: usize = 4;

/// What a leader needs from the process that it runs in.
#[allow(clippy::type_complexity, reason = "the closures are plainer than names for them")]
pub struct Surroundings {
    /// The addresses in the warden's pool file, which may be out of date.
    pub file: Vec<String>,
    /// The numbers of those servers that the file calls added.
    pub added: BTreeSet<usize>,
    /// Makes the way to the server with this number and address.
    pub dial: Box<dyn Fn(usize, &str) -> Server>,
    /// The clock and the randomness of the warden's machine.
    pub runtime: Rc<dyn Runtime>,
    /// Hears each new map.
    pub on_map: Box<dyn Fn(&Map)>,
    /// Hears what an operator should know.
    pub warn: Box<dyn Fn(&str)>,
}

/// The [`Office`] of one term.
pub struct Leader {
    leadership: Rc<dyn Leadership<State>>,
    around: Surroundings,
    /// The state's map, as it was when it was last needed across an `await`.
    shared_map: RefCell<Rc<Map>>,
    /// For each server that answers, a revision before which it can vouch for nothing.
    told: RefCell<BTreeMap<usize, Revision>>,
    /// The last warning about each server, and about the whole pool.
    warnings: RefCell<BTreeMap<Option<usize>, String>>,
    formats: Rc<Turns>,
    /// Is notified when a server has a map that other wardens have made, of another founding.
    rival_met: Notify,
    /// When this leader found the pool adopted.
    adopted_at: Cell<Instant>,
    posts: RefCell<BTreeMap<usize, Rc<Post>>>,
    presence: RefCell<Presence>,
    /// The pages of each team, by server.
    team_counts: RefCell<BTreeMap<usize, teams::Count>>,
    /// How many parcels of each group are known to lack a copy.
    lacking: RefCell<BTreeMap<GroupId, u64>>,
}

impl Leader {
    /// A leader that does nothing until it is [run](Office::run).
    pub fn new(leadership: Rc<dyn Leadership<State>>, around: Surroundings) -> Leader {
        let (shared_map, told, warnings, posts, presence, team_counts) = Default::default();
        Leader {
            adopted_at: Cell::new(around.runtime.now()),
            posts,
            presence,
            team_counts,
            lacking: RefCell::default(),
            leadership,
            around,
            shared_map,
            told,
            warnings,
            rival_met: Notify::default(),
            formats: Turns::new(FORMATS_AT_ONCE),
        }
    }

    fn operator(&self) -> Operator<'_> {
        let Surroundings { file, added, dial, runtime, .. } = &self.around;
        Operator { file, added, dial, wardens: self, runtime: &**runtime, clock: 0 }
    }

    fn map(&self) -> Rc<Map> {
        let (state, mut shared) = (self.leadership.state(), self.shared_map.borrow_mut());
        if shared.revision() != state.map().revision() {
            *shared = Rc::new(state.map().clone());
            (self.around.on_map)(&shared);
        }
        shared.clone()
    }

    fn has_adopted(&self) -> bool {
        let (era, state) = (self.leadership.era(), self.leadership.state());
        state.is_adopted_in(era)
            || !state.map().is_fixed() && planted!("cold-start-trusts-the-disk")
    }

    fn warn(&self, server: Option<usize>, text: String) {
        if self.warnings.borrow_mut().insert(server, text.clone()).as_ref() != Some(&text) {
            (self.around.warn)(&text);
        }
    }

    /// Takes the map from the servers at the first start. After a cold start the wardens' disks may
    /// have gone back, so the servers are asked then too.
    async fn adopt(&self) {
        let mut found = self.confirm_and_read().await;
        let mut awaited = self.awaited(&found, found.map.revision() > self.map().revision());
        // Only wardens make a map that is not fixed. If every server has left our founding for such a
        // map, our disks are those of an earlier pool.
        if found.is_lost() && !planted!("dead-pool-governed") {
            let other = self.operator().read().await;
            if other.is_governed() {
                awaited = [self.awaited(&found, true), self.awaited(&other, true)].concat();
                awaited.sort_unstable();
                awaited.dedup();
                found = other;
            }
        }
        if !awaited.is_empty() {
            let advice = "start their nodes, or put \"\" for them in this warden's pool file";
            self.warn(None, format!("servers {awaited:?} may have a newer map; {advice}"));
        } else if !found.is_lost() || !self.map().is_fixed() {
            let command = Command::Adopt { found: found.map, era: self.leadership.era() };
            let nonce = self.around.runtime.random(u64::MAX);
            _ = self.leadership.commit(Order { nonce, command }).await;
        }
    }

    /// Reads the servers' maps. A node that waits for us to vouch for its stop shows none before that.
    async fn confirm_and_read(&self) -> Census {
        let read = async || self.operator().read_beside((*self.map()).clone()).await;
        let found = read().await;
        let waiting = found.unheard().filter(|(_, fault)| fault.is_unconfirmed());
        let confirmations = waiting.map(async |(server, _)| {
            self.confirm_stop(&(self.around.dial)(server, &found.addresses[server])).await
        });
        let tried =
            join_all(confirmations.filter(|_| !planted!("adoption-confirms-no-stop"))).await;
        if tried.is_empty() { found } else { read().await }
    }

    /// Adopts the pool again if it was founded anew behind our back, and other wardens have adopted it meanwhile.
    /// Those have since joined us, or are gone, so no cold start would ever come.
    async fn follow_foundings(&self) -> Deposed {
        loop {
            self.rival_met.notified().await;
            if self.operator().read_beside((*self.map()).clone()).await.is_lost()
                && self.operator().read().await.is_governed()
                && !planted!("dead-pool-governed-for-good")
            {
                self.adopt().await;
            }
            self.sleep(PAUSE).await;
        }
    }

    /// The silent servers, if an adoption has to wait for them.
    fn awaited(&self, found: &Census, has_forgotten: bool) -> Vec<usize> {
        let is_given_up =
            |server: &usize| self.around.file.get(*server).is_some_and(String::is_empty);
        let silent = Vec::from_iter(found.unheard().map(|it| it.0).filter(|it| !is_given_up(it)));
        let has_forgotten = has_forgotten && !planted!("forgetful-wardens-skip-a-server");
        // A blank server may have had a map that only a silent one has now. But where no server has a map,
        // as after a power cut, nothing is served until we format some. A region that we could not confirm
        // is not blank, and may have seen runs that our disks have not.
        let hides_a_map = found.unheard().any(|(at, it)| it.is_unconfirmed() && !is_given_up(&at));
        let hides_a_map = hides_a_map && !planted!("unconfirmed-region-passes-for-blank");
        let seems_blank = found.intact.is_empty() && !hides_a_map;
        let unread = match seems_blank || planted!("blank-server-vouches-for-a-disk") {
            true => silent.len(),
            false => {
                let is_unread = |at: &&usize| !found.intact.contains(at) && !is_given_up(at);
                found.copies.keys().filter(is_unread).count()
            }
        };
        let is_blind = 2 * unread > found.copies.len() && !planted!("adoption-from-a-minority");
        if has_forgotten || is_blind { silent } else { Vec::new() }
    }

    fn now(&self) -> Instant {
        self.around.runtime.now()
    }

    async fn tend_all(&self) -> Deposed {
        let (mut duties, mut tended) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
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

    async fn sleep(&self, span: std::time::Duration) {
        let runtime = &self.around.runtime;
        runtime.sleep_until(runtime.next_tick(runtime.now(), span)).await;
    }
}

impl Office for Leader {
    fn run(&self) -> Pending<'_, Deposed> {
        Box::pin(async {
            while !self.has_adopted() {
                self.adopt().await;
                if !self.has_adopted() {
                    self.sleep(RENEWAL).await;
                }
            }
            self.adopted_at.set(self.now());
            let (tending, timing) = (pin!(self.tend_all()), pin!(self.keep_time()));
            let duties = select(tending, timing).map(|first| first.factor_first().0);
            let duties =
                select(duties, Box::pin(self.move_parts())).map(|first| first.factor_first().0);
            select(duties, pin!(self.follow_foundings())).await.factor_first().0
        })
    }

    fn answer<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>> {
        Box::pin(async {
            let outcome = match decode(request) {
                _ if !self.has_adopted() => return Err(Deposed),
                Some(Request::Read) if planted!("deposed-leader-answers") => Ok(()),
                Some(Request::Read) => self.leadership.confirm().await.map(Ok)?,
                Some(Request::Commit(order)) => self.leadership.commit(*order).await?,
                Some(Request::Roll) => return Ok(self.leadership.roll()),
                Some(Request::Attend(it)) => return Ok(encode(&self.attend_to(it).await?)),
                Some(Request::Enter(group, at, copies)) => {
                    return Ok(encode(&self.enter(group, at, copies).await?));
                }
                Some(Request::Describe(group)) => return Ok(encode(&self.describe(group).await?)),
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
