//! Some of a node's threads get no processor, while another thread goes on answering at once.
//!
//! This test finds the node's threads by their names, so it has a process to itself.

use std::time::{Duration, Instant};

use keelring::admin::{self, Format};
use keelring::{Client, Options, Pool};
use keelring_harness::fixture::{TIMEOUT, eventually, short_leased};
use keelring_node::{Config, Node};

/// Well over a lease.
const STALL: Duration = Duration::from_secs(7);

/// Well over the time after which a node that lets nobody in ends its sessions.
const LONG_STALL: Duration = Duration::from_secs(15);

/// Makes the thread of this name sleep for [`STALL`] or [`LONG_STALL`], wherever it is.
fn stall(name: &str, is_long: bool) {
    extern "C" fn sleep(signal: libc::c_int) {
        std::thread::sleep(if signal == libc::SIGUSR2 { LONG_STALL } else { STALL });
    }
    let signal = if is_long { libc::SIGUSR2 } else { libc::SIGUSR1 };
    let mut tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap());
    let has_name = |task: &std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("comm")).is_ok_and(|comm| comm.trim() == name)
    };
    let thread: libc::pid_t =
        tasks.find(has_name).unwrap().file_name().to_str().unwrap().parse().unwrap();
    // SAFETY: the handler only sleeps, which is allowed in a signal handler.
    unsafe {
        libc::signal(signal, sleep as *const () as libc::sighandler_t);
        assert_eq!(libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, signal), 0);
    }
}

#[test]
fn clients_that_the_node_keeps_waiting_are_not_evicted_by_a_warden_that_it_answers() {
    let (folder, geometry) = (tempfile::tempdir_in("/dev/shm").unwrap(), short_leased(65_536));
    let mut pool = Pool::new("test", Vec::new());
    let config = Config::new(folder.path().join("region"), geometry.region_len(), pool.key.clone());
    let node =
        Node::start(Config { threads: 2, listen: ([127, 0, 0, 1], 0).into(), ..config }).unwrap();
    pool.servers.push(node.address().to_string());
    pool.wardens.addresses.insert(keelring_harness::free_address(None).unwrap());
    let _warden = keelring_harness::Warden::start(&pool);
    admin::format(&pool, 0, &Format { geometry, shuffle: None, force: false }).unwrap();

    // Sessions go to the two workers in turn.
    let holders = [1, 2, 3, 4].map(|mark| {
        let client = Client::connect(&pool, Options::default().with_deadline(TIMEOUT)).unwrap();
        let mut page = eventually(|| client.grab().ok());
        eventually(|| page.write(0, &[mark]).ok());
        (client, page, mark)
    });
    stall("memnode-listen", false);
    stall("memnode-1", false);
    eventually(|| holders.iter().find(|holder| holder.0.stats().servers[0].problem.is_some()));
    std::thread::sleep(STALL);

    let assert_all_kept = || {
        for (client, page, mark) in &holders {
            let mut found = [0];
            eventually(|| {
                assert_eq!(client.stats().leases_lost, 0);
                page.read(0, &mut found).ok()
            });
            assert_eq!(found, [*mark]);
        }
    };
    assert_all_kept();

    // A detector that kept its session would evict the others after a minute. So none may keep it.
    stall("memnode-listen", true);
    let ends_at = Instant::now() + LONG_STALL;
    while holders.iter().any(|holder| holder.0.stats().servers[0].problem.is_none()) {
        assert!(Instant::now() < ends_at, "a node that lets nobody in goes on serving a detector");
        std::thread::sleep(Duration::from_millis(50));
    }
    std::thread::sleep(ends_at - Instant::now());
    assert_all_kept();
}
