//! A transfer's share on one server, and how a caller's ranges are divided into such shares.

use std::time::Duration;

use keelring_protocol::Instant;
use keelring_verbs::channel::{Class, Direction, Extent, LIST_BYTES_MAX};

use crate::shared::Shared;
use crate::{Busy, Error, Invalid, LeaseId, PAGE_SIZE, Page, Result, ServerSet, clock};

/// A transfer of up to this many bytes uses the small channels.
const SMALL_BYTES_MAX: usize = 8 * PAGE_SIZE;

/// The bytes that one transfer moves to or from one server.
pub(super) struct Job {
    /// The job runs only while the client holds this lease. The pages need not be the client's own.
    pub lease: LeaseId,
    pub direction: Direction,
    /// The extents to move. Their addresses count from the start of page zero.
    pub extents: Vec<Extent>,
    /// The extent, if any, that runs only after all those before it. It begins a list.
    pub fence: Option<usize>,
    pub deadline: Instant,
}

/// A whole transfer: a job for each server that it touches.
pub(crate) struct Plan {
    pub(super) direction: Direction,
    pub(super) jobs: Vec<Job>,
    pub(super) began: Instant,
    deadline: Instant,
    /// How many bytes the job moves.
    pub(super) len: usize,
}

impl Plan {
    /// A transfer that begins now, and moves nothing so far.
    pub fn new(direction: Direction, deadline: Duration) -> Plan {
        let began = clock::now();
        Plan { direction, jobs: Vec::new(), began, deadline: began + deadline, len: 0 }
    }

    /// Adds `len` bytes at `offset` of a page, and the local memory for them.
    pub fn add(&mut self, page: &Page, offset: usize, local: *mut u8, len: usize) -> Result<()> {
        if offset.saturating_add(len) > PAGE_SIZE {
            return Err(Invalid::PageOverrun { offset, len }.into());
        }
        let address = u64::from(page.index()) * PAGE_SIZE as u64 + offset as u64;
        self.add_extent(page.lease(), Extent { address, local, len });
        Ok(())
    }

    /// Adds any bytes of a server's pages, held by this client or not. `lease` is the client's
    /// lease on that server, and the address counts from the start of page zero.
    pub fn add_extent(&mut self, lease: LeaseId, extent: Extent) {
        let known = self.jobs.iter().rposition(|job| job.lease == lease).unwrap_or_else(|| {
            let (direction, deadline) = (self.direction, self.deadline);
            self.jobs.push(Job { lease, direction, extents: Vec::new(), fence: None, deadline });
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
    }

    /// Makes the extents that are added from now on run after the earlier ones of their server. A
    /// plan has at most one such fence.
    pub fn fence(&mut self) {
        self.jobs.iter_mut().for_each(|job| job.fence = Some(job.extents.len()));
    }

    /// Fails unless the client holds the lease of every job.
    pub(super) fn check(&self, shared: &Shared) -> Result<()> {
        self.jobs.iter().try_for_each(|job| shared.check(job.lease))
    }

    pub(super) fn class(&self) -> Class {
        if self.len <= SMALL_BYTES_MAX { Class::Small } else { Class::Bulk }
    }
}

/// Whether two extents are neighbours on both sides, and can be one verb.
fn continues(last: &Extent, next: &Extent) -> bool {
    last.address.wrapping_add(last.len as u64) == next.address
        && last.local.wrapping_add(last.len) == next.local
        && last.len + next.len <= LIST_BYTES_MAX
}

/// Why a job failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// The server is silent or its channels break, or the lease is no longer held.
    Unreachable,
    TimedOut,
    NoSpace,
    /// A page's number is beyond the server's last page.
    NoSuchPage,
    /// This machine refused a channel or a thread, with this `errno`.
    Resources(i32),
}

impl Failure {
    pub fn resources(error: &std::io::Error) -> Failure {
        Failure::Resources(error.raw_os_error().unwrap_or(rustix::io::Errno::NOMEM.raw_os_error()))
    }

    pub fn into_error(self, server: usize) -> Error {
        match self {
            Failure::Unreachable => Busy::Unreachable(ServerSet::only(server)).into(),
            Failure::TimedOut => Busy::TimedOut.into(),
            Failure::NoSpace => Error::NoSpace { server },
            Failure::NoSuchPage => Invalid::ForeignPage.into(),
            Failure::Resources(errno) => Error::io(format!("transfer pages of server {server}"))(
                std::io::Error::from_raw_os_error(errno),
            ),
        }
    }
}
