//! One short script for each rare path that random faults reach only with a lucky seed.

mod late;

use std::rc::Rc;

use futures_util::future::join;
use keelring_protocol::admin::{self, Operator};
use keelring_protocol::{Branch, Fault, Policy};

use super::coincidences::{has_filling_slot, start_idler, stray_claim};
use super::operations::{add, set_limit, switch_off};
use super::ordeals::{grab_all, ordeal};
use super::staging::{ask, inject, skip_every_batch, start_holder};
use super::turns::{BEFORE_OVERDUE, move_list_on};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::operator;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::checker::client_view::Refusal;
use crate::checker::{Checker, REFUSAL_LIMIT};
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the scripts repeat, with other details.
pub(super) const COUNT: u64 = 12;

/// The seeds after 32 rounds of those scripts. They run further scripts.
pub(super) const FURTHER: std::ops::Range<u64> = 32 * COUNT..32 * COUNT + 17;

/// A failpoint that only waits for its step.
const NOTHING: Injection = Injection { kind: Kind::Pause, span: ms(0) };

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let round = seed / COUNT;
    let pool = |wardens, seats| Scenario {
        drift: true,
        clients: 0,
        wardens,
        ..Scenario::calm(seed, 256, 8, 1, seats)
    };
    let unguarded = |scenario| Scenario { keep_alive: false, ..scenario };
    let distant = Scenario { latency: ms(10), jitter: ms(0), ..pool(0, 4) };
    let two = vec![Scenario { checked: false, ..pool(0, 4) }; 2];
    if seed == FURTHER.end - 1 {
        return ordeal(pool(0, 64), traced, finder_at_a_ring_that_shows_nothing);
    } else if FURTHER.contains(&seed) {
        return match seed % 4 {
            0 => ordeal(pool(0, 4), traced, rollback_during_a_merge),
            1 => ordeal(pool(0, 64), traced, finder_behind_dead_waiters),
            2 => ordeal(pool(0, 4), traced, stale_tickets),
            _ => {
                let script = async move |world: &_| lost_list(world, seed / 4 % 4).await;
                ordeal(Scenario { rdma: true, drops_pleas: true, ..pool(1, 4) }, traced, script)
            }
        };
    }
    match seed % COUNT {
        0 => ordeal(Scenario { rdma: round % 2 == 1, ..pool(1, 4) }, traced, kept_out),
        1 => ordeal(pool(1, 4), traced, lone_warden_in_a_crash_loop),
        2 => ordeal(unguarded(pool(1, 1)), traced, stray_claim_under_a_new_client),
        3 => ordeal(unguarded(pool(0, 4)), traced, repair_beside_a_late_write),
        4 => ordeal(pool(1, 4), traced, async move |world| merge(world, round as usize).await),
        5 => ordeal(distant, traced, confirmed_return_during_a_take),
        6 => ordeal(distant, traced, body_that_is_readable_at_the_second_look),
        7 => ordeal(pool(0, 4), traced, skipped_waiter),
        8 => ordeal(pool(0, 4), traced, waiter_whose_session_breaks),
        9 => ordeal(pool(0, 64), traced, finder_behind_a_waiter),
        10 => World::run_pool(vec![pool(0, 4); 2], traced, declined_server),
        _ => World::run_pool(two, traced, server_removed_during_a_probe),
    }
}

fn times_taken(world: &World, branch: Branch) -> u64 {
    world.counts.borrow().branches.get(&branch).copied().unwrap_or_default()
}

/// For five minutes the node admits nobody, while a warden has an old session. A client that must
/// connect again keeps its lease. A client that dies meanwhile is recovered afterwards.
async fn kept_out(world: &Rc<World>) {
    let (holder, victim) = (start_holder(world).await, start_holder(world).await);
    let clock = world.clone();
    let doctor = operator::start(&world.pool(), async move |it: &Operator| {
        let conn = (it.dial)(0, "").open().await?;
        let before = admin::is_steady(&conn).await?;
        let until = clock.now() + ms(3_000);
        let mut after = true;
        while after && clock.now() < until {
            clock.sleep(ms(300)).await;
            after = admin::is_steady(&conn).await?;
        }
        Ok::<_, Fault>([before, after])
    });
    world.sleep(ms(1_500)).await;
    inject(world, Kind::ServerDeaf, 300_000, &holder.process);
    inject(world, Kind::Reset, 0, &holder.process);
    inject(world, Kind::Pause, 1_500, &holder.process);
    inject(world, Kind::Crash, 0, &victim.process);
    let (seen, ()) = join(doctor.outcome(), world.sleep(ms(310_000))).await;
    if holder.cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", "a client lost its lease while it was kept out".into());
    }
    if !matches!(seen, Ok([true, false])) {
        world.fail("stuck", "an operator cannot see that the node keeps clients out".into());
    }
}

