"""Promise: `keelring key for-jobs FILE` replaces only this pool's own file for jobs, as its refusal says. A job that
comes back within its keep time finds its parcels (docs/parcels.md).

Symptom: two pools have the default name. The operator of the second writes its jobs' file to the path of the first
one's. The command overwrites that without a word, and a job of the first pool then finds its group empty, with no
error.

Cause: the guard compares the pools' names, and not their ids (crates/cli/src/key.rs, `is_earlier_copy`).

Control: the second pool has another name.
"""

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    first, second = Pool(1, wardens=1), Pool(1, wardens=1, start=False)
    if CONTROL:
        second.file.write_text(second.file.read_text().replace('name = "keelring"', 'name = "other"'))
    second.start_node(0), second.start_warden(0), second.must("format", "--seats", 64)
    path = first.dir / "jobs.toml"
    first.must("key", "for-jobs", path)
    job = Client(first, file=path)
    job.must("put", job.must("join", "nightly", 300), "part", 1000, 1), job.end()
    code, _ = second.tell("key", "for-jobs", path)
    job = Client(first, file=path)
    status, listed, _ = job.listing(job.must("join", "nightly", 300))
    return not listed, f"the command gave {code}, and the job's list gives {status} with {len(listed)} of 1 parcels"


main(test)
