//! A node whose whole machine is restored. A file stands in for the hypervisor's device here, and
//! `scripts/restore-test` has a real one.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use keelring::admin::{self, Format};
use keelring::{Busy, Client, Error, Group, Options, PAGE_SIZE, ParcelRef, Pool, Transport};
use keelring_conformance::{load, run};
use keelring_harness::{Launcher, Process, Relay, Site, Warden};
use keelring_protocol::layout::Layout;

use crate::fixture::{
    Holder, KEELRING, PAGES, TIMEOUT, await_adoption, command, eventually, fails, spec, start,
    succeeds,
};

const KEEP: Duration = Duration::from_secs(600);

/// Where VMClock has its words.
const MARKER: u64 = 16;
const COUNTER: u64 = 104;

/// Where a region begins in its file. The node's own count of changes lies before that, and is left alone.
const REGION_AT: u64 = 64 << 10;

fn make_vmclock(path: &Path, has_counter: bool) {
    let mut page = [0; 4096];
    page[..9].copy_from_slice(b"VCLK\0\x10\0\0\x01");
    page[25] = has_counter.into();
    fs::write(path, page).unwrap();
}

fn open(path: PathBuf) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn format(pool: &Pool) {
    let format = Format { geometry: spec(1).geometry(), shuffle: None, force: true };
    (0..pool.servers.len()).for_each(|server| admin::format(pool, server, &format).unwrap());
}

/// Two servers, of which the second gets restored.
struct Guests(Launcher<Process>, #[expect(dead_code, reason = "groups need it to run")] Warden);

impl Guests {
    fn start(has_counter: bool) -> Self {
        let site = Site::new("tide", 2, &[], Transport::Tcp, 0).unwrap();
        (0..2).for_each(|server| make_vmclock(&Self::vmclock(&site, server), has_counter));
        let node = |site: &Site, at| Ok(start(command(&site.pool_file(), &Self::node(site, at))).0);
        let nodes = Launcher::start(site, node).unwrap();
        let warden = Warden::start(&nodes.pool);
        format(&nodes.pool);
        await_adoption(&nodes.pool);
        Self(nodes, warden)
    }

    fn vmclock(site: &Site, server: usize) -> PathBuf {
        site.region(server).with_extension("vmclock")
    }

    fn node(site: &Site, server: usize) -> String {
        let (region, vmclock) = (site.region(server), Self::vmclock(site, server));
        let files = format!("--region {} --vmclock {}", region.display(), vmclock.display());
        format!("memnode --server {server} --size {} {files}", spec(1).geometry().region_len())
    }

    fn member(&self) -> (Client, Group) {
        let client = Client::connect(&self.0.pool, Options::default()).unwrap();
        let group = eventually(|| client.join_group("job", KEEP).ok());
        (client, group)
    }

    /// Runs a job, which then leaves its group and exits.
    fn job<T>(&self, work: impl FnOnce(&Client, &Group) -> T) -> T {
        let (client, group) = self.member();
        let outcome = work(&client, &group);
        drop(group);
        client.close().unwrap();
        outcome
    }

    fn snapshot(&mut self) -> Vec<u8> {
        let mut memory = vec![0; spec(1).geometry().region_len() as usize];
        self.0.node(1).unwrap().pause();
        open(self.0.region(1)).read_exact_at(&mut memory, REGION_AT).unwrap();
        self.0.node(1).unwrap().resume();
        memory
    }

    fn change(&self, word: u64) {
        open(Self::vmclock(&self.0, 1)).write_all_at(&[1], word).unwrap();
    }

    /// No connection breaks.
    fn restore(&mut self, snapshot: &[u8]) {
        self.0.node(1).unwrap().pause();
        self.change(COUNTER);
        open(self.0.region(1)).write_all_at(snapshot, REGION_AT).unwrap();
        self.0.node(1).unwrap().resume();
    }

    /// As if the restore fell between two renewals, so that no client's own seat shows it.
    fn restore_but_for_the_seats(&mut self, mut snapshot: Vec<u8>) {
        let layout = Layout::new(spec(1).geometry(), 0);
        let seats = layout.lease_word(0) as usize..layout.sequence(16) as usize;
        snapshot[seats.clone()].copy_from_slice(&self.snapshot()[seats]);
        self.restore(&snapshot);
    }

    fn assert_stopped_for_good(&mut self) {
        assert_eq!(eventually(|| self.0.node(1).unwrap().exited()).code(), Some(1));
        fails(&self.0.pool_file(), &Self::node(&self.0, 1), "was restored or moved");
    }
}

/// Old memory often gives some error too, such as that a group is partly lost.
#[track_caller]
fn assert_unanswered<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::Busy(Busy::Unreachable(_)))), "{outcome:?}");
}

