//! `keelring-lab bench` itself: its report, its clean-up, and its checking of many machines' records.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use keelring::{Client, PAGE_SIZE};
use keelring_conformance::{run, work_list_of};
use keelring_harness::Process;
use keelring_lab::{Cluster, Workload};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_keelring-lab");

const SMALL: &str = "
    seconds = 3
    warm_up_s = 0.5
    pool = { servers = 2, pages_per_server = 20_000, lease_s = 4 }
    clients = { count = 4, threads = 2 }
    load = { pages_per_s = 10_000, run = 32, sizes = { 1 = 9, 4 = 1 }, confirmed_share = 0.05 }
    data = { token_share = 0.02, bulk_share = 0.02, bulk_pages = 4 }
";

/// A directory with a workload in it.
struct Fixture(TempDir);

impl Fixture {
    fn new(more: &str) -> Self {
        let fixture = Self(TempDir::new_in("/dev/shm").unwrap());
        fs::write(fixture.0.path().join("small.toml"), format!("{SMALL}{more}")).unwrap();
        fixture
    }

    fn bench(&self, args: &str) -> Command {
        let mut command = Command::new(LAB);
        command.current_dir(self.0.path()).arg("bench").args(args.split_whitespace());
        command
    }

    /// A directory for `PATH` that has no other program.
    fn path_with_only(&self, program: &str) -> &Path {
        std::os::unix::fs::symlink(Path::new("/bin").join(program), self.0.path().join(program))
            .unwrap();
        self.0.path()
    }

    /// The report, and whether the command succeeded.
    fn report(&self, args: &str) -> (Value, bool) {
        let output = self.bench(args).arg("--json").stderr(Stdio::inherit()).output().unwrap();
        (serde_json::from_slice(&output.stdout).unwrap(), output.status.success())
    }

    /// Starts one share for each pool file.
    fn shares(&self, pool_files: [&Path; 2]) -> [Process; 2] {
        let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
        [0, 1].map(|machine| {
            let share = format!("--machine {machine} --machines 2 --start-at {start_at}");
            let mut command =
                self.bench(&format!("share small.toml {share} --record {machine}.gz"));
            command.arg("--pool").arg(pool_files[machine]);
            Process::spawn(command).unwrap()
        })
    }

    fn drain(&self, cluster: &Cluster) {
        let mut drain = self.bench("drain small.toml --record drain.gz");
        assert!(drain.arg("--pool").arg(cluster.pool_file()).status().unwrap().success());
    }
}

fn cluster() -> Cluster {
    Cluster::with_wardens(Path::new(LAB), &Workload::parse(SMALL).unwrap().pool, 1).unwrap()
}

fn finish(mut share: Process) {
    assert!(share.child().wait().unwrap().success());
}

#[track_caller]
fn assert_checked(report: &Value, kinds: &str) {
    for kind in kinds.split(' ') {
        assert_eq!(report["violations"][kind], 0, "{kind}: {}", report["findings"]);
    }
}

fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "it did not happen in a minute");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_run_reports_its_load_and_says_what_it_could_not_check() {
    let (report, is_clean) = Fixture::new("").report("small.toml --seconds 2 --seed 7");
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost evicted wrong_page hung starved");
    for unmeasured in ["/violations/late_reclaim", "/violations/guessed", "/reclaim_s_max"] {
        assert_eq!(report.pointer(unmeasured), Some(&Value::Null));
    }
    let shape =
        ["clients", "threads_per_client", "pages", "seconds", "faults"].map(|key| &report[key]);
    assert_eq!(json!(shape), json!([4, 2, 40_000, 2, {}]));
    for measured in [
        "/grabs_per_s",
        "/ring_share",
        "/returns_per_s",
        "/grab_us/p9999",
        "/atomics_per_page",
        "/held_share_min",
    ] {
        assert!(report.pointer(measured).unwrap().as_f64().unwrap() > 0.0, "{measured}");
    }
}

