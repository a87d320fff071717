//! What System V segments and semaphores have in common.

use std::io;

/// Whether a segment ends with the last process that has attached it.
pub(super) fn are_segments_removed() -> bool {
    std::fs::read("/proc/sys/kernel/shm_rmid_forced").is_ok_and(|it| it.starts_with(b"1"))
}

/// A system call's outcome, or its error.
pub(super) fn checked(outcome: i32) -> io::Result<i32> {
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(outcome) }
}
