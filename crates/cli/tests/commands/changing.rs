//! `limit`, `evict`, `server` and `key`, on a pool whose clients keep running.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use keelring::admin::{Observer, SeatSnapshot};
use keelring::{Busy, Client, Error, Options, Page, Pool};
use keelring_harness::{Process, Relay, free_address};
use keelring_lab::Cluster;
use keelring_protocol::council::Report;
use keelring_protocol::layout::{
    CaughtUpWord, FORMAT_WORD, FormatWord, HEADER_LEN, Layout, SETTINGS_WORD, SettingsWord,
};

use crate::fixture::{
    Holder, PAGES, TIMEOUT, await_adoption, cluster, command, eventually, fails, governed, json,
    scrape, spec, start, succeeds, tamper,
};

fn connect(file: &Path, name: &str) -> Client {
    Client::connect(&Pool::load(file).unwrap(), Options::default().with_name(name)).unwrap()
}

/// Grabs single pages until the client is refused for good, and says why it was.
fn grab_all(client: &Client, pages: &mut Vec<Page>) -> Error {
    eventually(|| {
        loop {
            match client.grab() {
                Ok(page) => pages.push(page),
                Err(error @ (Error::Empty | Error::Busy(Busy::OverLimit))) => return Some(error),
                Err(Error::Busy(_)) => return None,
                Err(error) => panic!("{error}"),
            }
        }
    })
}

/// Waits until a client that takes all it can has exactly so many pages.
#[track_caller]
fn gets_exactly(client: &Client, pages: &mut Vec<Page>, count: u32) -> Error {
    let refusal =
        eventually(|| Some(grab_all(client, pages)).filter(|_| pages.len() >= count as usize));
    assert_eq!(pages.len(), count as usize);
    refusal
}

fn copy_of(file: &Path, name: &str) -> PathBuf {
    let copy = file.with_extension(name);
    fs::copy(file, &copy).unwrap();
    copy
}

/// A node that no pool file lists yet, and its address.
fn spare_node(cluster: &Cluster, name: &str) -> (Process, String) {
    let (address, region) = (free_address(None).unwrap(), cluster.region(0).with_extension(name));
    let line = format!("memnode --listen {address} --size 64MiB --region {}", region.display());
    (start(command(&cluster.pool_file(), &line)).0, address)
}

#[test]
fn a_limit_binds_new_and_running_clients_by_the_closest_name() {
    let cluster = governed(&spec(2));
    let file = cluster.pool_file();
    succeeds(&file, "limit 100");
    succeeds(&file, "limit 4MiB --client sorter-*");
    let (plain, sorter) = (connect(&file, "plain"), connect(&file, "sorter-7"));
    let (mut few, mut many) = (Vec::new(), Vec::new());
    assert!(matches!(gets_exactly(&plain, &mut few, 100), Error::Busy(Busy::OverLimit)));
    gets_exactly(&sorter, &mut many, 1024);
    assert!(plain.stats().refused_over_limit > 0);

    // A client that is over a lower limit keeps what it has.
    succeeds(&file, "limit --unset --client sorter-*");
    succeeds(&file, "limit unlimited --client plain");
    gets_exactly(&plain, &mut few, 2 * PAGES - 1024);
    few.clear();
    many.truncate(500);
    let is_refused = || matches!(sorter.grab(), Err(Error::Busy(Busy::OverLimit)));
    eventually(|| (sorter.stats().reserved == 0 && is_refused()).then_some(()));
    assert!(many.iter().all(Page::is_held));

    let limits = serde_json::json!({ "default": 100, "exceptions": { "plain": null } });
    assert_eq!(json(&file, "limit"), limits);
    fails(&file, "limit plenty", "a size such as 8GiB");
    fails(&file, "limit 5 --client a*b", "can only end a name");
}

#[test]
fn a_reserve_on_a_server_that_is_down_uses_up_none_of_a_limit() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    succeeds(&file, "limit 8");
    let (client, mut pages) = (connect(&file, "small"), Vec::new());
    pages.push(client.grab_within(TIMEOUT).unwrap());
    let stocked = eventually(|| client.stats().servers.iter().position(|it| it.reserved > 0));
    cluster.kill(stocked);
    eventually(|| (!client.stats().servers[stocked].reachable).then_some(()));
    gets_exactly(&client, &mut pages, 8);

    cluster.restart(stocked).unwrap();
    eventually(|| {
        assert!(client.grab().is_err());
        client.stats().servers[stocked].reachable.then_some(())
    });
    gets_exactly(&client, &mut pages, 8);
}

#[test]
fn settings_outlive_a_killed_writer_a_corrupt_copy_and_the_loss_of_each_server() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let default = || json(&file, "limit")["default"].as_u64();
    let word = |cluster: &Cluster, server| {
        let bytes = tamper(cluster.pool(), server, |work| work.read_word(SETTINGS_WORD));
        SettingsWord::from_word(u64::from_le_bytes(bytes.try_into().unwrap()))
    };
    let unclaimed = word(&cluster, 0);
    let claimed = unclaimed.with_next_claim().word();
    tamper(cluster.pool(), 0, |work| work.cas(SETTINGS_WORD, unclaimed.word(), claimed));
    assert!(word(&cluster, 0).is_claimed());
    cluster.kill(1);
    succeeds(&file, "limit 7");
    assert_eq!(default(), Some(7));

    // The later change wins, although its author never saw the earlier one.
    cluster.kill(0);
    cluster.restart(1).unwrap();
    succeeds(&file, "limit 8");
    cluster.wardens()[0].pause();
    cluster.restart(0).unwrap();
    let doctor = || String::from_utf8(command(&file, "doctor").output().unwrap().stdout).unwrap();
    assert!(doctor().contains("servers [0] have missed a change"));

    let copy = Layout::new(spec(2).geometry(), 0).settings(word(&cluster, 0).current);
    tamper(cluster.pool(), 0, |work| work.write(copy, &[0xff; 8]));
    cluster.wardens()[0].resume();
    assert_eq!(default(), Some(8));
    eventually(|| (!doctor().contains("missed a change")).then_some(()));
    for server in [1, 0] {
        cluster.kill(server);
        fs::remove_file(cluster.region(server)).unwrap();
        cluster.restart(server).unwrap();
        succeeds(&file, &format!("format --server {server}"));
        assert_eq!(default(), Some(8));
    }
}

