//! Pages for the bodies of extended parts. They count as grabbed, and are sealed or taken back like a part's others.

use std::time::Duration;

use super::Refiller;
use crate::base::timing::STORE_GRAB_DEADLINE;
use crate::client::cache::Notices;
use crate::client::cache::grab::{GiveUp, Grab, Refusal, Step};
use crate::client::cache::handle::Handle;
use crate::{HeldPage, Instant, Runtime, ServerId};

/// No refill wakes a task of the background thread, so one that waits for a page looks this often.
const POLL: Duration = Duration::from_millis(1);

impl Refiller {
    /// A page of the server's reserve, if that has one. The caller must hold the server's lease.
    pub(crate) fn pop_for_body(&self, server: ServerId) -> Option<HeldPage> {
        let mut page = [HeldPage::default()];
        self.cache.servers[server].reserve.pop(&mut page, || Some(()))?;
        self.listener.sealing(server, page[0]);
        Some(page[0])
    }

    /// Waits for a page as a worker does, but gives up as soon as the server is full.
    pub(crate) async fn grab_for_body(
        &self,
        server: ServerId,
        runtime: &dyn Runtime,
        until: Instant,
    ) -> Result<Handle, Refusal> {
        let (now, mut pages) = (runtime.now(), Vec::<Handle>::new());
        let grab = Grab::new(&*self.cache, 1, 1, STORE_GRAB_DEADLINE.min(until - now));
        let swallows = crate::planted!("seal-swallows-a-notice");
        let grab = grab.with_notices(if swallows { Notices::Given } else { Notices::Ignored });
        let mut grab = grab.on(Some(server)).giving_up(GiveUp { at: now, findings_from: now });
        self.listener.grabbing(true);
        loop {
            match grab.poll(&mut pages) {
                Step::Wait(at) => runtime.sleep_until(at.min(runtime.now() + POLL)).await,
                Step::Done(outcome) => {
                    self.listener.grabbing(false);
                    outcome?;
                    self.listener.sealing(server, pages[0].held());
                    return Ok(pages[0]);
                }
            }
        }
    }
}
