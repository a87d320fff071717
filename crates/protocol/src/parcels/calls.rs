//! A client's calls on groups and parcels. They run beside its drivers, on the drivers' sessions.
//!
//! No move involves two servers, so a parcel of several parts is sealed from the leaves to the root
//! and freed in the same order. The root is what makes a parcel exist. If a client dies on the way,
//! the parts that it leaves are the group's like any others, and go when the group ends.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_verbs::WorkList;

use super::ending::{ending, give_back};
use super::entries::{find, read_entry, update};
use super::manifest::{Remote, Span, walk};
use super::member::{Member, Members};
use super::queue::{Outcome, Queue, Request, Work};
use super::{Failure, ParcelError, ParcelRef};
use crate::cache::{Handle, Refiller, Refusal, SERVERS_MAX};
use crate::layout::{GroupId, GroupState, Layout, Link, Part, ServerState, SlotState};
use crate::settings::{self, Settings};
use crate::timing::{PAUSE, RECONNECT, TICK};
use crate::{Branch, Connection, Fault, Instant, Runtime};

/// The longest time for which a group can be kept after its last member has stopped.
pub const KEEP_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// For how long a call waits for a server that cannot be used. That outlasts a reconnect.
const SILENCE_MAX: Duration = PAUSE;

/// The first pause before a move is tried again. It doubles up to a tick.
const RETRY: Duration = Duration::from_millis(1);

/// The most READs of parts in one work list, and the most parcels that are freed at a time.
const READS_MAX: usize = 512;

/// A parcel that a group has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub struct ListedParcel {
    /// The key that it was sealed with.
    pub key: Vec<u8>,
    /// Its reference.
    pub reference: ParcelRef,
}

/// One client's groups and parcels. All of its drivers share this.
pub struct Parcels {
    refiller: Rc<Refiller>,
    runtime: Rc<dyn Runtime>,
    servers: [ServerSide; SERVERS_MAX],
    pub(crate) members: Members,
    settings: RefCell<Settings>,
}

#[derive(Default)]
struct ServerSide {
    is_in_pool: Cell<bool>,
    /// The driver's session, while it has one.
    conn: RefCell<Option<Rc<Connection>>>,
    queue: Queue,
}

impl std::fmt::Debug for Parcels {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("Parcels").field("members", &self.members).finish_non_exhaustive()
    }
}

/// The calls of the client's runtime.
impl Parcels {
    /// For the client that has this refiller.
    pub(crate) fn new(refiller: Rc<Refiller>, runtime: Rc<dyn Runtime>) -> Parcels {
        let (servers, members, settings) = Default::default();
        Parcels { refiller, runtime, servers, members, settings }
    }

    /// Joins a group, or creates it, on every server that answers. The others follow when they do.
    /// The name has 1 to 64 bytes and no control character, and `keep` is at most [`KEEP_MAX`].
    ///
    /// # Errors
    ///
    /// No server answers, or one has no room for another group.
    pub async fn join(&self, name: &str, keep: Duration) -> Result<Rc<Member>, Failure> {
        let member = self.members.add(name, keep);
        let mut servers: Vec<_> = self.pool().filter(|&at| self.conn(at).is_some()).collect();
        if servers.is_empty() {
            servers.extend(self.pool());
        }
        let outcomes = join_all(servers.into_iter().map(|at| self.place(&member, at))).await;
        let refusal = outcomes.iter().find(|outcome| matches!(outcome, Err(Failure::Parcel(_))));
        let outcome = refusal.or(outcomes.iter().find(|at| at.is_ok())).or(outcomes.first());
        outcome.map_or(Err(Failure::Refused(Refusal::Closed)), |at| at.map(|_| member))
    }

