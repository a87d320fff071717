"""A client's `connect` waits for its slowest server, although another is ready."""

import asyncio, socket
from contextlib import closing, suppress
from functools import partial
from time import monotonic

from harness import Client, Pool, expected_to_fail, in_process, require

async def delayed_link(listener, port, delay):
    """Relays to one node, and holds each read back for so many seconds."""
    async def carry(reader, writer):
        with suppress(OSError), closing(writer):
            while data := await reader.read(1 << 16):
                asyncio.get_running_loop().call_later(delay, writer.write, data)
            await asyncio.sleep(delay)

    async def connect(port, from_client, to_client):
        from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(from_client, to_node), carry(from_node, to_client))

    await (await asyncio.start_server(partial(connect, port), sock=listener)).serve_forever()

@expected_to_fail(r"connect took")
def connect_waits_for_a_distant_server():
    """One server of two is 0.6 s away. It must not hold a new client up for much longer than a silent one."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=2, size="16MiB")
    listener = socket.create_server(("127.0.0.1", 0))
    in_process(lambda: asyncio.run(delayed_link(listener, pool.ports[1], 0.3)))
    pool.write_far_file([pool.ports[0], listener.getsockname()[1]])
    began = monotonic()
    Client("far.toml")
    require(monotonic() - began < 3.25, f"connect took {monotonic() - began:.1f} s")
