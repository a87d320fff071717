//! What 10,240 members, 64 servers and 100 jobs a second cost a warden.
//!
//!     cargo test -p keelring-warden --test processes members -- --ignored --nocapture
//!
//! The members are stand-ins: each joins once, and has four seats whose words one task keeps moving.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select};
use futures_util::{StreamExt, stream};
use keelring::admin::{self, Geometry, Wardens};
use keelring::parts::run_event_loop;
use keelring_harness::fixture::{Fixture, TIMEOUT};
use keelring_protocol::base::timing::{LEASE, RENEWAL};
use keelring_protocol::council::encode;
use keelring_protocol::layout::{ClientId, HolderWord, Layout, LeaseWord};
use keelring_protocol::map::Request;
use keelring_protocol::map::groups::{Attendance, Stay};
use keelring_verbs::WorkList;

const SERVERS: usize = 64;
const MEMBERS: usize = 10_240;
const HOMES: usize = 4;
const SPAN: Duration = Duration::from_secs(10);

/// The processor time of this process's threads so far, by their names, in hundredths of a second.
fn ticks() -> BTreeMap<String, f64> {
    let mut ticks = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let Ok(stat) = std::fs::read_to_string(task.path().join("stat")) else { continue };
        let (name, fields) = stat.split_once('(').unwrap().1.rsplit_once(')').unwrap();
        let used = fields.split(' ').skip(12).take(2).map(|it| it.parse::<f64>().unwrap());
        *ticks.entry(name.into()).or_default() += used.sum::<f64>();
    }
    ticks
}

fn measure(what: &str, work: impl FnOnce()) {
    let (start, before) = (Instant::now(), ticks());
    work();
    let (seconds, after) = (start.elapsed().as_secs_f64(), ticks());
    let [raft, disk, seats] = ["keelring-raft", "keelring-disk", "keelring"]
        .map(|name| (after[name] - before[name]) / seconds);
    println!(
        "{what}: {seconds:.1} s; % of a core: leading {raft:.0}, disk {disk:.0}, detectors {seats:.0}"
    );
}

async fn hold_seats(fixture: &Fixture, server: usize) {
    let (layout, session) =
        (Layout::new(fixture.geometry, 0), fixture.pool.fabric(server).connect().await);
    let ids = (0..MEMBERS).filter(|id| (server + SERVERS - id % SERVERS) % SERVERS < HOMES);
    let holders = Vec::from_iter(
        ids.flat_map(|id| HolderWord::new(ClientId(1 + id as u64), 0).0.to_le_bytes()),
    );
    let (session, mut word) = (session.unwrap(), LeaseWord::FORMATTED.joined(0));
    loop {
        let mut work = WorkList::new();
        word = word.renewed();
        work.write(layout.holder(0), &holders);
        work.write(layout.lease_word(0), &word.word().to_le_bytes().repeat(holders.len() / 8));
        session.post(work).await.unwrap();
        session.ack(session.token());
        tokio::time::sleep(RENEWAL).await;
    }
}

#[test]
#[ignore = "it is a benchmark"]
fn a_wardens_processor_time() {
    let fixture = Fixture::with_warden(SERVERS, Geometry::new(4096).with_seats(4096));
    let pool = &fixture.pool;
    let load = || {
        measure("no group", || std::thread::sleep(SPAN));
        let joins = async {
            let wardens = Wardens::new(pool);
            let join = async |id: usize| {
                let (client, name, stay) =
                    (1 + id as u64, format!("member-{id}"), Stay::Only(Vec::new()));
                let joins = vec![(format!("job-{}", id / 10), LEASE)];
                let attendance =
                    Attendance { client, name, ticket: 1, call: 1, stay, joins, lease: LEASE };
                wardens.call(&encode(&Request::Attend(attendance)), TIMEOUT).await.unwrap();
            };
            stream::iter(0..MEMBERS).for_each_concurrent(8, join).await;
        };
        measure("all members join", || run_event_loop(joins).unwrap());
        measure("members idle", || std::thread::sleep(SPAN));
        let client = fixture.client();
        let jobs = |first: u32, start: Instant| {
            for job in (first..100 * SPAN.as_secs() as u32).step_by(20) {
                std::thread::sleep(
                    (Duration::from_millis(10) * job).saturating_sub(start.elapsed()),
                );
                let group = client.join_group(&format!("brief-{job}"), LEASE).unwrap();
                group.put(b"", b"rows").unwrap();
                group.close().unwrap();
            }
        };
        let jobs = |start| {
            std::thread::scope(|all| (0..20).for_each(|at| _ = all.spawn(move || jobs(at, start))))
        };
        (0..3).for_each(|_| {
            measure("100 jobs a second join, seal and close", || jobs(Instant::now()))
        });
        admin::set_team_limit(pool, "red-*", Some(1)).unwrap();
        measure("the same with a team", || jobs(Instant::now()));
        let present = admin::groups(pool).unwrap().iter().map(|it| it.members).sum::<usize>();
        assert_eq!(present, MEMBERS);
    };
    std::thread::scope(|scope| {
        let loading = scope.spawn(load);
        let end = async {
            while !loading.is_finished() {
                tokio::time::sleep(RENEWAL).await;
            }
        };
        let holding = join_all((0..SERVERS).map(|server| hold_seats(&fixture, server)));
        run_event_loop(async { drop(select(holding, Box::pin(end)).await) }).unwrap();
    });
}
