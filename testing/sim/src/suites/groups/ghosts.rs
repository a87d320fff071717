//! Seats that still have the name of a dead member.

use keelring_protocol::layout::SeatState;

use super::stage::perform;
use crate::base::executor::us;
use crate::suites::staging::count_seats;

// From the third seed on, the joiner pauses between its two steps.
scene!("groups/joiner-in-a-dead-seat", 0..4, |seed, traced| {
    let text = "1 server, 1 seats, steady: a join 30s; a seal 0; a crash; wait 20s; & b start";
    perform(text.into(), seed, traced, false, async move |stage| {
        while count_seats(stage.world(), SeatState::Live) == 0 {
            stage.world().sleep(us(1)).await;
        }
        let pause = if seed < 2 { "0s" } else { "1s" };
        stage.play(&format!("b pause {pause}; wait 3s; b exit; expires")).await;
    })
});

// A server was down at the eviction of a member that has chosen a long lease.
scene!("groups/eviction-beside-a-silent-server", 0..2, |seed, traced| {
    let text =
        "3 servers, 3600 s to a term, steady: a join 4s; a seal 0; a grab 1; wait 1s; a crash;
        down 1 10s; a evict once; wait 10s; lapsing; back 9s";
    perform(text.into(), seed, traced, false, async move |stage| {
        if count_seats(&stage.pool[1], SeatState::Live) > 0 {
            stage.world().fail("late_reclaim", "an evicted client still has a seat".into());
        }
    })
});
