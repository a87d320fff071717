//! Whether a new format must be marked as one that may hide groups.

use futures_util::future::join_all;

use super::census::Census;
use super::operator::Operator;
use crate::client::parcels::has_partial_group;
use crate::{Fault, Unusable};

impl Operator<'_> {
    /// Whether a server that is about to be formatted may have had a group that another server lacks.
    /// Those two could then make a majority that knows nothing of that group. `None` is a new server,
    /// which may stand in for one that has lost a group.
    pub(super) async fn may_hide_groups(&self, known: &Census, server: Option<usize>) -> bool {
        let members = Vec::from_iter(known.copies.keys().copied().filter(|&at| Some(at) != server));
        // A server that cannot be used and is not blank makes the answer true below.
        let blank = Vec::from_iter(members.iter().copied().filter(|at| known.copies[at].is_err()));
        self.may_have_partial_group(known, server, (&members, &blank)).await
    }

    /// Whether any group may live. Every group is partial beside a blank server.
    pub(super) async fn may_have_groups(&self, known: &Census) -> bool {
        let members = Vec::from_iter(known.copies.keys().copied());
        self.may_have_partial_group(known, None, (&members, &members)).await
    }

    /// Asks each of `members` whether it [`has_partial_group`].
    async fn may_have_partial_group(
        &self,
        known: &Census,
        server: Option<usize>,
        (members, blank): (&[usize], &[usize]),
    ) -> bool {
        let has_one = async |&other: &usize| match &known.copies[&other] {
            Ok(_) => {
                let conn = (self.dial)(other, &known.addresses[other]).open().await?;
                has_partial_group(&conn, &known.map, server, (members, blank)).await
            }
            Err(Fault::Unusable(Unusable::Blank | Unusable::Unfinished)) => Ok(false),
            Err(fault) => Err(fault.clone()),
        };
        join_all(members.iter().map(has_one)).await.iter().any(|answer| *answer != Ok(false))
    }
}
