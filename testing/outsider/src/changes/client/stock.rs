//! Parcels and streams that are kept for long, so that drains and repairs have to move them.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use keelring::{PAGE_SIZE, ParcelRef, StoreOptions};

use super::{Worker, contents, join};
use crate::api::{Client, Group, Stream};
use crate::changes::record::{Answer, Call, Event, PAGES, SERVERS, now};

const SMALL: usize = 16 << 10;
const STREAM_LEN: usize = 2 << 20;

#[derive(Clone, Copy)]
struct Kept {
    object: u64,
    stamp: u64,
    copies: u8,
    reference: ParcelRef,
}

/// A stream's name is its stamp too.
#[derive(Clone)]
struct Written {
    object: u64,
    len: usize,
    stream: Arc<Stream>,
}

pub struct Stock<'a> {
    pub client: &'a Arc<Client>,
    pub worker: Worker<'a>,
    groups: [Group; 2],
    parcels: Mutex<Vec<Kept>>,
    doomed: Mutex<Vec<Kept>>,
    freed: Mutex<Vec<Kept>>,
    streams: Mutex<[Option<Written>; 4]>,
}

impl<'a> Stock<'a> {
    /// Fills half of the pool with small parcels, for which the tables must grow. It keeps an eighth.
    pub fn fill(client: &'a Arc<Client>, directory: &'a Path, id: u16) -> Result<Self> {
        let worker = Worker::new(client, directory, id)?;
        let groups = [join(client, 0)?, join(client, 1)?];
        let (parcels, doomed, freed, streams) = Default::default();
        let stock = Stock { client, worker, groups, parcels, doomed, freed, streams };
        let wanted = SERVERS * PAGES as usize * PAGE_SIZE / 2 / (2 * SMALL);
        let mut kept: Vec<_> = (0..wanted).map_while(|_| stock.put(SMALL, 2)).collect();
        stock.worker.note(Call::Filled, 0, (wanted - kept.len()) as u32);
        fastrand::shuffle(&mut kept);
        kept.split_off(kept.len() / 8).into_iter().for_each(|parcel| stock.free(parcel));
        stock.freed.lock().unwrap().truncate(100);
        kept.extend((0..50).filter_map(|_| stock.put(fastrand::usize(1..SMALL), 1)));
        kept.extend([1, 2, 2].into_iter().filter_map(|copies| stock.put(3 << 20, copies)));
        *stock.parcels.lock().unwrap() = kept;
        Ok(stock)
    }

    /// Single copies go to group 1, so that the lists of group 0 stay complete.
    fn put(&self, len: usize, copies: u8) -> Option<Kept> {
        let (object, stamp, group) = (fastrand::u64(1..), fastrand::u64(..), 2 - copies);
        let key = [object.to_le_bytes(), stamp.to_le_bytes()].concat();
        self.worker.note(Call::WillSeal, object, group.into());
        let (options, asked) = (StoreOptions::default().with_copies(copies), now());
        let result = self.groups[group as usize].put_with(&key, &contents(stamp, len), options);
        let event = Event { value: copies.into(), ..self.worker.event(Call::Seal, object, asked) };
        self.worker.save(&[event.answered(&result)]);
        result.ok().map(|reference| Kept { object, stamp, copies, reference })
    }

    fn free(&self, parcel: Kept) {
        let is_freed = (0..10).any(|_| self.worker.free(parcel.object, &parcel.reference));
        self.freed.lock().unwrap().extend(is_freed.then_some(parcel));
    }

    pub fn replace_parcel(&self) {
        sleep(Duration::from_millis(150));
        let most = if fastrand::u8(..100) == 0 { 3 << 20 } else { SMALL };
        let Some(new) = self.put(fastrand::usize(1..most), 2) else { return };
        let mut parcels = self.parcels.lock().unwrap();
        parcels.push(new);
        let place = fastrand::usize(..parcels.len());
        self.doomed.lock().unwrap().push(parcels.swap_remove(place));
    }

