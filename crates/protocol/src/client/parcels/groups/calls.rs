//! A client's groups, across all servers: joining, listing and closing them, and keeping them alive.
//!
//! A group has an entry on each server that its members reach, and each entry has a copy of the
//! group's record. A new entry is first added to the records of the older entries, then gets their
//! tokens, and only then gets parts. So whichever entries are lost, a surviving record names one.
//!
//! A client that cannot know gives an error. These rules see to that.
//!
//! 1. A join fixes the group's identity, and a call judges only the record of its own survey.
//! 2. A missing entry is lost. The group ends only by a close, or when it has no entry left.
//! 3. A close is written into the entries, and whoever sees it finishes it.
//! 4. A new group needs a majority of the servers, so that its creator meets any earlier group.
//! 5. A longer keep time needs every entry.
//! 6. A loss is noted in the records before its evidence goes.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::{join_all, try_join};
use futures_util::{FutureExt, StreamExt, stream};

use super::ahead::{date_renewals, mark};
use super::directory::{Namesake, Wanted, choose, find_or_create, look_up, note, read_records};
use super::ending::{closed, end, forget};
use super::entries::{Entry, still_in, update};
use super::member::{GROUPS_IN_A_TRAIN, Member, Pace, find_unplaced, renew, was_held_up};
use super::removals::{heed_removals, outlast_removal};
use super::survey::{Fate, Found, Survey, on_each};
use super::tombstones::clear_away;
use crate::base::timing::{LEASE, RECONNECT, SCAN_PERIOD};
use crate::client::cache::Refusal;
use crate::client::parcels::sessions::{READS_MAX, SILENCE_MAX, Sessions, has_caught_up};
use crate::client::parcels::{Failure, ParcelError, ParcelRef, Source};
use crate::connection::steps;
use crate::layout::{
    EntryId, Facts, GROUP_SERVERS, GroupState, Link, Part, ServerState, SlotState,
};
use crate::lease::{Jobs, alongside};
use crate::{Connection, Fault, ServerTable, planted};

/// The most groups that a client extends to one server at once.
pub(super) const EXTENSIONS_MAX: usize = 64;

/// With so many jobs beside the renewals, a new mark gets no date. Its group can then only end later.
const JOBS_MAX: usize = 5;

/// A parcel that a group has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub struct ListedParcel {
    /// The key that it was sealed with.
    pub key: Vec<u8>,
    /// Its reference.
    pub reference: ParcelRef,
}

/// The parcels that a group has now.
#[derive(Debug)]
pub struct Listing {
    /// In no order. A sort of so many would hold up the thread that renews the leases.
    pub parcels: Vec<ListedParcel>,
    /// Says so if the group has lost a server or has a damaged part, and may therefore have had more.
    pub loss: Option<ParcelError>,
}

/// The renewals of so many groups fill no link.
const FEW_GROUPS: usize = 8;

/// All of a client's memberships.
pub(crate) struct Groups {
    pub(super) sessions: Rc<Sessions>,
    members: RefCell<Vec<Weak<Member>>>,
    paces: ServerTable<Pace>,
}

impl Groups {
    pub(in crate::client::parcels) fn new(sessions: Rc<Sessions>) -> Groups {
        Groups { sessions, members: RefCell::default(), paces: ServerTable::default() }
    }

    pub(crate) async fn join(&self, name: &str, keep: Duration) -> Result<Rc<Member>, Failure> {
        let mut waited = self.sessions.silence();
        loop {
            let member = Rc::new(Member::new(name, keep));
            self.members.borrow_mut().push(Rc::downgrade(&member));
            let survey = self.gather(&member, Duration::ZERO, true).await;
            let is_in = survey.answered.iter().any(|conn| member.entry_on(conn).is_some());
            let refusal = match &survey.answered[..] {
                // The group ended as we joined it, so the name is free for a new one.
                _ if member.ended_on.get().is_some() => None,
                _ if is_in && self.confirm(&member, &survey, keep).await => return Ok(member),
                _ if is_in => None,
                conns => conns.iter().find(|conn| survey.full.contains(&conn.server)),
            };
            if let Some(conn) = refusal {
                return Err(ParcelError::TooManyGroups { server: conn.server }.into());
            }
            let server = self.servers().next().ok_or(Failure::Refused(Refusal::Closed))?;
            let outcome = self.sessions.pause(server, &mut waited, SILENCE_MAX).await;
            outcome.map_err(|failure| match failure {
                Failure::Refused(Refusal::Unreachable(_)) if !survey.silent.is_empty() => {
                    Failure::Refused(Refusal::Unreachable(survey.silent.into_iter().collect()))
                }
                failure => failure,
            })?;
        }
    }

