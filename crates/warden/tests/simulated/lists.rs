//! Scenes in which the list of wardens changes. No warden's pool file is ever brought up to date.

use std::rc::Rc;

use keelring_executor::{ms, us};
use keelring_protocol::council::{self, Caller, NotChanged, Report};

use crate::network::Process;
use crate::scenes::{await_reports, others, restart};
use crate::world::Party::{Client, Server, Warden};
use crate::world::World;

/// Grows one warden to three, and gives the first an empty disk or the one from when it was alone.
async fn go_back_to_being_alone(world: &Rc<World>) {
    world.settle([0]).await;
    let old = world.disk(0).platter().bytes.clone();
    world.add([1, 2]).await;
    world.settle(0..3).await;
    world.replace_disk(0, if world.below(2) == 0 { old } else { Vec::new() });
    world.isolate(0);
}

pub async fn a_disk_from_when_its_warden_was_alone_starts_nothing(world: Rc<World>) {
    go_back_to_being_alone(&world).await;
    [1, 2].into_iter().for_each(|machine| world.kill(machine));
    world.queue.set(Some((Warden(0), ms(500))));
    world.start(0);
    for _ in 0..800 {
        world.sleep(ms(10)).await;
        assert_eq!(world.leader(), None);
    }
    world.queue.take();
    world.heal();
    world.settle(0..3).await;
}

/// It reaches nobody, and so begins eras whose numbers pass the true one's.
pub async fn the_log_of_an_earlier_list_never_wins(world: Rc<World>) {
    world.needs_marks.set(true);
    go_back_to_being_alone(&world).await;
    world.cut([Warden(0)], world.servers());
    for _ in 0..3 {
        restart(&world, [0]);
        await_reports(&world, |all| matches!(all[&0], Report::Leads(_))).await;
        world.sleep(ms(500)).await;
    }
    world.next_commit().await;
    restart(&world, [1, 2]);
    world.heal();
    world.settle(0..3).await;
}

pub async fn the_wardens_go_on_until_all_newcomers_run(world: Rc<World>) {
    for (before, after) in [(1, 3), (3, 5)] {
        let leader = world.settle(0..before).await;
        world.add(before..after).await;
        world.start(before);
        for _ in 0..80 {
            world.sleep(ms(100)).await;
            assert_eq!(world.leader().map(|it| (it.0, it.1.len())), Some((leader, before)));
        }
        world.settle(0..after).await;
    }
    let (caller, audit) = (Process::new(&world, Client), world.witness.borrow_mut().audit());
    caller.has_old_file.set(true);
    assert!(world.ask(&Caller::new(caller), audit, ms(1000)).await, "the map alone is not enough");
}

/// The command dies at any point, and the wardens restart at any point after it.
pub async fn an_interrupted_change_is_repeated(world: Rc<World>) {
    for (before, after) in [(1, 3), (3, 5)] {
        world.settle(0..before).await;
        let joining = Vec::from_iter((before..after).map(|it| world.address(it)));
        let (command, span) = (Process::new(&world, Client), us(world.below(15_000)));
        council::within(&*command, span, council::change(&*command, &[], &joining)).await;
        restart(&world, (0..before).filter(|_| world.below(2) == 0));
        world.nap(2000).await;
        world.add(before..after).await;
        (before..after).for_each(|machine| world.start(machine));
        world.nap(1500).await;
        restart(&world, (0..after).filter(|_| world.below(2) == 0));
    }
    world.settle(0..5).await;
}

pub async fn a_lone_warden_moves_with_its_disk(world: Rc<World>) {
    world.settle([0]).await;
    let old = [world.address(0)];
    assert_eq!(world.change(&old, &["0:9".into()]).await, Err(NotChanged::Alive(old[0].clone())));
    world.kill(0);
    assert!(matches!(world.change(&old, &[]).await, Err(NotChanged::Invalid(_))));
    world.machines[0].borrow_mut().port += 1;
    world.change(&old, &[world.address(0)]).await.unwrap();
    world.settle([0]).await;
}

pub async fn three_wardens_move_one_at_a_time_to_empty_disks(world: Rc<World>) {
    world.settle(0..3).await;
    for old in 0..3 {
        world.kill(old);
        world.change(&[world.address(old)], &[world.address(old + 3)]).await.unwrap();
        world.next_commit().await;
        world.settle(old + 1..old + 4).await;
    }
}

pub async fn a_dead_warden_leaves_the_list_only_by_order(world: Rc<World>) {
    let first = world.settle(0..3).await;
    world.kill(first);
    world.clients_rest.set(true);
    world.sleep(ms(90_000)).await;
    assert_eq!(world.voters(), 3);
    world.change(&[world.address(first)], &[]).await.unwrap();
    world.settle(others(first)).await;
    restart(&world, 0..3);
    world.settle(others(first)).await;
    assert!(matches!(&world.reports()[&first], Report::Waits(why) if why.contains("not among")));
    world.add([first]).await;
    world.settle(0..3).await;
}

/// Most servers may be gone too.
pub async fn one_command_removes_most_wardens_and_keeps_the_history(world: Rc<World>) {
    world.settle(0..3).await;
    world.clients_rest.set(true);
    world.sleep(ms(500)).await;
    let dead = [1, 2].map(|machine| world.address(machine));
    world.kill(1);
    assert_eq!(world.change(&dead, &[]).await, Err(NotChanged::Alive(dead[1].clone())));
    world.kill(2);
    world.cut((world.pick(2)..world.maps.len()).map(Server), [Warden(0), Client]);
    world.sleep(ms(5000)).await;
    world.change(&dead, &[]).await.unwrap();
    world.settle([0]).await;
    world.heal();
    world.add([1, 2]).await;
    restart(&world, 0..3);
    world.settle(0..3).await;
}

/// No server has heard of the removal, and the one warden that has restarts before it can act.
pub async fn a_restart_does_not_undo_a_removal(world: Rc<World>) {
    world.settle(0..3).await;
    (0..3).for_each(|machine| world.kill(machine));
    world.start(0);
    world.sleep(ms(500)).await;
    world.change(&[world.address(2)], &[]).await.unwrap();
    restart(&world, 0..2);
    world.settle(0..2).await;
}

pub async fn a_frozen_majority_that_was_removed_gives_way_when_it_wakes(world: Rc<World>) {
    let leader = world.settle(0..3).await;
    world.clients_rest.set(true);
    world.sleep(ms(500)).await;
    let (frozen, survivor) = ([leader, others(leader)[0]], others(leader)[1]);
    frozen.into_iter().for_each(|machine| world.freeze(machine, ms(30_000)));
    world.change(&frozen.map(|it| world.address(it)), &[]).await.unwrap();
    world.settle([survivor]).await;
    world.sleep(ms(30_000)).await;
    assert!(frozen.iter().all(|it| matches!(world.reports()[it], Report::Waits(_))));
    world.settle([survivor]).await;
}
