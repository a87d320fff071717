"""Promise: a drained server may reboot without being removed, once the leader has seen it empty (docs/parcels.md).

Trigger: two servers are drained, and a narrow link makes one of those drains long. The other server has been empty
for 20 s when it reboots.

See journal/bug-drain-kept-a-repair-open.md. `--control` leaves the long drain out.
"""

import time

from _pool import CONTROL, Pool, SetUp, main, sh

FILL = """
def again(call):
    for _ in range(5):
        try:
            return call()
        except keelring.LeaseLostError:
            pass
    return call()
g, bulk = c.join_group("job", keep=600), c.join_group("bulk", keep=600)
refs = [g.put(b"%d" % at * 999, one_server=True) for at in range(1_000)]
large = [bulk.put(bytes(60_000), one_server=True) for _ in range(3_000)]
"""
READ = (
    "sum(again(lambda: c.read_parcel(it, timeout=10)) == b'%d' % at * 999"
    " for at, it in enumerate(refs) if it.server == {})"
)
LIST = "again(lambda: len(g.parcels(timeout=8)))"


def is_empty(pool: Pool, server: int) -> bool:
    servers = (pool.status() or {}).get("servers", [])
    return any(it["server"] == server and it["reachable"] and it["free"] == it["pages"] for it in servers)


def trial() -> tuple[bool, str]:
    pool = Pool(servers=4, size="256MiB")
    job = pool.client("c0")
    job(FILL)
    slow = job("max(range(4), key=lambda at: sum(it.server == at for it in large))")
    quick = job(f"max(set(range(4)) - {{{slow}}}, key=lambda at: sum(it.server == at for it in refs))")
    count, node = job(f"sum(it.server == {quick} for it in refs)"), f"n{quick}"
    if not count:
        raise SetUp("all parcels lie on one server")
    narrow = "tc qdisc replace dev eth0 root tbf burst 32k latency 100ms rate 4mbit"
    sh("nsenter", "--net=" + pool.host(f"n{slow}")[1], *narrow.split())
    for server in [quick] if CONTROL else [slow, quick]:
        pool.must("server", "drain", server)
    pool.until(lambda: is_empty(pool, quick), 150, "the end of the quick drain")
    time.sleep(20)
    print(pool.run("status")[1], flush=True)
    if not is_empty(pool, quick):
        raise SetUp("the server is not empty")

    pool.kill(node), pool.wipe(node)
    down = job.ask(LIST)
    pool.start(node), pool.must("format", "--server", quick, tries=40)
    time.sleep(3)
    read, listed = job(READ.format(quick)), job.ask(LIST)
    seen = (
        f"A list while the empty server is down: {down['r']}. After its reboot, {read} of its {count} parcels are "
        f"read, and a list gives {listed['v']!r}."
    )
    return down["v"] != 1_000 or listed["v"] != 1_000, seen


main(trial)
