"""Promise: a peer without the key cannot keep clients out, however fast it connects.

Symptom: a stranger opens 8,000 silent connections a second to the warden's port. A client 200 ms
away, behind the same address, then joins no group. In the control, the same
connections go to the node's port, and do no harm.

Cause: crates/warden/src/os/listener.rs:95-96 keeps a handshake among the 1,024 strangers until its
proof, a round trip after the first message has shown the key. Line 41 never counts a source as
known. The node does both (crates/node/src/admission/handshakes.rs).
"""
import asyncio, collections, multiprocessing, resource, struct
import keelring
from _pool import *

ROUND_TRIP, RATE, SECONDS = 0.2, 8000, 25
processes = multiprocessing.get_context("fork")


def split(address):
    host, port = address.split(":")
    return host, int(port)


def relay(near, far):
    """Only delays. As on a real link, the connection arrives together with its first bytes."""
    async def carry(reader, writer):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                loop.call_later(ROUND_TRIP / 2, writer.write, data)
        loop.call_later(ROUND_TRIP / 2 + 0.001, writer.close)

    async def connect(from_client, to_client):
        first = await from_client.read(65536)
        await asyncio.sleep(ROUND_TRIP / 2)
        from_warden, to_warden = await asyncio.open_connection(*split(near), local_addr=(split(near)[0], 0))
        to_warden.write(first)
        await asyncio.gather(carry(from_client, to_warden), carry(from_warden, to_client))

    async def serve():
        async with await asyncio.start_server(connect, *split(far)):
            await asyncio.sleep(170)

    asyncio.run(serve())


def knock(address, count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    began, kept, address = time.monotonic(), collections.deque(), split(address)
    while count.value < RATE * SECONDS and (elapsed := time.monotonic() - began) < SECONDS:
        if count.value > elapsed * RATE:
            time.sleep(0.001)
            continue
        kept.append(it := socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
        it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        it.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        it.bind((address[0], 0))
        it.connect_ex(address)
        count.value += 1
        if len(kept) > 1500:
            kept.popleft().close()


def test():
    pool = Pool(servers=1, wardens=0)
    near, far, count = pool.warden_at.setdefault(0, pool.address()), pool.address(), processes.RawValue("q")
    helpers = [processes.Process(target=relay, args=(near, far)),
               processes.Process(target=knock, args=(pool.at[0] if CONTROL else near, count))]
    try:
        helpers[0].start()
        pool.start_warden(0, "--advertise", far)
        pool.await_wardens(1)
        helpers[1].start()
        began = time.monotonic()
        time.sleep(1)
        client = keelring.Client(pool.file, timeout=15)
        client.grab(1)
        try:
            client.join_group("job")
            is_out, seen = False, "the client joined"
        except keelring.BusyError as error:
            is_out, seen = True, f"a join failed after 15 s with {error!r}"
        return is_out, f"{seen}, beside {count.value / (time.monotonic() - began):.0f} silent connections a second"
    finally:
        for helper in helpers:
            if helper.pid:
                helper.kill()


main(test)
