//! Reads and writes on a healthy pool: scatter and gather, futures, and many threads.

use std::process::Command;
use std::sync::{Arc, Barrier};

use futures_util::future::join_all;
use keelring::{
    Buffer, Client, Error, Invalid, Options, PAGE_SIZE, Page, Pool, ReadRange, WriteRange,
};

use crate::small;
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

#[test]
fn any_mix_of_ranges_reads_like_a_vector() {
    let fixture = Fixture::new(3, small(200));
    let (client, mut rng) = (fixture.client(), fastrand::Rng::with_seed(1));
    let mut pages = drain(&client);
    rng.shuffle(&mut pages);
    let mut model = vec![0; pages.len() * PAGE_SIZE];
    client.write_pages(&mut pages, &model).unwrap();
    let pages: Arc<[Page]> = pages.into();
    for round in 0..200 {
        // Ranges that do not overlap, from a few bytes to more than a list holds.
        let (count, mut cuts) = (rng.choice([2, 20, 2_000]).unwrap(), Vec::new());
        let span = rng.choice([100, model.len()]).unwrap();
        let first = rng.usize(..=model.len() - span);
        cuts.extend((0..count).map(|_| first + rng.usize(..=span)));
        cuts.sort_unstable();
        let ranges: Vec<_> = cuts.chunks(2).map(|cut| cut[0]..cut[1]).collect();
        let in_one_page = |range: &std::ops::Range<usize>| {
            let (page, offset) = (range.start / PAGE_SIZE % pages.len(), range.start % PAGE_SIZE);
            (&pages[page], offset, range.start..range.end.min(range.start - offset + PAGE_SIZE))
        };
        let bytes_of =
            |model: &[u8]| ranges.iter().flat_map(|at| &model[at.clone()]).copied().collect();
        match round % 4 {
            0 => {
                ranges.iter().for_each(|range| rng.fill(&mut model[range.clone()]));
                let bytes: Vec<u8> = bytes_of(&model);
                client.submit_write(pages.clone(), ranges, bytes, TIMEOUT).wait().0.unwrap();
            }
            1 => {
                let parts: Vec<_> = ranges.iter().map(in_one_page).collect();
                parts.iter().for_each(|(.., range)| rng.fill(&mut model[range.clone()]));
                let list = parts
                    .into_iter()
                    .map(|(page, at, range)| WriteRange::new(page, at, &model[range]));
                client.write_ranges(&list.collect::<Vec<_>>(), TIMEOUT).unwrap();
            }
            2 => {
                let expected: Vec<u8> = bytes_of(&model);
                let buffer = Buffer::new(expected.len() + 1).unwrap();
                let (result, (_, buffer)) =
                    client.submit_read(pages.clone(), ranges, buffer, TIMEOUT).wait();
                result.unwrap();
                assert!(buffer[..] == [expected, vec![0]].concat(), "round {round}");
            }
            _ => {
                let parts: Vec<_> = ranges.iter().map(in_one_page).collect();
                let mut buffers: Vec<_> =
                    parts.iter().map(|(.., range)| vec![0; range.len()]).collect();
                let list = parts
                    .iter()
                    .zip(&mut buffers)
                    .map(|((page, at, _), into)| ReadRange::new(page, *at, into));
                client.read_ranges(&mut list.collect::<Vec<_>>(), TIMEOUT).unwrap();
                assert!(
                    parts.into_iter().zip(buffers).all(|((.., range), read)| read == model[range])
                );
            }
        }
    }
    let mut all = vec![0; model.len()];
    client.read_pages(&pages, &mut all).unwrap();
    assert!(all == model);
}

