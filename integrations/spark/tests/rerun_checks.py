"""Map tasks that run again. The answer must be one that Spark could give with no fault, or an error."""

import contextlib
import glob
import json
import os
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyspark
from harness import Application, Pool, application, eventually, failure, finished_maps
from pyspark import RDD, BarrierTaskContext, TaskContext
from pyspark.sql.functions import rand
from row_checks import sql_on, wait_until_used
from scenario import BRIEF, KEEP_SHUFFLES, say

ALL = list(range(8000))
REFUSAL = "gave other rows or placed them differently"
QUERIES = [
    "select key, count(*), sum(id), max(text), count(distinct id % 7) from t group by key",
    "select /*+ merge(a) */ a.id, b.text from t a full join t b on a.key = b.id",
    "select id, rank() over (partition by key order by id) from t",
    "select key from t except all select id from t",
    "select sum(id) from (select id from t order by text, id offset 2500)",
    "select count(*) from (select /*+ repartition(5) */ * from t limit 1234)",
]


def wipe(app: Application, pool: Pool) -> None:
    app.may_lose_outputs = True
    pool.replace(0)
    wait_until_used(app)


def placements(app: Application) -> dict[str, RDD]:
    """Shuffles of the same ids. Those named `random` place them anew in each run."""
    # Spark gives `rand()` a seed when it plans the query.
    lot = "reflect('java.util.UUID', 'randomUUID') as lot"
    table, ids = (
        app.spark.range(0, len(ALL), 1, 2).selectExpr("id", lot),
        app.sc.parallelize(ALL, 2),
    )
    frames = {
        "random keys": table.repartition(3, "lot"),
        "random turns": table.sortWithinPartitions("lot").select("id").repartition(3),
        "another order": table.sortWithinPartitions("lot").select("id").repartition(3, "id"),
    }
    return {name: frame.rdd.map(lambda row: row.id) for name, frame in frames.items()} | {
        "random pairs": ids.keyBy(int)
        .partitionBy(3, lambda _: random.SystemRandom().randrange(3))
        .values(),
        "fixed pairs": ids.keyBy(int).partitionBy(3).values(),
    }


def fail_to_read(rows: RDD) -> None:
    """Makes the shuffle's outputs, of which nothing is then used."""
    with contextlib.suppress(Exception):
        rows.foreach(lambda _: 1 / 0)


def expect_refusal(name: str, rows: RDD) -> None:
    try:
        found = rows.collect()
    except Exception as error:
        assert REFUSAL in str(error), (name, error)
    else:
        raise AssertionError(f"{name}: {len(set(found))} ids in {len(found)} rows")


def reruns() -> None:
    def read(rows: RDD, *partitions: int) -> list[int]:
        return app.sc.runJob(rows, list, partitions)

    settings = KEEP_SHUFFLES | {"spark.sql.execution.sortBeforeRepartition": "false"}
    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", settings) as app:
        pool.start()
        wait_until_used(app)
        partly, unread, wholly = placements(app), placements(app), placements(app)["random keys"]
        firsts = {name: read(rows, 0) for name, rows in partly.items()}
        assert sorted(wholly.collect()) == ALL
        for rows in unread.values():
            fail_to_read(rows)
        fixed, lots = (app.sc._jvm.Objects.shuffle(app.sc._jsc, it) for it in (False, True))
        first = len(app.sc._jvm.Objects.read(fixed, 0))
        counts = app.sc._jvm.Objects.counts(app.sc._jsc)
        vectors = app.sc._jvm.Objects.vectors(app.sc._jsc)
        for keys in lots, counts, vectors:
            app.sc._jvm.Objects.read(keys, 0)
        wipe(app, pool)
        for name, rows in partly.items():
            try:
                found = firsts[name] + read(rows, 1, 2)
            except Exception as error:
                assert "random" in name and REFUSAL in str(error), (name, error)
            else:
                assert sorted(found) == ALL, f"{name}: {len(set(found))} ids in {len(found)} rows"
                assert "random" not in name, f"{name} was placed as before"
        say("a partly read output may come again in another order, and not placed anew")

        assert first + len(app.sc._jvm.Objects.read(fixed, 1)) == 100
        expect_refusal("objects", lots)
        expect_refusal("counts", counts)
        assert vectors.count() == 2
        say("the same holds for a job's own objects")

        # A broadcast or a subquery is such a job, and its result lives on in its query.
        expect_refusal("wholly read", wholly)
        say("an output that a finished job has read is not placed anew either")

        for name, rows in unread.items():
            app.task_ends()
            assert sorted(rows.collect()) == ALL, name
            assert set(finished_maps(app.task_ends())) == {0, 1}, name
        say("an output that nobody has used is made afresh")

        noise = "transform(sequence(1, if(id < 10000, 1, 1000)), n -> xxhash64(id, n)) as noise"
        rows = app.spark.range(0, 20_000, 1, 2).selectExpr("id", noise).orderBy("id").offset(100)
        before = set(app.shuffles())
        found = rows.selectExpr("min(id)", "count(*)", "max(xxhash64(noise))").first()[:2]
        assert [0, None] in map(app.servers, set(app.shuffles()) - before)
        assert found == (100, 19_900), found
        say("an offset skips the first rows, although the last ones went to a file")

        assert app.sc._jvm.Deep.sumOfLengths(app.sc._jsc, 50_000) == 100_000
        say("values that are combined first may be too deep to serialize")
        assert app.sc._jvm.Objects.countOriginals(app.sc._jsc) == 2
        say("a value's copy need not be serializable")


