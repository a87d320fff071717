//! Finding the latest list of wardens, and an operator's change of it.
//!
//! A change is a list with the next epoch. The command tells the wardens that answer, and writes the pool file. Any one
//! of those is enough, since the wardens tell each other. They take the list by a cold start, once all on it are running.
//! So a change needs neither a leader nor a server, and an interrupted one has either happened or not.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use super::{PATIENCE, Reach, Report, Request, WardenList, question, within};

/// Why the list stays as it was.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotChanged {
    /// A warden that would leave is not dead.
    #[error("the warden at {0:?} still answers; stop it first")]
    Alive(String),
    /// No list has the address.
    #[error("the pool lists no warden at {0:?}; see `keelring doctor`")]
    Unknown(String),
    /// The new list is no good.
    #[error("{0}")]
    Invalid(String),
    /// A warden has another list that is no older.
    #[error(
        "somebody else has changed the wardens meanwhile; see `keelring doctor`, and run this again"
    )]
    Contested,
    /// A warden has refused the new list.
    #[error("this pool file lacks the wardens' `operator_key`; use a copy of their file")]
    Refused,
}

/// The lists in most servers' maps, or in those that can be read in time, and last the pool file's.
pub async fn stored_lists(reach: &dyn Reach, patience: Duration) -> Vec<WardenList> {
    let (servers, mut lists) = (reach.servers(), Vec::new());
    let reading = async {
        let mut reads = FuturesUnordered::from_iter(servers.iter().map(|it| it.wardens()));
        while 2 * lists.len() <= servers.len()
            && let Some(list) = reads.next().await
        {
            lists.extend(list);
        }
    };
    within(reach.runtime(), patience, reading).await;
    lists.push(reach.listed());
    lists
}

/// The same, after the lists of the wardens that those name. A warden's may have yet to take effect.
pub async fn all_lists(reach: &dyn Reach) -> Vec<WardenList> {
    let stored = stored_lists(reach, 3 * PATIENCE).await;
    let named = stored.iter().flat_map(|it| &it.addresses).collect();
    tell(reach, named, &WardenList::default()).await.into_iter().flatten().chain(stored).collect()
}

/// Puts the wardens that are `joining` in the place of those that are `leaving`, which must be dead. Gives the new
/// list, for the pool file. It is harmless to repeat.
pub async fn change(
    reach: &dyn Reach,
    leaving: &[String],
    joining: &[String],
) -> Result<WardenList, NotChanged> {
    let lists = all_lists(reach).await;
    let before = WardenList::latest(&lists);
    let is_known = |address: &String| lists.iter().any(|it| it.addresses.contains(address));
    let mut addresses = before.addresses.clone();
    addresses.retain(|it| !leaving.contains(it));
    addresses.extend(joining.iter().cloned());
    // Two changes that have got one epoch are both replaced.
    let is_rival = |it: &WardenList| *it != before && !before.is_later_than(it);
    let is_new = addresses != before.addresses || lists.iter().any(is_rival);
    let list = WardenList { epoch: before.epoch + u64::from(is_new), addresses };
    list.check().map_err(NotChanged::Invalid)?;
    // Once a move or a removal has finished, no list has the old address. The first list has seen neither.
    let is_repeat = list.addresses == before.addresses && before.epoch > 0;
    if let Some(address) = leaving.iter().find(|it| !is_known(it) && !is_repeat) {
        return Err(NotChanged::Unknown(address.clone()));
    }
    let (count, count_before) = (list.addresses.len(), before.addresses.len());
    let flaw = match (leaving, joining) {
        ([], _) if count % 2 == 0 => {
            format!(
                "{count} wardens would survive no more failures than {}; add one more or fewer",
                count.max(1) - 1
            )
        }
        ([_, ..], [_, ..]) if count != count_before => {
            "the old address must be listed, and the new one not; see `keelring doctor`".into()
        }
        _ if count == 0 => {
            "a pool needs a warden; start one at its address, or run `keelring warden move`".into()
        }
        _ => String::new(),
    };
    if !flaw.is_empty() {
        return Err(NotChanged::Invalid(flaw));
    }
    let asked = leaving.iter().map(async |address| {
        question::<Report>(reach, address, &Request::Report).await.ok().and(Some(address))
    });
    if let Some(address) = join_all(asked).await.into_iter().flatten().next() {
        return Err(NotChanged::Alive(address.clone()));
    }
    // A crash here leaves some wardens with the new list, which tell the others.
    let answers = tell(reach, list.addresses.iter().collect(), &list).await;
    let answers: Vec<_> = Option::from_iter(answers).ok_or(NotChanged::Refused)?;
    answers.iter().all(|it| *it == list).then_some(list).ok_or(NotChanged::Contested)
}

/// Tells some wardens of a list. Gives the latest list of each that answers, or `None` for a refusal.
async fn tell(
    reach: &dyn Reach,
    wardens: BTreeSet<&String>,
    list: &WardenList,
) -> Vec<Option<WardenList>> {
    let request = Request::List(list.clone());
    let asked = wardens.into_iter().map(|address| question(reach, address, &request));
    join_all(asked).await.into_iter().flatten().collect()
}
