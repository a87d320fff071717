# 310. Ask the hypervisor, and no other server, whether a machine was restored

**Status.** Stands. It replaces the age marks and their witnesses, which [a bug's entry](bug-restored-server-answered.md) describes.

## The problem

A machine that is restored with its RAM lends pages that clients still hold, and lists parcels as they were. Until commit `325c1a76`, each commit left an *age mark* on two other servers, its *witnesses*, and clients asked those before they believed a server.

We knew that this was the wrong mechanism from its history. It was repaired for [a session that survived](bug-session-survived-a-restore.md), [an ended group](bug-restore-raised-an-ended-group.md), [the commands](bug-commands-believed-a-restored-server.md),
[a distant witness](bug-distant-witness-passed-for-silent.md), [a slow one](bug-slow-witness-delays-a-return.md), [one that was not dialled](bug-check-outran-the-backoff.md) and [evidence that was overwritten](bug-early-return-wiped-the-evidence.md).
After all that, two known issues were still wrong answers, and two more were refusals that the witnesses themselves caused.

## The wrong guess

We had written that nothing on a machine can tell a restore from a pause, so the evidence has to be elsewhere. From that we proved, correctly, that no check can cover every restore: promise 5 makes a client go on beside silent servers, and a silent witness is one that might know.
So each repair only moved a timer between a wrong answer and a late one. The proof should have sent us back to its premise, and we took it as leave to keep a known issue. The premise was false. The hypervisor performs the restore, and has a device for saying so.
We never saw that because every test faked its restore by copying bytes, and so had the premise built in.

## What a guest can see

A probe in a guest's user space, with QEMU 10.0.2 and Linux 7.3, saw this.

| Event | The guest's clock | VM Generation ID | VMClock's disruption marker |
|---|---|---|---|
| A pause, or `savevm` | falls behind, with no gap | same | same |
| `loadvm` in the same QEMU, in 0.2 to 0.5 s | jumped once, fell behind twice | **same** | changes |
| `loadvm` in a new QEMU | falls behind | changes | changes |
| A live migration | falls behind | same | changes |

## The options

| Option | Outcome |
|---|---|
| Witnesses, with a wait of 2 s | 236 of 500 seeds of `pools` had a late return. |
| Witnesses, with a wait of 30 ms | Wrong whenever they are slow, and always in a pool of one. |
| A jump of the clock | Missed two restores of the three above. |
| A lease that other servers give a server | On paper. The lease and its clock are restored too, and a silent majority stops a healthy server. |
| The VM Generation ID | Missed a restore, and user space reaches it only through `/dev/mem`. |
| **VMClock** | Saw every restore, with one load, no clock and no other server. |

The node prefers VMClock's generation counter, which a live migration leaves alone. QEMU 10.0 has only the marker, so the counter is tested only with a file in the device's place.

## What each change gained

These figures are from three cores of a busy machine. The first row is the word's gain, and the others are the deletion's.

| | `325c1a76` | With the word, and no witnesses |
|---|---|---|
| A real `loadvm` undoes a seal on the only server | the list succeeds without that parcel | `Unreachable` |
| The first grab after a pause, with two of four servers away | 2,020 ms | 1 to 2 ms |
| Further work lists for each read of a parcel | 3 | 0 |
| A busy client's round trips a second, median of three | 80 | 50 |
| Cores of the background threads, and of the nodes (noisy) | 0.39 and 0.21 | 0.29 and 0.15 |

The deletion took 1,001 lines out of the product, and added 50. The simulator's checker lost its excuse for a client that waits for witnesses.

## What it costs

Without the word, the deletion alone is weaker than the witnesses were: 412 of the 606 seeds that `restores` then had failed. A holder that is cut off saves a page only from restores of over 705 ms.
So a guest without the word serves no remote or relayed client until its operator passes `--never-restored`. That breaks such pools once, at the upgrade.

- **The node starts, and refuses each such client.** If it refused to start, a client would see only a dead server, and a trial on a laptop's virtual machine would need a flag.
- **An RDMA node counts as having no word.** Its NIC answers without the node, which looks only every 25 ms. Clients could READ the word behind every list, but the device's page can hardly be registered with a NIC, and every transfer would pay. That was not built. Such a node still stops if it sees the word change.
- **The flag does not switch a word off.** A variable that is set for a whole fleet should not weaken the machines that have the device. So under the marker a live migration stops a node, unless it has `--vmclock none`.
- **Python's local pool watches no word,** since a node that stops ends its process, which is the user's there.

## The tests

`scripts/restore-test` restores real guests. One of its nodes ignores the device, and must give the old list, so the test cannot pass for want of a real restore.
`restored_machines.rs` replays the witnesses' five tests with a file for the device, and allows no second try. The simulator only models a node that stops, with the planted bug `node-ignores-the-hypervisor`.
