//! The flags with which commands choose a pool and its servers.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use keelring::admin::{self, Configuration, WardenReport};
use keelring::{Busy, Error, Pool};

/// How many other commands may get to the file first.
const RECORD_ATTEMPTS_MAX: usize = 1000;

/// The pool that the command works on, once it has read its file.
static POOL: OnceLock<Pool> = OnceLock::new();

/// If the wardens have not decided, says what their leader waits for. Trying again would not end that.
pub fn explain_wait(error: anyhow::Error) -> anyhow::Error {
    let is_undecided = matches!(error.downcast_ref(), Some(Error::Busy(Busy::Undecided)));
    let pool = POOL.get().filter(|_| is_undecided);
    match pool.and_then(leaders_wait) {
        Some(wait) => anyhow::anyhow!("the wardens confirm no change, since {wait}"),
        None => error,
    }
}

fn leaders_wait(pool: &Pool) -> Option<String> {
    // Without a leader, the question would wait as long again as the command has.
    admin::wardens(pool).ok()?.iter().find(|it| matches!(it.1, Ok(WardenReport::Leads(_))))?;
    admin::troubles(pool).ok()?.wait
}

fn inode(meta: Metadata) -> (u64, u64) {
    (meta.dev(), meta.ino())
}

#[derive(clap::Args)]
pub struct PoolFile {
    /// The pool file
    #[arg(long = "pool", value_name = "FILE", env = "KEELRING_POOL", default_value = "pool.toml")]
    pub path: PathBuf,
}

impl PoolFile {
    pub fn load(&self) -> Result<Pool> {
        let pool = Pool::load(&self.path)?;
        POOL.get_or_init(|| pool.clone());
        Ok(pool)
    }

    /// Changes the file. It is read afresh under a lock, so that no command undoes another's change.
    /// Says whether `edit` changed anything.
    pub fn update(&self, edit: impl FnOnce(&mut Pool)) -> Result<bool> {
        let _lock = Pool::lock_file(&self.path)?;
        let before = self.load()?;
        let mut pool = before.clone();
        edit(&mut pool);
        if pool != before {
            pool.save(&self.path)?;
        }
        Ok(pool != before)
    }

    /// Copies something from the pool into the file. If another command has done so since `look` began,
    /// we look again, so that the file ends with the latest news. No lock is held during a look.
    pub fn record<T>(
        &self,
        look: impl Fn() -> Result<T>,
        edit: impl Fn(&mut Pool, T),
    ) -> Result<()> {
        for _ in 0..RECORD_ATTEMPTS_MAX {
            // While the file is open, no later file can get its inode.
            let earlier = File::open(&self.path)?;
            let news = look()?;
            let _lock = Pool::lock_file(&self.path)?;
            if inode(earlier.metadata()?) == inode(self.path.metadata()?) {
                let before = self.load()?;
                let mut pool = before.clone();
                edit(&mut pool, news);
                // Even a file that stays the same is replaced, so that those with older news notice.
                let saved = pool.save(&self.path);
                return if pool == before { Ok(()) } else { Ok(saved?) };
            }
        }
        bail!("other commands keep changing {}; run this again", self.path.display())
    }

    /// The number of each server that only the file has, and what to say of it.
    pub fn strangers(&self, now: &Configuration) -> Result<Vec<(usize, String)>> {
        let file = self.load()?;
        let describe = |server| (server, not_a_member(server, &file.servers[server]));
        Ok(now.strangers(&file).into_iter().map(describe).collect())
    }

    /// The pool, with the servers that were added and removed since the file was written.
    pub fn current(&self) -> Result<Pool> {
        Ok(self.configuration()?.pool)
    }

    /// The same, with all else that the servers say of their settings.
    pub fn configuration(&self) -> Result<Configuration> {
        let now = admin::configuration(&self.load()?)?;
        let (file, servers) = (self.path.display(), now.pool.numbers().count());
        ensure!(servers > 0, "every server in {file} was removed; get a newer file");
        Ok(now)
    }
}

/// What to say of a server that only the pool file lists.
pub fn not_a_member(server: usize, address: &str) -> String {
    format!(
        "server {server} is in the pool file, but not in the pool; run `keelring server add \
         {address}`, or take it out of the file"
    )
}

/// The address of a server that the user named by number.
pub fn address_of(pool: &Pool, server: usize) -> Result<&str> {
    let numbers: Vec<_> = pool.numbers().collect();
    pool.address(server)
        .with_context(|| format!("there is no server {server}; choose from {numbers:?}"))
}

#[derive(clap::Args)]
pub struct ChosenServers {
    #[command(flatten)]
    pub pool: PoolFile,
    /// Only this server, counted from 0 [default: all]
    #[arg(long, value_name = "N")]
    pub server: Option<usize>,
}

impl ChosenServers {
    /// The pool, and those of its servers that were chosen.
    pub fn load(&self) -> Result<(Configuration, Vec<usize>)> {
        let now = self.pool.configuration()?;
        let pool = &now.pool;
        let chosen = match self.server {
            Some(server) => {
                if let (None, Some(address)) =
                    (pool.address(server), self.pool.load()?.address(server))
                {
                    bail!(not_a_member(server, address));
                }
                address_of(pool, server).map(|_| vec![server])?
            }
            None => pool.numbers().collect(),
        };
        Ok((now, chosen))
    }
}
