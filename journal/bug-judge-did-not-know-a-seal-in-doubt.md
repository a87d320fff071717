# The history check took a seal in doubt for an odd error

**Found by** continuous integration, in the scenario `faults`. A server fell silent under a writer, whose seal raised `InDoubtError`, as [it now should](bug-python-seal-reported-a-loss.md). That takes a seal in the right moment, so two of our first four repeats failed.

**Cause.** The judge knows errors by their names, and excused a seal's timeout under its old one, `LostError`.

**Fix.** Only a put that ends with a seal may raise `InDoubtError`, and it then needs the same excuse as `Busy`. A plain `LostError` must now say that the seal was refused. Both rules are stricter than the old one, which let any seal time out without a fault.

**The same kind.** We held the changelog against each checker. One more answer was unknown: [a writer that must move lost bytes](bug-writer-reported-a-loss-for-ever.md) now gives `Gone`, which the judge would have taken for a false `PartlyLost`. It is excused for a `one_server` writer during a drain, if its lease had cause to end. We have not seen that in a record, and the scenarios of continuous integration have no drain.

**Cost.** None.

**Tests.** `misjudged_puts` in `forge.py` judges eleven forged puts, each by itself. The old judge gets five of them wrong. The two records that had failed pass the new one.
