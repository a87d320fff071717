"""Runs a TPC-H join and aggregation on a `distributed` cluster of worker processes.

The query is TPC-H's query 12 without its filters, so that every row of `lineitem` and `orders` is
shuffled. Money is in cents, which makes all sums exact. `check.py` starts this program.
"""

import argparse
import contextlib
import fcntl
import json
import logging
import os
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import dask
import dask.dataframe as dd
import distributed
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

COLUMNS = {
    "lineitem": (
        "l_orderkey l_linenumber l_quantity l_extendedprice l_shipdate l_shipmode l_comment"
    ),
    "orders": "o_orderkey o_custkey o_totalprice o_orderdate o_orderpriority",
}
KEYS = dict(left_on="l_orderkey", right_on="o_orderkey")


def read_file(path):
    table = pq.read_table(path, columns=COLUMNS[path.parent.name].split(), use_threads=False)
    columns = {}
    for name, column in zip(table.column_names, table.columns, strict=True):
        if pa.types.is_decimal(column.type):
            column = pc.round(pc.multiply(column.cast("float64"), 100)).cast("int64")
        elif pa.types.is_date(column.type):
            column = column.cast(pa.timestamp("ms"))
        columns[name] = column
    return pa.table(columns).to_pandas(use_threads=False)


@dataclass(frozen=True)
class Scan:
    """The task that reads an input file. It logs each run, and commits the planned kill."""

    scratch: Path
    kill: str | None
    kill_after: int
    pause_after: int | None

    def __call__(self, path):
        log = self.scratch / "scans"
        earlier = [line.split() for line in log.read_text().splitlines()]
        has_worked = sum(int(pid) == os.getpid() for pid, _ in earlier) >= 4
        if self.kill and len(earlier) >= self.kill_after and has_worked:
            self.kill_once()
        with log.open("a") as file:
            file.write(f"{os.getpid()} {path.name}\n")
            fcntl.flock(file, fcntl.LOCK_EX)
            file.flush()
            is_held = len(log.read_text().splitlines()) == self.pause_after
        if is_held:
            # Another task may be waiting for this worker's only thread, and `pause` waits for it.
            distributed.secede()
            (self.scratch / "paused").touch()
            while (self.scratch / "paused").exists():
                time.sleep(0.01)
        return read_file(path)

    def kill_once(self):
        try:
            with (self.scratch / "killed").open("x") as file:
                file.write(str(os.getpid()))
        except FileExistsError:
            return
        # Zero means this whole process group: the driver, the scheduler and every worker.
        os.kill(0 if self.kill == "job" else os.getpid(), signal.SIGKILL)


def aggregate(joined):
    joined = joined.assign(
        lines=1,
        comment_bytes=joined.l_comment.str.len(),
        days_to_ship=(joined.l_shipdate - joined.o_orderdate).dt.days,
        # This sum changes if any line is paired with another order.
        pairing=joined.l_linenumber * joined.o_custkey,
    )
    sums = "lines l_quantity l_extendedprice o_totalprice comment_bytes days_to_ship pairing"
    return joined.groupby(["l_shipmode", "o_orderpriority"])[sums.split()].sum()


def pause(client, scratch):
    """Waits for a line of input, while all files but the last have been shuffled."""
    while not (scratch / "paused").exists() or sum(map(len, client.processing().values())) > 1:
        time.sleep(0.05)
    print("shuffled", flush=True)
    sys.stdin.readline()
    (scratch / "paused").unlink()


def run_query(client, args, report):
    files = {table: sorted((args.data / table).glob("*.parquet")) for table in COLUMNS}
    total = sum(map(len, files.values()))
    scan = Scan(args.scratch, args.kill, int(total * args.kill_at), total if args.pause else None)
    lineitem, orders = (
        dd.from_map(scan, paths, meta=read_file(paths[0]).iloc[:0], enforce_metadata=False)
        for paths in files.values()
    )
    began = time.monotonic()
    method = "p2p" if args.method == "keelring" else args.method
    joined = lineitem.merge(orders, **KEYS, shuffle_method=method, broadcast=False)
    joined = joined.persist() if args.rows else joined
    job = client.compute(aggregate(joined))
    if args.pause:
        pause(client, args.scratch)
    totals = job.result()
    rows = joined.compute() if args.rows else None
    report["seconds"] = round(time.monotonic() - began, 2)
    totals.sort_index().to_pickle(args.scratch / "totals")
    if rows is not None:
        rows = rows.sort_values(["l_orderkey", "l_linenumber"], ignore_index=True)
        rows.to_pickle(args.scratch / "rows")


def warm_up():
    """Loads the libraries on a worker, so that no method's time includes that."""
    import dask.dataframe  # noqa: F401
    import distributed.shuffle  # noqa: F401

    import keelring.dask  # noqa: F401


def prepare_scratch(scratch):
    """Makes the scratch folder and the log of scans. Each machine has its own."""
    scratch.mkdir(parents=True, exist_ok=True)
    (scratch / "scans").touch()


@contextlib.contextmanager
def connect(args):
    """Yields a client of the scheduler that was named, or of a fresh cluster on this machine."""
    with contextlib.ExitStack() as stack:
        cluster = args.scheduler or stack.enter_context(
            distributed.LocalCluster(
                n_workers=args.workers,
                threads_per_worker=1,
                memory_limit=args.memory if args.memory != "0" else 0,
                dashboard_address="127.0.0.1:0",
                silence_logs=logging.CRITICAL,
            )
        )
        client = stack.enter_context(distributed.Client(cluster))
        client.wait_for_workers(args.workers)
        yield client


def give_up(*_):
    """Ends the whole job. A cluster whose workers have all paused for memory never finishes."""
    print(json.dumps({"error": "out of time"}), flush=True)
    os.kill(0, signal.SIGKILL)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("data", type=Path, help="a folder from tpchgen-cli")
    add("scratch", type=Path, help="an empty folder, for the results and for Dask's own files")
    add("--method", choices=["keelring", "p2p", "disk", "tasks"], default="keelring")
    add("--pool", help="the pool file")
    add("--keep", type=float, default=30.0)
    add("--workers", type=int, default=4)
    add("--scheduler", help="use this running cluster, with its own preload and all the files")
    add("--memory", default="0", help="each worker's memory limit, such as 1GiB")
    add("--kill", choices=["worker", "job"])
    add("--kill-at", type=float, default=0.75, help="the share of files that is read by then")
    add("--pause", action="store_true", help="wait for a line of input before the last file")
    add("--rows", action="store_true", help="also save every joined row")
    add("--limit", type=int, default=600, help="give up after this many seconds")
    args = parser.parse_args()
    if args.scheduler and args.kill:
        parser.error("--kill needs the job's own cluster; kill a worker from outside instead")

    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(args.limit)
    prepare_scratch(args.scratch)
    dask.config.set({"temporary-directory": str(args.scratch)})
    if args.method == "keelring":
        settings = {"keelring.pool-file": args.pool, "keelring.keep": args.keep}
        dask.config.set(settings | {"distributed.scheduler.preload": ["keelring.dask"]})
    report = {}
    with connect(args) as client:
        client.run(prepare_scratch, args.scratch)
        client.run(warm_up)
        try:
            run_query(client, args, report)
        except (RuntimeError, distributed.KilledWorker) as error:
            report.update(error=type(error).__name__, message=str(error))
        report["events"] = sorted({event["action"] for _, event in client.get_events("keelring")})
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
