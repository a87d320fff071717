//! Finds the wardens' leader through the pool file and the servers' maps, and repeats a request until that leader answers.
//! A process that cannot reach the leader has a follower pass its requests on.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, join_all, select};
use futures_util::stream::FuturesUnordered;
use keelring_verbs::{ConnectError, Pending};
use serde::de::DeserializeOwned;

use super::pleas::PleadedSeat;
use super::{
    KeyReport, PATIENCE, Probe, REQUEST_LEN_MAX, Reach, Report, Request, WardenList, decode,
    encode, no_answer, question, stored_lists, within,
};
use crate::{Fault, Instant, Unusable, planted};

/// The pause between two attempts doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// How many servers' maps one attempt reads.
const MAPS_AT_ONCE: usize = 3;

/// After so many attempts, a search turns to other servers, since the leader may not reach its own.
/// Until then it keeps its sessions, so that a waiting fleet does not flood the nodes with handshakes.
const ATTEMPTS_PER_DRAW: u32 = 10;

/// A search that has not heard the leader for this long makes do with a follower. A leader that is only busy
/// answers sooner, and so gets no request twice.
const RELAY_AFTER: Duration = Duration::from_secs(3);

/// Why no leader answered before the deadline. The request may still have had its effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    /// No listed warden answers.
    #[error(
        "no warden answers; start one with `keelring warden --pool FILE`, or run `keelring doctor`"
    )]
    NoWarden,
    /// Wardens run but have no leader, or no server could be asked for them.
    #[error("the wardens cannot decide at present; try again, or run `keelring doctor`")]
    Busy,
}

/// A process's means of calling the leader. It costs nothing between calls.
pub struct Caller {
    reach: Rc<dyn Reach>,
    /// The way that the last answer came.
    route: RefCell<Option<Route>>,
    /// The wardens that the last leader named. They are asked even if no server answers.
    known: RefCell<Vec<String>>,
    /// The latest list in the maps that were read.
    published: RefCell<WardenList>,
}

/// The way to the leader.
#[derive(Clone, PartialEq)]
enum Route {
    Direct(String),
    Through(String),
}

/// What a search learns next.
enum News {
    Due,
    Map(usize, Result<WardenList, Fault>),
    Report(String, Result<Report, ConnectError>),
}

impl Caller {
    /// A caller that knows no warden yet.
    pub fn new(reach: Rc<dyn Reach>) -> Caller {
        let (route, known, published) = Default::default();
        Caller { reach, route, known, published }
    }

    /// Gives the answer of the leader's [`Office`](super::Office). The request may arrive more than
    /// once. It must have at most [`REQUEST_LEN_MAX`] bytes.
    pub async fn call(&self, request: &[u8], patience: Duration) -> Result<Vec<u8>, Unanswered> {
        self.call_noting(request, patience, &Cell::default()).await
    }

    /// The same, and keeps in `noted` what stands in the way.
    pub async fn call_noting(
        &self,
        request: &[u8],
        patience: Duration,
        noted: &Cell<Option<Unanswered>>,
    ) -> Result<Vec<u8>, Unanswered> {
        debug_assert!(request.len() <= REQUEST_LEN_MAX);
        let why = Cell::new(None);
        // A warden that answers outweighs the silence of the others.
        let note = |found| {
            if why.get() != Some(Unanswered::Busy) {
                why.set(Some(found));
                noted.set(Some(found));
            }
        };
        let calling = async {
            let mut pause = PAUSE_MIN;
            loop {
                let cached = self.route.borrow().clone();
                let route = match cached {
                    Some(route) => route,
                    None => self.search(&note).await,
                };
                let (address, request) = match &route {
                    Route::Direct(address) => (address, encode(&Request::Call(request))),
                    Route::Through(address) => (address, encode(&Request::Relay(request))),
                };
                let (sent, replaced) = (self.reach.send(address, &request), self.outlast(&route));
                if let Either::Left((reply, _)) = select(sent, pin!(replaced)).await {
                    if let Some(answer) = reply.ok().and_then(|reply| decode(&reply)?) {
                        return answer;
                    }
                    self.route.take();
                    self.pause(&mut pause).await;
                }
            }
        };
        let answer = within(self.reach.runtime(), patience, calling).await;
        answer.ok_or_else(|| why.take().unwrap_or(Unanswered::Busy))
    }

