"""Promise: a warden listens at the entry of the pool file's list that is an address of its machine.

Trigger: the entry is the machine's second address in its subnet, as a service address is. The other entries are
other machines', and the warden must not take them although its machine lets it bind any address.
See journal/bug-warden-refused-a-secondary-address.md.

The control lists the primary address.
"""

import os
import subprocess
import sys

import _pool

NETWORK = """
ip link set lo up
ip link add name card type veth peer name switch
ip address add 10.91.0.2/24 dev card
ip address add 10.91.0.3/24 dev card
ip link set card up
ip link set switch up
echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind
"""


def test() -> tuple[bool, str]:
    subprocess.run(["sh", "-ec", NETWORK], check=True)
    at = f"10.91.0.{2 if _pool.CONTROL else 3}:7420"
    with _pool.Pool(1, "32MiB") as pool:
        os.remove(pool.file)
        pool.run("init", *(f"--warden={it}" for it in ("10.91.0.1:7420", at, "10.91.0.9:7420")), *pool.at, check=True)
        pool.node(0)
        failures = []
        for name, flags in ("plain", ()), ("listen", ("--listen", at)):
            warden = pool.spawn([*pool.command, "warden", "--dir", pool.dir / name, *flags], name)
            assert _pool.until(lambda it=warden: it.poll() is not None or _pool.listens(at), 30), pool.log(name)
            if warden.poll() is not None:
                failures.append(pool.log(name).strip().splitlines()[-1])
            warden.kill()
            warden.wait()
        return bool(failures), f"{len(failures)} of 2 starts at {at} failed" + "".join(f": {it}" for it in failures[:1])


if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
_pool.main(test)
