"""A new client on a narrow link loses its first lease, if the pool has several servers."""

import asyncio, socket
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from time import monotonic

from harness import Client, Pool, expected_to_fail, in_process, require, serve, ticks

PAYLOAD, HEADERS = 1448, 52

async def narrow_link(listeners, ports, bytes_per_s):
    """Relays to all nodes over one link. Each connection has at most one packet queued each way."""
    async def carry(reader, writer, way):
        with suppress(OSError), closing(writer):
            while data := await reader.read(PAYLOAD):
                free_at[way] = max(free_at[way], monotonic()) + (len(data) + HEADERS) / bytes_per_s
                await asyncio.sleep(free_at[way] - monotonic())
                writer.write(data)

    async def connect(port, from_client, to_client):
        from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(from_client, to_node, "up"), carry(from_node, to_client, "down"))

    free_at = Counter()
    servers = [await asyncio.start_server(partial(connect, port), sock=at) for at, port in zip(listeners, ports)]
    await asyncio.gather(*(server.serve_forever() for server in servers))

@expected_to_fail(r"an idle client on 125 kbit/s has lost a lease")
def narrow_link_to_several_servers():
    """A client connects to two small servers, beside a near warden, and makes no call."""
    pool = Pool("--pages", 2**18, "--seats", 4096, servers=2, size="5GiB")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in pool.ports]
    in_process(lambda: asyncio.run(narrow_link(listeners, pool.ports, 125_000 / 8)))
    pool.write_far_file([listener.getsockname()[1] for listener in listeners])
    serve("warden")
    client = Client("far.toml")
    for _ in ticks(25, 0.1):
        require(not client.stats().leases_lost, "an idle client on 125 kbit/s has lost a lease")