fn seal_on_the_second_server(client: &Client, group: &Group) -> ParcelRef {
    let mut pages = Vec::new();
    client.grab_exact(PAGES as usize + 1, TIMEOUT, &mut pages).unwrap();
    pages.retain(|page| page.server() == 1);
    pages.truncate(1);
    group.seal(b"sealed", &mut pages, 8).unwrap()
}

#[test]
fn a_live_migration_stops_only_a_node_that_has_no_generation_counter() {
    for (has_counter, watched) in [(true, "generation counter"), (false, "disruption marker")] {
        let mut guests = Guests::start(has_counter);
        assert!(succeeds(&guests.0.pool_file(), "doctor").contains(watched));
        run(async {
            let session = guests.0.pool.fabric(1).connect().await.unwrap();
            guests.change(MARKER);
            assert_eq!(load(&*session, 0).await.is_ok(), has_counter);
            guests.change(COUNTER);
            assert!(load(&*session, 0).await.is_err());
        });
        guests.assert_stopped_for_good();
    }
}

#[test]
fn a_holder_neither_reads_nor_writes_through_a_channel_that_was_open_before() {
    for writes in [false, true] {
        let mut guests = Guests::start(true);
        let mut holder = Holder::new(&guests.0.pool, "holder", PAGES as usize + 1);
        holder.pages.retain(|page| page.server() == 1);
        let mut transfer = || match writes {
            true => holder.client.write_pages(&mut holder.pages[..1], &[7; PAGE_SIZE]),
            false => holder.client.read_pages(&holder.pages[..1], &mut [0; PAGE_SIZE]),
        };
        eventually(|| transfer().ok());
        guests.change(COUNTER);
        assert!(transfer().is_err());
        guests.assert_stopped_for_good();
    }
}

#[test]
fn a_newcomer_gets_no_page_of_a_frozen_holder_that_the_server_has_forgotten() {
    let mut guests = Guests::start(true);
    let snapshot = guests.snapshot();
    let holder = Holder::new(&guests.0.pool, "holder", 2 * PAGES as usize);
    holder.freeze();
    std::thread::sleep(Duration::from_millis(100));
    guests.restore(&snapshot);
    let newcomer = Client::connect(&guests.0.pool, Options::default()).unwrap();
    let mut pages = Vec::new();
    _ = newcomer.grab_up_to(PAGES as usize, Duration::from_secs(1), &mut pages);
    assert!(pages.iter().all(|page| page.server() == 0));
    guests.assert_stopped_for_good();
}

#[test]
fn a_running_member_gets_no_list_that_lacks_what_another_has_sealed() {
    let mut guests = Guests::start(true);
    let (_client, group) = guests.member();
    let snapshot = guests.snapshot();
    guests.job(seal_on_the_second_server);
    assert_eq!(eventually(|| group.list().ok()).len(), 1);
    guests.restore_but_for_the_seats(snapshot);
    assert_unanswered(group.list());
    guests.assert_stopped_for_good();
}

#[test]
fn a_running_reader_gets_no_parcel_that_another_has_freed() {
    let mut guests = Guests::start(true);
    let ((reader, _group), parcel) = (guests.member(), guests.job(seal_on_the_second_server));
    eventually(|| reader.read_parcel(&parcel, 0, &mut [0; 8]).ok());
    let snapshot = guests.snapshot();
    guests.job(|client, _| client.free_parcels(&[parcel]).unwrap());
    guests.restore_but_for_the_seats(snapshot);
    assert_unanswered(reader.read_parcel(&parcel, 0, &mut [0; 8]));
    guests.assert_stopped_for_good();
}

