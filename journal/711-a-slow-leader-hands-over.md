# A leader with a bad link hands over

## The problem

All repairs pass through the leader, which handed over only to a voter that reached more servers. With 5% of its packets lost, it reached them all.
Four servers held 400 pairs of 8 MiB, and one with 1.6 GiB was killed. After 60 s, about 350 pairs still lacked a copy, and a second loss took about 150. With the same loss at a follower, all were back after 18 s.

A lone warden had a second fault. At 10% it sealed nothing for 40 s. A load of 16 MiB was sealed only as a whole, and some session broke first, so the same bytes were copied again and again.

## The decision

**The wardens compare their links in a trial.** A leader whose reading of the rolls took over 10 ms reads up to eight servers 128 times each, for a second at most. If one server's mean is over 5 ms, the other voters do the same.
A voter wins if it is four times as quick for some server, and not four times as slow for any. It must win three trials in a row, and reach as many servers. This covers loss, distance, and a narrow link once a repair queues on it.

The danger is a slowness that belongs to the office, which the next leader would inherit. Three rules keep that from moving the lead.

| Cause | Rule |
|---|---|
| The leader's thread is busy. | The trial samples how late its timers are, and takes four such delays off each READ. |
| Its own copies fill its link. | The bytes that it has copied meanwhile count as read. |
| Anything else. | A warden that has handed over takes part in no trial for two minutes. So each voter gets at most one turn in that time. |

**A copy ends with the first whole part after 2 s,** and those parts are sealed. The rest of the load goes back to the jobs. A healthy load takes far less, so nothing changes for it.

| Option | Why not |
|---|---|
| Hand over when a repair is slow | A slow server slows every leader alike, and the first 13 s of the 60 would be gone before a repair begins. |
| Read TCP's count of retransmissions | It sees neither distance nor RDMA. |
| One mean over all servers | One server with round trips of 450 ms would hide the leader's loss. |
| Let every warden measure all the time | A healthy pool would pay for it. Now only a slow reading starts a trial. |
| Keep a copy's steps from shrinking | That was our first guess for the lone warden. But at 5% it did repair, at about 8 MiB/s. The stall came only when sessions began to break. |

## Results

These are single runs over TCP between network namespaces, on four cores of a busy machine.

| Case | Before | After |
|---|---|---|
| Three wardens, 5% at the leader | about 350 of 400 lack a copy after 60 s | All are back after 18 s, under another leader. |
| One warden, 10%: bytes sealed in 63 s | 32 MiB, and none in the first 40 s | 54 MiB, from 23 s on |
| One warden, 5%: bytes sealed in 57 s | 339 MiB | 353 MiB |

## What is left

A lone warden's repair runs at the speed of TCP on its link, which was about 1 MiB/s at 10%. So it can miss the 60 s. A leader that is short of processor time keeps the lead, since a trial cannot tell that from its own work.
Only the links to the servers are compared, and not those between the wardens.

## Tests

`links.rs` in the wardens' simulation has the handover and the three rules, each with a planted bug. `moves/lossy-leader` has the lone leader, on a narrow link that is reset every 9 s.
