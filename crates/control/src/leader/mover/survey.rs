//! Finding, from the heads of one server's parts, what must be copied and what is garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;

use keelring_verbs::WORK_LIST_VERBS_MAX;

use super::copier::has_copier;
use super::count::Parcels;
use super::indexes::{Indexes, Unread};
use super::jobs::{Job, Jobs, Kind};
use super::scrub::{Damage, Damaged};
use super::sight::{PARTS_AT_ONCE, Sight, spot_of};
use crate::leader::Leader;
use crate::leader::groups::PATIENCE;
use keelring_protocol::client::parcels::{heads, read_places};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{Copies, GroupId, Head, Name, ServerState, SlotState, Spot};
use keelring_protocol::map::groups::INDEXES;
use keelring_protocol::{Connection, Fault, planted};

#[derive(Default)]
pub(super) struct Findings {
    pub jobs: Jobs,
    /// The parts to which nothing will ever lead.
    pub garbage: Vec<Spot>,
    /// Whether the server has no other such part, and no earlier leader can leave one.
    pub has_all_garbage: bool,
    /// The groups that have a part which could not be judged, and those that have one whose head is damaged.
    pub unjudged: BTreeSet<GroupId>,
    pub unsettled: BTreeSet<GroupId>,
    /// The pairs that have a moved part whose index [hangs on another rack](Indexes::hanging).
    pub hanging: Parcels,
    /// The forwardings whose indexes know nothing of a moved part that is named.
    pub outdated: BTreeSet<usize>,
    /// Whether one of the parts that were looked at has two copies.
    pub has_a_pair: bool,
}

impl Findings {
    fn put_off(&mut self, group: GroupId) {
        self.has_all_garbage = false;
        self.unjudged.insert(group);
    }
}

impl Sum for Findings {
    fn sum<I: Iterator<Item = Findings>>(each: I) -> Findings {
        each.fold(Findings::default(), |mut all, one| {
            all.jobs.append(one.jobs);
            all.garbage.extend(one.garbage);
            all.unjudged.extend(one.unjudged);
            all.hanging.extend(one.hanging);
            all.unsettled.extend(one.unsettled);
            all.outdated.extend(one.outdated);
            all
        })
    }
}

/// Looks at all parts of a server that drains or is to be swept. Otherwise it looks at the pairs, or at nothing.
pub(super) async fn survey(
    leader: &Leader,
    (sight, indexes, damaged): (&Sight, &Indexes, &Damaged),
    hanging: &BTreeSet<Spot>,
    conn: &Connection,
    (has_pairs, sweeps): (bool, bool),
) -> Result<Findings, Fault> {
    let (server, forwardings) = (conn.server, sight.map.forwardings());
    let wants_all = sweeps || sight.map.server_state(server) == ServerState::Draining;
    // A copier asks its majority after it has taken its seat, so no earlier leader's can come later.
    let has_all_garbage =
        sweeps && (planted!("sweep-passes-a-copier") || !has_copier(conn).await?);
    let mut found = Findings { has_all_garbage, ..Findings::default() };
    // The strays of a group that has ended are freed with its share, and nobody may pass over them until then.
    let mut ended = BTreeSet::new();
    if has_all_garbage && !planted!("sweep-passes-an-ended-group") {
        ended = leader.read_groups(|it| it.ended_on(server).map(|(id, _)| id).collect());
    }
    let places = leader.read_groups(|groups| {
        let all = wants_all.then(|| groups.living()).into_iter().flatten();
        let paired = (has_pairs && !wants_all).then(|| groups.with_copies()).into_iter().flatten();
        let wanted = all.chain(paired.filter(|(_, it)| it.exposure.has(server, Copies::Two)));
        BTreeMap::from_iter(wanted.filter_map(|(id, it)| {
            Some((*it.shares.get(&server)?, (id, it.label.name == INDEXES)))
        }))
    });
    let are_emptied = || {
        let is_left = |id| leader.post(server).is_none_or(|it| !it.emptied.borrow().contains(&id));
        leader.read_groups(|it| {
            !it.ended_on(server).any(|(id, _)| ended.contains(&id) && is_left(id))
        })
    };
    if !ended.is_empty() {
        leader.wait(PATIENCE, are_emptied).await;
        found.has_all_garbage = are_emptied();
    }
    if places.is_empty() {
        return Ok(found);
    }
    let mut table = conn.read_table(steps::ORPHANS).await?;
    // A place may have passed to another group meanwhile.
    let places =
        BTreeMap::from_iter(places.into_iter().filter(|&(place, (id, _))| {
            leader.read_groups(|it| it.holder(server, place)) == Some(id)
        }));
    table.retain(|at| !at.word.is_filling() && places.contains_key(&at.word.stamp.group()));
    let mut unknown = Vec::new();
    for slots in table.chunks(WORK_LIST_VERBS_MAX) {
        for (&at, head) in slots.iter().zip(heads(conn, slots).await?) {
            let ((group, is_index), source) = (places[&at.word.stamp.group()], spot_of(conn, at));
            if is_index {
                let is_used = forwardings
                    .values()
                    .flat_map(|it| &it.index)
                    .any(|it| (it.nonce, it.root.link.server) == (head.nonce, source.link.server));
                found.garbage.extend((!is_used).then_some(source));
                continue;
            }
            found.has_a_pair |= head.pair.is_some();
            if head.pair.is_some() && hanging.contains(&source) {
                found.hanging.insert((group, head.nonce));
            }
            // A damaged head names no twin, and may be the last copy.
            if head.nonce == 0 && !planted!("damaged-copy-is-whole") {
                found.unsettled.insert(group);
            }
            let name = head.name(source);
            let Ok(place) = indexes.find(sight, name) else {
                found.put_off(group);
                continue;
            };
            let is_unnamed = place.is_some_and(|it| indexes.unnamed.contains(&it));
            match place.map_or(head.birth.is_none(), |it| it == source) {
                _ if is_unnamed => found.put_off(group),
                false if head.birth.is_some() && !indexes.is_stray(name, source) => {
                    unknown.push(at)
                }
                false => found.garbage.push(source),
                true if at.word.state != SlotState::Full || head.is_unpaired() => {}
                true => match job_for((sight, indexes, damaged), group, source, head) {
                    Ok(job) => found.jobs.add(job),
                    Err(Unread) => found.put_off(group),
                },
            }
        }
    }
    // That no index has a moved part proves nothing. It is garbage only if it says so itself.
    for slots in unknown.chunks(PARTS_AT_ONCE) {
        for (&at, part) in slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?) {
            match part
                .filter(|it| it.is_named && !planted!("unknown-moved-part-is-freed"))
                .and_then(|it| it.birth)
            {
                Some(birth) => {
                    found.outdated.insert(birth.server());
                    found.put_off(places[&at.word.stamp.group()].0);
                }
                None => found.garbage.push(spot_of(conn, at)),
            }
        }
    }
    // A copy that a repair has discarded names no twin either.
    if has_pairs && !planted!("discarded-copy-is-whole") {
        leader.note_repairs(server, &read_places(conn).await?).await?;
    }
    Ok(found)
}

