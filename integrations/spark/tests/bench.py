"""Times Spark's own shuffle and Keelring's in turn, each time in a new application.

large     16 maps by 16 reducers, 2 GiB
medium    200 by 200, 1 GiB
small     1,000 by 1,000, 1 GiB
sort      32 by 32, 2 GiB, and each partition is sorted
packed    like large, but the rows shrink to under half when they are compressed
tpch      the 22 queries, after a round that is not timed
full      like large, three times without a drop, so that the pool runs full
killed    like large, but an executor is ended when 90% of the map tasks have finished
"""

import argparse
import contextlib
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import tpch
from harness import (
    Application,
    Pool,
    TaskEnd,
    application,
    bytes_written,
    eventually,
    finished_maps,
    keelring_settings,
)

ROW_BYTES = 84  # Nine numbers, a word of null bits and a length.
SHAPES = {
    "large": (2048, 16, 16),
    "medium": (1024, 200, 200),
    "small": (1024, 1000, 1000),
    "sort": (2048, 32, 32),
    "packed": (2048, 16, 16),
}
CASES = [*SHAPES, "tpch", "full", "killed"]
Result = tuple[str, float, Any, str]


def shuffle(app: Application, case: str, share: float) -> Any:
    """The answer depends on every byte."""
    mib, maps, reducers = SHAPES[case]
    rows = app.spark.range(0, int(share * (mib << 20) / ROW_BYTES), 1, int(maps * min(share, 1)))
    column = "xxhash64(id, {0}) % 100 c{0}" if case == "packed" else "xxhash64(id, {0}) c{0}"
    rows = rows.selectExpr("id", *map(column.format, range(8))).repartition(reducers, "id")
    if case == "sort":
        # The position makes the answer depend on the order, so the sort is not optimised away.
        rows = rows.sortWithinPartitions("c0").selectExpr("*", "monotonically_increasing_id() at")
    return rows.selectExpr("bit_xor(xxhash64(*))", "count(*)").collect()


def with_a_kill(app: Application, job: Callable[[], Any]) -> Any:
    with ThreadPoolExecutor() as threads:
        known, running = max(app.shuffles(), default=-1), threads.submit(job)
        mapped, most = app.tracker.getNumAvailableOutputs, 0.9 * SHAPES["large"][1]
        while not any(mapped(each) >= most for each in app.shuffles() if each > known):
            assert not running.done(), "the job ended before the kill; use a larger --size"
            time.sleep(0.02)
        app.scala.killAndReplaceExecutor(app.executors()[0])
        return running.result()


def describe(ends: list[TaskEnd]) -> str:
    """What the tasks have done, in seconds summed over them all."""
    metrics = [end["Task Metrics"] for end in ends if "Task Metrics" in end]
    running = sum(each["Executor Run Time"] for each in metrics) / 1e3
    writing = sum(each["Shuffle Write Metrics"]["Shuffle Write Time"] for each in metrics) / 1e9
    waiting = sum(each["Shuffle Read Metrics"]["Fetch Wait Time"] for each in metrics) / 1e3
    return (
        f"{bytes_written(ends) >> 20} MiB, {len(finished_maps(ends))} maps; "
        f"tasks run {running:.1f} s, write {writing:.1f} s, wait {waiting:.1f} s"
    )


def run(app: Application, args: argparse.Namespace) -> Iterator[Result]:
    """Yields each job's name, seconds, answer, and what Spark did."""

    def drop_shuffles(pause: float = 0.4) -> None:
        for each in app.shuffles():
            app.scala.shuffleDriverComponents().removeShuffle(each, True)
        time.sleep(pause)

    def timed(name: str, job: Callable[[], Any]) -> Result:
        app.task_ends()
        known, began = set(app.shuffles()), time.monotonic()
        answer = job()
        seconds, note = time.monotonic() - began, describe(app.task_ends())
        places = [at for each in set(app.shuffles()) - known for at in app.servers(each)]
        return name, seconds, answer, f"{note}; {places.count(None)} outputs in files"

    sql = app.spark.sql

    def large() -> Any:
        return shuffle(app, "large", args.size)

    eventually(lambda: len(app.executors()) >= args.executors, "the executors run")
    for case in args.cases:
        app.spark.conf.set("spark.sql.adaptive.enabled", case == "tpch")
        if case == "tpch":
            tpch.open_tables(app.spark, args.tables)
            for is_timed in False, True:
                for number in args.queries:
                    query = list(tpch.queries(args.built))[number - 1]
                    name, seconds, rows, note = timed(f"q{number}", lambda: sql(query).collect())
                    # Only rows that tie may come in either order.
                    order = [[row[key] for row in rows] for key in tpch.sort_keys(query)]
                    yield from [(name, seconds, (Counter(rows), order), note)] * is_timed
                    drop_shuffles(0)
            continue
        shuffle(app, case if case in SHAPES else "large", args.size / 4)
        drop_shuffles()
        if case == "full":
            yield from (timed(name, large) for name in ("roomy", "filling", "full"))
        elif case == "killed":
            app.may_lose_outputs = True
            yield timed(case, lambda: with_a_kill(app, large))
        else:
            yield timed(case, lambda: shuffle(app, case, args.size))
        # Executors look for room in a full pool every two seconds.
        drop_shuffles(3 if case == "full" else 0.4)


