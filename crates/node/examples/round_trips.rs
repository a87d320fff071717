//! What a round trip costs on the TCP wire, with the node in this process.
//!
//!     cargo run --release -p keelring-node --example round_trips -- CLIENTS PAUSE_MS [BYTES]
//!
//! Each client is a thread that posts a WRITE of BYTES (default 4096), a CAS and a READ of BYTES,
//! waits for the reply, and pauses.

use std::error::Error;
use std::time::{Duration, Instant};

use keelring_conformance::{KEY, run, work_list_of};
use keelring_node::{Config, Node};
use keelring_verbs::Fabric;
use keelring_verbs::tcp::TcpFabric;
use rustix::time::{ClockId, clock_gettime};

const RUN: Duration = Duration::from_secs(5);

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [clients, pause_ms, ref rest @ ..] = numbers[..] else {
        return Err("usage: round_trips CLIENTS PAUSE_MS [BYTES]".into());
    };
    let len = rest.first().map_or(4096, |len| len.next_multiple_of(8));
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let region_len = (clients * (len + 8)) as u64;
    let node = Node::start(Config::new(directory.path().join("region"), region_len, KEY))?;

    let threads = (0..clients).map(|index| {
        let (address, pause) = ((index * (len + 8)) as u64, Duration::from_millis(pause_ms as u64));
        let node = node.address().to_string();
        std::thread::spawn(move || {
            let client = client(TcpFabric::new(node, KEY), address, len, pause);
            // Posting from the executor's root future would cost one more `epoll_wait` each time.
            run(async { tokio::task::spawn_local(client).await.expect("a client failed") })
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
    let node_cpu = cpu(ClockId::ProcessCPUTime) - clients_cpu;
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

async fn client(
    fabric: TcpFabric,
    address: u64,
    len: usize,
    pause: Duration,
) -> (Vec<Duration>, Duration) {
    let session = fabric.connect().await.expect("the node is up");
    let work = work_list_of(|work| {
        work.write(address + 8, &vec![1; len]);
        work.cas(address, 0, 0);
        work.read(address + 8, len)
    });
    let (start, mut times) = (Instant::now(), Vec::new());
    while start.elapsed() < RUN {
        let posted = Instant::now();
        session.ack(session.token());
        session.post(work.clone()).await.expect("the node stays up");
        times.push(posted.elapsed());
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
    (times, cpu(ClockId::ThreadCPUTime))
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is positive")
}
