//! Wardens that replicate a ledger, each in a copy of this program.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::Duration;

use keelring::admin::{self, Geometry};
use keelring::parts::Warden;
use keelring::{Options, Pool};
use keelring_harness::fixture::{Fixture, eventually};
use keelring_harness::{Process, free_address};
use keelring_protocol::council::Report;
use keelring_warden::{Place, Running, WardenList};
use tempfile::TempDir;

use crate::ledger::Clerk;

/// Starts a warden in this process.
pub fn clerk(pool: &Pool, dir: &Path, address: &str) -> Running {
    let place = Place { dir: Some(dir.into()), listen: address.parse().ok(), ..Place::default() };
    let reclaimer = Warden::start(pool, Options::default()).unwrap().into();
    Running::start(&place, reclaimer, |leadership| {
        Rc::new(Clerk { leadership, copied: Rc::default() })
    })
    .unwrap()
}

#[test]
#[ignore = "it is the body of the processes that other tests start"]
fn be_a_warden() {
    let [Ok(pool), Ok(dir), Ok(address)] =
        ["WARDEN_POOL", "WARDEN_DIR", "WARDEN_ADDRESS"].map(std::env::var)
    else {
        return;
    };
    let _running = clerk(&Pool::load(pool).unwrap(), dir.as_ref(), &address);
    std::thread::sleep(Duration::MAX);
}

pub struct Council {
    pub processes: BTreeMap<usize, Process>,
    addresses: Vec<String>,
    pub servers: Fixture,
    dir: TempDir,
}

impl Council {
    /// Starts so many wardens, with their logs on the disk that has the build.
    pub fn start(wardens: usize) -> Council {
        let mut council = Council {
            processes: BTreeMap::new(),
            addresses: (0..wardens).map(|_| free_address(None).unwrap()).collect(),
            servers: Fixture::blank(3, Geometry::new(1024).with_seats(16)),
            dir: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        };
        council.servers.pool.wardens = WardenList::new(council.addresses.clone());
        council.servers.pool.save(council.dir.path().join("pool.toml")).unwrap();
        council.settle();
        council
    }

    fn dir(&self, warden: usize) -> PathBuf {
        self.dir.path().join(warden.to_string())
    }

    pub fn log(&self, warden: usize) -> PathBuf {
        let mut files = self.dir(warden).read_dir().unwrap().map(|entry| entry.unwrap().path());
        files.find(|file| file.extension().unwrap() == "redb").unwrap()
    }

    pub fn start_missing(&mut self) {
        for (warden, address) in self.addresses.iter().enumerate() {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(["--ignored", "--nocapture", "be_a_warden"]).stdout(Stdio::null());
            command.env("WARDEN_POOL", self.dir.path().join("pool.toml"));
            command.env("WARDEN_DIR", self.dir(warden)).env("WARDEN_ADDRESS", address);
            self.processes.entry(warden).or_insert_with(|| Process::spawn(command).unwrap());
        }
    }

    /// Starts the missing wardens, waits until all have caught up and vote, and gives the leader.
    pub fn settle(&mut self) -> usize {
        self.start_missing();
        let mut sightings = 0;
        // A leader's report may be a round old, so one is not enough.
        eventually(|| {
            std::thread::sleep(Duration::from_millis(100));
            let leader = self.leader_of_all();
            sightings = if leader.is_some() { sightings + 1 } else { 0 };
            leader.filter(|_| sightings > 3)
        })
    }

    fn leader_of_all(&self) -> Option<usize> {
        let mut leader = None;
        for (address, report) in admin::wardens(&self.servers.pool).unwrap() {
            match report.ok()? {
                Report::Follows => {}
                Report::Leads(all)
                    if all.iter().filter(|it| it.is_up).count() == self.addresses.len() =>
                {
                    leader = self.addresses.iter().position(|other| *other == address);
                }
                _ => return None,
            }
        }
        leader
    }
}
