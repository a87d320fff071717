//! Carrying out a worker's reads or writes.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::DataError;
use tokio::io::unix::AsyncFd;

use super::office::Office;
use crate::worker::{Hatch, Part, Transfer};

/// A transfer that finds its server out of reach tries this often, this far apart. That carries it
/// over the renewal after a pause, but not over an outage.
const ATTEMPTS: usize = 50;
const RETRY: Duration = Duration::from_millis(1);

/// Starts each transfer that a worker rings for.
pub(super) async fn serve(office: Rc<Office>, ear: AsyncFd<OwnedFd>) {
    while let Ok(mut rung) = ear.readable().await {
        rung.clear_ready();
        for tray in office.shared.workers.iter() {
            if let Some(transfer) = tray.hatch.take() {
                tokio::task::spawn_local(run(office.clone(), tray.hatch.clone(), transfer));
            }
        }
    }
}

async fn run(office: Rc<Office>, hatch: Arc<Hatch>, mut transfer: Transfer) {
    // Every part must end before the worker wakes, even if one has failed: it may return the pages.
    let Transfer { range, is_write, parts, .. } = &mut transfer;
    let parts = parts.iter_mut().map(|part| run_part(&office, range.clone(), *is_write, part));
    transfer.failed = join_all(parts).await.into_iter().find_map(Result::err);
    hatch.complete(transfer);
}

/// Fails with the number of the part's server.
async fn run_part(
    office: &Office,
    range: Range<usize>,
    is_write: bool,
    part: &mut Part,
) -> Result<(), usize> {
    let server = part.lease.server();
    for _ in 0..ATTEMPTS {
        if !office.shared.holds(part.lease) {
            break;
        }
        let path = office.stations[server].path.borrow().clone();
        let outcome = match path {
            None => Err(DataError::ValidityExpired),
            Some(path) if is_write => path.write(&part.pages, range.clone(), &part.bytes).await,
            Some(path) => {
                let read = path.read(&part.pages, range.clone()).await;
                read.map(|bytes| part.bytes.extend_from_slice(&bytes))
            }
        };
        match outcome {
            Ok(()) => return Ok(()),
            Err(DataError::InDoubt) => break,
            Err(DataError::ValidityExpired) => tokio::time::sleep(RETRY).await,
        }
    }
    Err(server)
}