#[test]
fn corrupt_settings_lose_no_limit() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "limit 55");
    for serial in 0..SettingsWord::BUFFERS {
        let copy = Layout::new(spec(1).geometry(), 0).settings(serial);
        tamper(cluster.pool(), 0, |work| work.write(copy, &[0xff; 8]));
    }
    assert_eq!(json(&file, "limit --save")["default"], 55);
    assert_eq!(Pool::load(&file).unwrap().limits["*"], keelring::admin::Limit::Pages(55));
    await_adoption(cluster.pool());
    gets_exactly(&connect(&file, "plain"), &mut Vec::new(), 55);
}

#[test]
fn a_command_says_how_to_start_a_warden_and_is_busy_without_a_majority() {
    let (bare, mut cluster) =
        (cluster(&spec(1)), cluster(&keelring_lab::workload::PoolSpec { wardens: 3, ..spec(1) }));
    std::thread::scope(|scope| {
        let file = bare.pool_file();
        scope.spawn(move || {
            fails(&file, "limit 5", "keelring warden --pool");
            let _warden = crate::fixture::warden(&file);
            assert!(json(&file, "limit")["default"].is_null());
        });
        let file = cluster.pool_file();
        (0..3).for_each(|_| cluster.start_warden().unwrap());
        succeeds(&file, "limit 5");
        _ = eventually(|| {
            let reports = keelring::admin::wardens(cluster.pool()).unwrap();
            reports.into_iter().find(|(_, report)| {
                matches!(report, Ok(Report::Leads(all)) if all.iter().filter(|it| it.is_up).count() == 3)
            })
        });
        cluster.wardens().truncate(1);
        let outcome = keelring::admin::set_limit(cluster.pool(), "*", None);
        assert!(matches!(outcome, Err(Error::Busy(Busy::Undecided))), "{outcome:?}");
        gets_exactly(&connect(&file, "plain"), &mut Vec::new(), 5);
    });
}

#[test]
fn a_node_with_an_empty_volume_lends_again_by_itself_and_keeps_its_rack() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    assert!(succeeds(&file, "server rack 1 east-7").contains("east-7"));
    fails(&file, &format!("server rack 1 {:033}", 0), "up to 32 bytes");
    cluster.kill(1);
    fs::remove_file(cluster.region(1)).unwrap();
    cluster.restart(1).unwrap();
    gets_exactly(&connect(&file, "holder"), &mut Vec::new(), 2 * PAGES);
    let now = keelring::admin::configuration(cluster.pool()).unwrap().settings;
    assert_eq!((now.rack(0), now.rack(1), now.pages(1)), (None, Some("east-7"), Some(PAGES)));
}

#[test]
fn a_server_that_is_removed_and_added_again_keeps_its_rack_unless_it_gets_another() {
    let cluster = governed(&spec(2));
    let (file, address) = (cluster.pool_file(), &cluster.pool().servers[1]);
    succeeds(&file, "server rack 1 east-7");
    for (flag, rack) in [("", "east-7"), (" --rack west-2", "west-2")] {
        succeeds(&file, "server drain 1");
        succeeds(&file, "server remove 1");
        succeeds(&file, &format!("server add {address}{flag}"));
        let now = keelring::admin::configuration(cluster.pool()).unwrap().settings;
        assert_eq!(now.rack(1), Some(rack));
    }
}

#[test]
fn servers_that_come_back_blank_in_another_order_keep_their_numbers_and_racks() {
    let mut cluster = governed(&spec(3));
    let (file, addresses) =
        (copy_of(&cluster.pool_file(), "operator"), cluster.pool().servers.clone());
    for server in [1, 2] {
        succeeds(&file, &format!("server rack {server} east"));
        succeeds(&file, &format!("server drain {server}"));
        succeeds(&file, &format!("server remove {server}"));
        cluster.kill(server);
        fs::remove_file(cluster.region(server)).unwrap();
        cluster.restart(server).unwrap();
    }
    for server in [2, 1] {
        succeeds(&file, &format!("server add {} --pages {PAGES}", addresses[server]));
    }
    let now = keelring::admin::configuration(cluster.pool()).unwrap();
    assert_eq!(now.pool.servers, addresses);
    assert_eq!([1, 2].map(|server| now.settings.rack(server)), [Some("east"); 2]);
}

#[test]
fn an_evicted_writer_is_told_and_stays_out_and_its_pages_wait_a_lease() {
    let cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let mut warden = command(&file, "warden");
    warden.stderr(Stdio::piped());
    let (mut warden, _) = start(warden);
    let (victim, twin) = (connect(&file, "greedy"), connect(&file, "greedy"));
    let mut pages = Vec::new();
    gets_exactly(&victim, &mut pages, 2 * PAGES);

    fails(&file, "evict nobody --yes", "no such client");
    fails(&file, "evict greedy --yes", "2 processes have that name");
    let listing = command(&file, "evict greedy").output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let row = listing.lines().find(|row| row.contains("8,192 pages")).unwrap();
    let evict = format!("evict --id {}", row.split_whitespace().nth(1).unwrap());
    fails(&file, &evict, "add --yes");
    pages[0].write(0, b"still mine").unwrap();

    let began = Instant::now();
    succeeds(&file, &format!("{evict} --yes --no-wait"));
    assert!(succeeds(&file, "status").contains("evicted"));
    eventually(|| matches!(pages[0].write(0, b"mine"), Err(Error::LeaseLost { .. })).then_some(()));
    let first = eventually(|| twin.grab().ok());
    assert!(began.elapsed() > Duration::from_secs(4));
    gets_exactly(&twin, &mut vec![first], 2 * PAGES);
    eventually(|| matches!(victim.grab_within(TIMEOUT), Err(Error::Evicted)).then_some(()));
    assert!(pages.iter().all(|page| !page.is_held()));
    victim.close().unwrap();

    let mut lines = BufReader::new(warden.child().stderr.take().unwrap()).lines();
    let [decision, log] = [(); 2].map(|()| lines.next().unwrap().unwrap());
    assert!(decision.contains("asked to evict the client"), "{decision}");
    assert!(
        log.contains("took back 4096 pages from \"greedy\"") && log.contains("evicted"),
        "{log}"
    );
}

