"""A stranger in the place of a stopped relay keeps the node's ends of the handshakes that it passes on."""

import os, socket
from contextlib import suppress
from time import sleep

from harness import Pool, attempt, expected_to_fail, in_process, require, serve

HANDSHAKE = 167, 66, 96, 80
COMMANDS = 10

def hoard(listener, port):
    """Passes each handshake on but for the verdict, hangs up on the client, and keeps the node's end."""
    kept = []
    for _ in range(100 * COMMANDS):
        with suppress(OSError), listener.accept()[0] as client:
            ends = [client, socket.create_connection(("127.0.0.1", port))]
            kept.append(ends[1])
            for turn, length in enumerate(HANDSHAKE):
                message = ends[turn % 2].recv(length, socket.MSG_WAITALL)
                ends[1 - turn % 2].sendall(message if turn < 3 else b"")

@expected_to_fail(r"the stranger holds")
def a_stranger_holds_a_relayed_nodes_files():
    """The node has no keep-alive. The commands have long ended, so their sessions must cost it no file."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=1, size="16MiB")
    pool.kill(0)
    node = serve("memnode", "--server", 0, "--relayed", "--no-keep-alive", "--size", "16MiB", "--region", "region0")
    sleep(1)
    listener = socket.create_server(("127.0.0.1", 0))
    in_process(hoard, listener, pool.ports[0])
    pool.write_far_file([listener.getsockname()[1]])
    files = lambda: len(os.listdir(f"/proc/{node.pid}/fd"))
    before = files()
    for _ in range(COMMANDS):
        attempt("status", "--pool", "far.toml")
    sleep(5)
    require(files() < before + COMMANDS // 2, f"the stranger holds {files() - before} of the node's files")
