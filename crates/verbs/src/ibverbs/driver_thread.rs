//! Runs a client's calls into the driver on threads that last only as long as the calls do.

use std::sync::mpsc;
use std::{io, thread};

use tokio::sync::oneshot;

/// Starts a thread for `job`.
pub(super) fn spawn(job: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("keelring-driver".into()).spawn(job).map(drop)
}

/// Runs `job` on another thread. If the system has no thread to spare, the calling thread runs it,
/// because a late lease is better than a session that cannot be opened.
fn run_detached<F: FnOnce() + Send + 'static>(job: F) {
    let (sender, receiver) = mpsc::sync_channel::<F>(1);
    _ = spawn(move || receiver.recv().into_iter().for_each(|job| job()));
    if let Err(mpsc::SendError(job)) = sender.send(job) {
        job();
    }
}

/// Runs `job` on another thread, and waits for its result without blocking this one.
pub(super) async fn run<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, result) = oneshot::channel();
    run_detached(move || drop(sender.send(job())));
    result.await.expect("a call into the driver does not panic")
}

/// Drops `value` on another thread.
pub(super) fn discard(value: impl Send + 'static) {
    run_detached(move || drop(value));
}
