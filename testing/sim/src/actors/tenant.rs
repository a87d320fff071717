//! A client of a large pool, whose one thread a script drives.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::client::cache::Handle;

use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::checker::client_view::Refusal;
use crate::world::World;

pub(crate) struct Tenant {
    /// The client as each server sees it.
    pub facets: Vec<Rc<Client>>,
    /// Its pages, oldest first.
    pub held: RefCell<VecDeque<Handle>>,
}

impl Tenant {
    pub fn start(job: Option<&str>, pool: &[Rc<World>]) -> Tenant {
        Tenant { facets: Client::start_for(job, pool, Policy::default()), held: RefCell::default() }
    }

    /// Grabs up to `most` pages, and keeps them.
    pub async fn grab(&self, most: usize, patience: Duration) -> Result<Vec<Handle>, Refusal> {
        let pages = self.facets[0].grab_anywhere(1..=most, patience).await?;
        self.held.borrow_mut().extend(&pages);
        Ok(pages)
    }

    /// Grabs until it holds `count` pages, and ends the run if it is refused for long.
    pub async fn fill(&self, count: usize) {
        let lacking = || count.saturating_sub(self.held.borrow().len());
        while lacking() > 0 {
            if let Err(refusal) = self.grab(lacking(), ms(2_000)).await {
                let what = format!("a client that lacks {} pages is told {refusal:?}", lacking());
                self.facets[0].world().fail("stuck", what);
                return std::future::pending().await;
            }
        }
    }

    /// Returns up to `count` of the oldest pages that are `meant`.
    pub fn give_back(&self, count: usize, is_meant: impl Fn(usize) -> bool) {
        let mut pages = Vec::new();
        self.held.borrow_mut().retain(|page| {
            let goes = pages.len() < count && is_meant(page.server().get());
            pages.extend(goes.then_some(*page));
            !goes
        });
        self.facets[0].give_back_anywhere(&pages);
    }

    /// The servers that it dials, or has a session with.
    pub fn open(&self) -> BTreeSet<usize> {
        self.servers(|facet| facet.process.is_listed())
    }

    /// The servers on which it has a seat and a session.
    pub fn seats(&self) -> BTreeSet<usize> {
        self.servers(|facet| facet.is_served.get())
    }

    /// The servers that have its pages.
    pub fn lenders(&self) -> BTreeSet<usize> {
        self.held.borrow().iter().map(|page| page.server().get()).collect()
    }

    fn servers(&self, is_meant: impl Fn(&Client) -> bool) -> BTreeSet<usize> {
        self.facets.iter().filter(|it| is_meant(it)).map(|it| it.world().index).collect()
    }
}
