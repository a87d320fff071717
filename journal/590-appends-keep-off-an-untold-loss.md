# Appends keep off a server whose loss is untold

## The problem

Promise 1 says that a client which has lost a lease is told before any further call on that server succeeds. [Streams with two copies or an overflow](541-a-stream-keeps-its-own-copies.md) passed the notice by,
so their appends could succeed there first. No byte was wrong, but a holder of plain pages could take a good append as a sign that its pages were well.

| Option | |
|---|---|
| Weaken the promise | No. |
| Every append gives the notice | A job with two copies then fails at the very loss that it has paid to survive. |
| Keep off the server, and use the overflow if no other is left | A program that has only streams never takes the notice. After one long pause it would spill to disk for ever, without a word. |
| **Keep off the server, and give the notice if no other will do** | Chosen. The overflow must then not swallow that error, as it does every other. |

A server that is still silent causes no notice, since it would not do either.

## What stays

The thread that restores copies is no call of a user's, so it still uses such a server. It could not repair a pool of two otherwise. A reader may then be served from that new copy before the notice is given.
Refusing it would fail a stream at the loss of a second server, although both losses were survived.

[Entry 642](642-reads-keep-off-an-untold-loss.md) has since made reads keep off too.
