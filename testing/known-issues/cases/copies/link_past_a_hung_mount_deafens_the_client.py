"""Promise (docs/rare-cases.md): `keelring key status` has every client read its file.

Symptom: a client's link points at a hung mount for 5 s, and then at a local file that demands TLS. `key status` exits
with 0, but the client goes on writing in the clear.

Cause: `follow` (runtime/keys.rs) awaits the reading for `Cause::Changed` without a limit, and so hears no later cause.

With --control the link never points at the mount.
"""

import ctypes
import os
import subprocess
import time
from pathlib import Path

from _linked import files, is_clear, start, turn
from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    libc = ctypes.CDLL(None)
    assert not libc.unshare(0x20000)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    pool = Pool(servers=1, size="32MiB", flags=("--seats", 16))
    own, hung = Path(pool.dir, "own"), Path(pool.dir, "hung")
    files(pool, own), hung.mkdir(), turn(own / "link", "clear")
    client = start(pool, own / "link/pool.toml")
    device = os.open("/dev/fuse", os.O_RDWR)
    assert not libc.mount(b"hung", bytes(hung), b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device)
    try:
        time.sleep(3)
        if not control:
            turn(own / "link", hung)
        time.sleep(5)
        turn(own / "link", "tls")
        time.sleep(4)
        code = pool.run("key", "status", check=False).returncode
        time.sleep(5)
        clear = is_clear(client)
    finally:
        os.close(device)
        subprocess.run(["umount", "-l", hung], check=True)
    return clear and not code, f"`key status` gave {code}, and a write was then {'clear' if clear else 'encrypted'}"


main(trial)
