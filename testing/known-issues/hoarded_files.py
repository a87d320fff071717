"""A stranger in the place of a stopped relay keeps the node's ends of the handshakes that it passes on."""

import resource, socket
from collections import deque
from contextlib import suppress
from pathlib import Path
from threading import Thread

from harness import Pool, attempt, expected_to_fail, in_process, require, run, serve, ticks

HANDSHAKE = 167, 66, 96
FILES, LOOPS, SECONDS = 64, 8, 15

def hoard(listener, port):
    """Passes each client's proof on, hangs up on the client, and keeps the node's end."""
    def pass_on(client):
        with suppress(OSError), client:
            ends = [client, socket.create_connection(("127.0.0.1", port))]
            kept.append(ends[1])
            for turn, length in enumerate(HANDSHAKE):
                ends[1 - turn % 2].sendall(ends[turn % 2].recv(length, socket.MSG_WAITALL))

    kept = deque(maxlen=8 * FILES)
    for _ in ticks(2 * SECONDS):
        Thread(target=pass_on, args=[listener.accept()[0]]).start()

def keep_dialling():
    """Each command is a new client, and has ended before the next begins."""
    for _ in ticks(SECONDS):
        attempt("status", "--pool", "far.toml")

@expected_to_fail(r"the node ran out of files")
def a_stranger_holds_a_file_for_each_client():
    """Only a few clients live at a time. Behind an honest relay, the node has files for them all."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=1, size="16MiB")
    pool.kill(0)
    listener = socket.create_server(("127.0.0.1", 0))
    in_process(hoard, listener, pool.ports[0])
    pool.write_far_file([listener.getsockname()[1]])
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    serve("memnode", "--server", 0, "--relayed", "--size", "16MiB", "--region", "region0")
    run("status")
    for _ in range(LOOPS):
        in_process(keep_dialling)
    for _ in ticks(SECONDS, 0.1):
        failed, _ = attempt("status")
        is_full = "a client is waiting, and no file is free" in Path("memnode.log").read_text()
        require(not (failed and is_full), "the node ran out of files, and kept a direct client out")
