//! Which of a server's places a group may take. A repair needs one for the indexes, and one for each group that has
//! no share on the new copy's server.
//!
//! Only the first is kept in advance, since keeping the others would refuse groups for which the pool has room. But a
//! repair that has found the server full gets the next free place.

use super::{Leader, Post};
use keelring_protocol::layout::{Copies, GroupId};
use keelring_protocol::map::groups::INDEXES;
use keelring_protocol::planted;

impl Leader {
    /// Among how many places, from the first, the group gets one. `None` if it has no share, and can get none now.
    pub(in crate::leader) fn places_for(
        &self,
        post: &Post,
        group: GroupId,
        copies: Copies,
    ) -> Option<u32> {
        let (server, all) = (post.conn.server, post.conn.layout.groups);
        self.read_groups(|groups| {
            let has_share = |id| groups.get(id).is_some_and(|it| it.shares.contains_key(&server));
            let (indexes, taken) = (groups.named(INDEXES), groups.holders(server).count());
            if has_share(group) || indexes == Some(group) {
                return (has_share(group) || taken < all as usize).then_some(all);
            }
            let needs_index = !indexes.is_some_and(has_share)
                && (copies == Copies::Two
                    || groups.living().any(|it| !it.1.exposure.pairs.is_empty()))
                && !planted!("clients-take-the-place-of-the-indexes");
            let places = all.saturating_sub(needs_index.into());

            let (mut waiting, lacking) = (post.turned_away.borrow_mut(), self.lacking.borrow());
            waiting.retain(|&id| groups.get(id).is_some() && !has_share(id));
            let goes_first = waiting.contains(&group) || planted!("clients-overtake-a-repair");
            let ahead = waiting.iter().filter(|id| !goes_first && lacking.contains_key(id)).count();
            (taken + ahead < places as usize).then_some(places)
        })
    }
}
