//! Groups and parcels: handing pages to other clients.
//!
//! Writing and reading are transfers like any others, made by the calling thread. Joining, sealing,
//! freeing, listing and closing are [calls](crate::calls::Calls) to the background thread.

mod channels;
mod group;
mod many;
mod parcel;
mod writer;

use std::sync::Arc;

pub use group::Group;
pub use many::ParcelRead;
pub use parcel::Parcel;
pub use writer::ParcelWriter;

use crate::shared::Shared;
use crate::{Error, Result, fork};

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
