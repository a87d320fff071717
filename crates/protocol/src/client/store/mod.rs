//! The one way in which parcels and streams store bytes, and wait for them.
//!
//! 1. New data goes elsewhere. A chunk whose write fails gives its pages back, and is written again
//!    to pages of other servers.
//! 2. Stored data waits. A call that needs a silent server is repeated until its deadline.
//! 3. A full pool is waited for only as long as the caller has chosen. A server is full once a
//!    search of its ring has found no batch for this client. No proof is needed that it is empty.
//!    The pool is full only once every server that could take the bytes is. A silent one is not.
//! 4. A grab that reports a lost lease ends the call, since only one caller is given that notice. A call
//!    that can do without the server keeps off it instead, and gives the notice only if no other will do.
//!
//! A chunk's pages are held like any others, so a crash at any step leaves them to the lease.

mod apart;
mod host;
mod options;
mod pairs;

use std::time::Duration;

pub use host::{StoreError, StoreHost};
pub use options::StoreOptions;

use crate::base::timing::{STORE_GRAB_DEADLINE, STORE_PAUSE_MAX, STORE_PAUSE_MIN};
use crate::client::cache::{GiveUp, Grab, Handle, Notices, Platform, Refusal};
use crate::layout::{PAGE_SIZE, Part};
use crate::{Instant, ServerId, ServerSet, planted};

type Outcome<T, H> = Result<T, StoreError<<H as StoreHost>::Error>>;

/// Hears of the pages of each copy of a chunk.
pub type Announce<'a> = &'a dyn Fn(&[Vec<Handle>]);

/// The state of one call that stores or fetches bytes.
#[derive(Debug)]
pub struct Store<H> {
    host: H,
    until: Instant,
    /// How much longer the call may wait for a full pool.
    full_wait: Duration,
    is_one_server: bool,
    turn: Option<usize>,
    /// The server that has the earlier bytes, if all bytes must be on one.
    home: Option<ServerId>,
    /// The servers that this call has found silent or full.
    avoided: ServerSet,
    /// The servers that have had no memory for a write of this call.
    cramped: ServerSet,
    /// Until when the call looks beyond the client's lenders, once none of those has memory and room.
    afar_until: Option<Instant>,
    /// Whether the call is a repair, which may pass the client's limit. A client runs one at a time.
    pub is_repair: bool,
    pause: Duration,
    /// What the call does about the notice of a lost lease.
    pub notices: Notices,
}

impl<H: StoreHost> Store<H> {
    /// A call that begins now. `deadline` counts if the options have none.
    pub fn new(host: H, options: StoreOptions, deadline: Duration) -> Store<H> {
        let until = host.cache().platform().now() + options.deadline.unwrap_or(deadline);
        let (full_wait, is_one_server) = (options.full_wait, options.one_server);
        Store {
            host,
            until,
            full_wait,
            is_one_server,
            turn: options.turn,
            home: None,
            avoided: ServerSet::default(),
            cramped: ServerSet::default(),
            afar_until: None,
            is_repair: false,
            pause: STORE_PAUSE_MIN,
            notices: Notices::Given,
        }
    }

    /// Says on which server the bytes begin that this call continues.
    #[must_use]
    pub fn after(self, server: Option<ServerId>) -> Store<H> {
        Store { home: server.filter(|_| self.is_one_server), ..self }
    }

    /// Hears that the bytes begin anew, and so may go to any server.
    pub fn leave_home(&mut self) {
        self.home = None;
    }

    /// When the call must have ended.
    pub fn until(&self) -> Instant {
        self.until
    }

    /// How long the call may still take.
    pub fn time_left(&self) -> Duration {
        self.until - self.now()
    }

    /// Writes a chunk to fresh pages, and gives them.
    ///
    /// # Errors
    ///
    /// The pool is full, a lease was lost, or the deadline has passed. No page is then held.
    pub async fn write(&mut self, bytes: &[u8]) -> Outcome<Vec<Handle>, H> {
        self.write_once(bytes, &|_| {}).await
    }

