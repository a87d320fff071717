"""Promises: a client that is out of files keeps its leases for any time, and a paused
server costs no lease.

Symptom: the client is at its limit of open files, and its node is paused for 4 s. The client never
reconnects while it has no file to spare, so the warden takes its pages 4 s after the node is back.
Its confirmed write is gone.

Cause: the first redial uses the spare socket. The paused node's kernel accepts it, no answer comes in
1 s, and the handshake is parked in `unanswered` together with that only socket
(crates/verbs/src/handshake/dial.rs:213). Every later attempt fails at once with EMFILE
(kept_socket.rs:39), without ever yielding, so it wins the `select` at dial.rs:204. Tokio's reactor runs
only while some future waits in it (event_loop/bridge.rs:39), so it never sees that the node has answered
the parked handshake.

With --control, the node is paused in the same way, and the client has files to spare.
"""

import resource
from _pool import *

DATA = b"precious"

def holder(pipe):
    client = Client()
    page = client.hold(1)[0]
    must(write(page, DATA))
    resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
    files = []

    def use_all_files():
        with suppress(OSError):
            while not CONTROL:
                files.append(os.dup(2))

    use_all_files()
    pipe.send("ready")
    while not pipe.poll(0.001):
        use_all_files()
    for file in files:
        os.close(file)
    end = monotonic() + 10
    while (outcome := read(page, len(DATA)))[0] in ("BUSY", "UNREACHABLE", "SYSTEM") and monotonic() < end:
        sleep(0.05)
    pipe.send(outcome)

def test():
    pool = Pool()
    for round in range(1, 4):
        process, pipe = in_process(holder)
        hear(pipe)
        pool.nodes[0].send_signal(signal.SIGSTOP)
        sleep(4)
        pool.nodes[0].send_signal(signal.SIGCONT)
        sleep(8)
        pipe.send("close the files, and read")
        if (outcome := hear(pipe)) != ("OK", DATA):
            return True, f"after a node's pause of 4 s, the running holder reads its page and gets {outcome[0]} (round {round})"
    return False, "the holder kept its page through each of 3 pauses of its node"

main(test)
