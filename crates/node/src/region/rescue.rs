//! Saves a region whose file was deleted under its node.
//!
//! The memory lasts for as long as the node has it open, but Linux gives such a file no name again. So the
//! node puts an empty, locked file in its place, which keeps another node from starting blank there. When
//! the node stops, it moves the memory into that file.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use keelring_verbs::{NodeReport, planted};
use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use super::huge_pages::{HUGE_PAGE_LEN, hugetlb_page_len, write_at};
use super::identity::{self, IdentityFile, Label};
use super::{Region, logout};
use crate::Error;

/// How often a node looks whether its files still have their names.
const PERIOD: Duration = Duration::from_secs(1);

/// The place of a region that must outlive its node.
pub(super) struct Rescue {
    path: PathBuf,
    /// A logout removes directories too. Whoever else removes the directory wants the region gone.
    remakes_directory: bool,
    successor: Mutex<Option<File>>,
}

impl Rescue {
    /// Refuses to make a region where a logout would delete it.
    pub(super) fn check_place(path: &Path) -> Result<(), Error> {
        let is_exposed = || logout::empties(&path.with_file_name("."));
        match !path.exists() && !logout::is_temporary(path) && is_exposed() {
            true => Err(Error::DeletedAtLogout(path.into())),
            false => Ok(()),
        }
    }

    pub(super) fn of(real_path: &Path) -> Option<Self> {
        let directory = real_path.parent().filter(|_| !logout::is_temporary(real_path))?;
        let remakes_directory = logout::empties(directory);
        Some(Self { path: real_path.into(), remakes_directory, successor: Mutex::default() })
    }

    fn hold_place(&self) -> io::Result<()> {
        let mut successor = self.successor.lock().unwrap_or_else(PoisonError::into_inner);
        *successor = Some(self.claim(successor.take())?);
        Ok(())
    }

    /// Locks an empty file at the region's path.
    fn claim(&self, earlier: Option<File>) -> io::Result<File> {
        if let Some(file) = earlier.filter(|file| !is_deleted(file)) {
            return Ok(file);
        }
        if let Some(directory) = self.path.parent().filter(|_| self.remakes_directory) {
            DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        }
        let is_taken = || io::Error::other("another file has taken its place");
        if self.path.exists() {
            return Err(is_taken());
        }
        match identity::open_labelled(&self.path).map_err(io::Error::other)? {
            (file, Label::Missing) => Ok(file),
            (_, Label::Present) => Err(is_taken()),
        }
    }
}

impl Region {
    /// Whether the region should outlive its node, and would not outlive a crash.
    pub(crate) fn is_deleted(&self) -> bool {
        self.rescue.is_some() && is_deleted(self.space.file())
    }

    /// Whether it would not outlive an orderly stop either, since its place cannot be held.
    pub(crate) fn is_stranded(&self) -> bool {
        self.is_deleted()
            && self.rescue.as_ref().is_some_and(|it| it.hold_place().is_err())
            && !planted!("doctor-stops-a-stranded-node")
    }

    /// Whether a stop must wait, since it would lose a region that has been put to use.
    pub(crate) fn holds_up_a_stop(&self) -> bool {
        self.is_stranded() && !self.begins_with_zeros()
    }

    /// Holds the region's place, and puts back an identity file that was deleted alone.
    pub(crate) async fn watch_files(&self) {
        let Some(rescue) = &self.rescue else { return };
        let mut told = String::new();
        loop {
            tokio::time::sleep(PERIOD).await;
            if !self.is_deleted() {
                _ = self.mend_identity_file(rescue);
                continue;
            }
            let advice = match rescue.hold_place() {
                Ok(()) => "stop the node with SIGTERM to write it back".into(),
                Err(why) => format!(
                    "a stop would lose its pages ({why}), so {}",
                    NodeReport::STRANDED_ADVICE
                ),
            };
            if advice != told {
                log::error!("{} was deleted; {advice}", rescue.path.display());
                told = advice;
            }
        }
    }

    fn mend_identity_file(&self, rescue: &Rescue) -> io::Result<()> {
        let inode = |meta: std::fs::Metadata| (meta.dev(), meta.ino());
        let is_missing = !rescue.path.with_added_extension("witness").try_exists()?;
        if is_missing && inode(rescue.path.metadata()?) == inode(self.space.file().metadata()?) {
            self.expect_current();
            self.vouch_for(self.space.file(), &rescue.path)?;
        }
        Ok(())
    }