    /// Says whether there was a parcel to free.
    pub fn free_one(&self) -> bool {
        sleep(Duration::from_millis(fastrand::u64(..200)));
        let parcel = self.doomed.lock().unwrap().pop();
        parcel.map(|parcel| self.free(parcel)).is_some()
    }

    /// Unlike `read_any`, this has no cause to wait for a silent server.
    pub fn read_pair(&self) {
        sleep(Duration::from_millis(3));
        let parcel = fastrand::choice(self.parcels.lock().unwrap().iter()).copied();
        parcel.filter(|parcel| parcel.copies == 2).inspect(|parcel| _ = read(&self.worker, parcel));
    }

    pub fn read_any(&self) {
        sleep(Duration::from_millis(3));
        let list = if fastrand::u8(..8) == 0 { &self.freed } else { &self.parcels };
        let parcel = fastrand::choice(list.lock().unwrap().iter()).copied();
        parcel.inspect(|parcel| _ = read(&self.worker, parcel));
    }

    /// Has another client read all parcels, beginning with those that were freed last.
    pub fn read_as(&self, client: &Client) -> Result<()> {
        let worker = Worker::new(client, self.worker.directory, self.worker.id)?;
        let all = [&self.parcels, &self.freed].map(|list| list.lock().unwrap().clone()).concat();
        all.iter().rev().for_each(|parcel| _ = read(&worker, parcel));
        Ok(())
    }

    /// Whether all that has two copies can be read. None of it is freed meanwhile.
    pub fn is_readable(&self) -> bool {
        let streams = self.streams.lock().unwrap().clone();
        let parcels = self.parcels.lock().unwrap();
        parcels.iter().filter(|parcel| parcel.copies == 2).all(|parcel| read(&self.worker, parcel))
            && streams.iter().flatten().all(|written| self.read_stream(written))
    }

    /// Appends to one of the streams, or to its successor, and reads it back. One thread does this.
    pub fn grow_stream(&self) {
        sleep(Duration::from_millis(100));
        let place = fastrand::usize(..4);
        // The first two are never replaced, and so go through every loss.
        let old = self.streams.lock().unwrap()[place].clone();
        let mut written =
            old.filter(|old| place < 2 || old.len < STREAM_LEN).unwrap_or_else(|| {
                let stream =
                    Stream::new(self.client.clone(), StoreOptions::default().with_copies(2));
                Written { object: fastrand::u64(1..), len: 0, stream: stream.into() }
            });
        let len = STREAM_LEN.min(written.len + fastrand::usize(1..700_000));
        if len > written.len {
            let (bytes, asked) = (contents(written.object, len), now());
            let result = written.stream.append(&bytes[written.len..]).and_then(|()| {
                written.len = len;
                if len == STREAM_LEN { written.stream.trim() } else { Ok(()) }
            });
            let event = self.worker.event(Call::Append, written.object, asked);
            self.worker.save(&[event.answered(&result)]);
        }
        self.read_stream(&written);
        self.streams.lock().unwrap()[place] = Some(written);
    }

    fn read_stream(&self, written: &Written) -> bool {
        let (mut reader, asked) = (written.stream.reader(), now());
        let chunks = std::iter::from_fn(|| reader.next_chunk().transpose());
        let result = chunks.collect::<Result<Vec<_>, _>>().map(|chunks| chunks.concat());
        let event = self.worker.event(Call::ReadStream, written.object, asked);
        let mut event = event.answered(&result);
        if result.is_ok_and(|read| read != contents(written.object, read.len().max(written.len))) {
            event.answer = Answer::WrongBytes;
        }
        self.worker.save(&[event]);
        event.answer == Answer::Ok
    }
}

fn read(worker: &Worker, parcel: &Kept) -> bool {
    worker.read_parcel(parcel.object, parcel.stamp, &parcel.reference, true)
}
