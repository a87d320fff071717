//! A new pool's counters start just short of wrapping. Every scenario relies on that to cross the
//! wraps, and this one shows that they are crossed.

use keelring_protocol::layout::SeatState;

use crate::commands::governed;
use crate::fixture::*;

#[test]
fn a_holder_keeps_its_pages_while_every_counter_wraps() {
    let mut cluster = governed(&spec(1));
    let state = RemoteState::of(&cluster);
    let (formatted, first_stamp) = (state.lease_words()[0], state.slot(0).stamp);
    let (mut holder, held) = ScriptedClient::holding(&cluster, BATCH);

    // Each restart raises the holder's generation, and each renewal its heartbeat.
    for _ in 0..6 {
        cluster.restart(0).unwrap();
        assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&held));
    }
    let words = state.lease_words();
    let word = words.iter().find(|word| word.state != SeatState::Free).unwrap();
    assert!(word.generation < formatted.generation, "{formatted:?} became {word:?}");
    assert!(word.heartbeat < formatted.heartbeat, "{formatted:?} became {word:?}");

    let other = bystander(cluster.pool());
    while state.laps() < 4 {
        let pages = gather(&other, PAGES - BATCH);
        assert!(ids(&pages).is_disjoint(&held));
        other.return_confirmed(pages, crate::commands::TIMEOUT).unwrap();
    }
    assert!(state.slot(0).stamp.0 < first_stamp.0, "the stamps did not wrap");
    assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&held));
    assert_sound(&cluster);
}
