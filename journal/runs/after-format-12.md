# What a history check found after format 12

An independent checker ran its scenarios for 60 s each, with one seed, on a loaded machine. We gave its forced removals `--stopped`, and let it wipe an old region that a node has refused.
No scenario showed a wrong byte or a page with two holders. Three had findings, and nobody has traced them:

- Under churn, two puts of two copies with a deadline of 1 s called the pool full.
- Among repeated losses, one read of a pair gave `Unreachable`.
- With a lone warden, a list twice showed a large parcel that a read had called `Gone`.
