"""After `warden move`, a pool whose parcels all have two copies keeps saying that they may not.

Promise: `status` shows how much of a repair is left, and `doctor` says what to fix. The wardens' guide
says to run `keelring warden move` when a warden's machine is gone for good.

Symptom: a machine with a node and a warden dies. The repair ends, and `status --json` shows
`lacking_a_copy` 0. The operator then moves the warden. From then on `copies_are_counted` is false,
`status` says "the wardens are counting", the metric is NaN, so that KeelringParcelsLackACopy fires,
and `doctor` says "lose no further server until `keelring status` shows none". That wait goes on
while the dead server is listed, and no message says that removing it is the cure.

Likely cause: the move is a cold start, after which a leader counts only once every server has answered.

With --control the warden is not moved.
"""

import keelring
from _pool import CONTROL, Pool, content, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(servers=4, wardens=3, flags=("--seats", 64, "--lease-s", 30))
    client = keelring.Client(pool.file, name="red/etl")
    group = client.join_group("red/shuffle", keep=600)
    for number in range(40):
        group.put(content(number, 300_000), copies=2)
    fullest = max(pool.status()["servers"], key=lambda it: it["sealed"])["server"]
    dead = next(it for it in range(3) if it != pool.leader())
    pool.stop(pool.nodes[fullest])
    pool.stop(pool.wardens.pop(dead))

    def state():
        return next(it for it in pool.status()["groups"] if it["name"] == "red/shuffle")

    def is_whole():
        seen = state()
        return seen["copies_are_counted"] and seen["lacking_a_copy"] == 0

    if not sleep_until(lambda: not is_whole(), 30) or not sleep_until(is_whole, 70, 1):
        raise RuntimeError(f"the first repair was not seen: {state()}")
    if not CONTROL:
        pool.warden_at[3] = pool.address()
        pool.must("warden", "move", pool.warden_at[dead], pool.warden_at[3])
        pool.start_warden(3)
        if not sleep_until(lambda: pool.health(3)[0] == 0, 40):
            raise RuntimeError("the new warden did not join")
    if sleep_until(is_whole, 75, 2):
        return False, "status shows that no copy is missing"
    advice = [line.strip() for line in pool.run("doctor")[1].splitlines() if "second copy" in line]
    if any("remove" in line for line in advice):
        return False, f"doctor names the cure: {advice}"
    before = state()
    pool.must("server", "drain", fullest)
    pool.must("server", "remove", fullest, "--force", "--stopped")
    return True, (
        f"75 s after the move, lacking_a_copy is {before['lacking_a_copy']} and uncounted; doctor says {advice}; "
        f"removing the dead server cured it: {bool(sleep_until(is_whole, 20))}"
    )


main(test)