#[test]
fn a_rack_falls_silent_beside_full_servers_and_brief_clients() {
    let fault = "--set fault=[{kind='pause',target='server',rack=1,at_s=1,for_s=1}]";
    let pool = "--set pool.servers=6 --set pool.racks=3 --set pool.full_servers=1";
    let clients = "--set pool.held_share=0.3 --set clients.brief={per_s=4,life_s=0.3}";
    let (report, passed) = Fixture::new("").report(&format!("small.toml {pool} {clients} {fault}"));
    assert!(passed, "{}", report["findings"]);
    assert_checked(&report, "double_hold lost");
    assert_eq!(report["faults"], json!({ "server_pause": 2 }));
    assert_eq!(report["server_loads"][0], 0.0);
    for figure in [
        &report["connect_us"]["max"],
        &report["close_us"]["max"],
        &report["connections_per_client"],
        &report["round_trips_per_client_s"],
        &report["server_load_max"],
    ] {
        assert!(figure.as_f64().unwrap() >= 1.0);
    }
}

#[test]
fn samples_show_every_process_and_the_ledgers() {
    let (report, _) = Fixture::new("").report("small.toml --set sample_every_s=1");
    let sample = &report["samples"][0];
    assert_eq!(sample["second"], 1);
    // Four clients, a warden, two memory nodes and the benchmark.
    let processes = sample["processes"].as_object().unwrap();
    assert_eq!(processes.len(), 8, "{sample}");
    for footprint in processes.values() {
        assert!(footprint["private_bytes"].as_u64() > Some(0), "{sample}");
        assert!(footprint["files"].as_u64() > Some(2), "{sample}");
    }
    // On a busy machine, a server may not answer in time for every sample.
    let samples = report["samples"].as_array().unwrap().iter();
    let mut servers = samples.flat_map(|sample| sample["servers"].as_array().unwrap());
    assert!(servers.any(|server| server["ledger_segments"].as_u64() > Some(0)), "{sample}");
}

/// A slow grab is excused only for as long as its thread waited for a core during that grab.
#[test]
fn no_grab_hangs_beside_48_threads_that_never_sleep() {
    for via in [String::new(), via_c()] {
        let busy = "--set clients.threads=48 --set clients.busy={clients=1,cores=4}";
        let load = "--set clients.count=2 --set load.pages_per_s=80000 --set load.run=256";
        let pool = "--set pool.pages_per_server=400000 --set data.bulk_share=0";
        let args = format!("small.toml {busy} {load} {pool} {via}");
        let (report, is_clean) = Fixture::new("").report(&args);
        assert!(is_clean, "{}", report["findings"]);
        assert_checked(&report, "hung");
    }
}

#[test]
fn scheduled_faults_strike_and_are_counted() {
    let faults = "fault = [
        { kind = 'kill', at_s = 0.1, for_s = 0.5, step = 'give.claim' },
        { kind = 'pause', at_s = 0.1, for_s = 1, target = 'warden' },
        { kind = 'kill', at_s = 1, for_s = 0.5, target = 'server', server = 0 },
        { kind = 'cut', at_s = 0.5, for_s = 2, target = 'server', server = 1 },
    ]";
    let (report, is_clean) =
        Fixture::new(faults).report("small.toml --seconds 5 --set pool.wardens=3");
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost guessed");
    let faults =
        json!({ "client_kill_aimed": 1, "warden_pause": 1, "server_kill": 1, "server_cut": 1 });
    assert_eq!(report["faults"], faults);
}

/// The paused server keeps the newcomers connecting for a second. If the cut let them through
/// meanwhile, they would fill their reserves behind it.
#[test]
fn a_cut_holds_for_clients_that_start_during_it() {
    let faults = "fault = [
        { kind = 'cut', at_s = 0, for_s = 4, target = 'server', server = 0 },
        { kind = 'pause', at_s = 0, for_s = 4, target = 'server', server = 1 },
        { kind = 'kill', at_s = 1, for_s = 0.2, count = 3 },
    ]";
    let (report, is_clean) = Fixture::new(faults).report("small.toml --seconds 4");
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "guessed");
}