#[test]
fn evict_finishes_the_job_itself_and_a_victim_that_slept_through_it_stays_out() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    let holder = Holder::new(cluster.pool(), "idler", 100);
    holder.freeze();
    assert!(succeeds(&file, "evict idler --yes").contains("The pages are back"));
    holder.thaw();
    eventually(|| matches!(holder.client.grab(), Err(Error::Evicted)).then_some(()));
    assert_eq!(json(&file, "audit")["servers"][0]["free"], PAGES);
}

#[test]
fn changes_are_confirmed_and_dead_machines_removed_although_one_server_is_left() {
    let mut cluster = governed(&spec(3));
    let file = cluster.pool_file();
    let holder = Holder::new(cluster.pool(), "idler", 2 * PAGES as usize + 1);
    cluster.kill(2);
    succeeds(&file, "limit 1GiB");
    succeeds(&file, "server drain 2");
    cluster.kill(1);
    holder.freeze();
    fails(&file, "evict idler --yes", "only on the servers that answer");
    assert_eq!(json(&file, "status")["servers"][0]["held"], 0);
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 2 --force --stopped");
    succeeds(&file, "limit 55");
    assert_eq!(json(&file, "limit")["default"], 55);
    succeeds(&file, "server remove 1 --force --stopped");
    succeeds(&file, "limit 56");
}

/// While one node of two is down, the default limit is unset, and a scheduler sets and unsets a limit
/// for each of 300 jobs. When the node is back, the default stays unset.
#[test]
fn an_unset_on_one_server_outlasts_the_outage() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    succeeds(&file, "limit 10");
    cluster.kill(1);
    succeeds(&file, "limit --unset");
    for job in 0..300 {
        for change in ["1GiB", "--unset"] {
            succeeds(&file, &format!("limit {change} --client job-{job}"));
        }
    }
    std::thread::sleep(Duration::from_secs(1));
    cluster.restart(1).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    connect(&file, "greedy").grab_exact(100, Duration::from_secs(2), &mut Vec::new()).unwrap();
    assert!(json(&file, "limit")["default"].is_null());
}

#[test]
fn evict_does_not_say_that_the_pages_of_a_silent_server_are_back() {
    let mut cluster = governed(&spec(3));
    let file = cluster.pool_file();
    let holder = Holder::new(cluster.pool(), "idler", 2 * PAGES as usize + 1);
    cluster.kill(1);
    holder.freeze();
    let output = command(&file, "evict idler --yes").output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains("only on the servers that answer"), "{said}");
    assert!(!said.contains("The pages are back."), "{said}");
    assert_eq!(json(&file, "status")["servers"][0]["held"], 0);
}

