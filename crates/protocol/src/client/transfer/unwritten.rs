//! Why the unwritten bytes of a page read as zeros, although nobody clears a page between holders.
//!
//! A held page's [cell](PageCell) has its *written length*, which is zero at the grab. Below that length,
//! the server has only this holder's bytes and zeros. Beyond it, the server may have anything.
//!
//! 1. A read notes the written length before it is posted. It goes to the server like any other. When it
//!    has ended, well or badly, it clears whatever lies beyond that length in the caller's memory.
//! 2. A write that reaches beyond the written length first *claims* the cell. If the job's own bytes
//!    leave a gap there, it *pads* the page: it writes zeros to all the rest, around those bytes.
//! 3. A job that finds a cell claimed gives up all its claims, and waits without a channel, until its
//!    deadline at most. The next write pads that page, so a job waits for at most two that succeed there.
//! 4. Only a write that has succeeded in full raises the written length. A claim ends when its job's
//!    lists have completed or been revoked, so padding cannot land on top of a later write.
//! 5. Other clients cannot see the cells. So a seal first pads each page that is not written far enough.
//!
//! A write of whole pages, or one that begins where the last one ended, therefore sends nothing extra.

use std::ops::Range;

use keelring_verbs::channel::Direction;

use super::host::TransferHost;
use super::job::Job;
use super::piece::{Piece, extent};
use crate::client::cache::{Claim, PageCell};
use crate::layout::PAGE_SIZE;
use crate::planted;

/// What a job that has begun must do about unwritten bytes when it ends. Keep it until the channel has
/// let go of the job's lists. Dropping it ends its claims, as after a failure.
#[derive(Default)]
pub(super) struct Unwritten<'a> {
    /// A read's pieces, as far as they were unwritten.
    to_clear: Vec<Piece>,
    /// A write's claims, each with the written length that its success brings.
    claims: Vec<(PageCell<'a>, usize)>,
}

impl<'a> Unwritten<'a> {
    /// Readies a job to be posted, and adds its padding. `None` means that it must wait for another write.
    pub fn begin(host: &'a impl TransferHost, job: &mut Job) -> Option<Unwritten<'a>> {
        let (cells, mut this) = (host.cells(), Unwritten::default());
        if job.direction == Direction::Read {
            this.to_clear = std::mem::take(&mut job.pieces);
            this.to_clear.retain_mut(|piece| {
                let Range { start, end } = piece.bytes();
                let from = cells.written(piece.page).clamp(start, end);
                let local = piece.extent.local.wrapping_add(from - start);
                piece.extent = extent(piece.page, from..end, local);
                from < end && !planted!("fresh-page-shows-old-bytes")
            });
            return Some(this);
        }
        job.pieces.retain(|piece| cells.written(piece.page) < piece.bytes().end);
        // All jobs claim in one order, so two that want the same pages do not both lose.
        job.pieces.sort_unstable_by_key(|piece| (piece.page.position(), piece.extent.address));
        let (unpadded, zeros) = (job.extents.len(), host.zeros());
        this.claims.reserve(job.pieces.len());
        for pieces in job.pieces.chunk_by(|one, next| one.page == next.page) {
            let (page, cell) = (pieces[0].page, cells.of(pieces[0].page));
            let end = pieces.iter().fold(0, |end, piece| piece.bytes().end.max(end));
            match cell.claim(end) {
                Claim::Needless => {}
                Claim::Lost if planted!("write-ignores-a-claim") => {}
                Claim::Lost => {
                    job.extents.truncate(unpadded);
                    return None;
                }
                Claim::Won { written, is_contended } => {
                    let has_gap = gaps(pieces, written).any(|gap| gap.start < end);
                    let pads = has_gap && !planted!("gap-keeps-old-bytes")
                        || is_contended && !planted!("appends-wait-in-single-file");
                    let padding = gaps(pieces, written).take_while(|_| pads);
                    job.extents.extend(padding.map(|gap| extent(page, gap, zeros)));
                    this.claims.push((cell, if pads { PAGE_SIZE } else { end }));
                }
            }
        }
        Some(this)
    }

    /// Hears that some of the job's extents will never be posted.
    pub fn cut_short(&mut self) {
        if !planted!("cut-write-counts-as-written") {
            self.claims.iter_mut().for_each(|(_, written)| *written = 0);
        }
    }

    /// Ends the job. This comes before its owner hears of that.
    pub fn end(mut self, host: &impl TransferHost, has_succeeded: bool) {
        if has_succeeded || !planted!("failed-read-shows-old-bytes") {
            self.to_clear.iter().for_each(|piece| host.clear(piece.extent()));
        }
        if has_succeeded || planted!("failed-write-counts-as-written") {
            self.claims.drain(..).for_each(|(cell, written)| cell.release(written));
        }
    }
}

impl Drop for Unwritten<'_> {
    fn drop(&mut self) {
        if !planted!("failed-write-keeps-its-claims") {
            self.claims.iter().for_each(|(cell, _)| cell.release(0));
        }
    }
}

/// The bytes of a page, from `written` on, that none of its pieces has. The pieces are sorted by their starts.
fn gaps(pieces: &[Piece], mut written: usize) -> impl Iterator<Item = Range<usize>> {
    let pieces = if planted!("padding-covers-its-own-list") { &pieces[..1] } else { pieces };
    let covered = pieces.iter().map(Piece::bytes).chain(std::iter::once(PAGE_SIZE..PAGE_SIZE));
    covered.filter_map(move |bytes| {
        let gap = written..bytes.start;
        written = written.max(bytes.end);
        (!gap.is_empty()).then_some(gap)
    })
}
