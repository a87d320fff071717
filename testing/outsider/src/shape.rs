//! How large a run is, and which of its pages are followed one by one.

use std::time::Duration;

pub const SERVERS: usize = 4;

/// The share of the pool that workers hold while there is plenty.
const HELD: f64 = 0.82;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Size {
    /// 12 clients of 3 threads, with every page followed
    Small,
    /// A tenth of Tidewell
    Tenth,
    /// 640 clients of 48 threads, 4 x 67,108,864 pages, 25 M pages/s
    Tidewell,
}

#[derive(Clone, Copy)]
pub struct Shape {
    pub clients: usize,
    pub threads: usize,
    /// On each server.
    pub pages: u32,
    pub pages_per_s: f64,
    /// The pages that an average worker grabs, and returns, each time it wakes.
    pub run: usize,
    /// One page in 2^this is followed in the record.
    pub follow_bits: u32,
    /// One page in 2^this is also written and read.
    pub ink_bits: u32,
}

impl Size {
    pub fn shape(self) -> Shape {
        let (clients, threads, pages, pages_per_s, run, follow_bits, ink_bits) = match self {
            Size::Small => (12, 3, 1 << 16, 25e3, 48, 0, 5),
            Size::Tenth => (64, 48, 6_710_886, 2.55e6, 256, 6, 12),
            Size::Tidewell => (640, 48, 1 << 26, 25.5e6, 256, 10, 14),
        };
        Shape { clients, threads, pages, pages_per_s, run, follow_bits, ink_bits }
    }
}

impl Shape {
    pub fn total(&self) -> u32 {
        self.pages * SERVERS as u32
    }

    pub fn period(&self) -> Duration {
        Duration::from_secs_f64((self.run * self.threads * self.clients) as f64 / self.pages_per_s)
    }

    /// The pages that an average worker holds.
    pub fn holding(&self) -> f64 {
        HELD * f64::from(self.total()) / (self.threads * self.clients) as f64
    }

    /// A page's number in the whole pool. One that does not exist gets a number past the end.
    pub fn id(&self, page: &crate::api::Page) -> u32 {
        let exists = page.server() < SERVERS && page.index() < self.pages;
        if exists { page.server() as u32 * self.pages + page.index() } else { u32::MAX }
    }

    pub fn server(&self, id: u32) -> usize {
        (id / self.pages) as usize
    }

    pub fn follows(&self, id: u32) -> bool {
        id == u32::MAX || hash(id).leading_zeros() >= self.follow_bits
    }

    pub fn inks(&self, id: u32) -> bool {
        hash(id).leading_zeros() >= self.ink_bits
    }
}

fn hash(id: u32) -> u64 {
    (u64::from(id) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
