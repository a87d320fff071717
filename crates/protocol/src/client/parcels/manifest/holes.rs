//! What a reader says of a parcel with a *hole*, which is a missing part below a whole root.
//!
//! If that part is lost, the parcel is gone. But a group ends server by server, and whoever has the parcel open can read
//! its other parts until the root has gone too. The servers cannot tell these two cases apart, so the wardens are asked.

use std::collections::BTreeMap;

use crate::ServerSet;
use crate::client::parcels::remote::{FoundPart, Remote, Span};
use crate::client::parcels::{Failure, ParcelError};
use crate::layout::{GroupState, ShareWord};

/// Gives the failure of each of these roots' parcels.
pub(super) async fn explain<R: Remote>(
    remote: &R,
    roots: &[FoundPart],
) -> Result<Vec<Failure>, R::Error> {
    let own_words =
        |root: &FoundPart| root.words().map(|(address, _)| Span { address, ..root.share_word() });
    let spans = (
        Vec::from_iter(roots.iter().map(FoundPart::share_word)),
        Vec::from_iter(roots.iter().flat_map(own_words)),
    );
    let (mut shares, mut words) = (vec![[0; 8]; roots.len()], vec![[0; 8]; 2 * roots.len()]);
    // A root that is unchanged afterwards shows that its place still belonged to its group.
    let first = vec![(&spans.0[..], shares.as_flattened_mut())];
    remote.read_in_turn(first, (&spans.1, words.as_flattened_mut()), ServerSet::default()).await?;

    let (mut verdicts, mut failures) = (BTreeMap::new(), Vec::new());
    // Wardens that have left one question open are not asked again, since the call's other parcels wait meanwhile.
    let mut silence = None;
    for ((root, share), words) in roots.iter().zip(shares).zip(words.chunks(2)) {
        let ShareWord { group, state, .. } = ShareWord::from_word(u64::from_le_bytes(share));
        // Such a root is about to go, and the next attempt needs no warden.
        if state != GroupState::Live || *words != root.words().map(|(_, it)| it.to_le_bytes()) {
            failures.push(Failure::MOVING);
            continue;
        }
        let verdict = match verdicts.get(&group).copied().or(silence) {
            Some(known) => known,
            None => match remote.group_lives(group).await {
                Ok(true) => ParcelError::Gone.into(),
                Ok(false) => Failure::MOVING,
                Err(why) => *silence.insert(why),
            },
        };
        verdicts.insert(group, verdict);
        failures.push(verdict);
    }
    Ok(failures)
}
