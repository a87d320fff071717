# The loss of a lingering manifest ran a finished Dask job's inputs again

**Who found it.** An independent test of the connectors suspected it from reading, and we confirmed it.

**How it showed.** Both workers with the manifest of a finished shuffle left. All 12 inputs ran again, although the job's result was safe and nothing needed them.

**The cause.** The plug-in keeps a manifest as if a client had a future for it, and Dask computes a lost result again if a client wants it. The plug-in took its wish back only once the inputs had been sent out.

**The fix.** It takes the wish back as the last copy goes, before Dask decides. That costs one look at the key of each released result.

**The test.** `test_the_loss_of_a_lingering_manifest_repeats_no_input`, which failed before.
