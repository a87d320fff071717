"""A stream's reader gives each chunk the deadline that is meant for the whole call."""

import ctypes
from ctypes import byref, c_size_t, c_uint64, c_void_p
from time import monotonic

from harness import Client, Pool, call, expected_to_fail, must, require

CHUNK_LEN, CHUNKS, DEADLINE_S = 2**19, 128, 2


class StoreOptions(ctypes.Structure):
    _fields_ = [(name, c_uint64) for name in "size full_wait_us deadline_us one_server copies".split()]


@expected_to_fail(r"the read took \d+ s, and gave OK")
def stream_read_outlasts_its_deadline() -> None:
    """One call reads 128 chunks from 0.1 s away, which takes over 4 s at three to a round trip. It must end
    by its deadline of 2 s."""
    Pool().far_away(0.1)
    client, stream, reader = Client("far.toml"), c_void_p(), c_void_p()
    options = StoreOptions(ctypes.sizeof(StoreOptions), DEADLINE_S * 10**6, DEADLINE_S * 10**6)
    must(call("open_stream", client.pointer, byref(options), None, byref(stream)))
    for _ in range(CHUNKS):
        must(call("append_to_stream", stream, bytes(CHUNK_LEN), c_size_t(CHUNK_LEN)))
    must(call("trim_stream", stream))
    must(call("open_reader", stream, byref(reader)))

    into = ctypes.create_string_buffer(CHUNKS * CHUNK_LEN)
    began = monotonic()
    status = call("read_stream", reader, into, c_size_t(len(into)), byref(c_size_t()))
    took = monotonic() - began
    require(took < DEADLINE_S + 1, f"the read took {took:.0f} s, and gave {status}")
