# Restarts evict a client that has just become distant

An audit of the checkers found it: an excuse had been added for seed 700001891 of `delays`.

**How it shows.** A client's round trip grows to 0.3 s during its server's outage. It wins the first CAS of its resume, and the node then keeps restarting, with lives of just over a second. A nearby watcher fences the client.

**The cause.** Only a CAS that leaves the lease word `Live` publishes the holder's distance, and that is a resume's last. So the watcher takes the client for a near one, which would have got in.

**Two options that we did not build.**

- The first CAS could publish the distance. But its FAA lands even if the seat has a new holder, which is likeliest in a resume. A sum of over 30 steps reads as zero, so that would cost a distant successor its protection for two renewals. And a client corrects nothing while a renewal is in doubt, as one often is after a broken session.
- The list after the first CAS could publish it. That is safe, but only shortens the window.

**The fix.** A CAS of the sequence word cannot strike a successor. `fence_own_generation` first calls `Lease::publish_distance`. That costs a resume a few more verbs, only if its distance has grown.

Without it, all 16 seeds of the scene fail. With it, 200 pass, and so do the first seed and the tested seeds of every other scene.

No option helps a client whose link has slowed, and which then lands no verb at all. It leaves the same bytes as a near client that has died.

**The test** is `hazards/newly-distant-holder`, with the planted bug `resume-hides-its-distance`. The checker's excuse is gone.
