"""Times Spark's own shuffle and Keelring's in turn, each time in a new application.

plain     shuffles 60% of the pool's size
filling   does so again while the first shuffle is kept, so that the pool runs full
full      does so once more, and nearly nothing fits
small     has 100 map tasks and 200 reduce tasks; a local pool is then a millisecond away
killed    is like plain, but an executor is ended when 90% of the map tasks have finished
tpch      runs the 22 queries, if --tpch is given
"""

import argparse
import contextlib
import json
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tpch
from harness import (
    PAGE_SIZE,
    Pool,
    application,
    bytes_written,
    eventually,
    finished_maps,
    keelring_settings,
)

ROW_BYTES = 72


def shuffle(spark, rows, maps, reducers):
    """The rows cannot be compressed, and the answer depends on every byte."""
    table = spark.range(0, rows, 1, maps).selectExpr("id", "unhex(sha2(string(id), 512)) AS text")
    return (
        table.repartition(reducers, "id").selectExpr("bit_xor(xxhash64(*))", "count(*)").collect()
    )


def stages(ends):
    """How long the map and reduce stages took, and how long their tasks wrote and waited for blocks."""
    first = min(end["Stage ID"] for end in ends)
    maps, reduces = ([end for end in ends if end["Stage ID"] == at] for at in (first, first + 1))

    def span(tasks):
        infos = [task["Task Info"] for task in tasks]
        return (
            max(at["Finish Time"] for at in infos) - min(at["Launch Time"] for at in infos)
        ) / 1e3

    def mean(tasks, kind, key):
        return statistics.mean(
            task["Task Metrics"][f"Shuffle {kind} Metrics"][key] for task in tasks
        )

    writing = mean(maps, "Write", "Shuffle Write Time") / 1e6
    waiting = mean(reduces, "Read", "Fetch Wait Time")
    return (
        f"maps {span(maps):.2f} s (each writes {writing:.0f} ms), "
        f"reduces {span(reduces):.2f} s (each waits {waiting:.0f} ms)"
    )


def run(app, args, pool_bytes, set_latency):
    """Yields each case's name, seconds, answer, and what Spark did."""
    spark, rows = app.spark, int(0.6 * pool_bytes / ROW_BYTES)
    eventually(lambda: len(app.executors()) >= args.executors, "the executors run")
    tasks = 4 * app.sc.defaultParallelism

    def drop_shuffles(pause=0.5):
        for each in app.shuffles():
            app.scala.shuffleDriverComponents().removeShuffle(each, True)
        time.sleep(pause)

    def timed(name, job):
        app.task_ends()
        known = app.shuffles()
        began = time.monotonic()
        answer = job()
        seconds, ends = time.monotonic() - began, app.task_ends()
        note = f"{bytes_written(ends) >> 20} MiB, {len(finished_maps(ends))} maps"
        if name != "tpch":
            places = app.servers(min(set(app.shuffles()) - set(known)))
            note += f", {100 - 100 * places.count(None) // len(places)}% in the pool"
        if name not in ("tpch", "killed"):
            note += f"; {stages(ends)}"
        return name, seconds, answer, note

    def plain():
        return shuffle(spark, rows, tasks, tasks)

    def small():
        return shuffle(spark, 1_000_000, 100, 200)

    def killed():
        with ThreadPoolExecutor() as threads:
            known, job = max(app.shuffles(), default=-1), threads.submit(plain)
            mapped = app.tracker.getNumAvailableOutputs
            while not any(mapped(each) >= 0.9 * tasks for each in app.shuffles() if each > known):
                assert not job.done(), "the job ended before the kill; use a larger pool"
                time.sleep(0.02)
            app.scala.killAndReplaceExecutor(app.executors()[0])
            return job.result()

    def queries():
        return [spark.sql(query).collect() for query in tpch.queries(args.built)]

    spark.conf.set("spark.sql.adaptive.enabled", "false")
    shuffle(spark, rows // 2, tasks, tasks), small()
    drop_shuffles()
    yield from (timed(name, plain) for name in ("plain", "filling", "full"))
    # Executors look for room in a full pool every two seconds.
    drop_shuffles(pause=3)
    set_latency(1000)
    yield timed("small", small)
    set_latency(args.latency_us)
    if args.tpch:
        spark.conf.set("spark.sql.adaptive.enabled", "true")
        tpch.open_tables(spark, args.tables)
        yield timed("tpch", queries)
        spark.conf.set("spark.sql.adaptive.enabled", "false")
    drop_shuffles()
    yield timed("killed", killed)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("built", type=Path, help="the folder with the jar (scripts/spark gives it)")
    parser.add_argument("--master", help="a Spark master (default: executors on this machine)")
    parser.add_argument("--executors", type=int, default=4, help="how many there are (default 4)")
    parser.add_argument("--cores", type=int, default=4, help="of each local executor (default 4)")
    parser.add_argument("--pool", help="a pool file that every node has (default: a local pool)")
    parser.add_argument(
        "--pool-mib", type=int, default=3072, help="a local pool's size (default 3072)"
    )
    parser.add_argument("--latency-us", type=int, default=3, help="of a local pool (default 3)")
    parser.add_argument("--tpch", type=float, metavar="SCALE", help="only with local executors")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each shuffle (default 3)")
    parser.add_argument(
        "--conf", action="append", default=[], metavar="KEY=VALUE", help="for Spark"
    )
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    master = args.master or f"local-cluster[{args.executors},{args.cores},4096]"
    settings = {"spark.executor.memory": "4g", "spark.cleaner.referenceTracking": "false"}
    settings |= dict(each.split("=", 1) for each in args.conf)

    with contextlib.ExitStack() as stack:
        pool = None if args.pool else stack.enter_context(Pool(args.pool_mib // 4))
        if pool:
            pool.start()
        if args.tpch:
            args.tables = stack.enter_context(tempfile.TemporaryDirectory())
            tpch.make_tables(args.tables, args.tpch)

        def set_latency(us):
            for server in range(4) if pool else ():
                pool.kill(server)
                pool.start_node(server, "--latency-us", us)
            time.sleep(2 if pool else 0)

        set_latency(args.latency_us)
        file = Path(args.pool or pool.file).absolute()
        audit = subprocess.run(
            ["keelring", "audit", "--json", "--pool", file], stdout=subprocess.PIPE
        )
        size = PAGE_SIZE * sum(server["pages"] for server in json.loads(audit.stdout)["servers"])
        ours = keelring_settings(args.built.absolute() / "keelring-spark.jar", file)
        times, answers = {}, {}
        for _ in range(args.repeats):
            for kind, extra in ("own", {}), ("keelring", ours):
                with application(master, settings | extra) as app:
                    for name, seconds, answer, note in run(app, args, size, set_latency):
                        assert answers.setdefault(name, answer) == answer, f"{name}: other rows"
                        times.setdefault(name, {}).setdefault(kind, []).append(seconds)
                        print(f"{kind:9}{name:8}{seconds:6.2f} s  {note}", flush=True)

    width = 7 * args.repeats
    print(f"\n{'seconds':8}{'own':>{width}}  {'keelring':>{width}}  ratio of medians")
    for name, kinds in times.items():
        own, ours = map(statistics.median, kinds.values())
        columns = ("".join(f"{each:7.2f}" for each in runs) for runs in kinds.values())
        print(f"{name:8}{'  '.join(columns)}  {ours / own:.2f}")


if __name__ == "__main__":
    main()
