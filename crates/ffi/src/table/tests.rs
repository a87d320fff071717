//! A table by itself, without a client.

use std::collections::HashSet;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::*;

const LEASE: LeaseId = LeaseId::from_raw(1);
const BLOCK_SLOTS: usize = (BLOCK_LEN * SLOTS) as usize;

/// An entry number and a generation.
type Grab = (u32, u32);

fn take(table: &Table, most: usize) -> impl Iterator<Item = Grab> + use<> {
    let run = table.take(most).unwrap();
    (0..run.len).map(move |slot| (run.entry + slot, run.generation))
}

fn take_all(table: &Table, count: usize) -> Vec<Grab> {
    std::iter::repeat_with(|| take(table, 1)).flatten().take(count).collect()
}

fn vacate(table: &Table, (entry, generation): Grab) -> Result<(), Refusal> {
    table.slot(entry, generation).ok_or(Refusal::Gone)?.claim(State::Vacant)
}

/// Bytes that have memory, by the kernel's page map.
fn resident_len(table: &Table) -> usize {
    let map = std::fs::File::open("/proc/self/pagemap").unwrap();
    let is_resident = |block: &memory::Block| {
        let (page, mut word) = (block.words.as_ptr().addr() / rustix::param::page_size(), [0; 8]);
        map.read_exact_at(&mut word, 8 * page as u64).unwrap();
        u64::from_ne_bytes(word) >> 63 == 1
    };
    let blocks = table.memory.used().filter_map(|at| table.memory.block(at));
    blocks.filter(is_resident).map(|block| size_of_val(block.words)).sum()
}

#[test]
fn no_slot_is_given_twice_while_threads_scan_and_trim_at_once() {
    let (table, is_done) = (Table::default(), AtomicBool::new(false));
    table.prepare(LEASE, 0);
    let churn = || {
        let (mut held, mut all) = (Vec::new(), Vec::new());
        for _ in 0..6 {
            while held.len() < 100_000 {
                held.extend(take(&table, fastrand::usize(1..20)).inspect(|&grab| all.push(grab)));
            }
            let kept = fastrand::usize(..3000);
            held.drain(kept..).for_each(|grab| vacate(&table, grab).unwrap());
        }
        held.into_iter().for_each(|grab| vacate(&table, grab).unwrap());
        all
    };
    let all: Vec<Grab> = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                table.prepare(LEASE, 1000);
            }
        });
        let threads = [(); 4].map(|()| scope.spawn(churn)).map(|thread| thread.join());
        is_done.store(true, Relaxed);
        threads.into_iter().flat_map(Result::unwrap).collect()
    });
    assert_eq!(all.iter().collect::<HashSet<_>>().len(), all.len());
    assert!(all.iter().all(|&grab| vacate(&table, grab) == Err(Refusal::Gone)));
}

#[test]
fn memory_follows_the_pages_that_are_held() {
    const HELD: usize = 500_000;
    let table = Table::default();
    table.prepare(LEASE, 0);
    let mut held = take_all(&table, HELD);
    assert!(resident_len(&table) <= HELD * 3 / 4);
    for _ in 0..10 * HELD / 1000 {
        table.prepare(LEASE, 1000);
        for _ in 0..1000 {
            let grab = &mut held[fastrand::usize(..HELD)];
            vacate(&table, std::mem::replace(grab, take(&table, 1).next().unwrap())).unwrap();
        }
    }
    assert!(resident_len(&table) <= 3 * HELD, "{} bytes", resident_len(&table));

    held.into_iter().for_each(|grab| vacate(&table, grab).unwrap());
    // The reserve grows for a very large grab, which is refused.
    table.prepare(LEASE, 10_000_000);
    (0..2 * TRIM_ROUNDS).for_each(|_| table.prepare(LEASE, 0));
    // The first blocks stay, and so do the blocks of listed words.
    let can_shrink = rustix::param::page_size() == 4096;
    assert!(!can_shrink || resident_len(&table) <= 48 * 4096, "{} bytes", resident_len(&table));
}

