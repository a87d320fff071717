"""Promise 5: once an outage is over, the servers' free pages can be grabbed within 1 s.

A fleet starts while the nodes of 128 servers, which share one core, stall for 10 s. The nodes then run again, and the
same fleet that they otherwise serve at once needs about 20 s to get back to its work.

Cause: a client whose handshakes time out at its homes dials every server (crates/protocol/src/client/homes/choice.rs,
`stand_in`), and each attempt that lasts over a second is followed by a new connection
(crates/verbs/src/handshake/dial.rs, `first_answered`). The nodes spend their time on handshakes that nobody finishes.
This is the start of the second collapse of journal/1220. --control leaves the stall out.
"""

import signal
import time

import _pool
from _pool import CORES, Job, Pool, each, now, say, setting

CLIENT = """
served = []
def begin(count):
    def run():
        client = None
        while True:
            try:
                client = client or keelring.Client(pool)
                with client.grab(1, timeout=0.2) as page: page.write(b"x")
                served.append(now())
            except keelring.KeelringError: pass
            time.sleep(0.2)
    for _ in range(count): threading.Thread(target=run, daemon=True).start()
def rate(span): return sum(it > now() - span for it in served) / span
"""


def test(control: bool) -> tuple[bool, str]:
    servers, clients, seconds = setting("servers", 128), setting("clients", 240), setting("stall", 10.0)
    own = setting("client-cores", 3)
    pool = Pool(servers, 1, "24MiB", ("--seats", 256), cores=CORES[own:])
    jobs = [Job(pool, "c", CLIENT, CORES[:own]) for _ in range(clients // 10)]
    each(jobs, "0")
    nodes = [] if control else [pool.procs[f"n{i}"] for i in range(servers)]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    each(jobs, "begin(10)")
    time.sleep(seconds)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    began = now()
    while now() < began + setting("watch", 45):
        dials, t = pool.net.dials("c"), now()
        time.sleep(3)
        share = sum(each(jobs, "rate(3)")) / (5 * clients)
        say(
            f"{now() - began:4.1f} s: {(pool.net.dials('c') - dials) / (now() - t):5.0f} dials a second, {share:.0%} "
            "of the usual work"
        )
        if share > 0.8:
            break
    return (
        now() > began + 10,
        f"{now() - began:.0f} s after the nodes' stall, {clients} clients did {share:.0%} of their usual work",
    )


_pool.main(test)
