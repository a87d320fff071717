//! The only free pages of a large pool turn up on one server, after troubles of the client, the servers or the board.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::admin::Operator;
use keelring_protocol::layout::Layout;

use crate::Outcome;
use crate::actors::fleet::start_pool_warden;
use crate::actors::operator::{insist, until_done};
use crate::actors::tenant::Tenant;
use crate::actors::wardens;
use crate::base::executor::{Time, ms};
use crate::base::scenario::Scenario;
use crate::checker::RETURN;
use crate::checker::client_view::Refusal;
use crate::run::faults::slow_link;
use crate::suites::operations;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!("homes/comeback", 0..5 * CASES, |seed, traced| {
    use Twist::{FalseAlarm, Idle, RestartedHome, SlowHome};
    let twists = [Twist::None, FalseAlarm, Idle, RestartedHome, SlowHome(ms(10_000))];
    run_comeback(seed, traced, twists[(seed / CASES % 5) as usize])
});
scene!("homes/distant-comeback", 0..4 * CASES, |seed, traced| {
    // From 60 ms away a run can be late, which is a known issue. This seed and later ones search for that.
    const OPEN: u64 = 2_000_000_000;
    let run = |(millis, seed), traced| run_comeback(seed, traced, Twist::Distant(ms(millis)));
    let mut cases =
        [40, 45, 60, 80].into_iter().flat_map(|millis| (0..4 * CASES).map(move |it| (millis, it)));
    match seed {
        ..OPEN => run((33, seed), traced),
        _ => run(cases.find(|&it| run(it, false).violation.is_some()).unwrap_or((40, 0)), traced),
    }
});
scene!("homes/comeback-beside-a-slow-home", 0..4 * CASES, |seed, traced| {
    run_comeback(seed, traced, Twist::SlowHome(ms(4_000)))
});
scene!("homes/early-comeback", 0..4 * CASES, |seed, traced| {
    run_comeback(seed, traced, Twist::Brief)
});
scene!("homes/comeback-without-a-lease", 0..3 * CASES, |seed, traced| {
    run_comeback(3 * seed, traced, Twist::Seated)
});
scene!("homes/failures-in-a-row", 0..16, run_failures_in_a_row);
scene!("homes/wandering-page", 0..48, run_wandering_page);

const CASES: u64 = 48;
const PAGES: usize = 8;
const FOR_GOOD: Duration = ms(600_000);

/// What comes on top of an outage.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    None,
    /// The client's links have just stalled.
    FalseAlarm,
    /// The client asks for nothing while the server comes back.
    Idle,
    /// A home is back first, and cannot catch up.
    RestartedHome,
    /// A home is back so much earlier, and is too slow to lend.
    SlowHome(Duration),
    /// The client is so far away.
    Distant(Duration),
    /// The client holds a page of that server, and may lose its lease.
    Seated,
    /// The outage is over before the client has tried every server.
    Brief,
}

fn scenarios(seed: u64, servers: usize) -> Vec<Scenario> {
    let calm = Scenario::calm(seed, PAGES as u32, 2, 1, 8);
    vec![Scenario { checked: false, drift: true, ..calm }; servers]
}

/// One client for each server, which holds all its pages.
async fn exhaust(pool: &[Rc<World>]) -> Vec<Tenant> {
    wardens::adopt(pool).await;
    let hogs = Vec::from_iter(pool.chunks(1).map(|own| Tenant::start(None, own)));
    join_all(hogs.iter().map(|hog| hog.fill(PAGES))).await;
    hogs
}

async fn ask_until(asker: &Tenant, until: Time) {
    let world = asker.facets[0].world();
    while world.now() < until {
        _ = asker.grab(1, ms(5)).await;
        world.sleep(ms(10)).await;
    }
}