/// The test plays a second command, which sets its limit later and gets to the file first.
#[test]
fn the_file_gets_the_later_of_two_limits() {
    let cluster = governed(&spec(2));
    let file = cluster.pool_file();
    succeeds(&file, "limit 1");
    let lock = fs::File::open(&file).unwrap();
    lock.lock().unwrap();
    let mut slow = command(&file, "limit --save").stdout(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let (mut pool, later) = (Pool::load(&file).unwrap(), keelring::admin::Limit::Pages(2));
    keelring::admin::set_limit(&pool, "*", Some(later)).unwrap();
    pool.limits.insert("*".into(), later);
    pool.save(&file).unwrap();
    drop(lock);
    assert!(slow.wait().unwrap().success());
    assert_eq!(Pool::load(&file).unwrap().limits["*"], later);
}

#[test]
fn the_file_gets_the_later_of_two_removals() {
    let cluster = governed(&spec(3));
    let file = cluster.pool_file();
    succeeds(&file, "server drain 1");
    succeeds(&file, "server drain 2");
    let (pool, lock) = (Pool::load(&file).unwrap(), fs::File::open(&file).unwrap());
    lock.lock().unwrap();
    let mut slow = command(&file, "server remove 1").stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(slow.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    keelring::admin::remove_server(&pool, 2).unwrap().pool.save(&file).unwrap();
    drop(lock);
    assert!(slow.wait().unwrap().success());
    assert_eq!(Vec::from_iter(Pool::load(&file).unwrap().numbers()), [0]);
}

#[test]
fn a_limit_takes_its_file_from_a_pipe() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::copy(&mut fs::File::open(&file).unwrap(), &mut writer).unwrap();
    drop(writer);
    let output = command("/dev/stdin".as_ref(), "limit 100").stdin(reader).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    assert_eq!(json(&file, "limit")["default"].as_u64(), Some(100));
}

#[test]
fn an_operator_ends_one_group_under_its_member_and_its_pages_come_back() {
    let cluster = governed(&spec(2));
    let (file, week) = (cluster.pool_file(), Duration::from_secs(7 * 86_400));
    let client = connect(&file, "engine");
    let [job, other] = ["job", "other"].map(|name| client.join_group(name, week).unwrap());
    let [lost, kept] = [&job, &other].map(|group| group.put(b"", &[7; 3 << 20]).unwrap());
    fails(&file, "group end nobody --yes", "no such group");
    fails(&file, "evict job --yes", "keelring group end");
    fails(&file, "group end job", "add --yes");
    client.read_parcel(&lost, 0, &mut [0; 8]).unwrap();

    assert!(succeeds(&file, "group end job --yes").contains("its pages are back"));
    assert!(matches!(job.put(b"", b"late"), Err(Error::Parcel(_))));
    assert!(matches!(client.read_parcel(&lost, 0, &mut [0; 8]), Err(Error::Parcel(_))));
    client.read_parcel(&kept, 0, &mut [0; 8]).unwrap();
    let status = json(&file, "status");
    let sealed = |server: usize| status["servers"][server]["sealed"].as_u64().unwrap();
    assert_eq!(sealed(0) + sealed(1), 768);
}

/// The job begins its next run as soon as the near servers have ended its group.
#[test]
fn ending_a_group_from_afar_spares_the_next_run() {
    let cluster = governed(&spec(3));
    let (file, week) = (cluster.pool_file(), Duration::from_secs(7 * 86_400));
    let (mut pool, far_file) = (Pool::load(&file).unwrap(), copy_of(&file, "far"));
    let relay = Relay::start(&pool.servers[2]);
    relay.delay(Duration::from_millis(100));
    pool.servers[2] = relay.address().into();
    pool.save(&far_file).unwrap();
    let client = connect(&file, "engine");
    let first = client.join_group("job", week).unwrap();
    let lost = first.put(b"", b"first").unwrap();
    let (_second, kept) = std::thread::scope(|scope| {
        scope.spawn(|| succeeds(&far_file, "group end job --yes"));
        eventually(|| client.read_parcel(&lost, 0, &mut [0; 5]).err());
        _ = first.close();
        let second = eventually(|| client.join_group("job", week).ok());
        let kept = second.put(b"", b"later").unwrap();
        (second, kept)
    });
    let status = json(&file, "status");
    assert_eq!(status["groups"][0]["ending"], false, "{status}");
    client.read_parcel(&kept, 0, &mut [0; 5]).unwrap();
}

/// Runs a command from afar, and kills it when a seat of server 0 is as `is_due` wants it. Then runs
/// it again, which must succeed although no warden runs.
fn kill_and_repeat(cluster: &Cluster, line: &str, is_due: impl Fn(&SeatSnapshot) -> bool) {
    let (mut pool, far_file) = (cluster.pool().clone(), copy_of(&cluster.pool_file(), "far"));
    let relay = Relay::start(&pool.servers[0]);
    relay.delay(Duration::from_millis(20));
    pool.servers[0] = relay.address().into();
    pool.save(&far_file).unwrap();
    let spawn = |file: &Path| command(file, line).stdout(Stdio::null()).spawn().unwrap();
    let (mut first, mut observer) =
        (spawn(&far_file), Observer::connect(cluster.pool(), 0).unwrap());
    let began = Instant::now();
    while !observer.snapshot().unwrap().seats.iter().any(&is_due) && began.elapsed() < TIMEOUT {}
    first.kill().unwrap();
    assert!(first.wait().unwrap().code().is_none(), "the command has ended by itself");

    let mut second = spawn(&cluster.pool_file());
    while second.try_wait().unwrap().is_none() && began.elapsed() < 2 * TIMEOUT {
        std::thread::sleep(Duration::from_millis(20));
    }
    second.kill().unwrap();
    assert!(second.wait().unwrap().success());
    assert_eq!(json(&cluster.pool_file(), "audit")["servers"][0]["free"], PAGES);
}

#[test]
fn a_killed_repair_can_be_run_again_without_a_warden() {
    let (cluster, layout) = (cluster(&spec(1)), Layout::new(spec(1).geometry(), 0));
    let (slot, _) = layout.locate(0, 20);
    tamper(cluster.pool(), 0, |batch| batch.write(layout.body(slot) + 16, &[0xff; 4]));
    kill_and_repeat(&cluster, "audit --repair", |seat| seat.name == "repair");
}

/// A paused server holds the command up after the group's end. The wardens may finish its work by themselves.
#[test]
fn a_killed_end_of_a_group_can_be_run_again() {
    let mut cluster = governed(&spec(2));
    let (file, line) = (cluster.pool_file(), "group end job --yes");
    let client = connect(&file, "engine");
    let job = client.join_group("job", Duration::from_secs(600)).unwrap();
    job.put(b"", &vec![7; (PAGES as usize + 1) * 4096]).unwrap();
    drop(job);
    client.close().unwrap();
    cluster.node(1).unwrap().pause();
    let mut first = command(&file, line).stdout(Stdio::null()).spawn().unwrap();
    let mut observer = Observer::connect(cluster.pool(), 0).unwrap();
    eventually(|| observer.snapshot().unwrap().groups.is_empty().then_some(()));
    first.kill().unwrap();
    assert!(first.wait().unwrap().code().is_none(), "the command has ended by itself");

    cluster.node(1).unwrap().resume();
    let second = command(&file, line).output().unwrap();
    let is_done = String::from_utf8_lossy(&second.stderr).contains("no such group");
    assert!(second.status.success() || is_done, "{second:?}");
    let audit = json(&file, "audit");
    assert!((0..2).all(|server| audit["servers"][server]["free"] == PAGES), "{audit}");
}

#[test]
fn a_spare_node_in_an_edited_file_does_not_replace_a_running_server() {
    let cluster = governed(&spec(2));
    let (file, edited) = (cluster.pool_file(), copy_of(&cluster.pool_file(), "edited"));
    let (_node, address) = spare_node(&cluster, "spare");
    let mut pool = Pool::load(&file).unwrap();
    pool.servers[1] = address;
    pool.save(&edited).unwrap();
    fails(&edited, "format --server 1", "server 1 is running at");
    succeeds(&file, "audit");
}

#[test]
fn a_spare_node_in_an_edited_file_replaces_a_silent_server_only_by_force() {
    let mut cluster = governed(&spec(3));
    let (file, edited) = (cluster.pool_file(), copy_of(&cluster.pool_file(), "edited"));
    let (_node, address) = spare_node(&cluster, "spare");
    let mut pool = Pool::load(&file).unwrap();
    pool.servers[2] = address;
    pool.save(&edited).unwrap();
    cluster.kill(2);
    fails(&edited, "format --server 2", "may still have its pages");
    succeeds(&edited, "format --server 2 --force");
}

/// The server has moved, and another node has got the address under which it joined.
#[test]
fn a_spare_node_in_an_edited_file_replaces_a_moved_server_only_by_force() {
    let mut cluster = governed(&spec(3));
    let (file, edited) = (cluster.pool_file(), copy_of(&cluster.pool_file(), "edited"));
    let (_node, address) = spare_node(&cluster, "spare");
    let mut pool = Pool::load(&file).unwrap();
    let first = std::mem::replace(&mut pool.servers[2], address);
    pool.save(&edited).unwrap();
    cluster.kill(2);
    let region = cluster.region(2).with_extension("other");
    let line = format!("memnode --listen {first} --size 64MiB --region {}", region.display());
    let _other = start(command(&file, &line));
    fails(&edited, "format --server 2", "may still have its pages");
}

#[test]
fn a_drain_and_its_end_that_half_of_the_servers_have_missed_stay_in_force() {
    let mut cluster = governed(&spec(4));
    let (file, address) = (cluster.pool_file(), cluster.pool().servers[3].clone());
    for (line, is_draining) in [("server drain 3", true), (&format!("server add {address}"), false)]
    {
        (0..2).for_each(|server| cluster.kill(server));
        succeeds(&file, line);
        (0..2).for_each(|server| cluster.restart(server).unwrap());
        await_adoption(cluster.pool());
        assert_eq!(json(&file, "status")["servers"][3]["draining"], is_draining);
    }
}

/// The command's own check for two names of one node passes over a node that is paused.
#[test]
fn a_forced_addition_does_not_format_a_member_under_another_name() {
    let cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let pool = Pool::load(&file).unwrap();
    let (host, port) = pool.servers[1].rsplit_once(':').unwrap();
    let format =
        keelring::admin::Format { geometry: spec(2).geometry(), shuffle: None, force: true };
    let outcome = keelring::admin::add_server(&pool, &format!("{host}:0{port}"), &format);
    succeeds(&file, "audit");
    assert!(outcome.unwrap_err().to_string().contains("is server 1"));
}

#[test]
fn a_node_that_has_missed_a_limit_neither_shows_nor_saves_the_old_one() {
    let mut cluster = governed(&spec(3));
    let file = cluster.pool_file();
    succeeds(&file, "limit 900");
    cluster.kill(0);
    succeeds(&file, "limit 100");
    assert_eq!(json(&file, "limit")["default"], 100);
    cluster.kill(1);
    cluster.kill(2);
    cluster.restart(0).unwrap();
    assert_eq!(json(&file, "limit --save")["default"], 100);
    assert_eq!(Pool::load(&file).unwrap().limits["*"], keelring::admin::Limit::Pages(100));
    (1..3).for_each(|server| cluster.restart(server).unwrap());
    assert_eq!(json(&file, "limit")["default"], 100);
}

#[test]
fn a_format_with_an_older_file_brings_back_no_limit_that_was_unset() {
    let mut cluster = governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "limit 10 --client gone");
    succeeds(&file, "limit --save");
    let old_file = copy_of(&file, "old");
    succeeds(&file, "limit --unset --client gone");
    cluster.kill(0);
    fs::remove_file(cluster.region(0)).unwrap();
    cluster.restart(0).unwrap();
    succeeds(&old_file, &format!("format --seats 16 --lease-s 30 --pages {PAGES}"));
    succeeds(&old_file, "limit 20 --client later");
    assert_eq!(json(&file, "limit")["exceptions"], serde_json::json!({ "later": 20 }));
}

