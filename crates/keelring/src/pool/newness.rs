//! Tells the file of a pool that is yet to be founded from a copy, which may be outdated.
//!
//! Both have the same bytes, and may meet the same blank servers. So a note lies beside the first file until the
//! founding. The note names its own inode and time of birth, which makes a copy of it worthless.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use keelring_protocol::planted;

use super::Pool;

fn note_beside(file: &Path) -> PathBuf {
    file.canonicalize().unwrap_or_else(|_| file.into()).with_added_extension("unformatted")
}

impl Pool {
    fn note_text(&self, note: &Metadata) -> String {
        let born = note.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let (id, inode, born) = (self.id, note.ino(), born.unwrap_or_default().as_nanos());
        format!("{id:016x} {inode} {born}\nThe pool's first format removes this note.\n")
    }

    pub(super) fn note_as_new(&self, file: &Path) -> io::Result<()> {
        let mut note = tempfile::NamedTempFile::new_in(file.parent().unwrap_or(file))?;
        note.write_all(self.note_text(&note.as_file().metadata()?).as_bytes())?;
        note.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        note.as_file().sync_all()?;
        Ok(note.persist(note_beside(file)).map(drop)?)
    }

    pub(super) fn is_noted_as_new(&self, file: &Path) -> bool {
        let note = note_beside(file);
        let Some(meta) = note.symlink_metadata().ok().filter(Metadata::is_file) else {
            return false;
        };
        let text = self.note_text(&meta);
        meta.len() == text.len() as u64 && fs::read_to_string(note).is_ok_and(|it| it == text)
            || planted!("copied-note-founds-a-pool")
    }

    /// Removes the note beside the file that this pool was read from, if we may.
    pub(crate) fn note_founding(&self) {
        if let Some(file) = self.origin.0.as_ref().filter(|it| self.is_noted_as_new(&it.path)) {
            let note = note_beside(&file.path);
            _ = fs::remove_file(&note);
            _ = note.parent().map(|folder| fs::File::open(folder)?.sync_all());
        }
    }
}
