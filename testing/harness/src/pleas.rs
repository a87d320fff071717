//! Cuts a running client off from the wardens.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use keelring::PleaIntercept;
use keelring_protocol::council::WardenList;
use keelring_protocol::council::pleas::{Hello, Plea, PleaDialer, PleaLine};
use keelring_verbs::Pending;

/// Makes a client's pleas vanish while `is_cut` says so. Its connections stay, so the wardens still see its end.
pub fn drop_pleas_while(is_cut: impl Fn() -> bool + Send + Sync + 'static) -> PleaIntercept {
    let is_cut: Arc<dyn Fn() -> bool + Send + Sync> = Arc::new(is_cut);
    Arc::new(move |inner| Rc::new(Cuttable { inner, is_cut: is_cut.clone() }))
}

/// A dialer, or one of its connections.
struct Cuttable<T: ?Sized> {
    inner: Rc<T>,
    is_cut: Arc<dyn Fn() -> bool>,
}

impl PleaDialer for Cuttable<dyn PleaDialer> {
    fn listed(&self) -> WardenList {
        self.inner.listed()
    }

    fn note_isolation(&self) {
        self.inner.note_isolation();
    }

    fn may_leave_notes(&self) -> bool {
        !(self.is_cut)()
    }

    fn voters<'a>(&'a self, address: &'a str) -> Pending<'a, Option<BTreeSet<String>>> {
        self.inner.voters(address)
    }

    fn dial<'a>(&'a self, address: &'a str, hello: Hello) -> Pending<'a, Option<Rc<dyn PleaLine>>> {
        Box::pin(async move {
            let inner = self.inner.dial(address, hello).await?;
            Some(Rc::new(Cuttable { inner, is_cut: self.is_cut.clone() }) as Rc<dyn PleaLine>)
        })
    }
}

impl PleaLine for Cuttable<dyn PleaLine> {
    fn send(&self, plea: &Plea) {
        if !(self.is_cut)() {
            self.inner.send(plea);
        }
    }

    fn broken(&self) -> Pending<'_, ()> {
        self.inner.broken()
    }

    fn finish(&self) {
        self.inner.finish();
    }
}
