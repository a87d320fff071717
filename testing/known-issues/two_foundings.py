"""A client believes a founding that says which machine has a server's number. It does not ask the
machine that its own pool file has for that number, since that is usually a removed server."""

import shutil, signal
from pathlib import Path

from harness import Client, Group, Pool, expected_to_fail, read_parcel, require, run

SMALL = "--pages", 1024, "--seats", 16

@expected_to_fail(r"a healthy server has the parcel, but the list is")
def second_founding_gives_a_healthy_servers_number_away():
    """A pool of one server has grown to two. The first loses its memory, and is formatted with the pool
    file from before. A third machine is added with that file too, and gets the second's number. A client
    whose file lists the second connects while that is paused. It may get an error, but must not find
    that server's group empty."""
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
    run("server", "add", pool.start_spare(), *SMALL, "--pool", "older.toml")
    pool.nodes[1].send_signal(signal.SIGSTOP)
    client = Client()
    pool.nodes[1].send_signal(signal.SIGCONT)
    if (group := Group(client, "job", keep_s=600, may_fail=True)).status == "OK":
        status, keys = group.list()
        seen = f"the list is {keys} and a read gets {read_parcel(client, parcel)}"
        require(status != "OK" or keys, f"a healthy server has the parcel, but {seen}")
