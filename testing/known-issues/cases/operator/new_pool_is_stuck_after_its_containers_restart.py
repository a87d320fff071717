"""Promise: a blank node that was stopped in good order starts in a new IPC namespace. It holds nothing old.

Symptom: a new pool's nodes restart in new IPC namespaces, as containers do, before the first format. `format` says that
they do "not answer", and advises dropping them from the pool file. A warden does not help.

Cause: only a leader confirms a blank region (admin/leader/runs.rs), and an unformatted pool has none.

--control restarts them in the same namespace.
"""
from _volumes import *

def test():
    pool, prefix = Pool(2, size="32MiB", start=False), () if CONTROL else ("unshare", "--ipc")
    for it in range(2):
        pool.start_node(it, prefix=prefix), pool.stop(pool.nodes[it], TERM), pool.start_node(it, prefix=prefix)
    pool.start_warden(0)
    said = []
    is_done = sleep_until(lambda: said.append(pool.run("format", "--seats", 64)) or said[-1][0] == 0, 30, 2)
    return not is_done, said[-1][1]

main(test)