/// A holder that never gets through keeps its lease, so a dead one's pages wait for the last restart.
async fn lone_warden_in_a_crash_loop(world: &Rc<World>) {
    let holder = start_holder(world).await;
    inject(world, Kind::Crash, 0, &start_holder(world).await.process);
    faults::crash_loop(world, ms(400), ms(100), ms(130_000));
    holder.process.pleas.has_own_route.set(true);
    inject(world, Kind::CutBoth, 129_000, &holder.process);
    world.sleep(ms(130_500)).await;
    let is_back = || world.ask(Checker::is_recovered);
    lifecycle::expect(world, "the pages are back", ms(5_000), is_back).await;
    if holder.cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", "a client lost its lease while its node kept restarting".into());
    }
}

async fn free_stray_claims(world: &Rc<World>) {
    let repair =
        async |it: &Operator| admin::free_stray_claims(&(it.dial)(0, "").open().await?).await;
    operator::start(&world.pool(), repair).outcome().await.expect("the server is up");
}

/// The only seat has a new client when its former client wakes, claims a slot and dies.
async fn stray_claim_under_a_new_client(world: &Rc<World>) {
    let heir = async {
        world.sleep(ms(2_000)).await;
        start_idler(world).await;
    };
    join(stray_claim(world), heir).await;
    free_stray_claims(world).await;
    if has_filling_slot(world) {
        world.fail("leaked", "a repair has left a slot FILLING".into());
    }
}

/// A running client's earlier generation has a FILLING slot, and its WRITE is still in the network.
async fn repair_beside_a_late_write(world: &Rc<World>) {
    let giver = Client::start(world, Policy::PLAIN);
    giver.give_back(&grab_all(&giver).await);
    let held_up = Injection { kind: Kind::Stall, span: ms(3_500) };
    world.failpoints.spring(Failpoint::at_step("give.commit", 0, held_up)).await;
    world.sleep(ms(1_500)).await;
    free_stray_claims(world).await;
    world.sleep(ms(3_000)).await;
}

/// A client confirms the return of single pages to a deep ring, and dies at some place of the last.
async fn merge(world: &Rc<World>, place: usize) {
    let client = Client::start(world, Policy::PLAIN);
    let pages = client.grab_anywhere(8..=8, REFUSAL_LIMIT).await.unwrap_or_default();
    let merges = times_taken(world, Branch::Merged);
    for page in &pages[1..] {
        client.give_back_anywhere(&[*page]);
        client.flush().await;
        world.sleep(ms(50)).await;
    }
    if times_taken(world, Branch::Merged) > merges {
        world.count_fault("merge_after_confirmed_return");
    }
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    world.failpoints.arm(Failpoint::at_step("give.draw", place % 32, crash));
    client.give_back_anywhere(&pages[..1]);
    world.sleep(ms(12_000)).await;
}

/// A merge after a confirmed return has claimed a batch, when the node goes back to a copy in which the
/// client held that batch's pages. The client has taken nothing, and the checker must not say otherwise.
async fn rollback_during_a_merge(world: &Rc<World>) {
    let client = Client::start(world, Policy::PLAIN);
    let (pages, copy) = (grab_all(&client).await, world.node.memory.borrow().clone());
    client.give_back(&pages[8..]);
    world.sleep(ms(2_000)).await;
    let roll_back = async {
        world.failpoints.spring(Failpoint::at_step("give.commit", 0, NOTHING)).await;
        assert_eq!(times_taken(world, Branch::Merged), 1, "the return is a merge");
        world.node.restart(world.now(), ms(10));
        faults::restore(world, copy);
    };
    client.give_back(&pages[..1]);
    join(roll_back, client.flush()).await;
}

/// A client's session breaks, and each new session loses one of its first lists. The lease must last without pleas.
async fn lost_list(world: &Rc<World>, number: u64) {
    let holder = start_holder(world).await;
    world.sleep(ms(2_000)).await;
    world.network.lost_list.set(Some(number));
    inject(world, Kind::Reset, 0, &holder.process);
    world.sleep(ms(8_000)).await;
    world.network.lost_list.set(None);
    world.sleep(ms(2_000)).await;
    if holder.cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", format!("the loss of list {number} has cost a lease"));
    }
}