    /// Seals pages that workers held into a parcel of `len` bytes, which just needs them all. No
    /// write to them may be outstanding. The key has at most [`Part::KEY_LEN_MAX`] bytes.
    ///
    /// # Errors
    ///
    /// The pages are then on their way back to the ring. If a server fell silent, a lease was lost
    /// or the deadline passed, some may stay with the group, and the whole parcel may exist after all.
    pub async fn seal(
        &self,
        member: &Member,
        key: &[u8],
        (pages, len): (&[Handle], u64),
        until: Instant,
    ) -> Result<ParcelRef, Failure> {
        let nonce = self.runtime.random(u64::MAX);
        let mut level = cut_into_parts(pages, Part::new(nonce, len, &[]));
        if level.is_empty() {
            level.push((self.lease_of_lender()?, Part::new(nonce, len, &[])));
        }
        if let Err(failure) = self.check_limit(member, pages.len()).await {
            level.iter().for_each(|(lease, part)| self.refiller.take_back(*lease, &part.pages));
            return Err(failure);
        }

        let mut sealed = Vec::new();
        loop {
            if let [(_, root)] = &mut level[..] {
                root.key = Some(key.to_vec());
            }
            let leases: Vec<u32> = level.iter().map(|(lease, _)| *lease).collect();
            let seals = level.into_iter().map(|(at, part)| self.seal_part(member, at, part, until));
            let outcomes = join_all(seals).await;
            sealed.extend(outcomes.iter().flatten());
            let links: Vec<Link> = match outcomes.into_iter().collect::<Result<Vec<_>, _>>() {
                Ok(parts) => parts.into_iter().map(|(_, link)| link).collect(),
                // A root whose commit is in doubt must not turn up without its parts.
                Err(failure) if leases.len() == 1 && !matches!(failure, Failure::Parcel(_)) => {
                    return Err(failure);
                }
                Err(failure) => {
                    self.runtime.report(crate::Event::Took(Branch::SealRolledBack));
                    _ = self.free_parts(sealed, until).await;
                    return Err(failure);
                }
            };
            if let [root] = links[..] {
                return Ok(ParcelRef { root, nonce, len });
            }
            // A part of links goes to a server that the parcel depends on anyway.
            let parents = links.chunks(Part::LINKS_MAX).zip(leases.chunks(Part::LINKS_MAX));
            level = parents.map(|(links, at)| (at[0], Part::new(nonce, len, links))).collect();
        }
    }

    /// Frees parcels. One that is gone already counts as freed.
    ///
    /// # Errors
    ///
    /// Some of the parcels may then be partly freed. Calling this again finishes the job.
    pub async fn free(&self, references: &[ParcelRef], until: Instant) -> Result<(), Failure> {
        for references in references.chunks(READS_MAX) {
            // The walk compares nonces, so a stale reference claims no slot of another parcel.
            let (levels, _) = walk(self, references).await?;
            for level in levels.into_iter().rev() {
                let parts = level.into_iter().map(|at| (at.layout.format_id, at.link));
                self.free_parts(parts.collect(), until).await?;
            }
        }
        Ok(())
    }

    /// Lists a group's parcels, in the order of their keys.
    ///
    /// # Errors
    ///
    /// A server is silent, or the group has ended on one. A list is never passed off as complete.
    pub async fn list(&self, member: &Member) -> Result<Vec<ListedParcel>, Failure> {
        let lists = self.pool().map(|server| {
            self.on_server(server, async move |conn| match member.place(conn).await? {
                Ok(id) => Ok(list_roots(conn, id).await?.ok_or_else(|| member.ended(server))),
                Err(error) => Ok(Err(error)),
            })
        });
        let mut all = Vec::new();
        for list in join_all(lists).await {
            all.append(&mut list??);
        }
        all.sort_unstable();
        Ok(all)
    }

    /// Ends a group for all its members, and gives its pages back.
    ///
    /// # Errors
    ///
    /// A server is silent. The group has then ended on the others.
    pub async fn close(&self, member: &Member) -> Result<(), Failure> {
        let closes = self.pool().map(|server| {
            self.on_server(server, async move |conn| {
                let id = member.place_to_close(conn).await?;
                member.ended(server);
                if conn.groups_used() > 0 {
                    update(conn, "group.end", (id, GroupState::Live), ending).await?;
                }
                // Another member may have been first to end the group, and may have died since.
                for id in find(conn, &member.name, GroupState::Ending).await? {
                    give_back(conn, id).await?;
                }
                Ok(())
            })
        });
        join_all(closes).await.into_iter().collect()
    }
}

/// The calls of the drivers and of their membership.
impl Parcels {
    /// Hears the pool's settings, and its addresses by server number.
    pub(crate) fn follow(&self, settings: &Settings, addresses: &[String]) {
        self.settings.borrow_mut().clone_from(settings);
        for (number, server) in self.servers.iter().enumerate() {
            server.is_in_pool.set(addresses.get(number).is_some_and(|at| !at.is_empty()));
        }
    }

    /// Hears that a session has begun or ended.
    pub(crate) fn set_session(&self, server: usize, conn: Option<Rc<Connection>>) {
        self.servers[server].conn.replace(conn);
    }

