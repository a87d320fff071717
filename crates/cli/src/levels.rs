//! What `status` and `upgrade` say and do while a running pool moves to a later level.

use anyhow::Result;
use keelring::Level;
use keelring::admin::{self, Configuration};

use crate::output::say;

/// The most processes that are named.
const NAMES_MAX: usize = 20;

/// Whether the pool has a lower level than this release.
pub fn can_rise(now: &Configuration) -> bool {
    now.is_founded && now.settings.level() < Level::NEWEST
}

/// A line for each thing that stands between the pool and this release's level.
pub fn describe(now: &Configuration) -> Result<Vec<String>> {
    if !now.is_founded || Level::OLDEST == Level::NEWEST {
        return Ok(Vec::new());
    }
    let (found, pool, newest) = (admin::levels(now)?, now.settings.level(), Level::NEWEST);
    if !can_rise(now) {
        let lagging = (!found.lagging.is_empty()).then_some(found.lagging);
        return Ok(Vec::from_iter(
            lagging.map(|it| format!("Servers {it:?} do not use level {pool} yet.")),
        ));
    }
    let mut lines = vec![match found.behind.len() {
        0 => format!(
            "The pool is at level {pool}. Everybody has level {newest}, which `keelring upgrade` commits."
        ),
        count => format!(
            "The pool is at level {pool}. These {count} must have level {newest} before it can rise:"
        ),
    }];
    lines.extend(found.behind.iter().take(NAMES_MAX).map(|(who, level)| match level {
        Some(level) => format!("  {who} has level {level}"),
        None => format!("  {who} does not answer"),
    }));
    Ok(lines)
}

/// Commits this release's level.
pub fn raise(now: &Configuration) -> Result<()> {
    if let Err(error) = admin::raise_level(&now.pool) {
        describe(now)?.into_iter().for_each(|line| eprintln!("{line}"));
        return Err(error.into());
    }
    say(format!("The pool is at level {}, and refuses older releases from now on.", Level::NEWEST));
    Ok(())
}
