//! Whether the wardens keep jobs from changing the pool.

use keelring::Pool;
use keelring::admin::{self, KeyReport};

use super::Report;

impl Report {
    pub(super) fn judge_operators_key(&mut self, pool: &Pool) -> keelring::Result<()> {
        let wardens = admin::warden_keys(pool)?.into_iter();
        let keys = Vec::from_iter(wardens.filter_map(|(at, keys)| Some((at, keys.ok()??))));
        let those = |says: &dyn Fn(&KeyReport) -> bool| {
            Vec::from_iter(keys.iter().filter(|it| says(&it.1)).map(|it| &*it.0))
        };
        let ours = KeyReport::from(pool.keyring().keys());
        let lacking = those(&|it| it.operator.is_none());
        if !lacking.is_empty() {
            let cure = match ours.operator.is_none() && lacking.len() == keys.len() {
                true => "run `keelring key for-jobs jobs.toml`, and copy the files as it says",
                false => "give them the operator's pool file",
            };
            self.fail(format!(
                "the wardens {lacking:?} have no operator's key, so any job's pool file can format, drain and evict: {cure}"
            ));
        }
        // One that has not got a new key yet has not got the new operator's key either.
        let differing = those(&|it| {
            it.newest == ours.newest && it.operator.zip(ours.operator).is_some_and(|(a, b)| a != b)
        });
        if !differing.is_empty() {
            self.fail(format!(
                "the wardens {differing:?} have another operator's key than this file: give all wardens and operators one file"
            ));
        }
        Ok(())
    }
}
