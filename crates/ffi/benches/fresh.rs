//! What the first transfer of a fresh page costs, beside the same transfer of a page that is written.
//!
//! `cargo bench -p keelring-ffi --bench fresh`. The node's memory has been touched before, so its page
//! faults play no part. The figures are medians.

use std::time::Instant;

use keelring::admin::Geometry;
use keelring::{PAGE_SIZE, Page, WriteRange};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain};

const TURNS: usize = 3000;

fn main() {
    let fixture = Fixture::new(1, Geometry::new(1 << 14));
    let (client, bytes) = (fixture.client(), vec![7; PAGE_SIZE << 14]);
    client.write_pages(&mut drain(&client), &bytes).unwrap();
    let write = |pages: &[Page], offset, len| {
        let range = |(at, page)| WriteRange::new(page, offset, &bytes[at * len..][..len]);
        client.write_ranges(&Vec::from_iter(pages.iter().enumerate().map(range)), TIMEOUT).unwrap();
    };
    let compare = |name: &str, count, transfer: &mut dyn FnMut(&[Page])| {
        let mut times = [Vec::new(), Vec::new()];
        for turn in 0..2 * TURNS {
            let mut pages = Vec::new();
            client.grab_exact(2 * count, TIMEOUT, &mut pages).unwrap();
            write(&pages[count..], 0, PAGE_SIZE);
            let began = Instant::now();
            transfer(&pages[turn % 2 * count..][..count]);
            times[turn % 2].push(began.elapsed());
        }
        let [fresh, written] = times.map(|mut times| *times.select_nth_unstable(TURNS / 2).1);
        println!("{count:2} x {name:26} fresh {fresh:9.1?}   written {written:9.1?}");
    };
    for count in [1, 64] {
        compare("write a whole page", count, &mut |pages| write(pages, 0, PAGE_SIZE));
        compare("write 64 bytes at 0", count, &mut |pages| write(pages, 0, 64));
        compare("write 64 bytes at 2000", count, &mut |pages| write(pages, 2000, 64));
        let mut into = vec![0; count * PAGE_SIZE];
        compare("read a whole page", count, &mut |pages| {
            client.read_pages(pages, &mut into).unwrap()
        });
    }
}
