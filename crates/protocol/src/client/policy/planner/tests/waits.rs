//! Turns on the wait list.

use super::*;
use crate::base::tuning::BACKOFF_MAX;
use crate::base::tuning::VISIT_GAP;

/// A hungry client that is on the first ring's list, while the other rings are empty.
fn listed(depth: usize, others: usize, ahead: usize) -> Client {
    let mut client = Client::hungry(0);
    client.see_list(0, depth, others, Some(ahead));
    client
}

fn polls(client: &mut Client) -> [bool; 4] {
    client.review_afresh();
    client.work(|work| work.polls)
}

#[test]
fn a_hungry_client_polls_each_lender_once_in_a_back_off_and_brings_its_returns() {
    let mut client = listed(0, 200, 100);
    client.returns(0, 1);
    (client.stock(2).is_answering, client.stock(3).is_draining) = (false, true);
    assert_eq!(polls(&mut client), [true, true, false, false]);
    assert!(client.source(0).work.gives);
    assert!(!client.review().is_listening, "the end of a poll brings a review");
    client.planner.polled(0, client.now);
    assert!(!client.source(0).work.polls);
    assert!(!polls(client.after(ms(99)))[0], "a hundred clients come first");
    client.see(0, |ring| ring.waiting.departures += 1);
    assert!(!polls(&mut client)[0], "another ring has served that waiter");
    client.see(0, |ring| (ring.waiting.departures, ring.taken) = (2, 1));
    assert!(polls(&mut client)[0], "the list has moved");
    assert!(listed(0, 200, 100).fail(0) > listed(0, 200, 0).fail(0));
}

#[test]
fn a_moving_list_does_not_end_the_back_off_of_a_client_that_is_not_on_it() {
    let mut client = Client::hungry(0);
    client.planner.polled(0, client.now);
    client.see(0, |ring| (ring.waiting.departures, ring.taken) = (1, 1));
    assert!(!polls(&mut client)[0]);
}

#[test]
fn nobody_joins_a_list_while_its_pages_are_on_their_way_or_its_limit_is_reached() {
    let mut client = Client::hungry(0);
    client.see(0, |ring| ring.depth = DRY);
    assert_eq!(polls(&mut client), [false; 4]);
    client.see(0, |ring| ring.depth = 0);
    client.demand.waiting = 4 * BATCH;
    client.review();
    assert!(!client.source(0).work.polls, "the driver is still taking there");
    (client.demand.allowance, client.stock(0).wanted) = (0, 1);
    assert_eq!(polls(&mut client), [false; 4]);
}

#[test]
fn a_grab_for_one_server_joins_its_list_whatever_the_other_reserves_have() {
    let mut client = Client::hungry(0);
    (client.stock(0).wanted, client.stock(1).pushed) = (1, 100);
    assert_eq!(polls(&mut client), [true, false, false, false]);
}

#[test]
fn a_client_whose_servers_are_all_suspect_counts_on_its_reserves() {
    let mut client = listed(0, 0, 0);
    client.reserve(4);
    (0..4).for_each(|server| client.stock(server).is_answering = false);
    client.review();
    assert!(client.source(0).work.leaves);
}

#[test]
fn a_newcomer_leaves_a_batch_for_each_waiter() {
    for (depth, quota) in [(3, 0), (4, 1)] {
        let mut client = Client::hungry(0);
        client.see_list(0, depth, 3, None);
        assert_eq!(polls(&mut client)[0], quota == 0);
        assert_eq!(client.quotas()[0], quota);
        assert_eq!(client.planner.took(0, client.now, 1, BATCH), BATCH);
    }
}

#[test]
fn a_waiter_takes_in_its_turn_or_what_its_own_sweep_has_found() {
    for (depth, has_found, quota) in [(2, false, 0), (3, false, 1), (1, true, 1)] {
        let mut client = listed(depth, 10, 2);
        client.see(0, |ring| ring.has_found = has_found);
        _ = (quota > 0).then(|| client.planner.polled(0, client.now));
        client.review();
        assert_eq!(client.quotas()[0], quota);
    }
}

#[test]
fn a_waiter_keeps_one_ration_and_then_goes_to_the_back_of_every_list() {
    let mut client = listed(1, 10, 0);
    client.demand.waiting = 4 * BATCH;
    client.see_list(1, 1, 10, Some(0));
    for _ in 0..2 {
        client.review();
        assert_eq!(client.quotas(), [1, 0, 0, 0]);
    }
    let kept = client.planner.took(0, client.now, 1, BATCH);
    assert!((1..=BATCH / 8).contains(&kept));
    assert_eq!(client.work(|work| work.leaves), [true, true, false, false]);
    client.review();
    assert_eq!((client.takes(), client.work(|work| work.polls)), (0, [true; 4]));
}

#[test]
fn the_rationing_ends_when_the_ring_has_batches_for_everybody() {
    let takers: [fn(&mut Client); 3] = [
        |client| client.reserve(0),
        |client| client.stock(0).wanted = 1,
        |client| client.stock(0).refill_time = ms(500),
    ];
    for taker in takers {
        let mut client = Client::awake(STOCKED);
        client.stock(1).pushed = client.window().size as u64;
        client.see(0, |ring| ring.depth *= 2);
        client.source(0).work.is_rationed = true;
        taker(&mut client);
        client.review();
        assert_eq!(client.planner.took(0, client.now, 1, BATCH), BATCH);
    }
}

#[test]
fn a_client_leaves_a_list_once_when_it_is_fed_or_the_server_drains() {
    let changes: [fn(&mut Client); 2] = [|at| at.reserve(4), |at| at.stock(0).is_draining = true];
    for change in changes {
        let mut client = listed(0, 0, 0);
        client.review();
        change(&mut client);
        client.review();
        assert!(!client.source(0).work.polls);
        assert_eq!(client.work(|work| work.leaves), [true, false, false, false]);
        client.see_list(0, 0, 0, None);
        assert!(!client.source(0).work.leaves);
    }
}

