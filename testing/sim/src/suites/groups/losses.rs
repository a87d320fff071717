//! A list reports each loss of a parcel, and no other. No server's answer stands for another's.

use std::rc::Rc;

use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::layout::CaughtUpWord;
use keelring_protocol::{Event, Instant, Runtime, Server};
use keelring_verbs::Pending;

use super::stage::{Stage, perform};
use crate::actors::operator;
use crate::base::executor::ms;
use crate::run::faults::restart_blank;
use crate::run::lifecycle;

// The loss shows to a running member and to a new one, with all that is left.
play!("groups/lost-server", "3 servers: [let L 0 K 1|let L 1 K 0]; [wait 0s|down $L 1s|down $K 1s];
    a join 1h; a seal 0; a seal 1; [wait 0s|a leave|a exit]; [wipe $L|reformat $L|abandon $L; add $L]; wait 4s;
    b start; b join 1h; b seal $L; b list; a may list");

// It still shows when every other server has been replaced in good order, before or afterwards.
play!("groups/loss-outlives-the-servers", "3 servers: down 2 2s; a join 1h; down 0 6s; a seal 2; a [leave|crash]; wait 8s;
    [wipe 2; replace 1|replace 1; wipe 2|wipe 2; replace 0,1,2|wipe 2; drain 0,1; & remove 0; wait 0s~70ms; remove 1; await];
    b start; b join 1h; b list");

// A member that is paused meanwhile has never reached the one server that is left.
play!(
    "groups/survivor-on-an-unknown-server",
    "3 servers: a cut 2 30s; wait 4s; a join 1h; a seal 0; b join 1h; b seal 2;
    a pause 10s; wipe 0,1; wait 40s; a list"
);

play!(
    "groups/loss-beside-a-silent-server",
    "2 servers: a join 1h; a seal 0; a seal 1; a leave; wipe 0; b start; down 1 4s;
    b join 4s; b cannot list; wait 3s; b list"
);

// A first seal on a server races with the removal of another, or of that very one.
play!("groups/seal-during-a-removal", "3 servers, steady: a join 1h; a grab 2; a cut 0 1h; let S [1|2];
    & at point [#8] [400ms|8s] then drain $S then abandon $S then add $S; a may seal; await; [wait 0s|wipe 2]; b start; b join 1h; b list");

// Servers whose parcels were freed are replaced in good order, again and again. Nothing is lost.
play!(
    "groups/orderly-replacements",
    "2 servers: a join 1h; a seal 0; [wait 0s|a seal 1; a free]; a [leave|exit];
    3 times replace 1; b start; b join 1h; b list"
);

play!(
    "groups/lists-during-a-replacement",
    "2 servers: a far 20ms; a join 1h; a seal 0; a seal 1; a free;
    & 20 times a may list; wait 0s~100ms; a pause 40s; replace 1; await; a list"
);

play!(
    "groups/lists-while-servers-return",
    "3 servers: b far 60ms; down 2 6.5s; a join 6s; a seal 1; wait 2.5s; down 1 [5s|10s];
    b join 6s; a leave; 120 times b may within 1s list then wait 25ms; wait 20s; b list"
);

// A closed group's last server is removed before its share has gone. The close holds.
play!(
    "groups/removal-after-half-a-close",
    "2 servers, steady: a join 1h; a seal 0; a seal 1; down 1 5s; a cannot close; wait 3s;
    [replace 1|abandon 1; add 1]; back 5s"
);

// The same while leaders fail. The close must outwait them, or it may never be committed.
play!(
    "groups/removal-after-a-patient-close",
    "2 servers: a join 1h; a seal 0; a seal 1; down 1 25s; & a cannot within 20s close; wait 25s; living 0;
    [replace 1|abandon 1; add 1]; back 5s"
);

// A distant operator's removal is not held up by groups that have lost a server.
play!(
    "groups/removal-beside-lossy-groups",
    "4 servers, steady: 4 times a:job% join 1h then a:job% seal 3; a exit; wipe 3; drain 0,1,2; wait 4s;
    remove 0 from [50|100|150|200]ms"
);

play!(
    "groups/damaged-root",
    "2 servers: a join 1h; a seal 0; a seal 1; damage 1 root; a list; a exit; wait 1s; repair 1; [wait 0s|replace 1];
    b start; b join 1h; b list"
);

// The part on the other server goes when its root's server is formatted, also while every seat is taken.
play!("groups/lost-root", "2 servers, [16|3] seats: b:other visit 1h; c:other visit 1h; a join 1h; a seal 1,0; a seal 0;
    wait 3s; wipe 1; wait 5s; sealed 1; a seal 1,0; a exit; wait 9s; sealed 3; c join 1h; c list; c exit");

// A client reaches only a node that has restarted, and that nobody can vouch for. That may have been
// removed, or may serve an earlier region, so no call takes its word.
play!("groups/node-in-doubt", "3 servers, steady: a join 1h; a seal 0; a seal 0; a free; wait 1s; leader killed 20s; down 1,2 20s;
    down 0 100ms; b start; let X [a|b]; $X cannot join 1h; $X cannot free 1; $X cannot read 1; b cannot read; wait 20s; $X join 1h; $X list");

// A formatter draws an id that has the same short hash as the lost or the retired format's, as one in 65,535 does.
scene!("groups/lookalike-format", 0..2, |seed, traced| {
    perform("2 servers:".into(), seed, traced, false, async move |stage| {
        format_with_draw(stage, 0).await;
        if seed % 2 == 1 {
            stage.play("replace 1").await;
            format_with_draw(stage, LOOKALIKE_DRAW).await;
        }
        stage.play("a start; a join 1h; a seal 0; a seal 1,0; a exit; wait 1s").await;
        format_with_draw(stage, [LOOKALIKE_DRAW, 0][seed as usize % 2]).await;
        stage
            .play("wait 5s; sealed 1; b start; b join 1h; b seal 1,0; b read 1; b free 1; b list")
            .await;
    })
});

// The node of the earlier format comes back as if it had only been paused, and no other server answers. It must
// not take a parcel of its successor for one of its own that is gone.
scene!("groups/lookalike-predecessor", 0..2, |seed, traced| {
    perform("2 servers:".into(), seed, traced, false, async |stage| {
        format_with_draw(stage, 0).await;
        let node = &stage.pool[1].node;
        let earlier = node.memory.borrow().clone();
        format_with_draw(stage, LOOKALIKE_DRAW).await;
        stage.play("a start; a join 1h; a seal 1; a exit; wait 1s; leader killed 1h; freeze 0 1h; down 1 200ms").await;
        node.memory.replace(earlier);
        node.set_word(node.layout.caught_up(), CaughtUpWord::new(node.incarnation.get(), ms(0)).0);
        stage.play("b start; wait 8s; b cannot read; b cannot free").await;
    })
});

/// This draw gives a format the same short hash as a draw of zero does.
const LOOKALIKE_DRAW: u64 = 137_131;

/// Server 1 loses its memory, and is formatted by somebody who draws this random number.
async fn format_with_draw(stage: &Stage, draw: u64) {
    let shape = Format { force: false, ..lifecycle::shape(&stage.pool[1]) };
    stage.oracle().lose(1, stage.world().now());
    restart_blank(&stage.pool[1], ms(100));
    let format = async move |it: &Operator| {
        let dial = |number, address: &str| {
            let node = (it.dial)(number, address);
            Server { runtime: Rc::new(FixedDraw(node.runtime, draw)), ..node }
        };
        Operator { dial: &dial, ..*it }.format(1, &shape, &[].into()).await
    };
    operator::until_done(&stage.pool, format).await;
}

/// A runtime whose every random number is the same.
struct FixedDraw(Rc<dyn Runtime>, u64);

impl Runtime for FixedDraw {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        self.0.sleep_until(deadline)
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        self.0.yield_now()
    }

    fn random(&self, bound: u64) -> u64 {
        self.1 % bound
    }

    fn phase(&self) -> u64 {
        self.0.phase()
    }

    fn report(&self, event: Event) {
        self.0.report(event);
    }
}