    /// The session of a server's driver, while it has one.
    pub(crate) fn conn(&self, server: usize) -> Option<Rc<Connection>> {
        self.servers[server].conn.borrow().clone()
    }

    pub(crate) fn queue(&self, server: usize) -> &Queue {
        &self.servers[server].queue
    }
}

impl Parcels {
    fn pool(&self) -> impl Iterator<Item = usize> {
        (0..SERVERS_MAX).filter(|&server| self.servers[server].is_in_pool.get())
    }

    /// Runs round trips that are harmless to repeat, in as many sessions as that takes.
    async fn on_server<T>(
        &self,
        server: usize,
        work: impl AsyncFn(&Connection) -> Result<T, Fault>,
    ) -> Result<T, Failure> {
        let mut waited = Duration::ZERO;
        loop {
            if let Some(conn) = self.conn(server)
                && let Ok(outcome) = work(&conn).await
            {
                return Ok(outcome);
            } else if self.refiller.cache().is_closing() {
                return Err(Failure::Refused(Refusal::Closed));
            } else if waited >= SILENCE_MAX {
                return Err(Failure::unreachable(server));
            }
            self.runtime.sleep_until(self.runtime.now() + RECONNECT).await;
            waited += RECONNECT;
        }
    }

    async fn place(&self, member: &Member, server: usize) -> Result<GroupId, Failure> {
        Ok(self.on_server(server, async |conn| member.place(conn).await).await??)
    }

    /// The lease on some server that lends pages, for a parcel that has none.
    fn lease_of_lender(&self) -> Result<u32, Failure> {
        let (cache, now) = (self.refiller.cache(), self.runtime.now());
        let lends = |&at: &usize| {
            let is_active =
                |conn: Rc<Connection>| conn.settings_word().state() == ServerState::Active;
            cache.is_valid(at, now) && self.conn(at).is_some_and(is_active)
        };
        let leases: Vec<_> = self.pool().filter(lends).filter_map(|at| cache.lease(at)).collect();
        if leases.is_empty() {
            let all = self.pool().fold(0, |set, server| set | 1 << server);
            return Err(Failure::Refused(Refusal::Unreachable(all)));
        }
        Ok(leases[self.runtime.random(leases.len() as u64) as usize])
    }

    /// A group counts as one holder, under its own name. Seals that race may all pass this check.
    async fn check_limit(&self, member: &Member, pages: usize) -> Result<(), Failure> {
        let Some(limit) = self.settings.borrow().limit_of(&member.name) else { return Ok(()) };
        let counts = self.pool().map(async |server| {
            let conn = self.conn(server)?;
            Some(read_entry(&conn, member.id_on(&conn)?.entry).await.ok()?.pages())
        });
        let held = join_all(counts).await.into_iter().flatten().fold(0, u64::saturating_add);
        match held.saturating_add(pages as u64) > limit {
            true => Err(ParcelError::OverLimit.into()),
            false => Ok(()),
        }
    }

    /// Gives the part's format and link. Otherwise its pages are returned, or are in doubt.
    async fn seal_part(
        &self,
        member: &Member,
        lease: u32,
        part: Part,
        until: Instant,
    ) -> Result<(u64, Link), Failure> {
        let server = Handle::server_of(lease);
        let mut group = self.place(member, server).await;
        while group == Err(Failure::unreachable(server)) && self.runtime.now() < until {
            group = self.place(member, server).await;
        }
        let group = group.inspect_err(|_| self.refiller.take_back(lease, &part.pages))?;
        match self.request(server, Work::Seal { lease, group, part }, until).await {
            Ok(Outcome::Sealed { format_id, link }) => Ok((format_id, link)),
            Ok(_) => unreachable!("a seal ends as sealed, or fails"),
            Err(Failure::Parcel(ParcelError::GroupEnded { .. })) => {
                Err(member.ended(server).into())
            }
            Err(failure) => Err(failure),
        }
    }

