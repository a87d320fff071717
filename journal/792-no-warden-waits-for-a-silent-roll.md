# 792. A warden's return waits for no silent server

**Status:** adopted, in `roll.rs`.

## The problem

In the history check's scenario `silence`, joins and lists gave `Busy` for about 7 s after one warden of three was killed beside a paused server.

We first suspected the election and the callers. Neither waits for a server. In a second run of that seed, another warden had restarted 3.5 s before that kill, and joins gave `Busy` until 6.5 s after it.
A restarted warden is a new member of Raft, and has no vote until the leader gives it one. Its search for the leader read every roll, and so did the leader's rounds that promote it. Each reading waited 1 to 2 s for the paused server.
A kill in that time leaves one voter of three. The wardens then need the dead one back, and a cold start, each of whose steps read every roll again.

## The decision

A reader in a hurry stops waiting once most servers have given their rolls, and the others have had as long again and 50 ms more. No rule is weakened, since a slow server then counts as a silent one.
A warden without a leader is always in a hurry. The leader is while a vote is to be given or taken, or as soon as the members change.

| Option | Why not |
|---|---|
| Never wait for the slowest servers | A distant server's roll would never be written, and the leader could not count the servers that it misses. |
| Remember which servers were silent | A warden that has just started remembers nothing. |
| Read and write the rolls beside the leader's rounds | Two writers in one leader could undo each other's cards. |

## Results

In the wardens' simulation, with one server of five silent, the leader can die 1.1 s after another warden's restart, and an election is enough. After a restart of all three, a call is answered within 2 s. The scene is `a_silent_server`.
In one run of the same seed of `silence`, no join or list gave `Busy` after that kill.

## What is left

The adoption after a cold start still gives a silent server its second, since it must tell silence from a newer map. In that run, a restart of all wardens beside a silent server, and one more kill 2.5 s later, still gave `Busy` for 4.5 s. It was 5.2 s before.
With exactly half of the servers silent, every reading waits as before.
