"""Promise: each command that changes the list of wardens "is safe to interrupt and repeat" (docs/wardens.md).

Trigger: `keelring warden remove` has finished, and is run again. See journal/bug-repeated-warden-remove-failed.md.

With --control the command runs once.
"""

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=1, size="64MiB", wardens=3)
    pool.stop(pool.wardens[2])
    command = "warden", "remove", pool.warden_at[2]
    if not CONTROL:
        pool.must(*command)
        pool.await_wardens(2)
    code, said = pool.run(*command)
    return code != 0, f"the command gave {code}: {said}"


main(test)