/// Half the clients are cut off until after the load, so they end it evicted and untold, with pages
/// that others have by then.
const EVICTIONS: &str = "small.toml --seconds 8 --set pool.servers=1 \
    --set pool.pages_per_server=100000 --set clients.count=20 --set load.pages_per_s=13000 \
    --set pool.held_share=0.95 --set load.short_lived_share=0 \
    --set fault=[{kind='cut',at_s=0.1,for_s=11,count=10}]";

#[test]
fn clients_that_end_the_load_evicted_and_untold_do_not_spoil_the_count() {
    let (report, is_clean) = Fixture::new("").report(EVICTIONS);
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost evicted");
}

/// To the benchmark, a page that a stranger keeps is lost. Some of these were an evicted client's.
#[test]
fn every_page_that_is_lost_among_evictions_is_counted() {
    let fixture = Fixture::new("");
    let mut bench = fixture.bench(EVICTIONS);
    bench.arg("--json").stdout(Stdio::piped());
    let mut bench = Process::spawn(bench).unwrap();
    let pid = Pid::from_child(bench.child());
    // The pool has been formatted once there are clients, and only the memory node names its file.
    let children = eventually(|| Some(children_of(pid)).filter(|children| children.len() > 20));
    let arguments = |child: &PathBuf| fs::read_to_string(child.join("cmdline")).unwrap_or_default();
    let arguments: String = children.iter().map(arguments).collect();
    let pool_file = arguments.split('\0').find(|argument| argument.ends_with("pool.toml"));

    let (stranger, mut kept) = (Client::open(pool_file.unwrap()).unwrap(), Vec::new());
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(9) {
        kept.extend(stranger.grab());
        std::thread::sleep(Duration::from_millis(20));
    }
    let report: Value = serde_json::from_reader(bench.child().stdout.as_mut().unwrap()).unwrap();
    assert!(!kept.is_empty() && !bench.child().wait().unwrap().success());
    assert_eq!(report["violations"]["lost"], kept.len());
}

#[test]
fn redis_runs_the_same_workload_and_gets_a_killed_clients_pages_back() {
    let fixture = Fixture::new("fault = [{ kind = 'kill', at_s = 2 }]");
    let args = "small.toml --set pool.redis=true";
    let output = fixture.bench(args).env("PATH", fixture.path_with_only("sh")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("apt-get install redis-server"));

    install_redis();
    let (report, is_clean) = fixture.report(args);
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost");
    assert_eq!(report["faults"], json!({ "client_kill": 1 }));
}

#[test]
fn redis_goes_on_beside_a_silent_server_and_resumes_once_that_is_killed_and_back() {
    install_redis();
    let fixture = Fixture::new(
        "fault = [
            { kind = 'pause', at_s = 0.2, for_s = 1.6, target = 'server', server = 0 },
            { kind = 'kill', at_s = 2, for_s = 0.3, target = 'server', server = 1 },
        ]",
    );
    let unblocked = "--set data={token_share=0,bulk_share=0} --set load.confirmed_share=0";
    let (report, is_clean) =
        fixture.report(&format!("small.toml --via redis --set pool.held_share=0.3 {unblocked}"));
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold lost");
    assert!(report["refused_share"].as_f64() < Some(0.1), "{}", report["refused_share"]);
}

#[test]
fn a_perfect_allocator_has_a_killed_clients_pages_back_at_once() {
    let fixture = Fixture::new("fault = [{ kind = 'kill', at_s = 0.2, count = 2 }]");
    let more = "--set pool.held_share=0.99 --set load.phases=[{at_s=0.5,held_share=1.5}]";
    let (report, is_clean) = fixture.report(&format!("small.toml --via perfect {more}"));
    assert!(is_clean, "{}", report["findings"]);
    assert_eq!(report["faults"], json!({ "client_kill": 2 }));
    assert_eq!(report["refused_share"], 0.0);
}

fn install_redis() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    let install = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/apt-install");
    ONCE.call_once(|| {
        assert!(Command::new(install).arg("redis-server").status().unwrap().success())
    });
}

/// The arguments that drive the C library, which Cargo built beside this test.
fn via_c() -> String {
    let library = std::env::current_exe().unwrap().with_file_name("libkeelring_ffi.so");
    format!("--via c --set clients.library='{}'", library.display())
}