    /// Says whether every entry has this keep time from now on, or will be given it. For a longer time than
    /// the group has had, they must all answer. A crash leaves that time unconfirmed, so the next joiner
    /// starts over.
    async fn confirm(&self, member: &Member, survey: &Survey, keep: Duration) -> bool {
        // A silent server's lease may be shorter than the leases of those that answer.
        if keep <= survey.facts().keep.max(LEASE) {
            let mark = async |conn: &Connection, at: &Namesake| {
                Ok(mark(conn, at.entry, member.time(conn)).await? && outlast_removal(conn).await?)
            };
            return !survey.may_miss_an_entry() || on_each(&survey.live(), mark).await == Ok(true);
        }
        // Whoever adds an entry after this survey reads the longer time before that entry gets a part.
        let survey = self.gather(member, Duration::ZERO, true).await;
        let (own, facts) = (survey.live(), Facts { lost_on: None, keep });
        let note = async |conn: &Connection, at: &Namesake| {
            note(conn, at.entry, facts).await.map(|()| true)
        };
        !survey.may_miss_an_entry() && on_each(&own, note).await == Ok(true)
    }

    /// The error of a seal that has found its entry ended. If no entry is seen to live, only a silent
    /// server could tell a loss from the group's end.
    pub(crate) async fn why_ended(&self, member: &Member, server: usize) -> Failure {
        member.lose(server);
        let survey = self.gather(member, Duration::ZERO, false).await;
        let silent = survey.silent.first().copied().or(survey.server_with(Fate::Unknown));
        match member.ended_on.get() {
            Some(server) => ParcelError::GroupEnded { server }.into(),
            None if survey.live().is_empty() => self.sessions.refusal(silent.unwrap_or(server)),
            None => ParcelError::PartlyLost { server }.into(),
        }
    }

    /// The pool's servers on which a group can have an entry.
    fn servers(&self) -> impl Iterator<Item = usize> {
        self.sessions.pool().take_while(|&server| server < GROUP_SERVERS)
    }

    /// Opens the group's *share* of a server, and gives the entry into which a member may seal parts
    /// there. This posts no verb if the share is open already. It is all that a seal needs of a group.
    pub(crate) async fn open_share(
        &self,
        member: &Member,
        server: usize,
        patience: Duration,
    ) -> Result<EntryId, Failure> {
        if server >= GROUP_SERVERS {
            return Err(ParcelError::TooManyServers { server }.into());
        }
        let (mut waited, mut silent) = (self.sessions.silence(), server);
        let entry = || member.entry_on(&*self.sessions.conn(server)?);
        loop {
            if entry().is_none() && self.sessions.conn(server).is_some() {
                let survey = self.gather(member, Duration::ZERO, true).await;
                if let Some(server) = member.ended_on.get().filter(|_| entry().is_none()) {
                    return Err(ParcelError::GroupEnded { server }.into());
                } else if survey.full.contains(&server) {
                    return Err(ParcelError::TooManyGroups { server }.into());
                }
                if survey.silent.is_empty() {
                    self.expect_no_doubt(&survey)?;
                }
                silent = survey.silent.first().copied().unwrap_or(server);
            }
            match entry() {
                Some(id) => return Ok(id),
                None => self.sessions.pause(silent, &mut waited, patience).await?,
            }
        }
    }

    pub(crate) async fn list(&self, member: &Member) -> Result<Listing, Failure> {
        loop {
            if let Some(listing) = self.try_list(member).await? {
                return Ok(listing);
            }
        }
    }