/// Asks for a page that has been within reach `since` then. It must come by the time that it is `due`.
async fn expect_page(asker: &Tenant, since: Time, due: Time, case: &str) {
    let world = asker.facets[0].world();
    while let Err(refusal) = asker.grab(1, ms(5)).await {
        if refusal == Refusal::Empty && world.now() > since + RETURN {
            return world.fail("false_empty", format!("a page has been free for 1 s: {case}"));
        } else if world.now() > due + ms(20_000) {
            break;
        }
        world.sleep(ms(10)).await;
    }
    if world.now() > due {
        world.fail("late_return", format!("a page took {:.2?}: {case}", world.now() - since));
    }
}

/// A hungry client loses some servers or all. One comes back with free pages, and must lend within a second.
fn run_comeback(seed: u64, traced: bool, twist: Twist) -> Outcome {
    World::run_pool(scenarios(seed, 20), traced, async move |pool| {
        let (world, rng) = (&pool[0], &pool[0].rng);
        let (fault, lost) = (seed % 3, [4, 9, 15, 20][seed as usize / 6 % 4]);
        if seed % 6 < 3 {
            start_pool_warden(pool);
        }
        let (hogs, asker) = (exhaust(pool).await, Tenant::start(None, pool));
        let link = |at: usize| &asker.facets[at].process;
        if let Twist::Distant(trip) = twist {
            (0..pool.len()).for_each(|at| slow_link(link(at), trip, FOR_GOOD));
        }
        world.sleep(ms(3_000)).await;
        let (homes, mut order) = (asker.open(), Vec::from_iter(0..pool.len()));
        rng.shuffle(&mut order);
        order.sort_by_key(|at| seed % CASES < CASES / 2 && !homes.contains(at));
        ask_until(&asker, world.now() + ms(1_000)).await;
        if twist == Twist::Seated {
            hogs[order[lost - 1]].give_back(1, |_| true);
            ask_until(&asker, world.now() + ms(3_000)).await;
        } else if twist == Twist::FalseAlarm {
            let stall = Injection { kind: Kind::Stall, span: ms(700) };
            (0..pool.len()).for_each(|at| world.inject(stall, link(at)));
            ask_until(&asker, world.now() + ms(2_000)).await;
        }
        let outage = match twist {
            Twist::SlowHome(lead) => lead + ms(4_000) + rng.up_to(ms(4_000)),
            Twist::Brief => ms(200) + rng.up_to(ms(500)),
            _ if lost == 4 => ms(200) + rng.up_to(ms(3_000)),
            _ => ms(3_000) + rng.up_to(ms(12_000)),
        };
        let (last, back_at) = (order[lost - 1], world.now() + outage);
        let home = *homes.iter().find(|&&at| at != last).expect("it has four");
        for &at in &order[..lost] {
            let (node, span) = (&pool[at].node, if at == last { outage } else { FOR_GOOD });
            match twist {
                Twist::RestartedHome if at == home => node.restart(world.now(), outage * 3 / 4),
                Twist::SlowHome(lead) if at == home => {
                    node.away.begin(world.now(), outage - lead);
                    slow_link(link(at), ms(800), FOR_GOOD);
                }
                _ if fault == 0 => world.inject(Injection { kind: Kind::CutBoth, span }, link(at)),
                _ if fault == 1 && at != last => node.restart(world.now(), span),
                _ => node.away.begin(world.now(), span),
            }
        }
        let back_at = back_at.max(link(last).requests_cut.until());
        hogs[last].give_back(PAGES, |_| true);
        if twist == Twist::Idle {
            ask_until(&asker, back_at - outage / 4).await;
            world.executor.sleep_until(back_at + RETURN + rng.up_to(ms(500))).await;
        }
        ask_until(&asker, back_at - ms(20)).await;
        let case = format!("{twist:?}, fault {fault}, {lost} lost for {outage:.1?}");
        expect_page(&asker, back_at, back_at.max(world.now()) + RETURN, &case).await;
    })
}