#[test]
fn a_running_client_follows_servers_that_come_and_go_and_keeps_its_pages() {
    let mut cluster = cluster(&spec(3));
    let (file, stale) = (cluster.pool_file(), copy_of(&cluster.pool_file(), "stale"));
    let (_warden, line) = start(command(&stale, "warden --metrics 127.0.0.1:0"));
    let (client, mut pages) = (connect(&stale, "holder"), Vec::new());
    gets_exactly(&client, &mut pages, 3 * PAGES);
    let (_fourth, address) = spare_node(&cluster, "fourth");
    for _ in 0..2 {
        assert!(
            succeeds(&file, &format!("server add {address} --pages {PAGES}")).contains("Server 3")
        );
    }
    gets_exactly(&client, &mut pages, 4 * PAGES);
    let mark = |page: &Page| [page.server() as u32, page.index()].map(u32::to_le_bytes).concat();
    pages.iter_mut().for_each(|page| page.write(0, &mark(page)).unwrap());
    eventually(|| scrape(&line).contains("server=\"3\"").then_some(()));

    fails(&file, "server remove 1", "drain 1` first");
    assert!(succeeds(&file, "server drain 1").contains("holder  live   4,096"));
    let mut last = pages.swap_remove(pages.iter().position(|page| page.server() == 1).unwrap());
    pages.retain(|page| page.server() != 1);
    fails(&file, "server remove 1 --force", "1 clients still use the server");
    fails(&file, "server remove 1 --force --stopped", "1 clients still use the server");
    last.write(0, b"still mine").unwrap();
    drop(last);
    for _ in 0..2 {
        succeeds(&file, "server remove 1 --wait-s 30");
    }
    cluster.kill(1);
    assert_eq!(Pool::load(&file).unwrap().numbers().collect::<Vec<_>>(), [0, 2, 3]);
    pages.retain(|page| page.server() != 1);
    assert!(matches!(gets_exactly(&client, &mut pages, 3 * PAGES), Error::Empty));
    assert!(succeeds(&stale, "doctor").contains("list of servers is out of date"));
    assert_eq!(json(&stale, "status")["servers"][2]["address"], *address);

    // A larger machine takes the free number. A newcomer with the first file finds it too.
    let (_larger, address) = spare_node(&cluster, "larger");
    succeeds(&file, &format!("server add {address} --pages {}", 2 * PAGES));
    let (newcomer, mut theirs) = (connect(&stale, "newcomer"), Vec::new());
    newcomer.grab_exact(PAGES as usize, TIMEOUT, &mut theirs).unwrap();
    let mut more = Vec::new();
    gets_exactly(&client, &mut more, PAGES);
    let ids: BTreeSet<_> =
        theirs.iter().chain(&more).map(|page| (page.server(), page.index())).collect();
    assert_eq!(ids, (0..2 * PAGES).map(|index| (1, index)).collect());
    for page in &pages {
        let mut found = [0; 8];
        page.read(0, &mut found).unwrap();
        assert_eq!(found[..], mark(page));
    }
    assert_eq!(client.stats().leases_lost, 0);
}

