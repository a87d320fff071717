//! The few servers with which a client has sessions, so that its cost follows its use and not the pool's size.
//!
//! | a server is | the client has there | module |
//! |---|---|---|
//! | a *home* | a seat. It borrows, or the home stands by. | `ranking`, `choice`, `crowd` |
//! | a *stopgap* | a seat, and borrows while its homes are low, dry or late | `search` |
//! | in [use](super::servers::Use) by a call | a session or a seat | |
//! | none of these | a seat for as long as it holds a page there, and then nothing | |
//!
//! A sick server lends only when the others have no room, which `triage` decides.
//! In a pool of up to [`HOMES`] servers, every server is a home that lends. `journal/420-homes.md` has the reasons.

mod chart;
mod choice;
mod crowd;
mod hosts;
mod openings;
mod ranking;
mod search;
mod triage;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join3, select};

use self::choice::Choice;
use self::crowd::Crowd;
use self::hosts::{Appetite, Host, Hosts, LATE_MAX, Seen};
use self::openings::Pace;
use self::ranking::Candidate;
use self::search::{Findings, Scope, Search};
use self::triage::Triage;
use super::board::{Hint, LOOK, Level, Reader, SMALL_POOL, Sight};
use super::cache::Refiller;
use super::servers::{KnownPool, Need};
use crate::base::timing::{EMPTY_AGE_MAX, RENEWAL, TICK, WIDE_POOL};
use crate::layout::{ClientId, ServerState};
use crate::{Connection, Instant, Runtime, ServerId, planted};

/// How many homes a client has, unless it is one of the pool's busiest.
const HOMES: usize = SMALL_POOL;

/// For how long a session or a seat outlasts its last use. A client counts as idle after as long.
const LINGER: Duration = Duration::from_secs(2);

/// About how many round trips a new session needs until it lends.
const JOIN_TRIPS: u32 = 8;

/// How many round trips a take is given. Opening another server would need twice as many.
const TAKE_TRIPS: u32 = 6;

/// For how many times its own length a costly review is followed by no other.
const REVIEW_RESTS: u32 = 7;

/// Decides on which servers a client has a session or a seat, and from which it borrows.
pub(crate) struct Homes {
    pool: Rc<KnownPool>,
    refiller: Rc<Refiller>,
    runtime: Rc<dyn Runtime>,
    reader: Reader,
    crowd: Crowd,
    temper: f64,
    /// Whether the pool has more servers than a client has homes.
    is_large: Cell<bool>,
    state: RefCell<State>,
}

struct State {
    hosts: Hosts,
    choice: Choice,
    search: Search,
    triage: Triage,
    /// The servers of the pool, and those of them that the map has never heard of.
    listed: Vec<ServerId>,
    strangers: Vec<ServerId>,
    /// The pages that workers have ever got or have at hand, and when they last asked for any.
    supplied: u64,
    asked: (u64, Instant),
    unserved_since: Option<Instant>,
    /// Until when the other servers count as dry.
    dry_until: Instant,
}

impl Homes {
    pub fn new(
        (id, job): (ClientId, Option<&str>),
        pool: Rc<KnownPool>,
        refiller: Rc<Refiller>,
        runtime: Rc<dyn Runtime>,
    ) -> Homes {
        let job = job.filter(|_| !planted!("job-is-ignored")).map(ranking::key_of);
        let (hosts, search, listed, strangers, supplied, unserved_since, dry_until) =
            Default::default();
        let (choice, asked) = (Choice::new(id.0, job), (0, runtime.now()));
        let state = RefCell::new(State {
            hosts,
            choice,
            search,
            triage: Triage::default(),
            listed,
            strangers,
            supplied,
            asked,
            unserved_since,
            dry_until,
        });
        let ((reader, crowd), temper) = (Default::default(), fastrand::Rng::with_seed(id.0).f64());
        Homes { pool, refiller, runtime, reader, crowd, temper, is_large: Cell::new(false), state }
    }

    pub fn is_pool_large(&self) -> bool {
        self.is_large.get()
    }