def digests() -> None:
    def verdict(pair: Any) -> str:
        try:
            pair.shuffle().count()
        except Exception as error:
            assert REFUSAL in str(error), (pair.name(), error)
            return "UNPROVEN" if pair.verdict() == "UNPROVEN" else "REFUSED"
        return "ADMITTED"

    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        pairs = list(app.sc._jvm.Pairs.all(app.sc._jsc))
        for pair in pairs:
            pair.shuffle().count()
        ids = app.sc.parallelize([0], 1).flatMap(
            lambda _: random.SystemRandom().sample(range(99), 99)
        )
        batched = ids.keyBy(int).partitionBy(2)
        batched.count()
        app.sc._jvm.Pairs.beginSecondRuns()
        wipe(app, pool)
        wrong = {it.name(): found for it in pairs if (found := verdict(it)) != it.verdict()}
        assert not wrong, wrong
        say(f"of {len(pairs)} repeated map tasks, none with other rows is admitted")
        expect_refusal("PySpark's batches in another order", batched)
        say("runs that cannot be proved the same are refused, such as PySpark's reordered batches")


def plans() -> None:
    settings = KEEP_SHUFFLES | {"spark.sql.adaptive.enabled": "true"}
    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", settings) as app:
        pool.start()
        wait_until_used(app)
        # Adaptive execution runs the map tasks as soon as it is asked for an RDD.
        planned = placements(app)
        # These sources give other rows once this file exists.
        flag = Path(f"{pool.file}.changed")
        changed = f"reflect('Hold', 'exists', '{flag}') = 'true'"
        ids = app.spark.range(0, len(ALL), 1, 2)
        moved = ids.selectExpr("id", f"if({changed}, id, 0) as key").repartition("key").rdd
        grown = ids.where(f"id < 6000 or {changed}").repartition(3, "id").limit(7000).rdd
        flag.touch()
        wipe(app, pool)
        expect_refusal("rows in partitions that the plan skips", moved)
        expect_refusal("more rows than a limit that the plan has dropped", grown)
        for name in "random keys", "another order":
            assert sorted(planned[name].collect()) == ALL, name
        say("an output comes again under a plan only with as many rows, in the same partitions")


def rolled_back(app: Application, fault: Callable[[], None]) -> Iterator[tuple[str, list[int]]]:
    """A random shuffle is lost when a map task of the next stage has read its share of it."""

    def hold(rows: Iterator[int]) -> Iterator[tuple[int, int]]:
        yield from ((id, 0) for id in rows)
        while TaskContext.get().partitionId() == 0 and Path(gate).exists():
            Path(f"{gate}-0").touch()
            time.sleep(0.1)

    app.may_lose_outputs = True
    for is_adaptive in "false", "true":
        app.spark.conf.set("spark.sql.adaptive.enabled", is_adaptive)
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
            gate = f"{folder}/gate"
            held = placements(app)["random keys"].mapPartitions(hold).partitionBy(2).keys()
            Path(gate).touch()
            job = threads.submit(held.collect)
            try:
                eventually(Path(f"{gate}-0").exists, "the first reader has its rows")
                fault()
            finally:
                Path(gate).unlink()
            yield f"a running stage, adaptive: {is_adaptive}", sorted(job.result())


