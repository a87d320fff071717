//! `keelring scratch`. Each test mounts in a namespace of its own.
//!
//! Where the machine allows no such mounts, a test checks the command's refusal instead, and says so.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use keelring_harness::Process;
use keelring_lab::Cluster;
use rustix::fs::{Advice, FallocateFlags, XattrFlags, fadvise, fallocate, getxattr, setxattr};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::fixture::{
    KEELRING, PAGES, command, eventually, fails, governed, json, spec, start, succeeds,
};

const MIB: usize = 1 << 20;
const ALL_PAGES: u64 = 2 * PAGES as u64;
const NEEDS: &str = "needs root, FUSE and loop devices";

/// A pool of 32 MiB, and an empty directory.
struct Site {
    cluster: Cluster,
    directory: PathBuf,
}

impl Site {
    fn new() -> Site {
        let cluster = governed(&spec(2));
        let directory = cluster.pool_file().with_file_name("scratch");
        fs::create_dir(&directory).unwrap();
        Site { cluster, directory }
    }

    /// The file system is larger than the pool.
    fn line(&self) -> String {
        format!("scratch {} --size 1GiB", self.directory.display())
    }

    fn start(&self) -> Process {
        start(command(&self.cluster.pool_file(), &self.line())).0
    }

    fn create(&self, name: &str) -> File {
        File::create_new(self.directory.join(name)).unwrap()
    }

    /// A file that is in the pool, and not in the kernel's cache.
    fn store(&self, name: &str, bytes: &[u8]) -> File {
        let file = self.create(name);
        file.write_all_at(bytes, 0).unwrap();
        evict(&file).unwrap();
        file
    }

    fn await_free(&self, is_right: impl Fn(u64) -> bool) {
        eventually(|| {
            let audit = json(&self.cluster.pool_file(), "audit");
            let free = |server: usize| audit["servers"][server]["free"].as_u64();
            is_right(free(0)? + free(1)?).then_some(())
        });
    }

    fn mounts(&self) -> usize {
        mounts_on(&self.directory)
    }

    /// Stops the command, which must leave nothing behind. Gives its exit code.
    fn stop(&self, mut scratch: Process) -> Option<i32> {
        kill_process(Pid::from_child(scratch.child()), Signal::TERM).unwrap();
        let status = eventually(|| scratch.exited());
        assert_eq!(self.mounts(), 0);
        self.await_free(|free| free == ALL_PAGES);
        status.code()
    }
}

fn mounts_on(directory: &Path) -> usize {
    let table = fs::read_to_string("/proc/self/mounts").unwrap();
    table.matches(directory.to_str().unwrap()).count()
}

