//! A session with one server, and the search for free entries that all schemes share.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join_all;
use keelring::Pool;
use keelring_verbs::{BATCH_VERBS_MAX, Batch, Queue, Replies, Session};

use crate::meter;

pub(crate) const SEATS: u64 = 1 << 15;

pub(crate) struct Remote {
    pub session: Rc<dyn Session>,
    pub pages: u32,
    /// A word that counts the seats given out, and then a root for each.
    pub roots: u64,
    pub table: u64,
    /// Ours; never zero once we have one.
    pub seat: u64,
    _fabric: Box<dyn keelring_verbs::Fabric>,
}

impl Remote {
    pub async fn open(pool: &Pool, server: usize, pages: u32, table_len: u64) -> Remote {
        assert!(pages.is_power_of_two() && pages >= 1 << 16, "pages must be 2^16, 2^17, ..");
        let fabric = meter::wrap(server, pool.fabric(server));
        let session = fabric.connect().await.expect("the server answers");
        let table = session.greeting().region_len - table_len;
        Remote { session, pages, roots: table - 8 * SEATS, table, seat: 0, _fabric: fabric }
    }

    pub async fn post(&self, batch: Batch) -> Replies {
        if batch.is_empty() {
            return Replies::default();
        }
        self.session.post(Queue::Control, batch).await.expect("the session lasts")
    }

    /// Posts one verb for each item, in as few batches as may be, and joins their replies.
    pub async fn post_each<T>(&self, items: &[T], verb: impl Fn(&mut Batch, &T)) -> Vec<u8> {
        let post = |items: &[T]| {
            let mut batch = Batch::new();
            items.iter().for_each(|item| verb(&mut batch, item));
            self.post(batch)
        };
        let mut bytes = Vec::new();
        for window in items.chunks(4 * BATCH_VERBS_MAX) {
            let replies = join_all(window.chunks(BATCH_VERBS_MAX).map(post)).await;
            replies.into_iter().for_each(|replies| bytes.extend(replies.0));
        }
        bytes
    }

    /// CASes each of these words of the table, and gives those that won.
    pub async fn swap(&self, mut words: Vec<(u32, u64)>, to: u64) -> Vec<u32> {
        let cas = |batch: &mut Batch, &(word, from): &(u32, u64)| {
            batch.cas(self.table + 8 * u64::from(word), from, to);
        };
        let fetched = self.post_each(&words, cas).await;
        let mut fetched = words_of(&fetched);
        words.retain(|&(_, from)| fetched.next() == Some(from));
        words.into_iter().map(|(word, _)| word).collect()
    }

    /// Clears the dead seats' among the first `count` words of the table, and says how many.
    pub async fn clear_dead(&self, count: u32, is_dead: &dyn Fn(u64) -> bool) -> usize {
        const STEP: u32 = 1 << 16;
        let part = async |first: u32| {
            let mut batch = Batch::new();
            batch.read(self.table + 8 * u64::from(first), 8 * STEP.min(count - first) as usize);
            let owners = self.post(batch).await.0;
            let dead = (first..).zip(words_of(&owners)).filter(|&(_, owner)| is_dead(owner));
            self.swap(dead.collect(), 0).await.len()
        };
        overlapped((0..count).step_by(STEP as usize).map(part)).await
    }
}

/// Runs a scan's parts eight at a time, and adds up what they say.
pub(crate) async fn overlapped(parts: impl Iterator<Item = impl Future<Output = usize>>) -> usize {
    use futures_util::StreamExt;
    futures_util::stream::iter(parts).buffer_unordered(8).fold(0, async |sum, n| sum + n).await
}

pub(crate) fn words_of(bytes: &[u8]) -> impl Iterator<Item = u64> + '_ {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

/// Visits every window of the table in turn, in an order of its own so that clients seldom meet.
pub(crate) struct Search {
    at: Cell<u32>,
    stride: u32,
    /// Free entries that a window has had lately.
    found: Cell<f64>,
}

impl Search {
    pub fn new() -> Search {
        Search { at: fastrand::u32(..).into(), stride: fastrand::u32(..) | 1, found: 512.0.into() }
    }

    /// Enough of the `windows` to find about `want` entries in, but no more than `most`.
    pub fn next(&self, want: usize, windows: u32, most: u32) -> Vec<u32> {
        let count = (want as f64 / self.found.get().max(0.01)).ceil() as u32;
        let step = |_| self.at.replace(self.at.get().wrapping_add(self.stride)) % windows;
        (0..count.clamp(1, most.min(windows))).map(step).collect()
    }

    pub fn learn(&self, found: usize, windows: usize) {
        self.found.set(0.5 * self.found.get() + 0.5 * found as f64 / windows as f64);
    }

    /// READs windows of the table's first `count` words, and claims up to `want` zero ones.
    pub async fn claim(&self, remote: &Remote, count: u32, want: usize) -> Vec<u32> {
        const WINDOW: u32 = 512;
        let windows = self.next(want, count / WINDOW, 256);
        let read = |batch: &mut Batch, &window: &u32| {
            batch.read(remote.table + 8 * u64::from(window * WINDOW), 8 * WINDOW as usize);
        };
        let owners = remote.post_each(&windows, read).await;
        let words = windows.iter().flat_map(|window| window * WINDOW..(window + 1) * WINDOW);
        let mut free: Vec<_> = words.zip(words_of(&owners)).filter(|word| word.1 == 0).collect();
        self.learn(free.len(), windows.len());
        free.truncate(want);
        remote.swap(free, remote.seat).await
    }
}
