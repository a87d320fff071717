//! Runs the examples of docs/rust.md. An example that no test calls is dead code, which is an error.

#![cfg(test)]
#![deny(dead_code)]

use keelring::admin::Geometry;
use keelring_harness::fixture::{Fixture, eventually};

include!(concat!(env!("OUT_DIR"), "/rust.rs"));

/// Gives an example a client and three pages' worth of rows, and checks that every page comes back.
fn run(example: impl FnOnce(&Fixture, Arc<Client>, &[u8])) {
    let fixture = Fixture::with_warden(2, Geometry::new(4096).with_seats(64));
    let folder = tempfile::tempdir().unwrap();
    let pool_file = folder.path().join("pool.toml");
    fixture.pool.save(&pool_file).unwrap();
    let client = connect(&pool_file).unwrap();
    let rows: Vec<u8> = (0..3 * PAGE_SIZE).map(|at| (at % 251) as u8).collect();
    example(&fixture, client.clone(), &rows);
    eventually(|| (Arc::strong_count(&client) == 1).then_some(()));
    Arc::into_inner(client).unwrap().close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn pages() {
    run(|_, client, rows| {
        let page = eventually(|| spill_row(&client, &rows[..100]).unwrap());
        let mut row = [0; 100];
        page.read(0, &mut row).unwrap();
        assert_eq!(row, rows[..100]);
        assert_eq!(spill_and_fetch(&client, rows).unwrap(), rows);
    });
}

#[test]
fn futures() {
    run(|_, client, rows| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let pages = runtime.block_on(spill_in_background(&client, rows.to_vec())).unwrap();
        let mut fetched = vec![0; rows.len()];
        client.read_pages(&pages, &mut fetched).unwrap();
        assert_eq!(fetched, rows);
    });
}

#[test]
fn streams() {
    // A stream keeps less than a chunk in local memory, so this one has several chunks.
    run(|_, client, rows| {
        let rows = rows.repeat(100);
        assert_eq!(through_a_stream(client, &rows).unwrap(), rows);
    });
}

#[test]
fn parcels() {
    run(|fixture, reader, rows| {
        let writer = fixture.client();
        let message = send(&writer, rows).unwrap();
        writer.close().unwrap();
        assert_eq!(receive(&reader, &message).unwrap(), rows);
    });
}

#[test]
fn the_readme_shows_the_example_that_cargo_builds() {
    let shown = include_str!(concat!(env!("OUT_DIR"), "/readme.rs"));
    let built = include_str!("../../../crates/keelring/examples/hello.rs");
    assert!(shown.contains("fn main") && built.ends_with(shown));
}
