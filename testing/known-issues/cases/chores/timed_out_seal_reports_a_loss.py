"""Promise: a seal that runs out of time says that its parcel may exist, and reports no plain loss (docs/python.md).

Trigger: a node is paused while a writer seals. The pause must fall into the seal's last step, so the script tries
several times. See journal/bug-python-seal-reported-a-loss.md.

With --control each pause is shorter than the timeout.
"""

import itertools
import signal
import threading
import time

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="512MiB", flags=("--seats", 64, "--lease-s", 30))
    client, keys = keelring.Client(pool.file, timeout=10 if CONTROL else 1), (b"%d" % it for it in itertools.count())
    group, node = client.join_group("job", keep=600, timeout=10), pool.nodes[0]

    def pause() -> None:
        time.sleep(0.05)
        node.send_signal(signal.SIGSTOP), time.sleep(1.5), node.send_signal(signal.SIGCONT)

    key = b""
    for _ in range(4 if CONTROL else 30):
        (pauser := threading.Thread(target=pause)).start()
        try:
            while pauser.is_alive():
                writer = group.writer()
                writer.write(b"rows")
                writer.seal(key=(key := next(keys)))
        except keelring.BusyError as error:
            pauser.join(), time.sleep(1)
            if key in dict(group.parcels(timeout=10)) and isinstance(error, keelring.LostError):
                return False, f"the parcel exists, and its seal raised {type(error).__name__}"
        except keelring.LostError as error:
            pauser.join(), time.sleep(1)
            if key in dict(group.parcels(timeout=10)):
                return True, f"the parcel exists, and its seal raised {error!r}"
        pauser.join()
    return False, "no parcel exists whose seal reported a loss"


main(test)
