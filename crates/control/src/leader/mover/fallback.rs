//! Doing without an index that is lost, while no server has a page for the next. Only frees can make that room.
//!
//! An index lies on one server alone if the others were full. They then got no moved parts either, so the index
//! before it, or none at all, still leads to every moved part that is left.

use super::Mover;
use super::indexes::Loaded;
use crate::moved_parts::read_index;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Forwarding, Index};
use keelring_protocol::planted;

impl Mover<'_> {
    /// The map keeps a lost copy, so that after a crash the next leader rebuilds the entries of the lost moved parts.
    pub(super) async fn fall_back(&mut self) -> Result<(), Deposed> {
        for (&number, forwarding) in self.sight.map.clone().forwardings() {
            let Some(next) = self.without_lost_index(number, forwarding).await else { continue };
            if self.leader.map().forwardings().get(&number) != Some(forwarding) {
                continue;
            }
            self.change_forwardings(|at, it| if at == number { Some(&next) } else { it }.cloned())
                .await?;
            if self.sight.map.forwardings().get(&number) == Some(&next)
                && let Some(index) = self.indexes.loaded.get_mut(&number)
            {
                (index.copies, index.is_rebuilt) = (next.index, false);
            }
        }
        Ok(())
    }

    /// What the map may say instead, if the copies that are left lead to every moved part.
    async fn without_lost_index(
        &self,
        number: usize,
        forwarding: &Forwarding,
    ) -> Option<Forwarding> {
        let sight = &self.sight;
        let index @ Loaded { places, strays, .. } = self.indexes.loaded.get(&number)?;
        let left =
            Vec::from_iter(forwarding.index.iter().copied().filter(|it| !sight.is_lost(it.root)));
        let copies = [forwarding.index.get(..1)?, &left].concat();
        let next = Forwarding { index: copies, buckets: 0, ..forwarding.clone() };
        let is_due = forwarding.latest().iter().all(|it| sight.is_lost(it.root))
            && (next != *forwarding || index.is_rebuilt)
            && !planted!("lost-index-waits-for-room");
        let is_known = index.is_of(Some(forwarding)) && !self.indexes.lost.contains(&number);
        (is_due && is_known && !forwarding.has_strays && strays.is_empty()).then_some(())?;
        let older = match left.first() {
            Some(&copy) => read_index(sight.conn(copy.root)?, number, copy).await.ok()??.0,
            None => Index::new(),
        };
        let leads_to_all =
            places.iter().all(|(name, at)| sight.lacks(*at) || older.get(name) == Some(at));
        (leads_to_all || planted!("older-index-hides-a-moved-part")).then_some(next)
    }
}
