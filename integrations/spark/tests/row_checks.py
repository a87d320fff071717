"""The scenarios for the writer and the reader of SQL's rows."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyspark
from harness import (
    Application,
    Pool,
    Settings,
    TaskEnd,
    application,
    bytes_written,
    eventually,
    failure,
    finished_maps,
    keelring_settings,
)
from pyspark.sql import DataFrame
from scenario import (
    BRIEF,
    BUILT,
    KEEP_SHUFFLES,
    drop_shuffles,
    forget_indexes,
    kill_executors,
    say,
)

MIB = 1 << 20
SECRET = "a-text-that-only-one-shuffle-has"
# A row of these takes 1 KiB, and cannot be compressed.
NOISE = "transform(sequence(1, 120), n -> xxhash64(id, n)) as noise"
STRICT = {
    "spark.sql.adaptive.enabled": "false",
    "spark.sql.shuffle.orderIndependentChecksum.enabled": "true",
    "spark.unsafe.exceptionOnMemoryLeak": "true",
    "spark.keelring.keepTime": "1h",
    "spark.keelring.readTimeout": "3s",
}


@contextlib.contextmanager
def sql_on(pool: Pool, master: str, settings: Settings) -> Iterator[Application]:
    with tempfile.TemporaryDirectory() as classes:
        names = "Hold", "Hog", "First", "Deep", "Objects", "Pairs", "Always"
        sources = [Path(__file__).with_name(f"{name}.java") for name in names]
        jars = f"{pyspark.__path__[0]}/jars/*"
        subprocess.run(["javac", "-proc:none", "-cp", jars, "-d", classes, *sources], check=True)
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        for key in "spark.driver.extraClassPath", "spark.executor.extraClassPath":
            paths = [str(each[key]) for each in (ours, settings) if key in each]
            settings = settings | {key: ":".join([classes, *paths])}
        with application(master, ours | BRIEF | STRICT | settings) as app:
            yield app


class Rows:
    """A shuffle whose every row is compared with a query that shuffles nothing."""

    def __init__(self, app: Application, maps: int, mib_each: float, partitions: int = 3) -> None:
        self.app, self.folder, each = app, tempfile.TemporaryDirectory(), int(mib_each * 1024)

        def table(rows: DataFrame) -> DataFrame:
            return rows.selectExpr("id", NOISE)

        def hold(name: str, row: str, where: str) -> str:
            return (
                f"if({where}, reflect('Hold', 'at', '{self.folder.name}/{name}', {row}), '') = ''"
            )

        ids = app.spark.range(0, maps * each, 1, maps)
        own = table(ids).selectExpr(f"pmod(hash(id), {partitions})", "id", "xxhash64(*)")
        self.right = sorted(map(tuple, own.collect()))
        ids = ids.where(hold("map", "id", f"id >= {maps // 2 * each} and id % {each} = {each - 1}"))
        rows = table(ids).repartition(partitions, "id").where(hold("reduce", "id", "id < 20"))
        self.query = rows.selectExpr("spark_partition_id()", "id", "xxhash64(*)")
        app.task_ends()

    def run(self) -> list[TaskEnd]:
        """A later run uses the map outputs that Spark still has."""
        assert sorted(map(tuple, self.query.collect())) == self.right, "the rows differ"
        return self.app.task_ends()

    def run_with(self, fault: Callable[[], object], stage: str, held: int) -> list[TaskEnd]:
        """So many tasks wait: map tasks of the second half at their last rows, or reduce tasks at their first."""
        gate = Path(self.folder.name, stage)
        gate.touch()
        with ThreadPoolExecutor() as threads:
            job = threads.submit(self.run)
            try:
                eventually(
                    lambda: len(list(gate.parent.glob(f"{stage}-*"))) >= held or job.done(),
                    f"{stage} tasks wait",
                )
                fault()
            finally:
                gate.unlink()
            return job.result()


def wait_until_used(app: Application) -> None:
    def is_used() -> bool:
        query = app.spark.range(0, 100, 1, 4).repartition(2, "id")
        return len(query.collect()) == 100 and None not in app.servers()

    eventually(is_used, "the pool is used")
    app.task_ends()


def total(ends: list[TaskEnd], kind: str, key: str) -> int:
    return sum(end["Task Metrics"][f"Shuffle {kind} Metrics"][key] for end in ends)


def shapes(app: Application) -> Iterator[tuple[Any, ...]]:
    """For each odd shuffle: its rows in their order, and what Spark has counted and summed."""
    for count, maps, partitions, columns in [
        (3, 5, 7, ["id"]),
        (20_000, 2, 2, ["id", f"concat('{SECRET}', id)", "if(id % 3 = 0, null, id / 7)"]),
        (20_000, 2, 300, ["id", NOISE]),
        # These rows straddle the size of a frame, and the last is larger than a buffer.
        (40, 1, 2, ["id", "repeat(sha2(string(id), 0), int(if(id = 39, 99000, 1004 + id)))"]),
        (3, 1, 1, ["id", "transform(sequence(1, 700000), n -> xxhash64(id, n))"]),
        (1000, 2, 3, []),
    ]:
        rows = app.spark.range(0, count, 1, maps).selectExpr(*columns)
        rows = rows.repartition(partitions, "id") if columns else rows.repartition(partitions)
        digest = "xxhash64(*)" if columns else "0"
        query = rows.selectExpr("monotonically_increasing_id()", digest)
        answer, ends = query.collect(), app.task_ends()
        assert len(answer) == count
        outputs = app.tracker.shuffleStatuses().apply(app.shuffles()[-1]).mapStatuses()
        sums = [each.checksumValue() for each in outputs if "checksumValue" in dir(each)]
        named = (each for end in ends for each in end["Task Info"]["Accumulables"])
        size = sum(int(each["Update"]) for each in named if each["Name"] == "data size")
        counts = (
            total(ends, "Write", "Shuffle Records Written"),
            total(ends, "Read", "Total Records Read"),
        )
        assert size > 0 or not columns
        yield (answer, sums, size, counts), app.servers(), ends


def compare_shapes(app: Application, pool: Pool) -> None:
    """While there is no pool, Spark's own writers and reader do the work."""
    own = list(shapes(app))
    pool.start()
    wait_until_used(app)
    for number, ((right, files, _), (found, places, ends)) in enumerate(zip(own, shapes(app))):
        assert found == right, f"shape {number} gave {found[1:]}, and not {right[1:]}"
        assert set(files) <= {None, -1} and None not in places, (files, places)
        assert total(ends, "Read", "Remote Bytes Read") == bytes_written(ends) > 0


