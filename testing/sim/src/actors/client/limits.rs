//! What a client owes to an operator's limits and evictions.

use std::rc::Rc;

use super::Client;
use crate::base::executor::Time;
use crate::base::orders::NOTICE;

/// Checks a client that has just grabbed pages against the orders. `facets` is that client as each
/// of its servers sees it.
pub(super) fn check_grab(facets: &[Rc<Client>]) {
    let (world, who) = (facets[0].world(), &facets[0].process);
    let evicted_at = world.orders.evictions.borrow().get(&who.id()).copied().flatten();
    if evicted_at.is_some_and(|at| world.now() > at + NOTICE) && !who.life.is_dead() {
        world.fail("double_hold", format!("{who} got pages long after it was evicted"));
    }
    let Some((limit, since)) = world.orders.limit.get() else { return };
    let must_know = who.born_at > since || world.now() > known_by(facets, since);
    let held = held(facets);
    if held == limit {
        world.count_fault("limit_reached");
    } else if held > limit && must_know {
        world.fail("over_limit", format!("{who} holds {held} pages, and may hold {limit}"));
    }
}

/// The lowest limit that a client may have been obeying at any time from `since` on.
pub(super) fn lowest_limit(facets: &[Rc<Client>], since: Time) -> Option<usize> {
    let limits = facets[0].world().orders.limits_ordered.borrow();
    let may_last =
        |replaced_at: Option<Time>| replaced_at.is_none_or(|at| since <= known_by(facets, at));
    limits.iter().filter(|limit| may_last(limit.1)).map(|limit| limit.0).min()
}

/// Whether a client holds so many pages that a limit from `since` on may keep it from getting more.
pub(super) fn may_be_at_limit(facets: &[Rc<Client>], since: Time) -> bool {
    lowest_limit(facets, since).is_some_and(|limit| held(facets) >= limit)
}

/// When a client must be obeying a change that every server has had since `stored_at`.
fn known_by(facets: &[Rc<Client>], stored_at: Time) -> Time {
    let troubles =
        facets.iter().map(|it| it.process.troubled_until().max(it.world().node.troubled_until()));
    troubles.fold(stored_at, Time::max) + NOTICE
}

fn held(facets: &[Rc<Client>]) -> usize {
    facets.iter().map(|it| it.world().ask(|checker| checker.held_by(&it.view))).sum()
}
