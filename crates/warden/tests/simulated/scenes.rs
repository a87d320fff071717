//! Scenes that aim at one rule each.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::future::{Either, select};
use keelring_executor::ms;
use keelring_protocol::council::{Report, Request, Unanswered, decode, encode};
use keelring_warden::{Host, hosted};

use crate::world::Party::{Client, Warden};
use crate::world::World;

pub fn others(of: usize) -> [usize; 2] {
    [(of + 1) % 3, (of + 2) % 3]
}

pub fn restart(world: &Rc<World>, machines: impl IntoIterator<Item = usize>) {
    for machine in machines {
        world.kill(machine);
        world.start(machine);
    }
}

pub async fn wardens_that_start_together_or_across_a_cut_found_one_history(world: Rc<World>) {
    let wardens = 0..2 + world.pick(4);
    world.init(wardens.clone());
    match world.below(3) {
        0 => world.partition(),
        1 => wardens.clone().for_each(|machine| world.isolate(machine)),
        _ => world.is_rough.set(true),
    }
    for machine in wardens.clone() {
        world.start(machine);
        world.nap(10).await;
    }
    world.sleep(ms(3000)).await;
    // Clients that have found a leader stay with it, so new ones must look too.
    for _ in 0..4 {
        let question = world.witness.borrow_mut().question(true);
        world.ask(&world.caller(), question, ms(300)).await;
    }
    world.is_rough.set(false);
    world.heal();
    world.settle(wardens).await;
}

pub async fn the_wardens_decide_with_no_server(world: Rc<World>) {
    world.cut((0..3).map(Warden), world.servers());
    world.settle(0..3).await;
    restart(&world, 0..3);
    world.settle(0..3).await;
}

/// One caller has known the leader, and the other is new. Both then lose the follower that they use.
pub async fn a_client_that_lacks_only_the_leader_is_answered_through_a_follower(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    let is_answered = async |caller, patience| {
        let question = world.witness.borrow_mut().question(true);
        world.ask(caller, question, ms(patience)).await
    };
    let callers = [world.caller(), world.caller()];
    assert!(is_answered(&callers[0], 1000).await);
    for follower in others(leader) {
        world.heal();
        world.cut([Client], [leader, follower].map(Warden));
        for caller in &callers {
            assert!(is_answered(caller, 6000).await && is_answered(caller, 100).await);
        }
    }
    world.heal();
    world.settle(0..3).await;
}

pub async fn a_call_waits_for_a_warden_and_then_says_what_is_missing(world: Rc<World>) {
    let call = async |patience| {
        let (question, start) = (world.witness.borrow_mut().audit(), world.executor.now());
        let outcome = world.caller().call(&encode(&question), ms(patience)).await.map(drop);
        assert!(outcome.is_ok() || world.executor.now() == start + ms(patience));
        outcome
    };
    world.init([0]);
    assert_eq!(call(3000).await, Err(Unanswered::NoWarden));
    let late_start = async {
        world.sleep(ms(2000)).await;
        world.start(0);
    };
    assert_eq!(futures_util::future::join(call(3000), late_start).await.0, Ok(()));
    world.add([1, 2]).await;
    let leader = world.settle(0..3).await;
    world.freeze(leader, ms(60_000));
    assert_eq!(call(5000).await, Ok(()));
    let [second, third] = others(leader);
    world.kill(second);
    assert_eq!(call(3000).await, Err(Unanswered::Busy));
    world.kill(third);
    assert_eq!(call(3000).await, Err(Unanswered::NoWarden));
}

pub async fn a_leader_whose_clock_stood_still_gives_no_stale_read(world: Rc<World>) {
    let (leader, caller) = (world.settle(0..3).await, world.caller());
    let read = || world.witness.borrow_mut().question(false);
    assert!(world.ask(&caller, read(), ms(1000)).await);
    world.isolate(leader);
    world.freeze(leader, ms(6000));
    world.sleep(ms(5999)).await;
    world.machines[leader].borrow().running.as_ref().unwrap().0.lag.set(ms(5999));
    assert!(world.ask(&caller, read(), ms(5000)).await);
}

pub async fn wardens_that_are_far_apart_keep_their_leader(world: Rc<World>) {
    world.distance.set(ms(125));
    let leader = world.settle(0..3).await;
    world.clients_rest.set(true);
    for _ in 0..100 {
        world.sleep(ms(100)).await;
        assert_eq!(world.leader().map(|it| it.0), Some(leader));
    }
    restart(&world, [leader]);
    world.settle(0..3).await;
    restart(&world, 0..3);
    world.settle(0..3).await;
}

