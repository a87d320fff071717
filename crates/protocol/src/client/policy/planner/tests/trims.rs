//! Which reserved pages go back.

use super::*;
use crate::base::tuning::{OVERDUE_AFTER, UNUSED_AGE};

/// The trims once the reserved pages have lain unused for long enough.
fn trims_when_old(client: &mut Client) -> [usize; 4] {
    (0..2).for_each(|_| _ = client.after(UNUSED_AGE).review());
    client.trims()
}

#[test]
fn a_surplus_goes_back_once_it_has_lain_unused() {
    let mut client = Client::new(STOCKED);
    let size = client.window().size;
    client.reserve(2 * size);
    assert_eq!(client.review().review_at, client.now + UNUSED_AGE);
    client.after(UNUSED_AGE - ms(1)).review();
    assert_eq!(client.trims(), [0; 4]);
    client.after(ms(1)).review();
    assert_eq!(client.trims(), [0; 4]);
    client.after(UNUSED_AGE).review();
    assert_eq!(client.trims().iter().sum::<usize>(), size);
}

#[test]
fn a_small_surplus_stays_and_so_do_the_pages_of_a_waiting_grab() {
    let mut client = Client::new(STOCKED);
    let size = client.window().size;
    client.reserve(size + size / 5);
    assert_eq!(trims_when_old(&mut client), [0; 4]);
    client.reserve(2 * size);
    client.demand.waiting = 3 * size;
    assert_eq!(trims_when_old(&mut client), [0; 4]);

    let mut client = Client::new(SCARCE / 2);
    client.reserve(client.window().size + BATCH - 1);
    assert_eq!(trims_when_old(&mut client), [0; 4], "a refill rounds up to a batch");
}

#[test]
fn a_client_without_a_window_keeps_no_page_unless_that_would_need_a_merge() {
    let mut client = Client::with(Policy::PLAIN, STOCKED, 0);
    client.reserve(4);
    client.see(0, |ring| ring.has_shallow_lane = false);
    assert_eq!(trims_when_old(&mut client), [0, 1, 1, 1]);
}

#[test]
fn a_dry_ring_gets_its_unused_pages_back_unless_a_grab_is_waiting() {
    let mut client = Client::new(STOCKED);
    client.reserve(400);
    client.see(0, |ring| ring.depth = DRY);
    assert_eq!(trims_when_old(&mut client), [100, 0, 0, 0]);
    client.demand.waiting = BATCH;
    assert_eq!(trims_when_old(&mut client), [0; 4]);
}

#[test]
fn pages_go_back_at_once_if_they_are_overdue_or_their_server_drains() {
    let mut client = Client::new(STOCKED);
    client.reserve(400);
    let due_at = client.now + ms(10);
    (client.stock(0).overdue, client.stock(0).next_due_at) = (7, due_at);
    client.stock(1).is_draining = true;
    assert_eq!(client.review().review_at, due_at);
    assert_eq!(client.trims(), [7, 100, 0, 0]);
}

#[test]
fn pages_beyond_the_limit_go_back_at_once_and_make_room_for_an_awaited_server() {
    let mut client = Client::new(STOCKED);
    client.reserve(400);
    client.demand.allowance = 250;
    client.review();
    assert_eq!(client.trims(), [100, 50, 0, 0]);
    (client.stock(3).pushed, client.stock(3).wanted) = (0, 7);
    client.review();
    assert_eq!(client.trims(), [57, 0, 0, 0]);
}

/// A client that has 400 pages for a grab of a batch, while another waits at the empty rings.
fn hoarder(change: fn(&mut Client)) -> Client {
    let mut client = Client::new(0);
    client.reserve(400);
    client.demand.refused = BATCH;
    client.see_list(0, 0, 1, None);
    change(&mut client);
    client
}

fn gives_up(client: &mut Client) -> bool {
    client.review();
    let deferral = client.after(OVERDUE_AFTER).review().deferral;
    deferral.covers(BATCH, client.now)
}

#[test]
fn a_large_grab_gives_its_pages_up_to_a_waiter_and_is_deferred_for_a_random_time() {
    let mut client = hoarder(|_| {});
    assert_eq!(client.review().review_at, client.now + OVERDUE_AFTER);
    assert_eq!(client.trims(), [0; 4]);
    let (deferral, now) = (client.after(OVERDUE_AFTER).review().deferral, client.now);
    assert_eq!(client.trims(), [100; 4]);
    assert!(deferral.covers(BATCH, now) && !deferral.covers(1, now));
    assert!(!deferral.covers(BATCH, now + 3 * RENEWAL));
    client.reserve(0);
    assert_eq!(client.review().deferral, deferral);
    assert_eq!(client.work(|work| work.polls), [false; 4], "no pages are fetched for its retry");
    client.see(1, |ring| ring.depth = STOCKED);
    assert!(!client.review().deferral.covers(BATCH, now), "the pages have come back");

    let mut other = hoarder(|client| client.planner.random.seed(1));
    assert!(gives_up(&mut other) && other.planner.deferral.until != deferral.until);
}

#[test]
fn a_large_grab_goes_on_if_nobody_waits_or_pages_are_in_sight_or_in_use() {
    assert!(!gives_up(&mut hoarder(|client| client.see_list(0, 0, 0, None))));
    assert!(!gives_up(&mut hoarder(|client| client.see(1, |ring| ring.depth = 1))));
    assert!(!gives_up(&mut hoarder(|client| client.reserve(0))));
    let mut client = hoarder(|client| client.reserve(0));
    assert!(client.review().review_at > client.now + OVERDUE_AFTER, "it has nothing to give up");
    assert!(!gives_up(&mut hoarder(|client| client.reserve(BATCH))));
    let mut client = hoarder(|client| _ = client.review());
    (0..2).for_each(|server| client.stock(server).popped += 100);
    assert!(!client.after(OVERDUE_AFTER).review().deferral.covers(BATCH, client.now));
}

#[test]
fn pages_do_not_age_twice_in_quick_succession() {
    let mut client = Client::with(Policy::PLAIN, STOCKED, 0);
    client.reserve(4);
    client.after(2 * UNUSED_AGE - ms(1)).review();
    client.after(ms(1)).review();
    assert_eq!(client.trims(), [0; 4]);
}

#[test]
fn pages_age_by_the_clock_while_the_client_sleeps() {
    let mut client = Client::new(STOCKED);
    client.reserve(400);
    client.after(ms(1)).review();
    client.after(RENEWAL - ms(1)).review();
    assert_eq!(client.trims(), [0; 4]);
    client.after(ms(1)).see(0, |ring| ring.depth = DRY);
    client.review();
    assert_eq!(client.trims(), [100, 0, 0, 0], "the tick that shows a dry ring gives them back");
}
