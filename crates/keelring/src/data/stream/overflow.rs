//! The file in which a stream continues when the pool takes no more.

use std::fmt;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Weak};

use rustix::fs::{Access, access};

use crate::{Error, Result};

type Opened = (Box<dyn Write + Send>, Arc<File>);

/// Where a stream keeps the bytes that the pool cannot take. No file is made until there are some.
///
/// An append then succeeds beside a full or silent pool. A stream has none by default, since only its owner
/// knows of a disk with room. Give it one if slow is better than failed.
/// See `journal/540-streams-for-c-and-an-external-sort.md`.
pub struct Overflow {
    open: Box<dyn FnMut() -> io::Result<Opened> + Send>,
    opened: Option<Opened>,
    /// Whether the file may be cut. An engine's own writer keeps a position and accounts that would then be wrong.
    is_ours: bool,
    /// The offset of each chunk, for as long as the stream has that chunk, and where it ends.
    chunks: Vec<(Weak<u64>, u64)>,
}

impl Overflow {
    /// A file in this directory. The file has no name, so it goes with its stream or its process.
    ///
    /// # Errors
    ///
    /// [`Error::Io`]: this is not a directory in which the process may make files.
    pub fn directory(path: impl AsRef<Path>) -> Result<Overflow> {
        let path = path.as_ref();
        let check = || -> io::Result<_> {
            let absolute = std::path::absolute(path)?;
            access(absolute.join("."), Access::WRITE_OK | Access::EXEC_OK)?;
            Ok(absolute)
        };
        let path = check().map_err(Error::io(format!("overflow to the directory {path:?}")))?;
        let overflow = Overflow::file(move || {
            let file = tempfile::tempfile_in(&path)?;
            Ok((file.try_clone()?, file))
        });
        Ok(Overflow { is_ours: true, ..overflow })
    }

    /// A file that `open` makes, for an engine that keeps accounts of its disks. `open` gives a writer
    /// that appends to the file, and the same file opened for reading.
    pub fn file<W: Write + Send + 'static>(
        mut open: impl FnMut() -> io::Result<(W, File)> + Send + 'static,
    ) -> Overflow {
        let open = move || open().map(|(writer, file)| (Box::new(writer) as _, Arc::new(file)));
        Overflow { open: Box::new(open), opened: None, is_ours: false, chunks: Vec::new() }
    }

    /// Appends bytes, and says where they are. They stay until that offset is dropped.
    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<(Arc<File>, Arc<u64>)> {
        let (writer, file) = match &mut self.opened {
            Some(opened) => opened,
            none => none.insert((self.open)()?),
        };
        // A write that failed may have left any part of its bytes.
        writer.flush()?;
        let (offset, file) = (Arc::new(file.metadata()?.len()), file.clone());
        if self.is_ours {
            (&*file).seek(SeekFrom::Start(*offset))?;
        }
        writer.write_all(bytes).and_then(|()| writer.flush()).inspect_err(|_| self.shrink())?;
        self.chunks.push((Arc::downgrade(&offset), *offset + bytes.len() as u64));
        Ok((file, offset))
    }

    /// Cuts off what follows the last chunk that is in use. If that fails, the next append follows it.
    pub(super) fn shrink(&mut self) {
        while self.chunks.pop_if(|(offset, _)| offset.strong_count() == 0).is_some() {}
        if let Some((_, file)) = self.opened.as_ref().filter(|_| self.is_ours) {
            _ = file.set_len(self.chunks.last().map_or(0, |&(_, end)| end));
        }
    }
}

impl fmt::Debug for Overflow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Overflow").field("is_used", &self.opened.is_some()).finish_non_exhaustive()
    }
}
