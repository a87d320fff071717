"""Promise 2: a running client keeps its pages while it renews a lease on a server that most wardens reach.

Symptom: two of three wardens cannot reach server 0, and the third cannot reach server 2. The client reaches only server
2, and leaves its notes there. It loses its pages on server 0.

Cause: a warden reads a note only for seats that it sees late itself, but it votes on any seat.
See journal/bug-notes-go-unread.md.

With --control the third warden reaches server 2.
"""

import time

from _holder import hold_on_every_server, read_again
from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=3, size="32MiB", lease=4)
    client = hold_on_every_server(pool)
    cuts = [pool.cut(["w1", "w2"], ["n0"])] + ([] if CONTROL else [pool.cut(["w0"], ["n2"])])
    time.sleep(4)
    cuts.append(pool.cut(["c0"], ["n0", "n1", *pool.wardens]))
    time.sleep(15)
    for cut in cuts:
        pool.heal(cut)
    outcome = read_again(client)
    return outcome != "intact", f"after the cut, the client's read gives {outcome}"


main(trial)