/// A job seals a parcel and exits. `change` then runs, and is undone. The job's next run must get no list.
fn undo_a_change_to_a_group(change: impl FnOnce(&Guests, ParcelRef)) {
    let mut guests = Guests::start(true);
    let old = guests.job(seal_on_the_second_server);
    let snapshot = guests.snapshot();
    change(&guests, old);
    guests.restore(&snapshot);
    let next = Client::connect(&guests.0.pool, Options::default()).unwrap();
    assert_unanswered(next.join_group("job", KEEP).and_then(|job| job.list()));
    guests.assert_stopped_for_good();
}

#[test]
fn a_restored_server_gives_no_list_from_before_a_free_and_a_seal() {
    undo_a_change_to_a_group(|guests, old| {
        guests.job(|client, job| {
            client.free_parcels(&[old]).unwrap();
            job.put(b"new", b"precious").unwrap();
        });
    });
}

#[test]
fn a_restored_server_does_not_bring_back_a_group_that_a_command_has_ended() {
    let mut guests = Guests::start(true);
    let (old, snapshot) = (guests.job(seal_on_the_second_server), guests.snapshot());
    assert!(admin::end_group(&guests.0.pool, 0, "job").unwrap());
    guests.restore(&snapshot);
    let next = Client::connect(&guests.0.pool, Options::default()).unwrap();
    assert_eq!(next.join_group("job", KEEP).unwrap().list().unwrap(), []);
    assert!(next.read_parcel(&old, 0, &mut [0; 8]).is_err());
    guests.assert_stopped_for_good();
}

/// Each node gets processors with these flags, and no firmware, whatever this machine is.
#[test]
fn a_guest_without_vmclock_serves_a_relayed_client_only_on_its_operators_word() {
    if !Command::new("unshare").args(["-Urm", "true"]).status().is_ok_and(|it| it.success()) {
        return keelring_harness::skip("this user cannot make namespaces");
    }
    for (processor, variable, flag, finding) in [
        ("fpu", "", "", "runs on bare metal"),
        ("hypervisor", "", "", "serves only its own"),
        ("hypervisor", "0", "", "serves only its own"),
        ("hypervisor", "1", "", "as its operator has stated"),
        ("hypervisor", "", "--never-restored", "as its operator has stated"),
    ] {
        let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
        let script = format!(
            "echo flags : {processor} > cpuinfo; mount --bind cpuinfo /proc/cpuinfo
            mount -t tmpfs none /sys; export KEELRING_NEVER_RESTORED={variable}
            exec $0 memnode --server 0 --region r --size 1GiB --vmclock none {flag} 2> log"
        );
        let mut node = Command::new("unshare");
        node.args(["-Urm", "sh", "-ec", &script, KEELRING]).current_dir(site.dir());
        node.env("KEELRING_POOL", site.pool_file());
        let _node = start(node);
        let _warden = Warden::start(&site.pool);
        format(&site.pool);
        assert!(succeeds(&site.pool_file(), "doctor").contains(finding), "{finding}");

        let (relay, mut far) = (Relay::start(&site.pool.servers[0]), site.pool.clone());
        far.servers[0] = relay.address().into();
        let refusal = Client::connect(&far, Options::default()).err().map(|it| it.to_string());
        assert_eq!(refusal.is_some(), finding.starts_with("serves only"), "{refusal:?}");
        let Some(refusal) = refusal else { continue };
        far.save(site.dir().join("far.toml")).unwrap();
        let log = fs::read_to_string(site.dir().join("log")).unwrap();
        for cure in ["VMClock", "--never-restored", "KEELRING_NEVER_RESTORED=1"] {
            assert!(refusal.contains(cure) && log.contains(cure), "{refusal}\n{log}");
            fails(&site.dir().join("far.toml"), "doctor", cure);
        }
    }
}