/// Leaves the last commits with the leader and one follower, and gives those two.
async fn leave_one_behind(world: &Rc<World>) -> (usize, usize) {
    let leader = world.settle(0..3).await;
    let [follower, laggard] = others(leader);
    world.kill(laggard);
    world.next_commit().await;
    world.next_commit().await;
    (leader, follower)
}

pub async fn a_cold_start_waits_for_the_only_disk_with_a_commit(world: Rc<World>) {
    let (leader, follower) = leave_one_behind(&world).await;
    world.replace_disk(leader, Vec::new());
    world.kill(follower);
    restart(&world, others(follower));
    world.sleep(ms(8000)).await;
    world.settle(0..3).await;
}

pub async fn a_warden_keeps_its_old_log_until_it_has_caught_up(world: Rc<World>) {
    for syncs in 0..4 {
        let (leader, follower) = leave_one_behind(&world).await;
        restart(&world, [follower]);
        // It has opened its disk once it has something to complain of.
        while world.reports()[&follower] == Report::Waits("it is starting".into()) {
            world.nap(1).await;
        }
        let until = world.executor.now() + ms(1000);
        let due = world.disk(follower).platter().syncs + syncs;
        while world.disk(follower).platter().syncs < due && world.executor.now() < until {
            world.nap(1).await;
        }
        world.replace_disk(leader, Vec::new());
        restart(&world, 0..3);
    }
    world.settle(0..3).await;
}

/// Waits for the very moment at which the reports pass a check.
pub async fn await_reports(world: &World, pass: impl Fn(&BTreeMap<usize, Report>) -> bool) {
    let until = world.executor.now() + ms(30_000);
    while !pass(&world.reports()) {
        assert!(world.executor.now() < until, "wedged: {:#?}", world.reports());
        world.sleep(ms(1)).await;
    }
}

pub async fn wardens_lose_their_disks_in_turn_each_once_the_last_follows(world: Rc<World>) {
    world.settle(0..3).await;
    let first = world.pick(3);
    for machine in (first..first + 4).map(|it| it % 3) {
        world.replace_disk(machine, Vec::new());
        world.sleep(ms(100)).await;
        world.next_commit().await;
        world.start(machine);
        await_reports(&world, |all| !matches!(all[&machine], Report::Waits(_))).await;
    }
    world.settle(0..3).await;
}

pub async fn the_first_commit_after_a_cold_start_survives_its_leaders_disk(world: Rc<World>) {
    world.settle(0..3).await;
    restart(&world, 0..3);
    world.sleep(ms(10)).await;
    world.next_commit().await;
    world.replace_disk(world.leader().unwrap().0, Vec::new());
    restart(&world, 0..3);
    world.settle(0..3).await;
}

/// A list has two wardens after a removal. The second may be back a little later, as after a power cut.
pub async fn one_of_two_wardens_has_the_log_of_the_other_that_lost_its_disk(world: Rc<World>) {
    for is_late in [false, true] {
        let leader = world.settle(0..2).await;
        if is_late {
            world.kill(1 - leader);
        }
        world.replace_disk(leader, Vec::new());
        world.start(leader);
        world.nap(8000).await;
    }
    world.settle(0..2).await;
}

/// The follower has an entry that the leader's full disk refused, so it is the candidate. It is cut off in the middle.
pub async fn a_warden_waits_for_a_candidate_that_it_has_promised(world: Rc<World>) {
    for _ in 0..4 {
        let leader = world.settle(0..2).await;
        world.disk(leader).platter().fuse = Some(0);
        world.sleep(ms(1500)).await;
        world.maps.iter().for_each(|map| drop(map.take()));
        restart(&world, 0..2);
        world.some_messages(20).await;
        world.isolate(leader);
        world.cut([Warden(1 - leader)], world.servers());
        world.sleep(ms(5000)).await;
        world.kill(1 - leader);
        world.sleep(ms(1000)).await;
        world.heal();
    }
    world.settle(0..2).await;
}

/// All disks were emptied once, and one of them then gets a backup from before that.
pub async fn a_disk_of_an_abandoned_history_gives_way(world: Rc<World>) {
    for _ in 0..3 {
        world.settle(0..3).await;
        restart(&world, 0..3);
    }
    world.clients_rest.set(true);
    world.sleep(ms(3000)).await;
    let old = world.disk(0).platter().bytes.clone();
    (0..3).for_each(|machine| world.replace_disk(machine, Vec::new()));
    world.witness.take();
    world.settle(0..3).await;
    world.replace_disk(0, old);
    restart(&world, 0..3);
    world.settle(0..3).await;
}

pub async fn a_voter_that_was_away_for_long_makes_up_for_the_leader(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    world.freeze(others(leader)[0], ms(70_000));
    world.sleep(ms(69_900)).await;
    world.kill(leader);
    world.sleep(ms(100)).await;
    world.next_commit().await;
    world.settle(0..3).await;
}

