//! The wardens fail: they lose their majority, their leader acts on when it is deposed, or their disks go back.

use super::stage::{HOUR, perform};

// Parcels are still read, freed and sealed where the group has a share. Keep times stand still.
play!("groups/no-majority", "2 servers, steady: a join 4s; a seal 0; a seal 0; b join 4s; a:other join 4s; a:other seal 1; a:other leave;
    leader [killed|deposed] 60s; a free; b seal 0; c read; c cannot join 4s; a cannot list; a cannot seal 1; a [leave|crash]; b crash;
    wait 50s; sealed 3; c join 4s; c list; c:other join 4s; c:other list");

// A close that the wardens have not confirmed may be repeated.
play!(
    "groups/close-without-a-majority",
    "2 servers, steady: a join 1h; a seal 0; leader killed 8s; a cannot close; a read; a close; back 5s"
);

// A member leaves, or gives up on a join, while nobody can hear of that. It runs on, and must keep no group.
play!("groups/unheard-leave", "1 server, steady: a join 4s; a seal 0; [leader killed 15s|a alone 15s]; [a leave|a leave; a cannot join 4s];
    wait 12s; lapsing; back 14s");

play!(
    "groups/abandoned-join",
    "1 server, steady: b join 4s; b seal 0; let T [2s|12s]; wait 4s; & at point [#6] $T then wait $T;
    a may within 1s visit 4s; await; b leave; expires"
);

// The keep time is neither cut short nor begun again by a change of the leader.
play!(
    "groups/failovers",
    "2 servers, steady: a join 20s; a seal 0; a [leave|crash];
    & 4 times wait 4s then leader [killed|deposed] 1s; expires after 8s"
);

play!(
    "groups/cold-start",
    "3 servers, steady: a join 4s; a seal 0; a seal 2; [wait 0s|down 2 8s]; wardens restarted 1s; wait 20s; a list; a crash; expires"
);

// The leader fails at each point of each call, which must then end well under the next.
play!("groups/leader-fails-in-a-call", "2 servers, steady: a join 4s; a seal 0; a:other join 4s; a:other seal 0;
    & at point [#10] 3s then [leader killed 1s|leader deposed 1s|leader deposed 0s then wait 3s|wardens restarted 1s];
    [b join 4s|a seal 1|a list|a close; a join 4s]; wait 1ms; await; wait 6s; a:other close; a tidy");

// The leader dies or sleeps between any two verbs as it opens or ends a share. Meanwhile its successor gives
// the server's one place to the job's next run. The old leader's late verbs must spare that.
play!(
    "groups/leader-sleeps-in-an-end",
    "1 server, 4 slots, [tcp|no-keep-alive], steady: a join 1h; a seal 0*2; a seal 0;
    & at verb leader 0 [#24] [crash 0s|pause 2s|pause 20s] then leader deposed 1s; a close; await;
    b join 1h; b seal 0*2; wait 25s; b tidy"
);

play!("groups/leader-sleeps-in-an-opening", "1 server, 4 slots, [tcp|no-keep-alive], steady: a join 1h; b join 1h;
    & at verb leader 0 [#4] [crash 0s|pause 2s|pause 20s|stall 20s] share then leader deposed 1s then b close then b join 1h then b seal 0;
    a may seal 0; await; wait 25s; b join 1h; [b tidy|wardens restored 1s; wait 3s; b list]");

// A deposed leader has seen a group without members, and must not end it under the next.
play!(
    "groups/deposed-leader-counts-on",
    "2 servers, steady: a join 4s; a seal 0; a leave; wait 2s; leader deposed 0s; b join 4s; wait 20s; b list"
);

// A leader that reaches few servers must not take its blindness for the members' absence.
play!("groups/leader-cut-off", "3 servers, steady: a join 4s; a seal 0; [wait 0s|a alone 30s]; [leader cut 0 30s|leader cut 0,1 30s|leader cut 0,1,2 30s|leader pause 30s];
    wait 36s; a list");

// The wardens' disks go back, or are empty. A list says so or is whole, also while the evidence is on a silent server.
play!("groups/old-disks", "3 servers, steady: [wait 0s|wardens saved]; a join 1h; a seal 0; [wait 0s|wardens saved]; a seal 2; [wait 0s|a exit];
    [wait 0s|down 2 10s|wipe 2]; wardens restored 1s; b start; 4 times b may within 3s join 1h then b may within 1s list; wait 10s; b join 1h; b list");

// They have forgotten a member, or a longer keep time, or that a group was closed and its name used again.
play!("groups/forgotten-member", "2 servers, steady: [wait 0s|b join 4s; b seal 0; wardens saved]; a join 4s; a seal [0|1]; b crash; wait 4s;
    wardens restored 1s; wait 90s; a list; a crash; expires");

play!(
    "groups/forgotten-keep-time",
    "2 servers, steady: a join 4s; a seal 0; wardens saved; a join 1h; [wait 1s|a seal 1]; a exit;
    wardens restored 1s; wait 90s; b join 4s; b list"
);

// No server of the group can store the longer keep time, or it is forgotten the moment that it is confirmed.
play!("groups/keep-time-beside-a-silent-share", "3 servers, steady: a join 4s; a seal 0; [wait 0s|wardens saved]; [wait 0s|down 0 8s; wait 2s|freeze 0 8s];
    b join 1h; leader killed 9s; a exit; b exit; wardens restored 9s; wait 90s; c start; c join 4s; c list; c read");

// The share that has stood in for the silent one goes, and the keep time is on a server at every moment.
play!("groups/stopgap-leaves", "3 servers, steady: a join 4s; a seal 0; freeze 0 3s; b join 1h;
    [wait 10s; down 1 20s; wait 3s; b within 3s close|wait 2s~5s; leader killed 9s; a exit; b exit; wardens restored 9s; wait 90s;
    c start; c join 4s; c list; c read]; let N [#4]; wait 0s");

// A group expires beside a silent server, which is surveyed first or last in a rebuild. The group stays ended.
play!("groups/expiry-outlasts-a-rebuild", "3 servers, steady: a join 4s; a seal 0; a seal 1; a seal 2; a exit; wait 1s; down 2 20s; kept; wait 15s; holds 0 0;
    leader killed 3s; wardens restored 3s unattended; wait 4s; leader far 50ms from [0,1|2]; recover; wait 1s;
    b start; b join 4s; b seal 0; b:other join 4s; wait 15s; sealed 1; b list; b:other list");

play!(
    "groups/forgotten-visit",
    "2 servers, steady: a join 20s; a seal 0; a leave; wait 16s; wardens saved;
    a join 20s; a seal 0; a exit; wait 4s; wardens restored 1s; wait 12s; b join 20s; b list"
);

play!("groups/forgotten-close", "2 servers, steady: a join 1h; a seal 0; wardens saved; a close; b join 1h; b seal [0|1]; [wait 0s|b exit];
    wardens restored 1s; wait 5s; a may seal 0; a may list; a may close; c join 1h; c list");

// The members of a group that has no parcel yet must not end up in two groups.
play!(
    "groups/forgotten-empty-group",
    "2 servers, steady: a join 1h; wardens restored 1s; wait [1s|5s]; b join 1h; a may seal 0; b seal 1; a may list; b list"
);

// A group that the wardens find on the servers still expires.
play!(
    "groups/found-group-expires",
    "2 servers, steady: a join 4s; a seal 0; a crash; wardens restored 1s; expires after 33s"
);

// The one server that could have shown what they have forgotten loses its memory first.
play!(
    "groups/evidence-is-lost",
    "3 servers, steady: a join 1h; a seal 0; wardens saved; a seal 2; a exit; wait 4s; down 2 4s;
    wardens restored 1s; wait 3s; [wipe 2|abandon 2]; b start; b join 1h; b list"
);

// A member's departure is held up for so long that it has joined again.
play!("groups/late-leave", "1 server, steady: a join 20s; a seal 0; wait 4s; & at point [#4] 12s then wait 12s; a leave; wait 1ms;
    a join 20s; await; wait 60s; a list");

// The wardens lose their disks just when a late WRITE has spoiled a group's label. The job's next run cannot
// get that group, and must be told.
scene!("groups/spoiled-label", 0..2, |seed, traced| {
    let text = "2 servers: a join 1h; a seal 0; a exit; wait 4s";
    perform(text.into(), seed, traced, false, async |stage| {
        let node = &stage.world().node;
        node.set_word(node.layout.group_label(0), 0);
        stage.play("wardens restored 1s; b start").await;
        let runner = stage.runner("b");
        let member = runner.client().join_group("job", HOUR).await.expect("a warden leads");
        let listing = runner.client().list_group(&member).await.expect("both servers answer");
        if listing.loss.is_none() && listing.parcels.is_empty() {
            stage.world().fail("parcel_gone", "a job gets an empty group, and no warning".into());
        }
        stage.play("end").await;
    })
});

// The leader has had the time to mend that label, so the job's next run gets its group.
scene!("groups/label-is-mended", 0..2, |seed, traced| {
    let text = "2 servers: a join 1h; a seal 0; a exit; wait 4s";
    perform(text.into(), seed, traced, false, async |stage| {
        let node = &stage.world().node;
        node.set_word(node.layout.group_label(0), 0);
        stage.play("wait 12s; wardens restored 1s; b start; b join 1h; b list").await;
    })
});

// A cold start forgets a member that runs, but reaches no warden. It reaches them in the end, or crashes first.
play!("groups/forgotten-member-without-a-warden", "1 server, steady: a join 4s; a seal 0; wardens saved; b join 4s; a exit; wait 1s;
    b alone 60s; wardens restored 1s; wait 20s; [wait 0s|leader killed 1s]; wait 30s; sealed 1; [wait 20s; b list; b leave|b crash; wait 2s]; expires after 4s");

// The same member reaches only a server that the wardens do not.
play!("groups/forgotten-member-behind-a-cut", "3 servers, steady: a join 4s; a seal 0; a leave; wait 1s; wardens saved; b join 4s; wait 1s;
    b alone 60s; b cut 0,1 60s; wardens restored 1s; wait 1.1s; leader cut 2 58s; wait 50s; sealed 1; wait 20s; b list; b leave; expires after 4s");

// A client with a long lease has crashed before a cold start. A group that is made afterwards cannot be its own.
play!(
    "groups/new-group-beside-a-sleeper",
    "1 server, 120 s to a term, steady: b crash; wardens restarted 1s; wait 10s;
    a join 4s; a seal 0; wait 10s; a leave; expires after 4s"
);

// A cold start is long past when a server falls silent and the leader changes.
play!(
    "groups/grace-ends-by-itself",
    "3 servers, steady: a join 4s; a seal 0; wardens restarted 1s; wait 15s;
    down 2 60s; wait 3s; leader killed 1s; wait 10s; a leave; expires"
);

// An opening fails after its marks. The client asks again only once the group is closed, and may reach the deposed leader.
play!("groups/deposed-leader-is-asked-again", "1 server, steady: a join 1h; b join 1h; a grab 0; wait 2s; let N [#8];
    & at verb leader 0 [0|1] reset 0s share then a pause 2s then wait 1s then leader deposed 0s then b close; a may seal; await; wait 1s; sealed 0");

// The leader sleeps just before it reads the table in an end. Only some seeds let it go on before it learns that it is deposed.
play!("groups/leader-sleeps-before-the-table", "1 server, 4 slots, [tcp|no-keep-alive], steady: a join 1h; a seal 0*2; a seal 0; let N [#16];
    & at verb leader 0 [2|3|4] pause 2s then leader deposed 1s; a close; await; b join 1h; b seal 0*2; wait 5s; b tidy");
