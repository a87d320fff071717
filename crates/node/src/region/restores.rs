//! How a node learns that its whole machine was restored from a snapshot.
//!
//! A restore takes back all that the node could remember, and its clocks too. But a hypervisor that offers
//! VMClock rewrites a word of that device's page after it has loaded a snapshot, and before any processor of
//! the guest runs again. So one load tells a restore from a pause, with no clock and no other machine.
//! A node that may be restored, and would not learn of it, serves only its own machine.
//! See `journal/310-ask-the-hypervisor.md`.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::Ordering::Acquire;
use std::sync::atomic::fence;

use keelring_verbs::RestoreGuard;
use memmap2::{MmapOptions, MmapRaw};

use super::hypervisor::is_guest;
use crate::Config;

/// VMClock's magic and version, and the places of its words, as in Linux's `vmclock-abi.h`.
const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const VERSION: u16 = 1;
const DISRUPTION_MARKER: usize = 2;
const FLAGS: usize = 3;
const GENERATION_COUNTER: usize = 13;
const HAS_GENERATION_COUNTER: u64 = 1 << 8;

/// Who executes a region's verbs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Executor {
    Node,
    /// A NIC answers without a look at the hypervisor's word.
    #[cfg(any(feature = "ibverbs", test))]
    Nic,
}

/// What a node knows of its machine's restores.
pub(crate) struct Restores {
    word: Option<Word>,
    pub(crate) guard: RestoreGuard,
}

impl Restores {
    pub(crate) fn watch(config: &Config, executor: Executor) -> Self {
        Self::on_machine(config, executor, is_guest(Path::new("/")))
    }

    fn on_machine(config: &Config, executor: Executor, is_guest: bool) -> Self {
        let word = match &config.vmclock {
            Some(path) => Word::open(path).map_err(|why| format!("{}: {why}", path.display())),
            None => Err("it was told to use no VMClock".into()),
        };
        let guard = match &word {
            Ok(word) if executor == Executor::Node => match word.place {
                GENERATION_COUNTER => RestoreGuard::GenerationCounter,
                _ => RestoreGuard::DisruptionMarker,
            },
            Err(_) if !is_guest => RestoreGuard::BareMetal,
            _ if config.never_restored => RestoreGuard::NeverRestored,
            _ => RestoreGuard::OwnMachineOnly,
        };
        let expects_others =
            config.number.is_relayed() || !config.listen.ip().to_canonical().is_loopback();
        if guard == RestoreGuard::OwnMachineOnly && expects_others {
            let why = word.as_ref().err().map_or("its NIC executes the verbs", String::as_str);
            log::warn!("{} ({why})", RestoreGuard::REFUSAL);
        }
        Self { word: word.ok(), guard }
    }

    /// Which word the node watches, which is never zero, and the value that it had at the start.
    pub(crate) fn generation(&self) -> Option<[u64; 2]> {
        self.word.as_ref().map(|word| [word.place as u64, word.first])
    }

    /// Ends the process if the machine was restored. Whatever was done before a call that returns is
    /// also part of any state that a later snapshot brings back.
    pub(crate) fn expect_none(&self) {
        if self.word.as_ref().is_some_and(|word| word.load() != word.first) {
            log::error!("this machine was restored from a snapshot, or moved; the node stops");
            std::process::exit(1);
        }
    }
}

/// The generation counter, or else the disruption marker, which a live migration changes too.
struct Word {
    page: MmapRaw,
    place: usize,
    first: u64,
}

impl Word {
    fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut start) = (File::open(path)?, [[0; 8]; GENERATION_COUNTER + 1]);
        let read = file.read_exact(start.as_flattened_mut());
        let start = start.map(u64::from_le_bytes);
        if read.is_err() || (start[0] as u32, start[1] as u16) != (MAGIC, VERSION) {
            return Err(io::Error::other("that is no VMClock"));
        }
        let has_counter = start[FLAGS] & HAS_GENERATION_COUNTER != 0;
        let place = if has_counter { GENERATION_COUNTER } else { DISRUPTION_MARKER };
        let page = MmapOptions::new().len(size_of_val(&start)).map_raw_read_only(&file)?;
        Ok(Self { page, place, first: start[place] })
    }

    fn load(&self) -> u64 {
        // The loads that this one vouches for must not come after it.
        fence(Acquire);
        // SAFETY: the word is aligned and within the mapping, and only the hypervisor changes it.
        u64::from_le(unsafe { self.page.as_ptr().cast::<u64>().add(self.place).read_volatile() })
    }
}

/// A node's settings whose VMClock is a file in `folder`, with this marker and perhaps a counter.
#[cfg(test)]
pub(super) fn config_with(folder: &Path, marker: u64, counter: Option<u64>) -> Config {
    let mut words = [0; GENERATION_COUNTER + 1];
    let flags = counter.map_or(0, |_| HAS_GENERATION_COUNTER);
    words[..4].copy_from_slice(&[MAGIC.into(), VERSION.into(), marker, flags]);
    words[GENERATION_COUNTER] = counter.unwrap_or(0);
    std::fs::write(folder.join("vmclock"), words.map(u64::to_le_bytes).as_flattened()).unwrap();
    let config = Config::new(folder.join("region"), 1 << 20, keelring_verbs::Key::generate());
    Config { vmclock: Some(folder.join("vmclock")), never_restored: false, ..config }
}

#[cfg(test)]
mod tests {
    use RestoreGuard::*;

    use super::*;

    #[test]
    fn only_a_word_that_is_loaded_before_each_answer_lets_a_guest_serve_others_by_itself() {
        let folder = tempfile::tempdir().unwrap();
        let guards = |config: &Config| {
            [(Executor::Node, false), (Executor::Node, true), (Executor::Nic, true)]
                .map(|(executor, is_guest)| Restores::on_machine(config, executor, is_guest).guard)
        };
        let config = config_with(folder.path(), 3, Some(4));
        assert_eq!(guards(&config), [GenerationCounter, GenerationCounter, OwnMachineOnly]);
        let mut config = config_with(folder.path(), 3, None);
        assert_eq!(guards(&config), [DisruptionMarker, DisruptionMarker, OwnMachineOnly]);
        for no_vmclock in [&[][..], b"VCLK", &[1; 4096]] {
            std::fs::write(folder.path().join("vmclock"), no_vmclock).unwrap();
            assert_eq!(guards(&config), [BareMetal, OwnMachineOnly, OwnMachineOnly]);
        }
        config.never_restored = true;
        assert_eq!(guards(&config), [BareMetal, NeverRestored, NeverRestored]);
    }
}
