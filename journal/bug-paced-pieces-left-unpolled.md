# A paced read ignored its first pieces until its last was answered

**Who found it.** The project's own tests.

**How it showed.** The storm test failed now and then. After all faults had healed, one client could
neither read its pages on one server nor was told that its lease was lost. Others had reclaimed its
seat on that server alone, at the moment of the kill that is aimed at `adopt.read`.

**The cause.** A long READ is posted in pieces, with a probe between them. `post_paced` looked at the
pieces' replies only after the last piece had been answered. The lab aims a kill by posting part of a
work list, holding all later lists up, and killing the process when the reply to that part is taken.
If the part was a first piece, nobody took its reply. So the client lived on with a session that
neither answered nor failed. The test passed whenever the victim was killed later for another reason,
or the list that was hit had one piece.

No real transport behaves so: a session fails after a second without progress, whether or not its
replies are taken. The hang needed a layer around the session, such as the lab's.

**The fix.** A paced read takes each piece's reply as it comes, and fails as soon as a piece does. The
aimed kill now strikes, and the storm test is unchanged. The lab still relies on every aimed list's
reply being taken, which `Session::post` does not ask of its callers.

**The test.** `the_outcome_of_a_piece_is_seen_without_waiting_for_later_replies`, in
`crates/protocol/src/connection/pacing.rs`.

**The cost.** None. The same verbs are posted at the same times.
