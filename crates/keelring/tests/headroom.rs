//! The background thread allocates without changing the address space, whose lock a starved worker
//! may hold for longer than a lease. This is a program of its own, so that no other test's threads
//! share the background thread's heap.
#![cfg(target_env = "gnu")]

use std::ops::Range;
use std::sync::{Arc, mpsc};

use keelring::{Client, Intercept, Options, Pool};

fn writable_mappings() -> Vec<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let range = |line: &str| {
        let mut ends = line.split(['-', ' ']).map(|end| usize::from_str_radix(end, 16).unwrap());
        ends.next().unwrap()..ends.next().unwrap()
    };
    maps.lines().filter(|line| line.contains(" rw-p ")).map(range).collect()
}

/// Whether small and large blocks, of 48 MiB in all, lie in memory that was mapped before.
fn allocates_from_old_mappings() -> bool {
    let before = writable_mappings();
    let sizes = [16 << 20, 16 << 20].into_iter().chain([16 << 10; 1024]);
    let blocks: Vec<Vec<u8>> = sizes.map(Vec::with_capacity).collect();
    blocks.iter().all(|block| {
        let start = block.as_ptr().addr();
        before.iter().any(|old| old.contains(&start) && start + block.capacity() <= old.end)
    })
}

#[test]
fn the_background_thread_maps_no_memory_as_its_heap_grows() {
    let (sender, answers) = mpsc::channel();
    // The hook runs on the background thread. The second round shows that freeing trims nothing.
    let intercept: Intercept = Arc::new(move |_, fabric| {
        sender.send([allocates_from_old_mappings(), allocates_from_old_mappings()]).unwrap();
        fabric
    });
    let options = Options::default().with_intercept(Some(intercept));
    let nobody_listens = Pool::new("headroom", vec!["127.0.0.1:1".into()]);
    drop(Client::connect(&nobody_listens, options));
    assert_eq!(answers.try_recv(), Ok([true, true]));
}
