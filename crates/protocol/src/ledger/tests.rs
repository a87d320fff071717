//! A ledger's writer and its reader, beside a plain list of pages.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use keelring_verbs::{Op, Verb};

use super::*;
use crate::layout::{Geometry, OwnerTag};

const OWNER: OwnerTag = OwnerTag { seat: 1, generation: 1 };

/// A ledger, the segments that it has written, and the pages that it should have.
struct Bench {
    layout: Layout,
    ledger: Ledger,
    log_tail: u32,
    segments: BTreeMap<u32, (Segment, Vec<u8>)>,
    spare: Vec<Segment>,
    held: VecDeque<HeldPage>,
    written: usize,
    random: fastrand::Rng,
}

impl Bench {
    fn new(seed: u64) -> Bench {
        Bench {
            layout: Layout::new(Geometry::new(1 << 22), 7),
            ledger: Ledger::new(),
            log_tail: 0,
            segments: BTreeMap::new(),
            spare: Vec::new(),
            held: VecDeque::new(),
            written: 0,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    fn place(&mut self, count: usize) {
        let ids = Vec::from_iter((0..count).map(|_| self.random.u32(..1 << 22)));
        let mut pages = Vec::new();
        self.ledger.place(&ids, &mut pages);
        self.held.extend(pages);
    }

    fn scattered(&mut self, count: usize) -> Vec<HeldPage> {
        let mut pick = || {
            let at = self.random.usize(..self.held.len().max(1));
            self.held.swap_remove_back(at)
        };
        (0..count).filter_map(|_| pick()).collect()
    }

    fn stage(&mut self, gave: &[HeldPage]) -> Staged {
        let (layout, mut work) = (&self.layout, WorkList::new());
        let len = layout.geometry.segment_len as usize;
        let draft = self.ledger.draft(layout, &[], gave);
        self.written += draft.len();
        let count = self.ledger.segments_for(layout, &draft);
        while self.spare.len() < count {
            let segment = Segment { index: self.segments.len() as u32, owner: OWNER };
            self.segments.insert(segment.index, (segment, vec![0; len]));
            self.spare.push(segment);
        }
        let fresh = self.spare.split_off(self.spare.len() - count);
        let staged = self.ledger.stage(layout, &mut work, draft, fresh, (self.log_tail, 1));
        let mut payload = work.payload();
        for &Verb { address, op, .. } in work.verbs() {
            let Op::Write { len: count } = op else { unreachable!() };
            let at = (address - layout.segment(0)) as usize;
            let segment = &mut self.segments.get_mut(&((at / len) as u32)).unwrap().1;
            let bytes = payload.split_off(..count as usize).unwrap();
            segment[at % len..][..bytes.len()].copy_from_slice(bytes);
        }
        staged
    }

    fn apply(&mut self, staged: Staged) {
        self.log_tail = staged.log_tail;
        for Used { segment, .. } in self.ledger.commit(&self.layout, staged) {
            self.segments.get_mut(&segment.index).unwrap().1.fill(0);
            self.spare.push(segment);
        }
    }

    fn commit(&mut self, takes: usize, gave: &[HeldPage]) {
        self.place(takes);
        let staged = self.stage(gave);
        self.apply(staged);
    }

    /// Reads the ledger back, and checks that it has exactly the pages that it should.
    fn read(&self) -> Ledger {
        let contents = self.segments.clone();
        let read = Recovered::rebuild(&self.layout, self.log_tail, contents, async || Ok(()));
        let ledger = read.now_or_never().unwrap().unwrap().expect("a sound ledger").ledger;
        let (mut found, mut held) = (Vec::new(), Vec::from(self.held.clone()));
        ledger.list_next(usize::MAX, &mut found);
        found.sort_unstable_by_key(|page| page.word());
        held.sort_unstable_by_key(|page| page.word());
        assert!(found == held);
        ledger
    }

    /// The bytes of ledger space for each page held, beyond two partly used segments.
    fn space(&self) -> f64 {
        let bytes = self.ledger.chain.len().saturating_sub(2) * 8192;
        bytes as f64 / self.held.len() as f64
    }
}

#[test]
fn a_reader_finds_the_committed_pages_whatever_the_writer_does() {
    for seed in 0..60 {
        let mut bench = Bench::new(seed);
        let most = [3, 70, 3000][seed as usize % 3];
        bench.ledger.compacting_max = [usize::MAX, 64][seed as usize % 2];
        for round in 0..400 {
            let [takes, gives] = [round % 200 < 120, round % 200 > 60]
                .map(|is_on| if is_on { bench.random.usize(..most) } else { 0 });
            // A record may give what it takes.
            bench.place(takes);
            let gave = bench.scattered(gives);
            if bench.random.u8(..8) == 0 {
                let lost = bench.stage(&gave);
                bench.spare.extend(lost.fresh);
            }
            let staged = bench.stage(&gave);
            // A take that is placed while a commit is under way is not part of that commit.
            let ids = vec![1; bench.random.usize(..most)];
            bench.ledger.place(&ids, &mut Vec::new());
            bench.apply(staged);
            bench.ledger.unplace();
            assert_eq!(bench.ledger.held(), bench.held.len());
            if round % 7 == 0 {
                let read = bench.read();
                if round % 5 == 0 {
                    bench.ledger = read;
                }
            }
        }
    }
}

#[test]
fn a_withdrawn_take_is_neither_given_nor_recorded_and_a_kept_one_is() {
    for count in [1, 70, 3000] {
        let mut bench = Bench::new(1);
        bench.commit(count, &[]);
        bench.place(count);
        bench.ledger.keep_placed();
        bench.ledger.place(&vec![1; count], &mut Vec::new());
        bench.ledger.unplace();

        let mut listed = Vec::new();
        bench.ledger.list_next(usize::MAX, &mut listed);
        assert_eq!(listed.len(), 2 * count);
        bench.commit(count, &[]);
        assert_eq!(bench.read().held(), 3 * count);
    }
}

#[test]
fn a_busy_ledger_stays_within_its_eight_bytes_a_page_in_any_order_of_returns() {
    for order in ["scattered", "oldest", "newest"] {
        for count in [100, 4000] {
            let mut bench = Bench::new(1);
            while bench.held.len() < 200_000 {
                bench.commit(count, &[]);
            }
            assert!(bench.written < 8 * 200_000);
            let (mut highest, before) = (bench.space(), bench.written);
            for _ in 0..1_000_000 / count {
                let gave = match order {
                    "scattered" => bench.scattered(count),
                    "oldest" => bench.held.drain(..count).collect(),
                    _ => bench.held.split_off(200_000 - count).into(),
                };
                bench.commit(count, &gave);
                highest = highest.max(bench.space());
            }
            let written = (bench.written - before) as f64 / 1e6;
            println!("{order}, {count}: {highest:.2} bytes a page held, {written:.1} a page moved");
            assert!(highest <= 8.0);
            assert!(bench.held.iter().all(|page| page.position() < 204_000 * 4 / 3 + 64));
            bench.read();
        }
    }
}

#[test]
fn a_seat_that_once_held_much_keeps_little_space_however_its_last_pages_are_scattered() {
    for kept in [100_000, 20_000, 5_000] {
        let mut bench = Bench::new(1);
        (0..100).for_each(|_| bench.commit(10_000, &[]));
        while bench.held.len() > kept {
            let gave = bench.scattered(5000);
            bench.commit(0, &gave);
        }
        for _ in 0..20 {
            if bench.ledger.is_bloated(&bench.layout) {
                bench.commit(0, &[]);
            }
        }
        assert!(!bench.ledger.is_bloated(&bench.layout) && bench.space() <= 8.5);
        bench.read();
        for _ in 0..kept / 1000 {
            let gave = Vec::from_iter(bench.held.drain(..1000));
            bench.commit(1000, &gave);
        }
        assert!(bench.ledger.table.positions.rows() <= positions::rows_for(kept + 1000));
    }
}

#[test]
fn giving_everything_back_in_order_lists_little_and_a_reader_sees_what_is_left() {
    let mut bench = Bench::new(1);
    (0..40).for_each(|_| bench.commit(3000, &[]));
    let mut gave = bench.scattered(20_000);
    bench.commit(0, &gave);
    bench.written = 0;
    while !bench.held.is_empty() {
        bench.ledger.list_next(4000, &mut gave);
        gave.truncate(4000);
        bench.commit(0, &gave);
        gave.sort_unstable_by_key(|page| page.word());
        bench.held.retain(|page| gave.binary_search_by_key(&page.word(), |it| it.word()).is_err());
        bench.read();
    }
    assert!(bench.written < 10_000, "{} bytes for 100,000 pages", bench.written);
}
