//! A table by itself, without a client.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::*;

const LEASE: LeaseId = LeaseId::from_raw(1);

/// Pages at these entries.
fn pages(entries: Range<u32>) -> impl Iterator<Item = Fields> {
    entries.map(|entry| [entry ^ 0x555, entry])
}

fn grab(table: &Table, entries: Range<u32>) -> Vec<Slot<'static>> {
    let slot = |word| Slot { word, generation: word.held().unwrap() };
    entries.map(|entry| slot(table.word(entry).unwrap())).collect()
}

fn vacate(slot: Slot) -> Result<(), Refusal> {
    slot.claim(State::Vacant)
}

/// Bytes of the first chunk that have memory, by the kernel's page map.
fn resident_len(table: &Table) -> usize {
    let map = std::fs::File::open("/proc/self/pagemap").unwrap();
    let page_len = rustix::param::page_size();
    let first = std::ptr::from_ref(table.word(0).unwrap()).addr() / page_len;
    let mut pages = vec![[0; 8]; memory::FIRST_LEN * size_of::<Word>() / page_len];
    map.read_exact_at(pages.as_flattened_mut(), 8 * first as u64).unwrap();
    pages.into_iter().filter(|&page| u64::from_ne_bytes(page) >> 63 == 1).count() * page_len
}

#[test]
fn no_old_slot_is_good_once_its_entry_is_used_again_in_any_chunk() {
    let (table, edge) = (Table::default(), memory::FIRST_LEN as u32);
    for entries in [0..100, edge - 50..edge + 50, 3 * edge - 50..3 * edge + 50] {
        let mut old = Vec::new();
        for lease in 0..20 {
            table.prepare(LeaseId::from_raw(lease), pages(entries.clone()));
            let new = grab(&table, entries.clone());
            assert!(old.iter().all(|&slot| vacate(slot) == Err(Refusal::Gone)));
            // A lease may end with its words in any state.
            new[..25].iter().for_each(|&slot| vacate(slot).unwrap());
            new[25..50].iter().for_each(|&slot| slot.claim(State::Seized).unwrap());
            [50, 51, 51].into_iter().for_each(|at| table.pins.pin(new[at]).unwrap());
            old.extend(new);
        }
    }
}

#[test]
fn a_refill_gives_the_serial_numbers_that_a_slow_grab_would_compute() {
    let (table, edge) = (Table::default(), memory::FIRST_LEN as u32);
    // The count of refills soon has more bits than a word has room for.
    table.refills().count = u32::MAX / 8 - 1;
    for entries in [0..100, edge - 50..edge + 50, 0..100] {
        let serials = table.prepare(LEASE, pages(entries.clone()));
        let (key, slots) = (table.key.of(LEASE.to_raw()), grab(&table, entries.clone()));
        let slow = pages(entries).zip(slots).map(|(page, slot)| key.serial(page, slot.generation));
        assert_eq!(serials, Vec::from_iter(slow));
    }
    assert_eq!(table.prepare(LEASE, pages(u32::MAX - 1..u32::MAX)), [0], "it has no word");
}

#[test]
fn prepared_entries_have_memory_and_no_others_do() {
    const HELD: usize = 1 << 19;
    let table = Table::default();
    table.prepare(LEASE, pages(0..HELD as u32));
    assert_eq!(resident_len(&table), 4 * HELD);
}

#[test]
fn a_page_is_in_use_until_its_last_pin_ends_and_its_neighbours_are_not() {
    let table = Table::default();
    table.prepare(LEASE, pages(0..3));
    let slots = grab(&table, 0..3);
    [0, 0, 0, 1, 1].into_iter().for_each(|at| table.pins.pin(slots[at]).unwrap());
    vacate(slots[2]).unwrap();
    for (slot, pins) in [(slots[1], 2), (slots[0], 3)] {
        std::thread::scope(|scope| {
            let transfer = || {
                for _ in 0..20_000 {
                    table.pins.pin(slot).unwrap();
                    table.pins.unpin(slot);
                }
            };
            _ = [(); 3].map(|()| scope.spawn(transfer));
        });
        for _ in 0..pins {
            assert_eq!(vacate(slot), Err(Refusal::InUse));
            table.pins.unpin(slot);
        }
        vacate(slot).unwrap();
        assert_eq!(table.pins.pin(slot), Err(Refusal::Gone));
    }
}

#[test]
fn closing_gives_the_memory_back_and_a_later_client_gets_the_table() {
    const HELD: u32 = 800_000;
    let tables = Tables::new(1).unwrap();
    tables.prepare(LEASE, pages(0..HELD));
    let table = Table::of(LEASE).unwrap();
    let serial = table.key.of(0).serial([0; 2], grab(table, 0..1)[0].generation);
    drop(tables);
    assert_eq!(resident_len(table), 0);

    let lease = LeaseId::new(LeaseId::CLIENTS_MAX - 1, LEASE.server_id(), 0);
    let tables = Tables::new(1).unwrap();
    tables.prepare(lease, pages(0..HELD));
    assert!(std::ptr::eq(Table::of(lease).unwrap(), table));
    let new = grab(table, 0..HELD);
    let old = Slot { generation: table.key.of(0).generation([0; 2], serial), ..new[0] };
    assert_eq!(vacate(old), Err(Refusal::Gone));
    new.into_iter().for_each(|slot| vacate(slot).unwrap());
}

/// A call that takes only handles may stall for any time between finding its slot and changing it.
#[test]
fn no_slot_of_a_closed_client_is_good_for_the_next_client_of_its_table() {
    let table = Table::default();
    table.prepare(LEASE, pages(0..3));
    let old = grab(&table, 0..3);
    [0, 1, 1].into_iter().for_each(|at| table.pins.pin(old[at]).unwrap());
    table.release();

    table.prepare(LeaseId::from_raw(2), pages(0..3));
    let new = grab(&table, 0..3);
    table.pins.pin(new[0]).unwrap();
    table.pins.unpin(old[0]);
    assert_eq!(vacate(new[0]), Err(Refusal::InUse));
    (0..2).for_each(|_| table.pins.pin(new[1]).unwrap());
    (0..2).for_each(|_| table.pins.unpin(new[1]));
    assert!(!old[2].try_vacate());
    new[1..].iter().for_each(|&slot| vacate(slot).unwrap());
}
