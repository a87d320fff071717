//! Standard error for a log, behind a queue, so that a reader that has stopped holds nobody up.

use std::io::{self, Write};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use rustix::io::Errno;

use super::lock::lock;

/// A line is dropped if so many bytes wait already.
const WAITING_MAX: usize = 1 << 20;

/// How long a flush, and so the end of the process, waits for the reader.
const FLUSH_MAX: Duration = Duration::from_secs(1);

const POLL: Duration = Duration::from_millis(2);

static QUEUE: ArcSwapOption<Queue> = ArcSwapOption::const_empty();

/// Each write is one line, and never waits. Lines that find no room are counted, and the log says how many.
///
/// A thread runs only while lines wait, since a machine may have very many clients.
#[derive(Debug)]
pub struct LogQueue;

impl LogQueue {
    /// Starts a thread that stays, so that even a lack of threads can be logged.
    pub fn keep_a_thread() {
        Queue::ours_or_new().attend(Duration::MAX);
    }

    /// Gives the reader a second to take the lines that wait. The process's exit does that too.
    pub extern "C" fn drain() {
        let (Some(queue), began) = (Queue::ours(), Instant::now()) else { return };
        while queue.waiting.load(SeqCst) > 0 && began.elapsed() < FLUSH_MAX {
            queue.attend(Duration::ZERO);
            std::thread::sleep(POLL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let queue = Queue::ours_or_new();
        if queue.waiting.load(SeqCst) >= WAITING_MAX {
            queue.dropped.fetch_add(1, SeqCst);
        } else {
            queue.waiting.fetch_add(line.len(), SeqCst);
            queue.lines.send(line.into()).map_err(io::Error::other)?;
        }
        queue.attend(POLL);
        Ok(line.len())
    }

    /// Loggers flush after each line, so this must not wait.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Queue {
    /// A forked child lacks the thread, and so needs a queue of its own.
    process: u32,
    lines: Sender<Vec<u8>>,
    queued: Mutex<Receiver<Vec<u8>>>,
    has_thread: AtomicBool,
    /// Bytes that are not yet written.
    waiting: AtomicUsize,
    /// Lines whose loss is not yet reported.
    dropped: AtomicUsize,
}

impl Queue {
    fn ours() -> Option<Arc<Queue>> {
        QUEUE.load_full().filter(|queue| queue.process == std::process::id())
    }

    fn ours_or_new() -> Arc<Queue> {
        Queue::ours().unwrap_or_else(|| {
            let ((lines, queued), (has_thread, waiting, dropped)) = (channel(), Default::default());
            let (process, queued) = (std::process::id(), Mutex::new(queued));
            let queue = Arc::new(Queue { process, lines, queued, has_thread, waiting, dropped });
            QUEUE.store(Some(queue.clone()));
            // SAFETY: the function lives as long as the process, and may run more than once.
            unsafe { libc::atexit(LogQueue::drain) };
            queue
        })
    }

    /// Starts a thread unless one runs. If that fails, the lines wait for the next attempt.
    fn attend(self: &Arc<Self>, idle_max: Duration) {
        if !self.has_thread.swap(true, SeqCst) {
            let (thread, queue) =
                (std::thread::Builder::new().name("keelring-log".into()), self.clone());
            if thread.spawn(move || queue.write_lines(idle_max)).is_err() {
                self.has_thread.store(false, SeqCst);
            }
        }
    }

    fn write_lines(&self, idle_max: Duration) {
        let queued = lock(&self.queued);
        loop {
            while let Ok(line) = queued.recv_timeout(idle_max) {
                write_unlocked(&line);
                if let dropped @ 1.. = self.dropped.swap(0, SeqCst) {
                    let note =
                        format!("keelring: {dropped} unread lines of the log were dropped\n");
                    write_unlocked(note.as_bytes());
                }
                self.waiting.fetch_sub(line.len(), SeqCst);
            }
            // A line that comes after our last look starts a thread of its own.
            self.has_thread.store(false, SeqCst);
            if self.waiting.load(SeqCst) == 0 || self.has_thread.swap(true, SeqCst) {
                return;
            }
        }
    }
}

/// With the standard library's lock, we would hold up whoever else prints, and a forked child for good.
fn write_unlocked(mut bytes: &[u8]) {
    while !bytes.is_empty() {
        match rustix::io::write(io::stderr(), bytes) {
            Ok(written @ 1..) => bytes = &bytes[written..],
            Err(Errno::INTR | Errno::AGAIN) => std::thread::sleep(POLL),
            _ => return,
        }
    }
}
