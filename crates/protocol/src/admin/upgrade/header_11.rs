//! The header of format 11, which differs from today's only in its version and its checksum.

use crate::layout::{Header, checksum};

const VERSION_AT: usize = 8;

/// `None` unless this is a header of format 11, or today's, or what a torn WRITE leaves of the two.
pub(crate) fn decode_header(bytes: &[u8]) -> Option<Header> {
    let (fields, _) = bytes.split_last_chunk::<4>()?;
    let [old, new] = [11, 12].map(|version| {
        let mut whole = fields.to_vec();
        whole[VERSION_AT] = version;
        whole.extend(checksum([], &whole).to_le_bytes());
        whole
    });
    let is_mix = (0..bytes.len()).all(|at| [old[at], new[at]].contains(&bytes[at]));
    Header::decode(&new).ok().filter(|_| is_mix)
}
