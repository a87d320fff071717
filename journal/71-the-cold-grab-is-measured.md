# The cold grab is measured in real time, and the control queue polls before it sleeps

**Status:** adopted. `keelring-lab cold-grab` is the measurement.

## The problem

The documents said that a grab which finds nothing reserved takes 7 us. That figure came from the simulator, whose
processors take no time. A real cold grab wakes the background thread, makes two or three round trips, decodes a batch,
writes a ledger record, and wakes the worker.

## How it is measured

    STAND_IN_PREFAULT=1 scripts/stand-in keelring-lab cold-grab --rdma

One client without a reserve holds 86,000 pages of one full-size, aged server. Before each timed grab it uses up
its last batch, returns as many older pages, and rests for 1 ms. Only grabs that the library counts as cold are in the result.

## The options

On a NIC, a round trip is shorter than an interrupt and a wake-up. So a work list now polls its completion queue for
20 us before it sleeps. It lets the thread's other tasks run every microsecond, so the round trips to several servers
still overlap.

COLD
