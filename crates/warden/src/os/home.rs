//! A warden's directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Instant, UNIX_EPOCH};

use keelring::Pool;
use keelring_protocol::council::WardenList;
use keelring_protocol::planted;
use redb::{Database, DatabaseError};
use rustix::fs::{XattrFlags, listxattr, removexattr, setxattr};
use sha2::{Digest, Sha256};

use super::place::{Error, Place, TAKEOVER_WAIT};
use crate::disk::{Medium, Stamp};

/// The most default directories of one pool on one machine.
const DEFAULTS_MAX: u16 = 16;

/// The most bytes of an earlier release's file that are read at once.
const EARLIER_LEN_MAX: u64 = 512 << 10;

/// The file is read once, at the start of a run.
const CACHE_LEN: usize = 8 << 20;

/// The file's count of writes follows this in the name of an extended attribute. A restore in place would overwrite a value.
const WRITES: &str = "user.keelring.writes.";

/// A directory that this process has locked. Each pool has a file of its own there.
pub struct Home {
    pub dir: PathBuf,
    file: PathBuf,
    /// The pool's name and id, hashed.
    name: String,
    is_default: bool,
    lock: File,
}

fn hash(parts: &[&[u8]]) -> u64 {
    u64::from_le_bytes(Sha256::digest(parts.join(&0)).as_chunks().0[0])
}

/// The directory that systemd has made for the service, or else the user's own.
fn state_directory() -> Option<PathBuf> {
    let given = |name| std::env::split_paths(&std::env::var_os(name)?).find(|it| it.is_absolute());
    let own =
        || given("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    given("STATE_DIRECTORY").or_else(|| Some(own()?.join("keelring")))
}

/// The file with the address of a default directory's last warden.
fn address_note(dir: &Path) -> PathBuf {
    dir.with_extension("address")
}

impl Home {
    /// Locks the given directory, or else the default one of the warden at `address`. If it has none yet, it gets the first
    /// that no other warden on the `list` has. So a warden whose address has changed keeps its log.
    pub fn take(
        pool: &Pool,
        place: &Place,
        address: &str,
        list: &WardenList,
    ) -> Result<Home, Error> {
        let name = format!("{:016x}", hash(&[&pool.id.to_le_bytes(), pool.name.as_bytes()]));
        let began = Instant::now();
        let lock = |dir: &Path, is_default| loop {
            let may_wait =
                began.elapsed() < TAKEOVER_WAIT && !planted!("warden-awaits-no-directory");
            match Home::lock(dir, &name, is_default) {
                Err(Error::InUse(_)) if may_wait => std::thread::sleep(TAKEOVER_WAIT / 200),
                outcome => break outcome,
            }
        };
        if let Some(dir) = &place.dir {
            return lock(dir, false);
        }
        let state = place.state.clone().or_else(state_directory).ok_or(Error::NoDirectory)?;
        // Two pools of one name, and without ids, must not meet each other's logs. They are known by their servers.
        let servers = if pool.id == 0 { pool.servers.join("\n") } else { String::new() };
        let is_ours = |parent: &PathBuf| {
            let known = fs::read_to_string(parent.join(&name)).unwrap_or_default();
            servers.lines().any(|at| !at.is_empty() && known.lines().any(|it| it == at))
        };
        let parents = state.read_dir().into_iter().flatten().flatten().map(|it| it.path());
        let parent = parents.filter(is_ours).min().unwrap_or_else(|| {
            state.join(format!("{:016x}", hash(&[name.as_bytes(), servers.as_bytes()])))
        });
        let dirs = (0..DEFAULTS_MAX).map(|it| parent.join(format!("warden-{it}")));
        let owner = |dir: &Path| match planted!("address-finds-no-directory") {
            true => String::new(),
            false => fs::read_to_string(address_note(dir)).unwrap_or_default(),
        };
        if let Some(own) = dirs.clone().find(|dir| owner(dir) == address) {
            return lock(&own, true);
        }
        for dir in dirs.filter(|dir| !list.addresses.contains(&owner(dir))) {
            match Home::lock(&dir, &name, true) {
                Err(Error::InUse(_)) => {}
                home => {
                    return home
                        .inspect(|_| note_addresses(&address_note(&dir), &[address.into()]));
                }
            }
        }
        Err(Error::InUse(parent))
    }

    /// Where the pool's servers must be [noted](note_addresses), if this directory is found by them.
    pub fn server_list(&self, pool: &Pool) -> Option<PathBuf> {
        (self.is_default && pool.id == 0).then(|| self.dir.with_file_name(&self.name))
    }

    /// The counts in the file's attributes. A crash can leave two, and some file systems keep none.
    fn counts(&self) -> Vec<u64> {
        let mut names = [0; 4096];
        let len = listxattr(&self.file, &mut names[..]).unwrap_or(0);
        let names = String::from_utf8_lossy(&names[..len]);
        names.split('\0').filter_map(|name| name.strip_prefix(WRITES)?.parse().ok()).collect()
    }

    fn lock(dir: &Path, name: &str, is_default: bool) -> Result<Home, Error> {
        let failed = |error| Error::Directory(dir.into(), error);
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(failed)?;
        let dir = dir.canonicalize().map_err(failed)?;
        let lock = File::open(&dir).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(dir)),
            Err(TryLockError::Error(error)) => return Err(failed(error)),
        }
        rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK).map_err(|it| failed(it.into()))?;
        // A directory that was just made must survive a power cut.
        for parent in dir.ancestors().skip(1).take(3) {
            _ = File::open(parent).and_then(|parent| parent.sync_all());
        }
        // Earlier releases' logs have no number in their names. They stay as they are, for `keelring upgrade`.
        Ok(Home {
            file: dir.join(format!("{name}-4.redb")),
            dir,
            name: name.into(),
            is_default,
            lock,
        })
    }
}

/// Replaces a list of addresses, which the machine's other wardens may be replacing too.
pub fn note_addresses(list: &Path, addresses: &[String]) {
    let draft = list.with_extension(std::process::id().to_string());
    let written =
        fs::write(&draft, addresses.join("\n")).and_then(|()| File::open(&draft)?.sync_all());
    if let Err(error) = written.and_then(|()| fs::rename(&draft, list)) {
        log::warn!("cannot write {list:?}: {error}; give this warden --dir at its next start");
    }
}

impl Medium for Home {
    fn open(&self) -> Result<Database, DatabaseError> {
        let database = Database::builder().set_cache_size(CACHE_LEN).create(&self.file)?;
        self.lock.sync_all()?;
        Ok(database)
    }

    fn read_earlier(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let mut file = match File::open(self.dir.join(format!("{}.redb", self.name))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(bytes),
            file => file?,
        };
        file.seek(SeekFrom::Start(offset))?;
        file.take(EARLIER_LEN_MAX).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn set_aside(&self) -> io::Result<()> {
        fs::rename(&self.file, self.file.with_extension("damaged"))
    }

    fn stamp(&self) -> Stamp {
        // Inode numbers are reused, and on some file systems they do not outlast a mount.
        let file = self.file.metadata().map_or(0, |meta| {
            let born = meta.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            born.map_or(meta.ino(), |born| born.as_nanos() as u64)
        });
        Stamp { file, writes: self.counts().into_iter().max().unwrap_or(0) }
    }

    fn count(&self, writes: u64) {
        let (earlier, name) = (self.counts(), |count| format!("{WRITES}{count}"));
        if setxattr(&self.file, name(writes), &[], XattrFlags::CREATE).is_ok() {
            earlier.into_iter().for_each(|count| _ = removexattr(&self.file, name(count)));
        }
    }
}
