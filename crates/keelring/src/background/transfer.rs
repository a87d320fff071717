//! Carrying out a worker's reads or writes.

use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::DataError;
use tokio::io::unix::AsyncFd;

use super::office::Office;
use crate::worker::{Part, Transfer};
use crate::{Busy, Error, Result};

/// A transfer that finds its server out of reach tries this often, this far apart. That carries it
/// over the renewal after a pause, but not over an outage.
const ATTEMPTS: usize = 50;
const RETRY: Duration = Duration::from_millis(1);

/// Starts each transfer that a worker rings for.
pub(super) async fn serve(office: Rc<Office>, ear: AsyncFd<OwnedFd>) {
    while let Ok(mut rung) = ear.readable().await {
        rung.clear_ready();
        // A worker that is still filling its tray will ring again.
        for tray in office.shared.workers.iter() {
            if let Some(transfer) = tray.transfer.try_lock().ok().and_then(|mut tray| tray.take()) {
                tokio::task::spawn_local(run(office.clone(), transfer));
            }
        }
    }
}

async fn run(office: Rc<Office>, transfer: Arc<Transfer>) {
    // Every part must end before the worker wakes, even if one has failed: it may return the pages.
    let parts = transfer.parts.iter().map(|part| run_part(&office, &transfer, part));
    transfer.complete(join_all(parts).await.into_iter().collect());
}

async fn run_part(office: &Office, transfer: &Transfer, part: &Part) -> Result<Vec<u8>> {
    let server = part.lease.server();
    for _ in 0..ATTEMPTS {
        if !office.shared.holds(part.lease) {
            break;
        }
        let path = office.counters[server].path.borrow().clone();
        let range = transfer.range.clone();
        let outcome = match (path, &part.bytes) {
            (None, _) => Err(DataError::OutOfReach),
            (Some(path), None) => path.read(&part.pages, range).await,
            (Some(path), Some(bytes)) => {
                path.write(&part.pages, range, bytes).await.map(|()| vec![])
            }
        };
        match outcome {
            Ok(bytes) => return Ok(bytes),
            Err(DataError::InDoubt) => break,
            Err(DataError::OutOfReach) => tokio::time::sleep(RETRY).await,
        }
    }
    Err(Error::Busy(Busy::Unreachable(vec![server])))
}
