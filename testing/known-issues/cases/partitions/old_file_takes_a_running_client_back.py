"""Promise 2: a node's or a warden's restart costs no running client its pages.

Trigger: after a complete change of key, a deployment puts the earlier pool file back on a running client's machine.
The node and the warden then restart. See journal/bug-client-read-its-file-unasked.md.

With --control the file stays.
"""

import os
import shutil
import signal
import sys
import time

from _holder import READ, read_again
from _pool import CONTROL, PUPPET, Pool, Puppet, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB", lease=4)
    old, own = shutil.copy(pool.file, pool.dir + "/old.toml"), pool.dir + "/client.toml"
    for step in "add", "retire":
        print(pool.must("key", step, tries=20))
        time.sleep(4)
    shutil.copy(pool.file, own)
    client = Puppet(pool.spawn("c0", [sys.executable, "-c", PUPPET], stdin=-1, stdout=-1, text=True))
    client(f"c = keelring.Client({own!r}, timeout=10); pages = c.grab(100); pages.write(b'x' * pages.nbytes)")
    client(READ)
    time.sleep(3)
    if not CONTROL:
        os.rename(old, own)
    time.sleep(4)
    print(read_again(client))
    for host in "n0", "w0":
        pool.kill(host, signal.SIGTERM), pool.start(host)
    time.sleep(15)
    shutil.copy(pool.file, own)
    outcome = read_again(client)
    return outcome != "intact", f"after the restarts, the client's read gives {outcome}"


main(trial)
