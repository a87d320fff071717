//! A run's only source of chance.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

pub(crate) struct Rng(RefCell<fastrand::Rng>);

impl Rng {
    pub fn new(seed: u64) -> Rng {
        Rng(RefCell::new(fastrand::Rng::with_seed(seed)))
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.0.borrow_mut().u64(..bound)
    }

    pub fn within(&self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below((range.end() - range.start() + 1) as u64) as usize
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.below(100) < chance
    }

    pub fn up_to(&self, span: Duration) -> Duration {
        Duration::from_nanos(self.below(span.as_nanos() as u64 + 1))
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        self.0.borrow_mut().shuffle(items);
    }
}
