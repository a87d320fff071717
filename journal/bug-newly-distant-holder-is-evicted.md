# Restarts evict a client that has just become distant

**This is open.** An audit of the checkers found it: an excuse had been added for seed 700001891 of `delays`.

**How it shows.** A client's round trip grows to 0.3 s during its server's outage. It wins the first CAS of its resume, and the node then keeps restarting, with lives of just over a second. A nearby watcher fences the client.

**The cause.** Only a CAS that leaves the lease word `Live` publishes the holder's distance, and that is a resume's last. So the watcher takes the client for a near one, which would have got in.

**Two options that we did not build.**

- The first CAS could publish the distance. But its FAA lands even if the seat has a new holder, which is likeliest in a resume. A sum of over 30 steps reads as zero, so that would cost a distant successor its protection for two renewals. And a client corrects nothing while a renewal is in doubt, as one often is after a broken session.
- The list after the first CAS could publish it. That is safe, but only shortens the window.

**A fix that works, but is not applied.** A CAS of the sequence word cannot strike a successor. `fence_own_generation` calls this method of `Lease` before its loop:

    /// Lets a resume's first list publish a distance that has grown, since the next outage may come before its last.
    /// The seat may have a new holder by now. So these are CASes, for each number that our own FAAs may have left.
    pub fn publish_distance(&self, conn: &Connection, work: &mut WorkList) {
        let Some(ours) = self.sequence else { return };
        let raised = ours.plus(ours.correction(conn.round_trips.get().shortest()));
        if raised.distance() > ours.distance() {
            for landed in 0..=self.proposals.len() as u64 {
                work.cas(
                    conn.layout.sequence(self.seat),
                    ours.plus(landed).0,
                    raised.plus(landed).0,
                );
            }
            work.fence();
        }
    }

Without it, all 16 seeds of the scene fail. With it, 200 pass, and so do the first seed and the tested seeds of every other scene.
It still needs a planted bug, new pins for the seeds that it shifts, a trial on real processes and a second reader.

No option helps a client whose link has slowed, and which then lands no verb at all. It leaves the same bytes as a near client that has died.

**The test** is `hazards/newly-distant-holder`, which is expected to fail. The checker's excuse is gone.