    /// What each listed warden says of itself.
    pub async fn reports(&self) -> Vec<(String, Result<Report, ConnectError>)> {
        let addresses = self.addresses().await;
        let reports = join_all(addresses.iter().map(|it| report(&*self.reach, it))).await;
        addresses.into_iter().zip(reports).collect()
    }

    /// The highest level of each warden, unless it is silent.
    pub async fn levels(&self) -> Vec<(String, Option<keelring_verbs::Level>)> {
        let answers = self.ask_each(&Request::Level).await.into_iter();
        answers.map(|(address, level)| (address, level.map(keelring_verbs::Level))).collect()
    }

    /// The lists under which the wardens that answer decide. A change that is under way is not in those.
    pub async fn voters(&self) -> BTreeSet<BTreeSet<String>> {
        self.ask_each(&Request::Voters).await.into_iter().filter_map(|it| it.1).collect()
    }

    /// Each warden's keys. One of level 13 answers without them.
    pub async fn keys(&self) -> Vec<(String, Result<Option<KeyReport>, ConnectError>)> {
        let ask = async |address: String| {
            let keys = question(&*self.reach, &address, &Request::Keys).await;
            (address, keys)
        };
        join_all(self.addresses().await.into_iter().map(ask)).await
    }

    /// The addresses of the clients that any warden knows to have connected with stale keys.
    pub async fn stale_keys(&self) -> BTreeSet<std::net::IpAddr> {
        self.ask_each::<Vec<_>>(&Request::StaleKeys)
            .await
            .into_iter()
            .filter_map(|it| it.1)
            .flatten()
            .collect()
    }

    /// The seats that pleas keep, as each warden sees them that answers.
    pub async fn pleaded_seats(&self) -> Vec<PleadedSeat> {
        self.ask_each::<Vec<_>>(&Request::PleadedSeats)
            .await
            .into_iter()
            .filter_map(|it| it.1)
            .flatten()
            .collect()
    }

    /// Sends a request for the leader to every warden, once. One that does not lead answers only to refuse it.
    pub async fn call_each(&self, request: &[u8]) -> Vec<Vec<u8>> {
        let answers = self.ask_each(&Request::Call(request)).await;
        answers.into_iter().filter_map(|(_, answer)| answer).collect()
    }

    /// Each warden's address, and its answer unless it is silent.
    async fn ask_each<T: DeserializeOwned>(
        &self,
        request: &Request<'_>,
    ) -> Vec<(String, Option<T>)> {
        let ask = async |address: String| {
            let answer = question(&*self.reach, &address, request).await;
            (address, answer.ok().flatten())
        };
        join_all(self.addresses().await.into_iter().map(ask)).await
    }

    async fn addresses(&self) -> BTreeSet<String> {
        WardenList::latest(&stored_lists(&*self.reach, 3 * PATIENCE).await).addresses
    }

    /// The wardens that a search asks.
    fn candidates(&self) -> Vec<String> {
        let list = WardenList::latest([&*self.published.borrow(), &self.reach.listed()]);
        list.addresses.into_iter().chain(self.known.borrow().clone()).collect()
    }

    /// Ends when there is another way to the leader. A leader that is frozen or cut off breaks no connection.
    async fn outlast(&self, route: &Route) {
        let runtime = self.reach.runtime();
        loop {
            runtime.sleep_until(runtime.now() + PATIENCE).await;
            if self.search(&|_| {}).await != *route {
                return;
            }
        }
    }

