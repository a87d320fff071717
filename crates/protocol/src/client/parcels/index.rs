//! Looking names up in the index of a forwarding.
//!
//! An index is a regular tree on one server, so a reader fetches only the parts above the buckets that it
//! needs. The checksums of a part and of a bucket cover their places, so no slot's word is read.

use std::collections::{BTreeMap, BTreeSet};

use super::Failure;
use super::remote::{Remote, Span, layout_of, read_pointers};
use crate::ServerSet;
use crate::client::transfer::Delay;
use crate::layout::{Forwarding, Index, IndexCopy, Link, Name, PAGE_SIZE, Part, Strays};

const BUCKETS_IN_A_PAGE: usize = PAGE_SIZE / Forwarding::BUCKET_LEN;

/// Gives at least those entries that have the names, from any of these copies of one index.
pub(super) async fn look_up<R: Remote>(
    remote: &R,
    (number, copies): (u16, &[IndexCopy]),
    names: &[Name],
    silent: ServerSet,
) -> Result<Result<(Index, Strays), Failure>, R::Error> {
    let delay = |copy: &IndexCopy| match copy.root.server() {
        server if silent.contains(server) => Delay::Silent,
        server => remote.delay(server),
    };
    let (mut copies, mut failure) = (copies.to_vec(), Failure::MOVING);
    copies.sort_by_cached_key(delay);
    for (at, &copy) in copies.iter().enumerate() {
        let (server, next) = (copy.root.server(), copies.get(at + 1));
        if silent.contains(server) {
            failure = Failure::unreachable(server);
            continue;
        }
        remote.prepare(server);
        next.filter(|_| !delay(&copy).is_prompt()).inspect(|it| remote.prepare(it.root.server()));
        let hurried = next.filter(|next| delay(next).may_relieve(delay(&copy))).map(|_| server);
        let reading = (number, hurried.into_iter().collect());
        // The wardens free an index only when the map has another, which we are about to see.
        if let Some(index) = read_buckets(remote, copy, reading, names).await? {
            return Ok(Ok(index));
        }
    }
    Ok(Err(failure))
}

/// `None` if that copy of the index is gone or damaged.
async fn read_buckets<R: Remote>(
    remote: &R,
    IndexCopy { root, nonce }: IndexCopy,
    (forwarding, hurried): (u16, ServerSet),
    names: &[Name],
) -> Result<Option<(Index, Strays)>, R::Error> {
    let server = root.server();
    let Some(layout) = layout_of(remote, server).await? else { return Ok(None) };
    let read = async |addresses: Vec<u64>, len| {
        let spans = Vec::from_iter(addresses.iter().map(|&address| Span { server, address, len }));
        let mut bytes = vec![0; len * spans.len()];
        let outcome =
            remote.read_in_turn(vec![(&spans, &mut bytes)], (&[], &mut []), hurried).await;
        outcome.map(|()| bytes)
    };
    let read_level = async |level: BTreeMap<usize, Link>| {
        if !level.values().all(|link| layout.has_part_slot(link.slot)) {
            return Ok::<_, R::Error>(None);
        }
        let pointers =
            read_pointers(remote, level.values().map(|&it| (it, &layout)), hurried).await?;
        let bodies =
            level.values().zip(pointers).map(|(it, pointer)| layout.part_at(it.slot, pointer));
        let bodies = read(bodies.collect(), Part::LEN).await?;
        let parts = level.iter().zip(bodies.chunks(Part::LEN)).map(|((&place, link), body)| {
            Some((place, layout.decode_part(link.slot, link.sealed().stamp, body)?))
        });
        Ok(parts.collect::<Option<BTreeMap<usize, Part>>>())
    };
    let Some(mut parts) = read_level([(0, root.link)].into()).await? else { return Ok(None) };
    let count = (parts[&0].len / Forwarding::BUCKET_LEN as u64) as u32;
    let buckets = BTreeSet::from_iter(names.iter().map(|&name| Forwarding::bucket_of(name, count)));
    // `reach` is how many buckets lie below one part of the level.
    let mut reach = Part::PAGES_MAX * BUCKETS_IN_A_PAGE;
    while reach < count as usize {
        reach *= Part::LINKS_MAX;
    }
    while reach > Part::PAGES_MAX * BUCKETS_IN_A_PAGE {
        reach /= Part::LINKS_MAX;
        let below = buckets.iter().map(|bucket| bucket / reach).map(|place| {
            Some((place, *parts[&(place / Part::LINKS_MAX)].links.get(place % Part::LINKS_MAX)?))
        });
        let Some(below) = below.collect() else { return Ok(None) };
        let Some(below) = read_level(below).await? else { return Ok(None) };
        parts = below;
    }
    let addresses = buckets.iter().map(|bucket| {
        let page = parts[&(bucket / reach)].pages.get(bucket % reach / BUCKETS_IN_A_PAGE)?;
        Some(layout.page(*page) + (bucket % BUCKETS_IN_A_PAGE * Forwarding::BUCKET_LEN) as u64)
    });
    let Some(addresses) = addresses.collect() else { return Ok(None) };
    let bytes = read(addresses, Forwarding::BUCKET_LEN).await?;
    let each = buckets.iter().zip(bytes.chunks(Forwarding::BUCKET_LEN));
    let entries = each.map(|(&number, bytes)| Forwarding::decode(forwarding, nonce, number, bytes));
    Ok(entries.collect::<Option<Vec<_>>>().map(|all| Forwarding::sort(all.into_iter().flatten())))
}
