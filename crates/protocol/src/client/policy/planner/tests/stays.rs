//! How long pages stay while other clients wait.

use super::*;

/// A client that has just got the 100 pages of a refused grab, from a ring with so many other waiters.
fn fetched_for_a_retry(waiters: usize) -> Client {
    let mut client = Client::new(0);
    client.see_list(0, 0, waiters, None);
    client.demand.refused = 100;
    client.review();
    client.stock(0).pushed = 100;
    client.review_afresh();
    client
}

#[test]
fn pages_that_others_wait_for_soon_go_on_and_are_not_fetched_again() {
    let mut client = fetched_for_a_retry(1);
    let stay = client.review().review_at - client.now;
    assert!((ms(50)..ms(120)).contains(&stay), "{stay:?}");
    client.after(stay - ms(1)).review();
    assert_eq!(client.trims(), [0; 4]);
    client.after(ms(1)).review();
    assert_eq!(client.trims(), [99, 0, 0, 0], "the caller may yet come for one page");
    client.stock(0).popped = 99;
    client.review_afresh();
    assert_eq!(client.work(|work| work.polls), [false; 4]);
}

#[test]
fn pages_stay_if_nobody_else_waits_or_a_grab_waits_here_or_the_ring_is_distant() {
    for (waiters, waiting, refill_ms) in [(0, 0, 0), (1, 100, 0), (1, 0, 800)] {
        let mut client = fetched_for_a_retry(waiters);
        (client.demand.waiting, client.stock(0).refill_time) = (waiting, ms(refill_ms));
        client.after(ms(150)).review();
        assert_eq!(client.trims(), [0; 4]);
    }
}

#[test]
fn the_next_pages_get_a_whole_stay() {
    let mut client = fetched_for_a_retry(1);
    let stay = client.review().review_at - client.now;
    (client.stock(0).popped, client.stock(0).pushed) = (100, 200);
    assert_eq!(client.after(stay / 2).review().review_at, client.now + stay);
}

#[test]
fn pages_stay_on_only_if_workers_are_using_them_up() {
    for (used, trimmed) in [(5, 94), (30, 0)] {
        let mut client = fetched_for_a_retry(1);
        (client.stock(0).popped, client.demand.refused) = (used, 1);
        client.after(ms(120)).review();
        assert_eq!(client.trims()[0], trimmed);
    }
}