@contextlib.contextmanager
def local_pool(args: argparse.Namespace) -> Iterator[Path]:
    with Pool(args.pool_mib // 4) as pool:
        # A server that has run for a while has all its memory. Its first page faults are not the job's.
        pool.start("--populate", "--latency-us", args.latency_us)
        yield pool.file


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("built", type=Path, help="the folder with the jar (scripts/spark gives it)")
    add("--cases", nargs="+", choices=CASES, default=list(SHAPES), help="(default: the first five)")
    add("--size", type=float, default=1, help="a factor for the shuffles' bytes (default 1)")
    add("--scale", type=float, default=2, help="of TPC-H, only with local executors (default 2)")
    numbers = range(1, 23)
    add("--queries", nargs="+", type=int, choices=numbers, default=numbers, help="of TPC-H")
    add("--master", help="a Spark master (default: executors on this machine)")
    add("--executors", type=int, default=2, help="how many there are (default 2)")
    add("--cores", type=int, default=2, help="of each local executor (default 2)")
    add("--pool", type=Path, help="a pool file that every node has (default: a local pool)")
    add("--pool-mib", type=int, default=3600, help="a local pool's size (default 3600)")
    add("--latency-us", type=int, default=3, help="of a local pool (default 3)")
    add("--repeats", type=int, default=3, help="runs of each shuffle (default 3)")
    add("--conf", action="append", default=[], metavar="KEY=VALUE", help="for Spark")
    return parser.parse_args()


def main() -> None:
    args = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    master = args.master or f"local-cluster[{args.executors},{args.cores},3072]"
    settings = {"spark.executor.memory": "3g", "spark.cleaner.referenceTracking": "false"}
    settings |= dict(each.split("=", 1) for each in args.conf)
    times: dict[str, dict[str, list[float]]] = {}
    answers: dict[str, Any] = {}

    with contextlib.ExitStack() as stack:
        file = args.pool or stack.enter_context(local_pool(args))
        if "tpch" in args.cases:
            args.tables = stack.enter_context(tempfile.TemporaryDirectory())
            tpch.make_tables(args.tables, args.scale)
        ours = keelring_settings(args.built.absolute() / "keelring-spark.jar", file.absolute())
        for _ in range(args.repeats):
            for kind, extra in ("own", {}), ("keelring", ours):
                with application(master, settings | extra) as app:
                    for name, seconds, answer, note in run(app, args):
                        assert answers.setdefault(name, answer) == answer, f"{name}: other rows"
                        times.setdefault(name, {}).setdefault(kind, []).append(seconds)
                        print(f"{kind:9}{name:8}{seconds:6.2f} s  {note}", flush=True)

    if "tpch" in args.cases:
        queries = [kinds for name, kinds in times.items() if name.startswith("q")]
        times["tpch"] = {
            kind: [*map(sum, zip(*(at[kind] for at in queries)))] for kind in queries[0]
        }
    width = 7 * args.repeats
    print(f"\n{'seconds':8}{'own':>{width}}  {'keelring':>{width}}  ratio of medians")
    for name, kinds in times.items():
        own, ours = map(statistics.median, kinds.values())
        columns = ("".join(f"{each:7.2f}" for each in runs) for runs in kinds.values())
        print(f"{name:8}{'  '.join(columns)}  {ours / own:.2f}")


if __name__ == "__main__":
    main()
