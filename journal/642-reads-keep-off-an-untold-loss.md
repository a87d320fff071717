# 642. Reads keep off a server whose loss is untold

**Status:** replaced by [entry 741](741-a-read-takes-any-held-copy.md). It had replaced the last part of [entry 590](590-appends-keep-off-an-untold-loss.md).

## The problem

The thread that tends streams may restore a copy to a server whose lost lease no caller has been told of. A user's read could then succeed there, against promise 1.

| Option | Verdict |
|---|---|
| That thread keeps off such a server | It could not repair a pool of two, against promise 7. |
| Every read gives the notice | A job with two copies would fail at its first loss. |
| **A read uses the other copy, and gives the notice if no other will do** | Chosen. It is the rule that appends follow. |

## The cost

After a second loss, or a drain to such a server, one read can fail with `LeaseLost` although no byte is lost. The reader's position stays, and the next call succeeds.
A read of lost bytes names the same lease again, which is how DataFusion's adapter tells the two apart. Other programs must repeat the call themselves.

## Why a client that is cut off can still read a freed copy

We looked at that limit too, and it stays. Let a parcel have copies on servers A and B, and let a client reach only A. Compare two runs.

1. B and the wardens have failed. Promise 7 says that the client can read the parcel, and reads need no warden.
2. They are only cut off. The wardens replace A's copy, as promise 7 demands, and another client then frees the parcel.

The client and A get the same messages in both runs, for any length of time. So the read succeeds in the second run too, unless the free waits for A.
A dead server would then block the free of every parcel that it ever had, and giving it up by force would bring the same two runs back.
A lease on the map would end the first run's reads instead. The bytes that are read are exactly the sealed ones, since A's copy keeps its pages until it is swept.