/// A part first replaces a twin that is lost, silent or has a damaged body. Then it leaves a server that drains or that shares
/// a rack with its twin, or leaves a damaged page. Only one of a pair moves at a time, so that the other says where it must not go.
fn job_for(
    (sight, indexes, damaged): (&Sight, &Indexes, &Damaged),
    group: GroupId,
    source: Spot,
    head: Head,
) -> Result<Option<(Kind, Job)>, Unread> {
    let (map, from, name) = (&sight.map, usize::from(source.link.server), head.name(source));
    let drains = |server| map.server_state(server) == ServerState::Draining;
    let is_doubted = |name: Name, copies| {
        let forwarding =
            map.forwardings().get(&name.forwarding.into()).filter(|_| name.piece == Name::ROOT);
        forwarding.is_some_and(|it| it.doubted.contains(&(group, copies)))
            && matches!(indexes.find(sight, name), Ok(None))
    };
    if is_doubted(name, head.pair.map_or(Copies::One, |_| Copies::Two))
        && !planted!("doubted-root-is-copied")
    {
        return Ok(None);
    }
    let own = Kind {
        replaces_source: true,
        group,
        copies: Copies::One,
        from,
        replaced: from,
        kept: None,
        to: None,
    };
    let job = Job { source, name, len: head.len };
    let Some((pair, twin)) = head.pair.zip(head.twin()) else {
        return Ok(drains(from).then_some((own, job)));
    };
    let moved_part = indexes.find(sight, twin)?;
    let other = moved_part.unwrap_or(pair.twin).server();
    let is_lost = moved_part.map_or(sight.is_lost(pair.twin), |it| sight.lacks(it));
    let own = Kind { copies: Copies::Two, kept: (!is_lost).then_some(other), ..own };
    let lacks_twin = is_lost
        || sight.silent.contains(&other)
        || is_doubted(twin, Copies::Two)
        || damaged.get(&twin) == Some(&Damage::Body);
    let urgency = |server, name| (drains(server), damaged.contains_key(&name), name);
    let goes_first =
        urgency(from, name) > urgency(other, twin) || planted!("both-twins-move-at-once");
    Ok(match lacks_twin {
        true if drains(from) && planted!("last-copy-is-drained") => Some((own, job)),
        true => Some((
            Kind { replaces_source: false, replaced: other, kept: Some(from), ..own },
            Job { name: twin, ..job },
        )),
        false => (goes_first
            && (drains(from) || !map.are_apart(from, other) || damaged.contains_key(&name)))
        .then_some((own, job)),
    })
}
