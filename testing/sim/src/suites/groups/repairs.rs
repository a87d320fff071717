//! A second copy comes back while there is room, the leader's count says whether it has, and no intact group is partly lost.

use super::stage::perform;
use crate::actors::wardens;
use crate::base::executor::ms;

// The wardens' log is lost together with a server. Room comes only minutes later.
play!(
    "repairs/long-after-a-rebuild",
    "3 servers, steady: drain 2; remove 2; off 2; a join 1h; a pair 0,1; a exit; wardens restored 5s; abandon 1;
    lacking 1 20s; wait 150s; add 2; whole 60s; lacking 0 5s"
);

// Both copies turn out to lie in one rack, and the other rack is full.
play!(
    "repairs/shared-rack-is-counted",
    "3 servers, steady: a join 1h; a pair 0,1; b grab 2*64; lacking 0 5s; rack 0,1 east; lacking 1 5s; wait 100s; lacking 1 0s;
    b exit; whole 60s; lacking 0 5s"
);

// The only index that answers is in neither copy's rack, and their servers are full. No log tells the next leader so.
play!(
    "repairs/thin-index-is-counted",
    "6 servers, steady: a join 1h; a pair 0,1; drain 3,4,5,0; wait 9s; b grab 1*62,2*62; add 3,4,5; wait 20s; c grab 1,2; lacking 0 5s;
    wait 100s; down 3,4 60s; wait 20s; lacking 1 0s; leader killed 1s; never-none 10s; b exit; lacking 0 15s"
);

// One rack of two dies, and a server is added in a third. It may get the number of a dead one.
play!(
    "repairs/new-rack-in-an-outage",
    "6 servers, steady: drain 4; remove 4; off 4; rack 0,2 east; rack 1,3,5 west; wait 1s; a join 1h; a pair 0,1; a pair 2,3; down 2 200s;
    [down 0 200s; wait 16s; & add 4 to north; let L 0,2|down 0 16s; wait 15s; abandon 0; wait 2s; & add 0 to north; let L 2]; wait 10s;
    a within 5s list; whole 60s; wait 10s; a within 5s list; abandon $L; a list"
);

// The same, but a second rack is lost before the repair. That does take a pair.
play!(
    "repairs/second-rack-after-a-new-one",
    "5 servers, steady: rack 0,2 east; rack 1,3,4 west; wait 1s; a join 1h; a pair 0,1; a pair 2,3; risky; down 1 200s;
    abandon 0; wait 2s; & add 0 to [north|west]; wait 10s; [wait 0s|& rack 2 west]; wait 20s; abandon 1; a list"
);

// One rack of two dies, and two other servers come together meanwhile. No pair had both copies in the dead rack.
play!(
    "repairs/racks-unite-in-an-outage",
    "5 servers, steady: rack 0,2 east; rack 1,3 west; rack 4 north; wait 1s; a join 1h; a pair 0,1; a pair 2,3; down 0,2 200s;
    rack 4 west; [wait 0s|leader killed 1s]; wait 2s; abandon 0; abandon 2; wait 10s; a list"
);

// The same, but one of the dead servers has only just come into its twin's rack. That does take a pair.
play!(
    "repairs/twins-unite-in-an-outage",
    "5 servers, steady: rack 0 east; rack 1,3 west; rack 2,4 north; wait 1s; a join 1h; a pair 0,2; a pair 1,4; risky; down 0,2 200s;
    [rack 2 east; rack 4 west|rack 4 west; rack 2 east]; wait 2s; abandon 0; abandon 2; wait 10s; a list"
);

// Two emptied servers are off. Two others are lost, the second after the repair of the first.
play!(
    "repairs/beside-emptied-servers",
    "6 servers, steady: a join 1h; a pair 0,1; a pair 2,3; drain 0,1; wait 15s; down 0,1 150s; wait 16s;
    abandon 2; whole 60s; lacking 0 10s; abandon 3; a list"
);

// The tables have slots for only some of the lost copies.
play!(
    "repairs/too-few-slots",
    "3 servers, 256 pages, steady: a join 1h; 10 times a pair 0,1 then a pair 0,2 then a pair 1,2; abandon 0; lacking 16 30s"
);

// The hosts with the most pages have few slots, and another could take everything. A late seal needs a second round.
play!(
    "repairs/drain-beside-full-tables",
    "4 servers, 256 pages, steady: a join 1h; 10 times a pair 0,1 then a pair 0,2 then a pair 1,2; b grab 3*100; a grab 0;
    drain 0; wait 15s; a seal; wait 15s; bare 0 1s; whole 0s"
);

