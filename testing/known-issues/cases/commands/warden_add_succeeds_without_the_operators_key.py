"""Promise: the wardens demand the operator's key for every change to the pool.

Symptom: `keelring warden add` is run with a file from before the pool had an operator's key. Every warden refuses the
request, but the command reports success and writes the new list into the file. When the new wardens are started with
that file, as the command says, the pool's wardens change over to the list that they had refused.

Cause: a refusal counts as silence, and no answer at all counts as agreement (crates/protocol/src/council/change.rs,
`tell` and the last line of `change`). The lists that wardens send each other need no operator's key
(crates/warden/src/os/changes.rs, `Asked::of`; crates/warden/src/run.rs, `hear`).

Control: the command gets the file from `keelring key for-jobs`.
"""

import time

from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    pool.install_this_release()
    pool.must("upgrade")
    pool.copy_without_operators_key("earlier.toml")
    # This makes an operator's key, unless the upgrade has made one.
    pool.must("key", "for-jobs", "jobs.toml")
    time.sleep(3)
    file = "jobs.toml" if CONTROL else "earlier.toml"
    if pool.run("limit", 1000, "--pool", file)[0] == 0:
        raise RuntimeError("the wardens do not have the operator's key")
    pool.warden_at.update({3: pool.address(), 4: pool.address()})
    code, _ = pool.tell("warden", "add", pool.warden_at[3], pool.warden_at[4], "--pool", file)
    if code != 0:
        return code is None, "the command hung" if code is None else "the command was refused"
    pool.start_warden(3, "--pool", file), pool.start_warden(4, "--pool", file)
    grown = bool(until(lambda: "voters up: 5 of 5" in pool.run("doctor")[1], 30))
    refused = "lacks the operator's key and asked to make" in pool.log("warden0")
    return (
        True,
        f"the command succeeded; the wardens logged a refusal: {refused}; the pool now has five wardens: {grown}",
    )


main(test)
