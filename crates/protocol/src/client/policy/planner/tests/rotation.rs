//! How a busy client visits its servers one after another.

use super::*;
use crate::base::tuning::VISIT_BATCHES;
use crate::client::policy::planner::rotation::ROTATION;
use crate::layout::MOVES_MAX;

/// A client with a full window, and returns for every server. Those of server 2 are the oldest,
/// and those of server 1 come next.
fn busy(policy: Policy, pages_per_s: u64) -> Client {
    let mut client = Client::with(policy, STOCKED, pages_per_s);
    client.reserve(client.window().size);
    for (server, age_ms) in [10, 30, 40, 20].into_iter().enumerate() {
        client.returns(server, 2 * BATCH);
        client.stock(server).outbox_since = Instant(client.now.0 - age_ms * 1_000_000);
    }
    client
}

/// Lets time pass at the peak rate.
fn work_for(client: &mut Client, span: Duration) -> Outlook {
    client.demand.asked += (PEAK as f64 * span.as_secs_f64()) as u64;
    client.after(span).review_afresh()
}

/// The quotas of a client whose reserves have just fallen below the low watermark.
fn refill(client: &mut Client) -> [usize; 4] {
    client.reserve(client.window().wake_below - 1);
    client.review_afresh();
    client.quotas()
}

#[test]
fn only_a_client_with_returns_that_must_refill_between_ticks_rotates() {
    let rotates = |mut client: Client| {
        client.review();
        client.planner.rotates()
    };
    let policy = Policy::default();
    assert!(rotates(busy(policy, PEAK)));
    assert!(!rotates(Client::with(policy, STOCKED, PEAK)));
    assert!(!rotates(busy(policy.with_reuse(true), PEAK)));
    assert!(!rotates(busy(policy, PEAK / 5)), "it has less than a batch for each server");
    let mut client = busy(policy, PEAK);
    client.stock(0).refill_time = RENEWAL;
    assert!(!rotates(client));
    let mut client = busy(policy, PEAK);
    client.stock(0).is_answering = false;
    assert!(!rotates(client), "a slow server is suspect for much of the time");
}

#[test]
fn a_rotating_client_lets_its_tick_pass_and_gives_before_a_renewal_is_due() {
    let mut client = busy(Policy::default(), PEAK);
    (0..4).for_each(|server| client.stock(server).outbox_since = client.now + RENEWAL / 2);
    client.reserve(client.window().size - 2 * BATCH);
    let outlook = work_for(&mut client, RENEWAL);
    assert_eq!((client.work(|work| work.gives), client.takes()), ([false; 4], 0));
    assert!(outlook.review_at - client.now <= ROTATION - RENEWAL / 2);

    client.returns(0, 1);
    client.returns(1, 1);
    client.returns(2, 1);
    work_for(&mut client, ROTATION - RENEWAL / 2);
    assert_eq!(client.work(|work| work.gives), [false, false, false, true]);
    assert_eq!(client.quotas(), [0, 0, 0, 2], "the give's round trips fill the window");

    (0..4).for_each(|server| client.returns(server, 1));
    work_for(&mut client, Duration::ZERO);
    assert_eq!(client.planner.tick_at - client.now, ROTATION, "no tick comes in between");
}

#[test]
fn a_refill_goes_to_the_one_server_whose_returns_are_oldest() {
    let mut client = busy(Policy::default(), PEAK);
    client.source(2).work.is_rationed = true;
    client.reserve(client.window().wake_below - 1);
    client.review();
    assert_eq!(client.quotas(), [0, 0, VISIT_BATCHES, 0]);
    assert!(!client.source(2).work.is_rationed);

    client.stock(2).outbox = 0;
    assert_eq!(refill(&mut client), [0, VISIT_BATCHES, 0, 0]);
    client.stock(3).is_flushing = true;
    assert_eq!(refill(&mut client), [0, 0, 0, VISIT_BATCHES], "that server is visited anyway");
}

#[test]
fn a_refill_passes_over_a_server_that_is_shallow_or_has_just_failed() {
    let changes: [fn(&mut Client); 2] =
        [|client| client.see(2, |ring| ring.depth = STOCKED / 10), |client| _ = client.fail(2)];
    for change in changes {
        let mut client = busy(Policy::default(), PEAK);
        change(&mut client);
        let quotas = refill(&mut client);
        assert!(quotas[2] == 0 && quotas[1] > 0, "{quotas:?}");
    }
}

#[test]
fn a_large_refill_and_a_waiting_grab_ask_several_servers_at_once() {
    let mut client = busy(Policy::default(), 20 * PEAK);
    let quotas = refill(&mut client);
    assert!(quotas[1] > VISIT_BATCHES && quotas[2] == MOVES_MAX, "{quotas:?}");

    let mut client = busy(Policy::default(), PEAK);
    client.demand.waiting = 1_000 * BATCH;
    assert_eq!(refill(&mut client), [MOVES_MAX; 4]);
}
