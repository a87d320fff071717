//! The 1 s and 5 s deadlines, and the truth of refusals.
//!
//! A deadline runs only while the promises' own conditions hold: the server is reachable, a
//! returner keeps running, and some client or warden is there to recover a dead one's pages.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Holder;
use keelring_protocol::layout::{Slot, SlotState};

use super::{Checker, Ownership, Page, Stage, Verdict};
use crate::base::executor::{Time, extend, ms};
use crate::base::orders::NOTICE;
use crate::checker::client_view::{ClientView, Refusal};
use crate::machines::environment::Environment;

/// A page that is grabbable goes to a client that asks for this long, unless another gets it.
pub(crate) const REFUSAL_LIMIT: Duration = ms(300);

/// From a return, or from the end of an outage, until the page is grabbable.
pub(crate) const RETURN: Duration = ms(1_000);

/// From the end of a lease until its pages are back.
pub(super) const RECLAIM: Duration = ms(5_000);

/// When a page must be grabbable, and the promise that says so.
struct Due {
    at: Time,
    promise: &'static str,
    /// Whether the page is in a reserve, where it may stay for as long as nobody goes without.
    is_reserved: bool,
}

impl Checker {
    /// `None` while a worker holds it, or nobody is there to recover it.
    fn due(&self, env: &Environment, page: &Page) -> Option<Due> {
        let served_since = page.since.max(env.node.troubled_until()).max(self.choked_at);
        let stopped_at = match &page.ownership {
            _ if matches!(page.holder, Some(Holder::Group(_))) => return None,
            Ownership::Ring => {
                return Some(Due {
                    at: served_since + RETURN,
                    promise: "late_return",
                    is_reserved: false,
                });
            }
            Ownership::Orphaned => page.since,
            Ownership::Claimed(by) => {
                // A client that sleeps through its lease is as good as dead.
                if let Some(since) = self.silent_since(by, page) {
                    return self.reclaim_due(env, page, since);
                }
                let running_since = served_since.max(by.troubled_until());
                match page.hands.iter().find(|hand| Rc::ptr_eq(&hand.client.process, by)) {
                    None => page.since.max(by.troubled_until()),
                    Some(hand) => {
                        let promise = match hand.stage {
                            Stage::Held | Stage::Offered => return None,
                            Stage::Returned | Stage::Leaving { returned: true } => "late_return",
                            Stage::Reserved | Stage::Leaving { returned: false } => "false_empty",
                        };
                        let is_reserved = promise == "false_empty";
                        // Reuse does not start a returned page's second again.
                        let (since, promise) =
                            hand.reused.map_or((hand.since, promise), |at| (at, "late_return"));
                        return Some(Due {
                            at: running_since.max(since) + RETURN,
                            promise,
                            is_reserved,
                        });
                    }
                }
            }
        };
        self.reclaim_due(env, page, stopped_at)
    }

    fn reclaim_due(&self, env: &Environment, page: &Page, stopped_at: Time) -> Option<Due> {
        let at = self.recovery_due(env, page, stopped_at)?;
        Some(Due { at, promise: "late_reclaim", is_reserved: false })
    }

