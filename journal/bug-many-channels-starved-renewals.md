# A client's transfers on many channels starved its renewals

**Who found it.** An independent tester of the core protocol, with real processes.

**How it showed.** A client reached four servers over one link of 1 Mbit/s, and nothing failed. With `channels` set to 24 and 48 or more busy threads, it lost leases in every run. With the default options and 300 groups, it lost groups in about one run of five.

**The cause.** Each channel bounded its own lists, but nothing bounded the number of busy channels. Each of those began with 32 KiB, before anything was known of the link. A renewal waited behind them all.

**The fix** is in `client/transfer/pool.rs`. A pool for blocking calls lends two channels at first. A list that is answered promptly adds one, if all are in use. A list that takes twice as long as it should takes one away. After a second without a prompt list, the pool is back at two. The pools share nothing, so a silent server holds up no other. Threads wait in the same queue as before, until their deadlines at most.

With real processes, the tester's two cases with 24 channels then kept their leases in three runs each. The case with 300 groups kept them all in four runs. It also gains from [a longer keep time](bug-own-pauses-shortened-the-turns.md#a-round-that-outlasted-a-run).

**The test** is `suites/crowded_link.rs`, in the suite `links`. Without the fix, a lease goes unrenewed for 6 s with one server, and for 13 s with two. With the fix, that is about 2 s at most.

**The cost.** After an idle second, a burst from many threads needs a few round trips to reach all its channels. Until then, two stuck channels or two stalled threads hold up the other transfers of their class to that server.

A burst of eight writes then takes up to three round trips where it took one. A client whose round trips vary by hundreds of milliseconds earns few channels, and so moves less.

**A bug in the fix.** [An independent tester](runs/test-of-paced-channels.md) let new connections hang while the open ones worked. A burst earned channels whose handshakes hung. A second later the pool was back at two, and those handshakes used both up. Later transfers waited for 28 s or more beside idle channels.
A pool that forgets what it has earned now keeps the slots that are still being opened, besides its two. The test is `handshakes_that_hang_do_not_keep_a_working_channel_idle`.

## What that left open

The fix counts channels, and not bytes. That leaves two cases. The simulated link has a queue without a limit, and a lease lasts for 4 s.

- Tiny transfers are prompt even on a narrow link, so they earn every channel. If large ones follow within a second, all those channels send 32 KiB at once. With 24 channels, a lease went unrenewed for 6.6 s.
- Two first lists to each server add up. A lease went unrenewed for up to 3.7 s with three servers, and for up to 4.4 s with four.

The five channels for submitted transfers to each server are not paced, and add to that. Their thread hands the jobs of a pipeline that lacks a channel to another for good, so pacing would slow a whole burst on a fast link.

## The outcome

[One window of bytes for the whole client](341-one-window-for-all-transfers.md) has replaced that fix, and covers all of this. Both cases are now ordinary seeds of `links`.
