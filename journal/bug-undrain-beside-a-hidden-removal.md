# A killed removal struck after the drain had been called off

**How it showed.** An independent tester of the operator's tools killed `remove --force` when one server had stored the removal, and paused that server. `server add` then called the drain off, and clients wrote pages and parcels. All of those were lost when the paused server came back.

**The cause.** A removal beats every later undrain, and the undrain asked only the servers that answered.

**The fix.** A drain is called off only if no server is silent, both before and after the change. `server add --force` overrides that. Otherwise a pool whose only lending server is dead could never lend again.

**The test.** `undrain_beside_a_hidden_removal` in [`halfway.rs`](../testing/sim/src/suites/foundings/halfway.rs), with the planted bug `undrain-beside-a-silent-server`.

**The cost.** Calling a drain off in an outage needs `--force`.

## A node on an empty disk

**How it showed.** An independent tester of this fix restarted the server that alone had the removal on an empty disk. The drain was called off, and the new data was lost when that server got its own region back.

**The cause.** Only a silent server counted as one that may know more.

**The fix.** Every server that cannot be used now counts, for whatever reason. The cost is that `--force` is needed beside a blank server too.

**The test.** The same script, with the planted bug `undrain-beside-a-blank-region`.

## What is still open

The author of that fix found one more way. The server on the empty disk is formatted, so the drain can be called off. Its node later starts on the old region. The commands refuse that region, but merge its settings first, and the next change spreads the removal.
A fix must keep every reader from merging the settings of a replaced region, and has not been tried. The test is in [`removals.py`](../testing/known-issues/removals.py).