    /// Hears that the pool's map or its addresses have changed.
    pub fn follow_map(&self) {
        let (map, mut state) = (self.pool.map.borrow(), self.state.borrow_mut());
        let servers = ServerId::all().take(self.pool.addresses.borrow().len());
        state.listed = servers.filter(|server| self.pool.has(server.get())).collect();
        let listed = || state.listed.iter().copied();
        let is_in = |meant| {
            let map = &map;
            move |server: &ServerId| map.server_state(server.get()) == meant
        };
        let candidates =
            Vec::from_iter(listed().filter(is_in(ServerState::Active)).map(|server| Candidate {
                server,
                pages: map.pages(server.get()),
                rack: map.rack(server.get()),
            }));
        let pages =
            listed().map(|server| map.pages(server.get()).map(u64::from)).sum::<Option<_>>();
        self.is_large.set(state.listed.len() > HOMES);
        self.refiller.cache().set_pool_pages(self.is_large.get().then_some(pages));
        state.strangers = listed().filter(is_in(ServerState::Removed)).collect();
        state.choice.rank(&candidates);
        drop(state);
        // A server may be new, and no finding covers that one.
        if self.is_large.get() {
            self.refiller.pass_over_more();
        }
        self.review();
        self.pool.needs_changed.notify();
    }

    /// A server that needs a driver, and has none.
    pub fn undriven(&self) -> Option<ServerId> {
        let is_undriven = |&server: &ServerId| {
            let record = &self.pool.servers[server];
            record.need.get().is_some() && !record.is_driven.get()
        };
        self.state.borrow().hosts.0.keys().copied().find(is_undriven)
    }

    /// The servers that the client has anything to do with.
    pub fn hosts(&self) -> Vec<ServerId> {
        self.state.borrow().hosts.0.keys().copied().collect()
    }

    /// Keeps the choice up to date.
    pub async fn run(&self) -> Infallible {
        let reviewing = async {
            loop {
                let began = self.runtime.now();
                let timer = self.runtime.sleep_until(self.review());
                self.rest_after_review(began).await;
                let has_choice = self.is_large.get() || self.state.borrow().triage.has_sick();
                let alarm = has_choice.then(|| self.refiller.alarm());
                let news = self.pool.needs_changed.notified();
                match alarm {
                    Some(alarm) => _ = select(select(news, alarm), timer).await,
                    // A lone server has no other to be judged against.
                    None if self.state.borrow().listed.len() < 2 => news.await,
                    None => _ = select(news, timer).await,
                }
            }
        };
        let reading = self.reader.run(&self.pool.map, &self.pool.needs_changed);
        join3(reviewing, reading, self.crowd.run(&self.pool.needs_changed)).await.0
    }

    /// A review costs as much as the client has servers, and each of those can ask for one. So with many servers,
    /// reviews get only a part of the thread's time.
    async fn rest_after_review(&self, began: Instant) {
        let now = self.runtime.now();
        if self.state.borrow().hosts.0.len() > WIDE_POOL && now > began {
            self.runtime.sleep_until(now + LOOK.min(REVIEW_RESTS * (now - began))).await;
        }
    }

    /// Decides, tells the cache and the drivers, and says when to do so again.
    pub fn review(&self) -> Instant {
        let (now, state) = (self.runtime.now(), &mut *self.state.borrow_mut());
        if self.refiller.cache().is_closing() {
            return Instant::NEVER;
        }
        self.observe(state, now);
        let appetite = self.appetite(state, now);
        let State { hosts, choice, search, triage, listed, .. } = state;
        triage.judge(hosts, &self.pool, self.refiller.cache(), now);
        for host in hosts.0.values_mut().filter(|it| it.seen.is_some() && !it.was_seen) {
            (host.was_seen, host.first_seen_at) = (true, now);
        }
        if let Sight::Fresh(board) = self.reader.sight(now).as_ref() {
            triage.read(board, &choice.order);
        }
        triage.keep_room_for_pairs(&self.pool, self.refiller.cache(), &choice.order, now);
        let shunned = triage.shun(hosts, self.refiller.cache(), appetite);
        let mut findings = if self.is_large.get() {
            if choice.follows_job() {
                self.look_for_crowd(hosts, now);
            }
            choice.choose(hosts, appetite, self.crowd.is_found.get());
            let is_searched = |at: &ServerId| !shunned.contains(at.get());
            let fewer = (!shunned.is_empty())
                .then(|| Vec::from_iter(choice.order.iter().copied().filter(is_searched)));
            let order = fewer.as_deref().unwrap_or(&choice.order);
            let (sight, temper) = (self.reader.sight(now), self.temper);
            let sight = sight.as_ref();
            let (calm, pace) = (choice.calm(now), Pace::of(hosts));
            search.run(&mut Scope { hosts, order, appetite, sight, temper, calm, pace })
        } else {
            for &server in listed.iter() {
                let host = hosts.entry(server);
                (host.is_home, host.is_lender) = (true, true);
            }
            Findings::default()
        };
        // The search has left those servers out, so it does not speak for the pool.
        if !shunned.is_empty() {
            (findings.empty_at, findings.are_dry) = (None, Some(false));
        }
        self.enact(state, appetite, &findings);
        if self.is_large.get() && !planted!("waiter-polls-beside-the-board") {
            self.pass_proofs_on(&state.hosts, appetite);
        }

        let mut review_at = self.runtime.next_tick(now, RENEWAL);
        review_at = state
            .choice
            .knocks_from()
            .filter(|&at| at > now)
            .map_or(review_at, |at| at.min(review_at));
        if let Some(gap) = findings.board_gap {
            let answering = state.hosts.0.iter().filter(|(_, it)| it.is_home && it.seen.is_some());
            let answering = answering.chain(state.hosts.0.iter().filter(|it| it.1.seen.is_some()));
            let sessions = answering.filter_map(|(at, _)| self.pool.session(at.get()));
            let servers = self.pool.addresses.borrow().len();
            self.reader.is_hungry.set(findings.are_dry.is_some());
            review_at = review_at.min(self.reader.follow(sessions, servers, gap, now));
        }
        // Without a session there is nothing to look at, and the first one brings a review.
        let has_session = || state.hosts.0.keys().any(|at| self.pool.session(at.get()).is_some());
        if let Some(span) = appetite.unserved_for.filter(|_| has_session()) {
            review_at = review_at.min(now + (span / 2).clamp(LOOK / 8, LOOK));
        }
        let pending = state.hosts.0.values().filter(|it| it.is_pending(now) && !appetite.is_idle);
        pending.map(|it| it.troubled_since.unwrap_or(now) + LATE_MAX).fold(review_at, Ord::min)
    }

