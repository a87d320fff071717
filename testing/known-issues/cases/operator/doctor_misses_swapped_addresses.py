"""`doctor` fails if the wardens' leader cannot use a server.

Two nodes swap their addresses, and the pool file is edited. The warden runs on with the old routes, so another server
answers at each. That must not count as reaching either (journal/bug-doctor-missed-the-leaders-cut.md).

Control: the nodes get new addresses.
"""

import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB")
    pool.stop(pool.nodes[1]), pool.stop(pool.nodes[2])
    text = pool.file.read_text().replace(pool.at[1], "@1").replace(pool.at[2], "@2")
    pool.at[1], pool.at[2] = (pool.address(), pool.address()) if CONTROL else (pool.at[2], pool.at[1])
    pool.file.write_text(text.replace("@1", pool.at[1]).replace("@2", pool.at[2]))
    pool.start_node(1), pool.start_node(2)
    time.sleep(5)
    code = pool.run("doctor")[0]
    return code == 0, f"with the warden on the old routes, doctor gives {code}"


main(test)
