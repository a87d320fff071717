"""Times the Python package against `keelring up --servers 4`. Run it in that pool's directory."""

import statistics
import threading
import time
from collections.abc import Callable

import keelring


def median_ms(call: Callable[[], object], times: int) -> str:
    def once() -> float:
        began = time.perf_counter()
        call()
        return time.perf_counter() - began

    return f"{1e3 * statistics.median(once() for _ in range(times)):.4g}"


def stall_ms(call: Callable[[], object]) -> str:
    """The median of the longest stall that another thread has during a call."""

    def once() -> float:
        kept = []
        caller = threading.Thread(target=lambda: kept.append(call()))
        ticks = [time.perf_counter()]
        caller.start()
        while caller.is_alive():
            time.sleep(0.0002)
            ticks.append(time.perf_counter())
        return max(b - a for a, b in zip(ticks, [*ticks[1:], time.perf_counter()], strict=True))

    return f"{1e3 * statistics.median(once() for _ in range(5)):.3g}"


with keelring.Client("pool.toml") as client, client.join_group("bench") as group:
    small, large = [bytes(4096)] * 256, group.put(bytes(64 << 20))
    one, stream = group.put(small[0]), client.stream()
    print("256 puts", median_ms(lambda: [group.put(it) for it in small], 5), end="; ")
    if hasattr(group, "put_many"):
        print("put_many", median_ms(lambda: group.put_many(small), 15), end="; ")
    print("read 4 KiB", median_ms(lambda: client.read_parcel(one), 1000), end="; ")
    print("tell", median_ms(stream.tell, 10000), end="; ")
    for name, call in {
        "read_parcel": lambda: client.read_parcel(large),
        "read_parcels": lambda: client.read_parcels([(large, 0, large.nbytes)]),
    }.items():
        print(name, median_ms(call, 5), "stall", stall_ms(call), end="; ")
    print()
    group.close()
