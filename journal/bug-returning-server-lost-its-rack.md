# A server whose number was taken lost its rack

**Found by.** An independent test of the operator's tools.

**Symptom.** A server was removed, another machine got its number, and the first was added again. It had no rack, so both copies of a parcel could lie in one.

**Cause.** The map keeps one rack for each number.

**Fix.** The map still knows that the address has been in the pool. If any member has a rack, `server add` then demands `--rack`.

**What is left.** A machine that returns under another address, or after 16 others have had its number, is a new server.

**Cost.** Such a server needs `--rack` even if it had none.

**Test.** `a_server_whose_rack_is_forgotten_returns_only_with_one`, with the planted bug `forgotten-rack-passes-for-none`.
