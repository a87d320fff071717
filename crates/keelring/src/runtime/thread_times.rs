//! Where the background thread's time goes. A client that loses a lease logs this, since a thread
//! that was short of a processor and one that was blocked in the kernel need different remedies.

use std::cell::Cell;
use std::fmt;
use std::io::Read;
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_verbs::event_loop::time_asleep;

use crate::os::clock;

thread_local! {
    static LAST_READING: Cell<Option<ThreadTimes>> = const { Cell::new(None) };
}

/// A reading opens a file, which costs as much as a round trip. So one serves all servers for this long.
const READING_AGE_MAX: Duration = Duration::from_secs(4);

/// The calling thread's totals at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct ThreadTimes {
    at: Instant,
    /// The time in which the event loop had no work.
    asleep: Duration,
    /// The time on a processor, and the time in the queue for one, if the kernel tells.
    scheduled: Option<[Duration; 2]>,
}

impl ThreadTimes {
    /// A reading from after `time`, or from shortly before.
    pub fn near(time: Instant) -> ThreadTimes {
        let last = LAST_READING.get().filter(|last| time < last.at + READING_AGE_MAX);
        let reading = last.unwrap_or_else(ThreadTimes::now);
        LAST_READING.set(Some(reading));
        reading
    }

    #[cold]
    fn now() -> ThreadTimes {
        ThreadTimes { at: clock::now(), asleep: time_asleep(), scheduled: read_schedstat() }
    }

    /// Describes the time from then until now.
    pub fn elapsed(&self) -> impl fmt::Display {
        let now = ThreadTimes::now();
        let span = now.at - self.at;
        let awake = span.saturating_sub(now.asleep.saturating_sub(self.asleep));
        let mut text =
            format!("In the last {span:.1?}, the background thread had work for {awake:.1?}");
        if let Some((before, after)) = self.scheduled.zip(now.scheduled) {
            let [ran, queued] = [0, 1].map(|field| after[field].saturating_sub(before[field]));
            text += &format!(", ran for {ran:.1?}, and waited {queued:.1?} for a processor");
        }
        text
    }
}

fn read_schedstat() -> Option<[Duration; 2]> {
    let mut buffer = [0; 64];
    let len = std::fs::File::open("/proc/thread-self/schedstat").ok()?.read(&mut buffer).ok()?;
    let mut fields = str::from_utf8(&buffer[..len]).ok()?.split(' ');
    let mut next = || fields.next()?.parse().ok().map(Duration::from_nanos);
    Some([next()?, next()?])
}
