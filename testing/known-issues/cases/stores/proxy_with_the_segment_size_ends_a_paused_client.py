"""Promise 2: a client never loses a lease by a pause of up to 20 s. A relay's FIN says nothing about the client.

Trigger: a client reaches the wardens through a transparent proxy, which copies its address, its port and its TCP
segment size. The proxy stops during a pause of 10 s.

Cause: a warden knows a direct connection only by those three. See journal/bug-proxy-passed-for-its-client.md.

Control: the proxy copies only the address and the port.
"""

from unittest import mock

import _pool

with mock.patch("_pool.main"):  # The guard would run itself.
    import transparent_proxy_ends_a_paused_client as guard

BIND = "far.bind(client if KEEPS_PORT else (client[0], 0))"
# Linux reports the size without the 12 bytes of the timestamps.
COPY_SIZE = """
        option = socket.IPPROTO_TCP, socket.TCP_MAXSEG
        far.setsockopt(*option, min(near.getsockopt(*option) + 12, 1460))"""


def test() -> tuple[bool, str]:
    assert BIND in guard.PROXY
    guard.PROXY = guard.PROXY.replace(BIND, "far.bind(client)" + ("" if _pool.CONTROL else COPY_SIZE))
    return guard.test()


_pool.main(test)
