"""Promise: the promises hold in a pool of any size, a pool can have 1,024 servers (docs/wardens.md), and a node with
`--relayed` admits the clients that reach it through a relay or NAT.

Trigger: servers 255 and 256, whose numbers do not fit a handshake's byte, are behind NAT.
See journal/bug-high-numbers-behind-nat.md.

The pool has 257 small servers. --control puts servers 253 and 254 behind the NAT instead.
"""

import subprocess

from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    behind = (253, 254) if control else (255, 256)

    class Translated(Pool):
        def address(self, at):
            return f"10.9.9.9:{10000 + at}" if at in behind else super().address(at)

        def listen(self, at):
            return f"10.9.9.1:{10000 + at}" if at in behind else super().address(at)

        def node_flags(self, at):
            return ["--relayed", "--server", at] if at in behind else []

    for address in ("10.9.9.1", "10.9.9.9"):
        subprocess.run(["ip", "addr", "add", address + "/32", "dev", "lo"], check=True)
    rule = "table ip t { chain o { type nat hook output priority -100; ip daddr 10.9.9.9 dnat to 10.9.9.1; }; }"
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
    pool = Translated(servers=257, size="8MiB", begin=False)
    pool.run("init", f"--warden={pool.warden_address(0)}", *map(pool.address, range(257)))
    for at in range(257):
        pool.start(at)
    pool.start_warden(0)
    done = pool.run("format", "--seats", 32, check=False)
    said = " ".join(done.stderr.split())[-500:]
    if done.returncode and not any(f"10.9.9.9:{10000 + at}" in done.stderr for at in behind):
        raise RuntimeError(said)
    return done.returncode, f"with servers {behind} behind NAT, format exits with {done.returncode}. {said}"


main(trial)
