# A Python read that raised at a signal had moved on

**Found by** an independent test of the clients. A program repeated each read that raised, and got fewer bytes than there were. A write could likewise raise after its success, so that its repeat appended twice.

**Cause.** A signal late in a native call is handled just after it, and the handler's exception replaces the result. One more look for signals in the native call would only narrow that gap.

**Fix.** The native call notes how far it has moved, in a list that its Python wrapper owns. After any exception, a reader seeks back by so much. A write cannot be undone, since a reader may have seen it. Its exception gets `written`, and a note if that is not zero.

**Cost.** One small list for each call. This was not measured. A signal that strikes after the wrapper has returned belongs to the caller's code, as with any file.

**Tests.** `test_ctrl_c_at_the_end_of_a_read_keeps_the_position` and `test_ctrl_c_at_the_end_of_a_write_tells_of_its_success`.
