//! The clients' seats that are overdue, on all of a warden's servers. Their clients may plead for them elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use crate::council::pleas::SeatId;

#[derive(Debug, Default)]
pub(super) struct LateSeats {
    by_client: BTreeSet<(u64, SeatId)>,
    by_server: BTreeMap<usize, Vec<(u64, SeatId)>>,
}

impl LateSeats {
    /// Replaces those of one server. Each comes with its client.
    pub fn set(&mut self, server: usize, late: impl IntoIterator<Item = (u64, u16)>) {
        let known = self.by_server.entry(server).or_default();
        known.drain(..).for_each(|it| _ = self.by_client.remove(&it));
        known.extend(late.into_iter().map(|(client, seat)| (client, SeatId { server, seat })));
        self.by_client.extend(&*known);
    }

    pub fn of(&self, client: u64) -> impl Iterator<Item = SeatId> {
        let from = self.by_client.range((client, SeatId { server: 0, seat: 0 })..);
        from.take_while(move |it| it.0 == client).map(|it| it.1)
    }
}
