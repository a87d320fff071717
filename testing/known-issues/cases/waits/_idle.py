"""Forty idle clients return pages, and another collects them. Run as a program, this is one of those clients."""

import ctypes
import os
import subprocess
import sys
import time

from _pool import CONTROL, Pool

CLIENTS, RETURNED, ROUNDS, GRACE_S = 40, 100, 5, 0.6
OK, EMPTY, BUSY, UNREACHABLE = range(4)
now = time.monotonic


class Client:
    """A client of the C library, with the default options."""

    def __init__(self, file):
        self.library = ctypes.CDLL(os.environ["KEELRING_PREFIX"] + "/lib/libkeelring.so")
        self.handle, self.held = ctypes.c_void_p(), []
        assert self.library.keelring_connect(file.encode(), None, ctypes.byref(self.handle)) == OK

    def grab(self):
        status = self.library.keelring_grab(self.handle, ctypes.byref(page := (ctypes.c_uint32 * 5)()))
        assert status in (OK, EMPTY, BUSY, UNREACHABLE), status
        if status == OK:
            self.held.append(page)
        else:
            time.sleep(0.002)
        return status

    def hold(self, pages):
        while len(self.held) < pages:
            self.grab()

    def ask(self, seconds):
        end = now() + seconds
        while now() < end:
            assert self.grab() != OK

    def give(self, pages):
        for _ in range(pages):
            assert self.library.keelring_return_pages(self.held.pop(), ctypes.c_size_t(1)) == OK

    def collect(self, pages):
        """How many of these pages were missing at the first `Empty` and after GRACE_S, and how long they all took."""
        began, wanted, at_empty, late = now(), len(self.held) + pages, 0, 0
        while (missing := wanted - len(self.held)) and now() < began + 10:
            is_late, status = now() > began + GRACE_S, self.grab()
            assert status != UNREACHABLE, "the cores are too busy for the servers to answer"
            at_empty = at_empty or missing * (status == EMPTY)
            late = late or missing * (is_late and status != OK)
        return at_empty, late, now() - began


def each(children, call):
    """Makes a call in all of these clients at once, and gives the results."""
    for child in children:
        print(call, file=child.stdin, flush=True)
    return [eval(child.stdout.readline() or "sys.exit('a client failed')") for child in children]


def trial(refusals: str) -> tuple[bool, str]:
    """`refusals` is the call by which each holder is refused, before it returns its pages."""
    pool = Pool(servers=4, size="16MiB", flags=("--seats", 64, "--lease-s", 30))
    pages = sum(it["free"] for it in pool.status()["servers"])
    line = [sys.executable, __file__, pool.file]
    clients = [
        subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(CLIENTS + 1)
    ]
    pool.children += clients
    taker, *holders = clients
    for _ in range(ROUNDS):
        each(holders, f"hold({2 * RETURNED})")
        each([taker], f"hold({pages - CLIENTS * 2 * RETURNED})")
        # A refusal while the pool filled up is forgotten after 5 s.
        time.sleep(6)
        if not CONTROL:
            each(holders, refusals)
        time.sleep(0.5)
        each(holders, f"give({RETURNED})")
        time.sleep(1.1)
        [(at_empty, late, took)] = each([taker], f"collect({CLIENTS * RETURNED})")
        told = f"was told Empty while {at_empty} pages were missing" if at_empty else "was never told Empty"
        seen = (
            f"a client that began 1.1 s after the last return {told}, lacked {late} pages after {GRACE_S} s, and asked "
            f"for {took:.1f} s"
        )
        if at_empty or late:
            return True, seen
        each([taker], f"give({CLIENTS * RETURNED})")
    return False, seen


if __name__ == "__main__":
    client = Client(sys.argv[-1])
    for call in sys.stdin:
        print(eval("client." + call), flush=True)
