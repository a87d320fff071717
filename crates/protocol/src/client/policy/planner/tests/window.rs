//! The size of the window, and the demand that it is sized for.

use super::*;
use crate::base::tuning::LARGEST_MEMORY;

const POOL: usize = 4 << 26;

fn busy(depth: usize, pages_per_s: u64) -> Client {
    Client::with(Policy::default(), depth, pages_per_s)
}

#[test]
fn idle_clients_share_a_little_of_the_pool_and_at_most_half_of_the_spare_pages() {
    let fleet = |depth| CLIENTS * Client::new(depth).window().size;
    assert!((POOL / 50..POOL / 40).contains(&fleet(STOCKED)));
    assert!((1..=4 * SCARCE * BATCH / 2).contains(&fleet(SCARCE)));
    assert_eq!(fleet(DRY + CLIENTS / 4 - 1), 0, "there is no batch for everybody");
}

#[test]
fn a_ring_is_dry_with_a_batch_for_each_lane_and_a_few_for_a_large_fleet() {
    assert_eq!(Client::new(DRY).window().spare, 0);
    assert_eq!(Client::new(DRY + 1).window().spare, 4 * BATCH);
}

#[test]
fn a_shortage_lasts_until_the_rings_have_a_batch_for_every_client() {
    assert!(Client::new(DRY + CLIENTS / 4 - 1).review().is_dry);
    assert!(!Client::new(DRY + CLIENTS / 4).review().is_dry);
}

#[test]
fn the_count_of_clients_is_the_mean_and_a_lone_client_keeps_a_few_batches() {
    let mut client = Client::new(STOCKED);
    client.see(0, |ring| ring.clients = 0);
    assert_eq!(client.window().clients, CLIENTS * 3 / 4);
    (0..4).for_each(|server| client.see(server, |ring| ring.clients = 1));
    assert!(client.window().size < POOL / 1_000);
}

#[test]
fn a_draining_server_adds_nothing_to_the_budget() {
    let mut client = Client::new(STOCKED);
    let spare = client.window().spare;
    client.stock(0).is_draining = true;
    assert_eq!(client.window().spare, spare * 3 / 4);
}

#[test]
fn a_policy_without_a_reserve_has_no_window() {
    assert_eq!(Client::with(Policy::PLAIN, STOCKED, PEAK).window().size, 0);
}

#[test]
fn a_busy_client_keeps_its_reserve_time_unless_the_others_are_busy_too() {
    let (idle, mut client) = (Client::new(STOCKED).window().size, busy(STOCKED, PEAK));
    let kept_ms = |client: &Client| (client.window().size - idle) as u64 * 1_000 / PEAK;
    assert!((295..=300).contains(&kept_ms(&client)));
    // The ring's counter has our own takes too. At the peak it rises by 55,000 in nine seconds.
    client.planner.took(0, client.now, 200_000, 1);
    client.see(0, |ring| ring.taken = 200_000);
    assert!(kept_ms(&client) >= 295);
    (1..4).for_each(|server| client.see(server, |ring| ring.taken = 73_000));
    assert!((100..200).contains(&kept_ms(&client)));
}

#[test]
fn the_low_level_leaves_half_a_tick_of_grabs_but_a_batch_at_least_and_half_at_most() {
    let above_low = |client: Client| client.window().size - client.window().wake_below;
    assert_eq!(above_low(Client::new(STOCKED)), BATCH);
    assert!((2_200..2_300).contains(&above_low(busy(STOCKED, 10_000))));
    let Window { size, wake_below: low, reuse_below, .. } = busy(STOCKED, 100_000_000).window();
    assert!(low >= size / 2 && reuse_below == low / 2);
}

#[test]
fn a_large_grab_widens_the_window_for_a_while_but_not_beyond_the_budget() {
    let mut client = Client::new(STOCKED);
    let (before, large) = (client.window(), 4 * BATCH);
    client.demand.largest = large;
    client.review();
    client.after(ms(1_000)).review();
    let Window { size, low, reuse_below, .. } = client.window();
    assert!(size >= 3 * large && low >= 3 * large && reuse_below >= large);
    client.after(LARGEST_MEMORY).review();
    assert_eq!(client.window(), before);
    client.demand.largest = POOL / 8;
    client.review();
    assert!(client.window().size < POOL / 40);
}

#[test]
fn the_timer_replaces_one_of_many_large_grabs_and_only_the_third_wakes_the_client() {
    let (mut client, large) = (busy(STOCKED, 2 * PEAK), 8 * BATCH + 512);
    client.demand.largest = large;
    client.review();
    let Window { size, timer_aim, wake_below, reuse_below, .. } = client.window();
    assert!(timer_aim > size - large);
    assert_eq!([size, wake_below, reuse_below], [4 * large, 2 * large, large]);
}

#[test]
fn a_surge_of_grabs_widens_the_window_at_once_unless_it_is_one_grab_or_has_returns() {
    let growth = |largest, returned| {
        let mut client = Client::new(STOCKED);
        let before = client.window().size;
        client.demand = Demand { asked: 2_000, served: 2_000, returned, largest, ..client.demand };
        client.after(ms(10)).review();
        client.window().size - before
    };
    assert!(growth(1, 0) > 10_000);
    assert!(growth(2_000, 0) <= 2_000 && growth(1, 1_000) <= 2_000);
}

