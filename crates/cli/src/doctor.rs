//! `keelring doctor` checks this machine and every server, and says what to fix.

mod keys;
mod pleas;
#[cfg(feature = "rdma")]
mod rdma;
mod tls;
mod wardens;

use std::net::ToSocketAddrs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use keelring::admin::{self, Configuration, NodeReport, Speed};
use keelring::parts::run_event_loop;
use keelring::{Error, Options, Pool, Transport, Unusable};
use keelring_node::RestoreGuard;
use rustix::process::{Resource, getrlimit};

use crate::flags::{PoolFile, not_a_member};
use crate::nodes::{answering, check_distinct_nodes};
use crate::output::{grouped, problem, say};
use crate::parallel::at_once;
use crate::shape::{differences, geometries};
use crate::view::{LeaseHealth, PoolView, Usage};

/// The round trips that a grab waits for when the reserve is empty.
const COLD_GRAB_TRIPS: u32 = 3;

/// Ample for the renewals and transactions of several thousand clients.
const ATOMICS_PER_S_MIN: f64 = 300_000.0;

/// In a pool of more servers, only their warnings and failures are shown.
const SERVERS_IN_FULL: usize = 8;

/// A change reaches every server within this time, while the wardens have a leader.
const SPREADING_TIME: Duration = Duration::from_secs(3);

const KEEPS_WAITING: &str = "keeps clients waiting, so silent clients' pages stay away; give its node more \
    files or cores, or evict those clients";

#[derive(clap::Args)]
#[command(after_help = "It fails if a check says FAIL. Run it on a client's machine, as its user.")]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Also try out the RDMA devices at both ends: atomics, ordering, revocation and timeouts
    #[arg(long)]
    rdma: bool,
}

pub fn run(args: Args) -> Result<()> {
    let file = args.pool.load()?;
    let configuration = admin::configuration(&file)?;
    let pool = configuration.pool.clone();
    ensure!(
        !args.rdma || matches!(pool.transport, Transport::Rdma(_)),
        "--rdma needs `transport = \"rdma\"` in the pool file"
    );
    let view = PoolView::take(&configuration);
    let mut reports = vec![this_machine(&pool, &args.pool.path)?];
    reports.extend(at_once(&view.servers, |view| {
        let mut report = Report::new(format!("server {} ({})", view.server, view.address));
        // This comes first, because it needs no format.
        #[cfg(feature = "rdma")]
        match args.rdma.then(|| admin::preflight(&pool, view.server)) {
            Some(Ok(found)) => {
                report.judge_devices(&found);
                if let Some(usage) = &view.usage {
                    report.judge_queue_pairs(found.node_queue_pairs_max, usage.seats);
                }
            }
            Some(Err(error)) => report.fail(problem(&error)),
            None => {}
        }
        let examined = match view.problem.clone().filter(|_| !view.reachable) {
            // It has just kept the view waiting.
            Some(detail) => Err((detail, true)),
            None => report.examine(&pool, view.server, view.usage.as_ref()).map_err(|error| {
                // The view's advice for a blank region takes the other servers into account.
                let is_blank = matches!(error, Error::Unusable { reason: Unusable::Blank, .. });
                let why = view.problem.clone().filter(|_| is_blank).unwrap_or(problem(&error));
                (why, matches!(error, Error::NoAnswer { .. }))
            }),
        };
        if let Err((why, is_silent)) = examined {
            if is_silent && run_event_loop(pool.is_keeping_out(view.server)).unwrap_or(false) {
                report.fail(format!("its machine answers, but its node is out of files or queue pairs, or is paused. It {KEEPS_WAITING}"));
                return report;
            }
            report.fail(why);
        }
        report
    }));
    let mut whole = whole_pool(&file, &configuration);
    for (trouble, remedy) in crate::drains::troubles(&configuration.settings, &view) {
        whole.check(false, trouble, remedy);
    }
    whole.judge_tls(&file, &Vec::from_iter(reports.iter().filter_map(|it| it.tls)));
    if view.servers.len() > SERVERS_IN_FULL {
        reports[1..].iter_mut().for_each(Report::drop_good_findings);
        let sound = reports.extract_if(1.., |report| !report.text.contains('\n')).count();
        reports.push(Report::new(format!(
            "{sound} of {} servers passed every check",
            view.servers.len()
        )));
    }
    reports.push(whole);
    reports.push_mut(wardens::examine(&configuration)?).judge_operators_key(&pool)?;
    reports.iter().for_each(|report| say(&report.text));
    let failures: usize = reports.iter().map(|report| report.failures).sum();
    ensure!(failures == 0, "{failures} of the checks failed");
    Ok(())
}