    /// `None` means that an entry went meanwhile. Only a new survey can tell a loss from a close, or from
    /// a server that was replaced in good order.
    async fn try_list(&self, member: &Member) -> Result<Option<Listing>, Failure> {
        let survey = self.gather(member, SILENCE_MAX, false).await;
        self.expect_no_doubt(&survey)?;
        if let Some(server) = member.ended_on.get() {
            return Err(member.ended(server).into());
        } else if let Some(server) =
            survey.silent.first().copied().or(survey.server_with(Fate::Unknown))
        {
            return Err(self.sessions.refusal(server));
        }
        self.sessions.expect_no_dispute()?;
        let lists = survey.live().into_iter().map(async |at| {
            let id = at.namesake.entry.id();
            let list = async |conn: &Connection| list_roots(conn, id).await;
            self.on_entry(at, list).await.map(Option::flatten)
        });
        let lists = join_all(lists).await.into_iter().collect::<Result<Option<Vec<_>>, _>>()?;
        let Some(lists) = lists else { return Ok(None) };
        let loss = survey.server_with(Fate::Lost).or(survey.facts().lost_on).or(survey.rival());
        let loss = loss.map(|server| ParcelError::PartlyLost { server });
        let mut all = Listing { parcels: Vec::new(), loss };
        for Listing { parcels, loss } in lists {
            all.parcels.extend(parcels);
            all.loss = all.loss.or(loss);
        }
        Ok(Some(all))
    }

    /// Whoever sees a closed entry finishes the close. If nobody does, a failed close leaves a group
    /// that is partly lost.
    ///
    /// An earlier group of the name may belong to a job that still needs it, so the close that ends our
    /// own group only reports that one.
    pub(crate) async fn close(&self, member: &Member) -> Result<(), Failure> {
        let was_open = member.ended_on.get().is_none();
        // A group that has all its entries can meet no namesake that it should take in, so it ends at
        // once. The survey finds the entries for which this fails.
        let placed = self.servers().map(|server| {
            self.sessions.conn(server).and_then(|conn| Some((member.entry_on(&conn)?, conn)))
        });
        let placed = placed.collect::<Option<Vec<_>>>().unwrap_or_default();
        join_all(placed.iter().map(async |(id, conn)| {
            update(conn, "group.end", (&[*id], GroupState::Live), closed).await
        }))
        .await;

        loop {
            let survey = self.gather(member, SILENCE_MAX, false).await;
            self.expect_no_doubt(&survey)?;
            member.is_close_pending.update(|is_pending| {
                is_pending
                    || member.ended_on.get().is_none() && !planted!("failed-close-counts-as-an-end")
            });
            member.closed(survey.record.tokens().next().map_or(0, |(server, _)| server));
            let entries = survey.certain_entries_of(&survey.record);
            let ends = entries.iter().map(|at| {
                let id = at.namesake.entry.id();
                self.on_entry(at, async move |conn| end(conn, id).await)
            });
            join_all(ends).await.into_iter().try_for_each(|outcome| outcome.map(drop))?;
            if let Some(server) =
                survey.silent.first().copied().or(survey.server_with(Fate::Unknown))
            {
                return Err(self.sessions.refusal(server));
            }
            // An entry that was still live may have taken in a new one since the survey.
            if entries.iter().any(|at| at.namesake.is_live()) {
                continue;
            }
            // The tombstones stay if an entry was lost, since a member may be replacing that one.
            let is_closed = |token| {
                let met = entries.iter().find(|at| (at.conn.server, at.token()) == token);
                met.is_some_and(|at| at.namesake.entry.word.is_closed)
            };
            let is_finished = survey.record.tokens().all(is_closed);
            if is_finished {
                join_all(entries.iter().map(|at| forget(&at.conn, at.namesake.entry.id()))).await;
            }
            self.sessions.expect_no_dispute()?;
            // A repeated close may be the one that finishes. A group that has expired may be older than its namesake.
            let is_first = (was_open || is_finished) && survey.closed_on(&survey.record).is_some();
            let earlier = survey.earlier_group().filter(|_| is_first);
            // Once our group has ended, the next run may join the earlier one and replace its lost entries.
            let is_replaced = |server| {
                survey.found.iter().any(|at| at.conn.server == server && at.namesake.is_live())
            };
            let earlier = earlier.filter(|&server| was_open || !is_replaced(server));
            return earlier.map_or(Ok(()), |server| Err(ParcelError::PartlyLost { server }.into()));
        }
    }

    /// Fails if the group that has the member's name may be its own, or may be the job's next run.
    fn expect_no_doubt(&self, survey: &Survey) -> Result<(), Failure> {
        match survey.silent.first() {
            _ if !survey.is_in_doubt || planted!("member-in-doubt-answers") => Ok(()),
            Some(&server) => Err(self.sessions.refusal(server)),
            None => Err(Failure::Refused(Refusal::Contention)),
        }
    }

