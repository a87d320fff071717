# A client that its node kept out lost its lease after a minute

**Found by** an audit of the manual's limits. The promises said that a server's outage never costs a lease, and then made two exceptions.

**How it showed.** A node restarts again and again, or has files for under a quarter of its clients. A warden gets through, and a healthy client does not.
After about a minute, that client's pages are given to others.

**Cause.** Such time counted at a sixteenth, so that a dead client's pages would come back in the end. A dead client and one that is kept out leave the
same bytes, so any rate above zero evicts both. A second mechanism, `Doubt`, took some of that time back when a client got in that had waited as long.

**Fix.** No time counts against a client while the node says that it is behind, while clients are coming back from an outage, or in a session of under 1 s.
`Doubt` is deleted. Two kinds of seat have no pages to keep, and are still timed:

- An evicted client's lease runs in full, so `evict` is the operator's way out.
- A reclaimer's runs at a sixteenth. At zero, its death would keep even an evicted client's pages away.

`doctor` fails for a node that stays behind for 5 s, or that ends again within a second of its start.

**Cost.** A dead client's pages wait for as long as the trouble lasts. `doctor` takes up to 1 s longer just after a node's start.

**What is left.** A session of over 1 s counts in full unless the client has published its distance. An independent test found that `evict` and `doctor` give up after 1 s at a node that is out of files, whose turns come every 10 s. So there the only way out is more files.

**Tests.** `lone_warden_in_a_crash_loop` in the simulator's corners keeps a holder out for 129 s, and `kept_out` checks what `doctor` asks. The planted bugs
`brief-sessions-add-up` and `long-queue-evicts` are the old rates. Three scripts demanded a reclaim during endless restarts, which is the loss itself. Two now demand
it within 5 s of the last restart. `death_between_brief_lives` demands it during the restarts, for an evicted client.
A fourth waited for brief sessions to add up to a suspicion, and so never ended. It now erases the tallies instead.
