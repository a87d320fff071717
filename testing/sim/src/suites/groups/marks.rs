//! The wardens believe their log exactly when the servers' marks prove it.

use super::script::variant;
use super::stage::perform;

// A server with a copy of each pair reboots together with the wardens. The other servers prove the log, at once or
// after a provisional map.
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
