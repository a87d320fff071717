# An upgraded parcel table never grew

**Found by** an independent test of the operator's tools. A server that was upgraded with a full table refused parcels of 16 KiB at a quarter of its pages, even after it had been emptied.

**Cause.** The upgrade leaves out each annex in whose place an old part lies, and only a format made annexes.

**Fix.** A sealer that finds an annex missing adds it, once both of its slots are empty. It clears the old body's words by CAS, and then sets the mark.
A WRITE would have been simpler, but a late one would wipe an annex that is in use. A late CAS harms only a slot whose word equals eight of the old body's bytes. This also mends pools that were upgraded earlier, and needs no warden.

**Cost.** Three round trips for each such annex, and one for each search that meets an annex which must still wait.

**Test.** `an_upgraded_table_grows_as_the_old_parcels_go`, with the planted bugs `upgraded-table-never-grows` and `annex-replaces-an-old-part`.
