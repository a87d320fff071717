//! A disk under `redb` that can fill up, and that loses power in the middle of a transaction.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use keelring_warden::Medium;
use redb::{BackendError, Database, DatabaseError, StorageBackend};

const SECTOR: usize = 512;

#[derive(Debug, Default)]
pub struct Platter {
    pub bytes: Vec<u8>,
    /// What each sector held at the last sync, if it has been written since.
    unsynced: BTreeMap<usize, Vec<u8>>,
    pub syncs: u64,
    pub is_full: bool,
    /// The power fails after so many more writes and syncs.
    pub fuse: Option<u32>,
}

#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<Platter>>);

impl Disk {
    pub fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().unwrap()
    }

    /// The disk after a power cut. Each sector has kept or lost what was not synced.
    pub fn after_power_cut(&self, chance: &mut fastrand::Rng) -> Disk {
        let dead = Platter { fuse: Some(0), ..Platter::default() };
        let Platter { mut bytes, unsynced, is_full, .. } =
            std::mem::replace(&mut *self.platter(), dead);
        for (sector, old) in unsynced.into_iter().filter(|_| chance.bool()) {
            if let Some(new) = bytes.get_mut(sector * SECTOR..sector * SECTOR + old.len()) {
                new.copy_from_slice(&old);
            }
        }
        Disk(Arc::new(Platter { bytes, is_full, ..Platter::default() }.into()))
    }

    fn change(&self, change: impl FnOnce(&mut Platter)) -> Result<(), BackendError> {
        let mut platter = self.platter();
        if platter.is_full || platter.fuse == Some(0) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        platter.fuse = platter.fuse.map(|left| left - 1);
        change(&mut platter);
        Ok(())
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.platter().bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (platter, offset) = (self.platter(), offset as usize);
        let bytes = platter.bytes.get(offset..offset + out.len());
        out.copy_from_slice(bytes.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.change(|platter| {
            let mut bytes = vec![0; len as usize];
            let kept = platter.bytes.len().min(bytes.len());
            bytes[..kept].copy_from_slice(&platter.bytes[..kept]);
            platter.bytes = bytes;
        })
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.change(|platter| {
            platter.unsynced.clear();
            platter.syncs += 1;
        })
    }

    fn write(&self, offset: u64, new: &[u8]) -> Result<(), BackendError> {
        self.change(|Platter { bytes, unsynced, .. }| {
            let offset = offset as usize;
            for sector in offset / SECTOR..(offset + new.len()).div_ceil(SECTOR) {
                unsynced.entry(sector).or_insert_with(|| bytes[sector * SECTOR..][..SECTOR].into());
            }
            bytes[offset..][..new.len()].copy_from_slice(new);
        })
    }
}

impl Medium for Disk {
    fn open(&self) -> Result<Database, DatabaseError> {
        Database::builder().create_with_backend(self.clone())
    }

    fn set_aside(&self) -> io::Result<()> {
        Ok(self.set_len(0).and_then(|()| self.sync_data())?)
    }
}
