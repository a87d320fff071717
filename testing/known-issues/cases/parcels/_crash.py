"""A job that stores a pair and crashes."""

import subprocess
import sys

from _pool import Pool, until

JOB = """
import keelring, os, sys
client = keelring.Client(sys.argv[1])
group = client.join_group("job", keep=float(sys.argv[2]))
group.put(b"rows", copies=2)
os._exit(0)
"""


def crash_a_job(pool: Pool, keep: float) -> None:
    subprocess.run([sys.executable, "-c", JOB, pool.file, str(keep)], check=True)


def has_ended(pool: Pool, seconds: float) -> bool:
    """Waits so long for the end of the job's group."""
    return until(lambda: all(it["name"] != "job" for it in pool.status()["groups"]), seconds, pause=1)