/// A take's first ticket names an empty slot. A confirmed return has begun by then, so the take must end.
async fn confirmed_return_during_a_take(world: &Rc<World>) {
    let (client, node) = (Client::start(world, Policy::PLAIN), &world.node);
    _ = client.grab_anywhere(8..=8, ms(1_000)).await;
    world.sleep(ms(1_000)).await;
    node.set_word(node.layout.head(0), 0);
    world.sleep(ms(1_000)).await;
    // The grab has ended when the return begins. One that still waited would be served.
    client.grab_at_once(1);
    world.failpoints.spring(Failpoint::at_step("take.draw", 0, NOTHING)).await;
    client.flush().await;
    world.sleep(ms(200)).await;
}

/// The READ of a body fails its checksum once, as if it had overtaken the claim. That batch is enough.
async fn body_that_is_readable_at_the_second_look(world: &Rc<World>) {
    let (client, node) = (start_idler(world).await, &world.node);
    world.checker(Checker::expect_corruption);
    let spoil = async {
        let (body, word) = (node.layout.body(0), node.word(node.layout.body(0)));
        world.failpoints.spring(Failpoint::at_step("take.claim", 0, NOTHING)).await;
        node.set_word(body, !word);
        world.sleep(ms(15)).await;
        node.set_word(body, word);
    };
    _ = join(client.grab(1, ms(1_000)), spoil).await;
    let (taken, looks) =
        (node.word(node.layout.head(0)), times_taken(world, Branch::BodyReadAgain));
    if (taken, looks) != (1, 1) {
        world.fail("over_limit", format!("one page took {taken} batches and {looks} second looks"));
    }
}

/// Runs `script` while one client waits at an empty ring, alone on the wait list. The script gets that
/// client, and a reader of the list's two counters.
async fn beside_a_waiter(
    world: &Rc<World>,
    script: impl AsyncFnOnce(&Client, &dyn Fn() -> [u64; 2]),
) {
    grab_all(&Client::start(world, Policy::PLAIN)).await;
    world.sleep(ms(3_000)).await;
    let (waiter, list) = (Client::start(world, Policy::PLAIN), world.node.layout.wait_list());
    let counters = || [list, list + 8].map(|at| world.node.word(at) & u64::from(u32::MAX));
    let until = world.now() + ms(4_000);
    let wait = async {
        while world.now() < until {
            _ = waiter.grab(1, ms(5)).await;
            world.sleep(ms(5)).await;
        }
    };
    let strike = async {
        world.sleep(ms(1_000)).await;
        assert_eq!(counters()[0], counters()[1] + 1, "one client waits");
        script(&waiter, &counters).await;
    };
    join(wait, strike).await;
}

/// A later client skips the waiter, which counts the waiter as gone. The list must count both again.
async fn skipped_waiter(world: &Rc<World>) {
    beside_a_waiter(world, async |_, counters| {
        let ([skipper, _], list) = (counters(), world.node.layout.wait_list());
        world.node.set_word(list, skipper + 1);
        world.node.set_word(list + 8, skipper << 32 | skipper);
        world.sleep(ms(1_000)).await;
        if counters()[0] != counters()[1] + 2 {
            world.fail("starved", format!("two clients wait, but the list has {:?}", counters()));
        }
    })
    .await;
}

/// A waiter's place outlives its session.
async fn waiter_whose_session_breaks(world: &Rc<World>) {
    beside_a_waiter(world, async |waiter, counters| {
        let before = counters();
        inject(world, Kind::Reset, 0, &waiter.process);
        world.sleep(ms(2_000)).await;
        if counters()[0] != before[0] {
            world.fail("starved", "a waiter has joined the list a second time".into());
        }
    })
    .await;
}

/// A client at the back of a long list finds batches that waiters ahead of it may just have drawn. It must
/// leave those for a waiter's turn, and then take one.
async fn finder_behind_a_waiter(world: &Rc<World>) {
    let node = &world.node;
    skip_every_batch(world);
    node.set_word(node.layout.head(0), node.word(node.layout.tail(0)) - 1);
    node.set_word(node.layout.wait_list(), 1_000);
    let (client, first_slots) = (Client::start(world, Policy::PLAIN), slots(world));
    let watch = async {
        while times_taken(world, Branch::SkippedBatchFound) == 0 {
            world.sleep(us(100)).await;
        }
        world.sleep(ms(100)).await;
        if slots(world) != first_slots {
            world.fail("starved", "a finder went ahead of the waiters at once".into());
        }
    };
    join(join(ask(&client, ms(1_000)), watch), move_list_on(world, || {})).await;
}

