"""A new client follows the founding of the server that answers first. If that founding's settings have
never heard of another server, and that server misses the client's first attempt, the client forgets it."""

import shutil, signal
from pathlib import Path
from time import sleep

from harness import Client, Group, Pool, expected_to_fail, read_parcel, require, run

SMALL = "--pages", 1024, "--seats", 16

@expected_to_fail(r"a healthy server has the parcel, but the list is")
def older_file_founds_a_second_pool():
    """A pool of one server has grown to two. The first loses its memory, and is formatted with the pool
    file from before. A client with the latest file connects while the second is paused. It may get an
    error, but must not find that server's group empty."""
    pool = Pool(*SMALL, size="16MiB")
    shutil.copy("pool.toml", "older.toml")
    run("server", "add", pool.start_spare(), *SMALL)
    parcel = Group(writer := Client(), "job", keep_s=600).put_on(1, key=b"kept")
    writer.close()
    pool.kill(0)
    for file in Path().glob("region0*"):
        file.unlink()
    pool.start(0)
    run("format", *SMALL, "--pool", "older.toml")
    pool.nodes[1].send_signal(signal.SIGSTOP)
    client = Client()
    sleep(3)
    pool.nodes[1].send_signal(signal.SIGCONT)
    sleep(1)
    if (group := Group(client, "job", keep_s=600, may_fail=True)).status == "OK":
        status, keys = group.list()
        seen = f"the list is {keys} and a read gets {read_parcel(client, parcel)}"
        require(status != "OK" or keys, f"a healthy server has the parcel, but {seen}")
