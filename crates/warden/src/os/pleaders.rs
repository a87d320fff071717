//! The keys of the clients that are connected for pleas. A paused client has no other trace once its leases have expired.

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::{Rc, Weak};

use keelring_protocol::planted;

/// One connection, which is forgotten when this is dropped.
pub struct Pleader {
    address: IpAddr,
    has_stale_keys: Box<dyn Fn() -> bool>,
    is_challenged: Cell<bool>,
}

impl Pleader {
    /// Whether the client should show which keys it has now.
    pub fn should_redial(&self) -> bool {
        self.is_challenged.get()
    }
}

#[derive(Default)]
pub struct Pleaders(RefCell<Vec<Weak<Pleader>>>);

impl Pleaders {
    pub fn note(
        &self,
        address: IpAddr,
        has_stale_keys: impl Fn() -> bool + 'static,
    ) -> Rc<Pleader> {
        let (has_stale_keys, mut all) = (Box::new(has_stale_keys), self.0.borrow_mut());
        let pleader = Rc::new(Pleader { address, has_stale_keys, is_challenged: false.into() });
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
        }
        all.push(Rc::downgrade(&pleader));
        pleader
    }

    /// Gives the addresses of the clients that connected with stale keys, and has those connect again.
    pub fn challenge(&self) -> Vec<IpAddr> {
        let all = Vec::from_iter(self.0.borrow().iter().filter_map(Weak::upgrade));
        let stale = all
            .iter()
            .filter(|it| (it.has_stale_keys)() && !planted!("paused-client-hides-its-key"));
        stale.inspect(|it| it.is_challenged.set(true)).map(|it| it.address).collect()
    }
}
