//! Keeps the groups from before a cold start while a member that the wardens have forgotten may still need them.
//!
//! A join leaves no trace on the servers, so such a member has only a short grace to say who it is. It may sleep through
//! that under a long lease, or run where it reaches no warden. While [the seats](super::presence) leave room for that, a
//! *placeholder* is a member of each earlier group. That is a client in the log which stands for no process. So a change
//! of leader keeps it, and later groups expire as usual.

use super::Leader;
use crate::state::groups::{Groups, PLACEHOLDERS};
use keelring_protocol::council::Deposed;
use keelring_protocol::map::groups::{Attendance, Change, Stay};
use keelring_protocol::{Instant, planted};

/// The most groups of one placeholder, which must fit an entry of the log.
const GROUPS_EACH: usize = 4096;

impl Leader {
    /// Makes placeholders join or leave. It must precede each tick of a leader that began at `since`.
    pub(super) async fn mind_the_forgotten(&self, since: Instant) -> Result<(), Deposed> {
        let (map, age) = (self.map(), self.now() - since);
        self.presence.borrow_mut().follow_grace(self.leadership.state().groups());
        let is_needed = self
            .read_groups(|it| self.presence.borrow().may_miss_members(it, &map, age, self.now()));
        while let Some(attendance) = self.read_groups(if is_needed { joining } else { leaving }) {
            self.change_groups(Change::Attend { attendance, random: 0 }).await?;
        }
        Ok(())
    }
}

fn joining(groups: &Groups) -> Option<Attendance> {
    let bare = groups.living().filter(|(_, group)| {
        (groups.may_have_forgotten_members(group) || planted!("unknown-seat-keeps-later-groups"))
            && group.members.range(PLACEHOLDERS).next().is_none()
    });
    let bare = Vec::from_iter(bare.map(|(id, _)| id).take(GROUPS_EACH));
    (!bare.is_empty())
        .then(|| attendance(PLACEHOLDERS.start | groups.serial(), 1, Stay::Only(bare)))
}

fn leaving(groups: &Groups) -> Option<Attendance> {
    let id = groups.placeholders().next()?;
    Some(attendance(id, groups.clients()[&id].ticket.checked_add(1)?, Stay::Only(Vec::new())))
}

fn attendance(client: u64, ticket: u64, stay: Stay) -> Attendance {
    let (name, call, joins, lease) = Default::default();
    Attendance { client, name, ticket, call, stay, joins, lease }
}
