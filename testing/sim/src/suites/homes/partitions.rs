//! A large pool of which a client reaches only a part.

use std::rc::Rc;

use futures_util::future::join_all;

use crate::Outcome;
use crate::actors::fleet::start_pool_warden;
use crate::actors::tenant::Tenant;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::RETURN;
use crate::checker::client_view::Refusal;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!("homes/partition", 0..48, run);
scene!("homes/island", 0..16, |seed, traced| {
    island(seed, traced, [(4, false), (3, false), (3, true), (4, true)][seed as usize % 4])
});
scene!("homes/island-of-half", 0..8, |seed, traced| island(seed, traced, (2, seed % 2 == 1)));
scene!("homes/island-in-disguise", 0..12, island_in_disguise);

const PAGES: usize = 64;

fn run(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { checked: false, ..Scenario::calm(seed, PAGES as u32, 2, 1, 8) };
    let servers = [32, 128][seed as usize / 12 % 2];
    World::run_pool(vec![scenario; servers], traced, async move |pool: &[Rc<World>]| {
        let (world, rng) = (&pool[0], &pool[0].rng);
        let (fault, wardens) = (seed % 4, seed / 4 % 3);
        let all = Vec::from_iter((0..wardens).map(|_| start_pool_warden(pool)));
        world.sleep(ms(1_000)).await;
        let hogs = Vec::from_iter(pool.chunks(1).map(|own| Tenant::start(None, own)));
        join_all(hogs.iter().map(|hog| hog.fill(PAGES))).await;
        let asker = Tenant::start(None, pool);
        world.sleep(ms(3_000)).await;
        let mut order = Vec::from_iter(0..servers);
        rng.shuffle(&mut order);
        let (lost, kept) = order.split_at(servers * rng.pick(&[1, 2, 4, 6]) / 8);
        let cut = Injection { kind: Kind::CutBoth, span: ms(60_000) };
        for &at in lost {
            hogs[at].give_back(PAGES, |_| true);
            match fault {
                0 => world.inject(cut, &asker.facets[at].process),
                1 => pool[at].node.away.begin(world.now(), cut.span),
                2 => pool[at].node.restart(world.now(), cut.span),
                _ => {}
            }
        }
        if fault == 3 {
            // One warden shares the client's side of the cut, and any other does not.
            for &at in lost {
                world.inject(cut, &asker.facets[at].process);
                all.iter().take(1).for_each(|warden| world.inject(cut, &warden[at]));
            }
        }
        hogs[kept[0]].give_back(1, |_| true);
        world.sleep(ms(2_000)).await;
        let began = world.now();
        loop {
            match asker.grab(1, ms(5)).await {
                Ok(_) => break,
                Err(Refusal::Empty) => return world.fail("false_empty", "a page is free".into()),
                Err(_) if world.now() > began + ms(20_000) => break,
                Err(_) => world.sleep(ms(10)).await,
            }
        }
        let (took, lost) = (world.now() - began, lost.len());
        if took > RETURN {
            let what =
                format!("fault {fault}, {wardens} wardens, {lost} of {servers} lost: {took:.2?}");
            world.fail("late_return", what);
        }
    })
}

/// A server is cut off together with the only warden. The clients outside keep their pages, and one that is killed inside does not.
fn island(seed: u64, traced: bool, (servers, has_insiders): (usize, bool)) -> Outcome {
    let scenario =
        Scenario { checked: false, voters: 1, ..Scenario::calm(seed, PAGES as u32, 2, 1, 8) };
    World::run_pool(vec![scenario; servers], traced, async move |pool: &[Rc<World>]| {
        let (world, warden) = (&pool[0], pool[0].council.wardens.borrow()[0].facets.clone());
        let outsider = Tenant::start(None, pool);
        let insiders =
            Vec::from_iter((0..2 * usize::from(has_insiders)).map(|_| Tenant::start(None, pool)));
        world.sleep(ms(2_000)).await;
        let holder = Tenant::start(None, &pool[..1]);
        holder.fill(PAGES / 2).await;

        let cut = Injection { kind: Kind::CutBoth, span: ms(30_000) };
        warden[1..].iter().for_each(|facet| world.inject(cut, facet));
        let inside = insiders.iter().flat_map(|it| &it.facets[1..]);
        inside
            .chain([&outsider.facets[0], &holder.facets[0]])
            .for_each(|it| world.inject(cut, &it.process));
        world.sleep(ms(10_000)).await;
        if let [doomed, heir] = &insiders[..] {
            doomed.fill(PAGES / 3).await;
            doomed.facets[0].process.pleas.sends_fin.set(true);
            world.inject(Injection { kind: Kind::Crash, ..cut }, &doomed.facets[0].process);
            world.sleep(ms(9_000)).await;
            heir.fill(PAGES / 3).await;
        }
        world.sleep(cut.span).await;
        if holder.facets[0].lease() != holder.held.borrow()[0].lease() {
            world.fail("evicted", "a server's outage has cost a lease".into());
        }
    })
}

/// The same, where the cut refuses connections, follows an earlier outage, or has new watchers start inside.
fn island_in_disguise(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { checked: false, ..Scenario::calm(seed, PAGES as u32, 2, 1, 8) };
    World::run_pool(vec![scenario; 4], traced, async move |pool: &[Rc<World>]| {
        let (world, warden) = (&pool[0], start_pool_warden(pool));
        let holder = Tenant::start(None, &pool[..1]);
        world.sleep(ms(2_000)).await;
        holder.fill(PAGES / 2).await;

        let cut = Injection { kind: Kind::CutBoth, span: ms(40_000) };
        if seed % 3 == 1 {
            pool[2..].iter().for_each(|other| other.node.away.begin(world.now(), cut.span));
            world.sleep(ms(5_000)).await;
        }
        match seed % 3 {
            // To those inside, such a cut is the same as dead nodes.
            0 => pool[1..].iter().for_each(|other| other.node.restart(world.now(), cut.span)),
            _ => warden[1..].iter().for_each(|facet| world.inject(cut, facet)),
        }
        world.inject(cut, &holder.facets[0].process);
        for _ in (0..12).filter(|_| seed % 3 == 2) {
            let newcomer = start_pool_warden(pool);
            newcomer[1..].iter().for_each(|facet| world.inject(cut, facet));
            world.sleep(ms(2_000)).await;
        }
        world.sleep(cut.span + ms(5_000)).await;
        if holder.facets[0].lease() != holder.held.borrow()[0].lease() {
            world.fail("evicted", "a server's outage has cost a lease".into());
        }
    })
}
