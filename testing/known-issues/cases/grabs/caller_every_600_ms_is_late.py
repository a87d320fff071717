"""Promise 4: beside one busy client, a caller gets a page within 1 s.

One busy client has a pool's last 200 pages. A newcomer asks for one page every 0.6 s, with the default deadline.
Each of five such newcomers must be served at its second try (journal/bug-first-debt-waited-for-a-tick.md).
"""

import time

import _frame
import harness
import starving


def test() -> None:
    _, returned = starving.busy_clients(1)
    for client in [harness.Client() for _ in range(5)]:
        time.sleep(1)
        if not starving.require_served(lambda it=client: it.grab() == "OK", 0.6, 1, returned, 2):
            raise RuntimeError("the busy client returned too few pages")


_frame.main(test)
