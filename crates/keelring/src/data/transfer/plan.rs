//! Divides a caller's ranges into one job for each server.

use std::time::Duration;

use keelring_protocol::Instant;
use keelring_protocol::client::transfer::{Job, JobError, Piece};
use keelring_verbs::channel::{Class, Direction, Extent, LIST_BYTES_MAX};

use crate::os::clock;
use crate::shared::Shared;
use crate::{Invalid, LeaseId, PAGE_SIZE, Page, Result};

/// A transfer of up to this many bytes uses the small channels.
const SMALL_BYTES_MAX: usize = 8 * PAGE_SIZE;

/// A whole transfer: a job for each server that it touches.
pub(crate) struct TransferPlan {
    pub(super) direction: Direction,
    pub(super) jobs: Vec<Job>,
    pub(super) began: Instant,
    deadline: Instant,
    /// How many bytes the transfer moves.
    pub(super) len: usize,
    /// Whether it takes the bulk channels, however few those bytes are.
    pub is_bulk: bool,
}

impl TransferPlan {
    /// A transfer that begins now, and moves nothing so far.
    pub fn new(direction: Direction, deadline: Duration) -> TransferPlan {
        let began = clock::now();
        let deadline = began + deadline;
        TransferPlan { direction, jobs: Vec::new(), began, deadline, len: 0, is_bulk: false }
    }

    /// Adds `len` bytes at `offset` of a page, and the local memory for them.
    pub fn add(&mut self, page: &Page, offset: usize, local: *mut u8, len: usize) -> Result<()> {
        let piece = Piece::new(page.0, offset, local, len);
        match piece.ok_or(Invalid::PageOverrun { offset, len })? {
            piece if len == 0 => self.add_extent(page.lease(), piece.extent()),
            piece => self.add_piece(piece),
        }
        Ok(())
    }

    /// Adds bytes of a page that this client holds.
    pub fn add_piece(&mut self, piece: Piece) {
        self.extend(piece.page().lease(), piece.extent()).pieces.push(piece);
    }

    /// Adds bytes of a server that are in no page of this client's. `lease` is the client's
    /// lease on that server, and the address counts from the start of page zero.
    pub fn add_extent(&mut self, lease: LeaseId, extent: Extent) {
        self.extend(lease, extent);
    }

    /// Adds an extent to the job of a lease, and gives that job.
    fn extend(&mut self, lease: LeaseId, extent: Extent) -> &mut Job {
        let known = self.jobs.iter().rposition(|job| job.lease == lease).unwrap_or_else(|| {
            let (direction, deadline) = (self.direction, self.deadline);
            self.jobs.push(Job {
                lease,
                direction,
                extents: Vec::new(),
                pieces: Vec::new(),
                fence: None,
                deadline,
                is_patient: false,
                outlasts_restart: false,
                can_move: false,
                hedge_after: None,
            });
            self.jobs.len() - 1
        });
        assert!(extent.len <= LIST_BYTES_MAX, "an extent must fit in one list");
        self.len += extent.len;
        let Job { extents, fence, .. } = &mut self.jobs[known];
        let is_fenced = *fence == Some(extents.len());
        match extents.last_mut() {
            _ if extent.len == 0 => {}
            Some(last) if !is_fenced && continues(last, &extent) => last.len += extent.len,
            _ => extents.push(extent),
        }
        &mut self.jobs[known]
    }

    /// Makes the extents that are added from now on run after the earlier ones of their server. A
    /// plan has at most one such fence.
    pub fn fence(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.fence = Some(job.extents.len()));
    }

    /// Makes the jobs that were added so far wait for a silent server until their deadline.
    pub fn wait_out_silence(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.is_patient = true);
    }

    /// Makes a transfer of the user's pages wait for a node's restart, and for any silence if the user has asked.
    pub(super) fn wait_as_chosen(mut self, shared: &Shared) -> TransferPlan {
        for job in &mut self.jobs {
            job.outlasts_restart = true;
            job.is_patient |= shared.io.is_patient;
        }
        self
    }

    /// Makes the transfer fail when a channel is stuck, because other servers can take the bytes.
    pub fn give_up_when_stuck(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.can_move = true);
    }

    /// Makes each job fail once it has stalled for as long as `patience` says for its server and the plan's length.
    pub fn hedge(&mut self, patience: impl Fn(usize, usize) -> Option<Duration>) {
        self.jobs
            .iter_mut()
            .for_each(|job| job.hedge_after = patience(job.lease.server(), self.len));
    }

    /// Fails unless the client holds the lease of every job.
    pub(super) fn check(&self, shared: &Shared) -> Result<()> {
        self.jobs.iter().try_for_each(|job| shared.check(job.lease))
    }

    /// Fails as [`check`](Self::check) does, but leaves the notice of a lost lease.
    pub(super) fn check_quietly(&self, shared: &Shared) -> Result<(), (usize, JobError)> {
        let lost = self.jobs.iter().find(|job| !shared.holds(job.lease));
        lost.map_or(Ok(()), |job| Err((job.lease.server(), JobError::Unreachable)))
    }

    /// The channels for a plan that has passed its check. A write's likely padding counts too.
    pub(super) fn class(&self, shared: &Shared) -> Class {
        let writes = self.jobs.iter().filter(|job| job.direction == Direction::Write);
        let pads = |piece: &&Piece| piece.leaves_gap(shared.cache.cells(piece.page().server()));
        let mut padded = writes.flat_map(|job| &job.pieces).filter(pads);
        let is_small =
            self.len <= SMALL_BYTES_MAX && padded.nth(SMALL_BYTES_MAX / PAGE_SIZE).is_none();
        if is_small && !self.is_bulk { Class::Small } else { Class::Bulk }
    }
}

/// Whether two extents are neighbours on both sides, and can be one verb.
fn continues(last: &Extent, next: &Extent) -> bool {
    last.address.wrapping_add(last.len as u64) == next.address
        && last.local.wrapping_add(last.len) == next.local
        && last.len + next.len <= LIST_BYTES_MAX
}
