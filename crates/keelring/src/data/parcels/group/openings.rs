//! Keeping puts off the servers on which the wardens' leader cannot open their group's share.
//!
//! A seal waits for its share until its deadline, and uses up its pages. So a put that is the first on a server has the
//! share opened before it seals, and writes its bytes elsewhere if that takes too long.

use std::sync::MutexGuard;
use std::time::Duration;

use keelring_protocol::client::parcels::{Member, Parcels};
use keelring_protocol::{Instant, planted};

use super::{Group, Late};
use crate::data::store::BlockingStore;
use crate::os::clock;
use crate::{Page, ServerSet};

/// How long a put waits for a share. The leader says within a third of this which server it lacks.
const PATIENCE: Duration = Duration::from_secs(1);

/// For so long after that, the group's puts prefer other servers.
const MEMORY: Duration = Duration::from_secs(12);

/// What a membership's puts have found.
#[derive(Default)]
pub(super) struct Openings {
    /// The servers whose shares have been open for one copy, and for two.
    opened: [ServerSet; 2],
    unreached: ServerSet,
    unreached_until: Instant,
}

impl Group {
    /// Has a put prefer the other servers to those from which one has lately turned.
    pub(in crate::data::parcels) fn advise<'a>(
        &self,
        mut store: BlockingStore<'a>,
    ) -> BlockingStore<'a> {
        let mut openings = self.openings();
        if !openings.unreached.is_empty() && clock::now() >= openings.unreached_until {
            openings.unreached = ServerSet::default();
        }
        store.put_last(openings.unreached);
        store
    }

    /// Says whether a put should write the bytes of these pages to others. It turns from each server only once.
    pub(in crate::data::parcels) fn turns_from_unopened(
        &self,
        pages: &[Vec<Page>; 2],
        store: &mut BlockingStore,
    ) -> bool {
        let kind = usize::from(!pages[1].is_empty());
        let servers = ServerSet::from_iter(pages.iter().flatten().map(|page| page.0.server()));
        let servers = servers.without(self.openings().opened[kind]).without(store.unopened);
        let copies = kind as u8 + 1;
        if servers.is_empty()
            || !store.has_a_choice(copies)
            || store.time_left() < 2 * PATIENCE
            || planted!("put-waits-for-an-unopened-share")
        {
            return false;
        }
        let until = clock::now() + PATIENCE;
        let open = async move |parcels: &Parcels, member: &Member| {
            Ok(parcels.open_shares(member, (servers, copies), until).await)
        };
        let [opened, unreached] = self.call(store.until(), Late::Stop, open).unwrap_or_default();
        let mut openings = self.openings();
        openings.opened[kind] |= opened;
        if !unreached.is_empty() {
            openings.unreached |= unreached;
            openings.unreached_until = until + MEMORY;
            store.unopened |= unreached;
            store.put_last(store.unopened);
        }
        !unreached.is_empty()
    }

    fn openings(&self) -> MutexGuard<'_, Openings> {
        self.0.openings.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}
