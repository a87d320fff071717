//! Lets Apache DataFusion spill into a Keelring pool instead of onto local disk.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use std::sync::Arc;
//! use datafusion::execution::{disk_manager::DiskManager, runtime_env::RuntimeEnvBuilder};
//! use datafusion::prelude::{SessionConfig, SessionContext};
//! use keelring_datafusion::PoolSpill;
//!
//! let spill = PoolSpill::new(Arc::new(keelring::Client::open("pool.toml")?));
//! let runtime = RuntimeEnvBuilder::new()
//!     .with_memory_limit(256 << 20, 1.0)
//!     .with_disk_manager_builder(DiskManager::builder().with_temp_file_factory(Arc::new(spill)))
//!     .build_arc()?;
//! let context = SessionContext::new_with_config_rt(SessionConfig::new(), runtime);
//! # Ok(()) }
//! ```

#![warn(missing_docs)]

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion_common::{DataFusionError, Result};
use datafusion_execution::{SpillFile, SpillWriter, TempFileFactory};
use futures_util::stream::{self, BoxStream};
use keelring::stream::{Reader, Stream};
use keelring::{Client, StoreOptions};

/// Makes spill files out of a pool's pages. Each returns its pages when DataFusion drops it.
pub struct PoolSpill {
    client: Arc<Client>,
    options: StoreOptions,
}

impl PoolSpill {
    /// Spills through `client`, which other parts of the process may use too.
    pub fn new(client: Arc<Client>) -> PoolSpill {
        PoolSpill { client, options: StoreOptions::default() }
    }

    /// Sets how long a query waits for a busy or unreachable pool before it fails. The default
    /// is 30 s.
    pub fn with_patience(self, patience: Duration) -> PoolSpill {
        PoolSpill { options: self.options.with_deadline(patience), ..self }
    }
}

impl TempFileFactory for PoolSpill {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(PoolFile(Stream::new(self.client.clone(), self.options))))
    }
}

/// A spill file, and also its writer.
struct PoolFile(Stream);

impl SpillFile for PoolFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.len())
    }

    /// It looks for the end only when polled. DataFusion reads some files while it still writes
    /// them, and a task that ran ahead would take the end so far for the end of the file.
    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let fetch = |mut reader: Reader| {
            let chunk = reader.next_chunk().map_err(io::Error::from)?;
            Ok(chunk.map(|chunk| (chunk.into(), reader)))
        };
        Ok(Box::pin(stream::try_unfold(self.0.reader(), move |mut reader| async move {
            if let Some(chunk) = reader.try_next_chunk() {
                return Ok(Some((chunk.into(), reader)));
            }
            let fetched = tokio::task::spawn_blocking(move || fetch(reader)).await;
            fetched.map_err(|error| DataFusionError::ExecutionJoin(Box::new(error)))?
        })))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(PoolFile(self.0.clone())))
    }
}

/// Writes block their thread, as those of DataFusion's own spill files do.
impl Write for PoolFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for PoolFile {
    fn finish(&mut self) -> Result<()> {
        Ok(self.0.trim().map_err(io::Error::from)?)
    }
}
