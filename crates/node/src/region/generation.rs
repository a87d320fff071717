//! A word of memory that a restore does not take back.
//!
//! A hypervisor rewrites this word after it has loaded a snapshot, and before any processor of the guest
//! runs again. So one load tells a restore from a pause, with no clock and no other machine.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::str::FromStr;

use memmap2::{MmapOptions, MmapRaw};

/// Where the hypervisor's word is, written as `PATH@OFFSET`.
///
/// VMClock has its disruption marker at `/dev/vmclock0@16`, which a live migration changes too. Where the
/// hypervisor offers the generation counter, that is at `/dev/vmclock0@104`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenerationPlace {
    /// The device.
    pub path: PathBuf,
    /// The word's offset in the device.
    pub offset: u64,
}

impl FromStr for GenerationPlace {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (path, offset) = text.rsplit_once('@').ok_or("write it as PATH@OFFSET")?;
        Ok(Self {
            path: path.into(),
            offset: offset.parse().map_err(|_| "the offset is no number")?,
        })
    }
}

pub(crate) struct Generation(MmapRaw);

impl Generation {
    pub(crate) fn open(GenerationPlace { path, offset }: &GenerationPlace) -> io::Result<Self> {
        let file = File::open(path)?;
        let meta = file.metadata()?;
        if !offset.is_multiple_of(8) || meta.is_file() && meta.len() < offset.saturating_add(8) {
            return Err(io::Error::other("there is no aligned word at that offset"));
        }
        MmapOptions::new().offset(*offset).len(8).map_raw_read_only(&file).map(Self)
    }

    pub(crate) fn get(&self) -> u64 {
        // SAFETY: the mapping has eight aligned bytes, which only the hypervisor changes.
        unsafe { self.0.as_ptr().cast::<u64>().read_volatile() }
    }
}
