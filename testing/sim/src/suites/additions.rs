//! Two machines are added by operators who know nothing of each other. However the old servers
//! fail, the two never lend pages under one number.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join;
use keelring_protocol::Server;
use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::layout::ServerState;
use keelring_verbs::{ConnectError, Fabric, Pending, Session};

use crate::Outcome;
use crate::actors::operator::{self, address, until_done};
use crate::actors::wardens;
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::faults::restart_blank;
use crate::run::lifecycle;
use crate::world::World;

/// The number of scripts.
pub(super) const COUNT: u64 = 3;

/// The pool has this many servers at first, and as many machines wait to be added.
const OLD: usize = 2;

/// More connections than an addition makes to one server.
const NEVER: u32 = 9;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario {
        latency: rng.pick(&[us(2), us(20), us(500)]),
        // The checker knows each machine by one number.
        checked: false,
        ..Scenario::calm(seed, 12, 1, 1, 16)
    };
    World::run_pool(vec![scenario; 2 * OLD], traced, async move |pool| {
        for world in pool {
            world.node.place.set(1 + world.index as u64);
            restart_blank(world, ms(0));
        }
        wardens::wipe(&pool[0]);
        for server in 0..OLD {
            format(pool, server).await;
        }
        let (witness, cut) = (rng.within(0..=1), || rng.within(0..=NEVER as usize) as u32);
        let (first, second) = ((1 - witness, cut()), (witness, cut()));
        match seed % COUNT {
            0 => _ = (add(pool, OLD, first).await, add(pool, OLD + 1, second).await),
            1 => {
                let later = async {
                    pool[0].sleep(rng.up_to(20 * pool[0].scenario.latency)).await;
                    add(pool, OLD + 1, second).await
                };
                join(add(pool, OLD, first), later).await;
            }
            _ => {
                add(pool, OLD, first).await;
                restart_blank(&pool[witness], ms(0));
                format(pool, witness).await;
                add(pool, OLD + 1, (0, u32::MAX)).await;
            }
        }
        let before = numbers(pool).await;
        if before[0].is_some() && before[0] == before[1] {
            pool[0].fail("unsound", "two machines lend pages under one number".into());
        }

        // Once the servers answer, both can be added, and a machine that lends keeps its number.
        for machine in [OLD, OLD + 1] {
            if !add(pool, machine, (0, u32::MAX)).await {
                pool[0].fail("stuck", "an addition fails although every server answers".into());
            }
        }
        let after = numbers(pool).await;
        let has_moved = before.iter().zip(&after).any(|(was, is)| was.is_some() && was != is);
        if has_moved || after.contains(&None) || after[0] == after[1] {
            pool[0].fail("unsound", format!("the numbers were {before:?}, and are {after:?}"));
        }
    })
}

/// A way to a node that does not answer.
struct Cut;

impl Fabric for Cut {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Err(ConnectError::Unreachable("the link is cut".into())) })
    }
}

/// Runs a command with the pool's first file. It finds machines by their addresses, and reaches the
/// machine `cut` only so many times.
async fn with_first_file<T>(
    it: &Operator<'_>,
    (cut, times): (usize, u32),
    command: impl AsyncFnOnce(&Operator) -> T,
) -> T {
    let dials = Cell::new(0);
    let dial = |server: usize, address: &str| {
        let machine = it.file.iter().position(|at| at == address).expect("the machine exists");
        let node = Server { index: server as _, ..(it.dial)(machine, address) };
        dials.update(|count| count + u32::from(machine == cut));
        match machine == cut && dials.get() > times {
            true => Server { fabric: Box::new(Cut), ..node },
            false => node,
        }
    };
    command(&Operator { file: &it.file[..OLD], dial: &dial, ..*it }).await
}

async fn format(pool: &[Rc<World>], server: usize) {
    let format = lifecycle::shape(&pool[server]);
    until_done(pool, async move |it: &Operator| {
        let command = async |it: &Operator| it.format(server, &format, &[].into()).await;
        with_first_file(it, (0, u32::MAX), command).await
    })
    .await;
}

/// Says whether the addition has succeeded.
async fn add(pool: &[Rc<World>], machine: usize, cut: (usize, u32)) -> bool {
    let world = &pool[machine];
    let (address, format) = (address(world), Format { force: false, ..lifecycle::shape(world) });
    let command = async move |it: &Operator| {
        with_first_file(it, cut, async |it: &Operator| it.add(&address, &format).await).await
    };
    operator::start(pool, command).outcome().await.is_ok()
}

/// The number under which each new machine lends pages.
async fn numbers(pool: &[Rc<World>]) -> Vec<Option<usize>> {
    let mut numbers = Vec::new();
    for world in &pool[OLD..] {
        let (machine, header) = (world.index, world.node.header());
        let number = async move |it: &Operator| {
            let node = Server { index: header.ok()?.server, ..(it.dial)(machine, "") };
            let conn = node.open().await.expect("the node answers");
            let lends = conn.has_caught_up() && conn.settings_word().state() == ServerState::Active;
            lends.then_some(conn.server)
        };
        numbers.push(operator::start(pool, number).outcome().await);
    }
    numbers
}