// The one host has room for a copy and its index, and for no more.
play!(
    "repairs/last-two-pages",
    "3 servers, steady: a join 1h; 9 times a pair 0,1; b grab 2*62; abandon 0; lacking 8 30s"
);

// Clients take every page of the host between the copy and its index. Then the other copy falls silent.
play!(
    "repairs/host-fills-up-in-a-round",
    "3 servers, steady: a join 1h; a pair 0,1; b grab 2*58; down 0 90s; wait 5s;
    at verb leader 2 0 pause 0s seal.finish then at verb leader 2 0 pause 1s settings.commit then 6 times c:x% may within 100ms grab 2;
    whole 10s; lacking 0 10s; down 1 9s; wait 3s; a within 3s warily read 0"
);
// The log is lost together with a server, and no repair has room. A list must not pass over a silent server, which may have a last copy.
play!(
    "repairs/list-after-a-rebuild",
    "4 servers, steady: rack 0,2,3 east; wait 1s; a join 1h; a pair 0,1; a pair 2,1; a exit; wardens restored 5s; abandon 1; wait 5s;
    b start; b join 1h; down 0 9s; b cannot list"
);

// The same, where that server dies in the rebuild, before the leader has read its shares.
play!(
    "repairs/list-after-a-loss-in-a-rebuild",
    "4 servers, steady: rack 0,2,3 east; wait 1s; a join 1h; a pair 0,1; a pair 2,1; a exit; wardens restored 5s unattended; wait 8s;
    & at point [#4] 50ms then leader cut 1 90s; & recover; wait 3s; abandon 1; wait 5s; b start; b join 1h; down 0 9s; b cannot list"
);

// The leader dies or sleeps at the later verbs of a round, at which it has a booking or uses it up.
play!(
    "repairs/leader-fails-beside-a-booking",
    "3 servers, steady: a join 1h; a pair 0,0,1,1; a pair 1,0; [drain 0|down 0 60s; wait 11s];
    & at verb leader 2 [3|4|5][#10] [crash 0s|pause 3s] move seal free settings then leader deposed 1s; wait 3s~6s; await;
    b read 0; whole 40s; wait 60s; a tidy; counted 6"
);

// A server returns with the replaced copy of a group that has ended. Its distant leader needs a while to free that.
scene!("repairs/strays-of-an-ended-group", 0..2, |seed, traced| {
    let text = "3 servers, steady: a join 1h; a pair 0,1; down 0 30s; whole 20s; wait 2s; a may within 2s close; leader far 200ms from 0 for 60s";
    perform(text.into(), seed, traced, false, async |stage| {
        let (world, due) = (stage.world(), stage.world().now() + ms(90_000));
        while wardens::map(world).forwardings().get(&0).is_some_and(|it| it.has_strays) {
            if world.now() > due {
                world.fail("stuck", "a server that has returned is never swept".into());
            }
            world.sleep(ms(10)).await;
        }
        stage.play("holds 0 0").await;
    })
});

// A drain waits for another rack. A repair ends all the same, so the loss of the draining server takes nothing.
play!("repairs/beside-a-waiting-drain", "3 servers, steady: rack 0,2 east; rack 1 west; wait 1s; a join 1h; a pair 0,1; drain 1; wait 5s;
    wipe 0; whole 60s; lacking 0 10s; wipe 1; wait 3s; a list");

// One drain takes minutes. Meanwhile a repair ends.
play!("repairs/beside-a-long-drain", "4 servers, 4096 pages, 16 to a batch, 256 slots, steady: a join 1h; b:other join 1h; 30 times b:other seal 3*100;
    a pair 0,1; leader kbits 800 to 3; drain 3; moved; wipe 0; whole 30s; lacking 0 30s; leader kbits 1000000 to 3; wait 60s");

// Or another drain does, whose server is then needed no more.
play!("repairs/emptied-beside-a-long-drain", "4 servers, 4096 pages, 16 to a batch, 256 slots, steady: a join 1h; b:other join 1h; 30 times b:other seal 3*100;
    a seal 0; leader kbits 800 to 3; drain 3,0; wait 40s; down 0 9s; a within 5s list; leader kbits 1000000 to 3; wait 60s");