    /// Works on an entry in as many sessions as that takes. `None` means that its server has been
    /// formatted meanwhile.
    async fn on_entry<T>(
        &self,
        at: &Found,
        work: impl AsyncFn(&Connection) -> Result<T, Fault>,
    ) -> Result<Option<T>, Failure> {
        let work = async |conn: &Rc<Connection>| match conn.layout.format_id {
            format_id if format_id == at.conn.layout.format_id => work(conn).await.map(Some),
            _ => Ok(None),
        };
        self.sessions.on_server(at.conn.server, SILENCE_MAX, work).await
    }
}

/// The background work of one session.
impl Groups {
    /// Renews the members' entries on one server, and extends their groups to it, until the session
    /// fails. The renewals wait for nothing else.
    pub(super) async fn attend(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let next_scan =
            || conn.runtime.sleep_until(conn.runtime.next_tick(conn.now(), SCAN_PERIOD));
        let is_finding = &Cell::new(false);
        let find = async || {
            let found = find_unplaced(conn, self.members()).await?;
            let marked = renew(conn, found, &Pace::default()).await?;
            is_finding.set(false);
            date_renewals(conn, &marked).await.map(drop)
        };
        // The READs of these jobs are paced, and may wait behind any number of lookups.
        let renewing = async {
            let (mut jobs, pace) = (Jobs::new(), &self.paces[conn.server]);
            loop {
                if !is_finding.replace(true) {
                    jobs.push(Box::pin(find()));
                }
                let began = conn.now();
                let round = alongside(&mut jobs, renew(conn, self.members(), pace));
                let (marked, has_paused) = conn.notice_pauses(Box::pin(round)).await;
                let marked = marked?;
                if !marked.is_empty() && jobs.len() < JOBS_MAX {
                    jobs.push(Box::pin(
                        async move { date_renewals(conn, &marked).await.map(drop) },
                    ));
                }
                // After one pause, the next may come before the next scan does. Many renewals may have been
                // slow only because they fill the link.
                let few = if has_paused { GROUPS_IN_A_TRAIN } else { FEW_GROUPS };
                if !was_held_up(conn, began, 2) || self.members.borrow().len() > few {
                    alongside(&mut jobs, next_scan().map(Ok)).await?;
                }
            }
        };
        let extending = async {
            loop {
                next_scan().await;
                self.extend_to(conn).await;
            }
        };
        let attending = try_join(renewing, extending);
        try_join(attending, self.report_pauses(conn))
            .await
            .map(|(_, never): ((Infallible, Infallible), _)| never)
    }

    /// A run between two pauses may be too short to renew many groups. So each begins with one FAA, which
    /// needs no READ before it, and makes the watchers wait for as long as the next pause can last.
    async fn report_pauses(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let mut has_paused = false;
        loop {
            let step = async {
                if !has_paused || self.members.borrow().len() <= 2 {
                    conn.sleep(SCAN_PERIOD).await;
                    return Ok(());
                }
                let mut work =
                    keelring_verbs::WorkList::labelled(crate::connection::steps::GROUP_READ);
                work.faa(
                    conn.layout.member_pauses(),
                    u64::from(!crate::planted!("train-spares-two-groups")),
                );
                conn.post(work).await.map(drop)
            };
            let (outcome, was_paused) = conn.notice_pauses(step).await;
            outcome?;
            has_paused = was_paused;
        }
    }

    /// Gives each group an entry on a server that was silent or full until now, or has been formatted.
    pub(super) async fn extend_to(&self, conn: &Connection) {
        let mut members = self.members();
        members.retain(|at| at.entry_on(conn).is_none() && at.ended_on.get().is_none());
        let joined = members.iter().filter(|at| at.is_bound.get()).map(Rc::downgrade);
        let joined: Vec<_> = joined.collect();
        drop(members);
        // On a server that has no group yet, this is the session's only attempt.
        let is_ready = || conn.has_caught_up() && self.sessions.conn(conn.server).is_some();
        while !joined.is_empty() && !is_ready() {
            conn.sleep(RECONNECT).await;
        }
        let extend = async |member: Weak<Member>| {
            if let Some(member) = member.upgrade() {
                self.gather(&member, Duration::ZERO, true).await;
            }
        };
        stream::iter(joined).for_each_concurrent(EXTENSIONS_MAX, extend).await;
    }

