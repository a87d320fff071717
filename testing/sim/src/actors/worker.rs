//! A worker thread: it grabs, writes, reads and returns pages at random.

use std::rc::Rc;
use std::time::Duration;

use crate::actors::client::Client;
use crate::base::executor::{Time, ms};
use crate::base::trace::trace;
use crate::checker::REFUSAL_LIMIT;
use crate::machines::platform::Rival;
use keelring_protocol::LeaseId;

/// Most transfers have the default deadline. The others give up while their verbs are delayed.
const TRANSFER_DEADLINES: [Duration; 4] = [ms(30_000), ms(30_000), ms(30_000), ms(20)];

/// A page in a worker's hands.
struct Held {
    page: u32,
    /// What the page may contain: the last write that succeeded, and the writes that have been in
    /// doubt since. The list is empty if no write has succeeded.
    contents: Vec<u64>,
}

/// What a worker has of one server.
pub(crate) struct Worker {
    client: Rc<Client>,
    lease: LeaseId,
    held: Vec<Held>,
}

/// Works on all of a client's servers until the workers are told to stop, and then keeps the pages
/// that it holds.
pub(crate) async fn work(mut servers: Vec<Worker>) {
    let world = servers[0].client.world().clone();
    let (rng, scenario) = (&world.rng, &world.scenario);
    let held_max = rng.within(1..=scenario.held_max);
    let thread = rng.within(0..=2);
    let pace = rng.pick(&[1, 1, 3, 20]);
    loop {
        // Workers wake together, on a common period, so that their clients race.
        let periods = world.now().div_duration_f64(scenario.wake_period) as u32;
        let next: Time = scenario.wake_period * (periods + rng.within(1..=pace) as u32);
        world.executor.sleep_until(next + rng.up_to(4 * scenario.latency)).await;
        let is_stopped = servers.iter().all(|at| at.client.world().workers_stopped.get());
        if is_stopped || servers[0].client.is_closing() {
            return;
        }
        servers[0].client.cache.platform().thread.set(thread);
        servers.iter_mut().for_each(Worker::catch_up);
        let held: usize = servers.iter().map(|at| at.held.len()).sum();
        let turn = if servers.len() > 1 { rng.within(0..=servers.len() - 1) } else { 0 };
        let here = &mut servers[turn];
        match rng.below(10) {
            0..6 if held < held_max => {
                let count = rng.within(1..=held_max - held);
                let patience = rng.pick(&[ms(5), ms(5), ms(40), REFUSAL_LIMIT]);
                let least = if rng.percent(20) { count } else { 1 };
                let rival = (least > 1 && rng.percent(50)).then(|| rival_of(&here.client));
                let pages = here.client.grab_raced(least..=count, patience, rival).await;
                for page in pages.unwrap_or_default() {
                    servers[page.server().get()].hold(vec![page.index()]);
                }
            }
            _ if here.held.is_empty() => {}
            0..7 => here.give_back(rng.within(1..=here.held.len())),
            7 => {
                here.give_back(rng.within(1..=here.held.len()));
                here.client.flush().await;
            }
            _ => here.touch().await,
        }
    }
}

/// Another thread of the client, which snatches a few pages from under a grab and returns them.
fn rival_of(client: &Rc<Client>) -> Rival {
    let client = client.clone();
    Rc::new(move || {
        let rng = &client.world().rng;
        if rng.percent(50) {
            client.give_back_anywhere(&client.grab_at_once(rng.within(1..=8)));
        }
    })
}

impl Worker {
    pub fn new(client: &Rc<Client>) -> Worker {
        Worker { client: client.clone(), lease: client.lease(), held: Vec::new() }
    }

    /// Drops the pages of a lease that is lost, as a program would.
    fn catch_up(&mut self) {
        let lease = std::mem::replace(&mut self.lease, self.client.lease());
        if lease != self.lease {
            let pages: Vec<u32> = self.held.drain(..).map(|held| held.page).collect();
            self.client.give_back_under(lease, &pages);
        }
    }

    /// Grabs until it has `count` more pages, or is refused.
    pub async fn grab(&mut self, mut count: usize, patience: Duration) {
        while count > 0
            && let Ok(pages) = self.client.grab(count, patience).await
        {
            count -= pages.len();
            self.hold(pages);
        }
    }

    fn hold(&mut self, pages: Vec<u32>) {
        self.catch_up();
        self.held.extend(pages.into_iter().map(|page| Held { page, contents: Vec::new() }));
    }

    pub fn give_back(&mut self, count: usize) {
        self.catch_up();
        let count = if self.client.is_closing() { 0 } else { count.min(self.held.len()) };
        self.client.world().rng.shuffle(&mut self.held);
        let pages: Vec<u32> = self.held.drain(..count).map(|held| held.page).collect();
        self.client.give_back(&pages);
    }

    /// Writes a page, or reads it back.
    pub async fn touch(&mut self) {
        self.catch_up();
        let (client, world) = (&self.client, self.client.world());
        if self.held.is_empty() || client.is_closing() {
            return;
        }
        let index = world.rng.below(self.held.len() as u64) as usize;
        let Held { page, contents } = &mut self.held[index];
        let (process, deadline) = (&client.process, world.rng.pick(&TRANSFER_DEADLINES));
        let touch =
            |value| client.route.touch((self.lease, *page), value, deadline, world.rng.percent(20));
        if contents.is_empty() || world.rng.percent(40) {
            let value = world.rng.below(u64::MAX);
            let is_written = touch(Some(value)).await.is_ok();
            trace!(world, process, "writes {value:x} to page {page}: {is_written}");
            if is_written {
                *contents = vec![value];
            } else if !contents.is_empty() {
                contents.push(value);
            }
        } else if let Ok(value) = touch(None).await {
            trace!(world, client.process, "reads {value:x} from page {page}");
            world.checker(|checker| checker.read(client, *page, contents.contains(&value)));
        }
    }
}