def rows() -> None:
    with Pool(64) as pool, sql_on(pool, "local[2]", {}) as app:
        compare_shapes(app, pool)
        assert any(pool.find(server, SECRET.encode()) for server in range(4))
        say("odd rows come in Spark's own order, with its counts, sizes and checksums")

        app.may_meet_damage = True
        for part in "rows", "band", "directory":
            drop_shuffles(app, pool)
            shuffle = Rows(app, 6, 0.1 + len(part) / 100)
            first = next(end for end in shuffle.run() if finished_maps([end]) == [0])
            places, length = app.servers(), bytes_written([first])
            if part == "rows":
                noise = app.spark.sql("select xxhash64(0L, 1)").first()[0]
                pool.flip(places[0], noise.to_bytes(8, "little", signed=True), 0)
            else:
                pool.flip(places[0], length.to_bytes(8), -1 if part == "band" else 9)
            forget_indexes(app)
            repeated = finished_maps(shuffle.run())
            assert repeated == [at for at in range(6) if places[at] == places[0]], (part, repeated)
            del shuffle
        app.may_meet_damage = False
        say("damaged rows, and a damaged index, cost only the map tasks of their server")

        drop_shuffles(app, pool)
        rows = app.spark.range(0, 30 << 10, 1, 1).selectExpr("id", NOISE)
        rows = rows.where("if(id = 30000, raise_error('meant'), 1) = 1").repartition(2, "id")
        try:
            rows.collect()
        except Exception as error:
            assert "meant" in str(error), error
        else:
            raise AssertionError("the task has not failed")
        eventually(lambda: max(pool.held_bytes()) < 12 * MIB, "a failed task's pages are back")
        say("a task that fails after it has sent 24 MiB leaves no page behind")

        shuffle = Rows(app, 1, 80)
        ends = shuffle.run()
        assert finished_maps(ends) == [0] and not any(map(failure, ends)), list(map(failure, ends))
        assert (
            app.servers() == [None] and total(ends, "Write", "Shuffle Records Written") == 80 << 10
        )
        eventually(lambda: not pool.sealed_bytes(), "what was taken back is freed")
        say("a task that fills its server takes its rows back, and writes Spark's file")

        def drain() -> None:
            held = pool.held_bytes()
            drained.append(held.index(max(held)))
            pool.run("server drain", *drained)
            time.sleep(2)

        drained: list[int] = []
        wait_until_used(app)
        ends = Rows(app, 1, 19).run_with(drain, "map", 1)
        assert not any(map(failure, ends)) and app.servers()[0] not in (None, *drained), (
            app.servers()
        )
        eventually(lambda: pool.audit()[drained[0]]["sealed"] < 10, "the drained server is left")
        say("an output whose server lends no more moves to another")


