# Between machines, a repair used an eighth of the link

**Who found it.** [A test of faults on sixteen machines](1320-faults-on-separate-machines.md).

**How it showed.** A repair moved 50 MiB/s on links of over 400. So beyond about 2.3 GiB, pairs had one copy for longer than the promised 60 s.

**The cause.** Round trips set the rate. All copiers read one source through a window of 1.1 MiB, and none read while it wrote. Each host had one seat to seal through.

**The fix.** Reads and writes overlap, the window grows with the link, the sources take turns, and a host gets several copiers. [The measurements](1430-where-a-repairs-time-goes.md) have each gain, the cost, and the wrong guesses.
Very small parcels and thousands of groups are still far from the link's rate.

**The tests.** The scenes `moves/distant-repair`, `moves/distant-repair-of-many-groups` and `moves/distant-drain-of-small-parcels` demand a time in the simulator's clock. Each fails with [its planted bug](../testing/planted/rates.toml).