fn this_machine(pool: &Pool, file: &Path) -> Result<Report> {
    let mut report = Report::new("this machine".into());
    let (mode, file) = (file.metadata()?.permissions().mode(), file.display());
    report.check(
        mode & 0o007 == 0,
        format!("{file} describes pool {:?}, and has mode {:o}", pool.name, mode & 0o777),
        &format!("every user can take its key; run `chmod o= {file}`"),
    );
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    crate::parallel::allow_all_files();
    let needed = 64 + 4 * pool.numbers().count() as u64;
    report.check(
        files >= needed,
        format!("a process may open {} files", grouped(files)),
        &format!("raise `ulimit -n` to at least {needed}"),
    );
    if matches!(pool.transport, Transport::Rdma(_)) {
        let lockable = getrlimit(Resource::Memlock).current.map(ByteSize);
        report.check(
            lockable.is_none_or(|lockable| {
                lockable >= ByteSize::mib(64 * pool.numbers().count() as u64)
            }),
            lockable.map_or("locked memory is unlimited".into(), |size| {
                format!("a process may lock {size}")
            }),
            "RDMA buffers are locked; set `ulimit -l unlimited`",
        );
    }
    Ok(report)
}

/// Compares the servers with each other, and with the pool file.
fn whole_pool(file: &Pool, now: &Configuration) -> Report {
    let mut report = Report::new("the pool".into());
    let pool = answering(&now.pool, now);
    match check_distinct_nodes(&answering(file, now)).and_then(|()| check_distinct_nodes(&pool)) {
        Ok(()) => report.check(true, "no memory node is listed twice".into(), ""),
        Err(error) => report.fail(error.to_string()),
    }
    let geometries = geometries(&pool);
    let unlike: Vec<_> =
        geometries.iter().flat_map(|other| differences(*other, geometries[0])).collect();
    if unlike.is_empty() {
        report.check(true, "the servers have the same lease, seats and quarantine".into(), "");
    }
    for difference in unlike {
        report.check(false, difference, "drain that server, remove it, and add it again");
    }
    let behind = still_behind(file, now);
    if !behind.is_empty() {
        let finding = format!("servers {behind:?} have missed a change of the settings");
        report.check(false, finding, "start `keelring warden`");
    }
    for error in &now.missed {
        use Unusable::{Forgotten, OtherHistory, Replaced};
        if let Error::Unusable { reason: Replaced | OtherHistory | Forgotten, .. } = error {
            report.fail(error.to_string());
        }
    }

    for server in now.strangers(file) {
        report.fail(not_a_member(server, &file.servers[server]));
    }
    let mut known = (0..Pool::SERVERS_MAX).filter(|&server| now.settings.has_heard_of(server));
    let added = now.settings.added();
    if known.any(|at| file.address(at) != now.pool.address(at)) || file.added != added {
        let (servers, added) = (&now.pool.servers, Vec::from_iter(added));
        let advice = format!("set `servers = {servers:?}` and `added = {added:?}`");
        report.check(false, "the pool file's list of servers is out of date".into(), &advice);
    }
    if file.old_key.is_some() {
        report.check(false, "the pool file has an old key too".into(), "see `keelring key retire`");
    }
    report
}

/// The servers that lack the latest map, and have not got it after the time that a leader needs to spread one.
fn still_behind(file: &Pool, now: &Configuration) -> Vec<usize> {
    let (mut behind, began) = (now.behind.clone(), Instant::now());
    while !behind.is_empty() && began.elapsed() < SPREADING_TIME {
        std::thread::sleep(SPREADING_TIME / 16);
        let Ok(later) = admin::configuration(file) else { break };
        behind.retain(|server| later.behind.contains(server));
    }
    behind
}

struct Report {
    text: String,
    failures: usize,
    /// A server, and its node's rule for TLS.
    tls: Option<(usize, Option<bool>)>,
}

impl Report {
    fn new(heading: String) -> Report {
        Report { text: heading, failures: 0, tls: None }
    }

    /// A finding that leaves the pool usable, good or not.
    fn check(&mut self, is_good: bool, finding: String, advice: &str) {
        self.text += &match is_good {
            true => format!("\n  ok    {finding}"),
            false => format!("\n  WARN  {finding}: {advice}"),
        };
    }

    fn drop_good_findings(&mut self) {
        self.text =
            Vec::from_iter(self.text.lines().filter(|it| !it.starts_with("  ok "))).join("\n");
    }

    fn fail(&mut self, why: String) {
        self.text += &format!("\n  FAIL  {why}");
        self.failures += 1;
    }

    fn examine(
        &mut self,
        pool: &Pool,
        server: usize,
        usage: Option<&Usage>,
    ) -> keelring::Result<()> {
        let server_hello = admin::greet(pool, server)?;
        let uptime = Duration::from_secs(server_hello.uptime.as_secs());
        self.check(
            server_hello.keep_alive,
            format!(
                "takes the key, offers {}, up for {uptime:?}",
                ByteSize(server_hello.region_len)
            ),
            "a frozen client could write to a page that it has lost; drop --no-keep-alive",
        );
        let node = admin::node_report(pool, server)?;
        self.tls = Some((server, node.tls));
        self.judge_restores(node.restore_guard, &pool.servers[server]);
        self.judge_storage(server_hello.region_len, &node);
        if !admin::is_steady(pool, server)? {
            self.fail(KEEPS_WAITING.into());
        }
        self.check_speed(admin::measure(pool, server)?);
        usage.iter().for_each(|usage| self.check_usage(usage));
        Ok(())
    }

