//! A queue before standard error and before the program's logger, so that neither holds anybody up if it blocks.

use std::io::{self, Write};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use log::{Level, Log, Metadata, Record};
use rustix::io::Errno;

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
        queue.push(Entry::Line(line.into()), WAITING_MAX);
        Ok(line.len())
    }

    /// Loggers flush after each line, so this must not wait.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Logs as [`log::log`] does, through the [`Relay`]. The level is a bare name, such as `Warn`.
#[doc(hidden)]
#[macro_export]
macro_rules! relay_log {
    (target: $target:expr, $level:ident, $($message:tt)+) => {
        log::log!(logger: $crate::log_queue::Relay, target: $target, log::Level::$level, $($message)+)
    };
    ($level:ident, $($message:tt)+) => {
        $crate::relay_log!(target: module_path!(), $level, $($message)+)
    };
}
pub use relay_log;

/// Has the queue's thread call the program's logger, which may block or panic. Our own threads renew leases.
#[derive(Debug)]
pub struct Relay;

impl Log for Relay {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &Record<'_>) {
        let entry = Entry::Record(OwnedRecord {
            level: record.level(),
            target: record.target().into(),
            message: record.args().to_string(),
            module: record.module_path_static(),
            file: record.file_static(),
            line: record.line(),
        });
        if crate::planted!("client-waits-for-the-logger") {
            return entry.deliver();
        }
        // The other half is for the lines that the logger may make of these records.
        Queue::ours_or_new().push(entry, WAITING_MAX / 2);
    }

    fn flush(&self) {}
}

struct OwnedRecord {
    level: Level,
    target: String,
    message: String,
    module: Option<&'static str>,
    file: Option<&'static str>,
    line: Option<u32>,
}

enum Entry {
    /// For standard error.
    Line(Vec<u8>),
    /// For the program's logger.
    Record(OwnedRecord),
}

impl Entry {
    fn len(&self) -> usize {
        match self {
            Entry::Line(line) => line.len(),
            Entry::Record(record) => record.target.len() + record.message.len(),
        }
    }

    fn deliver(&self) {
        match self {
            Entry::Line(line) => write_unlocked(line),
            Entry::Record(it) => shield(|| {
                log::logger().log(
                    &Record::builder()
                        .level(it.level)
                        .target(&it.target)
                        .args(format_args!("{}", it.message))
                        .module_path_static(it.module)
                        .file_static(it.file)
                        .line(it.line)
                        .build(),
                );
            }),
        }
    }

    /// Tells this entry's reader of lines that it will never get.
    fn report_dropped(&self, count: usize) {
        let note = format!("{count} unread lines of the log were dropped");
        match self {
            Entry::Line(_) => write_unlocked(format!("keelring: {note}\n").as_bytes()),
            Entry::Record(_) => shield(|| log::warn!("{note}")),
        }
    }
}

/// The program's logger may panic, as `eprintln!` does on a closed pipe. That must cost only the record.
fn shield(statement: impl FnOnce()) {
    _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(statement));
}

struct Queue {
    /// A forked child lacks the thread, and so needs a queue of its own.
    process: u32,
    lines: Sender<Entry>,
    queued: Mutex<Receiver<Entry>>,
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

    fn push(self: &Arc<Self>, entry: Entry, waiting_max: usize) {
        if self.waiting.load(SeqCst) >= waiting_max {
            self.dropped.fetch_add(1, SeqCst);
        } else {
            self.waiting.fetch_add(entry.len(), SeqCst);
            // This cannot fail, since we own the receiver.
            _ = self.lines.send(entry);
        }
        self.attend(POLL);
    }

    /// Starts a thread unless one runs. If that fails, the lines wait for the next attempt.
    fn attend(self: &Arc<Self>, idle_max: Duration) {
        if !self.has_thread.swap(true, SeqCst) {
            let (thread, queue) =
                (crate::threads::builder().name("keelring-log".into()), self.clone());
            if thread.spawn(move || queue.write_lines(idle_max)).is_err() {
                self.has_thread.store(false, SeqCst);
            }
        }
    }

    fn write_lines(&self, idle_max: Duration) {
        let queued = self.queued.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            while let Ok(line) = queued.recv_timeout(idle_max) {
                line.deliver();
                if let dropped @ 1.. = self.dropped.swap(0, SeqCst) {
                    line.report_dropped(dropped);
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
