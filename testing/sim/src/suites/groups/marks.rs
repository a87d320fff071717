//! The wardens believe their log exactly when the servers' marks prove it.

use keelring_protocol::layout::Layout;
use keelring_protocol::map::groups::Change;
use keelring_protocol::map::{Command, Order};

use super::script::variant;
use super::stage::perform;
use crate::base::executor::ms;

// A server with a copy of each pair reboots together with the wardens. The other servers prove the log, at once or
// once enough of them answer.
scene!("groups/pairs-outlast-a-cold-start", 0..4, |seed, traced| {
    let text = "3 servers, steady: a join 1h; a pair 0,1; a pair 2,0; a:other join 1h; wait 1s;
        leader killed 5s; [blank 0 1s|blank 0 20s; down 1 8s]; wardens restarted 2s; wait 60s";
    perform(variant(text, seed), seed, traced, false, async |stage| {
        stage.oracle().is_in_doubt = false;
        stage.play("a list; a:other list").await;
    })
});

// The leader reaches only the server of a first seal, or of a first single copy. That server then loses its memory, and
// the disks go back. The other servers prove that log, so the seal must not have been confirmed.
play!("groups/unmarked-share", "3 servers, steady: a join 1h; a seal 0; [wait 0s|a pair 1,2]; a grab 2; wait 2s; wardens saved;
    leader cut 0,1 10s; wait 2s; a may within 3s seal; leader killed 12s; blank 2 1s; wardens restored 10s; wait 40s; a list");

// Only one server of two has a share's mark, and loses it. The other cannot prove the old disks, so the group is flagged.
play!(
    "groups/half-is-no-proof",
    "2 servers, steady: a join 1h; a seal 0; wait 2s; wardens saved; down 0 8s; a seal 1; wait 2s;
    leader killed 12s; blank 1 1s; wardens restored 10s; wait 40s; a list"
);

// The disks go back unnoticed, and every server loses its memory. A running member gets no empty list.
play!("groups/member-outlives-all-proof", "[1 server, steady: let L 0|3 servers, steady: let L 0,1,2]; [wait 0s|b:other join 1h];
    wardens saved; a join 1h; a seal 0; leader killed 5s; blank $L 1s; wardens restored 2s; wait 40s; a too-late list");

// A power cut strikes everything, and one server stays away. It has lost its memory too, or has not. Nobody runs a command, and new jobs run.
play!("groups/power-cut", "[3 servers, steady: let L 0,1 S 2|5 servers, steady: let L 0,1,2,3 S 4];
    a join 1h; a seal 0; a seal $S; a crash; leader killed 5s; blank $L 1s; [down $S 120s|blank $S 120s]; wardens restarted 2s; wait 40s; deciding;
    b start; b:other join 1h; b:other seal 0; b:other read; b:other list; b:other close; b:other join 1h; b:other seal 0; wait 120s; b:other list; b join 1h; b list");

// The same on disks that have gone back unnoticed, so the server that stayed away is ahead. New decisions overtake its mark's index.
// It keeps its mark and its parcel until an operator recovers, and the parcel's group then says that it was forgotten.
play!("groups/return-while-ahead", "3 servers, 96 slots, steady: [wardens saved; a join 1h|a join 1h; wardens saved]; a seal 2; a exit; wait 4s; leader killed 5s;
    blank 0,1 1s; down 2 60s; wardens restored 2s unattended; wait 40s; deciding; b start; 9 times b:other% join 1h then b:other% seal 0;
    [wait 0s|leader killed 25s]; ahead 2 90s; holds 2 1; recover; wait 5s; b join 1h; b list; b read; holds 2 1");

// That server has the only map that leads to a moved parcel. Neither a command nor a new client may replace that map.
play!("groups/forgotten-move", "3 servers, steady: a join 1h; a seal 0; [wardens saved; drain 1|drain 1; wardens saved]; drain 0; moved; wait 9s; holds 0 0; a exit;
    leader killed 5s; blank 0,1 1s; down 2 60s; wardens restored 2s unattended; wait 40s; deciding; [wait 0s|wardens restarted 1s]; wait 25s;
    & same-map 2 15s; [rack 0 east|b start]; await; recover; safe; c start; c read 0; c join 1h; c list");

// A close gives up on a silent server, and the wardens then lose it from their disks. The group stays closed.
play!("groups/failed-close-is-forgotten", "3 servers, steady: a join 1h; [a seal 0|wait 0s]; a seal 2; [wait 0s|wardens saved]; [down 2 20s; wait 2s|freeze 2 20s];
    a cannot close; over; a:other join 1h; a:other seal 0; a:other free; a exit; wardens restored 1s; wait 35s; b start; b fresh; sealed 0");

// Old or empty disks start beside servers that all answer. Nothing is decided for as long as no operator comes.
play!("groups/no-decision-before-a-recovery", "[1 server|3 servers], steady: [wait 0s|wardens saved]; a join 1h; a seal 0; a seal 0; wardens restored 1s unattended;
    wait 5s; b cannot join 1h; a cannot list; a cannot close; a read; a free; [wait 0s|leader killed 1s|wardens restarted 1s]; ahead 0 60s; waiting; sealed 1;
    recover; deciding; b join 1h; b tidy");

// The leader is cut off between a rebuild and its marks, so the command must not succeed.
play!(
    "groups/unmarked-recovery",
    "1 server, steady: a join 1h; a seal 0; wardens restored 1s unattended; wait 2s;
    & at verb leader 0 0 cut_both 20s settings; recover; wait 25s; recover; a list"
);

// The leader is slow to reach the server of a first seal. That server must show the share's mark, since the others may lose theirs.
play!("groups/share-before-its-own-mark", "3 servers, steady: a join 1h; a grab 2; wait 2s; wardens saved; leader far 100ms from 2; let N [#4];
    [leader reset; wait 0s~1s|& rack 0 east; wait 0s~20ms]; a seal; ahead 2 0s; leader killed 5s; blank 0,1 1s; down 2 40s; wardens restored 2s; wait 60s; a list");

// A rebuild waits for a silent server, which alone knows a group.
play!("groups/recovery-beside-a-silent-server", "3 servers, steady: a join 1h; a seal 2; a exit; down 2 30s; wardens restored 1s unattended; wait 2s;
    recover; waiting; wait 30s; recover; b start; b join 1h; b tidy");

// That server is found to be ahead while a new job runs. It may have an earlier group of that name, so the job's list waits for the recovery.
play!("groups/new-group-beside-a-server-ahead", "3 servers, steady: wardens saved; a join 1h; a seal 2; a exit; wait 4s; leader killed 5s; blank 0,1 1s; down 2 45s;
    wardens restored 2s unattended; wait 40s; b start; b:other join 1h; b:other list; wait 10s; [wait 0s|down 2 10s; leader killed 1s];
    b:other cannot list; wait 15s; recover; b:other list");

// The one server that is ahead reboots. The wardens have seen it, so they must not go on as after a power cut.
play!("groups/server-ahead-loses-its-memory", "2 servers, steady: wait 2s; wardens saved; down 0 8s; a join 1h; a seal 1; a exit; wait 2s; leader killed 12s; wait 8s;
    wardens restored 1s unattended; wait 4s; waiting; blank 1 1s; [wait 0s|leader killed 1s|wardens restarted 1s]; wait 40s; waiting;
    recover; wait 30s; risky; b start; b join 1h; b list");

// Most servers are silent, so the leader is new and has left no marks, or cannot mark another job's group.
// A group that has parcels can still be joined, but gets no longer keep time.
play!("groups/join-beside-most-servers-down", "3 servers, steady: a join 10s; a seal 0; down 1,2 20s;
    [leader killed 1s|c:other cannot within 3s join 10s]; wait 2s; b within 3s join 10s; b within 3s list; b cannot within 3s join 1h");

// A leader is deposed while its mark is on a slow way. Its warden applies the next leader's decisions before the reply comes.
scene!("groups/mark-never-falls", 0..2, |seed, traced| {
    let text = "1 server, steady: a join 1h; a seal 0; wait 2s; [leader far 600ms for 2s|leader cut 0 600ms];
        & a:other may join 1h; wait 20ms; leader deposed 5s";
    perform(variant(text, seed), seed, traced, false, async |stage| {
        let (world, council) = (stage.world(), &stage.world().council);
        let order = Order { nonce: 0, command: Command::Groups(Change::AcceptLoss) };
        council.decide(|state| state.decide(order)).expect("there is a pool");
        let later = council.state.borrow().mark();
        world.node.set_word(Layout::MARK_WORD, later);
        council.leaders.borrow()[0].state.replace(council.state.borrow().clone());
        for _ in 0..3_000 {
            world.sleep(ms(1)).await;
            if world.node.word(Layout::MARK_WORD) < later {
                world.fail("guessed", "a server's mark has fallen".into());
            }
        }
        stage.play("await").await;
    })
});
