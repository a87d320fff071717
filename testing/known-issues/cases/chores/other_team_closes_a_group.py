"""Promise: a job's pool file stops accidents (SECURITY.md).

Symptom: a client of one team, which has only the jobs' file, joins another team's group by its name and closes it. The
first team's job is still running, and its parcel is gone. journal/bug-other-team-closes-a-group.md says why this stays.

With --control the second client only leaves the group.
"""

import contextlib

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB")
    pool.must("key", "for-jobs", jobs := pool.dir / "jobs.toml")
    red, blue = (keelring.Client(jobs, name=f"{team}/etl") for team in ("red", "blue"))
    group = red.join_group("red/shuffle", keep=600)
    parcel = group.put(b"rows")
    with contextlib.suppress(keelring.KeelringError):
        theirs = blue.join_group("red/shuffle")
        theirs.leave() if CONTROL else theirs.close()
    try:
        return red.read_parcel(parcel) != b"rows", "the first team reads its parcel"
    except keelring.LostError as error:
        return True, f"the first team's read gives {type(error).__name__}"


main(test)