/// Runs the calling test again in a process that has a mount namespace of its own.
fn with_mounts(test: fn(Site)) {
    const INSIDE: &str = "KEELRING_TEST_HAS_OWN_MOUNTS";
    if std::env::var_os(INSIDE).is_some() {
        return test(Site::new());
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let opens = |path| File::options().read(true).write(true).open(path).is_ok();
    let runs = |program, arguments: &[&str]| {
        Command::new(program).args(arguments).output().is_ok_and(|it| it.status.success())
    };
    let has_devices = opens("/dev/fuse") && opens("/dev/loop-control");
    let refusal = if !(has_devices && runs("unshare", &["--mount", "true"])) {
        NEEDS
    } else if !runs("mkfs.ext4", &["-V"]) {
        "install e2fsprogs"
    } else {
        let mut again = Command::new("unshare");
        again.arg("--mount").arg(std::env::current_exe().unwrap()).args(["--exact", &name]);
        let output = again.env(INSIDE, "1").output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        return assert!(said.contains("ok. 1 passed"), "{said}");
    };
    let site = Site::new();
    fails(&site.cluster.pool_file(), &site.line(), refusal);
    keelring_harness::skip(&format!("only this error was checked: {refusal}"));
}

/// Bytes in which no word is zero, or like another.
fn rows(seed: u64, len: usize) -> Vec<u8> {
    (1..).flat_map(|word: u64| (!(seed << 40 | word)).to_le_bytes()).take(len).collect()
}

/// Writes a file back and drops it from the cache, as a lack of memory would.
fn evict(file: &File) -> io::Result<()> {
    let synced = file.sync_all();
    fadvise(file, 0, None, Advice::DontNeed).unwrap();
    synced
}

/// How many blocks give an I/O error. Every other block must be right.
#[track_caller]
fn unreadable(file: &File, bytes: &[u8]) -> usize {
    let mut errors = 0;
    for (block, expected) in bytes.chunks(4096).enumerate() {
        let mut found = vec![0; expected.len()];
        match file.read_exact_at(&mut found, block as u64 * 4096) {
            Ok(()) => assert!(found == expected, "block {block} begins with {:?}", &found[..8]),
            Err(error) => {
                assert_eq!(error.raw_os_error(), Some(libc::EIO), "{error}");
                errors += 1;
            }
        }
    }
    errors
}

#[test]
fn files_live_in_the_pool_until_they_are_deleted() {
    with_mounts(|site| {
        chown(&site.directory, Some(1234), Some(5678)).unwrap();
        fs::set_permissions(&site.directory, Permissions::from_mode(0o1770)).unwrap();
        let scratch = site.start();
        let root = site.directory.metadata().unwrap();
        assert_eq!((root.uid(), root.gid(), root.mode() & 0o7777), (1234, 5678, 0o1770));
        fails(&site.cluster.pool_file(), &site.line(), "another `keelring scratch`");

        // Together, the rounds write more than the pool holds.
        for round in 0..3 {
            let mut bytes = rows(round, 16 * MIB + 123);
            let file = site.store("run", &bytes);
            site.await_free(|free| free < ALL_PAGES / 2);
            bytes[4000..9000].fill(7);
            file.write_all_at(&bytes[4000..9000], 4000).unwrap();
            evict(&file).unwrap();
            assert_eq!(unreadable(&file, &bytes), 0);
            drop(file);
            fs::remove_file(site.directory.join("run")).unwrap();
            site.await_free(|free| free > ALL_PAGES / 2);
        }
        let open = site.store("open", &rows(0, 4096));
        assert_eq!(site.stop(scratch), Some(0));
        assert_eq!(unreadable(&open, &rows(0, 4096)), 1);
    });
}

fn fill_a_directory_of_the_default_size(site: Site) {
    let line = format!("scratch {}/", site.directory.display());
    let (scratch, _) = start(command(&site.cluster.pool_file(), &line));
    let (kept, large) = (site.store("kept", &rows(0, MIB)), site.create("large"));
    let refusal = large.write_all_at(&rows(1, 40 * MIB), 0).unwrap_err();
    assert_eq!(refusal.kind(), io::ErrorKind::StorageFull);
    evict(&large).unwrap();
    assert_eq!(unreadable(&kept, &rows(0, MIB)), 0);
    assert_eq!(site.stop(scratch), Some(0));
}

#[test]
fn a_directory_of_the_default_size_fills_up_before_the_pool_and_keeps_its_files() {
    with_mounts(fill_a_directory_of_the_default_size);
}

#[test]
fn the_default_size_is_within_the_clients_limit() {
    with_mounts(|site| {
        succeeds(&site.cluster.pool_file(), "limit 16MiB");
        fill_a_directory_of_the_default_size(site);
    });
}

#[test]
fn the_default_size_is_within_the_teams_limit() {
    with_mounts(|site| {
        succeeds(&site.cluster.pool_file(), "limit 16MiB --client keelring* --together");
        fill_a_directory_of_the_default_size(site);
    });
}

#[test]
fn a_write_waits_for_silent_servers() {
    with_mounts(|mut site| {
        let (scratch, bytes) = (site.start(), rows(0, 16 * MIB));
        let file = site.create("run");
        file.write_all_at(&bytes, 0).unwrap();
        (0..2).for_each(|server| site.cluster.kill(server));
        // By then the client hands out none of its reserves.
        std::thread::sleep(Duration::from_secs(3));
        std::thread::scope(|threads| {
            threads.spawn(|| evict(&file).unwrap());
            std::thread::sleep(Duration::from_secs(33));
            (0..2).for_each(|server| site.cluster.restart(server).unwrap());
        });
        assert_eq!(unreadable(&file, &bytes), 0);
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn a_stop_leaves_the_mounts_of_a_later_start_alone() {
    with_mounts(|site| {
        let mut earlier = site.start();
        while site.mounts() > 0 {
            assert!(
                Command::new("umount").arg("-l").arg(&site.directory).status().unwrap().success()
            );
        }
        let later = site.start();
        site.store("run", b"rows");
        kill_process(Pid::from_child(earlier.child()), Signal::TERM).unwrap();
        eventually(|| earlier.exited());
        assert_eq!(fs::read(site.directory.join("run")).unwrap(), b"rows");
        assert_eq!(site.stop(later), Some(0));
    });
}

#[test]
fn a_stop_unmounts_a_directory_whose_parent_was_renamed() {
    with_mounts(|mut site| {
        let [old, new] = ["old", "new"].map(|name| site.directory.join(name));
        site.directory = old.join("spill");
        fs::create_dir_all(&site.directory).unwrap();
        let scratch = site.start();
        fs::rename(old, &new).unwrap();
        site.directory = new.join("spill");
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn programs_may_lock_the_directory_and_its_parent() {
    with_mounts(|site| {
        let scratch = site.start();
        let locked = [".", ".."].map(|name| File::open(site.directory.join(name)).unwrap());
        locked.iter().for_each(|file| file.try_lock().unwrap());
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn a_write_waits_for_a_full_pool_and_no_file_is_lost() {
    with_mounts(|site| {
        let (scratch, bytes) = (site.start(), rows(0, 16 * MIB));
        let kept = site.store("kept", &rows(1, MIB));
        let rival = keelring::Client::open(site.cluster.pool_file()).unwrap();
        let grab = |_| eventually(|| rival.grab_within(Duration::from_secs(1)).ok());
        let taken = Vec::from_iter((0..ALL_PAGES * 5 / 8).map(grab));
        let file = std::thread::scope(|threads| {
            let writer = threads.spawn(|| site.store("large", &bytes));
            std::thread::sleep(Duration::from_secs(13));
            assert!(!writer.is_finished());
            drop((taken, rival));
            writer.join().unwrap()
        });
        assert_eq!(unreadable(&file, &bytes) + unreadable(&kept, &rows(1, MIB)), 0);
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn a_stop_ends_the_wait_for_a_full_pool_with_errors_and_no_wrong_byte() {
    with_mounts(|site| {
        let (scratch, bytes) = (site.start(), rows(0, 40 * MIB));
        let file = site.create("large");
        std::thread::scope(|threads| {
            threads.spawn(|| assert!(file.write_all_at(&bytes, 0).and(evict(&file)).is_err()));
            site.await_free(|free| free < ALL_PAGES / 8);
            assert_eq!(site.stop(scratch), Some(0));
        });
        assert!(unreadable(&file, &bytes) > 0);
    });
}

#[test]
fn a_lease_that_is_lost_while_nobody_reads_is_reported() {
    with_mounts(|site| {
        let mut scratch = site.start();
        rustix::fs::syncfs(site.store("run", &rows(0, MIB))).unwrap();
        scratch.pause();
        site.await_free(|free| free == ALL_PAGES);
        scratch.resume();
        let refusal = eventually(|| File::open(site.directory.join("run")).err());
        assert_eq!(refusal.raw_os_error(), Some(libc::EIO));
        assert_eq!(site.stop(scratch), Some(1));
    });
}

#[test]
fn a_failed_directory_returns_its_other_pages_at_once_and_refuses_new_files() {
    with_mounts(|site| {
        // The file is larger than one server.
        let (scratch, bytes) = (site.start(), rows(0, 20 * MIB));
        let file = site.store("large", &bytes);
        succeeds(&site.cluster.pool_file(), "format --server 0 --force");
        site.await_free(|free| free == ALL_PAGES);
        assert!(unreadable(&file, &bytes) > 0);
        let refusal = File::create(site.directory.join("next")).unwrap_err();
        assert_eq!(refusal.raw_os_error(), Some(libc::EIO));
        assert_eq!(site.stop(scratch), Some(1));
    });
}

#[test]
fn under_nohup_a_hang_up_costs_no_file() {
    with_mounts(|site| {
        let mut nohup = Command::new("nohup");
        nohup.env("KEELRING_POOL", site.cluster.pool_file()).arg(KEELRING);
        nohup.args(site.line().split(' '));
        let (mut scratch, _) = start(nohup);
        let file = site.store("run", &rows(0, MIB));
        kill_process(Pid::from_child(scratch.child()), Signal::HUP).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        assert_eq!(unreadable(&file, &rows(0, MIB)), 0);
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn the_directory_keeps_its_access_control_lists() {
    with_mounts(|site| {
        // Version 2, and then user::rwx, user:1234:rwx, group::---, mask::rwx and other::---.
        let words: [u32; _] = [2, 0x7_0001, !0, 0x7_0002, 1234, 4, !0, 0x7_0010, !0, 32, !0];
        let acl = words.map(u32::to_le_bytes).concat();
        let names = ["system.posix_acl_access", "system.posix_acl_default"];
        for name in names {
            setxattr(&site.directory, name, &acl, XattrFlags::empty()).unwrap();
        }
        let scratch = site.start();
        for name in names {
            let mut found = vec![0; acl.len()];
            getxattr(&site.directory, name, &mut found[..]).unwrap();
            assert_eq!(found, acl);
        }
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn a_lost_lease_gives_errors() {
    with_mounts(|site| {
        let (mut scratch, bytes) = (site.start(), rows(0, MIB));
        let file = site.store("run", &bytes);
        scratch.pause();
        site.await_free(|free| free == ALL_PAGES);
        scratch.resume();
        assert_eq!(unreadable(&file, &bytes), 256);
        assert_eq!(site.stop(scratch), Some(1));
    });
}

#[test]
fn a_kill_gives_no_wrong_byte_and_the_next_start_cleans_up() {
    with_mounts(|site| {
        let (mut scratch, bytes) = (site.start(), rows(0, MIB));
        let stored = site.store("stored", &bytes);
        let cached = [site.create("plain"), site.create("allocated")];
        _ = fallocate(&cached[1], FallocateFlags::empty(), 0, MIB as u64);
        cached.iter().for_each(|file| file.write_all_at(&bytes, 0).unwrap());
        scratch.kill();
        assert_eq!(unreadable(&stored, &bytes), 256);
        for file in &cached {
            assert!(evict(file).is_err());
            assert!(unreadable(file, &bytes) > 0);
        }

        let scratch = site.start();
        assert_eq!((site.mounts(), fs::read_dir(&site.directory).unwrap().count()), (2, 0));
        assert_eq!(unreadable(&site.store("stored", &rows(1, MIB)), &rows(1, MIB)), 0);
        assert_eq!(unreadable(&stored, &bytes), 256);
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn a_kill_ends_the_last_process_of_a_container() {
    with_mounts(|site| {
        let mut alone = Command::new("unshare");
        alone.args(["--mount", KEELRING]).args(site.line().split(' '));
        alone.env("KEELRING_POOL", site.cluster.pool_file());
        let (mut scratch, _) = start(alone);
        let path = format!("/proc/{}/root{}/run", scratch.child().id(), site.directory.display());
        fs::write(path, rows(0, MIB)).unwrap();
        scratch.child().kill().unwrap();
        eventually(|| scratch.exited());
        site.await_free(|free| free == ALL_PAGES);
    });
}

#[test]
fn a_bad_directory_or_size_is_refused() {
    with_mounts(|site| {
        let (file, directory) = (site.cluster.pool_file(), site.directory.display());
        fails(&file, &format!("scratch {directory} --size 1KiB"), "--size must be");
        fails(&file, &format!("scratch {directory}/missing"), "as a directory");
        site.create("precious");
        fails(&file, &format!("scratch {directory}/precious"), "as a directory");
        fails(&file, &site.line(), "is not empty");
        assert_eq!(site.mounts(), 0);
    });
}

#[test]
fn missing_privileges_are_named() {
    with_mounts(|site| {
        const CAP_SYS_ADMIN: libc::c_ulong = 21;
        let mut command = command(&site.cluster.pool_file(), &site.line());
        // SAFETY: the child makes one system call, which takes no pointer.
        unsafe {
            command.pre_exec(|| match libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_ADMIN) {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            })
        };
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(NEEDS), "{output:?}");
    });
}

#[test]
fn a_start_that_waits_for_pages_does_not_keep_their_holder_from_stopping() {
    with_mounts(|site| {
        let (mut first, file) = (site.start(), site.create("large"));
        let neighbour = site.directory.with_file_name("neighbour");
        fs::create_dir(&neighbour).unwrap();
        let line = format!("scratch {} --size 1GiB", neighbour.display());
        std::thread::scope(|threads| {
            threads.spawn(|| file.write_all_at(&rows(0, 40 * MIB), 0).and(evict(&file)));
            site.await_free(|free| free == 0);
            let mut second = command(&site.cluster.pool_file(), &line);
            second.stdout(std::process::Stdio::piped());
            let mut second = Process::spawn(second).unwrap();
            std::thread::sleep(Duration::from_secs(3));
            kill_process(Pid::from_child(first.child()), Signal::TERM).unwrap();
            assert!(eventually(|| first.exited()).success());
            assert!(second.first_line().unwrap().contains("holds up to"));
        });
    });
}

#[test]
fn a_start_that_hangs_does_not_hold_up_a_neighbours_stop() {
    with_mounts(|site| {
        let (mut first, file) = (site.start(), site.create("large"));
        let neighbour = site.directory.with_file_name("neighbour");
        fs::create_dir(&neighbour).unwrap();
        let line = format!("scratch {} --size 1GiB", neighbour.display());
        std::thread::scope(|threads| {
            threads.spawn(|| file.write_all_at(&rows(0, 40 * MIB), 0).and(evict(&file)));
            site.await_free(|free| free == 0);
            let mut second = Process::spawn(command(&site.cluster.pool_file(), &line)).unwrap();
            eventually(|| (mounts_on(&neighbour) > 0).then_some(()));
            kill_process(Pid::from_child(second.child()), Signal::STOP).unwrap();
            kill_process(Pid::from_child(first.child()), Signal::TERM).unwrap();
            assert!(eventually(|| first.exited()).success());
            assert_eq!(site.mounts(), 0);
        });
    });
}

#[test]
fn a_directory_beneath_one_that_is_bound_onto_itself_is_mounted_and_cleared() {
    with_mounts(|mut site| {
        let mount = |options: &str, paths: &[&Path]| {
            let mut mount = Command::new("mount");
            assert!(mount.args(options.split(' ')).args(paths).status().unwrap().success());
        };
        mount("--make-shared -t tmpfs none", &[&site.directory]);
        let bound = site.directory.join("tmp");
        site.directory = bound.join("spill");
        fs::create_dir_all(&site.directory).unwrap();
        mount("--bind", &[&bound, &bound]);
        drop(site.start());
        assert_eq!(site.mounts(), 4, "the kernel repeats each of the killed command's mounts");
        let scratch = site.start();
        site.store("run", &rows(0, MIB));
        assert_eq!(site.stop(scratch), Some(0));
    });
}

#[test]
fn ctrl_c_may_be_held_down() {
    with_mounts(|site| {
        let mut line = command(&site.cluster.pool_file(), &site.line());
        line.process_group(0);
        let mut scratch = start(line).0;
        while scratch.exited().is_none() {
            _ = kill_process_group(Pid::from_child(scratch.child()), Signal::INT);
            std::thread::sleep(Duration::from_micros(200));
        }
        assert_eq!(site.mounts(), 0);
    });
}
