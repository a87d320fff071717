"""A client's cost should follow its use, and not the pool's size."""

import select, socket
from threading import Thread

from harness import Client, Pool, expected_to_fail, require, ticks

@expected_to_fail(r"dials \d+ times a second")
def hungry_client_dials_every_server() -> None:
    """A client that wants a page has reached none of 32 servers for 8 s. It must dial no more often than
    one with twelve lost homes would, which is about 50 times a second."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=32, size="64MiB")
    client = Client()
    for server in pool.nodes:
        pool.kill(server)
    listeners = [socket.create_server(("127.0.0.1", port)) for port in pool.ports]
    dials = 0

    def hang_up() -> None:
        nonlocal dials
        while True:
            for listener in select.select(listeners, [], [])[0]:
                listener.accept()[0].close()
                dials += 1

    def dials_per_s(seconds: float) -> float:
        before = dials
        for _ in ticks(seconds, 0.01):
            client.grab()
        return (dials - before) / seconds

    Thread(target=hang_up, daemon=True).start()
    dials_per_s(8)
    rate = dials_per_s(4)
    require(rate < 60, f"a client that is cut off dials {rate:.0f} times a second")
