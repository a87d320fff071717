"""Cached rows and later shuffles that outlive what they were made from, or are outlived by it."""

import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Application, Pool, eventually, finished_maps
from pyspark import RDD, TaskContext
from rerun_checks import ALL, expect_refusal, fail_to_read, placements
from row_checks import sql_on, wait_until_used
from scenario import KEEP_SHUFFLES, kill_executors, say


def replace_executor(app: Application) -> None:
    before = set(app.executors())
    kill_executors(app, least=1)
    eventually(lambda: not before & set(app.executors()), "Spark has noticed the death")


def tokens(app: Application) -> RDD:
    """Each id has a key that is drawn anew whenever its partition is computed."""
    return app.sc.parallelize(ALL, 2).map(lambda id: (uuid.uuid4().int, id)).cache()


def reshuffled(rows: RDD) -> RDD:
    return rows.map(lambda pair: pair).partitionBy(2)


def lose_first_output(app: Application, rows: RDD) -> None:
    """Takes one output from the last shuffle of these rows."""
    dependency = rows._jrdd.rdd().dependencies().head()
    while not dependency.getClass().getName().endswith("ShuffleDependency"):
        dependency = dependency.rdd().dependencies().head()
    output = app.tracker.shuffleStatuses().apply(dependency.shuffleId()).mapStatuses()[0]
    app.tracker.unregisterMapOutput(dependency.shuffleId(), 0, output.location())


def join_around_a_death(app: Application) -> int:
    """The executor dies when one side of a cached table's self-join is whole, and the other lacks a task."""

    def outputs() -> int:
        return sum(map(app.tracker.getNumAvailableOutputs, app.shuffles()))

    app.spark.conf.set("spark.sql.adaptive.enabled", "true")
    app.spark.conf.set("spark.sql.shuffle.partitions", 3)
    token = "reflect('java.util.UUID', 'randomUUID') as token"
    table = app.spark.range(0, len(ALL), 1, 4).selectExpr("id", token).cache()
    table.write.format("noop").mode("append").save()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
        gate = Path(folder, "gate")
        held = f"if(id = {ALL[-1]}, reflect('Hold', 'at', '{gate}', id), '') as held"
        query = table.hint("merge").join(table.selectExpr("token", held), "token")
        gate.touch()
        before = outputs()
        job = threads.submit(query.collect)
        try:
            eventually(lambda: outputs() == before + 7, "only the held task is left")
            replace_executor(app)
        finally:
            gate.unlink()
        return len(job.result())


def broadcast_join(app: Application) -> RDD:
    """A cached table is joined with its own broadcast. The outputs are made, and nobody has read them."""
    token = "reflect('java.util.UUID', 'randomUUID') as token"
    table = app.spark.range(0, len(ALL), 1, 2).selectExpr("id", token).cache()
    table.write.format("noop").mode("append").save()
    rows = table.join(table.select("token").hint("broadcast"), "token").repartition(2, "id").rdd
    fail_to_read(rows)
    return rows


def joined_with_broadcast(app: Application, is_grouped: bool) -> RDD:
    """The broadcast is made at once. It comes straight from the cache, or through a shuffle."""
    token = "reflect('java.util.UUID', 'randomUUID') as token"
    # Tables with the same plan would share one cache.
    table = app.spark.range(0, len(ALL), 1, 2).selectExpr("id", token, str(is_grouped)).cache()
    other = table.groupBy("token").count() if is_grouped else table.select("token")
    rows = table.join(other.hint("broadcast"), "token").rdd.map(lambda row: (row.id, row.id))
    assert rows.count() == len(ALL)
    return rows


def joined_in_a_finished_query(app: Application) -> RDD:
    """A query has made the broadcast, and has succeeded. These rows come of the same plan."""
    token = "reflect('java.util.UUID', 'randomUUID') as token"
    table = app.spark.range(0, len(ALL), 1, 2).selectExpr("id", token, "'finished'").cache()
    joined = table.join(table.select("token").hint("broadcast"), "token")
    assert len(joined.collect()) == len(ALL)
    return joined.rdd.map(lambda row: (row.id, row.id))


def refuse_half_a_result(app: Application) -> None:
    """The executor dies when a stage has the rows of a cache, and has yet to get those of its shuffle."""

    def hold(pairs: Iterator[tuple[int, int]]) -> Iterator[tuple[int, int]]:
        Path(f"{gate}-{TaskContext.get().partitionId()}").touch()
        while gate.exists():
            time.sleep(0.1)
        return pairs

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
        (gate := Path(folder, "gate")).touch()
        rows = tokens(app)
        both = rows.union(reshuffled(rows).mapPartitions(hold))
        job = threads.submit(expect_refusal, "half a result has the lost block's rows", both)
        try:
            eventually(lambda: len(list(gate.parent.glob("gate-*"))) == 2, "both cores are held")
            replace_executor(app)
        finally:
            gate.unlink()
        job.result()


