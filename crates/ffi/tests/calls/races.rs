//! Threads that use copies of one handle at once.

use std::sync::Barrier;

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::*;

#[test]
fn of_racing_returns_exactly_one_succeeds() {
    let fixture = pool_of(2, 20_000);
    let client = C::connect(&fixture);
    let (pages, together) = (client.grab(40_000), Barrier::new(4));
    let race = |batch: usize| {
        let returned = |pages: &&[Handle]| return_pages(pages) == KEELRING_OK;
        let lap = |pages: &[Handle]| {
            together.wait();
            pages.chunks(batch).filter(returned).flatten().count()
        };
        pages.chunks(1000).map(lap).sum::<usize>()
    };
    let won: usize = std::thread::scope(|scope| {
        let threads = [1, 1, 2, 5].map(|batch| scope.spawn(move || race(batch)));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    // A page is left if all were refused on account of a batch that then failed.
    let left = pages.iter().filter(|&&page| keelring_return(page) == KEELRING_OK).count();
    let stats = client.flushed();
    assert_eq!((won + left, stats.returned + stats.reused), (40_000, 40_000));
    drop(client);
    fixture.assert_all_free();
}

#[test]
fn a_write_that_races_a_return_never_reaches_the_next_holder() {
    const FILLER: usize = 4000;
    let fixture = pool_of(1, FILLER as u32 + 1);
    let client = C::connect(&fixture);
    let mut batch = client.grab(FILLER + 1);
    let bytes = vec![1_u8; batch.len() * KEELRING_PAGE_SIZE];
    let mut refusals = 0;
    for _ in 0..10 {
        // The contested page is written last, several round trips after its handle was checked.
        let contested = batch[FILLER];
        ok(write(batch[0], 0));
        let next = std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let (client, pages, from) = (&client, batch.as_ptr(), bytes.as_ptr().cast());
                ok(unsafe { keelring_write_pages(client.0, pages, FILLER + 1, from) });
            });
            while read(batch[0]) == Ok(0) && !writer.is_finished() {}
            while client.return_confirmed(&[contested]) == KEELRING_IN_USE {
                refusals += 1;
                std::thread::yield_now();
            }
            let next = client.grab(1)[0];
            ok(write(next, 2));
            next
        });
        assert_eq!((next.index, read(next)), (contested.index, Ok(2)));
        batch[FILLER] = next;
    }
    assert!(refusals > 0, "no return met a write, so this proved nothing");
}
