# A paused client can trust a retired key (open)

**Who found it.** A review of the documented limits.

**How it shows.** A client with both keys in its file is paused until it has no lease, and the wardens restart meanwhile. `key status` passes. The client then wakes, and writes to a node that has only the retired key. The case is `paused_client_trusts_a_retired_key`.

**Cause.** The wardens know such a client only by its connection. [The client cannot tell](bug-retired-key-was-still-trusted.md) that node from one that has yet to get the new key.

**What we considered.** None of these was built.

| Idea | Why not |
|---|---|
| A client stops trusting the old key at a node that has once proved the new one. | It does nothing at the other nodes, nor if the client got its file first. It also locks clients out when an operator calls a change off. |
| A client that was away for a lease trusts the old key only once somebody vouches for that under the new one. | A client whose file came first would refuse the whole pool after a short outage. And a new process with the same file would trust the old key all the same. |
| The wardens store their clients in the log. | A machine that died in silence would fail `key status` for ever, and a new process is still missed. |
| `key add` writes an end for the old key into the file. | It must allow days for a change, so it only bounds the danger. The last release also refuses a file with an unknown line. |

The danger lies in the outdated file, and a paused client is only one of its readers. A running client with two keys reads its file every second, so copying the file everywhere ends it.
