"""Promise: an evicted client's pages come back after one lease, and if a server is silent "the eviction is in
force": `evict` says that "a warden or a client takes them back once those servers answer".

Symptom: a client with a chosen lease of an hour has crashed. The operator evicts it while one node is down, and the node
then comes back. The pages there stay away for the rest of the hour.

Cause: only the command fences seats (crates/protocol/src/admin/evict.rs). No warden or watcher looks at
`Map::is_evicted`, so lease/detector/observation.rs grants the seat its chosen lease.

--control evicts after the node is back.
"""

from _pool import *


def test():
    pool = Pool(3)
    code = "import keelring,sys,time\nc=keelring.Client(sys.argv[1],name='hog',lease=3600)\np=c.grab(60000)\ntime.sleep(2)\nprint(flush=True)\ntime.sleep(999)"
    hog = subprocess.Popen([sys.executable, "-c", code, pool.file], stdout=subprocess.PIPE)
    pool.children.append(hog)
    assert hog.stdout.readline()
    pool.stop(hog)
    away = lambda: [it["pages"] - it["free"] for it in pool.status()["servers"]]
    assert all(away())
    pool.stop(pool.nodes[1], signal.SIGTERM)
    if not CONTROL:
        print(pool.run("evict", "hog", "--yes"))
    pool.start_node(1)
    if CONTROL:
        pool.must("evict", "hog", "--yes")
    if sleep_until(lambda: not any(away()), 45, 1):
        return False, "all pages of the evicted client are back"
    return True, f"45 s after every server is back, the evicted and dead client still has {away()} pages"


main(test)
