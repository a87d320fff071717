# Listed pairs vanished with one server

An independent test of the core found it. A writer was killed among its puts of pairs, and its successor listed and read them. One server was then lost. Some of the listed parcels were `Gone`, and the next list lacked them with no error. Pauses in place of the kill and the loss gave a short list too.

**Cause.** A pair is listed as soon as its first root is sealed. The second root stands in for that only after a further CAS, the pairing. A searcher makes up for a dead sealer's pairing, but only once its lease has expired.

**Fix.** A list pairs the second root of each pair that it has found only by the first. It then reads the map on that server, as a sealer does. If a server that it has read is lost by then, or does not answer, the list begins again.

Two other ways were rejected, by reasoning alone:

- A list could wait if it skips a server and sees an unpaired root. But a server that dies under any writer leaves such roots, so lists would give `Busy` until its removal. `pairs/list-after-a-failed-seal` forbids that.
- A list could leave out a pair until it is paired. A parcel of a seal that has failed would then turn up after its own client's list.

**Cost.** A list that finds both roots of each pair sends nothing more. Otherwise it takes up to three more round trips to each server concerned, and up to two for each further 512 such pairs. That happens beside running writers. These are counts from the code, and nothing was timed.

**What is left.** A list that skips the second root's server cannot pair that root, and cannot tell that the put is unconfirmed. If that server returns, and the other falls silent before anybody has paired the root, the next list lacks the parcel. That takes a sealer that has stopped and two faults in a row. It is known only from reading.

**Tests.** `seals/listed-before-the-pairing` catches `listed-pair-stays-unpaired`. The lists of `pairs/death-in-a-seal` now pair what the searcher should, so `second-root-stays-unpaired` has a new scene, `seals/paired-by-a-searcher`.
