//! Runs of pages that are written once, and the waiting that it takes to write and read them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keelring::{Busy, Client, PAGE_SIZE, Page};

use crate::{Error, Result};

/// A returned page can be grabbed within a second, so a pool counts as full only after this long.
const FULL_AFTER: Duration = Duration::from_millis(1_500);

/// How long one attempt waits for pages.
const GRAB_DEADLINE: Duration = Duration::from_millis(100);

/// The pause between attempts.
const RETRY: Duration = Duration::from_millis(10);

/// Consecutive bytes of a stream, in whole pages.
pub(crate) struct Extent {
    pub start: u64,
    pages: Vec<Page>,
    /// Kept here and not in the pages, where another holder's would be as valid as ours.
    checksum: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.start + (self.pages.len() * PAGE_SIZE) as u64
    }
}

/// Where extents go.
pub(crate) struct Store {
    pub client: Arc<Client>,
    pub patience: Duration,
}

impl Store {
    /// Writes whole pages. Each attempt grabs afresh, so it gets around a server that went away.
    pub fn write(&self, start: u64, bytes: &[u8]) -> Result<Extent> {
        let attempt = || {
            let mut pages = Vec::new();
            self.client.grab_exact(bytes.len() / PAGE_SIZE, GRAB_DEADLINE, &mut pages)?;
            self.client.write_pages(&mut pages, bytes).map(|()| pages)
        };
        // A lost lease costs these bytes nothing. If it took earlier ones, their reader finds out.
        // A server that lost its memory is unusable only until it has been formatted.
        let pages = self.persist(attempt, |error| {
            use keelring::Error::{Busy, LeaseLost, Unusable};
            matches!(error, Busy(_) | LeaseLost { .. } | Unusable { .. })
        })?;
        Ok(Extent { start, pages, checksum: crc32fast::hash(bytes) })
    }

    /// Reads an extent, and checks it.
    pub fn read(&self, extent: &Extent) -> Result<Vec<u8>> {
        let mut bytes = vec![0; extent.pages.len() * PAGE_SIZE];
        let attempt = || self.client.read_pages(&extent.pages, &mut bytes);
        self.persist(attempt, |error| matches!(error, keelring::Error::Busy(_)))?;
        if crc32fast::hash(&bytes) != extent.checksum {
            return Err(Error::Corrupt { offset: extent.start });
        }
        Ok(bytes)
    }

    /// Tries until it works, the error is not one that `passes`, or our patience has run out.
    fn persist<T>(
        &self,
        mut attempt: impl FnMut() -> keelring::Result<T>,
        passes: impl Fn(&keelring::Error) -> bool,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Ok(outcome) => return Ok(outcome),
                Err(keelring::Error::Empty | keelring::Error::Busy(Busy::TooFew)) => {
                    if began.elapsed() >= FULL_AFTER.min(self.patience) {
                        return Err(Error::Full);
                    }
                }
                Err(error) if passes(&error) && began.elapsed() < self.patience => {}
                Err(keelring::Error::Busy(why)) => {
                    return Err(Error::Stalled { waited: began.elapsed(), why });
                }
                Err(keelring::Error::LeaseLost { server, .. }) => {
                    return Err(Error::LeaseLost { server });
                }
                Err(error) => return Err(Error::Pool(Arc::new(error))),
            }
            std::thread::sleep(RETRY);
        }
    }
}
