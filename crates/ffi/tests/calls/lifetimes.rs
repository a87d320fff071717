//! Queues and handles that outlive their clients, in random orders, against a model.

use std::ptr::{null_mut, without_provenance_mut};

use keelring_ffi::Status::*;
use keelring_ffi::*;
use keelring_harness::fixture::Fixture;

use crate::api::*;
use crate::transfers::{open_queue, range};

const SEEDS: u64 = 12;
const STEPS: usize = 300;

/// One grab. Every write to its page writes its stamp.
struct Grab {
    handle: Handle,
    client: usize,
    stamp: Box<[u8; 8]>,
    is_written: bool,
    is_returned: bool,
    pins: usize,
}

struct Model<'a> {
    fixture: &'a Fixture,
    random: fastrand::Rng,
    /// Every client so far, of which the closed ones are `None`.
    clients: Vec<Option<C>>,
    grabs: Vec<Grab>,
    /// The grabs that each transfer names. Its place here is its user data.
    transfers: Vec<Vec<usize>>,
    /// Each queue, with the number of completions that it owes.
    queues: [(*mut Queue, usize); 2],
    /// How many completions were collected after their client had closed.
    late: usize,
}

impl Model<'_> {
    fn open_clients(&self) -> Vec<usize> {
        (0..self.clients.len()).filter(|&at| self.clients[at].is_some()).collect()
    }

    fn connect(&mut self) {
        let client = C::connect(self.fixture);
        for handle in client.grab(4) {
            let stamp = Box::new(self.random.u64(1..).to_ne_bytes());
            let (client, is_written, is_returned) = (self.clients.len(), false, false);
            self.grabs.push(Grab { handle, client, stamp, is_written, is_returned, pins: 0 });
        }
        self.clients.push(Some(client));
    }

    /// Writes up to three ranges, which may name one page, and waits unless it is given a queue.
    fn write(&mut self, client: usize, queue: Option<usize>) {
        let is_held = |at: &usize| self.grabs[*at].client == client && !self.grabs[*at].is_returned;
        let held: Vec<_> = (0..self.grabs.len()).filter(is_held).collect();
        let count = self.random.usize(1..=3);
        let named: Vec<_> = (0..count).filter_map(|_| self.random.choice(&held).copied()).collect();
        let mut list = Vec::new();
        for &at in &named {
            let grab = &mut self.grabs[at];
            grab.pins += usize::from(queue.is_some());
            grab.is_written = true;
            list.push(range(grab.handle, 0, &mut *grab.stamp));
        }
        let (client, first) = (self.clients[client].as_ref().unwrap().0, list.as_ptr());
        let Some((queue, owed)) = queue.map(|at| &mut self.queues[at]) else {
            return ok(unsafe { keelring_write_ranges(client, TIMEOUT_US, first, list.len()) });
        };
        let tag = without_provenance_mut(self.transfers.len());
        ok(unsafe { keelring_submit_write(client, *queue, TIMEOUT_US, first, list.len(), tag) });
        *owed += 1;
        self.transfers.push(named);
    }

    fn collect(&mut self, queue: usize) {
        let (queue, owed @ 1..) = &mut self.queues[queue] else { return };
        let (mut done, mut got) = (Completion { user_data: null_mut(), status: KEELRING_OK }, 0);
        ok(unsafe { keelring_complete(*queue, TIMEOUT_US, &mut done, 1, &mut got) });
        assert_eq!(got, 1);
        *owed -= 1;
        for &at in &self.transfers[done.user_data.addr()] {
            let grab = &mut self.grabs[at];
            grab.pins -= 1;
            match self.clients[grab.client] {
                Some(_) => ok(done.status),
                None => self.late += 1,
            }
        }
    }

    /// Checks that only the page's own transfers keep it from a return, and returns it if it `may`.
    fn give_back(&mut self, at: usize, may: bool) {
        let grab = &mut self.grabs[at];
        let expected = match () {
            () if self.clients[grab.client].is_none() => KEELRING_CLOSED,
            () if grab.is_returned => KEELRING_BAD_HANDLE,
            () if grab.pins > 0 => KEELRING_IN_USE,
            () if may => KEELRING_OK,
            () => return,
        };
        if expected == KEELRING_OK {
            let written = if grab.is_written { u64::from_ne_bytes(*grab.stamp) } else { 0 };
            assert_eq!(read(grab.handle), Ok(written));
            grab.is_returned = true;
        }
        assert_eq!(keelring_return(grab.handle), expected, "{} pins", grab.pins);
    }

    fn step(&mut self) {
        let (open, queue) = (self.open_clients(), self.random.usize(..2));
        let Some(&client) = self.random.choice(&open) else { return self.connect() };
        let recent = self.grabs.len().saturating_sub(12)..self.grabs.len();
        match self.random.u8(..20) {
            0 if open.len() < 3 => self.connect(),
            1 | 2 => self.clients[client] = None,
            3..10 => self.write(client, Some(queue)),
            10 | 11 => self.write(client, None),
            12..18 => self.collect(queue),
            _ => {
                let at = self.random.usize(recent);
                self.give_back(at, true);
            }
        }
        (0..self.grabs.len()).for_each(|at| self.give_back(at, false));
    }
}

#[test]
fn nothing_that_outlives_a_client_touches_a_later_clients_pages() {
    let fixture = pool_of(1, 4096);
    let late = (0..SEEDS).map(|seed| {
        println!("seed {seed}");
        let mut model = Model {
            fixture: &fixture,
            random: fastrand::Rng::with_seed(seed),
            clients: Vec::new(),
            grabs: Vec::new(),
            transfers: Vec::new(),
            queues: [(); 2].map(|()| (open_queue(), 0)),
            late: 0,
        };
        (0..STEPS).for_each(|_| model.step());
        model.queues.iter().for_each(|&(queue, _)| ok(unsafe { keelring_queue_close(queue) }));
        model.grabs.iter_mut().for_each(|grab| grab.pins = 0);
        (0..model.grabs.len()).for_each(|at| model.give_back(at, true));
        model.late
    });
    assert!(late.sum::<usize>() > 100, "too few completions outlived their clients");
    fixture.assert_all_free();
}
