# A node serves small transfers on threads of their own

**Status:** adopted (7f4e503).

## The problem

After decisions 131 and 132, a step in which all 30,720 threads start to write no longer collapsed, but it often missed several percent for seconds.
A node served sessions and small transfers on the same threads. So refills waited behind the backlog of transfers, and reserves ran dry.

## The options

Each cell is the worst second of the step, in percent of misses, in three runs on a quiet machine of 32 cores.

    scripts/workloads touch-step --via c --series --seconds 6 --set 'fault=[{kind="pause",target="server",at_s=3,for_s=0.1,count=4}]'

| Variant | The step | The second with the pause |
|---|---|---|
| a41b433, with no pause | 72, 0.068, 0.12 | in separate runs: up to 67, 4.3, 0.69, and two did not recover |
| Shared threads | 26, 0.065, 4.9 | 0.078, 0.46, 0.33 |
| Shared threads, and doubt later while lists are slow (80d1fa9) | 27, 5.5, 0.069 | 3.1, 0.29, 0.87 |
| Separate threads | 0.062, 0.061, 0.061 | 0.44, 0.41, 0.21 |
| Separate threads, and doubt later | 0.062, 0.062, 0.061 | 0.16, 0.075, 0.70 |
| The same, with two small channels in place of eight | 0.061, 0.063, 0.062 | 0.11, 1.4, 0.098 |
| **Separate threads, as shipped**, with the pause at 2 s | 0.060, 0.060, 0.061 | 0.23, 0.52, 0.11 |

With separate threads, every run was back to normal in the next second. Only this workload shows the difference, because the simulator does not model a node's threads.

## Wrong guesses

We first blamed our own probes, and then the handshakes. Neither change helped, so both are gone.

The five middle rows ran with a slip of ours: the node's listener checked in under a wrong index, so that task panicked. The fault tests caught that, and the last row ran after the fix.

On the stand-in for a NIC, the step missed under 0.08% in every second, both at a41b433 and now. So these runs did not reproduce the failed transfers that were once seen there.