    /// A crash in here leaves a file that the next start refuses. It has no label until it is whole.
    fn write_back(&self, rescue: &Rescue) -> io::Result<()> {
        self.expect_current();
        let earlier = rescue.successor.lock().unwrap_or_else(PoisonError::into_inner).take();
        let successor = rescue.claim(earlier)?;
        // On a full file system, the new identity file needs the room of these two.
        self.space.drop_ballast();
        self.identity_file.release();
        write_at(self.space.file(), &[0; identity::MAGIC.len()], 0)?;
        successor.set_len(self.space.file().metadata()?.len())?;
        move_contents(self.space.file(), |piece, at| write_at(&successor, piece, at))?;
        write_at(&successor, &identity::MAGIC, 0)?;
        // If the old identity file still has its name, we hold its lock.
        _ = std::fs::remove_file(rescue.path.with_added_extension("witness"));
        self.vouch_for(&successor, &rescue.path)?;
        _ = self.run.end(identity::words(&MmapRaw::map_raw(&successor)?));
        Ok(())
    }

    fn vouch_for(&self, file: &File, path: &Path) -> io::Result<()> {
        let identity_file = IdentityFile::open(path, file).map_err(io::Error::other)?;
        identity_file.record_generation(self.restores.generation());
        identity_file.attest(file, identity::words(&MmapRaw::map_raw(file)?))
    }
}

/// Nothing can change the memory any more, since workers and registrations keep the region alive.
impl Drop for Region {
    fn drop(&mut self) {
        if !is_deleted(self.space.file()) {
            let label = identity::words(&self.map);
            // A copy from before the stop lacks its mark, and so must be stale wherever it turns up.
            if !self.identity_file.is_ahead_of(label) {
                _ = self.run.end(label);
                self.identity_file.note_change(label);
            }
        }
        let Some(rescue) = &self.rescue else { return };
        if !self.is_deleted() {
            _ = self.mend_identity_file(rescue);
        } else if let Err(why) = self.write_back(rescue) {
            log::error!(
                "{} was deleted, and writing it back has failed: {why}",
                rescue.path.display()
            );
        }
    }
}

fn is_deleted(file: &File) -> bool {
    file.metadata().is_ok_and(|meta| meta.nlink() == 0)
}

/// Frees each piece before it writes that piece, so a full file system does too. Holes stay holes.
/// Another program may take the freed room. We then wait, since giving up would lose the whole region.
fn move_contents(
    from: &File,
    mut write: impl FnMut(&[u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    let huge_page_len = hugetlb_page_len(from);
    let piece_len = huge_page_len.unwrap_or(HUGE_PAGE_LEN);
    let (mut buffer, mut end) = (vec![0; piece_len as usize], 0);
    loop {
        let start = match seek(from, SeekFrom::Data(end)) {
            // A hugetlbfs has reserved a page for each hole, and the new file will need those.
            Err(Errno::NXIO) => return huge_page_len.map_or(Ok(()), |_| from.set_len(0)),
            start => start?,
        };
        end = seek(from, SeekFrom::Hole(start))?;
        for at in (start..end).step_by(buffer.len()) {
            let len = piece_len.min(end - at);
            from.read_exact_at(&mut buffer[..len as usize], at)?;
            // It reports no holes either.
            if huge_page_len.is_some() && buffer.iter().all(|&byte| byte == 0) {
                continue;
            }
            _ = fallocate(from, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, at, len);
            while let Err(error) = write(&buffer[..len as usize], at) {
                if !matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::NOSPC | Errno::DQUOT | Errno::NOMEM)
                ) {
                    return Err(error);
                }
                log::error!(
                    "cannot write the region back: {error}; make room, and do not kill the node"
                );
                std::thread::sleep(PERIOD);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_whose_room_was_taken_is_written_once_there_is_room() {
        let (from, mut written) = (tempfile::tempfile().unwrap(), Vec::new());
        from.write_all_at(b"precious", 0).unwrap();
        let mut refusal = Some(Errno::NOSPC);
        let outcome = move_contents(&from, |piece, _| {
            refusal.take().map_or(Ok(()), Err)?;
            written.extend_from_slice(piece);
            Ok(())
        });
        outcome.unwrap();
        assert_eq!(written, b"precious");
    }
}
