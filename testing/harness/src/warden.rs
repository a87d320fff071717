//! A warden that reclaims and decides, inside the test's own process.

use keelring::Pool;
use keelring_node::local::Scratch;
use keelring_warden::Running;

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
