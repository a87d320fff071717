//! Asks all of a pool's servers at the same time.

/// Does something for all items at once, so that a silent server delays no other.
pub fn at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a task panicked")).collect()
    })
}