/// Runs an addition until it has written server 1's header, and kills it before it can tell the wardens.
fn kill_after_the_format(cluster: &mut Cluster, file: &Path, line: &str) {
    let header = |cluster: &Cluster| tamper(cluster.pool(), 1, |work| work.read(0, HEADER_LEN));
    let is_claimed = |cluster: &Cluster| FormatWord(read_word(cluster, 1, FORMAT_WORD)).is_claim();
    let (before, mut adding) = (header(cluster), Process::spawn(command(file, line)).unwrap());
    eventually(|| is_claimed(cluster).then_some(()));
    cluster.wardens().clear();
    eventually(|| (header(cluster) != before).then_some(()));
    std::thread::sleep(Duration::from_secs(1));
    assert!(adding.exited().is_none() && is_claimed(cluster));
    drop(adding);
    cluster.start_warden().unwrap();
}

#[test]
fn an_add_that_was_killed_after_its_format_lends_nothing_and_can_be_run_again() {
    let mut cluster = governed(&spec(2));
    let (stale, file) = (cluster.pool_file(), copy_of(&cluster.pool_file(), "operator"));
    let add = remove_second_server(&cluster, &file);
    kill_after_the_format(&mut cluster, &file, &add);
    let (client, mut pages) = (connect(&stale, "early"), Vec::new());
    gets_exactly(&client, &mut pages, PAGES);
    assert!(succeeds(&file, &add).contains("Server 1"));
    gets_exactly(&client, &mut pages, 2 * PAGES);
    succeeds(&file, &add);
    pages.iter_mut().for_each(|page| eventually(|| page.write(0, b"still mine").ok()));
}

fn read_word(cluster: &Cluster, server: usize, address: u64) -> u64 {
    let bytes = tamper(cluster.pool(), server, |work| work.read_word(address));
    u64::from_le_bytes(bytes.try_into().unwrap())
}

/// Removes server 1 of two, and gives the command that adds it again.
fn remove_second_server(cluster: &Cluster, file: &Path) -> String {
    succeeds(file, "server drain 1");
    succeeds(file, "server remove 1");
    format!("server add {} --pages {PAGES}", cluster.pool().servers[1])
}

#[test]
fn a_repeated_add_that_asks_for_another_geometry_formats_again() {
    let mut cluster = governed(&spec(2));
    let file = copy_of(&cluster.pool_file(), "operator");
    let add = remove_second_server(&cluster, &file);
    kill_after_the_format(&mut cluster, &file, &add);
    succeeds(&file, &format!("{add} --lanes 3"));
    assert_eq!(keelring::admin::geometry(cluster.pool(), 1).unwrap().lanes, 3);
}

#[test]
fn a_repeated_add_formats_an_added_server_whose_format_is_unfinished() {
    let cluster = governed(&spec(2));
    let file = copy_of(&cluster.pool_file(), "operator");
    let interrupt =
        |server| tamper(cluster.pool(), server, |work| work.write(FORMAT_WORD, &[0; 8]));
    let add = remove_second_server(&cluster, &file);
    succeeds(&file, &add);
    interrupt(1);
    assert!(succeeds(&file, &add).contains("Server 1"));
    gets_exactly(&connect(&file, "holder"), &mut Vec::new(), 2 * PAGES);

    // No `server add` has formatted one of the first servers, so none finishes its format.
    interrupt(0);
    fails(&file, &format!("server add {}", cluster.pool().servers[0]), "format is unfinished");
}

#[test]
fn a_drain_can_be_called_off_and_a_dead_server_given_up() {
    let mut cluster = governed(&spec(2));
    let (file, address) = (cluster.pool_file(), cluster.pool().servers[0].clone());
    succeeds(&file, "server drain 0");
    fails(&file, "server drain 1", "add another first");
    fails(&file, "server drain 7", "there is no server 7");
    let (client, mut pages) = (connect(&file, "holder"), Vec::new());
    assert!(matches!(gets_exactly(&client, &mut pages, PAGES), Error::Empty));
    succeeds(&file, &format!("server add {address}"));
    gets_exactly(&client, &mut pages, 2 * PAGES);
    let (host, port) = address.split_once(':').unwrap();
    fails(&file, &format!("server add [::ffff:{host}]:{port} --force"), "are one memory node");

    cluster.kill(0);
    succeeds(&file, &format!("server drain {address}"));
    fails(&file, "server remove 0", "add --force");
    assert!(pages.iter().all(Page::is_held));
    fails(&file, "server remove 0 --force", "paused or cut off");
    succeeds(&file, "server remove 0 --force --stopped");
    eventually(|| matches!(client.grab(), Err(Error::LeaseLost { server: 0, .. })).then_some(()));
    assert!(pages.iter().all(|page| page.is_held() == (page.server() == 1)));
    eventually(|| matches!(client.grab(), Err(Error::Empty)).then_some(()));
    client.close().unwrap();
}