/// The pause outlasts the lease, and a status code does not say which lease was lost. Unless the
/// benchmark finds that out, the checker sees a client that went on without being told.
#[test]
fn the_c_library_is_checked_through_a_lost_lease_and_an_outage() {
    let fixture = Fixture::new(
        "fault = [
            { kind = 'cut', at_s = 0.2, for_s = 1.5, target = 'server' },
            { kind = 'pause', at_s = 2, for_s = 7 },
        ]",
    );
    let parts = "--set load.handed_over_share=0.5 --set load.long_lived_share=0.5";
    let args = format!("small.toml --seconds 11 --history history.json {parts} {}", via_c());
    let (report, is_clean) = fixture.report(&args);
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost evicted guessed");
    assert_eq!(report["faults"], json!({ "client_pause": 1, "server_pause": 1 }));
    assert!(report["silent_handout_s_max"].is_f64() && report["transfer_us"].is_object());
    let history = fs::read_to_string(fixture.0.path().join("history.json")).unwrap();
    assert!(history.contains("LeaseLost"));
}

#[test]
fn another_builds_command_runs_the_servers_for_its_library() {
    let (report, is_clean) = Fixture::new("")
        .report(&format!("small.toml --seconds 1 --set pool.program='{LAB}' {}", via_c()));
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost");
}

/// No thread makes a billion calls in the two seconds before the last of them is dropped.
#[test]
fn grabs_that_begin_after_the_last_second_still_count_as_late() {
    let load = "--set load.pages_per_s=1e9 --set load.run=65536 --set load.sizes={1=1}";
    let one_thread = "--set clients.count=1 --set clients.threads=1 --set load.returns_min=0";
    let args =
        format!("small.toml --via nothing --seconds 1 --set warm_up_s=0 {load} {one_thread}");
    let (report, is_clean) = Fixture::new("").report(&format!("{args} --set data.token_share=0"));
    assert!(is_clean && report["violations"]["double_hold"].is_null());
    let scheduled = report["calls"]["scheduled"].as_f64().unwrap();
    assert!((0.9e9..1.1e9).contains(&scheduled), "{scheduled}");
    assert!(report["late_share"].as_f64() > Some(0.5) && report["miss_share"].as_f64() > Some(0.5));
}

#[test]
fn a_pool_that_runs_dry_shows_its_refusals() {
    let dry = "--set load.phases=[{at_s=1,returns=false}] --set pool.held_share=0.95";
    let (report, is_clean) =
        Fixture::new("").report(&format!("small.toml {dry} --set load.fresh_thread_share=0.5"));
    assert!(is_clean, "{}", report["findings"]);
    assert!(report["refused_share"].as_f64() > Some(0.0), "{}", report["calls"]);
    for measured in ["/refusal_us/p999", "/first_grab_us/p50", "/dry_wait_s_max"] {
        assert!(report.pointer(measured).is_some_and(Value::is_f64), "{measured}");
    }
}

#[test]
fn a_report_can_be_plotted_three_ways() {
    let fixture = Fixture::new("fault = [{ kind = 'pause', at_s = 1, for_s = 0.5 }]");
    fs::write(fixture.0.path().join("run.json"), fixture.report("small.toml").0.to_string())
        .unwrap();
    let plot = |args: &str| {
        let mut command = Command::new(LAB);
        let output = command
            .current_dir(fixture.0.path())
            .arg("plot")
            .args(args.split(' '))
            .output()
            .unwrap();
        String::from_utf8(if output.status.success() { output.stdout } else { output.stderr })
            .unwrap()
    };
    for (kind, text) in
        [("throughput", "clients"), ("latency", "12 us"), ("misses", "client pause")]
    {
        let svg = plot(&format!("{kind} run.json a<b=run.json"));
        let has = |text: &str| svg.lines().any(|line| line == text);
        assert!(svg.starts_with("<svg") && has(text) && has("small") && has("a&lt;b"), "{svg}");
    }
    assert!(plot("misses small.toml").contains("`keelring-lab bench --json`"));
}

