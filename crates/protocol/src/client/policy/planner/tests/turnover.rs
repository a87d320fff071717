//! How a client that returns as much as it grabs gets by with the visits of its ticks.

use super::*;

/// A client that has long grabbed and returned so many pages a second, just after the review of a tick.
fn trading(mut client: Client, grabs_per_s: u64, returns_per_s: u64) -> Client {
    for _ in 0..10 {
        let count = |per_s: u64| per_s * RENEWAL.as_millis() as u64 / 1_000;
        client.demand.asked += count(grabs_per_s);
        client.demand.served += count(grabs_per_s);
        client.demand.returned += count(returns_per_s);
        client.after(RENEWAL).review_afresh();
    }
    client
}

fn at_the_peak() -> Client {
    trading(Client::new(STOCKED), PEAK, PEAK)
}

const TURNOVER: usize = PEAK as usize * 450 / 1_000;

/// Whether a full window lasts until the next tick.
fn sleeps_through(mut client: Client) -> bool {
    client.reserve(client.window().size);
    client.review_afresh().review_at == client.now + RENEWAL
}

#[test]
fn a_tick_takes_from_every_server_what_lasts_until_the_next() {
    let mut client = at_the_peak();
    let Window { size, low, wake_below, .. } = client.window();
    assert!(client.quotas().iter().sum::<usize>() * BATCH >= size - BATCH);
    assert!(size - TURNOVER > low && wake_below > 2 * BATCH, "{size} {low} {wake_below}");
    let mean = size - TURNOVER / 2;
    assert!(CLIENTS * mean < (4 << 26) * 37 / 1_000, "a client reserves {mean} pages");
    assert!(sleeps_through(client));
}

#[test]
fn a_light_client_of_a_large_fleet_has_two_batches_left_at_its_tick() {
    let mut client = Client::new(STOCKED);
    (0..4).for_each(|server| client.see(server, |ring| ring.clients = 4 * CLIENTS));
    let left = trading(client, PEAK / 4, PEAK / 4).window().size - TURNOVER / 4;
    assert!(left > 2 * BATCH && 4 * CLIENTS * (left + TURNOVER / 8) < (4 << 26) / 20, "{left}");
}

#[test]
fn a_refill_between_ticks_takes_only_what_lasts_until_the_next() {
    let mut client = at_the_peak();
    let Window { size, low, .. } = client.window();
    client.reserve(low - 1);
    client.demand.asked += TURNOVER as u64;
    client.demand.served += TURNOVER as u64;
    client.demand.returned += TURNOVER as u64;
    client.after(RENEWAL - ms(40)).review_afresh();
    assert!((1..size / 4 / BATCH + 1).contains(&client.takes()), "{:?}", client.quotas());
    assert_eq!(client.quotas().iter().filter(|&&quota| quota > 0).count(), 1);
}

#[test]
fn a_window_has_no_room_for_a_turnover_that_is_one_sided_or_beyond_the_means() {
    let with = |change: fn(&mut Client)| {
        let mut client = Client::new(STOCKED);
        change(&mut client);
        trading(client, PEAK, PEAK)
    };
    let reuses = Client::with(Policy::default().with_reuse(true), STOCKED, 0);
    let cases = [
        ("returns too few", trading(Client::new(STOCKED), PEAK, PEAK / 3)),
        ("needs more than a visit brings", trading(Client::new(STOCKED), 2 * PEAK, 2 * PEAK)),
        ("is at rings with few spare pages", trading(Client::new(2 * SCARCE), PEAK, PEAK)),
        ("prefers its own returns", trading(reuses, PEAK, PEAK)),
        ("has a slow server", with(|client| client.stock(0).refill_time = RENEWAL)),
        ("is near its limit", with(|client| client.demand.allowance = TURNOVER)),
    ];
    for (why, client) in cases {
        let window = client.window();
        assert_eq!(window.size_for(Duration::ZERO), window.size, "it {why}");
    }
    let mut client = at_the_peak();
    client.demand.largest = 2 * BATCH;
    client.review();
    assert_eq!(
        client.window().size_for(Duration::ZERO),
        client.window().size,
        "its grabs are large"
    );
}

#[test]
fn a_view_that_is_a_tick_old_does_not_make_the_fleet_seem_busier() {
    let mut client = Client::new(STOCKED);
    for _ in 0..20 {
        client.after(RENEWAL).see(0, |_| {});
        client.see(0, |ring| ring.taken += 450);
    }
    assert!((950.0..1_050.0).contains(&client.source(0).others.per_second()));
}

#[test]
fn a_refill_counts_on_batches_that_are_as_full_as_the_last() {
    let mut client = Client::awake(STOCKED);
    client.review();
    let of_full_batches = client.takes();
    for server in (0..4).cycle().take(80) {
        client.planner.took(server, client.now, 4, 2 * BATCH);
    }
    client.review_afresh();
    assert!(client.takes() >= 2 * of_full_batches - 1);
}
