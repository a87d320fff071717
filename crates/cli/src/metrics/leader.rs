//! What only the leading warden knows. A thread asks for it, so that no scrape waits for an election.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use keelring::admin::{self, GroupRecord};
use keelring::parts::Warden;

const PERIOD: Duration = Duration::from_secs(5);

/// How many parcels lack their second copy, if a leader has answered the last question.
#[derive(Clone, Default)]
pub(super) struct Lacking(Arc<Mutex<Option<f64>>>);

impl Lacking {
    pub fn watch(warden: Weak<Warden>) -> std::io::Result<Lacking> {
        let lacking = Lacking::default();
        let latest = lacking.0.clone();
        std::thread::Builder::new().name("metrics-leader".into()).spawn(move || {
            while let Some(pool) = warden.upgrade().map(|warden| warden.pool()) {
                let sum = admin::groups(&pool).map(|all| add_up(&all));
                *latest.lock().expect("no holder panics") = sum.ok();
                std::thread::sleep(PERIOD);
            }
        })?;
        Ok(lacking)
    }

    pub fn now(&self) -> Option<f64> {
        *self.0.lock().expect("no holder panics")
    }
}

/// Gives NaN in place of a zero that leaves a group out.
fn add_up(groups: &[GroupRecord]) -> f64 {
    match groups.iter().filter_map(|it| it.lacking).sum::<u64>() {
        0 if groups.iter().any(|it| it.lacking.is_none()) => f64::NAN,
        known => known as f64,
    }
}
