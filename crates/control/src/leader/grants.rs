//! Granting parts of a team's room to its clients, so that they cannot each take all of it before the next count.
//!
//! The leader keeps a *bound* on each team's pages. A grant raises it. A count lowers it, to the counted pages and
//! those that recent grants could have added. Nothing is stored, so a new leader begins with the count in the map.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::presence::SCAN_AGE_MAX;
use keelring_protocol::Instant;
use keelring_protocol::map::{GRANT_LIFE, Team, Wish};

/// After so long, a count shows all that was taken under a grant.
const MEMORY: Duration = GRANT_LIFE.saturating_add(SCAN_AGE_MAX);

/// A bound may pass the limit by this share, since it has pages that were granted and will never be taken.
const SLACK_SHARES: u64 = 32;

/// The grants of each team, by its pattern.
#[derive(Default)]
pub(super) struct Grants(BTreeMap<String, Account>);

struct Account {
    counted: u64,
    bound: u64,
    /// Each client's recent grants, oldest first.
    recent: BTreeMap<u64, VecDeque<Grant>>,
}

struct Grant {
    at: Instant,
    taken: u64,
    ceiling: u64,
}

/// How far a client's pages may have risen under these grants.
fn span(grants: &VecDeque<Grant>) -> Option<(u64, u64)> {
    Some((grants.iter().map(|it| it.taken).min()?, grants.iter().map(|it| it.ceiling).max()?))
}

impl Account {
    /// The ceiling up to which the bound covers a client already.
    fn covered(&self, wish: &Wish) -> u64 {
        self.recent.get(&wish.client).and_then(span).map_or(wish.taken, |(_, high)| high)
    }

    fn offer(&self, team: Team, wish: &Wish) -> u64 {
        let most = team.limit.saturating_add(team.limit / SLACK_SHARES);
        let (covered, left) = (self.covered(wish), most.saturating_sub(self.bound));
        let Some(left) = left.checked_sub(wish.least.saturating_sub(covered)) else {
            return covered;
        };
        // Pages that nobody waits for come from the first half of the room, or else in very small parts.
        let spare = left.saturating_sub(team.limit.saturating_sub(self.counted) / 2);
        covered.max(wish.least).saturating_add((spare / 4).max(left / 256))
    }
}

impl Grants {
    /// The highest ceiling that all these teams of a client can bear.
    pub fn grant(&mut self, teams: &[(&str, Team)], wish: &Wish, now: Instant) -> u64 {
        let offers =
            teams.iter().map(|&(pattern, team)| self.account(pattern, team).offer(team, wish));
        let ceiling = offers.fold(wish.most, u64::min);
        for &(pattern, team) in teams.iter().filter(|_| ceiling > wish.taken) {
            let account = self.account(pattern, team);
            account.bound =
                account.bound.saturating_add(ceiling.saturating_sub(account.covered(wish)));
            let grant = Grant { at: now, taken: wish.taken, ceiling };
            account.recent.entry(wish.client).or_default().push_back(grant);
        }
        ceiling
    }

    /// Hears a team's count.
    pub fn note_count(&mut self, pattern: &str, counted: u64, now: Instant) {
        let Some(account) = self.0.get_mut(pattern) else { return };
        account.recent.retain(|_, grants| {
            grants.retain(|it| now < it.at + MEMORY);
            !grants.is_empty()
        });
        let spans = account.recent.values().filter_map(span);
        let most = spans.fold(counted, |sum, (low, high)| sum.saturating_add(high - low));
        (account.counted, account.bound) = (counted, account.bound.clamp(counted, most));
    }

    /// Forgets the other teams.
    pub fn keep(&mut self, is_team: impl Fn(&str) -> bool) {
        self.0.retain(|pattern, _| is_team(pattern));
    }

    fn account(&mut self, pattern: &str, team: Team) -> &mut Account {
        let new = || Account { counted: team.used, bound: team.used, recent: BTreeMap::new() };
        self.0.entry(pattern.into()).or_insert_with(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEAM: [(&str, Team); 1] = [("red-*", Team::new(3_200))];

    fn ask(grants: &mut Grants, client: u64, [taken, least, most]: [u64; 3]) -> u64 {
        let wish = Wish { client, name: "red-1".into(), taken, least, most };
        grants.grant(&TEAM, &wish, Instant::default())
    }

    #[test]
    fn grants_count_once_until_they_are_old() {
        let mut grants = Grants::default();
        assert_eq!(ask(&mut grants, 1, [0, 2_000, 2_000]), 2_000);
        assert_eq!(ask(&mut grants, 2, [0, 2_000, 2_000]), 0);
        // The count has the first client's pages now, which must not count twice.
        grants.note_count("red-*", 2_000, Instant::default());
        assert_eq!(ask(&mut grants, 2, [0, 1_200, 1_200]), 1_200);
        // That client has returned them, and may take them again under its grant.
        grants.note_count("red-*", 0, Instant::default());
        assert_eq!(ask(&mut grants, 3, [0, 2_000, 2_000]), 0);
        assert_eq!(ask(&mut grants, 1, [0, 2_000, 2_000]), 2_000);
        grants.note_count("red-*", 0, Instant::default() + MEMORY);
        assert_eq!(ask(&mut grants, 3, [0, 3_200, 3_200]), 3_200);
    }

    #[test]
    fn pages_that_nobody_waits_for_leave_room_for_those_that_somebody_does() {
        let mut grants = Grants::default();
        let granted: u64 = (0..50).map(|client| ask(&mut grants, client, [0, 0, 3_200])).sum();
        assert!(granted > 1_000, "{granted}");
        assert_eq!(ask(&mut grants, 99, [0, 1_200, 1_200]), 1_200);
    }
}