fn is_up(world: &World, machine: usize) -> bool {
    world.leader().unwrap().1.iter().any(|it| it.is_up && it.address == world.address(machine))
}

pub async fn a_warden_whose_disk_hangs_counts_as_failed(world: Rc<World>) {
    world.settle(0..3).await;
    let hung = world.pick(3);
    world.clients_rest.set(world.below(2) == 0);
    world.sleep(ms(500)).await;
    world.hang_disk(hung, ms(100_000));
    world.sleep(ms(30_000)).await;
    assert!(matches!(world.reports()[&hung], Report::Waits(_)) && !is_up(&world, hung));
    world.clients_rest.set(false);
    world.next_commit().await;
    world.sleep(ms(70_000)).await;
    world.settle(0..3).await;
}

/// The leader stands still, so the followers vote while their disks are busy with its last entry.
/// It gets their replies, but not their requests.
pub async fn a_new_vote_acknowledges_no_entry_before_its_sync(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    world.clients_rest.set(true);
    world.sleep(ms(500)).await;
    others(leader).into_iter().for_each(|machine| world.hang_disk(machine, ms(4500)));
    let question = world.witness.borrow_mut().question(true);
    let request = encode(&Request::Call(&encode(&question)));
    let (process, replica) = world.machines[leader].borrow().running.clone().unwrap();
    let (answer, began) = (Rc::new(Cell::new(None)), world.executor.now());
    let noted = answer.clone();
    process.spawn(Box::pin(hosted(process.clone(), async move {
        noted.set(decode::<Option<Vec<u8>>>(&replica.serve(&request).await).unwrap());
    })));
    world.sleep(ms(30)).await;
    world.machines[leader].borrow_mut().port += 1;
    world.freeze(leader, ms(3000));
    world.sleep(ms(2999)).await;
    process.lag.set(ms(2999));
    world.executor.sleep_until(began + ms(4400)).await;
    assert!(answer.take().is_none(), "a commit is on one disk");
    world.machines[leader].borrow_mut().port -= 1;
    world.settle(0..3).await;
}

pub async fn a_voter_whose_disk_stalls_again_and_again_is_never_up(world: Rc<World>) {
    world.settle(0..3).await;
    let (slow, gap) = (world.pick(3), 100 * world.below(2));
    for _ in 0..4 {
        world.hang_disk(slow, ms(12_000));
        world.sleep(ms(12_000 + gap)).await;
    }
    world.hang_disk(slow, ms(12_000));
    world.sleep(ms(2000)).await;
    assert!(!is_up(&world, slow));
    world.settle(0..3).await;
}

pub async fn a_voter_whose_disk_keeps_stalling_lets_restarted_wardens_in(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    let (slow, restarted) = (others(leader)[0], others(leader)[1]);
    let stalling = Box::pin(async {
        for _ in 0..16 {
            world.hang_disk(slow, ms(6_000));
            world.sleep(ms(6_500)).await;
        }
    });
    let restarting = Box::pin(async {
        world.sleep(ms(14_000)).await;
        restart(&world, [restarted, leader].into_iter().take(1 + world.pick(2)));
        while [restarted, leader].iter().any(|it| matches!(world.reports()[it], Report::Waits(_))) {
            world.sleep(ms(50)).await;
        }
    });
    assert!(matches!(select(restarting, stalling).await, Either::Left(_)), "a warden stays out");
    world.settle(0..3).await;
}

/// Only the newcomer gets the entry that admits it, and the next leader lacks that.
pub async fn a_run_whose_admission_was_lost_enrols_again(world: Rc<World>) {
    let leader = world.settle(0..5).await;
    (2..5).for_each(|step| world.cut_one_way(Warden(leader), Warden((leader + step) % 5)));
    restart(&world, [(leader + 1) % 5]);
    world.sleep(ms(5000)).await;
    world.heal();
    world.settle(0..5).await;
}

pub async fn a_leader_gives_way_only_to_a_voter_that_reaches_more_servers(world: Rc<World>) {
    let first = world.settle(0..3).await;
    let keeps_the_lead = async |leader| {
        for _ in 0..100 {
            world.sleep(ms(100)).await;
            assert_eq!(world.leader().map(|it| it.0), Some(leader));
        }
    };
    world.cut((0..3).map(Warden), world.servers().next());
    keeps_the_lead(first).await;
    if world.servers().count() == 1 || world.below(2) == 0 {
        world.heal();
    }
    let (blind, heir) = (others(first)[world.pick(2)], |blind| 3 - first - blind);
    world.cut([Warden(first), Warden(blind)], world.servers().last());
    world.sleep(ms(10_000)).await;
    keeps_the_lead(heir(blind)).await;
    world.heal();
    world.settle(0..3).await;
}
