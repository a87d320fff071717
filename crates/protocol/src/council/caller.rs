//! Finds the wardens' leader through the servers, and repeats a request until that leader answers.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, join_all, select};
use futures_util::stream::FuturesUnordered;
use keelring_verbs::{ConnectError, Pending};

use super::pleas::PleadedSeat;
use super::roll::{Role, Roll, Rolls};
use super::{Board, PATIENCE, REQUEST_LEN_MAX, Reach, Report, Request, decode, encode, within};
use crate::{Fault, Unusable};

/// The pause between two attempts doubles from the first of these to the second.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// How many servers' rolls one attempt reads.
const ROLLS_AT_ONCE: usize = 3;

/// After so many attempts, a search turns to other servers, since the leader may not reach its own.
/// Until then it keeps its sessions, so that a waiting fleet does not flood the nodes with handshakes.
const ATTEMPTS_PER_DRAW: u32 = 10;

/// Why no leader answered before the deadline. The request may still have had its effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    /// The servers list no warden, or none that answers.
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
    /// The warden that answered last.
    leader: RefCell<Option<String>>,
    /// The wardens that the last leader named. They are asked even if no server answers.
    known: RefCell<Vec<String>>,
}

/// What a search learns next.
enum News {
    Due,
    Roll(usize, Result<Roll, Fault>),
    Report(String, Result<Report, ConnectError>),
}

impl Caller {
    /// A caller that knows no warden yet.
    pub fn new(reach: Rc<dyn Reach>) -> Caller {
        Caller { reach, leader: RefCell::default(), known: RefCell::default() }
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
        let (request, why) = (encode(&Request::Call(request)), Cell::new(None));
        // A warden that answers outweighs a roll that has shown none.
        let note = |found| {
            if why.get() != Some(Unanswered::Busy) {
                why.set(Some(found));
                noted.set(Some(found));
            }
        };
        let calling = async {
            let mut pause = PAUSE_MIN;
            loop {
                let cached = self.leader.borrow().clone();
                let leader = match cached {
                    Some(leader) => leader,
                    None => self.search(&note).await,
                };
                let (sent, replaced) = (self.reach.send(&leader, &request), self.outlast(&leader));
                if let Either::Left((reply, _)) = select(sent, pin!(replaced)).await {
                    if let Some(answer) = reply.ok().and_then(|reply| decode(&reply)?) {
                        return answer;
                    }
                    self.leader.take();
                    self.pause(&mut pause).await;
                }
            }
        };
        let answer = within(self.reach.runtime(), patience, calling).await;
        answer.ok_or_else(|| why.take().unwrap_or(Unanswered::Busy))
    }

    /// What each warden on the rolls says of itself.
    pub async fn reports(&self) -> Vec<(String, Result<Report, ConnectError>)> {
        let addresses = Rolls::read(&*self.reach).await.addresses();
        let reports = join_all(addresses.iter().map(|it| report(&*self.reach, it))).await;
        addresses.into_iter().zip(reports).collect()
    }

    /// The seats that pleas keep, as each warden sees them that answers.
    pub async fn pleaded_seats(&self) -> Vec<PleadedSeat> {
        let (reach, request) = (&*self.reach, encode(&Request::PleadedSeats));
        let ask = async |address: &String| -> Option<Vec<PleadedSeat>> {
            decode(
                &within(reach.runtime(), 3 * PATIENCE, reach.send(address, &request))
                    .await?
                    .ok()?,
            )?
        };
        let addresses = Rolls::read(reach).await.addresses();
        join_all(addresses.iter().map(ask)).await.into_iter().flatten().flatten().collect()
    }

    /// Ends when another warden leads. A leader that is frozen or cut off breaks no connection.
    async fn outlast(&self, leader: &str) {
        let runtime = self.reach.runtime();
        loop {
            runtime.sleep_until(runtime.now() + PATIENCE).await;
            if self.search(&|_| {}).await != leader {
                return;
            }
        }
    }

    /// Looks until it finds a leader. No silent server or warden holds up the questions to the others.
    async fn search(&self, note: &dyn Fn(Unanswered)) -> String {
        let mut pending = FuturesUnordered::<Pending<News>>::new();
        let (mut asked, mut pause) = (BTreeSet::new(), PAUSE_MIN);
        let (mut answered, mut reading) = (Vec::new(), BTreeSet::new());
        let (mut boards, mut attempts) = (BTreeMap::new(), 0);
        loop {
            let mut addresses = Vec::new();
            match pending.next().await.unwrap_or(News::Due) {
                News::Due => {
                    attempts += 1;
                    self.draw(&mut boards, attempts);
                    for (&server, board) in boards.iter().filter(|it| reading.insert(*it.0)) {
                        let board = board.clone();
                        pending.push(Box::pin(async move {
                            News::Roll(server, Roll::read(board).await)
                        }));
                    }
                    let paused = self.pause(&mut pause);
                    pending.push(Box::pin(async {
                        paused.await;
                        News::Due
                    }));
                    answered.drain(..).for_each(|address| _ = asked.remove(&address));
                    addresses = self.known.borrow().clone();
                }
                News::Roll(server, roll) => {
                    reading.remove(&server);
                    boards.retain(|&other, _| other != server || roll.is_ok());
                    if matches!(roll, Ok(_) | Err(Fault::Unusable(Unusable::Blank))) {
                        note(Unanswered::NoWarden);
                    }
                    let cards = roll.iter().flat_map(Roll::cards);
                    let voters = cards.filter(|(_, role)| *role == Role::Voter);
                    addresses.extend(voters.map(|(card, _)| card.address.clone()));
                }
                News::Report(address, report) => {
                    if report.is_ok() {
                        note(Unanswered::Busy);
                    }
                    if let Ok(Report::Leads(wardens)) = report {
                        self.known.replace(wardens.into_iter().map(|it| it.address).collect());
                        return self.leader.borrow_mut().insert(address).clone();
                    }
                    answered.push(address);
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

    /// Chooses the servers for the next attempt.
    fn draw(&self, boards: &mut BTreeMap<usize, Rc<dyn Board>>, attempts: u32) {
        let mut others = Vec::from_iter(self.reach.boards().into_iter().enumerate());
        if attempts.is_multiple_of(ATTEMPTS_PER_DRAW) {
            boards.clear();
        }
        while boards.len() < ROLLS_AT_ONCE && !others.is_empty() {
            let drawn = self.reach.runtime().random(others.len() as u64);
            boards.extend([others.swap_remove(drawn as usize)]);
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

/// What the warden at this address says of itself. A first connection takes three round trips.
async fn report(reach: &dyn Reach, address: &str) -> Result<Report, ConnectError> {
    let request = encode(&Request::Report);
    let reply = within(reach.runtime(), 3 * PATIENCE, reach.send(address, &request)).await;
    let report = reply.transpose()?.and_then(|reply| decode(&reply)?);
    report.ok_or_else(|| ConnectError::Unreachable("it gives no answer".into()))
}