    /// The same, and it tells `announce` of the pages before it writes to them.
    ///
    /// # Errors
    ///
    /// The same as for [`write`](Self::write).
    pub async fn write_once(
        &mut self,
        bytes: &[u8],
        announce: Announce<'_>,
    ) -> Outcome<Vec<Handle>, H> {
        loop {
            let pages = self.grab(bytes.len().div_ceil(PAGE_SIZE)).await?;
            let Some(first) = pages.first() else { return Ok(pages) };
            announce(std::slice::from_ref(&pages));
            // A chunk that has nowhere else to go keeps what it has written so far.
            let waits = self.home.is_some() || self.host.cache().lenders().count() == 1;
            match self.host.write(&pages, bytes, self.time_left(), waits).await {
                Ok(()) => {
                    self.home = self.is_one_server.then_some(first.server());
                    return Ok(pages);
                }
                Err(error) => {
                    if planted!("chunk-waits-for-its-silent-server") {
                        self.home = Some(first.server());
                    }
                    if !planted!("failed-chunk-keeps-its-pages") {
                        self.host.give_back(pages);
                    }
                    self.recover(error).await?;
                }
            }
        }
    }

    /// Repeats an attempt on stored data until its servers answer. The attempt is given the time
    /// that is left, and must be harmless to repeat.
    ///
    /// # Errors
    ///
    /// Waiting cannot help, or the deadline has passed.
    pub async fn persist<T>(
        &mut self,
        mut attempt: impl AsyncFnMut(Duration) -> Outcome<T, H>,
    ) -> Outcome<T, H> {
        let (whole, mut silent) = (self.time_left(), None);
        loop {
            let left = self.time_left();
            let error = match (attempt(left).await, silent) {
                (Ok(outcome), _) => return Ok(outcome),
                (Err(error), _) if planted!("stored-data-does-not-wait") => return Err(error),
                // Waiting for silent servers has used most of the time, so they are the reason.
                (Err(StoreError::TimedOut), Some(refusal)) if left < whole / 2 => {
                    StoreError::Refused(refusal)
                }
                (Err(error), _) => error,
            };
            silent = match error {
                StoreError::Refused(refusal @ Refusal::Unreachable(_)) => Some(refusal),
                _ => None,
            };
            self.recover(error).await?;
        }
    }

    /// Hears that an attempt has failed, and waits until the next one may begin.
    ///
    /// # Errors
    ///
    /// Waiting cannot help, or the deadline has passed.
    pub async fn recover(&mut self, error: StoreError<H::Error>) -> Outcome<(), H> {
        match error {
            StoreError::Refused(Refusal::Unreachable(_))
                if planted!("chunk-returns-to-its-silent-server") => {}
            StoreError::Refused(Refusal::Unreachable(servers)) => self.avoided |= servers,
            StoreError::Refused(Refusal::Contention) | StoreError::TimedOut => {}
            StoreError::Final(ref why)
                if let Some(server) = H::server_without_memory(why)
                    && !planted!("full-file-system-ends-a-write") =>
            {
                return if self.keep_off(server) { Ok(()) } else { Err(error) };
            }
            _ => return Err(error),
        }
        if self.host.cache().is_closing() {
            return Err(StoreError::Refused(Refusal::Closed));
        } else if self.host.cache().is_evicted() {
            return Err(StoreError::Refused(Refusal::Evicted));
        }
        self.pause(Duration::MAX).await;
        if self.now() >= self.until { Err(error) } else { Ok(()) }
    }

    /// Hears that a server has no room for a put's parts, so that the put begins again.
    /// Says whether others are left for so many copies.
    pub fn turn_from(&mut self, server: usize, copies: u8) -> bool {
        let is_news = !self.cramped.contains(server);
        self.cramped |= ServerId::new(server);
        self.avoided |= self.cramped;
        self.home = None;
        let (cache, mut left) = (self.host.cache(), self.candidates().count());
        let has_more = cache.sites().lending().count() > cache.lenders().count();
        if left < copies.into() && has_more && !planted!("full-tables-of-homes-end-a-put") {
            left = cache.sites().lending().filter(|at| !self.cramped.contains(at.get())).count();
            self.afar_until = Some(self.now() + self.full_wait);
        }
        is_news && left >= copies.into() && !planted!("full-table-ends-a-put")
    }