    async fn free_parts(&self, parts: Vec<(u64, Link)>, until: Instant) -> Result<(), Failure> {
        let frees = parts.into_iter().map(|(format_id, link)| {
            self.request(link.server.into(), Work::Free { format_id, link }, until)
        });
        join_all(frees).await.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// Has a server's driver do some work, and asks again for as long as the answer is "not yet".
    async fn request(&self, server: usize, work: Work, until: Instant) -> Result<Outcome, Failure> {
        let (request, queue, cache) =
            (Request::new(work), self.queue(server), self.refiller.cache());
        let mut pause = RETRY;
        queue.push(&request);
        loop {
            let look_at = self.runtime.now() + TICK;
            select(request.done.notified(), pin!(self.runtime.sleep_until(look_at))).await;
            match request.outcome.take() {
                Some(Outcome::Failed(failure)) => return Err(failure),
                Some(Outcome::NotYet) => {
                    self.runtime.sleep_until(self.runtime.now() + pause).await;
                    pause = TICK.min(2 * pause);
                    queue.push(&request);
                }
                Some(outcome) => return Ok(outcome),
                None => {}
            }
            let failure = match self.runtime.now() >= until {
                _ if cache.is_closing() => Failure::Refused(Refusal::Closed),
                true if cache.is_valid(server, self.runtime.now()) => Failure::TimedOut,
                true => Failure::unreachable(server),
                false => continue,
            };
            queue.abandon(&request, &self.refiller);
            return Err(failure);
        }
    }
}

impl Remote for Parcels {
    type Error = Failure;

    /// A new server may have taken the number since we last heard, and may have parcels already.
    /// Any one server may be alone in knowing that, so each of them is asked.
    async fn is_removed(&self, server: usize) -> Result<bool, Failure> {
        if self.servers[server].is_in_pool.get() {
            return Ok(false);
        }
        let copies = self.pool().map(|other| {
            self.on_server(other, async |conn| {
                conn.read_counters().await?;
                settings::load(conn).await
            })
        });
        let copies = join_all(copies).await;
        let mut known = self.settings.borrow().clone();
        for copy in copies {
            known.merge(&copy?.settings);
        }
        Ok(known.server_state(server) == ServerState::Removed)
    }

    async fn layout(&self, server: usize) -> Result<Layout, Failure> {
        self.on_server(server, async |conn| Ok(conn.layout)).await
    }

    async fn read(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), Failure> {
        let mut by_server: [Vec<(u64, &mut [u8])>; SERVERS_MAX] = Default::default();
        for span in spans {
            let bytes = into.split_off_mut(..span.len).expect("`into` has room for the spans");
            by_server[span.server].push((span.address, bytes));
        }
        let reads = by_server.iter_mut().enumerate().map(async |(server, reads)| {
            for reads in reads.chunks_mut(READS_MAX) {
                let mut work = WorkList::labelled("parcel.read");
                let places: Vec<_> =
                    reads.iter().map(|(at, into)| work.read(*at, into.len())).collect();
                let replies =
                    self.on_server(server, async |conn| conn.post(work.clone()).await).await?;
                for ((_, into), place) in reads.iter_mut().zip(places) {
                    into.copy_from_slice(replies.bytes(place));
                }
            }
            Ok(())
        });
        join_all(reads).await.into_iter().collect()
    }
}

/// Cuts a parcel's pages into copies of `empty`, each with the pages of one lease.
fn cut_into_parts(pages: &[Handle], empty: Part) -> Vec<(u32, Part)> {
    let (mut parts, mut newest): (Vec<(u32, Part)>, _) = (Vec::new(), [None::<usize>; SERVERS_MAX]);
    for (position, page) in (0..).zip(pages) {
        let open = newest[page.server()].map(|at| &mut parts[at]).filter(|at| at.0 == page.lease());
        if !open.is_some_and(|(_, part)| part.push(position, page.index())) {
            let mut part = empty.clone();
            part.push(position, page.index());
            newest[page.server()] = Some(parts.len());
            parts.push((page.lease(), part));
        }
    }
    parts
}

/// The parcels whose roots a group has on one server, or `None` if it has ended there.
async fn list_roots(conn: &Connection, id: GroupId) -> Result<Option<Vec<ListedParcel>>, Fault> {
    let (layout, mut listed) = (&conn.layout, Vec::new());
    let mut slots = conn.read_slots("parcel.read", layout.table()).await?;
    slots.retain(|at| at.word.state == SlotState::Full && at.word.stamp.group() == id.entry);
    for slots in slots.chunks(READS_MAX) {
        for (at, part) in slots.iter().zip(conn.read_parts("parcel.read", slots).await?) {
            if let Some(Part { nonce, len, key: Some(key), .. }) = part {
                let root =
                    Link { server: conn.server as u8, slot: at.slot, stamp: at.word.stamp.0 };
                listed.push(ListedParcel { key, reference: ParcelRef { root, nonce, len } });
            }
        }
    }
    // Had the group ended meanwhile, these might be the parcels of the entry's next group.
    Ok(read_entry(conn, id.entry).await?.word.is(id, GroupState::Live).then_some(listed))
}
