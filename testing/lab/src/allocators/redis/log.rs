//! What a client holds, as a list of blobs.
//!
//! Blobs come back split and mixed, so a list of the blobs that a client took soon says nothing. A
//! client therefore also logs the blobs that it gives. A page is taken and given by turns, so the
//! client holds exactly the ids that its log has an odd number of times.

/// Packs ids into blobs of at most `batch`.
pub(super) fn pack(ids: &[u32], batch: usize) -> Vec<Vec<u8>> {
    ids.chunks(batch).map(|ids| ids.iter().flat_map(|id| id.to_le_bytes()).collect()).collect()
}

pub(super) fn unpack(blob: &[u8]) -> impl Iterator<Item = u32> {
    blob.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes))
}

/// Reduces a log's ids to those that are held.
pub(super) fn compact(ids: &mut Vec<u32>) {
    radsort::sort(ids);
    let mut held = 0;
    for at in 0..ids.len() {
        if held > 0 && ids[held - 1] == ids[at] {
            held -= 1;
        } else {
            ids[held] = ids[at];
            held += 1;
        }
    }
    ids.truncate(held);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_held_if_it_was_taken_once_more_than_given() {
        let (taken, given, taken_again) = ([9, 4, 7, 1], [1, 9, 4], [4, 2]);
        let blobs = pack(&[&taken[..], &given, &taken_again].concat(), 4);
        let mut ids = blobs.iter().flat_map(|blob| unpack(blob)).collect();
        compact(&mut ids);
        assert_eq!(ids, [2, 4, 7]);
    }
}
