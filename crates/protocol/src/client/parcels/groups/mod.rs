//! A client's groups. The wardens decide all about them, and the client only asks.
//!
//! | module     | idea |
//! |------------|------|
//! | `member`   | one membership, and the shares that it knows |
//! | `clerk`    | joining and leaving, and showing the wardens that the client runs |
//! | `entering` | finding a group's share of a server, or having that opened |
//! | `listing`  | listing and closing a group |
//! | `roots`    | reading the roots of one share, for a list |

mod clerk;
mod entering;
mod listing;
mod member;
mod roots;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use serde::de::DeserializeOwned;

use super::Failure;
use super::sessions::Sessions;
use crate::Instant;
use crate::base::timing::{RECONNECT, TICK};
use crate::base::turns::Turns;
use crate::client::cache::Refusal;
use crate::council::{Unanswered, Wardens, decode, encode, within};
use crate::layout::{ClientId, GroupId};
use crate::map::groups::Records;
use crate::map::{Request, Wish};
use clerk::Clerk;
pub use listing::Listing;
pub use member::Member;
pub use roots::ListedParcel;
pub(super) use roots::SeenParts;

/// The most requests that a client has under way beside its clerk's. Each takes a connection.
const REQUESTS_MAX: usize = 8;

/// All of a client's memberships.
pub(super) struct Groups {
    sessions: Rc<Sessions>,
    wardens: Rc<dyn Wardens>,
    clerk: Clerk,
    requests: Rc<Turns>,
}

impl Groups {
    pub fn new(
        (id, name): (ClientId, &str),
        sessions: Rc<Sessions>,
        wardens: Rc<dyn Wardens>,
    ) -> Groups {
        let (clerk, requests) = (Clerk::new(id, name), Turns::new(REQUESTS_MAX));
        Groups { sessions, wardens, clerk, requests }
    }

    fn now(&self) -> Instant {
        self.sessions.runtime.now()
    }

    /// Whether a leader answers by then.
    pub async fn has_leader(&self, until: Instant) -> bool {
        self.lives(GroupId(0), until).await.is_ok()
    }

    pub async fn lives(&self, group: GroupId, until: Instant) -> Result<bool, Failure> {
        let records = self.ask::<Records>(&Request::Describe(Some(group)), until).await?;
        Ok(!records.groups.is_empty())
    }

    /// The leader's grant, if one answers in time.
    pub async fn ask_for_room(&self, wish: Wish, patience: Duration) -> Option<u64> {
        let (request, why) = (Request::Room(wish), Cell::new(None));
        within(&*self.sessions.runtime, patience, self.ask_once(&request, &why)).await?
    }

    /// Gets the leader's reply, or else says in `why` what stands in the way.
    async fn ask_once<T: DeserializeOwned>(
        &self,
        request: &Request,
        why: &Cell<Option<Unanswered>>,
    ) -> Option<T> {
        let reply = self.wardens.call_noting(&encode(request), why).await;
        decode(&reply.inspect_err(|&error| why.set(Some(error))).ok()?)
    }

    /// Repeats a request until the leader replies.
    async fn ask<T: DeserializeOwned>(
        &self,
        request: &Request,
        until: Instant,
    ) -> Result<T, Failure> {
        let why = Cell::new(None);
        let asking = async {
            let _turn = self.requests.take().await;
            loop {
                if let Some(reply) = self.ask_once(request, &why).await {
                    return reply;
                }
                self.sessions.runtime.sleep_until(self.now() + RECONNECT).await;
            }
        };
        self.await_wardens(asking, &why, until).await
    }

    /// Waits for something that needs the wardens, unless the client closes or is evicted.
    async fn await_wardens<T>(
        &self,
        work: impl Future<Output = T>,
        why: &Cell<Option<Unanswered>>,
        until: Instant,
    ) -> Result<T, Failure> {
        let mut work = std::pin::pin!(work);
        loop {
            self.expect_standing()?;
            let patience = TICK.min(until - self.now());
            if let Some(outcome) = within(&*self.sessions.runtime, patience, &mut work).await {
                return Ok(outcome);
            } else if self.now() >= until {
                return Err(self.explain(why.get().unwrap_or(Unanswered::Busy)));
            }
        }
    }

    /// The wardens are found through the servers, so they are not to blame while no server answers.
    fn explain(&self, why: Unanswered) -> Failure {
        match why == Unanswered::Busy && self.sessions.known.sessions().next().is_none() {
            true => Failure::Refused(Refusal::Unreachable(self.sessions.pool().collect())),
            false => Failure::Wardens(why),
        }
    }

    fn expect_standing(&self) -> Result<(), Failure> {
        let cache = self.sessions.refiller.cache();
        match (cache.is_closing(), cache.is_evicted()) {
            (true, _) => Err(Failure::Refused(Refusal::Closed)),
            (_, true) => Err(Failure::Refused(Refusal::Evicted)),
            _ => Ok(()),
        }
    }
}
