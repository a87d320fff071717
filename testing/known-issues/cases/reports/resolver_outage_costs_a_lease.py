"""A client loses its pages at a node's restart, because its resolver is down or slow.

Promise:. If only a node's process ended, every client keeps its pages, however long the outage took.
Symptom: the pool file has host names, as in docs/operations.md. The client's resolver fails for 12 s (with --slow:
  each lookup takes 5 s, as when the first name server is dead), and a node is restarted at its
  old address. The client, which runs and whose link is well, does not get back in, and gets `LeaseLost`.
Cause: crates/verbs/src/handshake/dial.rs:246-250 and :263. Every dial waits for a new lookup. The address that worked
  last is kept (kept_socket.rs:22), but is tried only when the process is out of files.
--control: the same restart, and the resolver is well.
"""
from _pool import *

CLIENT = """
client = keelring.Client(POOL)
data = os.urandom(24 << 20)
stream = client.stream(); stream.write(data); stream.trim()
print("ready"); input()
for attempt in range(3):
    try:
        saw = "whole" if stream.reader().read() == data else "wrong bytes"; break
    except keelring.KeelringError as error:
        saw = repr(error)
print(saw)
"""


def body():
    trouble = "delay 5" if "--slow" in sys.argv else "fail 1"
    with Pool(2, named=True) as pool:
        pool.start()
        client = pool.python(CLIENT, env={"NAMES": pool.names("its-names")})
        assert client.stdout.readline() == "ready\n", pool.log("client")
        pool.names("its-names", "" if CONTROL else trouble)
        for n in (0, 1):
            stop(pool.nodes[n])
            pool.node(n)
        time.sleep(12)
        pool.names("its-names")
        time.sleep(2)
        saw = ask(client)
        assert saw, pool.log("client")
        return saw != "whole", f"after the nodes' restart, the stream is: {saw}"


main(body)
