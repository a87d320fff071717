//! Calls on groups, with the library's default deadline.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::client::parcels::{Failure, Listing, Member};
use keelring_protocol::{Instant, Runtime};

use super::Client;
use crate::base::executor::ms;

impl Client {
    pub fn until(&self) -> Instant {
        self.process.now() + ms(30_000)
    }

    pub async fn join_group(&self, name: &str, keep: Duration) -> Result<Rc<Member>, Failure> {
        self.parcels.join(name, keep, self.until()).await
    }

    /// Gives a group a share without a parcel. A list or a search reads the table only where there is one.
    pub async fn open_a_share(&self, member: &Member) {
        let parcel = self.parcels.seal(member, &[], (&[], 0), Instant::NEVER).await;
        let freed = self.parcels.free(&[parcel.expect("there is room")], Instant::NEVER).await;
        freed.expect("its server answers");
    }

    pub async fn list_group(&self, member: &Member) -> Result<Listing, Failure> {
        self.parcels.list(member, self.until()).await
    }

    pub async fn close_group(&self, member: &Member) -> Result<(), Failure> {
        self.parcels.close(member, self.until()).await
    }
}
