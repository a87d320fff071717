//! A spill file that begins in the pool, and continues on disk if it must.

use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use datafusion_common::{DataFusionError, Result};
use datafusion_execution::disk_manager::DiskManager;
use datafusion_execution::{SpillFile, SpillWriter};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use keelring::stream::{Reader, Stream};

/// A spill file, and also its writer.
#[derive(Clone)]
pub(crate) struct PoolFile(Arc<Inner>);

struct Inner {
    stream: Stream,
    /// The bytes that follow the stream's. Writers hold this lock, so that a reader who holds it
    /// finds each byte in one place or the other.
    overflow: Mutex<Option<Overflow>>,
    len: AtomicU64,
    disk: Arc<DiskManager>,
    description: String,
}

struct Overflow {
    file: Arc<dyn SpillFile>,
    writer: Box<dyn SpillWriter>,
}

/// What a reader finds at its position.
enum Next {
    Chunk(Vec<u8>, Reader),
    /// The rest of the file, which is empty unless there is an overflow.
    Rest(BoxStream<'static, Result<Bytes>>),
}

impl PoolFile {
    pub fn new(stream: Stream, disk: Arc<DiskManager>, description: &str) -> PoolFile {
        let (overflow, len, description) = (Mutex::default(), 0.into(), description.to_owned());
        PoolFile(Arc::new(Inner { stream, overflow, len, disk, description }))
    }

    fn overflow(&self) -> MutexGuard<'_, Option<Overflow>> {
        self.0.overflow.lock().expect("nobody panics under this lock")
    }

    /// Takes a step in the pool. If the pool fails it, this and all later steps are taken on disk.
    fn step(
        &self,
        in_pool: impl FnOnce(&mut Stream) -> io::Result<()>,
        on_disk: impl FnOnce(&mut dyn SpillWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut overflow = self.overflow();
        let overflow = match &mut *overflow {
            Some(overflow) => overflow,
            None => match in_pool(&mut self.0.stream.clone()) {
                Ok(()) => return Ok(()),
                Err(why) => overflow.insert(self.begin_overflow().map_err(|also| both(why, also))?),
            },
        };
        on_disk(&mut *overflow.writer)
    }

    /// The stream's last bytes are still in local memory, which DataFusion's limit does not count.
    fn begin_overflow(&self) -> Result<Overflow> {
        let file = self.0.disk.create_tmp_file(&self.0.description)?;
        let mut writer = file.open_writer()?;
        self.0.stream.drain_local(&mut writer)?;
        Ok(Overflow { file, writer })
    }

    fn fetch(&self, mut reader: Reader) -> Result<Next> {
        loop {
            if let Some(chunk) = reader.next_chunk().map_err(io::Error::from)? {
                return Ok(Next::Chunk(chunk, reader));
            }
            let overflow = self.overflow();
            // The reader may have been served bytes from local memory that are on disk by now.
            let position = io::Seek::stream_position(&mut reader)?;
            let Some(seen) = position.checked_sub(self.0.stream.len()) else { continue };
            return Ok(Next::Rest(match &*overflow {
                Some(overflow) => skip(overflow.file.read_stream()?, seen),
                None => stream::empty().boxed(),
            }));
        }
    }
}

fn skip(
    chunks: BoxStream<'static, Result<Bytes>>,
    mut len: u64,
) -> BoxStream<'static, Result<Bytes>> {
    let cut = move |mut chunk: Bytes| {
        len -= chunk.split_to(len.min(chunk.len() as u64) as usize).len() as u64;
        std::future::ready(Ok(Some(chunk).filter(|chunk| !chunk.is_empty())))
    };
    chunks.try_filter_map(cut).boxed()
}

fn both(pool: io::Error, disk: DataFusionError) -> io::Error {
    let cause = pool.get_ref().and_then(|cause| cause.downcast_ref::<keelring::Error>());
    let state = if cause.is_some_and(keelring::Error::is_full) { "is full" } else { "has failed" };
    let message = format!("the Keelring pool {state} ({pool}), and the disk has failed ({disk})");
    io::Error::new(pool.kind(), message)
}

impl SpillFile for PoolFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.len.load(Relaxed))
    }

    /// It looks for the end only when polled. DataFusion reads some files while it still writes
    /// them, and a task that ran ahead would take the end so far for the end of the file.
    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let advance = async |(file, reader): (PoolFile, Option<Reader>)| {
            let Some(mut reader) = reader else { return Ok(None) };
            let next = if let Some(chunk) = reader.try_next_chunk() {
                Next::Chunk(chunk, reader)
            } else {
                let file = file.clone();
                let fetched = tokio::task::spawn_blocking(move || file.fetch(reader)).await;
                fetched.map_err(|error| DataFusionError::ExecutionJoin(Box::new(error)))??
            };
            Ok::<_, DataFusionError>(Some(match next {
                Next::Chunk(chunk, reader) => {
                    (stream::iter([Ok(chunk.into())]).boxed(), (file, Some(reader)))
                }
                Next::Rest(rest) => (rest, (file, None)),
            }))
        };
        let start = (self.clone(), Some(self.0.stream.reader()));
        Ok(stream::try_unfold(start, advance).try_flatten().boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(self.clone()))
    }
}

/// Writes block their thread, as those of DataFusion's own spill files do.
impl Write for PoolFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.step(|stream| stream.write_all(bytes), |disk| disk.write_all(bytes))?;
        self.0.len.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.step(Stream::flush, |disk| disk.flush())
    }
}

impl SpillWriter for PoolFile {
    fn finish(&mut self) -> Result<()> {
        Ok(self.step(|stream| Ok(stream.trim()?), |disk| Ok(disk.finish()?))?)
    }
}