#[test]
fn own_returns_come_first_only_if_refills_would_be_both_small_and_frequent() {
    assert!(!busy(STOCKED, 100 * PEAK).window().reuses_first);
    let (idle, window) = (Client::new(SCARCE).window(), busy(SCARCE, PEAK).window());
    assert!(!idle.reuses_first && window.reuses_first);
    assert_eq!(window.reuse_below, window.low);
    assert!(window.size - idle.size < PEAK as usize / 10, "the rings hide the others' demand");
}

#[test]
fn a_limit_narrows_the_window_and_its_levels() {
    let mut client = Client::new(STOCKED);
    client.demand.allowance = 1_000;
    let Window { size, low, reuse_below, .. } = client.window();
    assert!(size == 1_000 && low == 500 && reuse_below <= low);
}

#[test]
fn pages_are_fetched_for_the_largest_refused_grab_until_they_come_or_it_is_forgotten() {
    let refused = || {
        let mut client = Client::new(DRY);
        for pages in [3 * BATCH, 1] {
            client.demand.refused = pages;
            assert!(client.review_afresh().has_unmet_demand);
            assert_eq!(client.takes(), 3);
        }
        client
    };
    let mut client = refused();
    assert!(!client.after(RENEWAL).review_afresh().has_unmet_demand);
    assert_eq!(client.takes(), 0);
    let mut client = refused();
    for pages in [3 * BATCH, 0] {
        client.reserve(pages);
        client.review_afresh();
        assert_eq!(client.takes(), 0);
    }
}

#[test]
fn a_grab_beyond_the_limit_gets_no_more_than_the_limit_and_waits_for_a_return() {
    let mut client = Client::new(STOCKED);
    (client.demand.allowance, client.demand.waiting) = (0, 1);
    let outlook = client.review();
    assert!(outlook.is_dry && outlook.has_unmet_demand && outlook.wake_after_returns == 0);
    assert_eq!(client.takes(), 0);
    (client.demand.allowance, client.demand.waiting) = (BATCH, 1);
    client.review();
    assert_eq!(client.takes(), 1);

    let mut client = Client::new(DRY);
    (client.demand.allowance, client.demand.refused) = (BATCH, BATCH + 1);
    client.review();
    assert_eq!(client.takes(), 0, "its retry would be refused too");
}

#[test]
fn a_hungry_client_at_dry_rings_takes_enough_for_its_next_visit_unless_it_keeps_no_reserve() {
    for (policy, batches) in [(Policy::default(), 9), (Policy::PLAIN, 1)] {
        let mut client = Client::with(policy, DRY, PEAK);
        client.demand.waiting = 1;
        client.review();
        assert_eq!(client.takes(), batches);
    }
}

#[test]
fn a_client_that_is_not_hungry_takes_no_more_than_its_window() {
    let mut client = busy(SCARCE, PEAK);
    client.review();
    assert_eq!(client.takes(), client.window().size.div_ceil(BATCH));
}

/// A client that was busy with grabs of 64 pages until just now, at rings of so many batches.
fn lately_busy(depth: usize) -> Client {
    let mut client = Client::with(Policy::default(), depth, PEAK);
    client.demand.largest = 64;
    client.review_afresh();
    client
}

#[test]
fn a_client_that_has_gone_idle_leaves_the_last_batches_to_those_that_ask() {
    // Each client of the fleet has returned one page, so the rings seem to have batches to spare.
    let mut client = lately_busy(CLIENTS / 4);
    assert!(client.takes() > 0);
    for _ in 0..20 {
        client.after(RENEWAL / 2).review_afresh();
        assert_eq!((client.window().size, client.takes()), (0, 0));
    }
}

#[test]
fn a_window_for_recent_demand_stays_while_workers_ask_or_the_rings_have_a_batch_for_all() {
    let changes: [fn(&mut Demand); 2] = [|demand| demand.asked += 1, |demand| demand.waiting = 1];
    for change in changes {
        let mut client = lately_busy(CLIENTS / 4);
        change(&mut client.demand);
        client.after(RENEWAL).review();
        assert!(client.after(RENEWAL / 4).window().size >= 3 * 64);
    }
    assert!(lately_busy(SCARCE).after(RENEWAL).window().size >= 3 * 64);
}

#[test]
fn an_idle_client_leaves_a_flood_after_a_shortage_until_its_workers_ask_well_after_that() {
    let flooded = |depth, others| {
        let mut client = Client::new(depth);
        client.see_list(0, depth, others, None);
        client.review();
        (0..4).for_each(|server| client.see_list(server, STOCKED, 0, None));
        client
    };
    assert!(flooded(0, 0).window().size > 0, "nobody went without");
    assert!(flooded(STOCKED, 1).window().size > 0, "there was a batch for everybody");
    let mut client = flooded(0, 1);
    for has_window in [false, false, true] {
        client.demand.asked += 1;
        client.review();
        assert_eq!(client.after(ms(1_100)).window().size > 0, has_window);
    }
}
