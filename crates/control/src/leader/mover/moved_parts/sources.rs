//! Reading the pages of the parts that are copied. A page that fails its checksum is taken from the twin.

use std::cell::{Cell, OnceCell};

use keelring_verbs::WORK_LIST_VERBS_MAX;

use super::Mover;
use crate::leader::mover::indexes::read_pages;
use crate::leader::mover::jobs::Kind;
use crate::leader::mover::sight::{fetch, spot_of};
use keelring_protocol::client::parcels::heads;
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{PAGE_SIZE, Part, ServerState, SlotState, Spot};
use keelring_protocol::planted;

/// A part that is being copied.
pub(super) struct Source {
    kind: Kind,
    spot: Spot,
    part: Part,
    /// Its other copy, which is looked for only after damage.
    twin: OnceCell<Option<(Spot, Part)>>,
    /// Whether it gets no moved part, because of a page that has failed.
    pub has_failed: Cell<bool>,
}

impl Source {
    pub fn new(kind: Kind, spot: Spot, part: Part) -> Source {
        Source { kind, spot, part, twin: OnceCell::new(), has_failed: Cell::new(false) }
    }

    /// Each of its pages, by its index.
    pub fn pages(&self) -> impl Iterator<Item = (&Source, usize)> {
        (0..self.part.pages.len()).map(move |index| (self, index))
    }
}

impl Mover<'_> {
    /// Reads some pages of parts on one server.
    pub(super) async fn read_sources(&self, pages: &[(&Source, usize)]) -> Option<Vec<u8>> {
        let ids = Vec::from_iter(pages.iter().map(|&(source, index)| source.part.pages[index]));
        let mut bytes =
            read_pages(self.sight.conns.get(&pages.first()?.0.spot.server())?, &ids).await.ok()?;
        for (&(source, index), page) in pages.iter().zip(bytes.chunks_mut(PAGE_SIZE)) {
            let Source { kind, spot, part, has_failed, .. } = source;
            if has_failed.get() || part.is_sound(index, page) || planted!("damaged-page-is-moved") {
                continue;
            }
            // The page of a part that was freed looks the same.
            if !self.is_still_at(*spot, part).await {
                has_failed.set(true);
            } else if let Some(sound) = self.read_from_twin(source, index).await {
                page.copy_from_slice(&sound);
            } else {
                has_failed.set(!self.takes_damage_along(*kind));
                let name =
                    self.leader.read_groups(|it| Some(it.get(kind.group)?.label.name.clone()));
                let text = format!(
                    "a parcel of group {:?} has a damaged page, and no sound copy of it can be read",
                    name.unwrap_or_default()
                );
                self.leader.warn(Some(spot.server()), text);
            }
        }
        Some(bytes)
    }

    /// Whether a drain goes on without a sound page. The moved part has the same checksums, so it fails as its source does.
    /// But a silent twin may be sound, and is never replaced by such a moved part.
    fn takes_damage_along(&self, kind: Kind) -> bool {
        self.sight.map.server_state(kind.from) == ServerState::Draining
            && !self.sight.silent.contains(&kind.replaced)
            && !planted!("damage-holds-a-drain-up")
    }

    async fn is_still_at(&self, spot: Spot, part: &Part) -> bool {
        let Some(conn) = self.sight.conn(spot) else { return false };
        fetch(conn, &[(spot, part.nonce)]).await.is_ok_and(|found| found[0].is_some())
    }

    async fn read_from_twin(&self, source: &Source, index: usize) -> Option<Vec<u8>> {
        if source.twin.get().is_none() {
            _ = source.twin.set(self.find_twin(&source.part).await);
        }
        let (spot, twin) = source.twin.get()?.as_ref()?;
        let page = read_pages(self.sight.conn(*spot)?, &[*twin.pages.get(index)?]).await.ok()?;
        (source.part.is_sound(index, &page) && self.is_still_at(*spot, twin).await).then_some(page)
    }

    /// A leaf knows only the server of its twin, so this searches that server's table.
    async fn find_twin(&self, part: &Part) -> Option<(Spot, Part)> {
        let name = part.head().twin()?;
        let conn = self
            .sight
            .conn(self.indexes.find(&self.sight, name).ok()?.unwrap_or(part.pair?.twin))?;
        let mut table = conn.read_table(steps::ORPHANS).await.ok()?;
        table.retain(|at| at.word.state == SlotState::Full);
        for slots in table.chunks(WORK_LIST_VERBS_MAX) {
            let spots = slots.iter().map(|&at| spot_of(conn, at));
            let mut found = spots.zip(heads(conn, slots).await.ok()?);
            if let Some((spot, _)) = found.find(|(spot, head)| head.name(*spot) == name) {
                return Some((spot, fetch(conn, &[(spot, name.nonce)]).await.ok()?.pop()??));
            }
        }
        None
    }
}
