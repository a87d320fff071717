"""Promise: `keelring key status` passes only once every warden has the operator's key.

Trigger: the operator's file reaches two of the three wardens.
See journal/bug-wardens-keys-were-never-compared.md.

Control: the file reaches all three wardens, and `key status` must pass.
"""

import contextlib
import shutil
import signal
import time

from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    shutil.copy(pool.file, pool.dir / "client.toml")
    pool.install_this_release()
    pool.must("upgrade")
    pool.await_wardens(3)
    if CONTROL:
        shutil.copy(pool.file, pool.dir / "third.toml")
    else:
        pool.copy_without_operators_key("third.toml")
    pool.stop(pool.wardens[2], how=signal.SIGTERM)
    if not pool.start_warden(2, "--pool", "third.toml", may_refuse=not CONTROL):
        said = pool.log("warden2").splitlines()[-3:]
        if "operator" not in str(said):
            raise RuntimeError(f"the third warden did not start: {said}")
        return False, "a warden refuses to start without the operator's key"
    # The others may shun a warden that lacks the key. `key status` must then fail.
    with contextlib.suppress(*(() if CONTROL else (RuntimeError,))):
        pool.await_wardens(3)
    # This makes an operator's key, unless the upgrade has made one.
    pool.must("key", "for-jobs", "jobs.toml")
    if CONTROL:
        shutil.copy(pool.file, pool.dir / "third.toml")
    time.sleep(3)
    if (code := pool.tell("key", "status")[0]) != 0:
        return CONTROL or code is None, f"key status gives {code}"
    doctor = pool.run("doctor")[0]
    for _ in range(30):
        if (leader := until(lambda: [it for it in [pool.leader()] if it is not None], 20)[0]) == 2:
            break
        pool.stop(pool.wardens[leader], how=signal.SIGTERM), pool.start_warden(leader)
        pool.await_wardens(3)
    else:
        raise RuntimeError("the third warden never led")
    code, _ = pool.tell("server", "drain", 1, "--pool", "client.toml")
    return code == 0, f"key status passed, doctor gave {doctor}, and a drain with a client's earlier file gives {code}"


main(test)
