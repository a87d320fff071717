"""Promise: an added server gets the pool's lease and seats (docs/operations.md).

Trigger: the nodes stall for 1.7 s as `keelring server add` begins, so that they miss only its first look.
See journal/bug-added-server-got-the-defaults-after-a-stall.md.

Control: no node stalls.
"""

import re
import signal
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2, "256MiB", flags=("--seats", 64, "--lease-s", 600))
    members = [] if CONTROL else list(pool.nodes.values())
    pool.start_node(2)
    for node in members:
        node.send_signal(signal.SIGSTOP)
    adding = pool.spawn("server", "add", pool.at[2])
    time.sleep(1.7)
    for node in members:
        node.send_signal(signal.SIGCONT)
    said = adding.communicate(timeout=90)[0]
    if adding.returncode:
        pool.must("server", "add", pool.at[2])
    warnings = re.findall(r"(?m)^\s*(?:WARN|warn|FAIL).*--(?:lease-s|seats) is .*$", pool.run("doctor")[1])
    return bool(warnings), f"the addition gave {adding.returncode}: {said}; doctor says of the leases: {warnings}"


main(test)
