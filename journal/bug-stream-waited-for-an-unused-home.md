# A stream waited for a server that it had never used

**Found by** an independent test of the clients. A `one_server` stream stayed on a draining server and refused appends, while another server was down.

**Cause.** In a full pool, the stream's home passes from server to server. A silent home was never left, even if it had no chunk.

**Fix.** The keeper leaves a silent home that has none of the stream.

**Test.** `a_stream_on_one_server_waits_for_no_server_that_it_has_never_used`, with the planted bug `stream-waits-for-an-unused-home`.
