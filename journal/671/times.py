"""What ../592/times.c measures, through Python. Usage: times.py POOL_FILE"""

import statistics
import sys
import time

import keelring

with keelring.Client(sys.argv[1]) as client:
    for count in (1, 64):
        held, buffer = [client.grab(count) for _ in range(1000)], bytearray(4096 * count)
        print(f"Python, {4 * count} KiB:", end="")
        for name in ("first write", "later write", "read_into", "read"):
            times: list[float] = []
            for turn, pages in enumerate(held):
                buffer[-1] = turn % 251 if "write" in name else 255
                began = time.perf_counter()
                if "write" in name:
                    got = pages.write(buffer)
                else:
                    got = pages.read() if name == "read" else pages.read_into(buffer)
                times.append(time.perf_counter() - began)
                assert (got or buffer)[-1] == turn % 251
            print(f" {name} {statistics.median(times) * 1e6:.1f} us", end="")
        print()
