//! The part of a transfer that concerns one server.

use keelring_verbs::channel::{Direction, Extent};

use super::path::DataPath;
use super::piece::Piece;
use crate::{Instant, LeaseId};

/// The bytes that one transfer moves to or from one server.
#[derive(Debug)]
pub struct Job {
    /// The job runs only while the client holds this lease. The pages need not be the client's own.
    pub lease: LeaseId,
    /// Which way the bytes move.
    pub direction: Direction,
    /// The extents to move. Their addresses count from the start of page zero.
    pub extents: Vec<Extent>,
    /// The same bytes page by page, as far as they are in pages that the client holds under `lease`.
    pub pieces: Vec<Piece>,
    /// The extent, if any, that runs only after all those before it. It begins a list.
    pub fence: Option<usize>,
    /// When the job fails, if it has not ended.
    pub deadline: Instant,
    /// Whether the job waits for a silent server until its deadline.
    pub is_patient: bool,
    /// Whether the job waits for a silent server whose node has just said goodbye.
    pub outlasts_restart: bool,
    /// Whether the bytes can go to another server instead. The job then fails when its channel is
    /// stuck, although its server answers. Other jobs get a new channel.
    pub can_move: bool,
    /// For how long the job may make no progress, if another server has the same bytes.
    pub hedge_after: Option<std::time::Duration>,
}

impl Job {
    /// Whether the job has nothing to do.
    pub fn is_empty(&self) -> bool {
        self.extents.is_empty() && self.pieces.is_empty()
    }

    /// Whether the job must fail, because its server is silent and it does not wait for that.
    pub fn is_turned_away(&self, path: &DataPath, now: impl FnOnce() -> Instant) -> bool {
        let is_patient = self.is_patient && !crate::planted!("patience-is-ignored");
        path.is_silent() && !(is_patient || self.outlasts_restart && path.is_expected_back(now()))
    }

    /// Cuts an extent in two, after `len` bytes.
    pub(super) fn split(&mut self, index: usize, len: usize) {
        let whole = self.extents[index];
        self.extents[index].len = len;
        let (address, local) =
            (whole.address.wrapping_add(len as u64), whole.local.wrapping_add(len));
        self.extents.insert(index + 1, Extent { address, local, len: whole.len - len });
        self.fence = self.fence.map(|fence| fence + usize::from(fence > index));
    }
}

/// Why a job failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobError {
    /// The server is silent or its channels break, or the lease is no longer held.
    Unreachable,
    /// The deadline has passed or is too near, although the server answers.
    TimedOut,
    /// The node has no memory to put behind a page that was written.
    NoSpace,
    /// A page's number is beyond the server's last page.
    NoSuchPage,
    /// This machine refused a channel or a thread, with this `errno` if there was one.
    Resources(Option<i32>),
}
