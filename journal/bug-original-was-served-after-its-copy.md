# An original was served after its copy

**Who found it.** An independent test of the operator's tools.

**How it showed.** A region's copy was served with `--assume-current` on another machine, and a parcel was freed there. The original then started with no flag, and served that parcel.

**Cause.** Only marks in the kernel and beside the file outdated an original, and those reach no other machine. The map knew a region by its format, which both have.

**Fix.** A start by order draws a new incarnation, and plain starts continue the old one. When the leader meets a new line of incarnations on the same format, it puts the old line into the map. Clients, commands and wardens refuse that line as they do a replaced region. The leader gives the original that map too. Nothing is erased, and `--assume-current` makes the original the server again.

We did not let the leader poison the original, since the copy may have been the mistake.

**What is left.** A leader must have met both regions. A client that can learn the map from no other server, as in a pool of one, uses the original until the leader has reached it. That client sees just what it sees after a plain restart, which must work without a warden.

**Cost.** Up to 21 bytes of the map for each of the last 64 such starts.

**Test.** `an_original_is_refused_once_the_wardens_have_met_its_copy`, with the planted bug `original-is-admitted-again`.
