//! Client processes that join, fill, list and close a few groups, while wardens, servers and they
//! themselves fail. Each records its calls, and the history is [judged](keelring_check::jobs).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelring::{Client, Error, Group, Options, ParcelError, ParcelRef, Pool, StoreOptions, admin};
use keelring_check::jobs::{Call, Member, What, judge};
use keelring_harness::fixture::await_adoption;
use serde::{Deserialize, Serialize};

use super::faults::{Plan, drain, patiently};
use super::wardens::Machine;
use super::{Role, contents, spawn};
use crate::clock::Clock;
use crate::{Cluster, check_interrupt};

/// The first of these groups is never closed.
const NAMES: u8 = 4;
const KEEP: Duration = Duration::from_secs(3_600);

/// Clients free parcels once a group has this many.
const LIVE_MAX: usize = 40;

const WARDEN_FAULTS: [&str; 7] = [
    "warden_kill",
    "warden_pause",
    "warden_cut",
    "warden_wipe",
    "wardens_restart",
    "warden_old_disk",
    "wardens_pause",
];
const OTHER_FAULTS: [&str; 5] =
    ["client_kill", "server_kill", "client_pause", "server_pause", "server_wipe"];

/// What happened.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The faults, by kind.
    pub faults: BTreeMap<&'static str, usize>,
    /// The calls that were answered, by kind.
    pub calls: BTreeMap<&'static str, usize>,
    /// Each breach of the promise.
    pub violations: Vec<String>,
}

/// What a client process needs to know.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Orders {
    records: PathBuf,
    clock: Clock,
}

/// Starts a pool, three wardens and a fleet, strikes them, and judges. `program` is `keelring-lab`.
pub fn run(program: &Path, plan: &Plan) -> Result<Report> {
    let planned = (0..3).map(|_| Machine::plan()).collect::<Result<Vec<_>>>()?;
    let listed = planned.iter().map(|(_, relay)| relay.address().into()).collect();
    let mut cluster = Cluster::blank_with_wardens_at(program, &plan.pool, plan.seed, listed)?;
    let wardens = planned.into_iter().map(|it| Machine::start(program, cluster.pool_file(), it));
    let mut wardens = wardens.collect::<Result<Vec<_>>>()?;
    cluster.format_all()?;
    await_adoption(cluster.pool());
    let (records, clock) = (cluster.dir().join("records"), Clock::zero_in(0.0));
    fs::create_dir(&records)?;
    let (orders, mut report) = (Orders { records: records.clone(), clock }, Report::default());
    let mut own = Recorder::new(&orders)?;
    let mut others = Recorder::new(&orders)?;
    let (role, pool) = (Role::Jobs(orders), cluster.pool().clone());
    let struck = std::thread::scope(|scope| {
        let beside = scope.spawn(|| strike_wardens(&mut wardens, &pool, plan, &mut others));
        let struck =
            strike_the_rest(program, &mut cluster, plan, &role, &mut own, || beside.is_finished());
        anyhow::Ok([struck?, beside.join().expect("it does not panic")?].concat())
    })?;
    struck.into_iter().for_each(|kind| *report.faults.entry(kind).or_default() += 1);

    // A newcomer reads all that is left, and closes each group. Every page must then come back.
    let client = Client::open(cluster.pool_file())?;
    for name in 0..NAMES {
        let (group, by) = patiently(|| own.join(&client, name))?;
        for (parcel, reference) in patiently(|| own.list(&group, by))? {
            patiently(|| own.read(&client, parcel, &reference))?;
        }
        patiently(|| own.close(&group, by))?;
    }
    let mut drained = Default::default();
    drain(&client, plan.pool.pages() as usize, Clock::zero_in(4.0), &mut drained)?;
    let mut history = Vec::new();
    for file in fs::read_dir(records)? {
        // A kill can cut a client's last line short.
        let text = fs::read_to_string(file?.path())?;
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            history.push(serde_json::from_str::<Call>(line)?);
        }
    }
    for Call(.., what) in &history {
        let kind = match what {
            What::Sealed { .. } => "seal",
            What::Read { .. } => "read",
            What::Free { is_done: true, .. } => "free",
            What::Close { is_done: true, .. } => "close",
            What::Listed { is_whole, .. } => ["list_after_a_loss", "list"][usize::from(*is_whole)],
            _ => continue,
        };
        *report.calls.entry(kind).or_default() += 1;
    }
    history.sort_by(|a, b| a.0.total_cmp(&b.0));
    report.violations = judge(&history);
    let is_whole = drained.violations == Default::default();
    report.violations.extend((!is_whole).then(|| format!("{:?}", drained.violations)));
    if !report.violations.is_empty() {
        match keep(&history) {
            Ok(path) => eprintln!("The history is in {}.", path.display()),
            Err(error) => eprintln!("The history could not be kept: {error}"),
        }
    }
    Ok(report)
}

