//! Racks that are declared while a client seals its group's first pairs, under a leader that no longer searches.

// The client has not heard of the rack yet.
play!(
    "pairs/rack-before-a-seal",
    "3 servers, steady: rack 0 east; a join 1h; wait 95s; let N [#4]; a grab-pair 0,1; wait 3s~4s;
    & rack 1 east; wait 5ms; a may seal; sealed 0"
);

// The declaration comes at any moment of the seal. The pair is moved, or a list reports the loss of its rack.
play!("pairs/rack-in-a-seal", "4 servers, steady: rack 0 east; a join 1h; wait 95s; a grab-pair 0,1; a far 700ms for 30s; & a may seal;
    let N [#12]; wait 0s~9s; rack 1 east; await; [whole 60s|risky; leader killed 2s; blank 0,1 1s; wait 60s; a list]");