#[test]
fn one_task_keeps_a_thousand_transfers_in_flight_and_they_are_counted() {
    let fixture = Fixture::new(2, small(500));
    let client = fixture.client();
    let whole = || Some(0..PAGE_SIZE);
    let round_trip = async |(at, page): (usize, Page)| {
        let bytes = [at as u8; PAGE_SIZE];
        let (written, (page, _)) = client.submit_write([page], whole(), bytes, TIMEOUT).await;
        let (read, (_, copy)) = client.submit_read(page, whole(), [0; PAGE_SIZE], TIMEOUT).await;
        written.and(read).unwrap();
        assert!(copy == bytes);
    };
    // This executor has neither a reactor nor a timer.
    let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
    executor.block_on(join_all(drain(&client).into_iter().enumerate().map(round_trip)));

    let stats = client.stats();
    for stats in [stats.reads, stats.writes] {
        assert_eq!((stats.completed, stats.bytes, stats.failed), (1_000, 4_096_000, 0));
        assert!(0 < stats.max_ns && stats.max_ns < stats.total_ns);
    }
}

#[test]
fn a_refused_transfer_gives_its_pages_back_unchanged() {
    let fixture = Fixture::new(1, small(100));
    let (client, other) = (fixture.client(), fixture.client());
    let mut page = client.grab().unwrap();
    page.write(0, &[1; 8]).unwrap();
    let mut pages = [page];
    for (client, end, len) in [(&client, PAGE_SIZE + 1, 5_000), (&client, 9, 8), (&other, 8, 8)] {
        let result;
        (result, (pages, _)) =
            client.submit_write(pages, Some(0..end), vec![2; len], TIMEOUT).wait();
        let Err(Error::Invalid(why)) = result else { panic!("{result:?}") };
        let expected = [
            Invalid::OutsidePages { start: 0, end, pages: 1 },
            Invalid::BufferLength { expected: 9, actual: 8 },
            Invalid::ForeignPage,
        ];
        assert!(expected.contains(&why), "{why:?}");
    }
    let (result, (_, bytes)) = client.submit_read(pages, Some(0..8), [0; 8], TIMEOUT).wait();
    assert_eq!((result.unwrap(), bytes), ((), [1; 8]));
}

/// The writers have their own process. One that is preempted while it maps memory would otherwise stop the node too.
#[test]
fn fifteen_hundred_writers_share_a_few_channels_and_leave_the_lease_alone() {
    const POOL_VARIABLE: &str = "POOL_OF_THE_WRITERS";
    if let Some(file) = std::env::var_os(POOL_VARIABLE) {
        return write_from_fifteen_hundred_threads(&Pool::load(file).unwrap());
    }
    let (fixture, folder) = (Fixture::new(1, small(256)), tempfile::tempdir().unwrap());
    let ((relay, pool), file) = (fixture.relayed_pool(), folder.path().join("pool.toml"));
    pool.save(&file).unwrap();
    let mut writers = Command::new(std::env::current_exe().unwrap());
    writers.args(["--exact", std::thread::current().name().unwrap()]).env(POOL_VARIABLE, file);
    let run = writers.output().unwrap();
    let said = String::from_utf8([run.stdout, run.stderr].concat()).unwrap();
    assert!(run.status.success() && said.contains("ok. 1 passed"), "{said}");
    assert!(relay.connections() <= 1 + 4, "the session ended, or there are too many channels");
}

fn write_from_fifteen_hundred_threads(pool: &Pool) {
    let client = Client::connect(pool, Options::default().with_deadline(TIMEOUT)).unwrap();
    let (pages, bytes, together) = (drain(&client), vec![7; PAGE_SIZE], Barrier::new(1_500));
    let mebibyte: Vec<_> = pages.iter().map(|page| WriteRange::new(page, 0, &bytes)).collect();
    let write = || {
        together.wait();
        client.write_ranges(&mebibyte, 4 * TIMEOUT).unwrap();
    };
    std::thread::scope(|scope| {
        for _ in 0..1_500 {
            std::thread::Builder::new().stack_size(128 << 10).spawn_scoped(scope, write).unwrap();
        }
    });
    assert_eq!(client.stats().leases_lost, 0);
    eventually(|| client.stats().servers[0].reachable.then_some(()));
}