/// Writes a history to a file that outlasts the run, with one call to a line.
fn keep(history: &[Call]) -> Result<PathBuf> {
    let path = std::env::temp_dir().join(format!("keelring-jobs-{:x}.jsonl", fastrand::u64(..)));
    let lines = history.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
    writeln!(File::create_new(&path)?, "{}", lines.join("\n"))?;
    Ok(path)
}

/// Every kind once, and then again and again until the time is up.
fn in_turn(kinds: &'static [&'static str], plan: &Plan) -> impl Iterator<Item = &'static str> {
    let clock = Clock::zero_in(plan.seconds);
    kinds.iter().chain(kinds.iter().cycle().take_while(move |_| clock.now() < 0.0)).copied()
}

/// One disk at a time is bad, until the last fault. Then all go back.
fn strike_wardens(
    wardens: &mut [Machine],
    pool: &Pool,
    plan: &Plan,
    record: &mut Recorder,
) -> Result<Vec<&'static str>> {
    let (mut random, mut struck) = (fastrand::Rng::with_seed(!plan.seed), Vec::new());
    for kind in in_turn(&WARDEN_FAULTS, plan).chain(["wardens_old_disks"]) {
        sleep(Duration::from_millis(random.u64(2_000..3_000)));
        let one = random.usize(..3);
        let victims = if kind.starts_with("wardens") { 0..3 } else { one..one + 1 };
        let began = record.clock.now();
        for warden in &mut wardens[victims.clone()] {
            match kind {
                "warden_kill" => warden.process = None,
                "warden_cut" => warden.relay.hold(0..usize::MAX),
                "wardens_restart" => warden.save()?,
                "warden_wipe" | "warden_old_disk" | "wardens_old_disks" => {
                    warden.restore(kind == "warden_wipe")?
                }
                _ => warden.process.iter_mut().for_each(|it| it.pause()),
            }
        }
        sleep(Duration::from_millis(random.u64(100..3_000)));
        for warden in &mut wardens[victims] {
            warden.relay.hold(0..0);
            match &mut warden.process {
                Some(process) => process.resume(),
                None => warden.restart()?,
            }
        }
        if kind == "wardens_old_disks" {
            recover(pool)?;
            record.note(began, What::Forgotten);
            sleep(Duration::from_secs(5));
        }
        struck.push(kind);
    }
    Ok(struck)
}

/// Sees that the wardens decide nothing, and does what the operator must then do. Servers fail meanwhile.
fn recover(pool: &Pool) -> Result<()> {
    let wait = patiently(|| admin::troubles(pool))?.wait;
    let groups = admin::groups(pool);
    ensure!(
        wait.is_some() && matches!(groups, Err(Error::Busy(_))),
        "wardens with old disks decide without an operator: {wait:?}, {groups:?}"
    );
    let clock = Clock::zero_in(60.0);
    while let Err(error) = admin::recover(pool, &[]) {
        ensure!(clock.now() < 0.0, "the wardens' log cannot be rebuilt: {error}");
        sleep(Duration::from_millis(200));
    }
    Ok(())
}

/// Runs the fleet under faults until the wardens' are over, and kills it.
fn strike_the_rest(
    program: &Path,
    cluster: &mut Cluster,
    plan: &Plan,
    role: &Role,
    record: &mut Recorder,
    is_over: impl Fn() -> bool,
) -> Result<Vec<&'static str>> {
    let (mut random, mut struck, pool_file) =
        (fastrand::Rng::with_seed(plan.seed), Vec::new(), cluster.pool_file());
    let start = || spawn(program, pool_file.clone(), role);
    let mut fleet = (0..plan.clients).map(|_| start()).collect::<Result<Vec<_>>>()?;
    for kind in OTHER_FAULTS.into_iter().cycle() {
        sleep(Duration::from_millis(random.u64(1_000..3_000)));
        check_interrupt()?;
        ensure!(
            fleet.iter_mut().all(|it| it.exited().is_none()),
            "a client ended; see its message above"
        );
        if is_over() {
            break;
        }
        let (victim, server) = (random.usize(..fleet.len()), random.usize(..plan.pool.servers));
        let (outage, began) = (Duration::from_millis(random.u64(100..1_500)), record.clock.now());
        match kind {
            "client_kill" => fleet[victim] = start()?,
            "server_kill" | "server_wipe" => {
                cluster.kill(server);
                if kind == "server_wipe" {
                    fs::remove_file(cluster.region(server))?;
                }
                sleep(outage);
                cluster.restart(server)?;
                if kind == "server_wipe" {
                    (0..10)
                        .map(|_| cluster.format(server))
                        .find(Result::is_ok)
                        .unwrap_or_else(|| cluster.format(server))?;
                    record.note(began, What::Wiped { server });
                }
            }
            _ => {
                let is_client = kind == "client_pause";
                let process = if is_client {
                    &mut fleet[victim]
                } else {
                    cluster.node(server).expect("it runs")
                };
                process.pause();
                sleep(outage * if is_client { 4 } else { 1 });
                process.resume();
            }
        }
        struck.push(kind);
    }
    Ok(struck)
}

