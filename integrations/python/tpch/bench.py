"""Times the job with each shuffle in turn, and checks every answer against the first."""

import argparse
import statistics
import sys

from harness import run_job, tpch_data

import keelring


def main():
    parser = argparse.ArgumentParser(prog="scripts/dask bench", description=__doc__)
    add = parser.add_argument
    add("--scale", type=float, default=5, help="TPC-H's scale factor")
    add("--files", type=int, default=64, help="how many partitions `lineitem` has")
    add("--workers", type=int, default=8)
    add("--memory", default="1GiB", help="each worker's limit in the case `small`")
    add("--limit", type=int, default=120, help="the most seconds for one run")
    add("--repeats", type=int, default=3)
    add("--methods", nargs="+", default=["keelring", "p2p", "disk"])
    add("--cases", nargs="+", default=["plain", "kill", "small"])
    args = parser.parse_args()

    cases = {"plain": [], "kill": ["--kill", "worker"], "small": ["--memory", args.memory]}
    size = int(max(args.scale, 1) * 2**30)
    with tpch_data(args.scale, args.files) as data, keelring.LocalPool(size, servers=4) as pool:
        touch(pool, size)
        expected = None
        for case in args.cases:
            runs = {method: [] for method in args.methods}
            for _ in range(args.repeats):
                for method, outcomes in runs.items():
                    options = (
                        "--method",
                        method,
                        "--pool",
                        pool.pool_file,
                        "--workers",
                        args.workers,
                    )
                    outcomes.append(run_job(data, *options, "--limit", args.limit, *cases[case]))
                    expected = outcomes[-1].totals if expected is None else expected
            for method, outcomes in runs.items():
                print(f"{case:6} {method:9}", summarize(outcomes, expected), flush=True)


def touch(pool, size):
    """Writes to nearly every page, because a real server's memory exists before it is used."""
    piece = bytes(4 * 2**20)
    with pool.connect() as client, client.stream() as stream:
        for _ in range(int(size * 0.95) // len(piece)):
            stream.write(piece)


def summarize(outcomes, expected):
    seconds, notes = [], []
    for outcome in outcomes:
        if outcome.totals is None:
            notes.append(f"FAILED ({outcome.report['error']})")
            print(outcome.log[-1000:], file=sys.stderr)
        elif not outcome.totals.equals(expected):
            notes.append(f"WRONG ({outcome.totals.lines.sum() - expected.lines.sum():+} rows)")
        else:
            seconds.append(outcome.report["seconds"])
    if seconds:
        notes.insert(0, f"median {statistics.median(seconds):.2f} s of {seconds}")
    notes.append(f"files read again {[outcome.repeated_scans for outcome in outcomes]}")
    if events := {event for outcome in outcomes for event in outcome.report.get("events", ())}:
        notes.append(f"events {sorted(events)}")
    return "; ".join(notes)


if __name__ == "__main__":
    main()
