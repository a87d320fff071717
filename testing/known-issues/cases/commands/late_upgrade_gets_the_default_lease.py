"""Promise: `keelring upgrade --lease-s` chooses one lease for all servers (docs/upgrading.md).

Trigger: a pool is upgraded with a lease of 120 s while one server is given up. That server returns, and the operator
runs a plain upgrade, as the guide says. See journal/bug-late-upgrade-got-the-default-lease.md.

Control: the second command repeats `--lease-s`.
"""

import re

from _pool import CONTROL, Pool, main

LEASE = "--lease-s", 120


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    pool.install_this_release(without=[2])
    pool.must("upgrade", "--lost", 2, *LEASE)
    pool.start_node(2)
    pool.must("upgrade", *(LEASE if CONTROL else ()))
    warnings = re.findall(r"(?m)^\s*(?:WARN|warn|FAIL).*\bleases?\b.*$", pool.tell("doctor")[1])
    return bool(warnings), f"doctor says of the leases: {warnings}"


main(test)
