//! A joiner whose seat still has the name of a dead member.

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
