"""Promise: the wardens demand the operator's key for every change to the pool.

Trigger: `keelring warden add` gets a file from before the pool had an operator's key. It must fail.
See journal/bug-refused-warden-add-succeeded.md.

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
