//! Freeing parcels, for a caller or for a freer that has died.
//!
//! 1. READ every copy of the roots, even one that the wardens have replaced, and of the parts below them.
//! 2. Mark the roots as abandoned, unless a parcel is one part with one copy. Nobody reads a marked root,
//!    and a searcher finishes its free. A client has a seat on each root's server first.
//! 3. Free the parts from the leaves up, so that a free which is cut off can be repeated.
//!
//! After each change, the servers are asked whether the wardens may have copied those parts meanwhile.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use super::lookup::{Goal, Lookup};
use super::remote::{FoundPart, LEVELS_MAX, Premise, Remote, Sought, Wanted};
use super::request::Placed;
use super::sessions::READS_MAX;
use super::strays::find_strays;
use super::{Failure, ParcelError, ParcelRef};
use crate::client::cache::Refusal;
use crate::connection::CasOp;
use crate::layout::Part;
use crate::{Connection, Fault, ServerSet, planted};

/// A freer's way to the servers.
pub(super) trait Freer {
    type Remote: Remote<Error = Failure>;

    /// Whether a damaged part is left to a repair, and does not fail the free.
    const SKIPS_DAMAGE: bool;

    fn remote(&self) -> &Self::Remote;

    fn pool(&self) -> Vec<usize>;

    /// Runs round trips that are harmless to repeat.
    async fn on_server<T>(
        &self,
        server: usize,
        work: impl AsyncFn(&Connection) -> Result<T, Fault>,
    ) -> Result<T, Failure>;

    /// Fails unless a premise holds in the map that a server has now.
    async fn expect_unmoved(&self, server: usize, premise: &Premise) -> Result<(), Failure>;

    async fn free_parts(&self, parts: Vec<Placed>) -> Result<(), Failure>;
}

/// The lots of one call's parcels that are freed for good, with whether each parcel was gone already.
#[derive(Default)]
pub(super) struct Felled(RefCell<BTreeMap<usize, Vec<bool>>>);

/// One attempt to free some parts.
pub(super) struct Felling<'a, F: Freer> {
    freer: &'a F,
    lookup: Lookup<'a, F::Remote>,
    /// The roots that are yet to be marked. That comes last before a part is freed, so a free that finds a
    /// server silent usually leaves its parcel whole.
    unmarked: RefCell<(Vec<FoundPart>, Premise)>,
    /// Why some parcels were left alone.
    put_off: Cell<Option<Failure>>,
}

impl<'a, F: Freer> Felling<'a, F> {
    pub fn new(freer: &'a F) -> Self {
        Felling::beside(freer, ServerSet::default())
    }

    /// An attempt that leaves out the parcels with roots on these servers, and fails after it has freed the others.
    pub fn beside(freer: &'a F, silent: ServerSet) -> Self {
        let lookup = Lookup::new(freer.remote(), silent);
        Felling { freer, lookup, unmarked: RefCell::default(), put_off: Cell::default() }
    }

    /// Frees parcels, and says of each whether it was gone already.
    pub async fn free(&self, references: &[ParcelRef]) -> Result<Vec<bool>, Failure> {
        self.go_on(references, &Felled::default()).await
    }

    /// The same, but passes over what earlier attempts have `felled`. So a long free outlasts any number of moves.
    pub async fn go_on(
        &self,
        references: &[ParcelRef],
        felled: &Felled,
    ) -> Result<Vec<bool>, Failure> {
        let mut put_off = None;
        for (number, lot) in references.chunks(READS_MAX).enumerate() {
            if felled.0.borrow().contains_key(&number) && !planted!("free-begins-again") {
                continue;
            }
            let roots = Vec::from_iter(lot.iter().map(Sought::roots));
            let gone = self.free_trees(&roots, LEVELS_MAX).await?;
            match self.put_off.take() {
                None => _ = felled.0.borrow_mut().insert(number, gone),
                why => put_off = why,
            }
        }
        put_off.map_or_else(|| Ok(felled.0.take().into_values().flatten().collect()), Err)
    }

    /// Frees copies without the parts that they link to. A damaged one is left to a repair.
    pub async fn free_alone(&self, copies: &[Sought]) -> Result<(), Failure> {
        for copies in copies.chunks(READS_MAX) {
            let wanted = Vec::from_iter(copies.iter().map(|&copy| Wanted::from_iter([copy])));
            let found = self.find(&wanted, true, false).await?;
            self.free_found(found.iter().flatten(), &self.lookup.premise(copies)).await?;
        }
        Ok(())
    }

    /// The READ compares names, so a stale reference claims no slot of another parcel.
    async fn find(
        &self,
        wanted: &[Wanted],
        skips_damage: bool,
        are_roots: bool,
    ) -> Result<Vec<Vec<FoundPart>>, Failure> {
        let findings = self.lookup.find(wanted, Goal::All).await?.into_iter();
        let found = findings.map(|finding| match finding {
            Err(Failure::Parcel(_)) if skips_damage => Ok(Vec::new()),
            Err(why @ Failure::Refused(Refusal::Unreachable(_))) if are_roots => {
                self.put_off.set(Some(why));
                Ok(Vec::new())
            }
            finding => Ok(finding?.found),
        });
        found.collect()
    }

