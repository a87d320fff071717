# A running client frees the parts of its failed seal

**Status:** adopted, in `parcels/rollback.rs`.

A seal that reached its deadline or lost a lease left parts without a root. No list shows those, and a warden frees them only once their sealer has gone.
[The attack on the engines](240-an-attack-on-the-engines.md) found Spark holding such pages two minutes after a drop. The options were compared on paper.

| Option | Verdict |
|---|---|
| The seal waits until it has cleaned up. | Its deadline would mean nothing while a server is silent. |
| The seal goes on in the background, as Spark's does. | The parts on the servers that answer would stay for as long as one server is silent. |
| A warden frees old parts without a root. | It cannot tell a failed seal from a slow one. |
| **Each server's session frees that server's leftovers.** | A silent server delays only its own parts, or those of a root that is in doubt there. |

A part whose commit is in doubt waits until the driver has ended its request, and until its slot is filled or its claim is closed. A root that turns out to exist keeps its parts, since the caller was told that the parcel may exist.
Every free first compares the nonce. A client that stops leaves the rest to a warden, as before. So does a root in doubt whose server is formatted or removed.

Seeds 340 to 435 of `groups` cut a sealer off at places all through a seal, for longer than its deadline or its lease. Each demands a whole parcel or no part.