    pub(super) fn members(&self) -> Vec<Rc<Member>> {
        self.members.borrow_mut().retain(|member| member.strong_count() > 0);
        self.members.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

/// Finding a group's entries, and linking them.
impl Groups {
    /// Finds a member's entries on the servers that answer within `patience`, and links them all. If
    /// it `creates`, every such server that has room gets an entry. Gives the last survey.
    async fn gather(&self, member: &Member, patience: Duration, creates: bool) -> Survey {
        let (mut full, mut silent) = (Vec::new(), Vec::new());
        loop {
            let mut survey = self.survey(member, patience, &silent).await;
            let is_adrift = member.is_bound.get() && survey.has_no_token;
            let known = if member.is_bound.get() { member.record.get() } else { survey.current() };
            survey.record = survey.complete(known);
            member.record.set(survey.record);
            member.is_bound.update(|is_bound| is_bound || !known.is_empty());
            // A group ends by a close, or when it has no entry left. Any silent server may have one.
            let is_left = !survey.live().is_empty()
                || !survey.silent.is_empty()
                || survey.server_with(Fate::Unknown).is_some();
            let has_heir = is_adrift && survey.open().next().is_some();
            let is_left = is_left || has_heir && !planted!("member-in-doubt-gives-up");
            if let Some(server) = survey.closed_on(&survey.record) {
                member.closed(server);
                member.is_close_pending.set(false);
            } else if member.is_bound.get() && !is_left {
                member.ended(survey.server_with(Fate::Lost).unwrap_or(0));
                member.is_close_pending.set(false);
            }
            survey.is_in_doubt =
                is_adrift && (member.ended_on.get().is_none() || member.is_close_pending.get());
            // If every server that we knew was retired, the name's group may still be ours. So we
            // renew it, even beside a silent server. At worst that makes another group end late.
            let heirs = survey.open().filter(|_| is_adrift);
            heirs.for_each(|at| member.hold(&at.conn, at.namesake.entry.id(), false));

            let is_done = match self.grow(member, &survey, creates, &mut full).await {
                Ok(is_done) => is_done,
                // A server that fails is left out from now on, unless the caller can wait for it.
                Err(server) => {
                    let is_back = async |conn: &Rc<Connection>| conn.read_counters().await;
                    let outcome = self.sessions.on_server(server, patience, is_back).await;
                    silent.extend(outcome.is_err().then_some(server));
                    false
                }
            };
            silent.extend(&survey.silent);
            if is_done {
                survey.full = full;
                return survey;
            }
        }
    }

    /// Takes one step towards a group whose entries all know of each other, and says whether none was
    /// needed. An error names a server whose session has failed.
    async fn grow(
        &self,
        member: &Member,
        survey: &Survey,
        creates: bool,
        full: &mut Vec<usize>,
    ) -> Result<bool, usize> {
        // We finish each close that we see, so that no remnant is taken for a group that lives.
        let remnants =
            survey.found.iter().filter(|at| at.namesake.is_live() && survey.is_closed(at));
        let close = async |conn: &Connection, at: &Namesake| {
            update(conn, "group.end", (&[at.entry.id()], GroupState::Live), closed).await?;
            Ok(true)
        };
        if on_each(&Vec::from_iter(remnants), close).await? {
            return Ok(false);
        }

        let (mut record, live) = (survey.record, survey.live());
        // A new group needs a majority, and a group grows only from an entry that lives.
        let is_new = !member.is_bound.get();
        let may_grow = !live.is_empty() || is_new && survey.is_majority(survey.answered.len());
        if member.ended_on.get().is_some() || !may_grow {
            return Ok(true);
        }
        member.adopt_keep(survey.facts().keep);
        live.iter().for_each(|at| member.adopt_time(at.namesake.entry.word));
        let settle = async |conn: &Connection, at: &Namesake| {
            member.settle_on(conn, at.entry).await.map(|is_live| !is_live)
        };
        // The renewals of the entries that we have must not wait for a slow server's new entry.
        if on_each(&live, settle).await? {
            return Ok(false);
        }

        // Every entry gets all that is known, since any one may be the last. A rival's parcels may be
        // gone by the time of a list, and its tombstone no longer counts once we have an entry beside it.
        let facts = survey.facts().and(survey.rival().map(Facts::lost_on).unwrap_or_default());
        let tell = async |conn: &Connection, at: &Namesake| match at.facts() == facts {
            true => Ok(false),
            false => note(conn, at.entry, facts).await.map(|()| false),
        };
        on_each(&live, tell).await?;

        // A server that is leaving must not be alone in knowing of a new entry. Its removal may have read it.
        let is_staying = |at: &&Found| at.conn.settings_word().state() == ServerState::Active;
        let may_add = live.iter().any(is_staying) || survey.server_with(Fate::Unknown).is_none();
        let vacant = survey.answered.iter().filter(|_| may_add).filter(|conn| {
            !full.contains(&conn.server) && !live.iter().any(|at| at.conn.server == conn.server)
        });
        let additions = vacant.map(async |conn| {
            let will_do = |other: &Namesake| {
                !survey.is_meant_for_closed_group(conn, other)
                    && !other.record.contradicts(&survey.record)
            };
            let found = survey.found.iter().filter(|at| at.conn.server == conn.server);
            let found = found.filter(|at| !survey.is_closed(at));
            let found = match choose(found.map(|at| &at.namesake), will_do) {
                None if creates => {
                    let (time, label) = (member.time(conn), survey.record.label());
                    let clear = async |tombstones: &[Entry]| {
                        let pool = (&self.sessions.settings().clone(), &survey.answered[..]);
                        survey.silent.is_empty() && clear_away(conn, tombstones, pool).await.is_ok()
                    };
                    let wanted = Wanted { name: &member.name, time, label };
                    find_or_create(conn, wanted, will_do, clear).await
                }
                found => Ok(found.cloned()),
            };
            // A failed join may have left this entry some time ago, and our keep time counts from now.
            if let Ok(Some(at)) = &found {
                member.lose(conn.server);
                if let Err(fault) = member.settle_on(conn, at.entry).await {
                    return (conn.clone(), Err(fault), conn.now());
                }
            }
            (conn.clone(), found, conn.now())
        });
        let (mut new, mut additions) = (Vec::new(), join_all(additions).await);
        additions.sort_by_key(|(.., found_at)| *found_at);
        for (conn, found, _) in additions {
            match found.map_err(|_| conn.server)? {
                Some(namesake) => new.push(Found { conn, namesake }),
                None => full.push(conn.server),
            }
        }
        // An entry that somebody has linked since the survey needs a survey of its own.
        if new.iter().any(|at| !at.namesake.record.is_empty() && (is_new || !survey.has_found(at)))
        {
            return Ok(false);
        }
        // Of two namesakes that contradict each other, we take the first.
        new.retain(|at| {
            let fits = !at.namesake.record.contradicts(&record);
            fits.then(|| record.absorb(&at.identity())).is_some()
        });
        if is_new && !survey.is_majority(new.len()) {
            return Ok(true);
        }

        let lacks =
            |at: &&Found| record.tokens().any(|(server, _)| at.namesake.record.0[server].is_none());
        if new.is_empty() && !live.iter().any(lacks) {
            // An expired namesake has been noted by now, or was gone before this group was made.
            let superseded = survey.found.iter().filter(|at| {
                let word = at.namesake.entry.word;
                let is_beside_ours = live.iter().any(|ours| ours.conn.server == at.conn.server);
                word.is_tombstone() && !word.is_closed && is_beside_ours
            });
            join_all(superseded.map(|at| forget(&at.conn, at.namesake.entry.id()))).await;
            live.iter().for_each(|at| member.hold(&at.conn, at.namesake.entry.id(), true));
            return Ok(true);
        }
        // An older entry must name the new ones first, and must be live after that. So a group that
        // has been closed takes over no entry of its successor. A crash here leaves new entries
        // that the next member finds by their name, or that end with their keep time.
        let link = async |conn: &Connection, at: &Namesake| at.link(conn, &record).await;
        // While an entry is silent, only the older ones can tell it of the others. So a removal must not
        // have read them already, and an entry that is named but has no record yet counts as new.
        let is_any_silent = survey.server_with(Fate::Unknown).is_some();
        let is_young = |at: &&Found| at.namesake.record.is_empty();
        let waits = is_any_silent && !live.iter().all(is_young);
        let (mut young, older): (Vec<_>, Vec<_>) =
            live.into_iter().partition(|at| waits && is_young(at));
        young.extend(&new);
        let is_linked = on_each(&older, link).await?;
        let stays = async |conn: &Connection, _: &Namesake| outlast_removal(conn).await;
        if is_any_silent && is_linked && !young.is_empty() && !on_each(&older, stays).await? {
            return Ok(true);
        }
        // Another group may have taken a new group's entries meanwhile, and may even have been closed. So
        // the entry that has been empty for longest goes first, and the others follow only if that is ours.
        if is_new {
            let first = young.iter().position(|at| survey.has_found(at)).unwrap_or(0);
            let Found { conn, namesake } = young.remove(first);
            link(conn, namesake).await.map_err(|_| conn.server)?;
            let now = read_records(conn, &[namesake.entry]).await.map_err(|_| conn.server)?;
            if !now.iter().any(|at| at.is_live() && at.record == record) {
                return Ok(false);
            }
        }
        if is_linked || is_new {
            on_each(&young, link).await?;
        }
        Ok(false)
    }

    /// Looks a member's name up on every server but the `silent` ones.
    async fn survey(&self, member: &Member, patience: Duration, silent: &[usize]) -> Survey {
        let (mut silent, mut known) =
            (silent.to_vec(), Vec::from_iter(member.record.get().tokens()));
        loop {
            let asked: Vec<_> = self.servers().filter(|at| !silent.contains(at)).collect();
            let look = async |conn: &Rc<Connection>| {
                let found = look_up(conn, &member.name).await?;
                has_caught_up(conn).map(|()| (conn.clone(), found.namesakes))
            };
            let lookups = asked.iter().map(|&at| self.sessions.on_server(at, patience, look));
            let mut survey = Survey::default();
            for (&server, lookup) in asked.iter().zip(join_all(lookups).await) {
                let Ok((conn, namesakes)) = lookup else {
                    silent.push(server);
                    continue;
                };
                let named =
                    namesakes.into_iter().filter(|at| at.entry.word.state != GroupState::Creating);
                survey.found.extend(named.map(|namesake| Found { conn: conn.clone(), namesake }));
                survey.answered.push(conn);
            }
            survey.silent = self.servers().filter(|at| silent.contains(at)).collect();
            heed_removals(&self.sessions.settings(), &mut survey, member);

            // A token that was recorded during the survey may name an entry that was created after its
            // server's lookup. Only a later lookup proves that such an entry is missing.
            let records = survey.found.iter().map(|at| at.namesake.record);
            let tokens: Vec<_> =
                records.chain([member.record.get()]).flat_map(|at| at.tokens()).collect();
            if tokens.iter().all(|at| survey.fate(*at) <= Fate::Unknown || known.contains(at)) {
                return survey;
            }
            known = tokens;
        }
    }
}

/// The parcels whose roots a group has on one server, or `None` if it has ended there.
async fn list_roots(conn: &Connection, id: EntryId) -> Result<Option<Listing>, Fault> {
    let mut slots = conn.read_table(steps::PARCEL_READ).await?;
    let (mut parcels, mut unreadable) = (Vec::new(), Vec::new());
    slots.retain(|at| at.word.state == SlotState::Full && at.word.stamp.group() == id.entry);
    let _turn = if slots.len() > READS_MAX { Some(conn.groups.listers.take().await) } else { None };
    for slots in slots.chunks(READS_MAX) {
        for (at, part) in slots.iter().zip(conn.read_parts(steps::PARCEL_READ, slots).await?) {
            unreadable.extend(part.is_none().then_some(*at));
            if let Some(Part { nonce, len, key: Some(key), .. }) = part {
                let root =
                    Link { server: conn.server as u16, slot: at.slot, stamp: at.word.stamp.0 };
                let source = Source::format(conn.layout.format_id);
                parcels
                    .push(ListedParcel { key, reference: ParcelRef { root, nonce, len, source } });
            }
        }
    }
    // A part that fails its checksum while its slot stays sealed is damaged, and may be a root.
    let again = conn.reread_slots(steps::PARCEL_READ, &unreadable).await?;
    let is_damaged = again.iter().zip(&unreadable).any(|(now, before)| now == before);
    let loss = is_damaged.then_some(ParcelError::Corrupt { server: conn.server });
    // Had the group ended meanwhile, these might be the parcels of the entry's next group.
    Ok(still_in(conn, GroupState::Live, &[id]).await?.pop().map(|_| Listing { parcels, loss }))
}