def tight() -> None:
    """The tasks' memory is 4 MiB, the heap is small, and everything is encrypted."""
    settings = {
        "spark.io.encryption.enabled": "true",
        "spark.driver.memory": "600m",
        "spark.memory.fraction": 0.014,
        "spark.buffer.pageSize": "1m",
    }
    with Pool(128) as pool, sql_on(pool, "local[1]", settings) as app:
        pool.start()
        wait_until_used(app)
        texts = app.spark.range(0, 9000, 1, 2).selectExpr("id", f"concat('{SECRET}', id)")
        assert sorted(texts.repartition(3, "id").collect()) == texts.collect()
        assert None not in app.servers()
        assert not any(pool.find(server, SECRET.encode()) for server in range(4))
        say("with encryption, the servers have none of the text")

        ends = Rows(app, 1, 24, partitions=300).run()
        peak = max(end["Task Metrics"]["Peak Execution Memory"] for end in ends)
        assert None not in app.servers() and 3 * MIB < peak < 7 * MIB, peak
        say(
            f"a task that would gather 19 MiB gets on with the {peak / MIB:.0f} MiB that Spark grants"
        )

        # Adaptive execution gives one task all the bands of all the outputs.
        app.spark.conf.set("spark.sql.adaptive.enabled", "true")
        app.spark.conf.set("spark.sql.shuffle.partitions", 20_000)
        ids = app.spark.range(0, 40_000, 1, 100)
        assert sorted(ids.repartition("id").collect()) == ids.collect()
        cache = app.sc._jvm.org.apache.spark.shuffle.keelring.BandCache
        assert None not in app.servers() and 0.99 < cache.bytes() / cache.bytesMax() <= 1
        say("the index of 20,000 partitions outgrows its cache, which keeps to its bound")


def spread() -> None:
    with Pool(128) as pool, sql_on(pool, "local[2]", KEEP_SHUFFLES) as app:
        pool.start("--latency-us", 20_000)
        wait_until_used(app)
        # A row takes 84 bytes, and shrinks by a seventh. A reduce task reads more than it asks for at once.
        each, columns = 1 << 15, [f"xxhash64(id, {number}) c{number}" for number in range(8)]
        table = app.spark.range(0, 24 * each, 1, 24).selectExpr("id", *columns)
        rows = table.repartition(3, "id").selectExpr(
            "id", "xxhash64(*) h", "monotonically_increasing_id() at"
        )
        first = f"collect_set(if(at % {1 << 33} = 0, id div {each}, null))"
        count, digest, firsts = rows.selectExpr("count(*)", "bit_xor(h)", first).first()
        places = app.servers(app.shuffles()[-2])
        assert (count, digest) == table.selectExpr("count(*)", "bit_xor(xxhash64(*))").first()
        shares = [places.count(server) for server in range(4)]
        assert (shares, len(firsts)) == ([6] * 4, 3), (shares, firsts)
        say("outputs go to the servers in turn, and reduce tasks begin with different outputs")

        app.task_ends()
        table = app.spark.range(0, 32 * each, 1, 1).selectExpr("id", *columns)
        table.repartition(2, "id").selectExpr("bit_xor(xxhash64(*))").first()
        share = bytes_written(app.task_ends()) / (32 * each * 84)
        assert share < 0.95, share
        say("a task that waits for a slow pool compresses rows that shrink only a little")


def losses() -> None:
    def check_sent() -> int:
        """Gives a server that has some of what the waiting tasks have sent."""
        held = pool.held_bytes()
        assert sum(held) >= 24 * MIB, f"the tasks have sent only {held}"
        return held.index(max(held))

    every = list(range(4))
    with Pool(160) as pool:
        pool.start()
        with sql_on(pool, "local-cluster[2,1,1024]", {}) as app:
            shuffle = Rows(app, 4, 22)
            ends = shuffle.run_with(lambda: (check_sent(), kill_executors(app)), "map", 2)
            assert finished_maps(ends) == every and any(map(failure, ends)), finished_maps(ends)
            ends = shuffle.run_with(lambda: kill_executors(app), "reduce", 1)
            assert finished_maps(ends) == [] and any(map(failure, ends)), finished_maps(ends)
            say(
                "all executors killed while they sent rows, and while they read: no map task repeated"
            )

            app.may_lose_outputs = True
            places = app.servers()
            pool.replace(places[0])
            repeated = finished_maps(shuffle.run())
            assert repeated == [at for at in every if places[at] == places[0]], (places, repeated)
            say("a server lost its memory: only its map tasks were repeated")

            del shuffle
            drop_shuffles(app, pool)
            wait_until_used(app)
            ends = Rows(app, 4, 22).run_with(lambda: pool.replace(check_sent()), "map", 2)
            reasons = set(map(failure, ends))
            assert "TaskKilled" in reasons and reasons <= {None, "TaskKilled", "FetchFailed"}, (
                reasons
            )
            say(
                "a server lost what running tasks had sent: they ran again, and none counted as failed"
            )
        pool.check_all_back()


