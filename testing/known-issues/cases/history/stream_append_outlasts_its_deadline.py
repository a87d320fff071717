"""Promise: a call waits for a silent server "until its deadline and no longer". keelring.h says of
`deadline_us`: "How long one call may take, and so wait for a silent server".

A stream on one server has an overflow directory and a deadline of 1 s. Its node is paused, and the program goes on
appending 4 KiB at a time. One such append takes several deadlines, which are minutes with the default of 30 s, although
the stream has given the pool up after the first. A trim does the same, also on a client that is cut off.

Cause: `Contents:settle` begins a new call, with a whole deadline, for each chunk that is written behind
(crates/keelring/src/data/stream/contents.rs:121), and `settle_first` (:130) tries the pool again although `refusal` is set.
docs/known-issues.md has this only for a read of many chunks, and its advice of smaller calls does not help here.
"""
import ctypes, os, signal, sys, time
import _pool


def test(control):
    pool = _pool.Pool(servers=4, wardens=1)
    lib, client, stream = ctypes.CDLL(os.environ["KEELRING_PREFIX"] + "/lib/libkeelring.so"), ctypes.c_void_p(), ctypes.c_void_p()
    options = (ctypes.c_uint64 * 5)(40, 1_500_000, 1_000_000, 1, 1)  # size, full_wait_us, deadline_us, one_server, copies
    append = lambda size: lib.keelring_append_to_stream(stream, bytes(size), ctypes.c_size_t(size))
    trim = lambda: lib.keelring_trim_stream(stream)
    assert not lib.keelring_connect(pool.file.encode(), None, ctypes.byref(client))
    times = [0]
    for _ in range(2 if control else 10):  # The client must have pages in reserve when the node stops.
        assert not lib.keelring_open_stream(client, options, pool.mem.encode(), ctypes.byref(stream))
        assert not append(32 << 20) and not trim()
        node = pool.procs["n%d" % max(pool.status()["servers"], key=lambda s: s["held"])["server"]]
        assert not append(8 << 20)
        if not control: node.send_signal(signal.SIGSTOP)
        for call in [lambda: append(4096)] * 2000 + [trim]:
            began = time.monotonic()
            status = call()
            times.append(time.monotonic() - began)
            if status: break
        node.send_signal(signal.SIGCONT)
        lib.keelring_close_stream(stream)
        if max(times) > 2.5: break
        time.sleep(3)
    return max(times) > 1.8, f"with a deadline of 1 s, the slowest append of 4 KiB or trim took {max(times):.1f} s"

_pool.main(test)