#[test]
fn a_bad_workload_is_refused_with_the_key_at_fault() {
    let output = Fixture::new("").bench("small.toml --set pool.lane=2").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("unknown field `lane`"));
}

#[test]
fn nothing_is_left_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let fixture = Fixture::new("");
        let mut bench = Process::spawn(fixture.bench("small.toml --seconds 600")).unwrap();
        let pid = Pid::from_child(bench.child());
        // Two memory nodes, four clients, a warden, and the janitors of two directories.
        let children = eventually(|| Some(children_of(pid)).filter(|children| children.len() == 9));
        let arguments =
            |child: &PathBuf| fs::read_to_string(child.join("cmdline")).unwrap_or_default();
        let all_arguments: String = children.iter().map(arguments).collect();
        let is_scratch =
            |path: &&Path| path.is_dir() && path.to_string_lossy().contains("/keelring-");
        let dirs: Vec<&Path> =
            all_arguments.split('\0').map(Path::new).filter(is_scratch).collect();
        assert_eq!(dirs.len(), 2);

        kill_process(pid, signal).unwrap();
        assert!(!bench.child().wait().unwrap().success());
        // A process that has ended has no arguments, even before it is reaped.
        eventually(|| children.iter().all(|child| arguments(child).is_empty()).then_some(()));
        assert!(dirs.iter().all(|dir| !dir.exists()));
    }
}

/// Their directories in /proc.
fn children_of(parent: Pid) -> Vec<PathBuf> {
    let line = format!("\nPPid:\t{}\n", parent.as_raw_nonzero());
    let is_child = |dir: &PathBuf| {
        fs::read_to_string(dir.join("status")).is_ok_and(|status| status.contains(&line))
    };
    fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(is_child).collect()
}

#[test]
fn the_records_of_two_machines_are_checked_as_one() {
    let (fixture, cluster) = (Fixture::new(""), cluster());
    fixture.shares([&cluster.pool_file(); 2].map(PathBuf::as_path)).into_iter().for_each(finish);
    fixture.drain(&cluster);
    let (report, is_clean) = fixture.report("merge 0.gz 1.gz drain.gz");
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold corrupt lost evicted starved");
    assert!(report["ring_share"].as_f64() > Some(0.0));
    assert!((1e-9..1.0).contains(&report["clock_error_s"].as_f64().unwrap()));

    let slow = "fault = [{ kind = 'slow', servers = [1], at_s = 1, for_s = 1 }]";
    fs::write(fixture.0.path().join("slow.toml"), slow).unwrap();
    let (slowed, _) = fixture.report("merge 0.gz 1.gz --faults slow.toml");
    assert_eq!(slowed["faults"]["server_slow"], 1);

    let (partial, is_clean) = fixture.report("merge 1.gz");
    assert!(is_clean, "{}", partial["findings"]);
    assert_eq!(partial["faults"]["record_missing"], 1);
    assert_eq!(partial["violations"]["lost"], Value::Null);
    assert!(partial["grabs_per_s"].as_f64() < report["grabs_per_s"].as_f64());
}

#[test]
fn a_machine_that_dies_leaves_a_record_and_loses_no_page() {
    let (fixture, cluster) = (Fixture::new(""), cluster());
    let [survivor, victim] = fixture.shares([&cluster.pool_file(); 2].map(PathBuf::as_path));
    let has_worked =
        || fs::metadata(fixture.0.path().join("1.gz")).is_ok_and(|record| record.len() > 5000);
    eventually(|| has_worked().then_some(()));
    drop(victim);
    finish(survivor);
    fixture.drain(&cluster);
    let (report, is_clean) = fixture.report("merge 0.gz 1.gz drain.gz");
    assert!(is_clean, "{}", report["findings"]);
    assert_checked(&report, "double_hold lost");
    assert_eq!(report["faults"]["machine_kill_inferred"], 1);
    assert_eq!(report["struck_share"], 0.0);
}

