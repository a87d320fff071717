//! Pages beyond the client's limit, for a repair. They pass by the reserve, where any other grab could take them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::handle::Handle;
use crate::ServerId;

/// The order of one grab. A client makes only one such grab at a time.
#[derive(Default)]
pub(super) struct Overdraft {
    /// It changes only under the lock.
    lacking: AtomicUsize,
    order: Mutex<Order>,
}

#[derive(Default)]
struct Order {
    server: Option<ServerId>,
    pages: Vec<Handle>,
}

impl Overdraft {
    /// How many pages are ordered, and have not come.
    pub fn lacking(&self) -> usize {
        self.lacking.load(SeqCst)
    }

    /// Gives the pages that have come, which count as held. If there are none, it orders so many.
    pub fn draw(&self, server: ServerId, count: usize) -> Vec<Handle> {
        let mut order = self.lock();
        order.server = Some(server);
        self.lacking.store(if order.pages.is_empty() { count } else { 0 }, SeqCst);
        std::mem::take(&mut order.pages)
    }

    /// Lets `supply` give as many of a server's pages as are lacking, or fewer. Says how many it gave.
    pub fn fill(&self, server: ServerId, supply: impl FnOnce(usize) -> Vec<Handle>) -> usize {
        let order = (self.lacking() > 0).then(|| self.lock());
        let Some(mut order) = order.filter(|it| it.server == Some(server)) else { return 0 };
        let pages = supply(self.lacking());
        self.lacking.fetch_sub(pages.len(), SeqCst);
        order.pages.extend(&pages);
        pages.len()
    }

    fn lock(&self) -> MutexGuard<'_, Order> {
        self.order.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
