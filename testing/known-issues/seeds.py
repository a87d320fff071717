"""Races that only seeds of the simulator have reached. A change to the protocol can shift a seed's
schedule, so a seed that no longer fails does not show that its bug is fixed."""

import subprocess
from pathlib import Path

import harness
from harness import (expected_to_fail, require)

def require_seed(suite, seed):
    lab = Path(harness.command).with_name("keelring-lab")
    line = lab, "sim", "--suite", suite, "--trace", str(seed)
    done = subprocess.run(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    verdict = [line for line in done.stdout.splitlines() if " checker " in line][-1:]
    require(not done.returncode, " ".join(verdict))

@expected_to_fail(r"late_reclaim: page .* is still in job")
def restart_gives_a_group_its_keep_time_again():
    """A group's last join missed a server, and the server that it reached restarts. The group's pages
    must still be back 5 s after its keep time."""
    require_seed("parcels", 5000469)

@expected_to_fail(r"late_return")
def return_is_late_beside_a_slow_link():
    """A client's link to one server is slow. It must still get a page that is free on the other."""
    require_seed("parcels", 5000467)
