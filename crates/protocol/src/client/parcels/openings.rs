//! Opening a group's shares ahead of a seal, while its bytes can still go to other servers.

use futures_util::future::join_all;

use super::{Failure, Member, Parcels};
use crate::client::cache::Refusal;
use crate::layout::Copies;
use crate::{Instant, ServerId, ServerSet};

impl Parcels {
    /// Gives those of the `servers` on which the group's share takes parts with so many copies, and those on which it
    /// does not because we or the leader cannot reach them. Any other obstacle is left for the seal to find.
    pub async fn open_shares(
        &self,
        member: &Member,
        (servers, copies): (ServerSet, u8),
        until: Instant,
    ) -> [ServerSet; 2] {
        let copies = if copies == 1 { Copies::One } else { Copies::Two };
        let open = async |at| (at, self.groups.share(member, (at, copies), until).await);
        let [mut opened, mut unreached] = [ServerSet::default(); 2];
        for (at, outcome) in join_all(servers.iter().map(open)).await {
            match outcome {
                Ok(_) => opened |= ServerId::new(at),
                Err(Failure::Refused(Refusal::Unreachable(silent))) if silent.contains(at) => {
                    unreached |= ServerId::new(at);
                }
                Err(_) => {}
            }
        }
        [opened, unreached]
    }
}