#[test]
fn a_server_that_is_down_counts_against_empty_again_once_its_drain_is_called_off() {
    let mut cluster = governed(&spec(2));
    let (file, address) = (cluster.pool_file(), cluster.pool().servers[0].clone());
    succeeds(&file, "server drain 0");
    let (client, mut pages) = (connect(&file, "holder"), Vec::new());
    assert!(matches!(gets_exactly(&client, &mut pages, PAGES), Error::Empty));

    // The node comes back at another address, which only the operator knows.
    cluster.kill(0);
    let (elsewhere, moved) = (free_address(None).unwrap(), file.with_extension("moved"));
    fs::write(&moved, fs::read_to_string(&file).unwrap().replace(&address, &elsewhere)).unwrap();
    let (size, region) = (spec(2).geometry().region_len(), cluster.region(0));
    let line = format!("memnode --server 0 --size {size} --region {}", region.display());
    let _node = start(command(&moved, &line));
    succeeds(&moved, &format!("server add {elsewhere}"));
    eventually(|| matches!(client.grab(), Err(Error::Busy(Busy::Unreachable(_)))).then_some(()));
}

#[test]
fn the_key_changes_without_breaking_a_session_and_the_old_one_stops_working() {
    let cluster = governed(&spec(2));
    let nodes = cluster.pool_file();
    let [operator, clients, stolen] =
        ["operator", "clients", "stolen"].map(|name| copy_of(&nodes, name));
    let (client, thief) = (connect(&clients, "client"), connect(&stolen, "thief"));
    let [mut ours, mut theirs] = [&client, &thief].map(|it| it.grab_within(TIMEOUT).unwrap());
    let generations = || {
        let snapshot = |server| {
            let pool = Pool::load(&operator).unwrap();
            keelring::admin::Observer::connect(&pool, server).unwrap().snapshot().unwrap().seats
        };
        let seats = [0, 1].into_iter().flat_map(snapshot).filter(|seat| seat.name == "client");
        seats.map(|seat| seat.generation).collect::<Vec<_>>()
    };
    let before = generations();

    succeeds(&operator, "key add");
    let both = fs::read(&operator).unwrap();
    succeeds(&operator, "key add");
    fails(&operator, "key retire --wait-s 0", "its node has only the old key");
    assert_eq!(fs::read(&operator).unwrap(), both);
    fs::write(&nodes, &both).unwrap();
    fs::write(&clients, &both).unwrap();
    eventually(|| {
        let status = command(&operator, "key status").output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        (status.matches("1 processes need the old one, at 127.").count() == 2).then_some(())
    });
    fails(&operator, "key retire --wait-s 0", "the old key is still needed");
    succeeds(&operator, "key retire --wait-s 0 --force");
    theirs.write(0, b"not for long").unwrap();
    fails(&operator, "key status", "its node still accepts the old key");

    fs::copy(&operator, &nodes).unwrap();
    eventually(|| theirs.write(0, b"any more").err());
    eventually(|| {
        Client::open(&stolen).err().filter(|error| error.to_string().contains("another key"))
    });
    ours.write(0, b"still mine").unwrap();
    assert_eq!(generations(), before);
    fails(&operator, "key status", "1 wardens or clients still accept the old key");
    fs::copy(&operator, &clients).unwrap();
    assert!(succeeds(&operator, "key status").contains("accepts only the newest key"));

    let key = *Pool::load(&operator).unwrap().key.as_bytes();
    assert!(!fs::read(cluster.region(0)).unwrap().windows(32).any(|bytes| bytes == key));
}

#[test]
fn a_running_client_drops_a_retired_key_without_being_asked() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "key add");
    let pool = Pool::load(&file).unwrap();
    let _client = Client::connect(&pool, Default::default()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    let mut retired = pool.clone();
    retired.old_key = None;
    retired.save(&file).unwrap();
    eventually(|| pool.keyring().keys().old.is_none().then_some(()));
}

#[test]
fn a_change_of_the_key_is_not_complete_while_a_warden_may_accept_the_old_one() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "key add");
    let wardens = copy_of(&file, "wardens");
    let (mut warden, _) = start(command(&wardens, "warden"));
    keelring_harness::fixture::await_adoption(&Pool::load(&file).unwrap());
    succeeds(&file, "key retire --wait-s 30");
    let status = || command(&file, "key status").output().unwrap();
    let said = || String::from_utf8(status().stdout).unwrap();
    eventually(|| said().contains("1 wardens or clients still accept").then_some(()));
    warden.pause();
    fails(&file, "key status", "may still accept an old key");
    warden.resume();
    fs::copy(&file, &wardens).unwrap();
    eventually(|| status().status.success().then_some(()));
}

#[test]
fn a_key_is_not_retired_while_a_client_that_has_a_lease_is_away() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let holder = Holder::new(&Pool::load(copy_of(&file, "forgotten")).unwrap(), "idler", 1);
    succeeds(&file, "key add");
    let status =
        || String::from_utf8(command(&file, "key status").output().unwrap().stdout).unwrap();
    eventually(|| status().contains("need the old one, at").then_some(()));
    holder.freeze();
    // The keep-alive ends the client's session.
    eventually(|| (!status().contains("need the old one, at")).then_some(()));
    fails(&file, "key retire --wait-s 0", "may need the old one: idler");
}

