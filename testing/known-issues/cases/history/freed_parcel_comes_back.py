"""(promise 7): "A freed parcel never comes back." a free waits while one copy's server is silent.

A node is killed. A job closes its group, which gives Unreachable, and frees its parcels with two copies, which is
CONFIRMED. When the node is back, the freed parcels are read whole again, by a client that reaches every server. That
lasts until the wardens' leader reaches the node, so here the warden is paused for 3 s; with --race it is left alone.

Cause: the close frees the reachable root without marking its twin. The free takes the missing root as proof that both
were marked (crates/protocol/src/client/parcels/lookup.rs:46), skips the silent copy (:137), and succeeds.
docs/known-issues.md has the same cause for a read's Gone, but not for a confirmed free.
"""
import os, signal, sys, time
import keelring, _pool


def test(control):
    pool = _pool.Pool(servers=4, wardens=1)
    client = keelring.Client(pool.file, timeout=3)
    group = client.join_group("job", keep=600, timeout=20)
    parcels = {}
    for _ in range(40):
        data = os.urandom(9000)
        parcels[group.put(data, copies=2)] = data
    host = f"n{next(iter(parcels)).server}"
    pool.kill(host)
    time.sleep(1.5)
    if not control:
        try: group.close()
        except keelring.BusyError: pass
    freed = []
    for ref in parcels:
        try: client.free_parcels(ref, timeout=.1); freed.append(ref)
        except keelring.KeelringError: pass
    if "--race" not in sys.argv: pool.procs["w0"].send_signal(signal.SIGSTOP)
    pool.start(host)
    risen, end = set(), time.monotonic() + 3
    while time.monotonic() < end:
        for ref in freed:
            try: risen |= {ref} if client.read_parcel(ref, timeout=.1) == parcels[ref] else set()
            except keelring.KeelringError: pass
    return bool(risen), f"{len(freed)} of 40 frees were confirmed, and {len(risen)} of those parcels were read whole afterwards"

_pool.main(test)
