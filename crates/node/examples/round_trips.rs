//! What a round trip costs on the TCP wire, with the node in this process.
//!
//!     cargo run --release -p keelring-node --example round_trips -- CLIENTS PAUSE_MS [BYTES]
//!
//! Each client is a thread that posts WRITEs of BYTES in all (default 4096), a CAS and READs of as much,
//! waits for the reply, and pauses. The verbs go to random pages of 1 GiB, so they miss every cache.

use std::error::Error;
use std::time::{Duration, Instant};

use keelring_conformance::{KEY, work_list_of};
use keelring_node::{Config, Node};
use keelring_verbs::Fabric;
use keelring_verbs::event_loop::{EventLoop, sleep};
use keelring_verbs::tcp::TcpFabric;
use rustix::time::{ClockId, clock_gettime};

const RUN: Duration = Duration::from_secs(5);
const PAGES: u64 = 1 << 18;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [clients, pause_ms, ref rest @ ..] = numbers[..] else {
        return Err("usage: round_trips CLIENTS PAUSE_MS [BYTES]".into());
    };
    let len = rest.first().map_or(4096, |len| len.next_multiple_of(8));
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let config = Config::new(directory.path().join("region"), PAGES * 4096, KEY);
    let node = Node::start(Config { populate: true, ..config })?;
    let start_cpu = cpu(ClockId::ProcessCPUTime);

    let threads = (0..clients).map(|_| {
        let (node, pause) = (node.address().to_string(), Duration::from_millis(pause_ms as u64));
        std::thread::spawn(move || {
            let client = client(TcpFabric::new(node, KEY), len, pause);
            EventLoop::new().expect("there are files enough").block_on(client)
        })
    });
    let (mut times, mut clients_cpu) = (Vec::new(), Duration::ZERO);
    for thread in threads.collect::<Vec<_>>() {
        let (more, cpu) = thread.join().expect("a client failed");
        times.extend(more);
        clients_cpu += cpu;
    }
    times.sort_unstable();
    let count = times.len();
    let node_cpu = cpu(ClockId::ProcessCPUTime) - start_cpu - clients_cpu;
    println!(
        "{:.0} round trips/s, p50 {:.1?}, p99 {:.1?}; CPU for each: client {:.1?}, node {:.1?}",
        count as f64 / RUN.as_secs_f64(),
        times[count / 2],
        times[count * 99 / 100],
        clients_cpu / count as u32,
        node_cpu / count as u32,
    );
    Ok(())
}

async fn client(fabric: TcpFabric, len: usize, pause: Duration) -> (Vec<Duration>, Duration) {
    let session = fabric.connect().await.expect("the node is up");
    let bytes = vec![1; len];
    sleep(pause.mul_f64(fastrand::f64())).await;
    let (start, mut times) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        let page = || 4096 * fastrand::u64(..PAGES);
        let work = work_list_of(|work| {
            bytes.chunks(4096).for_each(|piece| work.write(page(), piece));
            work.cas(page(), 0, 0);
            bytes.chunks(4096).for_each(|piece| _ = work.read(page(), piece.len()));
        });
        let posted = Instant::now();
        session.ack(session.token());
        session.post(work).await.expect("the node stays up");
        times.push(posted.elapsed());
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
    (times, cpu(ClockId::ThreadCPUTime))
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is positive")
}
