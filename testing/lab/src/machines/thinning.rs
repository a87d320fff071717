//! Keeps the records of a large fleet small. What it leaves out can never cause a false report.

use std::collections::HashMap;

use keelring_check::{Event, History, Lease, Seen};

/// A smaller fleet's records are kept whole.
pub(super) const CLIENTS_MIN: u32 = 4_000;
/// Of a lease that goes on serving, one success is kept in this time.
const KEPT_EVERY_S: f64 = 4.0;

/// For each lease, when the last success that was kept began, and the newest one since.
#[derive(Default)]
pub(super) struct Thinner(HashMap<Lease, (f64, Option<Event>)>);

impl Thinner {
    /// Keeps a lease's first success, its last before any long gap, and a few between. Joins a client's
    /// traffic for as long as the client is refused nothing.
    pub(super) fn thin(&mut self, history: &mut History, now: f64) {
        history.events.retain(|&event| {
            let Seen::Served(lease) = event.seen else { return true };
            let (kept_at, newest) = self.0.entry(lease).or_insert((f64::MIN, None));
            let is_kept = event.span.from > *kept_at + KEPT_EVERY_S;
            *newest = (!is_kept).then_some(event);
            *kept_at = if is_kept { event.span.from } else { *kept_at };
            is_kept
        });
        let is_last = |event: &mut Event| event.span.to + KEPT_EVERY_S / 2.0 < now;
        history.events.extend(self.0.values_mut().filter_map(|(_, it)| it.take_if(is_last)));

        history.traffic.dedup_by(|next, joined| {
            let joins = next.client == joined.client && next.refused.or(joined.refused).is_none();
            if joins {
                joined.absorb(next);
            }
            joins
        });
    }
}

#[cfg(test)]
mod tests {
    use keelring_check::Span;

    use super::*;

    #[test]
    fn the_first_and_the_last_success_are_kept() {
        let (mut thinner, mut kept) = (Thinner::default(), Vec::new());
        for now in (0..20).map(f64::from) {
            let seen = Seen::Served(Lease { client: 0, server: 0, id: 0 });
            let event = (now <= 7.0).then_some(Event { client: 0, span: Span::at(now), seen });
            let mut history = History { events: Vec::from_iter(event), ..History::default() };
            thinner.thin(&mut history, now);
            kept.extend(history.events.iter().map(|event| event.span.from));
        }
        assert_eq!(kept, [0.0, 5.0, 7.0]);
    }
}
