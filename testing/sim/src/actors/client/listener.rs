//! Tells the checker what a client's refiller and drivers do.

use std::rc::Rc;
use std::sync::Arc;

use keelring_protocol::client::cache::PageListener;
use keelring_protocol::client::transfer::DataPath;
use keelring_protocol::{Fault, HeldPage, Instant, ServerId, SessionListener, Unusable};

use super::{Client, Servers};
use crate::base::trace::trace;

fn indices(pages: &[HeldPage]) -> Vec<u32> {
    pages.iter().map(|page| page.index()).collect()
}

impl PageListener for Servers {
    fn refilling(&self, server: ServerId, pages: &[HeldPage]) {
        let Some(client) = self.get(server.get()) else { return };
        let (world, pages) = (client.world(), &indices(pages));
        match pages.iter().find(|&&page| page >= world.scenario.geometry.pages) {
            Some(page) => world.fail("wrong_page", format!("page {page} does not exist")),
            None => client.checker(|checker, this| {
                checker.keeps(this, pages).and_then(|()| checker.stocked(this, pages))
            }),
        }
    }

    fn giving(&self, server: ServerId, pages: &[HeldPage], are_returns: bool) {
        let Some(client) = self.get(server.get()) else { return };
        let pages = &indices(pages);
        if are_returns && !pages.is_empty() {
            client.last_collected.replace(pages.to_vec());
        } else {
            client.world().counts.borrow_mut().trimmed += pages.len() as u64;
        }
        client.checker(|checker, this| checker.collected(this, pages));
    }

    fn reusing(&self, server: ServerId, pages: &[HeldPage]) {
        let Some(client) = self.get(server.get()) else { return };
        client.world().counts.borrow_mut().reused += pages.len() as u64;
        client.checker(|checker, this| checker.collected(this, &indices(pages)));
    }

    fn unreserved(&self, server: ServerId, pages: &[HeldPage]) {
        let Some(client) = self.get(server.get()) else { return };
        client.checker(|checker, this| checker.unreserved(this, &indices(pages)));
    }

    fn grabbing(&self, begins: bool) {
        let Some(client) = self.all().pop() else { return };
        if begins {
            client.tell_of_start();
        }
        client.tell_of_waiting(1, begins);
    }

    fn sealing(&self, server: ServerId, page: HeldPage) {
        let Some(client) = self.get(server.get()).filter(|it| !it.is_closing()) else { return };
        client.world().parcels.borrow_mut().becomes_body(server.get(), page.index());
        client.checker(|checker, _| checker.becomes_body(page.index()));
        client.checker(|checker, this| checker.offered(this, page.index()));
    }

    fn delivered(&self, server: ServerId, except: usize) {
        let Some(client) = self.get(server.get()) else { return };
        let last = client.last_collected.borrow();
        let unconfirmed = &last[last.len().saturating_sub(except)..];
        client.checker(|checker, this| checker.delivered(this, unconfirmed));
    }
}

/// Hears how a [`Client`] stands with its server.
pub(super) struct Sessions(pub Rc<Client>);

impl SessionListener for Sessions {
    fn opened(&self, path: Arc<DataPath>) {
        let client = &self.0;
        trace!(client.world(), client.process, "has its seat");
        client.route.path.replace(Some(path));
        client.is_served.set(true);
        client.opened_at.set(Some(client.world().now()));
    }

    fn renewed(&self, posted_at: Instant) {
        self.0.renewed_at.set(self.0.process.time_of(posted_at));
    }

    fn shut(&self, why: &Fault) {
        trace!(self.0.world(), self.0.process, "cannot use the server: {why}");
        self.0.is_served.set(false);
        if *why == Fault::Unusable(Unusable::Draining) {
            self.left();
        }
    }

    fn left(&self) {
        self.0.is_served.set(false);
        self.0.opened_at.take();
        self.0.checker(|checker, this| checker.left_seat(this));
    }

    fn lease_lost(&self) {
        let client = &self.0;
        trace!(client.world(), client.process, "learns that its pages are gone");
        client.checker(|checker, this| checker.lost_lease(this));
        client.is_loss_unreported.set(true);
        client.opened_at.take();
        client.renewed_at.set(client.process.time());
    }
}
