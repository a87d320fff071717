# Restarts evict a client that has just become distant

**This is open.** An audit of the checkers found it: an excuse had been added for seed 700001891 of `delays`.

**How it shows.** A client's round trip grows to 0.3 s during its server's outage. It wins the first CAS of its resume, and the node then keeps restarting, with lives of just over a second. A nearby watcher fences the client.

**The cause.** Only a CAS that leaves the lease word `Live` publishes the holder's distance, and that is a resume's last. So the watcher takes the client for a near one, which would have got in.

**Options, of which none was built.**

- The first CAS could publish the distance. But its FAA lands even if the seat has a new holder, which is likeliest in a resume. A sum of over 30 steps reads as zero, so that would cost a distant successor its protection for two renewals. And a client corrects nothing while a renewal is in doubt, as one often is after a broken session.
- The list after the first CAS could publish it. That is safe, but only shortens the window.

No option helps a client whose link has slowed, and which then lands no verb at all. It leaves the same bytes as a near client that has died.

**The test** is `hazards/newly-distant-holder`, which is expected to fail. The checker's excuse is gone.
