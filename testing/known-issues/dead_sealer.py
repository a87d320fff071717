"""A group's close waits for the claim of a member that died in mid-seal."""

import ctypes
from ctypes import byref, c_char_p, c_size_t, c_uint64
from time import monotonic, sleep

from harness import PRECIOUS, Client, Group, Pool, call, expected_to_fail, in_process, microseconds
from harness import must, patiently, processes, require, write

DEADLINE_S, ROUND_TRIP_S = 2, 0.2

class Options(ctypes.Structure):
    numbers = "deadline_us reserve_us linger_us transfer_deadline_us channels".split()
    _fields_ = [("size", c_size_t), ("name", c_char_p), *((name, c_uint64) for name in numbers)]

class HastyClient(Client):
    """Its transfer deadline is shorter than a lease."""

    def __init__(self):
        options = Options(size=ctypes.sizeof(Options), deadline_us=5000)
        options.transfer_deadline_us, self.pointer = microseconds(DEADLINE_S), ctypes.c_void_p()
        must(call("connect", b"pool.toml", byref(options), byref(self.pointer)))

def seal_from_afar(name, round_trip, start, sealing):
    start.wait()
    round_trip.value = 0
    group = Group(Client("far.toml"), name)
    group.put_on(0)
    must(patiently(write, (pages := group.client.hold(1))[0]))
    round_trip.value = ROUND_TRIP_S
    sealing.set()
    group.seal(pages, len(PRECIOUS))

@expected_to_fail(r"close gives BUSY")
def a_close_waits_for_a_dead_sealer():
    """The kill must fall between the seal's claim and its finish, so several moments are tried."""
    round_trip = Pool("--pages", 4096, "--seats", 16, size="32MiB").far_away(0)
    tries = []
    for round_trips in 3, 2.5, 3.5, 4.5, 2, 4:
        name, events = f"job-{round_trips}", (processes.Event(), processes.Event())
        sealer = in_process(seal_from_afar, name, round_trip, *events)
        tries.append((name, round_trips, sealer, *events))
    client, end = HastyClient(), monotonic() + 15
    for name, round_trips, sealer, start, sealing in tries:
        group, control = Group(client, name), Group(client, "control")
        start.set()
        if not sealing.wait(max(0, end - monotonic())):
            raise RuntimeError("a sealer did not get ready in time")
        sleep(round_trips * ROUND_TRIP_S)
        sealer.kill()
        began = monotonic()
        status, took = group.close(), monotonic() - began
        must(control.close())  # So a stalled machine cannot pass for the bug.
        require(status == "OK", f"a healthy member's close gives {status} after {took:.1f} s")