    /// Tells the refiller which lenders the board has proved empty.
    fn pass_proofs_on(&self, hosts: &Hosts, Appetite { now, unserved_for, .. }: Appetite) {
        let sight = self.reader.sight(now);
        for (&server, _) in hosts.0.iter().filter(|(_, host)| host.seen.is_some()) {
            let empty_at = match sight.as_ref() {
                Sight::Fresh(board) if board.hint(server) == (Hint::Empty { flow: 0 }) => {
                    board.proved_at
                }
                _ => None,
            };
            let is_of_use = |&at: &Instant| unserved_for.is_some() && now < at + EMPTY_AGE_MAX;
            self.refiller.hear_board(server, empty_at.filter(is_of_use), now);
        }
    }

    /// Brings the hosts up to date with their sessions, and with the calls that use them.
    fn observe(&self, state: &mut State, now: Instant) {
        let (cache, hosts, until) = (self.refiller.cache(), &mut state.hosts, now + LINGER);
        let mut note =
            |server, need: Need| hosts.entry(server).lingers_until[need as usize] = until;
        self.pool.take_used(&state.listed, &mut note);
        cache.take_asked_for(|server| note(server, Need::Seat));
        state.strangers.iter().for_each(|&server| note(server, Need::Session));

        for (&server, host) in &mut hosts.0 {
            let (record, lends) = (&self.pool.servers[server], self.pool.lends(server));
            let (levels, answers) = (cache.levels(server), self.refiller.is_answering(server, now));
            let session = self.pool.session(server.get());
            host.seen = session.as_ref().filter(|_| answers && lends).map(|conn| Seen {
                level: Level::of(conn),
                clients: conn.peers.clients.get(),
                round_trip: conn.round_trips.get().shortest(),
                taken: conn.taken(),
                turnover: self.refiller.turnover(server),
            });
            record.has_failed.update(|has| has && !answers);
            host.is_down = record.has_failed.get() || !lends;
            host.is_returning = lends && record.has_failed.get() && record.has_reopened.get();
            let is_young = |conn: &Rc<Connection>| {
                now < conn.opened_at + JOIN_TRIPS * conn.round_trips.get().longest()
            };
            host.is_joining = record.has_reopened.get() && session.as_ref().is_some_and(is_young);
            let is_late = host.troubled_since.is_some_and(|since| now >= since + LATE_MAX);
            let is_new = session.is_some() && is_late && !host.was_seen && !host.is_down;
            host.is_queued = host.seen.is_none() && (is_new || record.is_dial_queued.get());
            host.round_trips =
                session.map(|conn| conn.round_trips.get()).map(|it| [it.longest(), it.least]);
            let is_troubled = host.seen.is_none() && record.need.get() == Some(Need::Seat);
            host.troubled_at = if host.troubled_since.is_some() { now } else { host.troubled_at };
            host.troubled_since = is_troubled.then(|| host.troubled_since.unwrap_or(now));
            (host.has_reserve, host.has_returns) = (levels.reserved > 0, levels.outbox > 0);
            host.is_pinned = levels.held > 0;
            if self.refiller.is_awaited(server) {
                host.invite(now);
                host.awaited_until = host.stopgap_until;
            }
        }
    }

