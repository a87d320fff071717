"""Promise: a new job can use the pool after a power cut, even if fewer than half of the servers stay away.

Trigger: The wardens have once repaired the pairs of a silent server. Then all machines lose power, and one server of
four stays away, so the lost index is not rebuilt. A new job frees a new pair on the server that had been silent.

Cause: a free needs that server's latest index. See journal/bug-list-needed-the-latest-index.md.

`--control` has no silent server before the cut.
"""

import signal
import time

from _pool import Pool, attempt, main, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(4, size="64MiB", flags=("--seats", 32))
    with pool.client() as client:
        server = client.join_group("earlier", keep=600).put(b"rows", copies=2).server
        if not control:
            pool.nodes[server].send_signal(signal.SIGSTOP)
            time.sleep(3)
            until(
                lambda: all(it["copies_are_counted"] and not it["lacking_a_copy"] for it in pool.status()["groups"]),
                60,
                "the repair",
            )
            pool.nodes[server].send_signal(signal.SIGCONT)
    pool.kill_warden(0)
    pool.kill(away := (server + 1) % 4)
    back = [at for at in range(4) if at != away]
    for at in back:
        pool.reboot(at)
    pool.start_warden(0)
    until(lambda: all(pool.status()["servers"][at]["problem"] is None for at in back), 60, "the formats")
    with pool.client(timeout=5) as client:
        group, pairs = client.join_group("new"), []

        def put_there() -> bool:
            pairs.append(group.put(b"rows", copies=2))
            return pairs[-1].server == server

        until(put_there, 20, "a put on that server", 0)
        freed = attempt(client.free_parcels, pairs[-1])
    return isinstance(freed, Exception), f"a new job's free gives {freed!r:.150}"


main(trial)
