"""Promise: a list is complete, or comes with an error. The only server of a group reboots while
the warden restarts on an empty disk. The job lists nothing, with no error. --control keeps that disk.
Cause: crates/protocol/src/map/groups/recovery.rs:62 flags only the groups that the wardens know.
"""
from _pool import *


def test(control):
    pool = Pool(3)
    with pool.client() as client:
        host = f"n{client.join_group('job', keep=600, timeout=20).put(b'rows', one_server=True).server}"
    pool.kill("w0"), pool.kill(host), pool.wipe(host)
    if not control:
        pool.wipe("w0")
    pool.start(host), pool.start("w0")
    time.sleep(8)
    pool.run("format", "--server", host[1:])
    found = join_and_list(pool, "job", 30)
    return found == [], f"the list gives {found}"


main(test)