    /// Hears that a server has had no memory for a write, and says whether another may have some.
    fn keep_off(&mut self, server: ServerId) -> bool {
        // The call returns to such a server only after every other lender has had its turn. The policy
        // looks for more lenders only when all rings run dry, which full file systems prevent.
        if self.cramped.contains(server.get()) {
            let cache = self.host.cache();
            let has_more = cache.sites().lending().count() > cache.lenders().count();
            if !has_more || self.home.is_some() || planted!("full-homes-end-a-write") {
                return false;
            }
            self.afar_until = self.afar_until.or(Some(self.now() + self.full_wait));
        }
        self.cramped |= server;
        self.avoided |= server;
        self.pause = STORE_PAUSE_MIN;
        let is_any_left =
            self.host.cache().sites().lending().any(|at| !self.cramped.contains(at.get()));
        let has_time = |until| self.now() < until || planted!("search-for-memory-has-no-end");
        self.afar_until.is_none_or(|until| is_any_left && has_time(until))
    }

    /// Grabs the pages for a chunk that the caller writes itself.
    ///
    /// # Errors
    ///
    /// The same as for [`write`](Self::write).
    pub async fn grab(&mut self, count: usize) -> Outcome<Vec<Handle>, H> {
        if self.afar_until.is_none() || self.home.is_some() {
            return self.grab_nearby(count).await;
        }
        let (mut pages, step) =
            (Vec::new(), if self.is_one_server { count } else { Part::PAGES_MAX });
        while pages.len() < count {
            let more = self.grab_afar(step.min(count - pages.len()), ServerSet::default()).await;
            let more = more.inspect_err(|_| self.put_back(&mut pages))?;
            pages.extend(more);
        }
        Ok(pages)
    }

    /// Grabs from the call's home, or else from the client's lenders.
    async fn grab_nearby(&mut self, count: usize) -> Outcome<Vec<Handle>, H> {
        let mut pages = Vec::with_capacity(count);
        let outcome = self.gather(count, &mut pages).await;
        if outcome.is_err() {
            self.put_back(&mut pages);
        }
        outcome.map(|()| pages).map_err(StoreError::Refused)
    }