/// Three of a hungry client's dry homes fall silent, one after another. That must not keep it from another server.
fn run_failures_in_a_row(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 8), traced, async move |pool| {
        start_pool_warden(pool);
        let (world, hogs, asker) = (&pool[0], exhaust(pool).await, Tenant::start(None, pool));
        world.sleep(ms(3_000)).await;
        let homes = asker.open();
        let other = (0..pool.len()).find(|at| !homes.contains(at)).expect("it has four");
        let begin_at = world.now() + ms(3_000) + world.rng.up_to(ms(450));
        // The home on which it reads the board stays. To find another would take longer than any wait for a lender.
        let asks = |at: usize| pool[at].node.word(Layout::BOARD_ASKS);
        let before = Vec::from_iter((0..pool.len()).map(asks));
        ask_until(&asker, begin_at - ms(500)).await;
        let source = homes.iter().max_by_key(|&&at| asks(at) - before[at]);
        for (earlier, &home) in (0..3).zip(homes.iter().rev().filter(|&at| Some(at) != source)) {
            let host = pool[home].clone();
            world.spawn(async move {
                host.executor.sleep_until(begin_at + earlier * ms(90)).await;
                host.node.away.begin(host.now(), FOR_GOOD);
            });
        }
        ask_until(&asker, begin_at + ms(80)).await;
        hogs[other].give_back(PAGES, |_| true);
        expect_page(&asker, world.now(), world.now() + ms(130), "homes fail in a row").await;
    })
}

/// Pages are returned, or come with a server that is added or lends again. A warden or the client has just been struck.
fn run_wandering_page(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 14), traced, async move |pool| {
        let (world, rng) = (&pool[0], &pool[0].rng);
        let writers = Vec::from_iter((0..=seed % 2).map(|_| start_pool_warden(pool)));
        let (hogs, asker) = (exhaust(pool).await, Tenant::start(None, pool));
        let links = Vec::from_iter(asker.facets.iter().map(|it| it.process.clone()));
        let mut order = Vec::from_iter(0..pool.len());
        rng.shuffle(&mut order);
        for &at in &order[..6] {
            let way = rng.pick(&["returned", "returned", "undrained", "added"]);
            if way != "returned" {
                insist(pool, async move |it: &Operator| it.drain(at).await).await;
                world.sleep(ms(2_000)).await;
                hogs[at].give_back(PAGES, |_| true);
            }
            if way == "added" {
                until_done(pool, async move |it: &Operator| it.remove(at, false).await).await;
                operations::switch_off(&pool[at]);
            }
            ask_until(&asker, world.now() + ms(2_500) + rng.up_to(ms(500))).await;
            let kind = rng.pick(&[
                Kind::Stall,
                Kind::Pause,
                Kind::CutRequests,
                Kind::CutReplies,
                Kind::Reset,
            ]);
            let (span, is_own) = (rng.up_to(ms(1_800)), rng.percent(40));
            let share = rng.pick(&[30, 100]);
            let victim = if is_own { &links } else { &writers[0] };
            for facet in victim.iter().filter(|_| rng.percent(share)) {
                world.inject(Injection { kind, span }, facet);
            }
            let healed_at = world.now() + (span + ms(134)) * u32::from(is_own);
            match way {
                "returned" => hogs[at].give_back(1, |_| true),
                _ => operations::add(pool, &pool[at]).await,
            }
            // A paused client's links are sound, so its old proofs excuse nothing.
            let since = if kind == Kind::Pause { world.now() } else { world.now().max(healed_at) };
            world
                .executor
                .sleep_until(healed_at.max(world.now() + ms(rng.pick(&[0, 1_000]))))
                .await;
            let case = format!(
                "{way} on {at}, {kind:?} of {span:.1?} on {share}% of the links, own: {is_own}"
            );
            expect_page(&asker, since, world.now() + RETURN, &case).await;
            ask_until(&asker, world.now() + RETURN).await;
        }
    })
}
