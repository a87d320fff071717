//! Groups and parcels: handing pages to other clients.
//!
//! Writing and reading are transfers like any others, made by the calling thread. Joining, sealing,
//! freeing, listing and closing are [calls](crate::calls::Calls) to the background thread.

mod channels;
mod group;
mod many;
mod methods;
mod parcel;
mod writer;

use std::sync::Arc;

use keelring_protocol::client::cache::Refusal;

pub use group::{Group, PutManyError};
pub use many::ParcelRead;
pub use parcel::Parcel;
pub use writer::ParcelWriter;

use crate::os::fork;
use crate::shared::Shared;
use crate::{Error, Result};

/// A client, as a handle that may outlive it knows it.
#[derive(Clone)]
struct ClientRef(Arc<Shared>);

impl ClientRef {
    /// The client's state, unless it has closed or is another process's.
    fn get(&self) -> Result<&Shared> {
        // A later client may have the number of one that has closed, so this comes first.
        if self.0.cache.is_closing() {
            return Err(Error::Closed);
        }
        fork::check(self.0.number()).map(|()| &*self.0)
    }
}

/// Fails once for each lost lease that no call has reported. The error must reach the user.
///
/// No call can succeed on a server that has left the pool, so that loss waits for a call about pages.
fn report_loss(shared: &Shared) -> Result<()> {
    let lost = shared.cache.report_loss_among(|at| shared.pool.load().address(at.get()).is_some());
    lost.map_or(Ok(()), |lease| Err(shared.explain(Refusal::LeaseLost(lease))))
}

/// Makes a call that needs no page of this client, and so would not notice a lost lease by itself.
///
/// A loss that is known already stops the call from beginning. A loss that comes to light during the
/// call replaces its success, because the call may have waited until the next lease had begun.
fn reporting_loss<T>(shared: &Shared, call: impl FnOnce() -> Result<T>) -> Result<T> {
    report_loss(shared)?;
    let outcome = call()?;
    report_loss(shared).map(|()| outcome)
}

/// The same for a read, which leaves its buffer unchanged or all zeros after an error.
fn read_reporting_loss(
    shared: &Shared,
    into: &mut [u8],
    read: impl FnOnce(&mut [u8]) -> Result<()>,
) -> Result<()> {
    report_loss(shared)?;
    read(into)?;
    report_loss(shared).inspect_err(|_| into.fill(0))
}