/// The body of a client process. It runs until it is killed.
pub(super) fn work(pool_file: &Path, orders: &Orders) -> Result<()> {
    let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
    let pool = Pool::load(pool_file)?;
    let (client, mut record) =
        (patiently(|| Client::connect(&pool, options.clone()))?, Recorder::new(orders)?);
    let (mut groups, mut known) = (BTreeMap::new(), BTreeMap::<u8, Vec<(u64, ParcelRef)>>::new());
    loop {
        let name = fastrand::u8(..NAMES);
        let (known, began) = (known.entry(name).or_default(), orders.clock.now());
        let Some((group, by)) = groups.get(&name).cloned().filter(|_| fastrand::u8(..30) > 0)
        else {
            groups.extend(record.join(&client, name).map(|joined| (name, joined)));
            continue;
        };
        let outcome = match (fastrand::usize(..400), fastrand::choice(known.iter()).copied()) {
            (0, _) if name > 0 => record.close(&group, by),
            (0..60, _) => record.list(&group, by).map(|listed| *known = listed),
            (60..200, Some((parcel, reference))) => record.read(&client, parcel, &reference),
            (_, Some((parcel, reference))) if known.len() > LIVE_MAX => {
                record.note(began, What::Free { parcel, is_done: false });
                known.retain(|it| it.0 != parcel);
                client
                    .free_parcels(&[reference])
                    .map(|()| record.note(began, What::Free { parcel, is_done: true }))
            }
            _ => {
                let (parcel, options) =
                    (fastrand::u64(..), StoreOptions::default().with_one_server(true));
                let bytes = contents(
                    parcel,
                    fastrand::usize(..[100, 20_000, 200_000][fastrand::usize(..3)]),
                );
                group.put_with(&parcel.to_le_bytes(), &bytes, options).map(|reference| {
                    record.note(began, What::Sealed { by, parcel, server: reference.server() });
                    known.push((parcel, reference));
                })
            }
        };
        if let Err(Error::Parcel(ParcelError::GroupEnded { .. })) = outcome {
            record.note(began, What::Ended { by });
            groups.remove(&name);
        }
        sleep(Duration::from_millis(2));
    }
}

/// Makes calls, and writes them to a file of its own.
struct Recorder {
    file: File,
    clock: Clock,
}

impl Recorder {
    fn new(Orders { records, clock }: &Orders) -> Result<Recorder> {
        let file = File::create(records.join(fastrand::u64(..).to_string()))?;
        Ok(Recorder { file, clock: *clock })
    }

    fn note(&mut self, began: f64, what: What) {
        let line =
            serde_json::to_string(&Call(began, self.clock.now(), what)).expect("it is plain data");
        self.file.write_all(format!("{line}\n").as_bytes()).expect("the directory has room");
    }

    fn join(&mut self, client: &Client, name: u8) -> keelring::Result<(Group, Member)> {
        let began = self.clock.now();
        let group = client.join_group(&format!("job {name}"), KEEP)?;
        Ok((group, Member(name, began, self.clock.now())))
    }

    fn close(&mut self, group: &Group, by: Member) -> keelring::Result<()> {
        let began = self.clock.now();
        self.note(began, What::Close { by, is_done: false });
        group.close().map(|()| self.note(began, What::Close { by, is_done: true }))
    }

    fn list(&mut self, group: &Group, by: Member) -> keelring::Result<Vec<(u64, ParcelRef)>> {
        let began = self.clock.now();
        let (listed, is_whole) = match group.list() {
            Err(Error::Parcel(ParcelError::PartlyLost { .. })) => (group.list_surviving()?, false),
            whole => (whole?, true),
        };
        let number =
            |key: &[u8]| u64::from_le_bytes(key.try_into().expect("it is a parcel's seed"));
        let listed = Vec::from_iter(listed.iter().map(|it| (number(&it.key), it.reference)));
        let parcels = BTreeSet::from_iter(listed.iter().map(|it| it.0));
        self.note(began, What::Listed { by, parcels, is_whole });
        Ok(listed)
    }

    fn read(
        &mut self,
        client: &Client,
        parcel: u64,
        reference: &ParcelRef,
    ) -> keelring::Result<()> {
        let (began, mut bytes) = (self.clock.now(), vec![0; reference.len() as usize]);
        let is_exact = match client.read_parcel(reference, 0, &mut bytes) {
            Err(Error::Parcel(ParcelError::Gone)) => None,
            Err(Error::Parcel(ParcelError::Corrupt { .. })) => Some(false),
            outcome => outcome.map(|_| Some(bytes == contents(parcel, bytes.len())))?,
        };
        self.note(began, What::Read { parcel, is_exact });
        Ok(())
    }
}
