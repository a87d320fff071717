# The large pool

## The question, written before any machine was borrowed

One machine of 32 cores is nearly full with `wide`, which has 2,560 clients and 25 M pages/s. The large pool has four times as much of each.
So one machine can show a slice at true rates, or all clients at a low rate, but it cannot answer this:

**Does the whole fleet of 10,240 clients hold 100 M pages/s while an eighth of the machines falls silent, and when they return?**

A slice of 320 clients at 3.2 M pages/s took 2.3 cores, so the clients need about 75 cores, and [their tunnels](many-machines.md) about 40 more. Each server needs a machine, since a tunnel has one thread.
The smallest cluster that leaves any slack is thus 32 servers of 3 cores, 24 machines of 8 cores for the clients, and three wardens of 2 cores: 294 cores.
