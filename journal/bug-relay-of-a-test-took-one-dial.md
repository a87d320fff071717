# A test's relay took only the first dial

**Found by** a run of the node's tests on a busy machine. `late_replies::a_session_that_has_been_slow_is_not_traded_for_a_slower_handshake` once got no answer to its first handshake.

**Cause.** A client hangs up if its connection may be older than the node, and dials again. That happens when the node's first reply takes longer than the node had run before the dial. The test dials a node that it has only just started, through a relay that accepted one connection. We had first blamed a stranger's dial.

**Fix.** The relay accepts connections until the client has its session. The four tests of that file assert what they did before. The node's other relays already knew of the second dial.

**Cost.** None.

**Tests.** With the first reply delayed by 50 ms, the old relay gave that very error in its first run, and the new one passed seven runs of seven. The delay is not committed, since the tests are about what earlier delays teach a session.