#[test]
fn waiters_that_let_their_turn_pass_are_skipped_by_the_next_in_line_first() {
    let skips_at = |mut client: Client| client.source(0).skips_at();
    let (mut client, now) = (listed(1, 700, 1), Client::new(0).now);
    let at = client.source(0).skips_at();
    assert!(at > now + BACKOFF_MAX, "a waiter that is running looks once in a back-off");
    assert!(at < skips_at(listed(1, 700, 50)) && skips_at(listed(1, 700, 639)) < now + ms(250));
    client.after(ms(10)).see(0, |_| {});
    assert_eq!(client.source(0).skips_at(), at);
    client.see(0, |ring| ring.waiting.departures += 1);
    assert_eq!(client.source(0).skips_at(), at, "somebody has only given up");
    client.see(0, |ring| ring.taken += 1);
    assert_eq!(client.source(0).skips_at(), at, "a ticket may have found nothing");
    client.see(0, |ring| ring.waiting.departures += 1);
    assert_eq!(client.source(0).skips_at(), at + ms(10), "somebody has been served");
    client.after(ms(10)).see(0, |ring| ring.waiting.departures += 1 << 32);
    assert_eq!(client.source(0).skips_at(), at + ms(20), "somebody else has skipped");

    assert_eq!(skips_at(listed(0, 700, 1)), Instant::NEVER, "nobody's turn has come");
    assert_eq!(skips_at(listed(2, 700, 1)), Instant::NEVER, "our turn has come");
    client.see_list(0, 1, 700, None);
    assert_eq!(skips_at(client) + VISIT_GAP, at + ms(20), "the time runs before we join");

    let mut client = listed(1, 700, 639);
    client.planner.polled(0, now + ms(230));
    assert_eq!(client.source(0).backoff.until(), client.source(0).skips_at());
}

#[test]
fn a_distant_waiter_is_not_skipped_while_it_must_be_taken_to_be_running() {
    let mut client = listed(1, 700, 1);
    let until = client.now + 2 * BACKOFF_MAX + RENEWAL;
    assert!(client.source(0).skips_at() < until);
    client.see(0, |ring| ring.waiting.distant_until = until);
    assert!(client.source(0).skips_at() >= until);
}

#[test]
fn a_crowd_draws_lots_for_a_sweep_but_the_front_of_the_list_need_not() {
    let sweeps = |mut client: Client, taken: u64, clients: usize| {
        client.after(RENEWAL).see(0, |ring| (ring.taken, ring.clients) = (taken, clients));
        let source = *client.source(0);
        (0..CLIENTS).filter(|_| client.planner.may_sweep(&source)).count()
    };
    assert!((20..100).contains(&sweeps(listed(0, 2, 1), 1_000_000, CLIENTS)));
    assert!((20..100).contains(&sweeps(listed(0, 600, 1), 0, CLIENTS)));
    assert!((1..20).contains(&sweeps(listed(1, 600, 1), 0, CLIENTS)), "the ring is not empty");
    assert_eq!(sweeps(listed(0, 600, 600), 0, CLIENTS), CLIENTS, "the others may have stopped");
    assert_eq!(sweeps(listed(0, 600, 0), 1_000_000, CLIENTS), CLIENTS);
    assert_eq!(sweeps(listed(0, 2, 1), 0, CLIENTS), CLIENTS, "few are taking or waiting");
    assert_eq!(sweeps(listed(0, 600, 1), 1_000_000, 8), CLIENTS, "the fleet is small");
}

#[test]
fn a_hungry_client_that_loses_a_race_joins_the_list_although_the_ring_has_batches() {
    for (mut client, joins) in [(Client::hungry(DRY), true), (Client::new(STOCKED), false)] {
        client.fail(0);
        client.review();
        assert_eq!(client.source(0).work.polls, joins);
    }
}

#[test]
fn waiters_that_let_a_flood_pass_are_skipped_at_once_although_we_were_served_meanwhile() {
    let mut client = Client::hungry(0);
    client.see_list(0, 100, 5, Some(5));
    client.after(RENEWAL).see(0, |ring| {
        (ring.waiting.ahead, ring.waiting.departures, ring.taken) = (None, 1, 1);
    });
    client.see_list(0, 5, 5, Some(5));
    assert!(client.source(0).skips_at() < client.now);
}

#[test]
fn a_grab_does_not_wait_for_a_slow_stocked_ring_while_a_near_one_has_a_batch() {
    let mut client = Client::hungry(1);
    client.see_list(1, STOCKED, 0, None);
    client.stock(1).refill_time = ms(700);
    client.review();
    assert!(client.quotas()[1] > 0 && client.takes() > client.quotas()[1]);
}

#[test]
fn the_pages_of_a_slow_or_silent_server_are_no_reason_for_a_grab_to_wait() {
    let is_dry = |change: fn(&mut Client)| {
        let mut client = Client::hungry(DRY);
        client.see(0, |ring| ring.depth = STOCKED);
        change(&mut client);
        client.review().is_dry
    };
    assert!(!is_dry(|_| {}));
    assert!(is_dry(|client| client.stock(0).is_answering = false));
    assert!(is_dry(|client| client.stock(0).refill_time = ms(80)));
    assert!(!is_dry(|client| client.stock(1).is_answering = false), "another server has pages");
    assert!(!is_dry(|client| (0..4).for_each(|at| client.stock(at).refill_time = ms(80))));
    assert!(!is_dry(|client| (0..4).for_each(|at| client.stock(at).is_answering = false)));
}
