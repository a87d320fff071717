//! A copy of the kernel's count of changes, for a machine with `kernel.shm_rmid_forced=1`.
//!
//! That setting ends a segment with its last process, and so every restart would find no count. It leaves
//! System V semaphores alone. Those cost a system call for each change, so other machines do without.

use std::io;
use std::sync::{Mutex, PoisonError};

use super::system_v::checked;

/// A semaphore holds a byte. The first eight are the file's name, and the others are the count.
type Values = [libc::c_ushort; 16];

pub(super) struct Semaphores {
    id: i32,
    name: u64,
    count: Mutex<u64>,
}

impl Semaphores {
    /// Finds the set that has this name, and is this user's alone. With `may_make`, a new set does too.
    pub(super) fn open(key: i32, name: u64, may_make: bool) -> io::Result<Self> {
        let flags = if may_make { libc::IPC_CREAT | 0o600 } else { 0 };
        let (mut values, user) = (Values::default(), rustix::process::geteuid().as_raw());
        // SAFETY: the status consists of integers, and the values are fetched only if they fit.
        let id = unsafe {
            let id = checked(libc::semget(key, values.len() as i32, flags))?;
            let mut status: libc::semid_ds = std::mem::zeroed();
            checked(libc::semctl(id, 0, libc::IPC_STAT, &raw mut status))?;
            let rights = status.sem_perm;
            if (rights.cuid, rights.uid, rights.mode & 0o077) != (user, user, 0)
                || status.sem_nsems as usize != values.len()
            {
                return Err(io::Error::other("its semaphores are somebody else's"));
            }
            checked(libc::semctl(id, 0, libc::GETALL, values.as_mut_ptr())).map(|_| id)?
        };
        let both = u128::from_le_bytes(values.map(|value| value as u8));
        if both as u64 != name && !(may_make && values == Values::default()) {
            return Err(io::Error::other("its semaphores are another file's"));
        }
        Ok(Self { id, name, count: Mutex::new((both >> 64) as u64) })
    }

    pub(super) fn get(&self) -> u64 {
        *self.count.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// This fails only if the set has been removed, and the next node then finds no count.
    pub(super) fn raise(&self, count: u64) {
        let mut stored = self.count.lock().unwrap_or_else(PoisonError::into_inner);
        if count > *stored {
            let both = u128::from(count) << 64 | u128::from(self.name);
            let values: Values = both.to_le_bytes().map(Into::into);
            // SAFETY: the set has as many semaphores as there are values.
            unsafe { libc::semctl(self.id, 0, libc::SETALL, values.as_ptr()) };
            *stored = count;
        }
    }
}
