//! What clients sent and got back, and what was done to them meanwhile.

use std::fs;
use std::path::Path;

use anyhow::Context;
use bytemuck::{CheckedBitPattern, NoUninit};
use keelring::{Busy, Error, ParcelError};
use rustix::time::{ClockId, clock_gettime};

/// Microseconds on the monotonic clock, which all processes of a machine share.
pub type Time = i64;
pub const SECOND: Time = 1_000_000;
pub const NEVER: Time = Time::MAX / 2;
/// The time in which a lost copy must be restored.
pub const REPAIR: Time = 60 * SECOND;
pub const SERVERS: usize = 5;
/// On each server.
pub const PAGES: u32 = 16_384;
/// The most pages that a limited client may hold.
pub const LIMIT: i64 = 800;
/// The number that stands for the groups from before an upgrade.
pub const OLD_GROUPS: u32 = u32::MAX;

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * SECOND + time.tv_nsec / 1000
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, NoUninit, CheckedBitPattern)]
#[repr(u16)]
pub enum Call {
    Connect,
    Grab,
    /// Not a call: the grab of `object` gave the page `value` under `lease`.
    Page,
    Write,
    Read,
    /// Recorded before the call.
    Return,
    Join,
    /// Recorded before the seal. `value` is the group's number.
    WillSeal,
    /// `value` is the number of copies.
    Seal,
    /// `value` is 1 if the whole parcel was asked for.
    ReadParcel,
    /// Recorded before the free.
    WillFree,
    Free,
    /// The final list of the lasting group had this parcel.
    Listed,
    Append,
    ReadStream,
    /// Small parcels were put until the pool was half full. `value` of them found no room.
    Filled,
    /// Whatever was kept with two copies could be read while each rack in turn was frozen.
    Inspected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, NoUninit, CheckedBitPattern)]
#[repr(u16)]
pub enum Answer {
    Ok,
    WrongBytes,
    Empty,
    Busy,
    OverLimit,
    LeaseLost,
    Evicted,
    Gone,
    GroupEnded,
    Unusable,
    Surprise,
}

#[derive(Clone, Copy, Debug, NoUninit, CheckedBitPattern)]
#[repr(C)]
pub struct Event {
    pub asked: Time,
    pub answered: Time,
    /// The random name of a run of pages, or of a parcel. A sealed run keeps its name.
    pub object: u64,
    pub value: u32,
    pub lease: u32,
    pub client: u16,
    /// A bit for each server that the call touched. Zero if that is not known.
    pub servers: u16,
    pub call: Call,
    pub answer: Answer,
}

impl Event {
    pub fn new(client: u16, call: Call, object: u64, asked: Time) -> Event {
        let (answered, answer) = (now(), Answer::Ok);
        Event { asked, answered, object, value: 0, lease: 0, client, servers: 0, call, answer }
    }

    pub fn answered<T>(mut self, result: &Result<T, Error>) -> Event {
        self.answer = match result {
            Ok(_) => Answer::Ok,
            Err(Error::Empty) => Answer::Empty,
            Err(Error::Busy(Busy::OverLimit)) => Answer::OverLimit,
            Err(Error::Busy(_)) => Answer::Busy,
            Err(Error::LeaseLost { server, lease }) => {
                (self.servers, self.lease) = (1 << server, lease.to_raw());
                Answer::LeaseLost
            }
            Err(Error::Evicted) => Answer::Evicted,
            Err(Error::Parcel(ParcelError::Gone)) => Answer::Gone,
            Err(Error::Parcel(ParcelError::GroupEnded { .. })) => Answer::GroupEnded,
            Err(Error::Unusable { .. }) => Answer::Unusable,
            Err(error) => {
                eprintln!("client {} in {:?}: {error:#}", self.client, self.call);
                Answer::Surprise
            }
        };
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum What {
    Killed(u16),
    Paused(u16),
    Cut(u16),
    /// From the start of the command until it had succeeded.
    Evicted(u16),
    NodeKilled(usize),
    NodePaused(usize),
    /// Until just before the format, the node had an empty or an old region, or was given up.
    MemoryLost(usize),
    /// From the success of the command until the start of the one that undid it.
    Draining(usize),
    /// Likewise, for the clients with even numbers.
    Limited,
    /// From the start of a drain's command until the server was removed. Only then can parcels move.
    Emptied(usize),
    /// The passing group of this number may have ended.
    GroupLeft(u32),
    /// From the loss of a server or a rack until the last inspection of its repair.
    CopiesLost,
    WardenKilled,
    /// The wardens' leader was killed soon after it had begun to copy parcels.
    MoverKilled,
    NoWardens,
    CommandKilled,
}

#[derive(Clone, Copy, Debug)]
pub struct Note {
    pub what: What,
    pub from: Time,
    pub to: Time,
}

#[derive(Clone)]
pub struct Record {
    /// Whether this is the run for promise 7.
    pub copies: bool,
    pub began: Time,
    pub events: Vec<Event>,
    pub notes: Vec<Note>,
    /// What the director itself saw go wrong.
    pub failures: Vec<String>,
}

impl Record {
    /// Reads the record that a run has kept. It lacks the director's own failures.
    pub fn read(directory: &Path, copies: bool) -> anyhow::Result<Record> {
        let text = fs::read_to_string(directory.join("notes")).context("cannot read the notes")?;
        let mut lines = text.lines();
        let began = lines.next().and_then(|line| line.strip_prefix("Began ")?.parse().ok());
        let began = began.context("the notes do not say when the run began")?;
        let notes =
            lines.map(|line| Note::parse(line).with_context(|| format!("bad note: {line}")));
        let notes = notes.collect::<anyhow::Result<_>>()?;
        Ok(Record { copies, began, events: read_events(directory)?, notes, failures: vec![] })
    }
}

impl Note {
    fn parse(line: &str) -> Option<Note> {
        use What::*;
        let [what, from, to] = Vec::from_iter(line.split(' '))[..] else { return None };
        let number: u32 = what.split(['(', ')']).nth(1).unwrap_or("0").parse().ok()?;
        let what = ([Killed, Paused, Cut, Evicted].map(|kind| kind(number as u16)).into_iter())
            .chain(
                [NodeKilled, NodePaused, MemoryLost, Draining, Emptied]
                    .map(|kind| kind(number as usize)),
            )
            .chain([GroupLeft(number), Limited, CopiesLost, WardenKilled, MoverKilled])
            .chain([NoWardens, CommandKilled])
            .find(|it| format!("{it:?}") == what)?;
        Some(Note { what, from: from.parse().ok()?, to: to.parse().ok()? })
    }
}

/// The events of all clients, in the order of the clients' numbers.
pub fn read_events(directory: &Path) -> anyhow::Result<Vec<Event>> {
    let mut events = vec![];
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "events") {
            let bytes = fs::read(path)?;
            let whole = bytes.chunks_exact(size_of::<Event>());
            events.extend(whole.map(bytemuck::checked::pod_read_unaligned::<Event>));
        }
    }
    events.sort_by_key(|event| event.client);
    Ok(events)
}
