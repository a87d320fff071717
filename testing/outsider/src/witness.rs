//! Evidence about why a grab was slow. It explains a violation, and excuses none.
//!
//! Each worker posts the start of its current grab in a shared file. A thread of the director looks
//! up in `/proc` what the workers of overdue grabs are doing. One more thread on each core notes
//! when that core ran nothing of ours, as when a virtual machine's host withholds it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::process::Rank;
use crate::record::{MS, Sighting, Span, Time, now};

const MOST_CLIENTS: usize = 2048;

/// One worker's cache line of the shared file.
#[repr(C, align(64))]
pub struct Post {
    pub thread: AtomicI64,
    /// When its current grab began, or zero.
    pub asked: AtomicI64,
}

/// Maps the posts of all workers, `threads` for each client.
pub fn posts(directory: &Path, threads: usize) -> io::Result<&'static [Post]> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(directory.join("posts"))?;
    let count = MOST_CLIENTS * threads;
    file.set_len((count * size_of::<Post>()) as u64)?;
    let map = Box::leak(Box::new(memmap2::MmapRaw::map_raw(&file)?));
    // SAFETY: the map is aligned, long enough and never unmapped, and any bytes are valid atomics.
    Ok(unsafe { std::slice::from_raw_parts(map.as_ptr().cast(), count) })
}

/// What the kernel has counted for one thread.
#[derive(Clone, Copy)]
pub struct Usage {
    pub ran: Time,
    /// Runnable, but without a core. Zero if the kernel does not say.
    pub queued: Time,
    pub sleeps: i64,
    pub faults: i64,
}

/// Reads the usage of the thread that made it, without allocating.
pub struct Meter(Option<File>);

impl Meter {
    pub fn new() -> Meter {
        Meter(File::open("/proc/thread-self/schedstat").ok())
    }

    pub fn read(&self) -> Usage {
        let mut bytes = [0; 80];
        let length = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok());
        let mut fields = str::from_utf8(&bytes[..length.unwrap_or(0)]).unwrap_or("").split(' ');
        let mut next = || fields.next().and_then(|field| field.parse().ok()).unwrap_or(0);
        // SAFETY: zeros are a valid `rusage`, which the call then fills in.
        let usage = unsafe {
            let mut usage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage
        };
        Usage { ran: next(), queued: next(), sleeps: usage.ru_nvcsw, faults: usage.ru_minflt }
    }
}

pub fn watch_grabs(posts: &'static [Post], threads: usize) -> mpsc::Receiver<Sighting> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        Rank::First.take();
        loop {
            thread::sleep(Duration::from_millis(40));
            let time = now();
            let mut overdue: Vec<_> = (posts.iter().enumerate())
                .map(|(place, post)| (place, post.asked.load(Relaxed), post.thread.load(Relaxed)))
                .filter(|&(_, asked, _)| (60 * MS..3000 * MS).contains(&(time - asked)))
                .collect();
            fastrand::shuffle(&mut overdue);
            for (place, asked, thread) in overdue.into_iter().take(256) {
                let Some((core, doing)) = look_at(thread) else { continue };
                let sighting = Sighting { client: (place / threads) as u16, asked, core, doing };
                if posts[place].asked.load(Relaxed) == asked && sender.send(sighting).is_err() {
                    return;
                }
            }
        }
    });
    receiver
}

/// How many of a process's threads are doing what.
pub fn describe_threads(process: u32) -> String {
    let tasks = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut counts = BTreeMap::<_, usize>::new();
    for thread in tasks.filter_map(|task| task.file_name().to_str()?.parse().ok()) {
        *counts.entry(look_at(thread).map(|(_, doing)| doing).unwrap_or_default()).or_default() +=
            1;
    }
    format!("{counts:?}")
}

/// A thread's core and state. For one that sleeps, also where in the kernel.
fn look_at(thread: i64) -> Option<(usize, String)> {
    let read = |file| fs::read_to_string(format!("/proc/{thread}/task/{thread}/{file}")).ok();
    let stat = read("stat")?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let doing = match fields[0] {
        "R" => "runnable".into(),
        "T" => "stopped".into(),
        _ => {
            let (stack, call) = (read("stack").unwrap_or_default(), read("syscall")?);
            let innermost = stack.split([' ', '+']).nth(1).unwrap_or("?");
            let call: Vec<_> = call.split_whitespace().collect();
            match call[..] {
                ["-1", ..] => format!("page fault in {innermost}"),
                [number, _, operation, _, timeout, ..] if number.parse() == Ok(libc::SYS_futex) => {
                    let kind = if timeout == "0x0" { "untimed" } else { "timed" };
                    format!("{kind} futex {operation} in {innermost}")
                }
                _ => format!("system call {} in {innermost}", call.first()?),
            }
        }
    };
    Some((fields.get(36)?.parse().ok()?, doing))
}

/// The times in which a core did not run even a thread that has precedence.
pub fn watch_cores() -> io::Result<mpsc::Receiver<(usize, Span)>> {
    let ((sender, receiver), cores) = (mpsc::channel(), sched_getaffinity(None)?);
    for core in (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)) {
        let (sender, mut only) = (sender.clone(), CpuSet::new());
        only.set(core);
        thread::spawn(move || {
            let (is_able, mut last) =
                (Rank::First.take() && sched_setaffinity(None, &only).is_ok(), now());
            if !is_able {
                return;
            }
            loop {
                thread::sleep(Duration::from_millis(10));
                let from = std::mem::replace(&mut last, now()) + 10 * MS;
                if last - from > 20 * MS && sender.send((core, Span { from, to: last })).is_err() {
                    return;
                }
            }
        });
    }
    Ok(receiver)
}
