//! The four verbs.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use keelring_verbs::tcp::wire::Request;
use keelring_verbs::{Op, Verb};

use crate::{NoSpace, RangeUse, Region};

/// When a request's READs look at the memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reads {
    InTurn,
    /// After everything up to the next fence. A real device does this when a READ's reply is lost:
    /// it keeps no copy, and reads again.
    Late,
}

impl Reads {
    /// Late far more often than on a real link, so that a missing fence shows in every test.
    pub(crate) fn of_request(number: u64) -> Self {
        if number.is_multiple_of(7) { Self::Late } else { Self::InTurn }
    }
}

/// Gets memory for all that a request may change, so that it runs either whole or not at all.
pub(crate) fn allocate(request: &Request<'_>, region: &Region) -> Result<(), NoSpace> {
    request.verbs().try_for_each(|Verb { address, op, .. }| {
        let len = if let Op::Write { len } = op { len as usize } else { op.reply_len() };
        region.prefetch((address..address + len as u64).step_by(4096));
        match op {
            Op::Read { .. } => Ok(()),
            _ => region.allocate(address, len, RangeUse::Metadata),
        }
    })
}

/// Runs a request's verbs, and appends what they fetch to `replies`.
pub(crate) fn execute(request: &Request<'_>, reads: Reads, region: &Region, replies: &mut Vec<u8>) {
    if request.atomics > 0 || !request.payload.is_empty() {
        region.note_change();
    } else {
        region.expect_current();
    }
    let mut payload = request.payload;
    let mut late = Vec::new();
    for Verb { address, op, fenced } in request.verbs() {
        if fenced {
            catch_up(&mut late, region, replies);
        }
        match op {
            Op::Read { len } => {
                let into = replies.len()..replies.len() + len as usize;
                replies.resize(into.end, 0);
                match reads {
                    Reads::InTurn => region.read(address, &mut replies[into]),
                    Reads::Late => late.push((address, into)),
                }
            }
            Op::Write { len } => {
                let bytes;
                (bytes, payload) = payload.split_at(len as usize);
                region.write(address, bytes);
            }
            Op::Cas { expect, swap } => {
                let (Ok(old) | Err(old)) =
                    region.word(address).compare_exchange(expect, swap, SeqCst, SeqCst);
                replies.extend(old.to_le_bytes());
            }
            Op::Faa { add } => {
                replies.extend(region.word(address).fetch_add(add, SeqCst).to_le_bytes());
            }
        }
    }
    catch_up(&mut late, region, replies);
    // The snapshot may have been taken in the middle of this request.
    region.restores.expect_none();
}

fn catch_up(late: &mut Vec<(u64, Range<usize>)>, region: &Region, replies: &mut [u8]) {
    for (address, into) in late.drain(..) {
        region.read(address, &mut replies[into]);
    }
}
