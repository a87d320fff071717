"""Behind a firewall that forgets a connection after 20 idle seconds, a client's first calls after a pause are prompt.

Before the pause, eight threads leave idle channels to every node, and idle connections to the wardens. The pause ends
before a warden would close those. Without TCP's probes, reads took up to 12 s, and a call to the wardens took 10 s.
"""

import ast
import os
import subprocess
import sys
import time

import _pool

FIREWALL = """
ip link set lo up
nft 'add table inet wall; add chain inet wall out { type filter hook output priority 0; }'
nft 'add rule inet wall out ct state invalid drop'
echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose
echo 20 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established
"""
CLIENT = """
from concurrent.futures import ThreadPoolExecutor
client = keelring.Client(POOL, timeout=15)
group, data = client.join_group("job"), os.urandom(2 << 20)
pages, stream, reference = client.grab(512, timeout=15), client.stream(), group.put(data, copies=2)
pages.write(data)
stream.write(data)
stream.trim()
calls = {
    "list": group.parcels,
    "join": lambda: client.join_group(os.urandom(8).hex()),
    "pages": lambda: pages.read() == data,
    "parcel": lambda: client.read_parcel(reference) == data,
    "stream": lambda: stream.reader().read() == data,
    "put": lambda: group.put(data[:99999]),
}

def timed(call):
    began = time.monotonic()
    try:
        outcome = "ok" if call() else "wrong"
    except keelring.KeelringError as error:
        outcome = type(error).__name__
    return outcome, round(time.monotonic() - began, 1)

with ThreadPoolExecutor(8) as threads:
    for call in calls.values():
        list(threads.map(lambda _: call(), range(16)))
    print("ready")
    input()
    print(dict(zip(calls, threads.map(timed, calls.values()))))
"""


def test() -> tuple[bool, str]:
    subprocess.run(["sh", "-ec", FIREWALL], check=True)
    with _pool.Pool(3, "128MiB", wardens=3) as pool:
        pool.start(("--seats", 64))
        client = pool.python(CLIENT)
        assert client.stdout.readline() == "ready\n", pool.log("client")
        time.sleep(25)
        seen = ast.literal_eval(_pool.ask(client))
        is_late = any(outcome != "ok" or seconds > 5 for outcome, seconds in seen.values())
        return is_late, f"after the pause, the calls gave these outcomes and seconds: {seen}"


if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
_pool.main(test)