    /// The pages that were due before `time`.
    fn overdue<'a>(
        &'a self,
        env: &'a Environment,
        time: Time,
    ) -> impl Iterator<Item = (usize, &'a Page, Due)> {
        let pages = self.pages.iter().enumerate().take_while(|_| self.is_timely());
        pages.filter_map(move |(id, page)| {
            Some((id, page, self.due(env, page).filter(|due| due.at < time)?))
        })
    }

    /// Looks for pages that are overdue, and are still in a ledger. A page that is in a slot counts
    /// as back if any client that asks can get it.
    pub fn patrol(&mut self, env: &Environment) -> Verdict {
        if self.is_formatted() && is_choked(env) {
            env.count_fault("ring_choked");
            self.choked_at = env.now();
        }
        env.note_stamp();
        self.note_watchers(env);
        let processes = self.processes.borrow();
        for process in processes.iter().filter(|at| at.has_broken_many_commits()) {
            if is_short_of_room(env) {
                extend(&process.link_troubled_until, env.now());
            }
        }
        let is_stuck = |page: &Page, due: &Due| {
            matches!(page.holder, Some(Holder::Seat(_))) && !due.is_reserved
        };
        match self.overdue(env, env.now()).find(|(_, page, due)| is_stuck(page, due)) {
            Some((id, page, due)) => Err((due.promise, describe(id, page, &due))),
            None => Ok(()),
        }
    }

    /// Hears that a grab which began at `began` got nothing.
    pub fn refused(&mut self, client: &ClientView, refusal: Refusal, began: Time) -> Verdict {
        let (who, env) = (&client.process, client.env());
        match refusal {
            _ if may_think_it_withdrawn(client) => Ok(()),
            Refusal::Busy if who.is_evicted() => Ok(()),
            Refusal::Empty => match self.overdue(env, client.looked_at()).next() {
                Some((id, page, due)) => {
                    Err(("false_empty", format!("for {who}; {}", describe(id, page, &due))))
                }
                None => Ok(()),
            },
            Refusal::TooFew(least) => match self.overdue(env, client.looked_at()).nth(least - 1) {
                Some((id, page, due)) => {
                    let what = describe(id, page, &due);
                    Err(("false_empty", format!("{who} is told that {least} are too many; {what}")))
                }
                None => Ok(()),
            },
            Refusal::Corrupt if !self.corruptible => {
                Err(("unsound", format!("{who} was told of a corrupt batch")))
            }
            Refusal::Busy if env.now() >= began + REFUSAL_LIMIT => {
                let healed_at = who.troubled_until().max(env.node.troubled_until());
                let settled_at = healed_at + RETURN;
                // In a large pool, a client that has no seat here has a second to come and take one.
                let is_seated = client.opened_at.get().is_some_and(|at| at <= began)
                    || env.is_open_to_all(began) && env.now() >= began + RETURN;
                let mut owed = self.overdue(env, began).filter(|at| at.2.promise != "false_empty");
                match owed.next().filter(|_| is_seated && settled_at <= began) {
                    Some((id, page, due)) => {
                        let what = describe(id, page, &due);
                        Err((
                            due.promise,
                            format!("{who} asked in vain for {:.3?}; {what}", env.now() - began),
                        ))
                    }
                    None => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }

    /// Whether the pages of every process that has stopped are back, or in a slot.
    pub fn is_recovered(&self) -> bool {
        let is_out = |page: &Page| matches!(page.holder, Some(Holder::Seat(_)));
        !self.pages.iter().any(|page| is_out(page) && matches!(page.ownership, Ownership::Orphaned))
    }
}

/// Whether the server is withdrawn from lending, or the client may not know yet that it lends
/// again. That excuses refusals, but no page that is stuck in a ledger.
fn may_think_it_withdrawn(client: &ClientView) -> bool {
    let env = client.env();
    let Some(lends_since) = env.lends_since.get() else { return false };
    let troubled_until = client.process.troubled_until().max(env.node.troubled_until());
    // A client that was paused can open its seat on a reply from before the change. One that
    // resumes reads the map only afterwards, and a further fault can hold that up.
    let has_rejoined =
        client.opened_at.get().is_some_and(|at| at > lends_since && at >= troubled_until)
            && client.renewed_at.get() > lends_since;
    let could_learn_at = if has_rejoined { lends_since } else { lends_since.max(troubled_until) };
    env.now() < could_learn_at.saturating_add(NOTICE)
}

/// Whether so many givers were struck within one quarantine that their slots have used up the
/// ring's slack, and no slot is left. Nothing can be given until the quarantine ends.
fn is_choked(env: &Environment) -> bool {
    let layout = &env.node.layout;
    let slots = (0..layout.slots()).map(|slot| Slot::from_word(env.node.word(layout.slot(slot))));
    slots.clone().all(|slot| slot.state != SlotState::Empty)
        && slots.filter(|slot| slot.is_filling()).count() as u32 > layout.shallow
}

/// Whether more slots are FILLING than EMPTY, or three quarters of the segments are in use. Only then
/// may a client wait whose commits keep breaking.
fn is_short_of_room(env: &Environment) -> bool {
    let (node, layout) = (&env.node, &env.node.layout);
    let slots = (0..layout.slots()).map(|slot| Slot::from_word(node.word(layout.slot(slot))));
    let empty = slots.clone().filter(|slot| slot.state == SlotState::Empty).count();
    let free = (0..layout.segments).filter(|&at| node.word(layout.owner(at)) == 0).count();
    slots.filter(|slot| slot.is_filling()).count() > empty || 4 * free < layout.segments as usize
}

fn describe(id: usize, page: &Page, due: &Due) -> String {
    let ownership = match &page.ownership {
        Ownership::Ring => "free".into(),
        Ownership::Claimed(by) => format!("claimed by {by}"),
        Ownership::Orphaned => "orphaned".into(),
    };
    let (since, due, holder) = (page.since.as_secs_f64(), due.at.as_secs_f64(), page.holder);
    format!("page {id}, {ownership} at {since:.3} s, was due at {due:.3} s and is in {holder:?}")
}
