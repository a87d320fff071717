//! Enters every grab and return in the ownership table, and notes what the table says.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use keelring::parts::prefetch;
use keelring_check::{Before, Holder, Lease, Owners, PageId, Seen, Span, terms};

use super::notes::Notes;
use super::{Allocator, Assignment};

/// The table, and its names for this process's leases.
pub(super) struct Registry<'a> {
    assignment: &'a Assignment,
    owners: Owners<'a>,
    holders: Mutex<HashMap<Lease, Holder>>,
    /// The lease that was last reported lost, as a number that is never zero.
    last_loss: AtomicU64,
}

impl<'a> Registry<'a> {
    pub(super) fn new(assignment: &'a Assignment, owners: Owners<'a>) -> Self {
        Self { assignment, owners, holders: Mutex::default(), last_loss: AtomicU64::new(0) }
    }

    pub(super) fn note_loss(&self, lease: Lease) {
        self.mark_lost(lease);
        self.last_loss
            .store(u64::from(lease.server + 1) << 32 | u64::from(lease.id), Ordering::Relaxed);
    }

    /// Changes when a lease is lost, so that every thread can look over its pages.
    pub(super) fn last_loss(&self) -> u64 {
        self.last_loss.load(Ordering::Relaxed)
    }

    pub(super) fn lease<A: Allocator>(&self, page: &A::Page) -> Lease {
        Lease { client: self.assignment.client, server: A::id(page).server, id: A::lease(page) }
    }

    /// A lease under which no page was grabbed has no name, and needs none.
    fn mark_lost(&self, lease: Lease) {
        let holders = self.holders.lock().expect("enrolling does not panic");
        holders.get(&lease).into_iter().for_each(|&holder| self.owners.mark_lost(holder));
    }

    fn holder(&self, lease: Lease) -> Holder {
        let mut holders = self.holders.lock().expect("enrolling does not panic");
        *holders.entry(lease).or_insert_with(|| {
            self.owners.enrol(lease).expect("a server has at most 32,767 leases")
        })
    }
}

/// One thread's way into the table.
pub(super) struct OwnershipTracker<'a> {
    registry: &'a Registry<'a>,
    /// For each server, the lease that this thread last saw there.
    tenants: Vec<Option<Tenant>>,
}

#[derive(Clone, Copy)]
struct Tenant {
    lease: Lease,
    holder: Holder,
    /// Of the pages claimed in this run, the longest that one had been free.
    age_max: Option<u16>,
}

impl<'a> OwnershipTracker<'a> {
    pub(super) fn new(registry: &'a Registry<'a>) -> Self {
        Self { registry, tenants: vec![None; registry.assignment.workload.pool.servers] }
    }

    /// Claims the pages that grabs gave, none of which began before `asked`.
    pub(super) fn claim<A: Allocator>(&mut self, pages: &[A::Page], asked: f64, notes: &mut Notes) {
        let Registry { assignment, owners, .. } = self.registry;
        let tick = Owners::tick(asked);
        let mut served = Vec::new();
        let mut surprises = Vec::new();
        // These are kept apart, so that their long absences cannot hide another page's.
        let mut forfeited = Vec::new();
        for page in prefetching::<A>(*owners, pages) {
            let id = A::id(page);
            let Some(tenant) = self.tenant::<A>(page, id, &mut served) else {
                surprises.push(Seen::WrongPage);
                continue;
            };
            let mut age = 0;
            match owners.claim(id, tenant.holder, tick) {
                Before::Free(ticks) => age = ticks,
                Before::Forfeited(ticks, holder) => forfeited.push((ticks, holder)),
                Before::Held(_) if !A::IS_REAL => {}
                Before::Held(holder) => took(&mut surprises, tenant.lease, owners.lease(holder)),
                Before::Foreign => surprises.push(Seen::WrongPage),
            }
            tenant.age_max = tenant.age_max.max(Some(age));
        }
        let span = Span::new(asked, assignment.clock.now());
        if !pages.is_empty() {
            notes.traffic.serve(span);
        }
        if span.seconds() > terms::PAUSE && !surprises.is_empty() {
            self.doubt::<A>(pages);
        }
        let absence = |age| Span::new(Owners::returned_at(age, asked).min(asked), asked);
        for tenant in self.tenants.iter_mut().flatten().chain(&mut served) {
            let Some(age) = tenant.age_max.take() else { continue };
            notes.seen.push((span, Seen::Served(tenant.lease)));
            if !assignment.partial_table {
                notes.seen.push((absence(age), Seen::Unheld(tenant.lease.server)));
            }
        }
        if !assignment.partial_table {
            // The recorder keeps only the longest and the latest absence of each lease's pages.
            // A note for every page would leave each thread with room for thousands.
            forfeited.sort_unstable_by_key(|&(age, holder)| (owners.lease(holder), age));
            let of_leases = forfeited.chunk_by(|(_, a), (_, b)| a == b);
            let mut ends: Vec<_> =
                of_leases.flat_map(|ages| [ages[ages.len() - 1], ages[0]]).collect();
            ends.dedup();
            notes.seen.extend(ends.into_iter().map(|(age, holder)| {
                (
                    absence(age),
                    Seen::Forfeited { lease: owners.lease(holder), grab_s: span.seconds() },
                )
            }));
        }
        notes.seen.extend(surprises.into_iter().map(|seen| (span, seen)));
        notes.held_change += pages.len() as i64;
    }