/// A machine that is short of processors freezes in the same way.
#[test]
fn a_frozen_machines_misses_count_unless_its_pause_was_declared() {
    let (fixture, cluster) = (Fixture::new(""), cluster());
    let [steady, mut frozen] = fixture.shares([&cluster.pool_file(); 2].map(PathBuf::as_path));
    let has_worked =
        || fs::metadata(fixture.0.path().join("1.gz")).is_ok_and(|record| record.len() > 5000);
    eventually(|| has_worked().then_some(()));
    frozen.pause();
    std::thread::sleep(std::time::Duration::from_millis(1_500));
    frozen.resume();
    [steady, frozen].into_iter().for_each(finish);
    let pause = "fault = [{ kind = 'pause', machines = [1], at_s = 0, for_s = 60 }]";
    fs::write(fixture.0.path().join("pause.toml"), pause).unwrap();

    let (all, _) = fixture.report("merge 0.gz 1.gz");
    let (rest, _) = fixture.report("merge 0.gz 1.gz --faults pause.toml");
    assert!(all["faults"]["machine_pause_inferred"].as_u64() >= Some(1));
    let [counted, spared] = [&all, &rest].map(|it| it["calls"]["scheduled"].as_f64().unwrap());
    assert!(counted > spared, "{counted} calls count, and {spared} without the frozen machine");
    assert_eq!(all["struck_share"], 0.0);
    assert!((rest["struck_share"].as_f64().unwrap() - (1.0 - spared / counted)).abs() < 1e-9);
}

/// The second machine is given a twin of server 1, which hands out the same ids. Each machine's
/// own table is then in order, and only the merged holds can show that pages were held twice.
#[test]
fn a_double_hold_between_machines_is_caught() {
    let (fixture, spec) = (Fixture::new(""), Workload::parse(SMALL).unwrap().pool);
    let (cluster, geometry) = (Cluster::start(Path::new(LAB), &spec, 1).unwrap(), spec.geometry());
    let mut twin = Command::new(LAB);
    twin.args([
        "memnode",
        "--server=1",
        "--listen=127.0.0.1:0",
        "--size",
        &geometry.region_len().to_string(),
    ]);
    twin.arg("--pool").arg(cluster.pool_file()).arg("--region").arg(cluster.region(2));
    twin.stdout(Stdio::piped());
    let mut twin = Process::spawn(twin).unwrap();
    let mut pool = cluster.pool().clone();
    pool.servers[1] = twin.first_line().unwrap().rsplit(' ').next().unwrap().into();
    // The map knows each format, so the twin must be an exact copy. A node would notice a copy of the file.
    run(async {
        let original = cluster.pool().fabric(1).connect().await.unwrap();
        let copy = pool.fabric(1).connect().await.unwrap();
        for address in (0..geometry.metadata_len()).step_by(16 * PAGE_SIZE) {
            [&original, &copy].iter().for_each(|it| it.ack(it.token()));
            let read = work_list_of(|work| work.read(address, 16 * PAGE_SIZE));
            let bytes = original.post(read).await.unwrap().0;
            copy.post(work_list_of(|work| work.write(address, &bytes))).await.unwrap();
        }
    });
    let twin_file = fixture.0.path().join("twin.toml");
    pool.save(&twin_file).unwrap();

    fixture.shares([&cluster.pool_file(), &twin_file]).into_iter().for_each(finish);
    assert!(fixture.report("merge 0.gz").1 && fixture.report("merge 1.gz").1);
    let (report, is_clean) = fixture.report("merge 0.gz 1.gz");
    assert!(!is_clean);
    assert!(report["violations"]["double_hold"].as_u64() > Some(0));
}

#[test]
fn a_bad_workload_file_or_command_is_explained() {
    let directory = TempDir::new().unwrap();
    let fails = |args: &[&str], hint: &str| {
        let output = Command::new(LAB).current_dir(directory.path()).args(args).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains(hint) && !said.contains("panicked"), "{said}");
    };
    fails(&["bench", "workload.toml"], "workload.toml");
    fs::write(directory.path().join("workload.toml"), "[pool]\nserverz = 4").unwrap();
    fails(&["bench", "workload.toml"], "serverz");
    fails(&["bnech"], "there is no command `bnech`; choose bench, ");
}