def lost_caches() -> None:
    master = "local-cluster[1,2,1024]"
    with Pool(64, servers=1) as pool, sql_on(pool, master, KEEP_SHUFFLES) as app:
        pool.start()
        # These blocks and this broadcast are older than the application's first shuffle.
        (early := tokens(app)).count()
        first_join = joined_with_broadcast(app, is_grouped=False)
        assert not app.shuffles()
        wait_until_used(app)
        app.may_lose_outputs = True
        far, beside, refilled, used, saved = (tokens(app) for _ in range(5))
        saved.localCheckpoint()
        fixed = app.sc.parallelize(ALL, 2).keyBy(int).cache()
        of_early, of_beside, of_refilled, of_used, of_saved = map(
            reshuffled, (early, beside, refilled, used, saved)
        )
        of_far, of_fixed = (reshuffled(reshuffled(rows)) for rows in (far, fixed))
        fail_to_read(app.sc.union([of_early, of_beside, of_refilled, of_far]))
        saved.count()
        of_broadcast = broadcast_join(app)
        of_first_join = reshuffled(first_join)
        of_aggregate = reshuffled(joined_with_broadcast(app, is_grouped=True))
        of_finished = reshuffled(joined_in_a_finished_query(app))
        fail_to_read(app.sc.union([of_first_join, of_aggregate, of_finished]))
        app.sc.union([of_used, of_saved, of_fixed]).count()
        replace_executor(app)

        of_refilled.cache().count()
        for name, rows, shuffled in [
            ("one shuffle", early, of_early),
            ("two shuffles", far, of_far),
            ("a cache that was filled after the death", refilled, of_refilled),
        ]:
            count = shuffled.join(rows, 2).count()
            assert count == len(ALL), f"{name}: the join has {count} rows"
        keys = of_beside.union(beside).keys().collect()
        assert len(set(keys)) == len(ALL), f"one stage has met {len(set(keys))} keys"
        say("the outputs of a lost block never meet its next run, also after a second shuffle")

        app.task_ends()
        assert sorted(of_fixed.values().collect()) == sorted(of_saved.values().collect()) == ALL
        assert finished_maps(app.task_ends()) == [0, 0, 1]
        say("a block that comes back the same costs its map tasks, and one of each later stage")
        expect_refusal("a result has the lost block's rows", of_used.join(used, 2))
        expect_refusal("a broadcast has the lost block's rows", of_broadcast)
        expect_refusal("a broadcast from before the first shuffle has them", of_first_join)
        expect_refusal("a broadcast has got them through a shuffle", of_aggregate)
        expect_refusal("a finished query's broadcast has them, and lives", of_finished)
        refuse_half_a_result(app)
        say("other rows are refused once a result or a broadcast has the earlier ones")

        count = join_around_a_death(app)
        assert count == len(ALL), f"the join has {count} rows"
        say("a running query joins a cached table with itself, and loses no row with an executor")


def cache_readers() -> None:
    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", KEEP_SHUFFLES) as app:
        pool.start()
        wait_until_used(app)
        app.may_lose_outputs = True
        for has_result in False, True:
            rows = placements(app)["random pairs"].cache()
            # The first of these fills the cache, and the second never reads the shuffle itself.
            first, second = (reshuffled(rows.keyBy(int)) for _ in range(2))
            fail_to_read(first)
            fail_to_read(second)
            if has_result:
                rows.count()
            rows.unpersist(blocking=True)
            lose_first_output(app, rows)
            lose_first_output(app, second)
            if has_result:
                expect_refusal("a result has come of the cache", second)
            else:
                found = second.values().collect()
                assert sorted(found) == ALL, f"{len(set(found))} ids in {len(found)} rows"
        say("a task that has read a shuffle's rows from the cache counts as that shuffle's reader")


def cleanups() -> None:
    def placed(rows: Iterator[int]) -> list[set[int]]:
        return [set(rows)]

    with Pool(64, servers=1) as pool, sql_on(pool, "local[1]", {}) as app:
        pool.start()
        wait_until_used(app)
        app.may_lose_outputs = True
        for name in "random pairs", "fixed pairs":
            rows = placements(app)[name]
            whole, partial, empty = (rows.map(int).cache() for _ in range(3))
            before = whole.mapPartitions(placed).collect()
            app.sc.runJob(partial, list, [0])
            for _ in range(2):
                rows.cleanShuffleDependencies(blocking=True)
                assert sorted(rows.collect()) == ALL
            assert whole.mapPartitions(placed).collect() == before
            assert sorted(empty.collect()) == ALL
            if "random" in name:
                expect_refusal("a cache from before the clean-up", partial)
            else:
                assert sorted(partial.collect()) == ALL
        say("a shuffle runs afresh after a clean-up, but only the same rows fill an older cache up")

        rows = placements(app)["random pairs"]
        later = reshuffled(rows.keyBy(int))
        fail_to_read(later)
        rows.cleanShuffleDependencies(blocking=True)
        lose_first_output(app, later)
        found = later.values().collect()
        assert sorted(found) == ALL, f"{len(set(found))} ids in {len(found)} rows"
        say("a later shuffle that needs the new run is made again as a whole")

        for branch in "cache", "shuffle", "checkpoint":
            rows = placements(app)["random pairs"]
            empty, other = rows.map(int).cache(), rows.keyBy(int)
            if branch == "shuffle":
                other = reshuffled(other)
            else:
                # PySpark skips an RDD that has a local checkpoint, unless it is cached too.
                other.cache()
                if branch == "checkpoint":
                    other.localCheckpoint()
            assert other.count() == empty.count() == len(ALL)
            empty.unpersist(blocking=True).cache()
            rows.cleanShuffleDependencies(blocking=True)
            both = other.values().union(empty)
            expect_refusal(f"a union has the earlier run's rows from a {branch}", both)
        say("a union whose other branch has the earlier run's rows fills no empty cache")


SCENARIOS = [lost_caches, cache_readers, cleanups]