    async fn gather(&mut self, count: usize, pages: &mut Vec<Handle>) -> Result<(), Refusal> {
        // The time that it takes to find out whether the pool is full counts as waiting too.
        let (mut findings_from, mut full_at) = (self.now(), self.now() + self.full_wait);
        // `unasked` has the servers that were silent during this turn of the servers.
        let (mut has_waited, mut unasked) = (false, ServerSet::default());
        // What the last whole turn has shown of the pool.
        let mut verdict = Refusal::Contention;
        while pages.len() < count {
            match self.bound_to(pages) {
                Some(only) => self.give_notice(|server| server == only)?,
                None if self.candidates().next().is_none() => self.give_notice(|_| true)?,
                None => {}
            }
            let (began, lacking, server) = (self.now(), count - pages.len(), self.choose(pages));
            unasked |= self.host.cache().unreachable_lenders(began);
            self.home.inspect(|&home| self.host.cache().ask_for_seat(home));
            // A grab from all servers waits for a whole part, and so keeps no pages from other
            // clients in vain. The policy gathers pages in that way only across all servers.
            let part = lacking.min(Part::PAGES_MAX);
            let (least, most) = if server.is_some() { (1, lacking) } else { (part, part) };
            // A chunk waits at a full server only if no other server is left to try.
            let may_move = server.is_some() && self.home.is_none();
            let is_other = |other| Some(other) != server;
            let has_other = may_move && (!self.is_one_server || self.candidates().any(is_other));
            let deadline = STORE_GRAB_DEADLINE.min(self.time_left());
            let at = if has_other { began } else { full_at.min(began + deadline) };
            let grab = Grab::new(self.host.cache(), least, most, deadline).on(server);
            let grab = grab.with_notices(self.notices);
            let grab =
                grab.passing_the_limit(self.is_repair && !planted!("limit-stops-a-streams-repair"));
            let refusal = match self.host.grab(grab.giving_up(GiveUp { at, findings_from })).await {
                Ok(more) => {
                    pages.extend(more);
                    findings_from = self.now();
                    continue;
                }
                Err(Refusal::Empty) if !pages.is_empty() => Refusal::TooFew,
                // The caller did not choose the grab's size, and can fall back as at any full pool.
                Err(Refusal::TooLarge(_)) => Refusal::TooFew,
                Err(refusal) => refusal,
            };
            let is_full = match refusal {
                Refusal::LeaseLost(_) if planted!("store-hides-a-lost-lease") => continue,
                Refusal::LeaseLost(_) | Refusal::Closed | Refusal::Evicted => return Err(refusal),
                Refusal::Empty | Refusal::TooFew | Refusal::OverLimit => true,
                Refusal::TooLarge(_) | Refusal::Corrupt(_) => true,
                Refusal::Unreachable(_) | Refusal::Contention => false,
            };
            unasked |= self.host.cache().unreachable_lenders(self.now());
            let is_servers_fault = !matches!(refusal, Refusal::Contention | Refusal::OverLimit);
            let is_partial = is_full && is_servers_fault && self.home.is_none();
            let silent = unasked.and(self.host.cache().may_have_room(began));
            let has_left = server.is_some_and(|it| self.host.cache().lenders().all(|at| at != it))
                && !planted!("drained-server-speaks-for-the-pool");
            let may_have_room =
                has_left || !silent.is_empty() || self.host.cache().has_room_elsewhere();
            if is_partial && !has_other {
                verdict = match may_have_room {
                    true if silent.is_empty() => Refusal::Contention,
                    true => Refusal::Unreachable(silent),
                    false => refusal,
                };
            }
            if self.now() >= self.until {
                let is_partial = is_partial && !planted!("one-server-speaks-for-the-pool");
                return Err(self.for_the_caller(if is_partial { verdict } else { refusal }));
            }
            let left = server.filter(|_| may_move && is_servers_fault);
            // A call that has no pages to let others have does all its waiting in grabs. The policy
            // may give back what it has gathered for a grab that is not there to take it.
            let pauses = !pages.is_empty() || self.now() < began + deadline;
            if is_full || left.is_some() {
                // Two chunks that each kept half of what is free would both fail.
                self.put_back(pages);
            }
            if let Some(server) = left {
                self.avoided |= server;
                if has_other {
                    continue;
                }
                self.give_notice(|_| true)?;
            }
            if is_full {
                unasked = ServerSet::default();
                if planted!("full-wait-ignored") {
                    self.pause(Duration::MAX).await;
                } else if self.now() < full_at {
                    if pauses {
                        self.pause(full_at - self.now()).await;
                    }
                } else if may_have_room && is_partial && !planted!("pausing-server-counts-as-full")
                {
                    // The pool is not full while a server that had room may be about to answer.
                    self.pause(Duration::MAX).await;
                } else {
                    return Err(self.for_the_caller(refusal));
                }
                (findings_from, has_waited) = (self.now(), true);
            } else if self.now() < began + deadline {
                self.pause(Duration::MAX).await;
            }
            if let Refusal::Unreachable(_) = refusal {
                full_at = full_at + (self.now() - began);
            }
        }
        if has_waited {
            self.full_wait = full_at - self.now();
        }
        Ok(())
    }

    /// What a caller may be told, once the servers that answer and could take its bytes have refused them.
    fn for_the_caller(&self, refusal: Refusal) -> Refusal {
        match refusal {
            // One server does not speak for the pool.
            Refusal::Empty | Refusal::TooFew if self.home.is_some() => Refusal::TooFew,
            Refusal::Empty | Refusal::TooFew => {
                full_unless(self.host.cache().silent_lenders(self.now()), refusal)
            }
            _ => refusal,
        }
    }

