//! The only leader has a link that loses packets. Its sessions are slow, and break again and again.

// No session lasts for as long as one load takes. The repair must still end.
play!("moves/lossy-leader", "3 servers, 4096 pages, 256 slots, steady: a join 1h; 16 times a pair 0*100,1*100; a exit; leader kbits 4000;
    wait 5s; down 0 200s; & 20 times wait 9s then leader reset; whole 150s; await; wait 60s");
