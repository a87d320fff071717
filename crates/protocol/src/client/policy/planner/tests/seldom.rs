//! A caller that asks only now and then.

use super::*;

/// A client that was idle and has just been refused one page, while another client waits too.
fn refused_once() -> Client {
    let mut client = Client::new(0);
    client.see_list(0, 0, 1, None);
    client.demand.refused = 1;
    client.review();
    client
}

fn is_looking(client: &mut Client) -> bool {
    client.review_afresh();
    client.source(0).work.polls
}

#[test]
fn one_page_is_sought_for_five_seconds_or_until_a_grab_is_served() {
    let mut client = refused_once();
    assert!(is_looking(client.after(ms(4_990))));
    assert_eq!(client.planner.took(0, client.now, 1, BATCH), 1);
    assert!(!is_looking(client.after(ms(200))));
    let mut client = refused_once();
    client.demand.served = 1;
    assert!(!is_looking(client.after(RENEWAL)));
}

#[test]
fn a_caller_is_expected_although_its_last_page_was_noticed_only_a_moment_ago() {
    for (pages, is_expected) in [(1, true), (2, false)] {
        let mut client = refused_once();
        (client.demand.asked, client.demand.served) = (1 + pages, pages);
        client.after(2 * RENEWAL).review();
        client.demand.refused = 1;
        client.after(ms(100)).review();
        assert_eq!(is_looking(client.after(RENEWAL)), is_expected);
    }
}

#[test]
fn a_caller_that_kept_trying_is_soon_forgotten() {
    let mut client = refused_once();
    for _ in 0..5 {
        client.demand.refused = 1;
        client.after(ms(100)).review();
    }
    assert!(!is_looking(client.after(RENEWAL)));
}

#[test]
fn the_page_goes_on_to_another_waiter_once_pages_have_stopped_flowing() {
    let mut client = refused_once();
    client.planner.took(0, client.now, 1, BATCH);
    client.stock(0).pushed = 1;
    for (taken, trimmed) in [(1, 0), (1, 0), (1, 0), (0, 0), (0, 1)] {
        client.see(0, |ring| ring.taken += taken);
        client.after(RENEWAL).review();
        assert_eq!(client.trims()[0], trimmed);
    }
}

#[test]
fn a_caller_is_expected_however_many_threads_ask_at_its_visit() {
    let mut client = refused_once();
    (client.demand.asked, client.demand.refused) = (48, 1);
    client.after(ms(1)).review();
    assert!(is_looking(client.after(RENEWAL)));
}

#[test]
fn the_page_goes_on_to_another_waiter_unless_plenty_have_been_returned() {
    for (pages, trimmed) in [(1, 1), (BATCH, 0)] {
        let mut client = refused_once();
        client.planner.took(0, client.now, 1, pages);
        client.see(0, |ring| ring.taken += 1);
        client.stock(0).pushed = 1;
        client.review();
        client.after(RENEWAL).review();
        assert_eq!(client.trims()[0], trimmed);
    }
}

#[test]
fn a_pause_of_the_whole_client_does_not_make_its_caller_seem_slow() {
    let mut client = Client::new(0);
    for gap in [100, 100, 1_500] {
        if gap > 100 {
            client.after(ms(gap)).review();
        }
        (client.demand.asked, client.demand.refused) = (client.demand.asked + 1, 1);
        client.after(ms(100)).review();
    }
    assert!(!is_looking(client.after(RENEWAL)));
}

#[test]
fn a_caller_that_kept_trying_between_two_reviews_is_not_expected() {
    for (tried_for, is_expected) in [(ms(100), true), (ms(300), false)] {
        let mut client = Client::new(0);
        client.review();
        let since = client.now;
        client.demand.refused = 1;
        client.demand.refusals = Refusals { since, retried_at: since + tried_for };
        client.after(ms(300)).review();
        assert_eq!(is_looking(client.after(RENEWAL)), is_expected);
    }
}
