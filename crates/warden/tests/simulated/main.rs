//! The wardens' own code, `openraft` and `redb` included, in virtual time.
//!
//! `WARDEN_SEEDS=1000..2000` runs other seeds, and `--nocapture` shows what they went through.

mod disk;
#[path = "../ledger/mod.rs"]
mod ledger;
mod links;
mod lists;
mod network;
mod scenes;
mod storm;
mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use storm::storm;
use world::{Tally, World};

/// Each seed has one to four servers.
fn play(seed: u64, scene: impl AsyncFnOnce(Rc<World>) + 'static) -> Tally {
    World::play(seed, 1 + seed as usize % 4, scene)
}

fn play_all(count: u64, scene: impl AsyncFnOnce(Rc<World>) + Copy + 'static) {
    let seeds = std::env::var("WARDEN_SEEDS").map_or(0..count, |range| {
        let (first, end) = range.split_once("..").expect("write WARDEN_SEEDS as FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut counts = BTreeMap::<_, usize>::new();
    for seed in seeds.clone() {
        let tally = catch_unwind(AssertUnwindSafe(|| play(seed, scene)));
        for (what, count) in tally.unwrap_or_else(|_| panic!("seed {seed} failed")).counts {
            *counts.entry(what).or_default() += count;
        }
    }
    println!("seeds {seeds:?}: {counts:?}");
}

macro_rules! scenes {
    ($module:ident; $($scene:ident: $count:literal,)*) => {$(
        #[test]
        fn $scene() {
            play_all($count, $module::$scene);
        }
    )*};
}

scenes! {
    scenes;
    wardens_that_start_together_or_across_a_cut_found_one_history: 24,
    the_wardens_decide_with_no_server: 4,
    a_call_waits_for_a_warden_and_then_says_what_is_missing: 8,
    a_client_that_lacks_only_the_leader_is_answered_through_a_follower: 8,
    a_leader_whose_clock_stood_still_gives_no_stale_read: 8,
    wardens_that_are_far_apart_keep_their_leader: 8,
    a_cold_start_waits_for_the_only_disk_with_a_commit: 8,
    a_warden_keeps_its_old_log_until_it_has_caught_up: 8,
    wardens_lose_their_disks_in_turn_each_once_the_last_follows: 8,
    the_first_commit_after_a_cold_start_survives_its_leaders_disk: 8,
    one_of_two_wardens_has_the_log_of_the_other_that_lost_its_disk: 8,
    a_warden_waits_for_a_candidate_that_it_has_promised: 8,
    a_disk_of_an_abandoned_history_gives_way: 4,
    a_voter_that_was_away_for_long_makes_up_for_the_leader: 4,
    a_warden_whose_disk_hangs_counts_as_failed: 8,
    a_voter_whose_disk_stalls_again_and_again_is_never_up: 6,
    a_voter_whose_disk_keeps_stalling_lets_restarted_wardens_in: 8,
    a_new_vote_acknowledges_no_entry_before_its_sync: 8,
    a_run_whose_admission_was_lost_enrols_again: 8,
    a_leader_gives_way_only_to_a_voter_that_reaches_more_servers: 8,
}

scenes! {
    lists;
    a_disk_from_when_its_warden_was_alone_starts_nothing: 8,
    the_log_of_an_earlier_list_never_wins: 8,
    the_wardens_go_on_until_all_newcomers_run: 4,
    an_interrupted_change_is_repeated: 16,
    a_lone_warden_moves_with_its_disk: 4,
    three_wardens_move_one_at_a_time_to_empty_disks: 4,
    a_dead_warden_leaves_the_list_only_by_order: 8,
    one_command_removes_most_wardens_and_keeps_the_history: 8,
    a_restart_does_not_undo_a_removal: 8,
    a_frozen_majority_that_was_removed_gives_way_when_it_wakes: 8,
}

#[test]
fn a_leader_with_a_bad_link_hands_over_once() {
    play_all(8, links::a_bad_link);
}

#[test]
fn a_leader_stays_if_the_others_would_do_no_better() {
    play_all(4, links::no_better_link);
}

#[test]
fn a_slowness_that_follows_the_lead_does_not_send_it_round() {
    play_all(2, links::a_slow_office);
}

#[test]
fn a_silent_server_holds_up_neither_a_vote_nor_a_cold_start() {
    (0..8).for_each(|seed| drop(World::play(seed, 5, links::a_silent_server)));
}

#[test]
fn a_storm_on_one_or_two_wardens() {
    play_all(16, async |world: Rc<World>| storm(world.clone(), 1 + world.pick(2), false).await);
}

#[test]
fn a_storm_on_three_to_five_wardens() {
    play_all(16, async |world: Rc<World>| storm(world.clone(), 3 + world.pick(3), false).await);
}

#[test]
fn a_storm_while_wardens_come_go_and_move() {
    play_all(16, async |world: Rc<World>| storm(world.clone(), 1 + world.pick(5), true).await);
}

#[test]
fn a_seed_replays_message_for_message() {
    for seed in 0..3 {
        let scene = async |world| storm(world, 3, true).await;
        assert_eq!(play(seed, scene), play(seed, scene));
    }
}
