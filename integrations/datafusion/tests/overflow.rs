//! A spill file that outgrows its pool, with readers that follow its writer.

use std::io::Write;
use std::sync::Arc;

use datafusion_execution::TempFileFactory;
use futures_util::TryStreamExt;
use keelring::Client;
use keelring_datafusion::PoolSpill;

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
