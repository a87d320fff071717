//! What a reader says of a parcel with a *hole*, which is a missing part below a whole root.
//!
//! If that part is lost, the parcel is gone. But a group ends server by server, and whoever has the parcel open can read
//! its other parts until the root has gone too. The missing part's server can show that no end has reached it. If it
//! cannot, as when another group has got that place, the wardens are asked.

use std::collections::{BTreeMap, BTreeSet};

use crate::client::parcels::remote::{FoundPart, Remote, Span, layout_of};
use crate::client::parcels::{Failure, ParcelError};
use crate::layout::{GroupId, GroupState, Link, ShareWord};
use crate::{ServerSet, planted};

/// A whole root, and the places at which a part below it is missing.
pub(super) struct Hole {
    pub root: FoundPart,
    pub gaps: Vec<Link>,
}

/// The words of the places that the missing parts' shares may have had, by server and place.
struct Traces(BTreeMap<(u16, u16), ShareWord>);

impl Traces {
    async fn read<R: Remote>(remote: &R, holes: &[Hole]) -> Result<Traces, R::Error> {
        let gaps = holes.iter().flat_map(|it| &it.gaps);
        let places = BTreeSet::from_iter(gaps.flat_map(|it| it.places().map(|at| (it.server, at))));
        let (mut traces, mut spans, mut read) = (BTreeMap::new(), Vec::new(), Vec::new());
        for places in Vec::from_iter(places).chunk_by(|one, other| one.0 == other.0) {
            let server = places[0].0.into();
            let Some(layout) = layout_of(remote, server).await? else { continue };
            for &key @ (_, place) in places {
                traces.insert(key, ShareWord::from_word(0));
                if u32::from(place) < layout.groups {
                    spans.push(Span { server, address: layout.group_word(place), len: 8 });
                    read.push(key);
                }
            }
        }
        let mut words = vec![[0; 8]; spans.len()];
        if !spans.is_empty() {
            remote.read(&spans, words.as_flattened_mut()).await?;
        }
        let words = words.into_iter().map(|it| ShareWord::from_word(u64::from_le_bytes(it)));
        traces.extend(read.into_iter().zip(words));
        Ok(Traces(traces))
    }

    /// Whether each copy's share is still live, or its place has not been used since its server's format.
    fn prove_a_loss(&self, group: GroupId, gaps: &[Link]) -> bool {
        let is_lost = |gap: &Link| {
            let words = || gap.places().map(|place| self.0.get(&(gap.server, place)));
            words().all(|it| it.is_some_and(|it| it.word() == 0))
                || words().flatten().any(|it| it.is(group, GroupState::Live))
        };
        !gaps.is_empty() && gaps.iter().all(is_lost) && !planted!("loss-needs-a-leader")
    }
}

/// Gives the failure of each of these parcels.
pub(super) async fn explain<R: Remote>(
    remote: &R,
    holes: &[Hole],
) -> Result<Vec<Failure>, R::Error> {
    let traces = Traces::read(remote, holes).await?;
    let roots = || holes.iter().map(|it| &it.root);
    let own_words =
        |root: &FoundPart| root.words().map(|(address, _)| Span { address, ..root.share_word() });
    let spans = (
        Vec::from_iter(roots().map(FoundPart::share_word)),
        Vec::from_iter(roots().flat_map(own_words)),
    );
    let (mut shares, mut words) = (vec![[0; 8]; holes.len()], vec![[0; 8]; 2 * holes.len()]);
    // A root that is unchanged afterwards shows that its place still belonged to its group.
    let first = vec![(&spans.0[..], shares.as_flattened_mut())];
    remote.read_in_turn(first, (&spans.1, words.as_flattened_mut()), ServerSet::default()).await?;

    let (mut verdicts, mut failures) = (BTreeMap::new(), Vec::new());
    // Wardens that have left one question open are not asked again, since the call's other parcels wait meanwhile.
    let mut silence = None;
    for ((Hole { root, gaps }, share), words) in holes.iter().zip(shares).zip(words.chunks(2)) {
        let ShareWord { group, state, .. } = ShareWord::from_word(u64::from_le_bytes(share));
        // Such a root is about to go, and the next attempt needs no warden.
        if state != GroupState::Live || *words != root.words().map(|(_, it)| it.to_le_bytes()) {
            failures.push(Failure::MOVING);
            continue;
        } else if traces.prove_a_loss(group, gaps) {
            failures.push(ParcelError::Gone.into());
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
