"""A server falls silent in the middle of a read of many parcels, whose deadline is under a second."""

import ctypes, signal
from ctypes import byref, c_size_t, c_uint64, c_void_p
from threading import Timer

from harness import PRECIOUS, Client, Group, Pool, Reference
from harness import call, expected_to_fail, must, require, serve, status_name, ticks

SERVERS, TRIALS, DEADLINE_US = 3, 20, 800_000

class Options(ctypes.Structure):
    _fields_ = [(name, c_uint64) for name in "size name grab reserve linger transfer channels".split()]

class Read(ctypes.Structure):
    _fields_ = [("reference", Reference), ("parcel", c_void_p), ("offset", c_uint64),
                ("into", c_void_p), ("len", c_size_t)]

def read_all(reader, references):
    """Gives the status of each read."""
    buffers = [ctypes.create_string_buffer(len(PRECIOUS)) for _ in references]
    reads = [Read(at, None, 0, ctypes.addressof(into), len(into)) for at, into in zip(references, buffers)]
    statuses = (ctypes.c_int * len(reads))()
    call("read_parcels", reader, (Read * len(reads))(*reads), c_size_t(len(reads)), statuses)
    return [status_name(status) for status in statuses]

@expected_to_fail(r"failed the reads of the others")
def a_silent_server_fails_other_parcels():
    """Each parcel is wholly on one server. The last server is paused while the reader is at work."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=SERVERS, size="16MiB")
    serve("warden")
    group = Group(Client(), "job", 600)
    references = [group.put_on(server) for server in range(SERVERS)]
    options, reader, last = Options(size=ctypes.sizeof(Options)), c_void_p(), pool.nodes[SERVERS - 1]
    must(call("default_options", byref(options)))
    options.transfer = DEADLINE_US
    must(call("connect", b"pool.toml", byref(options), byref(reader)))

    def read_until(is_enough):
        for _ in ticks(10):
            if is_enough(statuses := read_all(reader, references)):
                return statuses
        raise RuntimeError(f"the reads keep giving {statuses}")

    for _ in range(TRIALS):
        read_until(lambda statuses: set(statuses) == {"OK"})
        (pause := Timer(0.5, last.send_signal, [signal.SIGSTOP])).start()
        statuses = read_until(lambda statuses: statuses[-1] != "OK")
        pause.join()
        last.send_signal(signal.SIGCONT)
        require(set(statuses[:-1]) == {"OK"}, f"a silent server failed the reads of the others: {statuses}")
