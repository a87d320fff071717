"""`key add` accepts a pool file whose key was retired, and its advice then locks every running client out.

Promise: "The pool accepts two keys during a change, so no process needs a restart, and no connection
is interrupted", and "A key that was retired admits nobody".

Symptom: an operator's copy of the pool file missed the last change of key. `key add` on that copy says
"The old key is still valid. Copy the file to every server, warden and client". That is false. Once the
servers have the file, they refuse all running clients, and admit the retired key again.

Cause: `key add` edits the file without asking any server whether its key is the current one.

A refusal of the outdated copy holds. With --control the operator's copy is current, and the command must succeed.
"""

import os
import shutil
import time

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=2, flags=("--seats", 64, "--lease-s", 30))
    shutil.copy(pool.file, pool.dir / "mine.toml")
    pool.must("key", "for-jobs", "retired.toml")
    pool.must("key", "add")
    pool.must("key", "retire", "--wait-s", 30)
    pool.await_keys()
    pool.must("key", "for-jobs", "jobs.toml")
    if CONTROL:
        shutil.copy(pool.file, pool.dir / "mine.toml")
    pages = keelring.Client(pool.dir / "jobs.toml", timeout=5).grab(1)
    pages.write(b"rows")
    code, said = pool.run("key", "add", "--pool", "mine.toml")
    if code != 0:
        return CONTROL or code is None, f"the command gave {code}: {said}"
    os.rename(pool.dir / "mine.toml", pool.file)
    time.sleep(6)
    try:
        pages.read_into(bytearray(4))
        fate = "still reads"
    except keelring.KeelringError as error:
        fate = f"gets {error!r}"
    is_admitted = pool.run("health", "--server", 0, "--pool", "retired.toml")[0] == 0
    return fate != "still reads" or is_admitted, f"a running client {fate}; the retired key is admitted: {is_admitted}"


main(test)
