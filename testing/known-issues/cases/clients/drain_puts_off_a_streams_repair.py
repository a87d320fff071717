"""A stream with two copies is not repaired for as long as a drain moves other streams with two copies.

Promise: the client replaces a copy whose lease is lost, or whose server has been silent for 10 s.
Symptom: on a link of 40 Mbit/s, a drain of server 3 moves one large stream. Server 0 reboots. A stream of 16 MiB, whose
repair takes seconds, still has one copy 50 s later, when server 1 reboots. It is lost.
Cause: `run` (crates/keelring/src/keeper.rs) looks for losses and silence only between passes, and a Move pass has no bound.
The control has no drain. The script runs in a network namespace of its own.
"""
from _pool import *

if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})

def test():
    import keelring
    subprocess.run("ip link set lo up mtu 9000".split(), check=True)
    with Pool(4, ["384MiB", "384MiB", "384MiB", "384MiB"]) as pool, keelring.Client(pool.file) as client:
        def filled(rows, shut):
            [pool.run("server", "drain", it) for it in shut]  # This only places the stream.
            time.sleep(2)
            stream = client.stream(copies=2)
            stream.write(rows)
            stream.trim()
            [pool.run("server", "add", pool.addresses[it]) for it in shut]
            time.sleep(2)
            return stream
        def reboot(server):
            pool.kill(server)
            pool.wipe(server)
            pool.start(server)
            pool.run("format", "--server", server, check=False)
        held = lambda: [server["held"] for server in client.stats()["servers"]]
        large = filled(bytes(200 * MiB), [0, 1])
        small = filled(rows := os.urandom(16 * MiB), [])
        subprocess.run("tc qdisc add dev lo root tbf rate 40mbit burst 128kb limit 2mb".split(), check=True)
        if not CONTROL:
            pool.run("server", "drain", 3)
        time.sleep(4)
        before = held()
        reboot(0)
        time.sleep(50)
        state = f"the client held {before} pages, and {held()} 50 s after the first reboot"
        assert client.stats()["leases_lost"] == 1
        reboot(1)
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
        time.sleep(3)
        for _ in range(6):  # The first errors may be only notices.
            try:
                return small.reader().read() != rows, f"the small stream was read; {state}"
            except keelring.LostError as error:
                seen = type(error).__name__
        return True, f"six reads of the small stream gave {seen}; {state}"

main(test)