    /// Returns the pages of a chunk that could not get all it needs.
    fn put_back(&self, pages: &mut Vec<Handle>) {
        let servers: ServerSet = pages.iter().map(|page| page.server()).collect();
        self.host.give_back(std::mem::take(pages));
        servers.ids().for_each(|server| self.host.cache().note_put_back(server));
    }

    /// Whether this call must keep off a server, until somebody has been told of the lease lost there.
    fn shuns(&self, server: ServerId) -> bool {
        self.notices == Notices::Avoided && self.host.cache().owes_notice(server)
    }

    /// Fails with the notice of a shunned server that answers and `would_do`, which opens it to the next call.
    fn give_notice(&self, would_do: impl Fn(ServerId) -> bool) -> Result<(), Refusal> {
        let cache = self.host.cache();
        let is_needed = |at| {
            self.shuns(at)
                && would_do(at)
                && cache.is_valid(at, self.now())
                && !planted!("shunned-server-stays-shunned")
        };
        cache.report_loss_among(is_needed).map_or(Ok(()), |lease| Err(Refusal::LeaseLost(lease)))
    }

    /// The only server that may have a chunk's next pages.
    fn bound_to(&self, pages: &[Handle]) -> Option<ServerId> {
        self.home.or(pages.first().filter(|_| self.is_one_server).map(|page| page.server()))
    }

    /// The server for a chunk's next pages, or `None` if any will do.
    fn choose(&mut self, pages: &[Handle]) -> Option<ServerId> {
        if let Some(server) = self.bound_to(pages)
            && (!planted!("one-server-strays") || pages.is_empty())
        {
            return Some(server);
        } else if self.candidates().next().is_none() {
            // Every server has had its turn, so those that failed get another.
            self.avoided = ServerSet::default();
        }
        let shuns_any = self.host.cache().lenders().any(|server| self.shuns(server));
        if !self.is_one_server && self.avoided.is_empty() && !shuns_any {
            return None;
        }
        let mut servers: Vec<ServerId> = self.candidates().collect();
        if servers.is_empty() && self.is_one_server {
            // A server that does not lend would say at once that it is empty.
            servers.extend(self.host.cache().lenders());
            if servers.is_empty() || planted!("drained-server-speaks-for-the-pool") {
                servers.extend(self.host.cache().server_numbers());
            }
        }
        let is_well = |&at: &ServerId| !self.host.cache().is_sick(at, self.now());
        if servers.iter().any(is_well) {
            servers.retain(is_well);
        }
        let turn = || self.turn.unwrap_or_else(|| self.host.random(servers.len()));
        (!servers.is_empty()).then(|| servers[turn() % servers.len()])
    }

    /// The servers that lend pages and answer, and that this call may use.
    fn lenders(&self) -> impl Iterator<Item = ServerId> {
        let (cache, now) = (self.host.cache(), self.now());
        cache.lenders().filter(move |&server| cache.is_valid(server, now) && !self.shuns(server))
    }

    fn candidates(&self) -> impl Iterator<Item = ServerId> {
        self.lenders().filter(|server| !self.avoided.contains(server.get()))
    }

    async fn pause(&mut self, most: Duration) {
        self.host.sleep_until(self.until.min(self.now() + self.pause.min(most))).await;
        self.pause = STORE_PAUSE_MAX.min(2 * self.pause);
    }

    fn now(&self) -> Instant {
        if self.host.is_interrupted() { Instant::NEVER } else { self.host.cache().platform().now() }
    }
}

/// The one way to call the pool full. A silent server may have any amount of room, whatever it had when it last answered.
fn full_unless(silent: ServerSet, full: Refusal) -> Refusal {
    match silent.is_empty() || planted!("silent-server-counts-as-full") {
        true => full,
        false => Refusal::Unreachable(silent),
    }
}
