"""Checks what README.md says. Each scenario is one Spark application, in a process of its own."""

import contextlib
import doctest
import hashlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cache_checks
import capture_checks
import cut_checks
import numpy
import overflow_checks
import plain_checks
import pyspark
import random_jobs
import rerun_checks
import row_checks
import sharing_checks
import tpch
from harness import (
    IS_SPARK_3,
    Application,
    Pool,
    TaskEnd,
    application,
    bytes_written,
    eventually,
    failure,
    finished_maps,
    keelring_settings,
)
from pyspark.sql import DataFrame, SparkSession
from scenario import (
    BRIEF,
    BUILT,
    KEEP_SHUFFLES,
    drop_shuffles,
    forget_indexes,
    kill_executors,
    on,
    say,
)

MAPS = 24
EVERY_MAP = list(range(MAPS))
FOUR_TABLES = """select /*+ merge(a, b, c, d) */ count(*)
    from range(0, 5000, 1, 2) a, range(0, 5000, 1, 2) b, range(0, 5000, 1, 2) c, range(0, 5000, 1, 2) d
    where a.id = b.id and a.id = c.id and a.id + 1 = d.id"""


def check_all_went_through(pool: Pool, app: Application) -> str:
    written, sealed = bytes_written(app.task_ends()), pool.sealed_bytes()
    assert sealed >= written > 0, f"Spark wrote {written} bytes, and the pool has {sealed}"
    return f"all {written:,} bytes of map output were in the pool"


def joins_of_some_maps(spark: SparkSession) -> Iterator[Any]:
    """Adaptive execution can give a task the blocks of only some map tasks, in two ways."""
    for key, value in {
        "skewJoin.skewedPartitionThresholdInBytes": "10k",
        "advisoryPartitionSizeInBytes": "50k",
        "forceOptimizeSkewedJoin": "true",
    }.items():
        spark.conf.set(f"spark.sql.adaptive.{key}", value)
    skewed = spark.range(0, 60_000, 1, 6).selectExpr("if(id % 9 > 0, 7, id) as key", "id as row")
    for read, broadcast in ("skewed", "-1"), ("AQEShuffleRead local", "10m"):
        spark.conf.set("spark.sql.adaptive.autoBroadcastJoinThreshold", broadcast)
        joined = skewed.join(spark.range(30_000).toDF("key"), "key")
        digest = joined.selectExpr("count(*)", "bit_xor(xxhash64(*))")
        yield digest.collect()
        assert read in digest._jdf.queryExecution().executedPlan().toString(), read


def queries() -> None:
    def answers(app: Application) -> list[Any]:
        tpch.open_tables(app.spark, tables)
        rows = [app.spark.sql(query).collect() for query in tpch.queries(BUILT)]
        return rows + list(joins_of_some_maps(app.spark))

    # Every join shuffles. Adaptive execution is on, so tasks read ranges of partitions.
    sql = {"spark.sql.autoBroadcastJoinThreshold": -1, "spark.sql.shuffle.partitions": 8}
    with tempfile.TemporaryDirectory() as tables, Pool(256) as pool:
        tpch.make_tables(tables, 0.05)
        pool.start()
        with on(pool, sql | KEEP_SHUFFLES) as app:
            ours, used = answers(app), check_all_went_through(pool, app)
        pool.check_all_back()
        with application("local[2]", BRIEF | sql) as app:
            expected = answers(app)
    assert len(ours) == 22 + 2
    for number, (rows, right) in enumerate(zip(ours, expected, strict=True), 1):
        assert rows == right and rows, f"query {number} gave {rows}, and not {right}"
    say(f"TPC-H, a skewed join and a local read give the rows of Spark's own shuffle; {used}")


def examples() -> None:
    numpy.set_printoptions(legacy="1.25")
    # The examples are written for four task slots. They also show that encryption works.
    settings = {"spark.default.parallelism": 4, "spark.io.encryption.enabled": "true"}
    with tempfile.TemporaryDirectory() as folder, Pool(64) as pool:
        pool.start()
        with on(pool, KEEP_SHUFFLES | settings, cores=2) as app:
            app.sc.setCheckpointDir(folder)
            module = sys.modules[pyspark.RDD.__module__]
            names = vars(module) | {"sc": app.sc}
            failed, tried = doctest.testmod(module, globs=names, optionflags=doctest.ELLIPSIS)
            assert failed == 0 and tried > 300, f"{failed} of {tried} examples failed"
            say(f"Spark's {tried} RDD examples pass; {check_all_went_through(pool, app)}")


