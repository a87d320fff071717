//! One compute node of the model: a client, and worker threads that wake at random times.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::client::cache::{Grab, Handle};

use super::Model;
use super::figures::{Levels, Log, SAMPLE_PERIOD};
use super::traffic::{Returns, Traffic};
use crate::actors::client::Client;
use crate::base::executor::{Time, ms};
use crate::world::World;

/// The worker threads of a node. A run that finds all of them waiting is dropped.
const THREADS: usize = 48;

/// The pages that a thread grabs, call after call, each time that it wakes.
const RUN: usize = 256;

/// The pages in a call, and how many calls in a thousand have that size.
const SIZES: [(usize, u64); 4] = [(1, 970), (8, 20), (64, 7), (256, 3)];

/// The pages of the one call that a thread makes in their place, if the traffic has large grabs.
const LARGE: usize = 4_096;

/// The library's default deadline.
const DEADLINE: Duration = ms(5);

pub(super) struct ComputeNode {
    model: Model,
    number: usize,
    client: Rc<Client>,
    held: RefCell<Vec<Handle>>,
    /// When the warm-up began.
    began_at: Cell<Time>,
    /// The pool's free pages, if the allocator is [perfect](Model::is_perfect).
    free: Option<Rc<Cell<usize>>>,
    threads_busy: Cell<usize>,
    log: Rc<RefCell<Log>>,
}

/// Makes up so many pages, unless the pool lacks them.
fn grab_perfectly(free: &Cell<usize>, count: usize, pages: &mut Vec<Handle>) -> bool {
    let Some(left) = free.get().checked_sub(count) else { return false };
    free.set(left);
    pages.resize(pages.len() + count, Handle::default());
    true
}

impl ComputeNode {
    /// Starts a client within a second, and lets it grab its share of the pool.
    pub async fn start(
        model: Model,
        number: usize,
        pool: &[Rc<World>],
        free: Option<Rc<Cell<usize>>>,
        log: &Rc<RefCell<Log>>,
    ) -> Rc<ComputeNode> {
        let world = &pool[0];
        world.sleep(world.rng.up_to(ms(1_000))).await;
        let client = Client::start_on(pool, model.policy).remove(0);
        let share = model.holding(Duration::ZERO, number);
        let mut held = Vec::with_capacity(share + share / 4);
        if let Some(free) = &free {
            grab_perfectly(free, share, &mut held);
        }
        while held.len() < share {
            let count = (share - held.len()).min(share.div_ceil(40));
            let mut grab = Grab::new(&*client.cache, count, count, ms(10_000));
            _ = client.cache.platform().block_on(|| grab.poll(&mut held)).await;
            world.sleep(world.rng.up_to(ms(40))).await;
        }
        let (held, threads_busy, log) = (RefCell::new(held), Cell::new(0), log.clone());
        let began_at = Cell::new(world.now());
        Rc::new(ComputeNode { model, number, client, held, began_at, free, threads_busy, log })
    }

    /// Starts runs at random times, whether or not earlier runs have ended.
    pub async fn offer(self: Rc<Self>, start: Time) {
        let (world, model) = (self.client.world(), &self.model);
        self.began_at.set(world.now());
        let runs_per_s = model.pages_per_s / (model.clients * self.run_len()) as f64;
        loop {
            let at = world.now().checked_sub(start);
            let (weight, returns) = model.traffic.at(at, self.number, model.clients);
            if returns == Returns::Everything {
                self.give_back(self.surplus());
            }
            // The gaps have no memory, so a gap may be drawn again whenever the rate can change.
            let period = SAMPLE_PERIOD.as_nanos() as i128;
            let into_period =
                (world.now().as_nanos() as i128 - start.as_nanos() as i128).rem_euclid(period);
            let rest = Duration::from_nanos((period - into_period) as u64);
            let uniform = (1 + world.rng.below(1 << 32)) as f64 / ((1u64 << 32) + 1) as f64;
            let gap_s = -uniform.ln() / (runs_per_s * weight);
            if gap_s >= rest.as_secs_f64() {
                world.sleep(rest).await;
            } else {
                world.sleep(Duration::from_secs_f64(gap_s)).await;
                world.spawn(self.clone().run(returns));
            }
        }
    }

    /// What a thread does when it wakes.
    async fn run(self: Rc<Self>, returns: Returns) {
        let (world, run) = (self.client.world(), self.run_len());
        if returns == Returns::Instead {
            return self.give_back(run);
        }
        let thread = self.threads_busy.replace(self.threads_busy.get() + 1);
        let (mut pages, mut asked) = (Vec::with_capacity(run), 0);
        while asked < run {
            let mut lot = world.rng.below(1_000);
            let is_drawn = |(_, calls): &(usize, u64)| {
                lot.checked_sub(*calls).map(|rest| lot = rest).is_none()
            };
            let (size, _) = SIZES.into_iter().find(is_drawn).expect("the calls add up to 1,000");
            let size = if self.model.traffic == Traffic::Large { LARGE } else { size };
            let (count, began) = (self.scaled(size).min(run - asked), world.now());
            let is_served = thread < THREADS && self.grab(count, &mut pages).await;
            let served = if is_served { count } else { 0 };
            self.log.borrow_mut().grabbed(self.number, served, began, world.now() - began);
            asked += count;
        }
        self.threads_busy.update(|busy| busy - 1);
        self.held.borrow_mut().append(&mut pages);
        self.client.cache.platform().thread.set(thread);
        match returns {
            Returns::Half => self.give_back(run / 2),
            Returns::Gradually => self.give_back(self.surplus().min(2 * run)),
            Returns::AtLeastHalf => self.give_back(self.surplus().clamp(run / 2, 2 * run)),
            Returns::Nothing | Returns::Instead | Returns::Everything => {}
        }
    }

    async fn grab(&self, count: usize, pages: &mut Vec<Handle>) -> bool {
        let cache = &*self.client.cache;
        if let Some(free) = &self.free {
            return grab_perfectly(free, count, pages);
        } else if let Some(page) = (count == 1).then(|| cache.try_grab()).flatten() {
            pages.push(page);
            return true;
        }
        let mut grab = Grab::new(cache, count, count, DEADLINE);
        cache.platform().block_on(|| grab.poll(pages)).await.is_ok()
    }

    /// Returns pages that are picked at random.
    fn give_back(&self, count: usize) {
        let (rng, mut held) = (&self.client.world().rng, self.held.borrow_mut());
        for _ in 0..count.min(held.len()) {
            let position = rng.below(held.len() as u64) as usize;
            let page = held.swap_remove(position);
            match &self.free {
                Some(free) => free.update(|free| free + 1),
                None => self.client.cache.give_back(page),
            }
        }
    }

    fn run_len(&self) -> usize {
        self.scaled(if self.model.traffic == Traffic::Large { LARGE } else { RUN })
    }

    fn scaled(&self, pages: usize) -> usize {
        pages.div_ceil(self.model.scale as usize)
    }

    fn surplus(&self) -> usize {
        let at = self.client.world().now() - self.began_at.get();
        self.held.borrow().len().saturating_sub(self.model.holding(at, self.number))
    }

    pub fn levels(&self) -> Levels {
        let cache = &self.client.cache;
        let each = cache.server_numbers().map(|server| cache.levels(server));
        Levels {
            held: self.held.borrow().len() as u64,
            reserved: each.clone().map(|levels| levels.reserved).sum(),
            servers: each.count() as u64,
        }
    }

    pub fn has_lost_a_lease(&self) -> bool {
        self.client.cache.counters().leases_lost.get() > 0
    }
}