/// A giver has left a stale ticket, so each sweep finds one batch. More waiters have died than there are
/// batches. They may delay a finder once, and not once for each batch.
async fn finder_behind_dead_waiters(world: &Rc<World>) {
    let tail = world.node.layout.tail(0);
    world.node.set_word(tail, world.node.word(tail) + 1);
    world.node.set_word(world.node.layout.wait_list(), 50);
    let (client, limit) = match world.scenario.seed / 4 % 2 {
        0 => (start_idler(world).await, ms(1_000)),
        _ => (Client::start(world, Policy::PLAIN), BEFORE_OVERDUE),
    };
    let pages = world.scenario.geometry.pages as usize;
    if let Err(refusal) = client.grab_anywhere(pages..=pages, limit).await {
        world.fail("late_return", format!("{refusal:?}, although every page is in the ring"));
    }
}

/// The counters show no batch, so only a finder can tell that the waiters ahead of it have stopped. It must
/// drop them from the list, or they delay whoever comes next.
async fn finder_at_a_ring_that_shows_nothing(world: &Rc<World>) {
    skip_every_batch(world);
    world.node.set_word(world.node.layout.wait_list(), 50);
    let outcome = Client::start(world, Policy::PLAIN).grab(1, BEFORE_OVERDUE).await;
    if outcome.is_err() || times_taken(world, Branch::WaitersSkipped) == 0 {
        world.fail("late_return", format!("a finder gets {outcome:?}, and skips no dead waiter"));
    }
}

/// A client has every page, but the counters show a whole lap of batches. It must soon be told the truth.
async fn stale_tickets(world: &Rc<World>) {
    let (client, node) = (Client::start(world, Policy::PLAIN), &world.node);
    grab_all(&client).await;
    world.sleep(ms(1_000)).await;
    node.set_word(node.layout.head(0), 0);
    world.sleep(ms(1_000)).await;
    let answer = client.grab(1, ms(100)).await;
    if answer != Err(Refusal::Empty) {
        world.fail("stuck", format!("a client that has every page is told {answer:?}"));
    }
}

fn slots(world: &World) -> Vec<u64> {
    let layout = &world.node.layout;
    (0..layout.slots()).map(|slot| world.node.word(layout.slot(slot))).collect()
}

/// A client does without the pool's second server. That must still be so after the settings have changed.
async fn declined_server(pool: &[Rc<World>]) {
    set_limit(pool, None).await;
    let (world, client) = (&pool[0], Client::start(&pool[0], Policy::PLAIN));
    grab_all(&client).await;
    set_limit(pool, Some(1_000)).await;
    world.sleep(ms(2_000)).await;
    let answer = client.grab(1, ms(1_000)).await;
    if answer != Err(Refusal::Empty) {
        world.fail("stuck", format!("a client that has every page is told {answer:?}"));
    }
}

/// A client sleeps while a node is down and its server is removed. It wakes, begins to probe that server, and hears of
/// the removal. When a server gets the same number, the client must take pages from it.
async fn server_removed_during_a_probe(pool: &[Rc<World>]) {
    let (world, lost, clients) = (&pool[0], &pool[1], Client::start_on(pool, Policy::PLAIN));
    world.sleep(ms(1_000)).await;
    let wakes_at = world.now() + ms(2_000);
    inject(world, Kind::Pause, 2_000, &clients[0].process);
    inject(lost, Kind::Reset, 0, &clients[1].process);
    lost.node.restart(world.now(), ms(1_900));
    operator::until_done(pool, async |it: &Operator| it.drain(1).await).await;
    operator::until_done(pool, async |it: &Operator| it.remove(1, true).await).await;
    // The news comes a little after the probe has begun.
    world.executor.sleep_until(wakes_at - ms(1)).await;
    world.node.away.begin(world.now(), ms(20));
    world.sleep(ms(5_000)).await;
    switch_off(lost);
    add(pool, lost).await;
    world.sleep(ms(5_000)).await;
    let mut pages = 0;
    while let Ok(more) = clients[0].grab_anywhere(1..=8, ms(1_000)).await {
        pages += more.len();
    }
    if pages != 2 * world.scenario.geometry.pages as usize {
        world.fail("late_return", format!("a lone client got only {pages} pages"));
    }
}
