"""Promise: if a packet is lost, a transfer goes on until its deadline (docs/transfers.md).

Symptom: a link begins to lose half of its packets. A read through the C library fails with `Unreachable` long
before its deadline of 30 s, although the server runs.

Cause: a few retransmissions in a row look like a silent server, until the server is known to lose packets.

The losses are random, so the script tries up to eight times. With --control the link loses nothing.
"""

import os

from _pool import CONTROL, Pool, main

READER = """
lib = ctypes.CDLL(PREFIX + "/lib/libkeelring.so")
class Page(ctypes.Structure):
    _fields_ = [("words", ctypes.c_uint32 * 5)]
client, page, data = ctypes.c_void_p(), Page(), ctypes.create_string_buffer(4096)
whole = ctypes.c_size_t(0), data, ctypes.c_size_t(4096)
assert not lib.keelring_connect(FILE.encode(), None, ctypes.byref(client))
assert not lib.keelring_grab_within(client, ctypes.c_uint64(10**7), ctypes.byref(page))
assert not lib.keelring_write(page, *whole)
def first_failure(seconds):
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        if status := lib.keelring_read(page, *whole):
            return status, time.monotonic() - began
"""
UNREACHABLE = 3


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1)
    for _ in range(2 if CONTROL else 8):
        client = pool.client("c0")
        client(f"PREFIX, FILE = {os.environ['KEELRING_PREFIX']!r}, {pool.file!r}\n{READER}")
        if not CONTROL:
            pool.cuts[0] = f"ip saddr {pool.host('c0')[0]} ip daddr {pool.host('n0')[0]} numgen random mod 2 0 drop"
            pool.apply()
        status, seconds = client("first_failure(3)") or (0, 0)
        if status == UNREACHABLE and seconds < 5:
            return True, f"a read gave Unreachable after {seconds:.1f} s"
        pool.heal(0), pool.kill("c0"), pool.kill("n0"), pool.start("n0")
        pool.must("health", "--server", 0, tries=40)
    return False, "no read failed early"


main(trial)
