"""Transfers take a link that has become longer for one that is full."""

import ctypes
from time import monotonic, sleep

from harness import Client, Pool, call, expected_to_fail, require


@expected_to_fail(r"the read took", sometimes=True)
def read_after_the_round_trip_has_grown() -> None:
    """A client's round trip grows to 0.3 s. A read of 1 MiB must take little longer than for a new client."""
    round_trip = Pool().far_away(0)
    client = Client("far.toml")
    pages, into = client.hold(256), ctypes.create_string_buffer(2**20)
    round_trip.value = 0.3
    sleep(2)
    began = monotonic()
    status = call("read_pages", client.pointer, pages, ctypes.c_size_t(256), into)
    require(monotonic() - began < 5, f"the read took {monotonic() - began:.0f} s")
    require(status == "OK", f"the read gets {status}")
