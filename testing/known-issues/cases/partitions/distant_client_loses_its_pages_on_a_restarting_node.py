"""Promise 2: a node's restart costs no running client its pages.

Trigger: a client is 400 ms from its server, and does not reach the warden. The node restarts again and again, and
never runs for long enough for the client to renew. See journal/bug-short-lives-added-up.md.

With --control the client reaches the warden.
"""

import fcntl
import os
import struct
import threading
import time

from _holder import hold_on_every_server, read_again
from _pool import CONTROL, Pool, main, sh

TUNSETIFF, BARE_TUN = 0x400454CA, 0x1001


def delay(source: str, target: str, seconds: float) -> None:
    """Routes these packets through a device of this process, which hands each back later."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"far", BARE_TUN))
    sh("sysctl", "-qw", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.far.rp_filter=0")
    rules = f"rule add from {source} to {target} table 9 pref 2\nrule add iif far table main pref 1\n"
    sh("ip", "-b", "-", text="link set far up\nroute add default dev far table 9\n" + rules)

    def carry() -> None:
        while packet := os.read(tun, 2**16):
            threading.Timer(seconds, os.write, (tun, packet)).start()

    threading.Thread(target=carry, daemon=True).start()


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB", lease=4)
    client = hold_on_every_server(pool)
    delay(pool.host("n0")[0], pool.host("c0")[0], 0.4)
    cut = None if CONTROL else pool.cut(["c0"], ["w0"])
    time.sleep(6)
    if client.ask("len(pages.read(size=1))")["r"] != "ok":
        raise RuntimeError("the distance alone cost the client its pages")
    for _ in range(25):
        pool.kill("n0"), pool.start("n0")
        time.sleep(1.2)
    pool.heal(cut)
    sh("ip", "rule", "del", "pref", "2")
    outcome = read_again(client)
    return outcome != "intact", f"after the restarts, the client's read gives {outcome}"


main(trial)