#[test]
fn grabs_within_a_prepared_reserve_never_scan() {
    let table = Table::default();
    for _ in 0..50 {
        table.prepare(LEASE, 30_000);
        let prepared = resident_len(&table);
        take_all(&table, 30_000);
        assert_eq!(resident_len(&table), prepared);
    }
}

#[test]
fn a_grab_that_outruns_the_list_does_not_scan_a_whole_full_table() {
    let table = Table::default();
    table.prepare(LEASE, 0);
    (0..300 * BLOCK_LEN).for_each(|_| _ = table.take(usize::MAX));
    // The one vacant word is 200 blocks ahead of the scan.
    while table.free.len() > 0 {
        table.take(usize::MAX);
    }
    let far = (FIRST_BLOCK + 200) * BLOCK_LEN;
    table.memory.word(far).unwrap().clear();
    table.free.restart();
    assert!(table.take(usize::MAX).unwrap().entry / SLOTS > far);
}

#[test]
fn a_new_lease_gets_the_slots_of_the_old_one_and_no_old_handle_is_good() {
    let table = Table::default();
    table.prepare(LEASE, 0);
    let old = take_all(&table, 10 * BLOCK_SLOTS + 3);
    let len = resident_len(&table);
    table.prepare(LeaseId::from_raw(2), 0);
    let new = take_all(&table, 10 * BLOCK_SLOTS - 100);
    assert!(resident_len(&table) <= len + 4096);
    assert!(old.into_iter().all(|grab| vacate(&table, grab) == Err(Refusal::Gone)));
    new.into_iter().for_each(|grab| vacate(&table, grab).unwrap());
}

#[test]
fn a_grab_that_stalls_across_the_end_of_its_lease_leaves_no_cleared_word_with_a_cursor() {
    let (table, cursors) = (Table::default(), Cursors::default());
    table.prepare(LEASE, 0);
    let cursor = cursors.own();
    for _ in 0..3 {
        let Err(used_up) = cursor.take(1) else { panic!("the cursor has slots") };
        let run = table.take(1).unwrap();
        cursors.reset();
        assert!(!cursor.replace(used_up, run));
    }
}

#[test]
fn a_page_is_in_use_until_its_last_pin_ends_and_its_neighbours_are_not() {
    let table = Table::default();
    table.prepare(LEASE, 0);
    let grabs: Vec<_> = take(&table, 3).collect();
    let slot = |at: usize| table.slot(grabs[at].0, grabs[at].1).unwrap();
    [0, 0, 0, 1, 1].into_iter().for_each(|at| table.pins.pin(slot(at)).unwrap());
    vacate(&table, grabs[2]).unwrap();
    for (at, pins) in [(1, 2), (0, 3)] {
        std::thread::scope(|scope| {
            let transfer = || {
                for _ in 0..20_000 {
                    table.pins.pin(slot(at)).unwrap();
                    table.pins.unpin(slot(at));
                }
            };
            _ = [(); 3].map(|()| scope.spawn(transfer));
        });
        for _ in 0..pins {
            assert_eq!(vacate(&table, grabs[at]), Err(Refusal::InUse));
            table.pins.unpin(slot(at));
        }
        vacate(&table, grabs[at]).unwrap();
        assert_eq!(table.pins.pin(slot(at)), Err(Refusal::Gone));
    }
}

#[test]
fn closing_gives_the_memory_back_and_a_later_client_gets_the_table() {
    let tables = Tables::new(1).unwrap();
    tables.prepare(LEASE, 0);
    let table = Table::of(LEASE).unwrap();
    let old = take_all(table, 100 * BLOCK_SLOTS);
    drop(tables);
    assert!(rustix::param::page_size() > 4096 || resident_len(table) == 0);

    let (tables, lease) = (Tables::new(1).unwrap(), LeaseId::from_raw(u32::MAX << 22));
    tables.prepare(lease, 0);
    assert!(std::ptr::eq(Table::of(lease).unwrap(), table));
    let new = take_all(table, 100 * BLOCK_SLOTS);
    assert!(old.into_iter().all(|grab| vacate(table, grab) == Err(Refusal::Gone)));
    new.into_iter().for_each(|grab| vacate(table, grab).unwrap());
}
