//! A spill file that outgrows its pool, or loses its server.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use datafusion_execution::TempFileFactory;
use futures_util::TryStreamExt;
use keelring::admin::{self, Format, Geometry};
use keelring::stream::CHUNK_LEN;
use keelring::{Client, Key, Options, Pool};
use keelring_datafusion::PoolSpill;
use keelring_node::{Config, Node};

/// Each reader keeps some way behind the writer, so each is elsewhere when the file overflows.
#[test]
fn readers_get_each_byte_once_wherever_they_are_when_the_pool_is_full() {
    let (_running, _, pool_file) = include!("../../../crates/keelring/tests/doc/node.rs");
    let client = Arc::new(Client::open(pool_file).unwrap());
    let (mut others, spill) = (Vec::new(), PoolSpill::new(client.clone()));
    loop {
        match client.grab() {
            Ok(page) => others.push(page),
            Err(error) if error.is_full() => break,
            Err(_) => {}
        }
    }
    others.truncate(others.len() - 600);

    let bytes: Vec<u8> = (0..2_000_000u32).flat_map(u32::to_le_bytes).collect();
    let file = spill.create_temp_file("test").unwrap();
    let mut writer = file.open_writer().unwrap();
    let mut readers = [0, 300_000, 1_500_000, 6_000_000]
        .map(|lag| (lag, file.read_stream().unwrap(), Vec::new()));
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        for piece in bytes.chunks(70_001) {
            writer.write_all(piece).unwrap();
            for (lag, chunks, read) in &mut readers {
                while read.len() + *lag < file.size().unwrap() as usize {
                    read.extend(chunks.try_next().await.unwrap().unwrap());
                }
            }
        }
        writer.finish().unwrap();
        for (_, chunks, read) in &mut readers {
            while let Some(chunk) = chunks.try_next().await.unwrap() {
                read.extend(chunk);
            }
            assert!(*read == bytes);
        }
    });
    assert!(client.stats().writes.completed > 0, "the file never used the pool");
}

/// Writes keep off a replaced server, until the other one fails while a chunk is on its way there.
#[test]
fn flush_ignores_the_notice_of_a_lease_that_the_file_never_used() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let geometry = Geometry::new(4096).with_seats(64);
    let key = Key::from_bytes([7; 32]);
    let [replaced, other] = ["replaced", "other"].map(|name| {
        let config = Config::new(folder.path().join(name), geometry.region_len(), key.clone());
        Node::start(Config { threads: 1, never_restored: true, ..config }).unwrap()
    });
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    let addresses = [replaced.address(), relay(other.address(), &IS_CUT)].map(|at| at.to_string());
    let mut pool = Pool::new("test", addresses.into());
    pool.key = key;
    pool.wardens.addresses.insert(keelring_harness::free_address(None).unwrap());
    let _warden = keelring_harness::Warden::start(&pool);
    let anew = Format { geometry, shuffle: None, force: true };
    let format = |server| admin::format(&pool, server, &anew).unwrap();
    format(0);
    format(1);
    let client = Arc::new(Client::connect(&pool, Options::default()).unwrap());
    let pages = std::iter::repeat_with(|| client.grab()).flatten().take(5000);
    let mut held: Vec<_> = pages.collect();
    held.retain(|page| page.server() == 0);
    format(0);
    while client.stats().leases_lost == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    std::thread::sleep(Duration::from_secs(1));

    let file = PoolSpill::new(client).create_temp_file("test").unwrap();
    let mut writer = file.open_writer().unwrap();
    writer.write_all(&vec![1; 4 * CHUNK_LEN + 1]).unwrap();
    writer.flush().unwrap();
    IS_CUT.store(true, SeqCst);
    writer.write_all(&vec![2; CHUNK_LEN]).unwrap();
    writer.flush().unwrap();
}

/// Passes bytes both ways, until it is cut.
fn relay(node: SocketAddr, is_cut: &'static AtomicBool) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass = move |mut from: TcpStream, mut to: TcpStream| -> std::io::Result<()> {
        let mut bytes = vec![0; 1 << 16];
        to.set_nodelay(true)?;
        while let len @ 1.. = from.read(&mut bytes)? {
            if !is_cut.load(SeqCst) {
                to.write_all(&bytes[..len])?;
            }
        }
        Ok(())
    };
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(node) else { return };
            for ends in [[&near, &far], [&far, &near]] {
                let [from, to] = ends.map(|end| end.try_clone().unwrap());
                std::thread::spawn(move || pass(from, to));
            }
        }
    });
    address
}
