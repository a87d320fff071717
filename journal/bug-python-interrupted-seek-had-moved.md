# An interrupted seek had moved

**Found** among the known issues. A reader promises that a call that raises leaves the position alone. A program that repeated a relative `seek` after Ctrl-C could move twice, and read the wrong bytes.

**Cause.** A signal's handler can raise just after the native call has returned. Reads undid their move then, and `seek` did not.

**Fix.** `seek` notes the position first, and goes back to it on any exception, as `readlines` does. That costs one more native call, and no round trip.

**Test.** `test_an_interrupted_seek_keeps_the_position`, with one signal and with two.
