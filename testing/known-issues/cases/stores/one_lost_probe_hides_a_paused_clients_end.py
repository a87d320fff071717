"""Promise 2: a killed process's pages are back in 9 s, even with a long lease.

Trigger: a client with a lease of ten minutes stands at a breakpoint. The network drops one packet on each of its
connections to the wardens, and is sound otherwise. The client is then killed.
See journal/bug-lost-probe-hid-an-end.md.

The control drops nothing.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time

import _pool

CLIENT = """
client = keelring.Client(POOL, lease=600)
pages = client.grab(2000, timeout=10)
print("ready")
input()
"""


def shell(line):
    return subprocess.run(line, shell=True, check=True, text=True, stdout=subprocess.PIPE).stdout


def test() -> tuple[bool, str]:
    shell("ip link set lo up")
    with _pool.Pool(1, "64MiB", wardens=3) as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        client = pool.python(CLIENT)
        assert client.stdout.readline() == "ready\n", pool.log("client")
        time.sleep(3)
        client.send_signal(signal.SIGSTOP)

        def lines():
            rows = [it.split() for it in shell("ss -Htnp state established").splitlines() if f"pid={client.pid}," in it]
            return [(row[2], row[3]) for row in rows if row[3] in pool.warden_at]

        def held():
            server = json.loads(pool.run("status", "--json").stdout)["servers"][0]
            usage = server.get("usage", server)
            return usage["pages"] - usage["free"]

        before = lines()
        assert len({warden for _, warden in before}) == 3 and held() >= 2000, before
        shell("nft 'add table ip lossy; add chain ip lossy in { type filter hook input priority 0; }'")
        for ours, theirs in [] if _pool.CONTROL else before:
            # The quota lets the rule match one packet without data.
            shell(
                f"nft add rule ip lossy in tcp sport {ours.split(':')[1]} tcp dport {theirs.split(':')[1]} quota until "
                "60 bytes counter drop"
            )
        time.sleep(22)
        dropped = sum(map(int, re.findall(r"counter packets (\d+)", shell("nft list ruleset"))))
        assert dropped <= len(before), dropped
        after = lines()
        client.kill()
        began = time.monotonic()
        is_back = _pool.until(lambda: held() < 100, 45)
        said = f"{dropped} packets were lost, and {len(after)} of {len(before)} connections to the wardens were left; "
        return not is_back, said + (
            f"the pages were back {time.monotonic() - began:.1f} s after the kill"
            if is_back
            else f"{held()} pages were still held 45 s after the kill"
        )


if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
_pool.main(test)
