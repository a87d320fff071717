"""Promise 2: a cut of up to 20 s costs a client no lease.

Sixty clients on one core hold pages in a pool of 400 servers, and each grabs a page ten times a second. A firewall
refuses their machine's connections for 19 s. Afterwards the wardens take the pages of clients that are running.

Cause: the order of work on the client's one background thread. During the cut, each client starts a driver for every
server (crates/protocol/src/client/homes/choice.rs, `stand_in`), and its connections for pleas break. When the cut
heals, all 400 dials are answered, and each becomes a handshake in TLS. The three dials to the wardens get one step in
each round of those, and a round takes 1 to 3 s. A dial to a warden is abandoned after 3 s
(crates/protocol/src/client/pleader.rs), although the warden answers each step within milliseconds. The renewals wait in
the same rounds. The nodes drop the late handshakes, so those begin again. Files, ports and threads do not run out.

Staying `Busy` is no cure: within 10 s of the healing, every client must grab a page and read its own pages again.

--how=drop loses the packets instead. --clients, --servers and --cut change the size. --control leaves the cut out.
"""

import os
import re
import time

import _pool
from _pool import CORES, Job, Pool, each, now, say, setting

CLIENT = """
def begin():
    global client, held
    client = keelring.Client(pool)
    held = client.grab(8, timeout=30)
    held.write(b"x" * held.nbytes)

def work():
    def run():
        while True:
            time.sleep(0.1)
            try: client.grab(1, timeout=0.005).close()
            except keelring.KeelringError: pass
    threading.Thread(target=run, daemon=True).start()

def watch(healed):
    def run():
        while not os.path.exists(healed):
            time.sleep(0.2)
        while True:
            try:
                client.grab(1, timeout=0.2).close()
                if held.read() == b"x" * held.nbytes:
                    return open(f"{healed}-{os.getpid()}", "w").close()
            except keelring.KeelringError: pass
            time.sleep(0.2)
    threading.Thread(target=run, daemon=True).start()

def check(seconds):
    end = now() + seconds
    while now() < end:
        try: return "kept" if held.read() == b"x" * held.nbytes else "wrong"
        except keelring.LostError: return "lost"
        except keelring.BusyError: time.sleep(0.5)
    return "busy"
"""


def test(control: bool) -> tuple[bool, str]:
    servers, clients = setting("servers", 400), setting("clients", 60)
    os.sched_setaffinity(0, CORES[1:])
    pool, jobs = Pool(servers, cores=CORES[1:]), []
    while len(jobs) < clients:
        jobs += (more := [Job(pool, "c", CLIENT, CORES[:1]) for _ in range(min(10, clients - len(jobs)))])
        each(more, "begin()")
    healed = pool.mem + "/healed"
    each(jobs, f"work(), watch({healed!r})")
    time.sleep(3)
    assert set(each(jobs, "check(10)")) == {"kept"}
    began = now()
    cut = None if control else pool.net.cut(["c"], how=setting("how", "reject"))
    time.sleep(max(0, began + setting("cut", 19.0) - now()))
    cut and pool.net.heal(cut)
    lasted = now() - began
    assert lasted < 20, f"the cut lasted for {lasted:.1f} s, so the cores are too busy"
    open(healed, "w").close()
    time.sleep(max(0, began + lasted + 10 - now()))
    late = sum(not os.path.exists(f"{healed}-{job.process.pid}") for job in jobs)
    while now() < began + 45:
        dials, since = pool.net.dials("c"), now()
        time.sleep(5)
        say(f"{now() - began:.0f} s: {(pool.net.dials('c') - dials) / (now() - since):.0f} dials a second")
    logs = "".join(pool.log(f"w{i}") for i in range(3))
    named = [job for job in jobs if re.search(rf"took back [1-9].*\[{job.process.pid}\]", logs)]
    # Ending the others gives a few clients the processor time to answer.
    asked = (named + [job for job in jobs if job not in named])[:8]
    for job in jobs:
        job in asked or job.process.kill()
    fates = each(asked, "check(40)")
    seen = (
        f"after {'no cut' if control else f'a cut of {lasted:.1f} s'} beside {servers} servers, {late} of {clients} "
        "running clients "
        f"could not grab and read within 10 s, the wardens took pages from {len(named)}, and of the {len(asked)} that "
        "were asked "
        f"{fates.count('lost')} got LeaseLost and {fates.count('kept')} read their pages"
    )
    return late > 0 or set(fates) != {"kept"}, seen


_pool.main(test)
