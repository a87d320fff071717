"""Wrong answers about groups."""

import asyncio, socket
from pathlib import Path
from time import sleep

from harness import (Client, Group, Pool, expected_to_fail, free_port, in_process, must, processes,
                     relay, require, run, serve)

@expected_to_fail(r"the list is OK, and lacks the parcel")
def list_is_short_after_a_tombstone_has_gone():
    """A job's parcel is on server 2, and the other two servers reboot. The job's next run cannot reach
    server 2, where the parcel expires and other groups then fill the table. Once that run reaches the
    server, its list may give an error, but must not silently lack the parcel."""
    shape = "--pages", 1024, "--seats", 16, "--parcel-slots"
    pool = Pool(*shape, 32, servers=3, size="16MiB")
    Group(first_run := Client(), "job", keep_s=8).put_on(2)
    first_run.close()
    for server in 0, 1:
        pool.kill(server)
        for file in Path().glob(f"region{server}*"):
            file.unlink()
        pool.start(server)
        run("format", "--server", server, *shape, 128)
    pool.write_far_file(pool.ports[:2] + [port := free_port()])
    is_mended = processes.Event()

    def mend():
        is_mended.wait()
        listener = socket.create_server(("127.0.0.1", port))
        asyncio.run(relay(listener, pool.ports[2], processes.RawValue("d", 0)))

    in_process(mend)
    group = Group(Client("far.toml"), "job")
    serve("warden")
    sleep(14)
    other = Client()
    for number in range(8):  # Server 2 has room for so many groups.
        Group(other, f"other {number}")
    is_mended.set()
    sleep(2)
    status, keys = group.list()
    require(status != "OK" or keys, "the list is OK, and lacks the parcel")

@expected_to_fail(r"the list is OK, and lacks the parcel")
def list_is_short_after_a_removal_without_room():
    """An idle job's parcel is lost with server 0, whose new table of groups then fills up. Server 1, which
    alone knows of the job, is removed in good order. The job's next list must not be silently empty."""
    shape = "--pages", 1024, "--seats", 16, "--parcel-slots"
    pool = Pool(*shape, 128, servers=2, size="16MiB")
    Group(first_run := Client(), "job", keep_s=600).put_on(0)
    first_run.close()
    pool.kill(0)
    for file in Path().glob("region0*"):
        file.unlink()
    pool.start(0)
    run("format", "--server", 0, *shape, 32)
    serve("warden")
    client = Client()
    others = [Group(client, f"other {number}") for number in range(8)]  # Server 0 has room for so many.
    run("server", "drain", 1)
    run("server", "remove", 1, "--wait-s", 20)
    others[0].close()
    sleep(3)
    status, keys = Group(client, "job").list()
    require(status != "OK" or keys, "the list is OK, and lacks the parcel")

@expected_to_fail(r"no group is open, and join .* gives TABLE_FULL")
def closed_groups_fill_the_table():
    """A client joins and closes one group again and again. No join may find the table full."""
    Pool("--seats", 64, servers=2, size="512MiB")
    serve("warden")
    client = Client()
    for count in range(2000):
        group = Group(client, "job", may_fail=True)
        require(group.status == "OK", f"no group is open, and join {count} gives {group.status}")
        must(group.close())
        group.leave()