class Shuffle:
    """A shuffle whose every row is compared, and whose tasks can be held in mid-stage."""

    def __init__(self, app: Application, mib: int = 48) -> None:
        self.app, self.rows, self.folder = app, mib * 256, tempfile.TemporaryDirectory()
        folder = Path(self.folder.name)

        def gate(name: str) -> None:
            (folder / f"at-{name}").touch()
            while (folder / name).exists():
                time.sleep(0.02)

        def payload(key: int) -> bytes:
            return hashlib.shake_128(str(key).encode()).digest(4096)

        def make(index: int, keys: Iterable[int]) -> Iterator[tuple[int, bytes]]:
            if index >= MAPS // 2:
                gate("map")
            return ((key, payload(key)) for key in keys)

        def compare(rows: Iterable[tuple[int, bytes]]) -> Iterator[int]:
            for count, (key, value) in enumerate(rows):
                assert value == payload(key), f"row {key} is wrong"
                if count == 0:
                    gate("reduce")
                yield key

        keys = app.sc.range(self.rows, numSlices=MAPS)
        self.rdd = keys.mapPartitionsWithIndex(make).partitionBy(3, int).mapPartitions(compare)

    def run(self) -> list[TaskEnd]:
        """Gives the ends of the tasks. A later run uses the map outputs that Spark still has."""
        assert sorted(self.rdd.collect()) == list(range(self.rows)), "rows are missing or repeated"
        return self.app.task_ends()

    def run_with(self, fault: Callable[..., object], stage: str) -> list[TaskEnd]:
        """Half the map tasks have finished at the fault, or a reduce task has read its first row."""
        gate, waiting = (Path(self.folder.name, name) for name in (stage, f"at-{stage}"))
        gate.touch()
        waiting.unlink(missing_ok=True)
        with ThreadPoolExecutor() as threads:
            job = threads.submit(self.run)
            try:
                eventually(waiting.exists, f"a {stage} task waits")
                if stage == "map":
                    eventually(lambda: self.app.finished_tasks() == MAPS // 2, "half is mapped")
                fault()
            finally:
                gate.unlink()
            return job.result()


def is_used(app: Application) -> bool:
    shuffle = Shuffle(app, 1)
    return bool(shuffle.run()) and None not in app.servers()


def executors() -> None:
    with Pool(128) as pool:
        pool.start()
        with on(pool, {"spark.keelring.keepTime": "10s"}) as app:
            shuffle = Shuffle(app)
            ends = shuffle.run_with(lambda: kill_executors(app), "map")
            assert finished_maps(ends) == EVERY_MAP and any(map(failure, ends)), finished_maps(ends)
            assert pool.sealed_bytes() >= bytes_written(ends) > 48 << 20
            assert not list(Path(os.environ["SPARK_LOCAL_DIRS"]).rglob("shuffle_*.data"))
            ends = shuffle.run_with(lambda: kill_executors(app), "reduce")
            assert finished_maps(ends) == [] and any(map(failure, ends)), finished_maps(ends)
            say(
                "all executors killed in the map stage, and in the reduce stage: no map task repeated"
            )

            # One executor can write to the pool, and the other cannot read from it.
            app.may_lose_outputs = True
            eventually(lambda: len(app.executors()) == 2, "both executors run")
            shuffle.run()
            hidden = pool.file.rename(pool.file.with_suffix(".hidden"))
            old = app.executors()
            app.scala.killAndReplaceExecutor(old[0])
            eventually(lambda: set(app.executors()) - set(old), "a new executor runs")
            # The old executor is held, or it could do every task before the new one takes any.
            log = Path(app.events.name)
            ends = shuffle.run_with(
                lambda: eventually(lambda: "FetchFailed" in log.read_text(), "a fetch fails"),
                "reduce",
            )
            assert "FetchFailed" in map(failure, ends)
            assert finished_maps(ends) == EVERY_MAP, finished_maps(ends)
            # A stage that joins shuffles on several servers must not spend an attempt on each.
            assert app.spark.sql(FOUR_TABLES).first()[0] == 4999
            assert not any(map(failure, app.task_ends()))
            hidden.rename(pool.file)
            eventually(lambda: is_used(app), "the pool is used again")
            say("an executor that cannot reach the pool costs one repeat, and later jobs nothing")

            assert pool.sealed_bytes() > 0
            app.sc._gateway.proc.kill()
            began = time.monotonic()
            pool.check_all_back()
            say(
                f"driver killed: all pages are back after {time.monotonic() - began:.0f} s (keep time 10 s)"
            )


def servers() -> None:
    def start_nodes() -> None:
        for server in range(4):
            pool.start_node(server)

    def restart_nodes() -> None:
        """The tasks go on at once, and so meet the outage."""
        for server in range(4):
            pool.kill(server)
        restarts.append(threading.Timer(3, start_nodes))
        restarts[-1].start()

    def lose(fault: Callable[..., object], victims: Sequence[int] | None = None) -> tuple[int, str]:
        """Runs a new shuffle, whose fullest server, or `victims`, fail under the reduce tasks."""
        shuffle = Shuffle(app)
        assert finished_maps(shuffle.run()) == EVERY_MAP
        places = app.servers()
        assert None not in places, places
        victims = victims or [max(places, key=places.count)]
        ends = shuffle.run_with(lambda: [fault(server) for server in victims], "reduce")
        lost = [task for task in EVERY_MAP if places[task] in victims]
        assert finished_maps(ends) == lost, f"lost {lost}, repeated {finished_maps(ends)}"
        attempts = {end["Stage Attempt ID"] for end in ends if failure(end)}
        assert len(attempts) <= 2, f"attempts {attempts} failed"
        return victims[0], f"only its {len(lost)} of {MAPS} map tasks were repeated"

    restarts = []
    with Pool(128) as pool:
        pool.start()
        with on(pool, {}) as app:
            for stage in "reduce", "map":
                ends = Shuffle(app).run_with(restart_nodes, stage)
                assert finished_maps(ends) == EVERY_MAP and not any(map(failure, ends))
                assert None not in app.servers(), f"outputs stayed in files: {app.servers()}"
                restarts.pop().join()
            say(
                "every memory node restarted under reads, and under writes: no task failed or repeated"
            )
            drop_shuffles(app, pool)
            say("the pages of dropped shuffles are back")

            app.may_lose_outputs = True
            say(f"a server lost its memory: {lose(pool.replace)[1]}")
            victim, repeated = lose(pool.kill)
            say(f"a server stayed down: {repeated}")
            # The server still has the parcels that Spark has given up.
            pool.start_node(victim)
            eventually(lambda: pool.audit()[victim]["sealed"] > 0, "the server is back")
            drop_shuffles(app, pool)
            say("the parcels that Spark had given up went with their shuffle")

            lose(pool.replace, range(4))
            say("all four servers lost their memory: the job finished")
        pool.check_all_back()


def copies() -> None:
    with Pool(192) as pool:
        pool.start()
        with on(pool, {"spark.keelring.copies": 2}) as app:
            for fault, stage in (pool.replace, "reduce"), (pool.kill, "reduce"), (pool.kill, "map"):

                def lose_the_fullest() -> None:
                    sealed = [server["sealed"] for server in pool.audit()]
                    victims.append(sealed.index(max(sealed)))
                    fault(victims[0])

                victims = []
                ends = Shuffle(app).run_with(lose_the_fullest, stage)
                assert finished_maps(ends) == EVERY_MAP, finished_maps(ends)
                assert not any(map(failure, ends))
                assert None not in app.servers(), f"outputs stayed in files: {app.servers()}"
                if fault == pool.kill:
                    pool.start_node(victims[0])
                drop_shuffles(app, pool)
        pool.check_all_back()
    say("with two copies, a server was wiped or stayed down: no task failed or was repeated")


def fallback() -> None:
    settings = {
        "spark.dynamicAllocation.enabled": "true",
        "spark.dynamicAllocation.shuffleTracking.enabled": "false",
        "spark.dynamicAllocation.executorIdleTimeout": "5s",
    }
    with Pool(16) as pool, on(pool, settings) as app:
        shuffle = Shuffle(app, 1)
        assert finished_maps(shuffle.run()) == EVERY_MAP and set(app.servers()) == {None}
        say("with no pool, the outputs stay in Spark's files")

        pool.start()
        eventually(lambda: is_used(app), "the pool is used")
        del shuffle
        drop_shuffles(app, pool)
        shuffle = Shuffle(app, 1)
        shuffle.run()
        eventually(lambda: not app.executors(), "every idle executor is released")
        ends = shuffle.run()
        assert finished_maps(ends) == [] and not any(map(failure, ends)), finished_maps(ends)
        say("a pool that starts later is used; idle executors are released, and cost no map task")

        shuffle = Shuffle(app, 64)
        ends = shuffle.run()
        assert finished_maps(ends) == EVERY_MAP and not any(map(failure, ends)), finished_maps(ends)
        in_files = [task for task, server in enumerate(app.servers()) if server is None]
        assert 0 < len(in_files) < MAPS, in_files
        time.sleep(8)
        ends = shuffle.run()
        assert finished_maps(ends) == [] and not any(map(failure, ends)), finished_maps(ends)
        say(
            f"a full pool leaves {len(in_files)} outputs in files, whose executors are not released"
        )

        old = set(app.executors())
        kill_executors(app, least=1)
        eventually(lambda: not old & set(app.executors()), "Spark has seen the executors die")
        ends = app.task_ends() + shuffle.run()
        assert finished_maps(ends) == in_files and not any(map(failure, ends)), finished_maps(ends)
        say("those executors were killed: only the outputs in their files were made again")


def room() -> None:
    with Pool(16) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[2]", ours | BRIEF) as app:
            shuffle = Shuffle(app, 64)
            assert shuffle.run() and None in app.servers()
            del shuffle
            drop_shuffles(app, pool)
            eventually(lambda: is_used(app), "the pool is used again")
            say("a driver that runs its own tasks uses a full pool again once it has room")

            # Spark keeps a shuffle's number when it runs a dropped shuffle again.
            drop, again = app.scala.shuffleDriverComponents().removeShuffle, Shuffle(app, 1)
            again.run()
            drop(app.shuffles()[-1], True)
            assert finished_maps(again.run()) == EVERY_MAP
            assert is_used(app)
            drop(app.shuffles()[-1], True)
            time.sleep(5)  # The driver sweeps every two seconds.
            ends = again.run()
            assert finished_maps(ends) == [] and not any(map(failure, ends)), finished_maps(ends)
            say("a shuffle that was dropped and run again keeps its new outputs")


def stall() -> None:
    """The nodes stop for longer than the write timeout, while other tasks than the first still seal."""

    def signal_nodes(number: int) -> None:
        for server in range(4):
            pool.processes[server].send_signal(number)

    with Pool(64) as pool, ThreadPoolExecutor() as threads:
        pool.start()
        for server in range(4):
            pool.kill(server)
            pool.start_node(server, "--latency-us", 30_000)
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[12]", ours | BRIEF | {"spark.keelring.writeTimeout": "3s"}) as app:
            shuffle = Shuffle(app)
            job = threads.submit(shuffle.run)
            eventually(lambda: app.finished_tasks() or job.done(), "a map task has finished")
            signal_nodes(signal.SIGSTOP)
            time.sleep(5)
            signal_nodes(signal.SIGCONT)
            assert finished_maps(job.result()) == EVERY_MAP
            in_files = app.servers().count(None)
            del shuffle
            drop_shuffles(app, pool)
    say(f"a stall left {in_files} outputs in files, and their seals left no page behind")


def wide() -> None:
    """One stage reads many shuffles of one output each, so a reader meets only one lost server."""

    def table(number: int) -> DataFrame:
        rows = app.spark.range(100 + number, numPartitions=1)
        return rows.selectExpr("id + 0 as key", f"id * {number} as value{number}")

    sql = {"spark.sql.autoBroadcastJoinThreshold": -1, "spark.keelring.readTimeout": "3s"}
    with Pool(64) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[4]", ours | BRIEF | sql) as app:
            joined = table(0)
            for number in range(1, 24):
                joined = joined.join(table(number), "key")
            right = sorted(joined.collect())
            app.task_ends()
            app.may_lose_outputs = True
            for fault in pool.replace, pool.kill:
                for server in range(4):
                    fault(server)
                assert sorted(joined.collect()) == right and len(right) == 100
    say("a join of 24 tables outlasted the loss of all four servers, and then their silence")


def order() -> None:
    """An output that goes while the scheduler adds up a stage's sizes would count as empty."""

    def lose_while_the_scheduler_is_busy() -> None:
        scheduler.suspend()
        name = app.tracker.shuffleStatuses().apply(0).mapStatuses()[0].location().executorId()
        removal = app.sc._jvm.org.apache.spark.scheduler.SparkListenerExecutorRemoved(0, name, "")
        app.scala.listenerBus().post(removal)
        app.scala.listenerBus().waitUntilEmpty(60_000)
        counts.append(app.tracker.getNumAvailableOutputs(0))
        for server in range(4):
            pool.replace(server)
        threading.Timer(10, count_and_resume).start()

    def count_and_resume() -> None:
        counts.append(app.tracker.getNumAvailableOutputs(0))
        scheduler.resume()

    counts = []
    with Pool(64) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[2]", ours | BRIEF) as app:
            app.may_lose_outputs = True
            scheduler = app.scala.dagScheduler().eventProcessLoop().eventThread()
            ends = Shuffle(app, 96).run_with(lose_while_the_scheduler_is_busy, "reduce")
            assert "FetchFailed" in map(failure, ends)
            assert counts == [MAPS, MAPS], f"outputs went behind the scheduler's back: {counts}"
    say("lost outputs are removed only between the scheduler's own steps")


def pause() -> None:
    """Nobody but the driver keeps the group while an application has no executors."""
    with Pool(16) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[1]", ours | BRIEF | {"spark.keelring.keepTime": "5s"}) as app:
            eventually(pool.groups, "the driver has joined its group")
            app.sc._gateway.proc.send_signal(signal.SIGSTOP)
            try:
                eventually(lambda: not pool.groups(), "the group has ended")
            finally:
                app.sc._gateway.proc.send_signal(signal.SIGCONT)
            eventually(pool.groups, "the driver has joined again")
    say("a driver that was paused until its group ended keeps a new one")


def damage() -> None:
    """Only Spark's reader can notice a flipped bit, since a task reads just a part of a parcel."""

    with Pool(16) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[2]", ours | BRIEF) as app:
            app.may_meet_damage = True
            for part in "blocks", "offsets":
                shuffle = Shuffle(app, 1)
                first = next(end for end in shuffle.run() if finished_maps([end]) == [0])
                places = app.servers()
                if part == "blocks":
                    pool.flip(places[0], b"LZ4Block", 40)
                else:
                    pool.flip(places[0], bytes_written([first]).to_bytes(8), 0)
                    forget_indexes(app)
                repeated = finished_maps(shuffle.run())
                assert repeated == [at for at in EVERY_MAP if places[at] == places[0]], repeated
    say("damaged blocks, and damaged offsets, cost only the map tasks of their server")


def early() -> None:
    """Spark starts executors before the plug-in's driver, and here one gets ahead."""

    def make_context_slowly(sc: pyspark.SparkContext, conf: Any) -> Any:
        gate = sc._jvm.Gate()

        def hold() -> None:
            try:
                eventually(gate.isReached, "the driver is held")
                # An executor makes such a folder once it has copied the driver's settings.
                local = Path(os.environ["SPARK_LOCAL_DIRS"])
                eventually(lambda: any(local.rglob("executor-*/blockmgr-*")), "an executor begins")
            finally:
                gate.open()

        with ThreadPoolExecutor() as threads:
            held = threads.submit(hold)
            context = make_context(sc, conf)
            held.result()
            return context

    make_context = pyspark.SparkContext._initialize_context
    pyspark.SparkContext._initialize_context = make_context_slowly
    with Pool(16) as pool, tempfile.TemporaryDirectory() as classes:
        pool.start()
        subprocess.run(["javac", "-d", classes, Path(__file__).with_name("Gate.java")], check=True)
        path = f"{classes}:{BUILT}/keelring-spark.jar" if IS_SPARK_3 else classes
        with on(pool, {"spark.driver.extraClassPath": path}) as app:
            eventually(lambda: is_used(app), "the pool is used")
            eventually(lambda: len(app.executors()) == 2, "both executors run")
            assert sorted(app.executors()) == ["0", "1"], "an executor has been replaced"
    say("an executor that starts before the driver is ready uses the pool")


def settings() -> None:
    ours = keelring_settings(BUILT / "keelring-spark.jar", "absent.toml")
    with application("local[1]", ours | BRIEF) as app:
        Shuffle(app, 1).run()
        app.sc.stop()
        for key in list(ours)[-3:]:
            conf = pyspark.SparkConf()
            conf._jconf.remove(key)
            try:
                pyspark.SparkContext(conf=conf).stop()
            except Exception as error:
                assert key in str(error), error
            else:
                raise AssertionError(f"Spark started without {key}")
        say("a missing pool file falls back to files, and a missing setting is named")
        key = "spark.shuffle.useOldFetchProtocol"
        try:
            pyspark.SparkContext(conf=pyspark.SparkConf().set(key, "true")).stop()
        except Exception as error:
            assert f"Keelring needs {key}=false" in str(error), error
        else:
            raise AssertionError(f"Spark started with {key}")
        say("the old fetch protocol is refused")


def team() -> None:
    with Pool(64) as pool:
        pool.start()
        ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
        with application("local[2]", ours | BRIEF | KEEP_SHUFFLES) as app:
            eventually(lambda: is_used(app), "the pool is used")
            limit = 8 << 20
            pool.run("limit", "8MiB", "--client", f"spark-{app.sc.appName}*", "--together")
            time.sleep(2)
            for _ in range(3):
                Shuffle(app, 16).run()
            assert 0 < pool.sealed_bytes() <= limit, pool.sealed_bytes()
            assert None in app.servers()
    say("a team's limit binds an application by its name, and the other outputs go to files")


def run_apart(name: str) -> bool:
    """Shows Spark's log only if the scenario fails."""
    command = [sys.executable, __file__, BUILT, "--here", name]
    # Spark's example of `lookup` hashes a string in the driver, which must agree with the executors.
    env = os.environ | {"PYTHONHASHSEED": "0"}
    began = time.monotonic()
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as log:
        with subprocess.Popen(command, stdout=out, stderr=log, process_group=0, env=env) as process:
            try:
                process.wait(900)
            except subprocess.TimeoutExpired:
                print("the scenario has not ended in time", file=log, flush=True)
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        out.seek(0), log.seek(0)
        verdict = f"FAILED\n{log.read()[-20_000:]}" if process.returncode else ""
        print(
            f"{name} ({time.monotonic() - began:.0f} s)\n{out.read()}{verdict}", end="", flush=True
        )
    return process.returncode == 0


def main(names: list[str]) -> None:
    every = [queries, examples, servers, copies, executors, fallback, *row_checks.SCENARIOS]
    every += [cut_checks.cut, room, stall, wide, order, pause, damage, early, settings, team]
    every += rerun_checks.SCENARIOS + plain_checks.SCENARIOS + sharing_checks.SCENARIOS
    every += [*cache_checks.SCENARIOS, random_jobs.random_jobs]
    every += [*overflow_checks.SCENARIOS, capture_checks.tls]
    scenarios = {each.__name__: each for each in every}
    usual = list(scenarios)
    if names == ["--list"]:
        return print(*usual, sep="\n")
    # These take long, or need more programs, and so run only if they are named.
    scenarios |= {"crowd": sharing_checks.crowd, "s3": overflow_checks.s3}
    if names[:1] == ["--here"]:
        return scenarios[names[1]]()
    if not set(names) <= set(scenarios):
        sys.exit(f"scripts/spark: choose checks from: {' '.join(scenarios)}")
    # The scenarios with faults mostly wait, so even two cores have room for two.
    with ThreadPoolExecutor(2 if len(os.sched_getaffinity(0)) < 8 else 3) as threads:
        if not all(list(threads.map(run_apart, names or usual))):
            sys.exit("scripts/spark: a check has failed")


if __name__ == "__main__":
    main(sys.argv[2:])
