"""The commands merge the settings of a region that a format has replaced."""

from harness import Client, Group, Pool, attempt, expected_to_fail, free_port, require, run
from relays import tunnel

SMALL = "--pages", 1024, "--seats", 16

def remove_on_server_0_alone(pool):
    """The command loses its links to servers 1 and 2 a little later in each attempt."""
    for connections in range(1, 5):
        fronts = [free_port(), free_port()]
        for front, back in zip(fronts, pool.ports[1:]):
            tunnel(front, back, connections)
        pool.write_far_file([pool.ports[0], *fronts])
        attempt("server", "remove", 3, "--force", "--pool", "far.toml")
        if pool.address(3) not in attempt("status")[1]:
            return
    raise RuntimeError("no server has stored the removal")

@expected_to_fail(r"the server that lends again is removed, with its parcel")
def replaced_region_brings_a_removal_back():
    """Server 0 alone has a removal of server 3, and is formatted on another region. The drain is called
    off, and server 0 then starts on its old region."""
    pool = Pool(*SMALL, servers=4, size="32MiB")
    pool.kill(3)
    run("server", "drain", 3)
    remove_on_server_0_alone(pool)
    pool.kill(0)
    pool.start(0, "elsewhere")
    pool.start(3)
    run("format", "--server", 0, *SMALL)
    run("server", "add", pool.address(3), *SMALL)
    Group(Client(), "job", 600).put_on(3)
    pool.kill(0)
    pool.start(0)
    attempt("limit", 5000)
    require(pool.address(3) in attempt("status")[1], "the server that lends again is removed, with its parcel")
