"""Promises: a transfer goes on through a broken channel, and gives `Unreachable` only about
0.25 s after its server falls silent.

Symptom: a relay resets all of a client's connections and goes on accepting new ones. The session's reset
reaches the client 40 ms after the channels'. The node is healthy. A write fails with UNREACHABLE within milliseconds, although it has 30 s.

Cause, by reading: the worker sees its channel break before the background thread sees the session break.
It opens a new channel for that dead session, which the node ends too. Two breaks in a row fail the job
(crates/protocol/src/client/transfer/pipeline/endings.rs:114-127). The node's refusal of a dead session
is taken for `Broken`, and not for `SessionEnded` (crates/verbs/src/tcp/channel_dial.rs:72, channel.rs:288).

With --control, the relay resets nothing.
"""

import asyncio, logging, threading
from _pool import *

DATA = bytes([7]) * 4096

def relay(pipe, near, far):
    writers = []

    async def carry(reader, writer, link):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)
                link["has_pages"] |= DATA[:64] in data
        await asyncio.sleep(0 if link["has_pages"] or monotonic() < link["born"] + 0.1 else 0.04)
        writer.transport.abort()

    async def connect(from_client, to_client):
        from_node, to_node = await asyncio.open_connection(HOST, near)
        writers.append(to_node)
        link = {"has_pages": False, "born": monotonic()}
        await asyncio.gather(carry(from_client, to_node, link), carry(from_node, to_client, link))

    async def serve_for_ever():
        await asyncio.start_server(connect, HOST, far, backlog=1024)
        pipe.send("ready")
        await asyncio.sleep(3)
        while True:
            await asyncio.sleep(0.6)
            while writers and not CONTROL:
                writers.pop(random.randrange(len(writers))).transport.abort()

    logging.disable()
    asyncio.run(serve_for_ever())

def test():
    pool, far, failures = Pool(node_flags=("--threads", 2)), free_port(), []
    hear(in_process(relay, pool.ports[0], far)[1])
    Path("far.toml").touch(0o600)
    Path("far.toml").write_text(Path("pool.toml").read_text().replace(f':{pool.ports[0]}"', f':{far}"'))

    def keep_writing(page):
        while True:
            began = monotonic()
            # A failure after a real silence of a quarter second is allowed, as on a stalled machine.
            if (status := write(page, DATA)) != "OK" and (took := monotonic() - began) < 0.1:
                failures.append(f"a write to a healthy server gave {status} after {took * 1000:.0f} ms")
            sleep(random.random() * 0.002 if status == "OK" else 1)

    for page in [page for _ in range(4) for page in Client("far.toml").hold(4)]:
        threading.Thread(target=keep_writing, args=[page], daemon=True).start()
    began = monotonic()
    while not failures and monotonic() < began + (30 if CONTROL else 120):
        sleep(0.1)
    return failures, f"{failures[0]}, {monotonic() - began:.0f} s into the run" if failures else "no write failed early"

main(test)
