//! Which of a server's places a group may take.
//!
//! Clients get a share only while the server has fewer than its `client_groups`. The other places are kept for repairs
//! and drains, which need one for the indexes, and one for each group that has no share on the new copy's server.
//! If those run out in a repair, empty shares [give theirs up](super::vacating).

use std::cell::RefMut;
use std::collections::BTreeSet;

use super::{Leader, Post};
use crate::state::groups::Groups;
use keelring_protocol::layout::{Copies, GroupId, Layout};
use keelring_protocol::map::groups::INDEXES;
use keelring_protocol::planted;

/// The groups for which the mover still lacks a place.
fn waiting<'a>(post: &'a Post, groups: &Groups) -> RefMut<'a, BTreeSet<GroupId>> {
    let mut waiting = post.turned_away.borrow_mut();
    waiting
        .retain(|&id| groups.get(id).is_some_and(|it| !it.shares.contains_key(&post.conn.server)));
    waiting
}

impl Leader {
    /// How many more free places the repairs need. The group of the indexes ends after a round that has moved nothing,
    /// and the next round needs a place for it again. A drain endangers no parcel by waiting, so it takes nobody's place.
    pub(super) fn places_lacking(&self, post: &Post) -> usize {
        let (server, lacking) = (post.conn.server, self.lacking.borrow());
        let needs_repair =
            |id: GroupId| lacking.get(&id).is_some() || planted!("drain-takes-a-place");
        self.read_groups(|groups| {
            let (waiting, indexes) = (waiting(post, groups), groups.named(INDEXES));
            let repairs = waiting.iter().filter(|&&id| Some(id) != indexes && needs_repair(id));
            let (repairs, awaits_index) =
                (repairs.count(), indexes.is_some_and(|it| waiting.contains(&it)));
            let has_a_place = |id| groups.get(id).is_some_and(|it| it.shares.contains_key(&server));
            let needs_index = repairs > 0 && !indexes.is_some_and(has_a_place)
                || awaits_index && groups.living().any(|(id, _)| needs_repair(id));
            let wanted = repairs + usize::from(needs_index);
            (groups.places_taken(server) + wanted).saturating_sub(post.conn.layout.groups as usize)
        })
    }

    /// Among how many places, from the first, the group gets one. `None` if it has no share, and can get none now.
    pub(in crate::leader) fn places_for(
        &self,
        post: &Post,
        group: GroupId,
        _: Copies,
    ) -> Option<u32> {
        let (server, Layout { groups: all, client_groups, .. }) =
            (post.conn.server, post.conn.layout);
        self.read_groups(|groups| {
            let has_share = |id| groups.get(id).is_some_and(|it| it.shares.contains_key(&server));
            let is_for_mover =
                waiting(post, groups).contains(&group) || groups.named(INDEXES) == Some(group);
            let may_take_any = is_for_mover && !planted!("repair-gets-only-a-clients-place")
                || planted!("clients-take-the-places-for-repairs");
            let places = if may_take_any { all } else { client_groups };
            (has_share(group) || groups.places_taken(server) < places as usize).then_some(places)
        })
    }
}
