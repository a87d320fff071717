# The simulator took a client's word that it had poisoned a server

**How it showed.** A reviewer read the script `lone_witness`. To mend a false alarm, it had been changed to look for a branch that the client reports *before* it writes the format word. A client that never wrote the word passed the suite.

**The fix.** The script also waits until the server is unusable, or has another format word. The supervisor formats only unusable servers, so a quick new format still counts.

**The test** is the planted bug `rollback-not-written`, which survives without this fix.

**The cost** is none.
