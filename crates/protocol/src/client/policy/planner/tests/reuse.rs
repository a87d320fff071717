//! When a client's own returns refill its reserves.

use super::*;
use crate::base::timing::REUSE_AGE_MAX;

const PLENTY: usize = 50 * BATCH;

/// The pages that a review reuses, of so many that were returned to the first server.
fn reuses(client: &mut Client, returns: usize) -> usize {
    client.returns(0, returns);
    client.review();
    client.reused[0]
}

#[test]
fn returns_only_bridge_the_time_until_a_late_ring_delivers() {
    let mut client = Client::new(STOCKED);
    let Window { low, reuse_below, .. } = client.window();
    client.reserve(reuse_below);
    assert_eq!(reuses(client.after(RENEWAL), PLENTY), 0);
    client.reserve(reuse_below - 1);
    client.returns(1, PLENTY);
    assert_eq!(reuses(&mut client, PLENTY), low - reuse_below + 1);
    assert_eq!(client.reused[1], 0);
}

#[test]
fn a_user_may_put_returns_first_or_do_without_them() {
    let mut client = Client::with(Policy::default().with_reuse(true), STOCKED, 0);
    let Window { size, low, .. } = client.window();
    client.reserve(low);
    assert_eq!(reuses(&mut client, PLENTY), 0);
    assert_eq!(reuses(client.after(RENEWAL), PLENTY), size - low);
    for reuse in [false, true] {
        let mut client = Client::with(Policy::PLAIN.with_reuse(reuse), STOCKED, 0);
        client.demand.waiting = 1;
        assert_eq!(reuses(&mut client, 1), usize::from(reuse));
    }
}

#[test]
fn a_waiting_grab_gets_the_returns_and_no_short_batch_is_left_unless_the_rings_are_dry() {
    let mut client = Client::full();
    let wanted = 20 * BATCH;
    client.demand.waiting = wanted;
    assert_eq!(reuses(&mut client, wanted + 7), wanted + 7);
    assert_eq!(reuses(&mut Client::hungry(DRY), 8), 1);
    assert_eq!(reuses(&mut Client::full(), 7), 0);
}

#[test]
fn no_page_is_reused_that_a_waiter_or_a_flush_needs_or_that_no_worker_may_have() {
    let changes: [fn(&mut Client); 4] = [
        |client| client.see_list(0, DRY, 1, None),
        |client| client.stock(0).is_flushing = true,
        |client| client.stock(0).is_answering = false,
        |client| client.stock(0).is_draining = true,
    ];
    for change in changes {
        let mut client = Client::hungry(DRY);
        change(&mut client);
        assert_eq!(reuses(&mut client, 1), 0);
    }
    let mut client = Client::hungry(STOCKED);
    client.see_list(0, STOCKED, 1, None);
    assert_eq!(reuses(&mut client, 1), 1, "the ring has enough for the waiter");

    let mut client = Client::hungry(STOCKED);
    (client.demand.allowance, client.stock(1).refill_time) = (5, ms(500));
    client.returns(1, 7);
    reuses(&mut client, 7);
    assert_eq!(client.reused, [5, 0, 0, 0]);
}

#[test]
fn a_slow_servers_returns_fill_its_part_of_the_window() {
    let mut client = Client::new(STOCKED);
    let size = client.window().size;
    (client.stock(1).pushed, client.stock(0).pushed) = (size as u64, 100);
    client.stock(0).refill_time = ms(500);
    assert_eq!(reuses(&mut client, PLENTY), size / 4 - 100);

    let mut client = Client::new(STOCKED);
    client.stock(0).refill_time = ms(500);
    client.returns(1, PLENTY);
    let low = client.window().low;
    assert_eq!(reuses(&mut client, PLENTY), low, "the window is empty");
    assert_eq!(client.reused[1], low, "a slow reserve is no part of the window");
}

#[test]
fn a_grab_for_one_server_gets_that_servers_returns() {
    let mut client = Client::new(STOCKED);
    (client.stock(1).pushed, client.stock(0).wanted) = (client.window().size as u64, 7);
    assert_eq!(client.review().wake_after_returns, 0);
    client.fail(0);
    assert_eq!(reuses(&mut client, PLENTY), 7);
    assert!(client.source(0).searches_at() <= client.now, "its next grab need not back off");
}

#[test]
fn returns_wake_the_client_as_soon_as_they_would_help() {
    let mut client = Client::new(STOCKED);
    assert_eq!(client.review().wake_after_returns, client.window().reuse_below);
    client.demand.waiting = 1;
    assert_eq!(client.review().wake_after_returns, 0);
    (0..4).for_each(|server| client.stock(server).is_flushing = true);
    assert!(client.review().wake_after_returns > client.window().size);

    let mut client = Client::hungry(STOCKED);
    (client.demand.allowance, client.stock(1).pushed, client.stock(0).wanted) = (7, 7, 1);
    assert!(client.review().wake_after_returns > 0, "the reserves are at the limit");
}

#[test]
fn a_review_comes_when_the_reused_pages_are_due() {
    let mut client = Client::new(STOCKED);
    client.returns(0, 1);
    let due_at = client.now + REUSE_AGE_MAX;
    assert_eq!(client.after(REUSE_AGE_MAX - ms(1)).review().review_at, due_at);
}