    fn look_for_crowd(&self, hosts: &Hosts, now: Instant) {
        let samples = [true, false].map(|lends| {
            let is_meant =
                |host: &Host| host.is_home && host.is_lender == lends && host.seen.is_some();
            let homes = hosts.0.iter().filter(|(_, host)| is_meant(host));
            Vec::from_iter(homes.filter_map(|(at, _)| self.pool.session(at.get())))
        });
        // A detector's first estimate can be anything.
        let has_estimate = |conn: &Rc<Connection>| conn.peers.seats_in_use.get() > 0;
        if samples.iter().all(|sessions| sessions.len() >= 2 && sessions.iter().all(has_estimate)) {
            self.crowd.look(samples, now);
        }
    }

    fn appetite(&self, state: &mut State, now: Instant) -> Appetite {
        let (grabbed, reserved, is_hungry) = self.refiller.appetite();
        if is_hungry || grabbed != state.asked.0 {
            state.asked = (grabbed, now);
        }
        let was_served =
            grabbed + reserved > std::mem::replace(&mut state.supplied, grabbed + reserved);
        let since = state.unserved_since.filter(|_| !was_served).unwrap_or(now);
        state.unserved_since = is_hungry.then_some(since);
        let unserved_for = is_hungry.then_some(now - since);
        Appetite {
            now,
            is_idle: now >= state.asked.1 + LINGER,
            is_short: self.refiller.is_short(),
            is_growing: self.refiller.is_growing(),
            unserved_for,
        }
    }

    fn enact(&self, state: &mut State, appetite: Appetite, findings: &Findings) {
        let (now, refiller) = (appetite.now, &self.refiller);
        let is_pressed = appetite.unserved_for.is_some()
            || !state.hosts.0.values().any(|host| host.seen.is_some() && host.lends(now));
        let (mut lenders, is_cut_off) = (0, state.hosts.is_cut_off());
        let favourites = &state.choice.order[..state.choice.order.len().min(HOMES)];
        state.hosts.0.retain(|&server, host| {
            let (record, is_listed) = (&self.pool.servers[server], self.pool.has(server.get()));
            let is_used = |need: Need| now < host.lingers_until[need as usize];
            let is_called = is_used(Need::Session) || is_used(Need::Seat);
            let need = match () {
                () if !is_listed => None,
                () if host.is_home || host.lends(now) || is_used(Need::Seat) => Some(Need::Seat),
                // A seat outlasts its use by a visit, in case that use comes again.
                () if record.has_seat.get() && now < host.stopgap_until + LINGER / 2 => {
                    Some(Need::Seat)
                }
                () => is_called.then_some(Need::Session),
            };
            let is_urgent = is_called || is_pressed && host.lends(now) || !self.is_large.get();
            let is_special = is_called || favourites.contains(&server);
            record.is_long_shot.set(
                (is_cut_off && host.is_down || host.is_knocked_at)
                    && !is_special
                    && !planted!("cut-off-client-dials-everywhere"),
            );
            let is_a_chance = !is_special && (record.is_long_shot.get() || !host.is_home);
            if record.is_a_chance.replace(is_a_chance) && is_called {
                record.directed.notify();
            }
            if need.is_some() && refiller.cache().lease(server).is_none() {
                refiller.add_server(server);
            }
            self.pool.direct(server, need, is_urgent, host.lends(now));
            if refiller.cache().lease(server).is_some() {
                refiller.set_lender(server, self.pool.lends(server), host.lends(now));
            }
            let is_ranked =
                self.pool.map.borrow().server_state(server.get()) == ServerState::Active;
            lenders += usize::from(is_listed && is_ranked && host.lends(now));
            // To the cache, a server that was removed stays a server that is draining.
            let is_over = need.is_none() && !record.is_driven.get();
            !(is_over && (!is_listed || refiller.remove_server(server)))
        });
        refiller.set_pool_tight(findings.is_pool_tight);
        if let Some(are_dry) = findings.are_dry {
            state.dry_until = if are_dry { now + TICK } else { now };
        }
        let is_opening =
            self.is_large.get() && state.hosts.lenders(now).any(|it| it.is_pending(now));
        let has_others = lenders < state.choice.order.len();
        let down = state.hosts.0.iter().filter(|(at, it)| it.is_down && self.pool.lends(**at));
        refiller.cache().set_down(down.map(|(&at, _)| at).collect());
        refiller.set_elsewhere(
            has_others,
            findings.empty_at,
            is_opening || has_others && now >= state.dry_until,
        );
    }
}
