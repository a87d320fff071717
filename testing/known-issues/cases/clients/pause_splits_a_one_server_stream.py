"""A node's pause of 20 s splits a `one_server` stream for good, with no drain. Another server's reboot then loses it.

Promise: with `one_server` "the loss of any other server spares it" (docs/parcels.md). Only a stream "that fits nowhere
is split", in a drain (docs/streams.md). This one fits on its own server three times.
Symptom: one chunk is being written when the home pauses. After the home is back, the keeper moves stored chunks off it
until the other server is full, and leaves them there. That server's reboot gives LostError.
Cause: `mend` (data/stream/tending.rs) calls `outgrow` for a home that is only silent, which marks it as too small for
ever. When the stream comes back to it, `home_for_all` (target.rs) is None, so nothing is gathered again.
The control pauses the node for 5 s.
"""
from _pool import *

def test():
    import keelring
    with Pool(2, ["256MiB", "32MiB"]) as pool, keelring.Client(pool.file, timeout=2) as client:
        pool.run("server", "drain", 1)  # This only makes the stream begin on server 0.
        time.sleep(2)
        stream, rows = client.stream(one_server=True), os.urandom(60 * MiB)
        stream.write(rows[:-600000])
        stream.trim()
        pool.run("server", "add", pool.addresses[1])
        time.sleep(2)
        stream.write(rows[-600000:] + rows[:8 * MiB])
        stream.trim()
        pool.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        stream.write(rows[:600000])
        rows += rows[:8 * MiB] + rows[:600000]
        time.sleep(5 if CONTROL else 20)
        pool.nodes[0].send_signal(signal.SIGCONT)
        time.sleep(20)
        stream.trim()
        held = [server["held"] for server in client.stats()["servers"]]
        pool.kill(1)
        pool.wipe(1)
        pool.start(1)
        pool.run("format", "--server", 1, check=False)
        time.sleep(3)
        for _ in range(6):  # The first errors may be only notices.
            try:
                return stream.reader().read() != rows, f"the stream was read, and had {held} pages"
            except keelring.LostError as error:
                seen = type(error).__name__
        return True, f"the stream had {held} pages, and after a reboot of server 1 six reads gave {seen}"

main(test)
