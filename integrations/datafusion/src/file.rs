//! A stream as one of DataFusion's spill files.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use datafusion_common::{DataFusionError, Result};
use datafusion_execution::disk_manager::DiskManager;
use datafusion_execution::{SpillFile, SpillWriter};
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use keelring::stream::{Overflow, Reader, Stream};

/// A spill file, and also its writer.
#[derive(Clone)]
pub(crate) struct PoolFile(pub Stream);

/// An overflow in a file of the disk manager's, which counts against that manager's limit.
pub(crate) fn overflow(disk: Arc<DiskManager>, description: &str) -> Overflow {
    let (description, mut kept) = (description.to_owned(), None);
    Overflow::file(move || {
        let file = kept.insert(disk.create_tmp_file(&description)?);
        let path = file.path().ok_or_else(|| io::Error::other("its files have no paths"))?;
        Ok((file.open_writer()?, File::open(path)?))
    })
}

/// DataFusion prints no error's source, so a disk's complaint must be in the message.
fn explain(error: keelring::Error) -> io::Error {
    match &error {
        keelring::Error::Io { source, .. } => io::Error::new(source.kind(), format!("{error:#}")),
        _ => error.into(),
    }
}

/// Repeats a call that only gave the notice of a lost lease. A read of lost bytes names the same lease again.
fn past_notices<T>(mut call: impl FnMut() -> keelring::Result<T>) -> io::Result<T> {
    let mut told = None;
    loop {
        match call() {
            Err(keelring::Error::LeaseLost { lease, .. }) if told.replace(lease) != Some(lease) => {
            }
            outcome => return outcome.map_err(explain),
        }
    }
}

impl SpillFile for PoolFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.len())
    }

    /// It looks for the end only when polled. DataFusion reads some files while it still writes
    /// them, and a task that ran ahead would take the end so far for the end of the file.
    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let advance = async |mut reader: Reader| {
            if let Some(chunk) = reader.try_next_chunk() {
                return Ok(Some((chunk.into(), reader)));
            }
            let fetch = move || {
                let chunk = past_notices(|| reader.next_chunk())?;
                io::Result::Ok(chunk.map(|chunk| (chunk.into(), reader)))
            };
            let fetched = tokio::task::spawn_blocking(fetch).await;
            let fetched = fetched.map_err(|error| DataFusionError::ExecutionJoin(error.into()))?;
            Ok::<_, DataFusionError>(fetched?)
        };
        Ok(stream::try_unfold(self.0.reader(), advance).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(self.clone()))
    }
}

/// Writes block their thread, as those of DataFusion's own spill files do.
impl Write for PoolFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        past_notices(|| self.0.append(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let cause =
            |error: io::Error| error.downcast().expect("a stream gives only its own errors");
        past_notices(|| self.0.flush().map_err(cause))
    }
}

impl SpillWriter for PoolFile {
    fn finish(&mut self) -> Result<()> {
        Ok(past_notices(|| self.0.trim())?)
    }
}
