//! The leader's round trips do not set the rate of its moves, and that rate holds up nothing else.

// 117 MiB pass from one source to one host. With 1 MiB under way, that takes 19 s.
play!("moves/distant-repair", "3 servers, 32768 pages, 256 to a batch, 512 slots, steady: a join 1h; 30 times a pair 0*1000,1*1000; a exit;
    leader far 25ms; wait 5s; down 0 60s; wait 12s; whole 13s; wait 60s");

// Each group needs a seal of its own, on the only host. One seat takes over 20 s for those.
play!("moves/distant-repair-of-many-groups", "3 servers, 40960 pages, 256 to a batch, 4096 slots, 64 seats, steady: a each 500 1 join 1h;
    a each 500 1 pair 0,1; a exit; leader far 10ms; wait 5s; down 0 60s; wait 12s; whole 15s; wait 60s");

// If one seat frees the replaced parts, this takes 22 s.
play!("moves/distant-drain-of-small-parcels", "3 servers, 16384 pages, 256 to a batch, 8192 slots, 128 seats, steady: a join 1h; 4000 times a seal 0; a exit;
    leader far 20ms; wait 5s; drain 0; wait 18s; holds 0 0");

// The leader's links shrink while it has many bytes under way. It goes on answering, and the drain ends.
play!("moves/link-narrows-in-a-drain", "4 servers, 40960 pages, 256 to a batch, 1024 slots, 64 seats, steady: a join 1h; 12 times a pair 0*1000,1*500,2*500;
    leader far 5ms; wait 5s; drain 0; wait 600ms~1500ms; leader kbits 4000; 10 times wait 2s then b:other% within 3s join 4s; wait 200s; holds 0 0; a list");
