"""Promise (docs/rare-cases.md): a client ends its clear connections within 3 s once its own file demands TLS.

Symptom: the path has a link from the start. The folder behind it is replaced by a second link, to a file that demands
TLS. The client goes on writing in the clear. The manual excepts only a path's first link.

Cause: `Trail::has_changed` (runtime/file_watch.rs) ignores each step that it cannot stamp, and the trail has no step
for the new link.

With --control the folder is replaced by a folder.
"""

import time
from pathlib import Path

from _linked import files, is_clear, start, turn
from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=1, size="32MiB", flags=("--seats", 16))
    own = Path(pool.dir, "own")
    files(pool, own), turn(own / "link", "clear/pool.toml")
    client = start(pool, own / "link")
    time.sleep(3)
    (own / "clear").rename(own / "old")
    (own / "tls").rename(own / "clear") if control else turn(own / "clear", "tls")
    time.sleep(15)
    clear = is_clear(client)
    return clear, f"15 s after the change, a write was {'clear' if clear else 'encrypted'}"


main(trial)
