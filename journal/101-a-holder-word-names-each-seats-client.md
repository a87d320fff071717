# A holder word names each seat's client

**Status:** adopted.

## The problem

Nothing reliable on a server said which client a seat belonged to. Three defects followed from that.

- After a rollback, a new client can make the same steps in the same seat as a client of the lost time. The old client then resumes the new client's seat,
  and pages are lost (`storms`, seed 107909379).
- A failure detector carried the old client's silence over to the new client, and fenced that client early (`pools`, seed 100048390).
- The client's id was stored by a WRITE. Without the keep-alive, a frozen joiner could overwrite the next holder's id, and an eviction then struck that holder.

## The options

All of these were compared on paper.

| Option | Verdict |
|---|---|
| Compare the id in the client info at each resume. | That is the id which a late WRITE can replace, so an innocent holder would lose its lease. |
| Add a large random number to the sequence number at each join. | It needs no new word, but gives an eviction nothing to go by. |
| Draw the whole generation at random. | A late verb would then meet its own generation again once in 65,536 joins, with no rollback at all. |
| A word with the client's id, set by CAS. | A client that joins the same seat twice writes the same value, so a frozen joiner's CAS could still win. |
| A word with 48 bits of the id and the generation of the join, set by CAS. | Chosen. |

## How it is used

**Join.** The joiner reads the holder word before it takes the seat, and later changes it by CAS from that value. It never retries that CAS, because it may itself be the frozen one.
The generation rises by a random 1 to 256, and the sequence number by as much, so the sequence number still shows every wrap.
The random rise helps where the holder word is not read, which is a rollback under a session that survives.

**Resume.** The READ of the holder word is in the same work list as the fence, so a resume has no further round trip. The fence can therefore win on the newcomer's seat.
That costs the newcomer nothing more, because the resumer then poisons the server anyway.

**Failure detector.** A first idea was to forget silence only if the lease word had changed across a new session. That misses a newcomer whose word is identical.
Reading holder words in every scan would double the bytes of watching. So a detector reads them only in a new session's first scan, and once when a seat becomes overdue.
A new session can so lose the first second of a count. The deadline of promise 2 starts anew with a new session in any case.

**Names.** A name is too long for one CAS. Operators see no name while the client info and the holder word disagree, and without the keep-alive a holder checks its name once in 4 s.

## The checks

The scripts in the suite `coincidences` restore the memory again and again until a newcomer draws the old client's very word, which takes 256 tries on average.
Five planted bugs take these rules away one at a time.