def lost_drain() -> None:
    def drain_and_lose() -> None:
        held = pool.held_bytes()
        server = held.index(max(held))
        pool.run("server drain", server)
        time.sleep(2)
        pool.replace(server)

    with Pool(64, servers=2) as pool, sql_on(pool, "local[1]", {}) as app:
        pool.start()
        wait_until_used(app)
        reasons = list(map(failure, Rows(app, 1, 19).run_with(drain_and_lose, "map", 1)))
        assert set(reasons) == {"TaskKilled", None}, reasons
    say("a task whose server drains, and then loses what the task has sent, runs again")


def wardens() -> None:
    """Whether the pool is used without a warden is its own affair. The jobs must be right and prompt."""

    def run_jobs() -> float:
        began = time.monotonic()
        for mib in 0.1, 6, 0.1, 6:
            reasons = set(map(failure, Rows(app, 4, mib).run()))
            assert reasons <= {None, "TaskKilled"}, reasons
        assert app.sc.range(100, numSlices=4).repartition(2).sum() == 4950
        return time.monotonic() - began

    with Pool(128) as pool:
        pool.start()
        with sql_on(pool, "local[2]", {}) as app:
            eventually(pool.groups, "the driver has joined its group")
            # The driver's tasks have a client of their own, which joins for its first map task of SQL.
            # That task has no rows, so the first seal on each server still needs the warden.
            app.spark.range(1).where("id < 0").repartition(2, "id").collect()
            app.sc.parallelize([], 1).repartition(2).count()
            time.sleep(2)
            pool.kill("warden")
            times = [run_jobs()]
        with sql_on(pool, "local[2]", {}) as app:
            times.append(run_jobs())
            pool.start_warden()
            wait_until_used(app)
            usual = run_jobs()
            assert None not in app.servers()
    # One write timeout may be spent, and a new JVM is slow.
    assert max(times) < 2 * usual + 20, f"the jobs took {times}, and {usual} with a warden"
    say(
        f"jobs of {usual:.0f} s took {times[0]:.0f} s when the warden died, and {times[1]:.0f} s with none"
    )


def abandoned() -> None:
    """One task leaves 400 readers unread, and then 400 half read. Each would keep 4 MiB."""
    with Pool(128) as pool:
        pool.start()
        with sql_on(pool, "local[2]", {}) as app:
            wait_until_used(app)
            table = app.spark.range(100_000).selectExpr("id", "id * 2").repartition(400, "id")
            for keys in 10, 4000:
                wanted = app.spark.range(keys).repartition(400, "id")
                joined = wanted.join(table.hint("merge"), "id", "left").coalesce(1)
                assert sorted(map(tuple, joined.collect())) == [(at, 2 * at) for at in range(keys)]
            jvm = app.sc._jvm
            kind = jvm.java.lang.Class.forName("java.lang.management.BufferPoolMXBean")
            beans = jvm.java.lang.management.ManagementFactory.getPlatformMXBeans(kind)
            used = kind.getMethod("getMemoryUsed", None)
            mib = sum(used.invoke(bean, None) for bean in beans) // MIB
    assert mib < 200, f"{mib} MiB of buffers are in use"
    say(f"abandoned readers left {mib} MiB of buffers")


def firsts() -> None:
    """One task takes a row of 3 MB from each of 400 readers. Together, those outgrow the heap."""
    with Pool(128) as pool:
        pool.start()
        with sql_on(pool, "local[2]", {"spark.driver.memory": "600m"}) as app:
            wait_until_used(app)
            ids = app.spark.range(0, 800, 1, 2)
            filled = len(set(ids.selectExpr("pmod(hash(id), 400)").collect()))
            table = ids.selectExpr("id", "concat(id, repeat('x', 3000000))").repartition(400, "id")
            found = table._jdf.toJavaRDD().mapPartitions(app.sc._jvm.First()).coalesce(1)
            assert len(set(found.collect())) == filled and None not in app.servers()
            assert total(app.task_ends(), "Read", "Total Records Read") == filled
    say(f"{filled} abandoned readers kept none of their rows, and each row was counted")


SCENARIOS = [rows, losses, lost_drain, wardens, tight, spread, abandoned, firsts]
