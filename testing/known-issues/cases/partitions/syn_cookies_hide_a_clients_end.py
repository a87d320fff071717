"""Promise 2: a killed process's pages are back in 9 s.

Trigger: the warden's machine answers every connection with a SYN cookie, which rounds the segment size. A client is
killed. See journal/bug-proxy-passed-for-its-client.md.

With --control the machine has Linux's default.
"""

import time

from _holder import hold_on_every_server
from _pool import CONTROL, Pool, main, now, sh


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB")
    sh("nsenter", "--net=" + pool.host("w0")[1], "sysctl", "-qw", f"net.ipv4.tcp_syncookies={1 if CONTROL else 2}")
    hold_on_every_server(pool)
    time.sleep(3)
    pool.kill("c0")
    began = now()
    pool.until(lambda: all(it["free"] == it["pages"] for it in pool.status()["servers"]), 50, "the pages")
    return now() - began > 9, f"the pages were back {now() - began:.1f} s after the kill"


main(trial)
