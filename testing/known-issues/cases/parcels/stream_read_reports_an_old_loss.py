"""Promise 7: a stream with two copies outlives any one server, and can be read meanwhile.

One server of two reboots, and the stream's copies there are restored. Then the other dies. The next read must give the
bytes, although no call has reported the lease that the reboot has cost.

Control: another call has had that notice.
"""

import time

import keelring
from _pool import Pool, attempt, content, main, until

SIZE = 8 << 20
# How long the client gets to restore the copies, once their server is back.
RESTORE_S = 2.5


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(2, size="64MiB", flags=("--seats", 32))
    client, data = pool.client(timeout=5), content(b"rows", SIZE)
    stream = client.stream(copies=2)
    stream.write(data)
    pool.reboot(0)
    until(lambda: pool.status()["servers"][0]["problem"] is None, 60, "the wardens' format")
    time.sleep(RESTORE_S)
    if control:
        attempt(client.grab, 1)
    pool.kill(1)
    try:
        assert stream.reader().read() == data
    except keelring.KeelringError as error:
        assert stream.reader().read() == data
        return True, f"no byte is lost, but a read gave {type(error).__name__}"
    return False, "the first read gave the bytes"


main(trial)
