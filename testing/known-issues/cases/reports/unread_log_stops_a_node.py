"""A node whose standard error is not read, or is closed, stops serving after a stray request.

Promise:. A peer without the key cannot keep clients out, and a malformed request ends only its own connection.
Symptom: the node's standard error is a full pipe. One HTTP probe of its port makes it log a line. It then admits
  nobody, and after 10 s its connected clients cannot read their pages either.
  With --closed, the wheel's `keelring memnode` is started with `2>&-`. It hangs likewise, and for good, after some
  hundred lines, because descriptor 2 has become one end of its own socket pair for signals.
Cause: crates/cli/src/logger.rs:73 writes on the calling thread, which is the listener in
  crates/node/src/admission/handshakes.rs:294, and then each worker in crates/node/src/tcp/connection.rs:80.
  For --closed: integrations/python/src/command.rs:19 does not open /dev/null on descriptors 0 to 2, as a Rust program does.
--control: the same probes, and standard error can be written.
"""
from _pool import *

CLOSED = "--closed" in sys.argv
CLIENT = """
client = keelring.Client(POOL, timeout=5)
pages = client.grab(8); pages.write(b"rows")
print("ready")
while input() == "":
    try: print(pages.read(size=4))
    except keelring.KeelringError as error: print(repr(error))
"""


def probe(at):
    host, port = at.split(":")
    with socket.create_connection((host, int(port)), 2) as peer:
        peer.sendall(b"GET /healthz HTTP/1.1\r\nHost: node\r\nUser-Agent: " + b"monitor " * 30 + b"\r\n\r\n")
        peer.settimeout(0.3)
        try:
            peer.recv(99)
        except TimeoutError:
            return False
        except OSError:
            pass
    return True


def body():
    with Pool(1, command=[os.environ["KEELRING_VENV"] + "/bin/keelring"] if CLOSED else None) as pool:
        unread, log = os.pipe()
        if CLOSED:
            pool.node(0, before=["sh", "-c", 'exec "$@" 2>' + ("/dev/null" if CONTROL else "&-"), "sh"])
        else:
            pool.node(0, stderr=log)
        pool.start()
        client = pool.python(CLIENT)
        assert client.stdout.readline() == "ready\n", pool.log("client")
        if CLOSED:  # The log allows each of its places 100 lines, and then one a second.
            host, port = pool.at[0].split(":")
            silent = [socket.create_connection((host, int(port))) for _ in range(100)]
            end = time.monotonic() + 110
            while time.monotonic() < end and (probe(pool.at[0]) or probe(pool.at[0])):
                time.sleep(0.1)
        else:
            CONTROL or fill(log)
            probe(pool.at[0])
        time.sleep(13)
        saw, status = ask(client), pool.run("status").returncode
        return saw != "b'rows'" or status != 0, f"the holder reads {saw}, and `status` exits with {status}"


main(body)