    fn judge_restores(&mut self, guard: RestoreGuard, address: &str) {
        let finding = match guard {
            RestoreGuard::BareMetal => {
                "runs on bare metal, or under a hypervisor that hides itself"
            }
            RestoreGuard::GenerationCounter => {
                "watches VMClock's generation counter, and stops at a restore of its machine"
            }
            RestoreGuard::DisruptionMarker => {
                "watches VMClock's disruption marker, and stops at a restore or a live migration"
            }
            RestoreGuard::NeverRestored => {
                "runs in a virtual machine that is never restored, as its operator has stated"
            }
            RestoreGuard::OwnMachineOnly => "serves only its own virtual machine",
        };
        let mut addresses = address.to_socket_addrs().into_iter().flatten();
        let suffices =
            guard != RestoreGuard::OwnMachineOnly || addresses.all(|it| it.ip().is_loopback());
        self.check(suffices, finding.into(), RestoreGuard::REFUSAL);
    }

    fn judge_storage(&mut self, region_len: u64, node: &NodeReport) {
        if node.is_stranded {
            let advice = NodeReport::STRANDED_ADVICE;
            self.fail(format!(
                "its region's file was deleted, and any stop loses its pages: {advice}"
            ));
        } else if node.is_deleted {
            let advice =
                "stop the node with SIGTERM, which writes the file back, and start it again";
            self.fail(format!(
                "its region's file was deleted, so a crash loses its pages: {advice}"
            ));
        }
        let unallocated = region_len.saturating_sub(node.allocated);
        if unallocated == 0 {
            return self.check(true, "all of its region has memory behind it".into(), "");
        }
        let room = match node.available {
            u64::MAX => "no limit".into(),
            bytes => format!("room for {} more", ByteSize(bytes)),
        };
        let finding = format!(
            "its region is sparse: {} have no memory yet, and its file system has {room}",
            ByteSize(unallocated)
        );
        let advice = format!(
            "writes will fail when that is full; enlarge it by {}",
            ByteSize(unallocated.saturating_sub(node.available))
        );
        match node.available {
            0 => self.fail(format!("{finding}: {advice}")),
            room => self.check(room >= unallocated, finding, &advice),
        }
    }

    fn check_speed(&mut self, Speed { round_trip, atomics_per_s, .. }: Speed) {
        self.check(
            round_trip * COLD_GRAB_TRIPS < Options::default().deadline,
            format!("a round trip takes {round_trip:.0?}"),
            "a cold grab will miss the default deadline; check the network, or allow a longer one",
        );
        self.check(
            atomics_per_s >= ATOMICS_PER_S_MIN,
            format!("executes at least {} atomics/s", grouped(atomics_per_s as u64)),
            "too few for a large fleet; check the server's load, its NIC, or --atomics-per-s",
        );
    }

    fn check_usage(&mut self, usage: &Usage) {
        for (used, all, what, advice) in [
            (usage.pages - usage.free, usage.pages, "pages", "grabs will be refused; add memory"),
            (usage.seats_used, usage.seats, "seats", "format with more --seats"),
            (
                usage.ledger_segments_used,
                usage.ledger_segments,
                "ledger segments",
                "look for clients that crash again and again",
            ),
        ] {
            let finding = format!("{} of {} {what} are in use", grouped(used), grouped(all));
            self.check(20 * used < 19 * all, finding, advice);
        }
        let (used, all) = (grouped(usage.parcel_slots_used), grouped(usage.parcel_slots));
        let finding = format!("{used} of {all} parcel slots are in use");
        self.check(!usage.is_table_nearly_full(), finding, Usage::TABLE_ADVICE);
        let (used, all) = (usage.group_places_used, usage.group_places);
        self.check(
            10 * used <= 9 * all,
            format!("{} of {} places for groups are in use", grouped(used), grouped(all)),
            "new groups will be refused, and repairs may find no room; close groups, or add a server",
        );
        let count = |lease| usage.clients.iter().filter(|client| client.lease == lease).count();
        let stopped = count(LeaseHealth::Silent) + count(LeaseHealth::Expired);
        self.check(
            stopped == 0,
            format!("{stopped} of {} clients have stopped renewing", usage.clients.len()),
            "they keep their pages until their leases expire, which needs most wardens and half of the servers; `keelring evict` ends a lease at once",
        );
        if let corrupt @ 1.. = count(LeaseHealth::Corrupt) {
            self.fail(format!("{corrupt} ledgers are damaged; run `keelring audit --repair`"));
        }
    }
}