def rollbacks() -> None:
    def delete_files() -> None:
        for name in glob.glob(f"{os.environ['SPARK_LOCAL_DIRS']}/blockmgr-*/*/shuffle_*"):
            os.remove(name)

    def check(app: Application, fault: Callable[[], None]) -> None:
        for name, found in rolled_back(app, fault):
            assert found == ALL, f"{name}: {len(set(found))} ids in {len(found)} rows"

    def chain() -> tuple[RDD, RDD]:
        """Two more shuffles follow the random one. Their first partitions come of its first."""
        first = placements(app)["random keys"].mapPartitionsWithIndex(
            lambda number, ids: ((number, id) for id in ids)
        )
        second = first.partitionBy(3, int).map(lambda pair: pair)
        return second.values(), second.partitionBy(3, int).values()

    def lose_last_maps() -> None:
        """Of the three newest shuffles, only the last map task's output is lost."""
        for shuffle in app.shuffles()[-3:]:
            outputs = app.tracker.shuffleStatuses().apply(shuffle).mapStatuses()
            last = len(outputs) - 1
            app.tracker.unregisterMapOutput(shuffle, last, outputs[last].location())

    if pyspark.__version__.split(".")[:2] >= ["4", "3"]:
        with application("local[1,4]", BRIEF) as app:
            check(app, delete_files)
        say("plain Spark rolls back a map stage that has read a lost random shuffle")
    with Pool(64, servers=1) as pool, sql_on(pool, "local[1,4]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        check(app, lambda: pool.replace(0))
        say("with the pool, that stage runs again too, also under an adaptive plan")

        app.spark.conf.set("spark.sql.adaptive.enabled", "false")
        wait_until_used(app)
        _, third = chain()
        fail_to_read(third)
        lose_last_maps()
        found = third.collect()
        assert sorted(found) == ALL, f"{len(set(found))} ids in {len(found)} rows"
        say("so do finished stages, and those after them, although their outputs still exist")

        second, third = chain()
        fail_to_read(third)
        app.sc.runJob(second, list, [0])
        lose_last_maps()
        expect_refusal("a later shuffle has been used", third)
        say("nothing is rolled back once a result has come of it")


def stragglers() -> None:
    def place(_: Any) -> list[tuple[int, int]]:
        return [(key, 0) for key in json.loads(keys.read_text())]

    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        app.may_lose_outputs = True
        tracker, keys = app.tracker, Path(f"{pool.file}.keys")
        for late, repeated in ([1], [0]), ([0], [1]), ([], [0, 1]), ([0, 1], []):
            rows = app.sc.parallelize([0], 1).flatMap(place).partitionBy(2, int)
            keys.write_text(json.dumps(late))
            with contextlib.suppress(Exception):
                app.sc.runJob(rows, lambda found: len(list(found)) / 0, [0])
            shuffle = max(app.shuffles())
            status = tracker.shuffleStatuses().apply(shuffle).mapStatuses()[0]
            tracker.unregisterAllMapAndMergeOutput(shuffle)
            keys.write_text(json.dumps(repeated))
            assert app.sc.runJob(rows.keys(), list, [0]) == [0] * repeated.count(0)
            # The scheduler does this when it hears that the first run has ended.
            tracker.registerMapOutput(shuffle, 0, status)
            try:
                app.sc.runJob(rows, list, [1])
            except Exception as error:
                assert REFUSAL in str(error), error
            else:
                raise AssertionError(f"runs with the keys {late} and {repeated} were mixed")
        say("a run that ends after its unlike repeat has been read is not read as well")


def losers() -> None:
    """A killed attempt reaches its last row after another has won, as the loser of a speculative race may."""
    with Pool(64, servers=1) as pool, sql_on(pool, "local[2]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        gate, won = Path(f"{pool.file}.gate"), Path(f"{pool.file}.won")
        waits = f"id = {ALL[-1]} and reflect('Hold', 'exists', '{won}') = 'false'"
        lot = "reflect('java.util.UUID', 'randomUUID') as lot"
        # A sort looks for a kill before each row, and not after the last.
        ids = app.spark.range(0, len(ALL), 1, 1).sortWithinPartitions("id", rand(1))
        rows = ids.selectExpr(lot, f"if({waits}, reflect('Hold', 'at', '{gate}', id), '')")
        shuffled = rows.repartition(3, "lot")._jdf.queryExecution().executedPlan()
        gate.touch()
        app.scala.submitMapStage(shuffled.shuffleDependency())
        eventually(Path(f"{gate}-{ALL[-1]}").exists, "the loser is at its last row")
        app.sc.cancelAllJobs()
        won.touch()
        winner = app.scala.submitMapStage(shuffled.shuffleDependency())
        eventually(winner.isCompleted, "the winner has ended")
        gate.unlink()
        running = app.scala.taskScheduler().runningTasksByExecutors
        eventually(lambda: running().values().mkString() == "0", "the loser has ended")
        assert shuffled.execute().count() == len(ALL)
        say("an attempt that Spark has killed does not speak for the one that it keeps")


def barriers() -> None:
    def together(ids: Iterator[int]) -> Iterator[int]:
        BarrierTaskContext.get().barrier()
        return ids

    settings = KEEP_SHUFFLES | {"spark.barrier.sync.timeout": "60s"}
    with Pool(64, servers=2) as pool, sql_on(pool, "local[2]", settings) as app:
        pool.start()
        wait_until_used(app)
        ids = app.sc.parallelize(ALL, 2)
        plain, barred = (
            it.keyBy(int).partitionBy(2) for it in (ids, ids.barrier().mapPartitions(together))
        )
        for rows in plain, barred:
            rows.count()
            assert set(app.servers()) == {0, 1}, app.servers()
        wipe(app, pool)
        assert plain.count() == len(ALL)
        app.task_ends()
        assert barred.count() == len(ALL)
        assert not any(map(failure, app.task_ends())), "a task has waited in vain for the others"
        say("a barrier stage that loses one output with a server runs again as a whole")


def caches() -> None:
    def fails_once(rows: Iterator[int]) -> list[int]:
        found = list(rows)
        if TaskContext.get().attemptNumber() == 0:
            raise OSError("a passing error")
        return found

    with Pool(64, servers=1) as pool, sql_on(pool, "local[1,4]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        partly = placements(app)["fixed pairs"].cache()
        app.sc.runJob(partly, list, [0])
        patience = threading.Timer(120, app.sc.cancelAllJobs)
        patience.start()
        assert sorted(partly.collect()) == ALL
        patience.cancel()
        say("in local mode, a job on partly cached rows ends")

        retried, unread = (placements(app)["random pairs"] for _ in range(2))
        fail_to_read(unread)
        fixed = placements(app)["fixed pairs"]
        broken = app.sc._jvm.Pairs.cacheBroken(app.sc._jsc, f"{pool.file}.missing")
        for rows in retried, fixed:
            app.sc.runJob(rows.cache(), fails_once, [0])
        wipe(app, pool)
        expect_refusal("retried", retried)
        say("cached partitions are never mixed with those of an unlike run")
        assert sorted(fixed.collect()) == sorted(unread.cache().collect()) == ALL
        say("a like run fills a cache up, and so does any run if the cache is empty")
        broken.unpersist()


def answers(app: Application, fault: Callable[[], None]) -> Iterator[list[Any]]:
    """The source grows between two rounds. The fault strikes readers that have only begun."""
    app.spark.conf.set("spark.sql.shuffle.partitions", 3)
    with tempfile.TemporaryDirectory() as folder:
        for round, is_adaptive in enumerate(["true", "false"]):
            app.spark.conf.set("spark.sql.adaptive.enabled", is_adaptive)
            ids = app.spark.range(4000 * round, 4000 * (round + 1), 1, 2)
            rows = ids.selectExpr("id", "9000 div (id + 1) as key", "md5(string(id)) as text")
            rows.repartition(2, "key").write.mode("append").parquet(folder)
            app.spark.read.parquet(folder).createOrReplaceTempView("t")
            queries = [*map(app.spark.sql, QUERIES)]
            readers = [query.rdd for query in queries]
            firsts = [app.sc.runJob(reader, list, [0]) for reader in readers]
            fault()
            for first, reader, query in zip(firsts, readers, queries):
                rest = app.sc.runJob(reader, list, range(1, reader.getNumPartitions()))
                yield sorted(first + rest, key=repr)
                yield sorted(query.collect(), key=repr)


def differential() -> None:
    with application("local[2]", BRIEF) as app:
        right = list(answers(app, lambda: None))
    # Only LZ4 has the plug-in's own writer. All other codecs take one path.
    for codec in "lz4", "zstd":
        settings = KEEP_SHUFFLES | {"spark.io.compression.codec": codec}
        with Pool(64, servers=1) as pool, sql_on(pool, "local[2]", settings) as app:
            pool.start()
            wait_until_used(app)
            for number, found in enumerate(answers(app, lambda: wipe(app, pool))):
                assert found == right[number], (codec, QUERIES[number // 2 % len(QUERIES)])
        say(f"with {codec}, {len(right)} answers around a lost server are plain Spark's")


SCENARIOS = [reruns, digests, plans, rollbacks, stragglers, losers, barriers, caches, differential]
