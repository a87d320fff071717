"""Promise: `OverLimit` is for a team at its limit.

Symptom: a producer seals 1 MiB at a time, and a consumer frees each parcel before the next. The team never has over 256 sealed
pages of its 10,000. With a timeout of 1 s, seals fail with `LimitError`, and the writer's bytes are used up.
With --put, it uses `put(full_wait=30)`.

Cause: `Allowance::seal` (client/parcels/team.rs) now refuses at the deadline, by a local sum of the last 2 s that does not see other
clients' frees. The leader's count hardly changes, so no new map resets that sum.

--control sets a plain limit of the same size.
"""
from _pool import *


def test():
    import keelring

    pool, limit, puts = Pool(2, size="128MiB"), int(os.environ.get("TEAM", 10000)), "--put" in sys.argv
    pool.must("limit", limit, "--client", "red-*", *([] if CONTROL else ["--together"]))
    producer, consumer = keelring.Client(pool.file, name="red-1"), keelring.Client(pool.file, name="reader")
    group, theirs, timeout = producer.join_group("job"), consumer.join_group("job"), float(os.environ.get("TIMEOUT", 1))
    done, refused, end, again = 0, [], time.monotonic() + 15, None
    while time.monotonic() < end:
        try:
            if puts:
                consumer.free_parcels(group.put(bytes(1 << 20), timeout=timeout, full_wait=30))
            else:
                writer = group.writer(timeout=timeout, full_wait=30)
                writer.write(bytes(1 << 20))
                consumer.free_parcels(writer.seal())
            done += 1
        except keelring.LimitError as error:
            refused.append(error)
            if not puts:
                try:
                    again = writer.seal()
                except Exception as second:
                    again = second
    return refused, f"{len(refused)} refusals beside {done} seals: {refused[:1]}; a repeat gives {again!r}; teams: {pool.status()['teams']}"


main(test)
