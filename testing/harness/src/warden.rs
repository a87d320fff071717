//! A warden that reclaims and decides, inside the test's own process.

use std::rc::Rc;

use keelring::Pool;
use keelring::admin::surroundings;
use keelring_node::local::Scratch;
use keelring_protocol::admin::Leader;
use keelring_warden::{Place, Running};

/// A warden and its directory. Dropping this stops the one and removes the other.
#[derive(Debug)]
pub struct Warden {
    running: Option<Running>,
    dir: Scratch,
}

impl Warden {
    /// Starts a warden with an empty directory. Calls wait for it to lead.
    pub fn start(pool: &Pool) -> Warden {
        let mut warden = Warden { running: None, dir: Scratch::new(16 << 20).unwrap() };
        warden.restart(pool);
        warden
    }

    /// Starts a warden that decides, but reclaims nothing, and so hides no other warden's death.
    pub fn only_deciding(pool: &Pool) -> Warden {
        let (dir, followed, file) = (Scratch::new(16 << 20).unwrap(), pool.clone(), pool.clone());
        let place = Place { dir: Some(dir.path().into()), ..Place::default() };
        let current = move || {
            _ = followed.reload_keys();
            followed.clone()
        };
        let open = move |term| Rc::new(Leader::new(term, surroundings(&file))) as _;
        Warden { running: Some(Running::start(&place, current, drop, open).unwrap()), dir }
    }

    /// Stops the warden. Its directory stays, and the servers go on listing it.
    pub fn stop(&mut self) {
        self.running = None;
    }

    /// Starts the warden again on its directory.
    pub fn restart(&mut self, pool: &Pool) {
        self.stop();
        self.running = Some(keelring_warden::start_local(pool, self.dir.path()).unwrap());
    }
}
