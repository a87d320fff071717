//! A worker thread: it grabs, writes, reads and returns pages at random.

use std::rc::Rc;
use std::time::Duration;

use crate::client::Client;
use crate::executor::{Time, ms};
use crate::judge::PATIENCE;
use crate::trace::trace;

/// A page in a worker's hands.
struct Held {
    page: u32,
    /// What it may contain: the last write that succeeded, and those in doubt since. Empty if
    /// none has succeeded.
    contents: Vec<u64>,
}

pub(crate) struct Worker {
    client: Rc<Client>,
    lease: u32,
    held: Vec<Held>,
}

impl Worker {
    pub fn new(client: &Rc<Client>) -> Worker {
        Worker { client: client.clone(), lease: client.lease.get(), held: Vec::new() }
    }

    /// Works until the world calls for rest, and then keeps what it holds.
    pub async fn run(mut self) {
        let world = self.client.world().clone();
        let (dice, scenario) = (&world.dice, &world.scenario);
        let appetite = dice.within(1..=scenario.appetite);
        let pace = dice.pick(&[1, 1, 3, 20]);
        loop {
            // Workers wake together, on a common beat, so that their clients race.
            let beat = world.now().div_duration_f64(scenario.beat) as u32;
            let next: Time = scenario.beat * (beat + dice.within(1..=pace) as u32);
            world.executor.sleep_until(next + dice.up_to(4 * scenario.latency)).await;
            if world.resting.get() || self.client.closing.get() {
                return;
            }
            self.catch_up();
            match dice.below(10) {
                0..6 if self.held.len() < appetite => {
                    let count = dice.within(1..=appetite - self.held.len());
                    self.grab(count, dice.pick(&[ms(5), ms(5), ms(40), PATIENCE])).await;
                }
                _ if self.held.is_empty() => {}
                0..7 => self.give_back(dice.within(1..=self.held.len())),
                7 => {
                    self.give_back(dice.within(1..=self.held.len()));
                    self.client.flush().await;
                }
                _ => self.touch().await,
            }
        }
    }

    /// Forgets the pages of a lease that is lost.
    fn catch_up(&mut self) {
        if std::mem::replace(&mut self.lease, self.client.lease.get()) != self.lease {
            self.held.clear();
        }
    }

    pub async fn grab(&mut self, count: usize, patience: Duration) {
        if let Ok(pages) = self.client.grab(count, patience).await {
            self.catch_up();
            self.held.extend(pages.into_iter().map(|page| Held { page, contents: Vec::new() }));
        }
    }

    pub fn give_back(&mut self, count: usize) {
        self.catch_up();
        let count = if self.client.closing.get() { 0 } else { count.min(self.held.len()) };
        self.client.world().dice.shuffle(&mut self.held);
        let pages: Vec<u32> = self.held.drain(..count).map(|held| held.page).collect();
        self.client.give_back(&pages);
    }

    /// Writes a page, or reads it back.
    pub async fn touch(&mut self) {
        self.catch_up();
        let (client, world) = (&self.client, self.client.world());
        let Some(path) =
            client.path.borrow().clone().filter(|_| !self.held.is_empty() && !client.closing.get())
        else {
            return;
        };
        let index = world.dice.below(self.held.len() as u64) as usize;
        let Held { page, contents } = &mut self.held[index];
        if contents.is_empty() || world.dice.percent(40) {
            let value = world.dice.below(u64::MAX);
            let outcome = path.write(&[*page], 0..8, &value.to_le_bytes()).await;
            trace!(world, client.process, "writes {value:x} to page {page}: {outcome:?}");
            match outcome {
                Ok(()) => *contents = vec![value],
                Err(_) if contents.is_empty() => {}
                Err(_) => contents.push(value),
            }
        } else if let Ok(bytes) = path.read(&[*page], 0..8).await {
            let value = u64::from_le_bytes(bytes.try_into().expect("one word was asked for"));
            trace!(world, client.process, "reads {value:x} from page {page}");
            world.judge(|judge| judge.read(client, *page, contents.contains(&value)));
        }
    }
}
