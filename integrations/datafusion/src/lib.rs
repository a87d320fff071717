//! Lets Apache DataFusion spill into a Keelring pool, and onto local disk when the pool is full or
//! absent.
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

mod file;

use std::sync::Arc;
use std::time::Duration;

use datafusion_common::Result;
use datafusion_execution::disk_manager::DiskManager;
use datafusion_execution::{SpillFile, TempFileFactory};
use keelring::stream::Stream;
use keelring::{Client, StoreOptions};

use file::PoolFile;

/// Makes spill files out of a pool's pages. Each returns its pages when DataFusion drops it.
///
/// A file that the pool cannot take any more of continues on disk.
pub struct PoolSpill {
    client: Arc<Client>,
    options: StoreOptions,
    disk: Arc<DiskManager>,
}

impl PoolSpill {
    /// Spills through `client`, which other parts of the process may use too.
    pub fn new(client: Arc<Client>) -> PoolSpill {
        let disk = DiskManager::builder().build().expect("the default touches no file yet");
        let options = StoreOptions::default().with_full_wait(Duration::ZERO);
        PoolSpill { client, options, disk: Arc::new(disk) }
    }

    /// Sets how long a write waits for a full pool, and how long any call waits for a silent server.
    /// By default a full pool is not waited for.
    pub fn with_options(self, options: StoreOptions) -> PoolSpill {
        PoolSpill { options, ..self }
    }

    /// Sets where the bytes go that the pool cannot take. The default is the system's temporary
    /// directory. With a disk manager that is disabled, or whose files have no paths, such a query fails.
    pub fn with_disk(self, disk: Arc<DiskManager>) -> PoolSpill {
        PoolSpill { disk, ..self }
    }
}

impl TempFileFactory for PoolSpill {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        let is_absent = !self.client.stats().servers.iter().any(|server| server.reachable);
        // Without a disk, the file can still wait for the pool to come back.
        if is_absent && let Ok(file) = self.disk.create_tmp_file(description) {
            return Ok(file);
        }
        let overflow = file::overflow(self.disk.clone(), description);
        Ok(Arc::new(PoolFile(Stream::with_overflow(self.client.clone(), self.options, overflow))))
    }
}