#[test]
fn a_client_that_was_not_asked_reads_its_file_when_its_key_is_refused() {
    let mut cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let client = connect(&file, "client");
    let mut page = client.grab_within(TIMEOUT).unwrap();
    cluster.kill(0);
    let mut pool = Pool::load(&file).unwrap();
    pool.key = keelring::Key::generate();
    pool.save(&file).unwrap();
    cluster.restart(0).unwrap();
    eventually(|| page.write(0, b"still mine").ok());
}

#[test]
fn format_and_doctor_notice_servers_whose_settings_differ() {
    let cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let warning = command(&file, "format --server 1 --lease-s 9").output().unwrap().stderr;
    let difference = "--lease-s is 9 on server 1 and 4 on server 0";
    assert!(String::from_utf8(warning).unwrap().contains(difference));
    assert!(succeeds(&file, "doctor").contains(&format!("WARN  {difference}")));
    assert!(succeeds(&file, "format --server 1").contains("16 seats"));
    assert!(succeeds(&file, "doctor").contains("the same lease, seats and quarantine"));
}

#[test]
fn a_server_that_only_the_file_lists_is_not_formatted_and_running_clients_follow_its_add() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    let running = connect(&file, "running");
    let (_node, address) = spare_node(&cluster, "spare");
    let mut early = Pool::load(&file).unwrap();
    early.servers.push(address.clone());
    early.save(&file).unwrap();
    for line in ["doctor", "format --server 1"] {
        fails(&file, line, &format!("run `keelring server add {address}`"));
    }

    let add = || succeeds(&file, &format!("server add {address} --pages {PAGES}"));
    std::thread::scope(|scope| _ = [scope.spawn(add), scope.spawn(add)]);
    gets_exactly(&running, &mut Vec::new(), 2 * PAGES);
}

#[test]
fn limits_and_servers_come_back_from_the_wardens_after_a_power_cycle() {
    let mut cluster = governed(&spec(1));
    let file = cluster.pool_file();
    let old_file = copy_of(&file, "old");
    let (mut node, address) = spare_node(&cluster, "spare");
    succeeds(&file, &format!("server add {address} --pages {PAGES}"));
    for line in ["100", "7 --client gone", "--unset --client gone", "unlimited --client sorter-*"] {
        succeeds(&file, &format!("limit {line}"));
    }
    let limits = json(&file, "limit");

    for kept in [&file, &old_file] {
        drop(node);
        cluster.kill(0);
        let region = cluster.region(0).with_extension("spare");
        fs::remove_file(&region).and_then(|()| fs::remove_file(cluster.region(0))).unwrap();
        cluster.restart(0).unwrap();
        let line = format!("memnode --listen {address} --size 64MiB --region {}", region.display());
        node = start(command(&file, &line)).0;
        fails(&file, "doctor", "region is blank");
        succeeds(kept, &format!("format --seats 16 --lease-s 30 --pages {PAGES}"));
        if kept == &old_file {
            eventually(|| {
                (json(kept, "status")["servers"][1]["address"] == *address).then_some(())
            });
            succeeds(kept, &format!("format --server 1 --pages {PAGES}"));
        }
        await_adoption(cluster.pool());
        succeeds(&file, "doctor");
        assert_eq!(json(&old_file, "limit"), limits);
        gets_exactly(&connect(&old_file, "plain"), &mut Vec::new(), 100);
        gets_exactly(&connect(&old_file, "sorter-1"), &mut Vec::new(), 2 * PAGES);
    }
}

#[test]
fn an_older_file_finds_a_replaced_server_after_a_power_cycle() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let old_file = copy_of(&file, "old");
    remove_second_server(&cluster, &file);
    cluster.kill(1);
    let (node, address) = spare_node(&cluster, "spare");
    succeeds(&file, &format!("server add {address} --pages {PAGES}"));

    drop(node);
    cluster.kill(0);
    let region = cluster.region(0).with_extension("spare");
    fs::remove_file(&region).and_then(|()| fs::remove_file(cluster.region(0))).unwrap();
    cluster.restart(0).unwrap();
    let line = format!("memnode --listen {address} --size 64MiB --region {}", region.display());
    let _node = start(command(&file, &line)).0;
    succeeds(&file, &format!("format --seats 16 --lease-s 30 --pages {PAGES}"));
    assert!(!succeeds(&file, "doctor").contains("out of date"));
    gets_exactly(&connect(&old_file, "old"), &mut Vec::new(), 2 * PAGES);
}

#[test]
fn a_warden_catches_restarted_nodes_up_although_the_other_servers_are_down() {
    let mut cluster = governed(&spec(2));
    let pool = cluster.pool().clone();
    let address = Layout::new(keelring::admin::geometry(&pool, 0).unwrap(), 0).caught_up();
    let has_caught_up = |cluster: &Cluster, server| {
        CaughtUpWord(read_word(cluster, server, address))
            .is_for(keelring::admin::greet(&pool, server).unwrap().incarnation)
    };
    (0..2).for_each(|server| cluster.kill(server));
    cluster.restart(1).unwrap();
    eventually(|| has_caught_up(&cluster, 1).then_some(()));
    cluster.restart(0).unwrap();
    eventually(|| (0..2).all(|server| has_caught_up(&cluster, server)).then_some(()));
}

#[test]
fn adding_a_member_refuses_flags_that_would_take_a_format() {
    let cluster = governed(&spec(2));
    let (file, add) = (cluster.pool_file(), format!("server add {}", cluster.pool().servers[0]));
    succeeds(&file, "server drain 0");
    for flag in ["pages", "seats", "batch", "lanes", "parcel-slots", "lease-s", "quarantine-s"] {
        fails(&file, &format!("{add} --{flag} 37"), &format!("another --{flag};"));
    }
    fails(&file, &format!("{add} --plain"), "server remove 0");
    assert_eq!(json(&file, "status")["servers"][0]["draining"], true);
    succeeds(&file, &format!("{add} --pages {PAGES} --seats 16"));
}