    /// Frees parts, each after the parts that it links to. Only a few hundred are in hand at a time.
    async fn free_trees(&self, tops: &[Wanted], levels: usize) -> Result<Vec<bool>, Failure> {
        let mut gone = Vec::new();
        for tops in tops.chunks(READS_MAX) {
            if levels == 0 {
                return Err(ParcelError::Corrupt { server: tops[0][0].server() }.into());
            }
            let found = self.find(tops, F::SKIPS_DAMAGE, levels == LEVELS_MAX).await?;
            let (copies, premise) =
                (found.iter().flatten(), self.lookup.premise(tops.iter().flatten()));
            gone.extend(found.iter().map(Vec::is_empty));
            if levels == LEVELS_MAX {
                let needs_mark = |Part { links, pair, is_abandoned, .. }: &Part| {
                    let is_pair = pair.is_some() && !planted!("pair-is-freed-unmarked");
                    !is_abandoned
                        && (is_pair || !links.is_empty() && !planted!("tree-is-freed-unmarked"))
                };
                let roots = copies.clone().filter(|it| needs_mark(&it.part)).cloned().collect();
                self.unmarked.replace((roots, premise.clone()));
            }
            let parts = found.iter().filter_map(|copies| copies.first());
            let below =
                Vec::from_iter(BTreeSet::from_iter(parts.clone().flat_map(FoundPart::linked)));
            let missing = Box::pin(self.free_trees(&below, levels - 1)).await?;
            let missing = BTreeSet::from_iter(
                below.iter().zip(missing).filter_map(|(it, is)| is.then_some(it)),
            );
            let cut = parts.filter(|it| {
                it.part.may_link_to_links() && it.linked().any(|link| missing.contains(&link))
            });
            let cut = BTreeSet::from_iter(cut.map(|it| it.part.nonce));
            self.mark().await?;
            if !cut.is_empty() && !planted!("strays-stay") {
                self.free_strays(&cut).await?;
            }
            self.free_found(copies, &premise).await?;
        }
        Ok(gone)
    }

    /// Step 2. A crash after it leaves the rest to a searcher. One that finds only one root marked marks the other.
    async fn mark(&self) -> Result<(), Failure> {
        let ((roots, premise), mut by_server) =
            (self.unmarked.take(), BTreeMap::<_, Vec<_>>::new());
        if !planted!("root-is-marked-without-a-seat") {
            self.take_seats(&roots).await?;
        }
        for FoundPart { link, layout, body: (address, word), part, .. } in roots {
            // The word has a checksum and half a nonce, so a late CAS loses to the slot's next part.
            let mark = |from| CasOp { step: "root.mark", address, from, to: Part::abandoned(from) };
            // The wardens may have named a moved part since we read it.
            let named = (part.birth.is_some() && !part.is_named).then(|| Part::named(word));
            let marks = by_server.entry((usize::from(link.server), layout.format_id)).or_default();
            marks.extend([word].into_iter().chain(named).map(mark));
        }
        let marks = by_server.iter().map(async |(&(server, format_id), marks)| {
            let mark = async |conn: &Connection| {
                conn.cas_all(if conn.layout.format_id == format_id { marks } else { &[] }).await
            };
            self.freer.on_server(server, mark).await?;
            self.freer.expect_unmoved(server, &premise).await
        });
        join_all(marks).await.into_iter().collect()
    }

    /// A searcher looks for marks only after its server's seats have changed, so a freer's death must change them.
    async fn take_seats(&self, roots: &[FoundPart]) -> Result<(), Failure> {
        let servers = BTreeMap::from_iter(roots.iter().map(|it| (it.link.server, it)));
        let takes = servers.into_iter().map(async |(server, root)| {
            let has_seat = async |conn: &Connection| Ok(conn.own.seat.get().is_some());
            if self.freer.on_server(server.into(), has_seat).await? {
                return Ok(());
            }
            // A free under another format frees nothing, and waits for a seat like any other.
            self.freer.free_parts(vec![(!root.layout.format_id, root.link)]).await
        });
        join_all(takes).await.into_iter().collect()
    }

    async fn free_found(
        &self,
        copies: impl Iterator<Item = &FoundPart>,
        premise: &Premise,
    ) -> Result<(), Failure> {
        let placed = BTreeSet::from_iter(copies.map(|at| (at.layout.format_id, at.link)));
        let servers = ServerSet::from_iter(placed.iter().map(|(_, at)| usize::from(at.server)));
        self.freer.free_parts(Vec::from_iter(placed)).await?;
        let servers = servers.iter().filter(|_| !planted!("free-asks-for-no-move"));
        join_all(servers.map(|at| self.freer.expect_unmoved(at, premise)))
            .await
            .into_iter()
            .collect()
    }

    /// Frees all that some parcels have left but their roots.
    async fn free_strays(&self, nonces: &BTreeSet<u64>) -> Result<(), Failure> {
        let frees = self.freer.pool().into_iter().map(async |server| {
            self.freer.remote().prepare(server);
            if self.freer.remote().is_absent(server).await? {
                return Ok(());
            }
            let find = async |conn: &Connection| find_strays(conn, nonces).await;
            let (strays, numbers) = self.freer.on_server(server, find).await?;
            self.freer.free_parts(strays).await?;
            let forwardings = self.lookup.forwardings.clone();
            self.freer.expect_unmoved(server, &Premise { forwardings, numbers }).await
        });
        join_all(frees).await.into_iter().collect()
    }
}
