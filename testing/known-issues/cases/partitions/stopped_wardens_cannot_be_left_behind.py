"""Promise: `warden move` and `warden remove` go on without most wardens once they get `--stopped` (docs/wardens.md).

Trigger: the machines of two wardens of three are switched off. One warden is moved, and the other is removed. Each
command must refuse without that flag, and also with it while the warden answers.
See journal/bug-removed-wardens-went-on-deciding.md.

With --control the machines stay on and say that nothing listens, so the flag is not needed.
"""

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=2)
    lines = [("move", pool.address("w1"), pool.address("w3")), ("remove", pool.address("w2"))]

    def unrefused(why: str, *flags: str) -> list[tuple[int, str]]:
        outcomes = [pool.run("warden", *line, *flags) for line in lines]
        return [(code, said) for code, said in outcomes if code == 0 or why not in said]

    if wrong := unrefused("still answers", "--stopped"):
        return True, f"while the wardens ran, the commands gave {wrong}"
    pool.kill("w1"), pool.kill("w2")
    if not CONTROL:
        pool.cut(["w1", "w2"])
        if wrong := unrefused("--stopped"):
            return True, f"without the flag, the commands gave {wrong}"
    for line in lines:
        code, said = pool.run("warden", *line, *(() if CONTROL else ("--stopped",)))
        if code:
            return True, f"`warden {line[0]}` of a stopped warden gave {code}: {said}"
    pool.start("w3")

    def decides() -> bool:
        # The survivor's log may lack the last decision.
        if "keelring recover" in pool.run("doctor")[1]:
            pool.run("recover")
        return pool.run("limit", "8MiB")[0] == 0

    pool.until(decides, 120, "a decision under the new list")
    return False, "the wardens decide under the new list"


main(trial)
