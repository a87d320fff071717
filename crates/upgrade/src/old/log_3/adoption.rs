//! The map that wardens make their own after a cold start.
//!
//! While a silent server may know more than they do, that map is *provisional*. It names its *base*, which is the
//! last revision that was not, and it gives way to any map with a later base. So it overwrites nothing that the
//! wardens have forgotten. It takes only those changes that can be carried over to such a map.

use super::command::Command;
use super::servers::{Entry, Revision};
use super::view::{COMMAND_BITS, Map};
use crate::old::types::ServerState;

impl Command {
    /// Whether no forgotten decision can contradict this one.
    pub fn may_be_provisional(&self) -> bool {
        use Command::*;
        matches!(
            self,
            Formatted { .. }
                | Drain { .. }
                | Remove { .. }
                | Evict { .. }
                | ReloadKeys
                | Supersede { .. }
        )
    }
}

impl Map {
    /// Whether a silent server may have a map that beats this one.
    pub fn is_provisional(&self) -> bool {
        self.base.is_some()
    }

    /// Of two maps, the one with the higher rank is the pool's.
    pub fn rank(&self) -> (Revision, Revision) {
        let base = self.base;
        (base.unwrap_or(self.revision), self.revision)
    }

    fn is_after_base(&self, revision: Revision) -> bool {
        self.base.is_some_and(|base| revision > base)
    }

    /// A server whose memory has gone since wardens with the map `known` were last sure of their groups.
    pub fn loss_since(&self, known: &Map) -> Option<usize> {
        let is_lost = |&(&server, entry): &(&usize, &Entry)| {
            let is_news = |at: Revision| at > known.revision || known.is_after_base(at);
            let was_formatted = entry.format.as_ref().is_some_and(|it| {
                let is_known = known.latest_format_id(server) == Some(it.id);
                !it.earlier.is_empty() && (!is_known || known.is_after_base(it.revision))
            });
            was_formatted
                || entry.state == ServerState::Removed && is_news(entry.revised)
                || !entry.earlier_machines.is_empty() && is_news(entry.added)
        };
        self.servers.iter().find(is_lost).map(|(&server, _)| server)
    }

    pub fn adopt(&mut self, found: &Map, era: u32, is_provisional: bool) {
        // The command has been counted already, but no server can have that revision of ours.
        self.revision.0 -= 1;
        let is_newer = self.is_foreign_to(found) || found.rank() > self.rank();
        let latest = self.revision.max(found.revision);
        if !self.is_founded() || is_newer {
            let own = std::mem::replace(self, found.clone());
            if own.is_provisional() && !own.is_foreign_to(found) {
                self.carry_over(own);
            }
        }
        self.base = is_provisional.then_some(self.rank().0);
        // A silent server may have a map that was never confirmed, and ours must beat that one.
        let adoptions = ((latest.0 >> COMMAND_BITS) + 1).max(era.into());
        self.revision = Revision(adoptions.saturating_mul(1 << COMMAND_BITS));
    }

    /// Repeats what a provisional map has changed since its base.
    fn carry_over(&mut self, provisional: Map) {
        for (server, changed) in &provisional.servers {
            let entry = self.servers.get_mut(server).filter(|it| it.added == changed.added);
            let Some(entry) = entry else { continue };
            if provisional.is_after_base(changed.revised) && entry.state != ServerState::Removed {
                (entry.state, entry.revised) = (changed.state, changed.revised);
            }
            if changed.format > entry.format {
                entry.format.clone_from(&changed.format);
                // A server whose removal was forgotten may have lent pages since.
                if entry.state == ServerState::Removed && changed.state != ServerState::Removed {
                    entry.state = ServerState::Draining;
                }
            }
        }
        provisional.evictions.clients().for_each(|client| self.evictions.add(client));
        provisional.superseded.iter().rev().for_each(|&original| self.supersede(original));
        self.key_reload = self.key_reload.max(provisional.key_reload);
    }
}