    /// Looks until it finds a leader. No silent server or warden holds up the questions to the others.
    async fn search(&self, note: &dyn Fn(Unanswered)) -> Route {
        let mut pending = FuturesUnordered::<Pending<News>>::new();
        let (mut asked, mut pause) = (BTreeSet::new(), PAUSE_MIN);
        let (mut answered, mut reading) = (Vec::new(), BTreeSet::new());
        let (mut probes, mut attempts) = (BTreeMap::new(), 0);
        let began = self.reach.runtime().now();
        loop {
            let mut addresses = Vec::new();
            match pending.next().await.unwrap_or(News::Due) {
                News::Due => {
                    attempts += 1;
                    addresses = self.candidates();
                    // Most searches end before they would need a session with any server.
                    if attempts > 1 || addresses.is_empty() {
                        self.draw(&mut probes, attempts);
                    }
                    for (&server, probe) in probes.iter().filter(|it| reading.insert(*it.0)) {
                        let probe = probe.clone();
                        pending.push(Box::pin(
                            async move { News::Map(server, probe.wardens().await) },
                        ));
                    }
                    let paused = self.pause(&mut pause);
                    pending.push(Box::pin(async {
                        paused.await;
                        News::Due
                    }));
                    answered.drain(..).for_each(|address| _ = asked.remove(&address));
                }
                News::Map(server, list) => {
                    reading.remove(&server);
                    probes.retain(|&other, _| other != server || list.is_ok());
                    if matches!(list, Ok(_) | Err(Fault::Unusable(Unusable::Blank))) {
                        note(Unanswered::NoWarden);
                    }
                    if list.is_ok_and(|list| self.published.borrow_mut().advance(&list)) {
                        addresses = self.candidates();
                    }
                }
                News::Report(address, report) => {
                    if report.is_ok() {
                        note(Unanswered::Busy);
                    }
                    let route = match report {
                        Ok(Report::Leads(wardens)) => {
                            self.known.replace(wardens.into_iter().map(|it| it.address).collect());
                            Route::Direct(address)
                        }
                        Ok(Report::Follows) if self.may_relay(&address, began) => {
                            Route::Through(address)
                        }
                        _ => {
                            answered.push(address);
                            continue;
                        }
                    };
                    return self.route.borrow_mut().insert(route).clone();
                }
            }
            for address in addresses.into_iter().filter(|it| asked.insert(it.clone())) {
                pending.push(Box::pin(async {
                    let report = report(&*self.reach, &address).await;
                    News::Report(address, report)
                }));
            }
        }
    }

    /// Whether a search that `began` then takes this follower. The one in use gets a head start, since a change
    /// would repeat the request.
    fn may_relay(&self, follower: &str, began: Instant) -> bool {
        let is_other = matches!(&*self.route.borrow(), Some(Route::Through(it)) if it != follower);
        let wait = if is_other { RELAY_AFTER + PATIENCE } else { RELAY_AFTER };
        self.reach.runtime().now() >= began + wait && !planted!("only-the-leader-is-called")
    }

    /// Chooses the servers for the next attempt.
    fn draw(&self, probes: &mut BTreeMap<usize, Rc<dyn Probe>>, attempts: u32) {
        if attempts.is_multiple_of(ATTEMPTS_PER_DRAW) {
            probes.clear();
        }
        let mut others = Vec::from_iter(self.reach.servers().into_iter().enumerate());
        while probes.len() < MAPS_AT_ONCE && !others.is_empty() {
            let drawn = self.reach.runtime().random(others.len() as u64);
            let (server, probe) = others.swap_remove(drawn as usize);
            probes.entry(server).or_insert(probe);
        }
    }

    /// Waits for up to `pause`, and doubles that for the next time.
    fn pause(&self, pause: &mut Duration) -> Pending<'_, ()> {
        let (runtime, half) = (self.reach.runtime(), *pause / 2);
        *pause = PAUSE_MAX.min(*pause * 2);
        let jitter = Duration::from_micros(runtime.random(half.as_micros() as u64));
        runtime.sleep_until(runtime.now() + half + jitter)
    }
}

/// What the warden at this address says of itself.
async fn report(reach: &dyn Reach, address: &str) -> Result<Report, ConnectError> {
    question(reach, address, &Request::Report).await?.ok_or_else(no_answer)
}
