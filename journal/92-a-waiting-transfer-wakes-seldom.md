# A waiting transfer wakes ten times a second

**Status:** adopted. [Decision 132](132-probe-before-calling-a-server-silent.md) has changed the periods.

## The problem

In `touch`, workers write and read one page in a thousand, at the peak. Two runs of four at full size missed 0.06%. The other two collapsed to half of the rate, and stayed there.
The median transfer then took 180 to 320 ms. The clients spent 15 cores on transfers and refills, while the servers used only 2.

A transfer that waits for its reply also wakes now and then, to see whether its server has fallen silent. It did that every 10 ms. Once any hiccup has left
20,000 threads waiting, they ask for two million wake-ups a second. That fills the machine, so the replies stay late and the threads keep waiting.

## Options

A pause of all four servers for 0.4 s starts the collapse every time:

    scripts/workloads touch --via c --series --set warm_up_s=1 --seconds 7 \
        --set 'fault=[{kind="pause",target="server",at_s=1,for_s=0.4,count=4}]'

| A waiting transfer wakes every | Misses in each second, % | Commit |
|---|---|---|
| 10 ms | 67, 92, 100, 100, 65, 70, 74 | c885e81 |
| | 34, 51, 52, 50, 52, 50, 47 | |
| **100 ms** | 0.06, 44, 21, 7.5, 4.8, 1.7, 2.1 | 4bfb36d |
| | 0.06, 45, 10, 1.1, 0.13, 0.05, 0.05 | |

The old code had collapsed before the pause in both runs. The new code recovers, but it needs three seconds or more, because the load leaves only a quarter of the machine for catching up.
A reply still wakes its thread at once. The price is that a transfer can learn of a silent server or a closing client 100 ms later.

No test fails with the old period. Only the command above shows the difference.

We did not build a way for the background thread to wake the waiting transfers. It would need no timer at all, but it would add a descriptor to each wait.

## Wrong guesses

We first suspected a storm of handshakes, because a client opens another channel whenever all of its channels are busy. The fleet does open nearly all of its 20,480 channels in the first seconds. But the healthy runs do that too.
