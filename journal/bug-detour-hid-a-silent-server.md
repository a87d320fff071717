# A driver's detour hid a silent server

**Status:** fixed.

[The new windows](661-bursts-and-large-grabs.md) shifted the simulator's runs, and seed 236 of `storms/errands` then broke promise 4. A grab waited for 303 ms and was refused, although another server had pages. Its client kept no reserve, so none of the new rules applied to it.

A link was cut in the middle of an errand. The next review gave that server's driver a take, and set its timer for when the server would be suspect. The driver was still asleep, so that time lay beyond the next tick.
A driver that wakes usually reviews again, as it asks for its plan. This one first tried to undo the errand's claim, and hung there. Moving a parcel's parts is such a *detour* too.

A driver that has takes and begins a detour now brings the review forward. The planted bug is `detour-hides-a-silent-server`.