    /// Claims pages again that were claimed before. A client that froze between a grab and its
    /// claim writes over the next holder's entry when it wakes, and the final count must not
    /// take that for a lost page.
    pub(super) fn reaffirm<A: Allocator>(&mut self, pages: &[A::Page], notes: &mut Notes) {
        let Registry { assignment, owners, .. } = self.registry;
        let mut surprises = Vec::new();
        for page in prefetching::<A>(*owners, pages) {
            let id = A::id(page);
            if let Some(tenant) = self.tenant::<A>(page, id, &mut Vec::new())
                && let Before::Held(holder) = owners.claim(id, tenant.holder, 0)
                && holder != tenant.holder
            {
                took(&mut surprises, tenant.lease, owners.lease(holder));
            }
        }
        let now = Span::at(assignment.clock.now());
        notes.seen.extend(surprises.into_iter().map(|seen| (now, seen)));
    }

    /// Releases pages that are about to be returned, no earlier than `now`.
    pub(super) fn release<A: Allocator>(&mut self, pages: &[A::Page], now: f64, notes: &mut Notes) {
        let (owners, tick) = (self.registry.owners, Owners::tick(now));
        for page in prefetching::<A>(owners, pages) {
            let id = A::id(page);
            if let Some(tenant) = self.tenant::<A>(page, id, &mut Vec::new()) {
                owners.release(id, tenant.holder, tick);
            }
        }
        notes.held_change -= pages.len() as i64;
    }

    #[cold]
    fn doubt<A: Allocator>(&self, pages: &[A::Page]) {
        let holders = self.registry.holders.lock().expect("enrolling does not panic");
        for page in pages {
            if let Some(&holder) = holders.get(&self.registry.lease::<A>(page)) {
                self.registry.owners.doubt(A::id(page), holder);
            }
        }
    }

    /// The page's tenant, unless the pool has no such server. A tenant that is displaced goes to
    /// `former`.
    #[inline]
    fn tenant<A: Allocator>(
        &mut self,
        page: &A::Page,
        id: PageId,
        former: &mut Vec<Tenant>,
    ) -> Option<&mut Tenant> {
        let slot = self.tenants.get_mut(id.server as usize)?;
        if slot.as_ref().is_none_or(|tenant| tenant.lease.id != A::lease(page)) {
            let lease = self.registry.lease::<A>(page);
            former.extend(slot.replace(Tenant {
                lease,
                holder: self.registry.holder(lease),
                age_max: None,
            }));
        }
        slot.as_mut()
    }
}

/// The pages, each of whose entries was asked for a few turns before its own.
#[inline]
fn prefetching<'a, A: Allocator>(
    owners: Owners<'a>,
    pages: &'a [A::Page],
) -> impl Iterator<Item = &'a A::Page> {
    keelring::parts::looking_ahead(pages, move |page| prefetch(owners.address(A::id(page))))
}

#[cold]
fn took(surprises: &mut Vec<Seen>, by: Lease, from: Lease) {
    match surprises.last_mut() {
        Some(Seen::Took { by: same_by, from: same_from, pages })
            if (*same_by, *same_from) == (by, from) =>
        {
            *pages += 1
        }
        _ => surprises.push(Seen::Took { by, from, pages: 1 }),
    }
}
