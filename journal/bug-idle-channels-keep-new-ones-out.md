# Idle channels kept new ones out

**Found by** an independent test of the allocator.

**How it showed.** Fourteen idle clients had once used 24 channels each, at a node with 1,024 files. A read of 96 KiB then gave `Unreachable` for ever.

**Cause.** Beyond a quarter of its files, a node gave no session a third channel, and nobody closed an idle one. Two small channels thus kept a client from every bulk transfer.

**Fix.** The two channels [count for each class](../crates/node/src/tcp/channel_room.rs), up to three eighths of the files. With half, busy clients left a late one no first channel. Any further channel takes the place of the one that has been idle for longest, if that is 3 s or more. With 0.2 s, a greedy client on a slow machine displaced its own channels.
A timer in the client lost, since it would cost every seldom reader a handshake at an empty node too, and a paused client would keep its files.

**Cost.** At a crowded node, a transfer after a rest may need a handshake. If no channel is ever idle, a third of one class is still refused. Submitted and blocking transfers then [share what they have](bug-blocking-calls-had-all-the-channels.md).

**Trading.** Beyond three eighths, two busy channels of one class still kept a session from the other class. Its first such channel now closes the staler of those two, which the client takes for a reset.
A session's only channel is never traded, since two kinds of calls would then break each other's transfers in turn. That case needs a node with half of its files in busy channels, where a new client gets no channel either.

**Tests.** `idle_channels_keep_no_new_one_out`, and the unit test of `channel_room.rs`.
