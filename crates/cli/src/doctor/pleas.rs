//! The clients that have kept their pages for long only by pleading with the wardens.

use std::collections::BTreeMap;
use std::time::Duration;

use keelring::Pool;
use keelring::admin::{self, Observer};

use super::Report;

/// A shorter trouble needs no operator.
const LONG: Duration = Duration::from_secs(10);

/// The most clients that are named for one server.
const NAMED_MAX: usize = 8;

impl Report {
    pub(super) fn judge_pleas(&mut self, pool: &Pool) {
        let mut servers = BTreeMap::<usize, BTreeMap<u16, Duration>>::new();
        for pleaded in admin::pleaded_seats(pool).unwrap_or_default() {
            if pleaded.unrenewed >= LONG {
                let seats = servers.entry(pleaded.seat.server).or_default();
                let longest = seats.entry(pleaded.seat.seat).or_default();
                *longest = pleaded.unrenewed.max(*longest);
            }
        }
        for (server, seats) in servers {
            let snapshot = Observer::connect(pool, server).and_then(|mut it| it.snapshot());
            let holders = snapshot.map(|it| it.seats).unwrap_or_default();
            for (&seat, unrenewed) in seats.iter().take(NAMED_MAX) {
                let client = match holders.iter().find(|it| it.seat == seat) {
                    Some(holder) => format!("client {:?} ({})", holder.name, holder.id),
                    None => format!("the client in seat {seat}"),
                };
                let finding = format!(
                    "{client} has not renewed its lease on server {server} for {} s, and keeps its pages by pleading",
                    unrenewed.as_secs()
                );
                self.check(false, finding, "mend its link to that server, or run `keelring evict`");
            }
            if let more @ 1.. = seats.len().saturating_sub(NAMED_MAX) {
                self.fail(format!("{more} more clients plead for their seats on server {server}"));
            }
        }
    }
}
