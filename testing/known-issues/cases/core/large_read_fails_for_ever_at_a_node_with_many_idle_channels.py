"""Promises: a holder reads what it wrote, and a transfer gives `Unreachable` only if its
server is silent.

Symptom: a node may have 1,024 open files, which is the documented 70 for each of its 14 clients, and uses
about a third of them. The clients have the option `channels` at 24, have once used them, and are now idle.
(With the default options it takes a node that has under 70 files for each client.) A holder that has written its pages one by one then cannot read them in
one call, nor submit any transfer. Each try gives UNREACHABLE at once, for as long as the idle clients live.

Cause: beyond a quarter of its files, the node gives a session no third channel
(crates/node/src/tcp/acceptor.rs:169-174). Neither side ever closes an idle channel, and a client has four
separate pools of them (crates/keelring/src/io/mod.rs:60, io_thread.rs:48). So two idle small channels keep
a client from every large or submitted transfer. The refusal counts as a broken channel, and the second one
as `Unreachable` (crates/protocol/src/client/transfer/pipeline/endings.rs:114-127).

With --control, the idle clients have used one thread each.
"""

import resource, threading
from _pool import *

PAGES = 24

def write_in_threads(pages, threads):
    def work(first):
        for _ in range(20 if threads > 1 else 1):
            for at in range(first, PAGES, threads):
                statuses.append(write(pages[at], bytes([at]) * 4096))

    statuses, workers = [], [threading.Thread(target=work, args=[first]) for first in range(threads)]
    [worker.start() for worker in workers], [worker.join() for worker in workers]
    [must(status) for status in statuses]

def test():
    pool = Pool(node_flags=("--threads", 2, "--latency-us", 2000), format_flags=("--seats", 256))
    resource.prlimit(pool.nodes[0].pid, resource.RLIMIT_NOFILE, (1024, 1024))
    for _ in range(14):
        pages = (client := Client(channels=24)).hold(PAGES)
        write_in_threads(pages, 1)
        write_in_threads(pages, 1 if CONTROL else 24)
    into, end, tries = ctypes.create_string_buffer(PAGES * 4096), monotonic() + 20, 0
    while (status := call("read_pages", client.pointer, pages, c_size_t(PAGES), into)) != "OK" and monotonic() < end:
        tries += 1
        sleep(0.5)
    files = len(os.listdir(f"/proc/{pool.nodes[0].pid}/fd"))
    is_right = status == "OK" and into.raw == b"".join(bytes([at]) * 4096 for at in range(PAGES))
    return not is_right, f"a read of 96 KiB gave {status} after {tries} failures; the idle node uses {files} of 1024 files"

main(test)
