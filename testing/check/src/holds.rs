//! Who had a page when, for clients that share no table.
//!
//! Each machine logs its holds of the same sample of pages. Laid end to end, one page's holds give
//! the same two kinds of evidence as an [`Owners`](crate::Owners) table: `Took` and `Unheld`.

use std::collections::{BTreeMap, HashMap};

use crate::{ClientId, Event, History, Lease, PageId, Seen, Span};

struct Hold {
    lease: Lease,
    grab: Span,
    /// The page was certainly not returned before this.
    until: f64,
    returned: bool,
}

/// The history's `Took` events and absences, and those that its sampled holds imply.
pub(crate) fn with_ownership(history: &History) -> Vec<Event> {
    let is_ownership =
        |event: &&Event| matches!(event.seen, Seen::Took { .. }) || event.seen.is_absence();
    let mut ownership: Vec<Event> = history.events.iter().filter(is_ownership).copied().collect();
    for (page, mut holds) in holds_by_page(history) {
        holds.sort_by(|a, b| a.grab.to.total_cmp(&b.grab.to));
        // A frozen client can log its grab late, inside the next holder's hold.
        let mut held_until = f64::MIN;
        for (earlier, later) in holds.iter().zip(&holds[1..]) {
            held_until = held_until.max(earlier.until);
            let error =
                if earlier.lease.client == later.lease.client { 0.0 } else { history.clock_error };
            let took = Seen::Took { by: later.lease, from: earlier.lease, pages: 1 };
            let overlap = earlier.until.min(later.until) - later.grab.to;
            let (span, seen) = if overlap > error {
                (later.grab.widened(error), took)
            } else if earlier.returned {
                (Span::new(held_until, later.grab.from), Seen::Unheld(page.server))
            } else {
                // The earlier holder's record ends here, so it may have returned the page unseen.
                // This event is therefore evidence of a reclaim, but not of a double hold, and it
                // counts no pages.
                (later.grab, Seen::Took { by: later.lease, from: earlier.lease, pages: 0 })
            };
            ownership.push(Event { client: later.lease.client, span, seen });
        }
    }
    ownership
}

fn holds_by_page(history: &History) -> BTreeMap<PageId, Vec<Hold>> {
    let mut holds = BTreeMap::<PageId, Vec<Hold>>::new();
    let mut last_seen = HashMap::<ClientId, f64>::new();
    for event in &history.events {
        let last = last_seen.entry(event.client).or_insert(f64::MIN);
        *last = last.max(event.span.from);
        match event.seen {
            Seen::Grabbed(page, lease) => {
                let hold = Hold { lease, grab: event.span, until: event.span.to, returned: false };
                holds.entry(page).or_default().push(hold);
            }
            Seen::Released(page, lease) => {
                let mut of_page = holds.get_mut(&page).into_iter().flatten();
                if let Some(hold) = of_page.find(|hold| hold.lease == lease && !hold.returned) {
                    (hold.until, hold.returned) = (event.span.from, true);
                }
            }
            _ => {}
        }
    }
    for hold in holds.values_mut().flatten().filter(|hold| !hold.returned) {
        hold.until = last_seen[&hold.lease.client];
    }
    holds
}
