//! One name means one group at a time, and a handle means its own group for good.

// A member of the first run sleeps through its close. Nobody's later close may touch the second run.
play!("groups/late-close", "3 servers:
    down 1 4s; a join 1h; b join 1h; b cut 0,2 [1ms|3s|9s]; b alone [1ms|9s]; a close; c join 1h; wait 3s;
    c seal 0; c seal 1; 3 times a close then b may close then wait 2s; c list; b too-late list");

// The same when the first run has ended by itself, or all its servers are new, or its successor has lost one.
play!(
    "groups/close-long-after",
    "2 servers:
    a join 20s; [a close|a pause 60s; expires]; [wait 0s|replace 0,1|wipe 0];
    b join 1h; b seal 0; b seal 1; [wait 0s|wipe 0]; wait 25s; a close; a close; b list"
);

// A group ends while one of its servers is down. The next run gets a whole, empty group, and the
// remnant goes when its server is back.
play!("groups/remnant", "3 servers:
    a join 4s; a seal 0; a seal 1; down [0|1] 9s; [a cannot close|a leave; wait 4s; lapsing]; wait [4s|7s];
    b join 4s; wait 3s; b seal 0; b seal 1; a may close; wait 12s; b tidy");

// The next run reaches only the server that the close has missed.
play!("groups/closed-remnant", "2 servers:
    a join 1h; a seal 0; a seal 1; c join 1h; c grab 1; down 1 6s; a cannot close; wait 4s; down 0 1s;
    c too-late seal; b join 1h; wait 3s; b seal 1; wait 5s; b tidy");

play!("groups/seal-after-a-close", "3 servers:
    b join 1h; [wait 0s|b seal 0]; b grab 0; a join 1h; a close; down 2 20s; b too-late seal; back 5s");

// Members begin on the two sides of a partition, or beside servers that are down. They have one group,
// and either keeps all of it.
play!("groups/partition", "3 servers: [let X a Y b|let X b Y a];
    a cut 1,2 8s; b cut 0 8s; wait 4s; & a join 4s; b join 4s; await; b seal 1; wait 2s; a seal 0; wait 3s;
    $X leave; wait 12s; $Y list");

play!("groups/stranded-member", "3 servers:
    a cut 0 5s; wait 2s; a join 4s; a seal 1; a seal 2; down 1,2 16s; b join 4s; b cannot list; wait 16s;
    b seal 0; wait 12s; a list");

play!("groups/stranded-close", "3 servers:
    a cut 0 5s; wait 2s; a join 4s; a seal 1; a seal 2; down 1,2 16s; b join 4s; b cannot close; wait 13s;
    back 6s; a too-late list");

play!(
    "groups/most-servers-down",
    "4 servers, steady:
    down 3 20s; a join 1h; a seal 2; down 2 20s; a seal 0; a:other join 4s; down 1 20s; a join 1h;
    b join 1h; b seal 0; a seal 0; a:other cannot seal 0; a cannot list; wait 22s; a list; a:other list"
);

// Every server but the one with the parcel is wiped, replaced or new, and that one is silent when the job
// starts again. The job must not get an empty group.
play!("groups/outvoted", "[3|4|5] servers:
    a visit 1h; a join 1h; a seal 0; a exit; wait 6s;
    [wipe 1,2|& wipe 1; wipe 2; await|replace 1,2|abandon 1; add 1; abandon 2; add 2]; b start; down 0 8s;
    b join 1h; b cannot list; wait 6s; b list");

play!("groups/outgrown", "3 servers:
    drain 1,2; remove 1,2; off 1,2; a start; a join [1h|20s]; a seal 0; a leave; [add 1,2|& add 1; add 2; await];
    b start; down 0 12s; b join 1h; b seal 1; b cannot within 1s list; wait 14s; b leave; wait 40s; b join 4s; b list");

// The same, but the next run is cut off from the old parcel for longer than the keep time, and seals its own.
play!(
    "groups/hidden-parcel",
    "3 servers:
    a join 20s; a seal [2|0]; a leave; b cut 2 [16s|60s]; b join 20s; wipe 0,1; wait 4s; b seal 0;
    [wait 60s|40 times a:other% visit 4s then wait 1.5s]; wait 4s; b list"
);

play!("groups/close-beside-a-hidden-parcel", "3 servers:
    a join 1h; a seal 2; b cut 2 20s; a cut 0,1 20s; wipe 0,1; wait 4s; b join 1h; b seal 0; [a may close|b may close];
    wait 20s; c join 1h; c seal 2; a close; b close; wait 5s; c tidy");

// A member misses the replacement of every server that it knows, twice over.
play!("groups/missed-replacements", "4 servers:
    drain 1,2,3; remove 1,2,3; off 1,2,3; a start; a join 20s; a cut 1,2 60s; add 1,2; wait 2s; drain 0; remove 0;
    b start; b join 20s; b seal 2; drain 1; remove 1; [wait 0s|a cut 3 150s]; add 3; wait 60s; b crash; wait 60s;
    a list; a leave; expires");

// A whole run of the job, or a close and the next run, happens while one message of a call is held up.
play!(
    "groups/overtaken-join",
    "2 servers, steady: [wait 0s|b join 1h; b seal 1];
    & at point [#6] 8s then b join 1h then b seal 0 then b close then c join 1h then c seal 0,1;
    a join 1h; await; a may seal 1; a may list; wait 4s; c join 1h; c tidy"
);

play!("groups/overtaken-seal", "2 servers, steady: a join 1h; b join 1h; a grab 1;
    & at point [#8] [1s|8s] then [wait 0s|leader deposed 0s] then b close then c join 1h then c seal 1;
    a may seal; await; a may list; wait 6s; c join 1h; c tidy");

play!("groups/overtaken-call", "2 servers, steady: a join 1h; b join 1h; b seal 0;
    & at point [#8] 8s then [wait 0s|leader deposed 0s] then b may seal 1 then b close then c join 1h then c seal 0,1;
    a may [list|close|leave]; wait 10ms; await; wait 6s; c join 1h; c tidy");

// The same between any two verbs of a seal.
play!("groups/seal-across-a-close", "2 servers, steady: a join 1h; b join 1h; [let S 0 P 0,1|let S 1 P 0,1|let S 0 P 0]; a grab $P;
    & at verb a $S [#12] [pause 700ms|stall 1500ms|pause 5s|crash 0s] seal then b close then c join 1h then c seal 0,1;
    a may seal; a may read 0; await; wait 10s; c join 1h; c tidy");

// Members that are near and far start one job at once, each cut off from some servers.
play!("groups/racing-creators", "[3|5] servers: let K [4s|1h];
    a far 0s~40ms; b far 0s~5ms from 0; c far 40ms from 1; a cut 0 3.2s; b cut 1,2 3.2s; wait 2s;
    & at point [#8] 700ms then wait 1ms~700ms; & a join $K; & b join $K; & wait 0s~200ms then c join $K; d join $K;
    await; wait 4s; & a seal 0; & b seal 0; & c seal 2; d seal 1; await; a list; b list; c list; d list");

play!(
    "groups/racing-a-close",
    "[1|2|5] servers: let T [1ms|100ms|1s];
    a far 0s~40ms; b far 0s~5ms; c far 0s~40ms from 0; a join 1h; b join 1h; a seal 0;
    & at point [#6] 2s then wait 1ms~1.9s; & wait 0s~$T then a close; wait 0s~$T; c join 1h; await;
    wait 0s~3s; b too-late list; c may list; b join 1h; b tidy"
);

play!("groups/ended-by-name", "2 servers:
    a join 1h; a:other join 1h; a seal 0; a seal 1; a:other seal 0; a:other seal 1; end; wait 1.5s~4.5s;
    a too-late list; a:other tidy; a:other close; back 5s");

play!("groups/evicted", "2 servers:
    a join 1h; a seal 0; a evict; wait 3s; a evicted join 1h; a evicted list; b join 1h; b list; a evicted close");
