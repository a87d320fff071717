use super::*;

const HELLO: Hello = Hello { client: 7, serial: 1 };
const SEAT: SeatId = SeatId { server: 2, seat: 3 };

fn at(seconds: u64) -> Instant {
    Instant(0) + Duration::from_secs(seconds)
}

/// Lets the listener run from one second to another.
fn listen(hearing: &mut Hearing, from: u64, to: u64) {
    (10 * from..=10 * to)
        .for_each(|tenth| hearing.listen(at(0) + Duration::from_millis(100 * tenth)));
}

fn vote(hearing: &Hearing, span: u64, now: u64) -> (u64, Option<u64>) {
    let query = Query { client: Some(7), seat: Some(SEAT), span: Duration::from_secs(span) };
    let vote = hearing.vote(query, at(now));
    (vote.silence.as_secs(), vote.ended.map(|ago| ago.as_secs()))
}

#[test]
fn silence_counts_from_the_start_of_the_listener_or_of_the_span() {
    let mut hearing = Hearing::default();
    assert_eq!(vote(&hearing, 60, 100), (0, None));
    listen(&mut hearing, 100, 110);
    assert_eq!([60, 4].map(|span| vote(&hearing, span, 110).0), [10, 4]);
}

#[test]
fn a_plea_counts_only_for_the_seats_that_it_names() {
    let mut hearing = Hearing::default();
    listen(&mut hearing, 0, 10);
    hearing.hear(HELLO, &Plea(vec![SEAT]), at(3));
    hearing.hear(HELLO, &Plea(vec![SeatId { seat: 4, ..SEAT }]), at(9));
    hearing.hear(Hello { client: 8, ..HELLO }, &Plea(vec![SEAT]), at(9));
    assert_eq!(vote(&hearing, 60, 10).0, 7);
}

#[test]
fn a_pause_of_the_listener_is_no_silence() {
    let mut hearing = Hearing::default();
    listen(&mut hearing, 0, 100);
    assert_eq!(vote(&hearing, 50, 140).0, 10);
    listen(&mut hearing, 140, 142);
    assert_eq!([50, 30, 1].map(|span| vote(&hearing, span, 142).0), [10, 2, 1]);
}

#[test]
fn nothing_counts_from_before_a_pause_that_is_forgotten() {
    let mut hearing = Hearing::default();
    (0..1_000).for_each(|run| listen(&mut hearing, 10 * run, 10 * run + 1));
    assert_eq!(vote(&hearing, 10_000, 9_991).0, PAUSES_MAX as u64 + 1);
}

#[test]
fn only_the_clients_own_end_of_its_latest_connection_counts() {
    let ended = |closes: Hello, has_ended| {
        let mut hearing = Hearing::default();
        listen(&mut hearing, 0, 5);
        [2, 1].into_iter().for_each(|serial| hearing.greet(Hello { serial, ..HELLO }));
        hearing.close(closes, has_ended, at(2));
        vote(&hearing, 60, 5).1
    };
    let latest = Hello { serial: 2, ..HELLO };
    assert_eq!(
        [ended(latest, true), ended(latest, false), ended(HELLO, true)],
        [Some(3), None, None]
    );
}

#[test]
fn any_later_sign_of_life_voids_an_end() {
    let has_ended_after = |sign: &dyn Fn(&mut Hearing)| {
        let mut hearing = Hearing::default();
        listen(&mut hearing, 0, 10);
        hearing.greet(HELLO);
        hearing.close(HELLO, true, at(2));
        sign(&mut hearing);
        vote(&hearing, 60, 10).1.is_some()
    };
    assert!(has_ended_after(&|it| it.see_renewal(7, at(2))), "that renewal was on its way");
    assert!(!has_ended_after(&|it| it.see_renewal(7, at(4))));
    assert!(!has_ended_after(&|it| it.greet(Hello { serial: 2, ..HELLO })));
    assert!(!has_ended_after(&|it| it.hear(HELLO, &Plea::default(), at(4))));
}

#[test]
fn a_client_is_forgotten_only_when_no_lease_can_depend_on_its_pleas() {
    let mut hearing = Hearing::default();
    for client in [7, 8, 9] {
        hearing.greet(Hello { client, ..HELLO });
    }
    hearing.hear(HELLO, &Plea(vec![SEAT]), at(0));
    [7, 8].into_iter().for_each(|client| hearing.close(Hello { client, ..HELLO }, true, at(0)));
    let mut known_at = |seconds| {
        hearing.listen(at(seconds));
        Vec::from_iter(hearing.clients.keys().copied())
    };
    assert_eq!(known_at(86_400), [7, 9]);
    assert_eq!(known_at(2 * 86_400), [9]);
}
