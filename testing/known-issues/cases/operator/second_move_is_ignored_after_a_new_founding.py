"""An edit of the pool file changes the route to a server.

An added server moves, the pool is made anew, and the server moves again. Nobody follows the second edit.

Cause: the file and the new map name that machine by different addresses (journal/bug-route-outlived-its-server.md).
Control: the pool is not made anew.
"""

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2, size="16MiB")

    def move() -> None:
        pool.stop(pool.nodes[2])
        old, pool.at[2] = pool.at[2], pool.address()
        pool.file.write_text(pool.file.read_text().replace(old, pool.at[2]))
        pool.start_node(2)

    pool.start_node(2, spare=True), pool.must("server", "add", pool.at[2])
    pool.stop(pool.wardens[0]), move()
    if not CONTROL:
        for node in range(3):
            pool.stop(pool.nodes[node]), pool.wipe(node), pool.start_node(node)
        pool.wipe_warden(0), pool.start_warden(0)
        pool.must("format", "--seats", 64, "--lease-s", 30)
        pool.stop(pool.wardens[0])
    move()
    is_ignored = "unreachable" in pool.run("status")[1]
    return is_ignored, f"the new route is {'ignored' if is_ignored else 'followed'}"


main(test)
