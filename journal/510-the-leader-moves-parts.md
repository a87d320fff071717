# 510. The leader moves parts, in rounds

## The problem

At `916cbd94` one parcel of 8 MiB blocked a server's removal for as long as its job lived, and nothing restored a lost copy.
[Decision 500](500-parts-keep-their-names.md) lets a part lie anywhere under its old name. This one is about who moves it. No logic may run on a memory server, a leader may die or sleep
between any two verbs, and a deposed leader's verbs may land at any later time. [`round.rs`](../crates/control/src/leader/mover/round.rs) has the steps.

## The options

Only the winners were built. The others lost on paper or in the model.

| Question | Option | Why it lost, or won |
|---|---|---|
| What stops a free from missing the new copy? | A lease on the map, which the leader outwaits | Reads would stop without a majority, and each step would take 4 s. |
| | A word in each root, which the mover pins and the freer reads | It stops no free, but every copy needs three states, and the freer must search for copies. |
| | **A hold in the source server's own copy of the map** | It needs no clock and no word. Frees wait during it. |
| What stops a deposed leader's free? | Fencing its seats | A late claim still lands, and a searcher finishes the free of any dead claimer. |
| | **Garbage stays garbage** | No leader uses another's guest, so a change of leader wastes one round at most. |
| How is a lost copy found? | Joining all servers' lists of names | Seals and frees under way look like losses, and the leader would hold every name. |
| | **Each part says where its twin is** | One server's heads suffice. But a twin that `audit --repair` has discarded goes unnoticed. |
| Who remembers that garbage may exist? | A replicated set of servers | We built that, and deleted it. |
| | **The indexes' group** | It gets a share on each host before the first guest, so even wardens without disks find it. |
| Through which seat? | A reclaimer's borrowed seats | Each is in quarantine for 30 s afterwards, so rounds would use up a small server's seats. |
| | **An ordinary seat, in a session of its own** | The keep-alive then stops its late WRITEs. |

## Figures

The release build of `a389573e` ran three TCP nodes on sparse regions, one warden and a Python client on four cores of a busy machine. The client read a random parcel
ten times a second, and freed one twice a second. Up to 1,000 parcels were compared afterwards, and all were whole. Each row is one run.

| Event | Parcels | On that server | Until removed, or until no copy lacks | The warden's processor time | Worst read | Worst free |
|---|---|---|---|---|---|---|
| drain | 8 MiB | 8.0 GiB | 17.6 s | 10.0 s | 16 ms | 6 ms |
| the same, beside other work on those cores | 8 MiB | 9.3 GiB | 26.3 s | 9.4 s | 433 ms | |
| drain, beside other work | 16 KiB | 108,000 parts | 7.1 s | 3.4 s | 23 ms | |
| node killed | 8 MiB | 15.9 GiB | 54.0 s | 17.3 s | 19 ms | `Busy` after 30 s |
| node killed | 16 KiB | 87,000 parts | 17.2 s | 2.8 s | 5 ms | 16.8 s |

So the leader moved about 0.45 GB/s, for 1.1 s of processor time a GiB, and never reached its limit of 1 GB/s. At that limit, with 13 s of silence and 1 s of notice in each round of 6 s,
about 35 GiB would fit in 60 s. That is arithmetic. We did not measure grabs beside a repair: the limit is a third of one link of 25 Gbit/s, and a step shrinks once it delays its session by 50 ms.

## The model

[`moves.pml`](../testing/models/moves.pml) has one part, two leaders, a freer whose claims may be undone, a reader with any old map, reused slots and the group's end.
It holds for a drain in 2.5 million states, with an earlier leader's guest in 3.0 million, and for a repair in 18 million. Each of 12 removed rules gives a counterexample.
It omits trees, the bytes of indexes, racks and lists, which only the simulator's plays `moves/*` judge.

## Wrong guesses

- We first ended the hold with the switch, to save a commit. A client with the new index could then free the guest, while one with the old map still read the source.
- Each leader counted 12 s of silence for itself. Leaders that changed every few seconds repaired nothing in 60 s. A new leader now waits 3 s, since a needless repair does no harm.
- A lone copy on a draining server moved before it was doubled, perhaps into its lost twin's rack. A second loss there passed for the first, and lists hid it. A review found that.
- We thought that a silent server gets no new pairs. It does if only the leader is cut off, and lists then skipped it wrongly. The map now names such servers, and a sealer tells the wardens
  before it confirms. Refusing those seals would have needed a change in placement too, and distrusting all silent servers would have stopped lists after a second loss.
- The sweep asked the majority before it freed garbage. Its planted bug survived, because the seat that frees asks anyway. We deleted the first question.
- The simulator gave each process one fabric, so the mover's session ended its leader's own. Real dials are separate fabrics, and now the simulated leader's are too.

## What is left

- Without the keep-alive, a sleeping leader's FAA can land after a recount, and leave a group's count too high by one commit.
- Each round writes its shelves' whole indexes on Raft's thread, at about 43 bytes for each guest. We did not try millions of guests.
- Only the leader copies. The other wardens could take loads too, and multiply the volume.
