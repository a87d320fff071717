"""Promise: `status` shows how much of a repair is left.

Trigger: A machine with a node and a warden dies, and the repair ends. The operator then runs `keelring warden move`,
while the dead server is still listed.

See journal/bug-copies-stayed-uncounted.md. `--control` does not move the warden.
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
