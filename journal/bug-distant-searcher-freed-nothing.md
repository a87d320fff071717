# A distant searcher freed nothing

**Who found it.** An independent tester of groups, on commit ea04bdd8.

**How it showed.** There was no warden, and a client died in a seal or a free. Its pages were still sealed 40 s later, if the client with the highest seat was 0.4 s away.

**The cause.** Only that client searched for such parts. It freed them through a borrowed seat, whose lease is short, and a near client took that seat from it each time.

**The fix.** A client also searches if it is nearer than every client with a higher seat. Clients publish their round trips already. A second tester hid the near client below 40 distant ones, so about sixteen clients that are picked at random now look each second whether they should search. We first let the distant client free through its own seat, but that took 20 to 40 s.

**The test.** `search_from_afar`, in `far_members.rs`, with the planted bugs `only-the-highest-seat-searches` and `only-high-seats-search`.

**The cost.** Where clients differ in their distance, several may read the table of parts after a client has left.
