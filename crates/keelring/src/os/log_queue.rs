//! Standard error for a log, behind a queue, so that a reader that has stopped holds nobody up.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use rustix::io::Errno;

/// A line is dropped if so many bytes wait already.
const WAITING_MAX: usize = 1 << 20;

/// How long a flush, and so the end of the process, waits for the reader.
const FLUSH_MAX: Duration = Duration::from_secs(1);

const POLL: Duration = Duration::from_millis(2);

static QUEUE: ArcSwapOption<Queue> = ArcSwapOption::const_empty();

/// Each write is one line, and never waits. Lines that find no room are counted, and the log says how many.
#[derive(Debug)]
pub struct LogQueue(());

impl LogQueue {
    /// Starts the writing thread now, since a later line may be about a lack of threads.
    pub fn start() -> LogQueue {
        _ = Queue::ours_or_new();
        LogQueue(())
    }

    /// Gives the reader a second to take the lines that wait. The process's exit does that too.
    pub extern "C" fn drain() {
        let (Some(queue), began) = (Queue::ours(), Instant::now()) else { return };
        while queue.counts.waiting.load(SeqCst) > 0 && began.elapsed() < FLUSH_MAX {
            std::thread::sleep(POLL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let queue = Queue::ours_or_new()?;
        if queue.counts.waiting.load(SeqCst) >= WAITING_MAX {
            queue.counts.dropped.fetch_add(1, SeqCst);
        } else {
            queue.counts.waiting.fetch_add(line.len(), SeqCst);
            queue.lines.send(line.into()).map_err(io::Error::other)?;
        }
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
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    /// Bytes that are not yet written.
    waiting: AtomicUsize,
    /// Lines whose loss is not yet reported.
    dropped: AtomicUsize,
}

impl Queue {
    fn ours() -> Option<Arc<Queue>> {
        QUEUE.load_full().filter(|queue| queue.process == std::process::id())
    }

    fn ours_or_new() -> io::Result<Arc<Queue>> {
        if let Some(queue) = Queue::ours() {
            return Ok(queue);
        }
        let ((lines, queued), counts) = (channel(), Arc::<Counts>::default());
        let queue = Arc::new(Queue { process: std::process::id(), lines, counts: counts.clone() });
        let thread = std::thread::Builder::new().name("keelring-log".into());
        thread.spawn(move || write_lines(&queued, &counts))?;
        QUEUE.store(Some(queue.clone()));
        // SAFETY: the function lives as long as the process, and may run more than once.
        unsafe { libc::atexit(LogQueue::drain) };
        Ok(queue)
    }
}

fn write_lines(queued: &Receiver<Vec<u8>>, counts: &Counts) {
    for line in queued {
        write_unlocked(&line);
        if let dropped @ 1.. = counts.dropped.swap(0, SeqCst) {
            let note = format!("keelring: the log was not read, so {dropped} lines were dropped\n");
            write_unlocked(note.as_bytes());
        }
        counts.waiting.fetch_sub(line.len(), SeqCst);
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
