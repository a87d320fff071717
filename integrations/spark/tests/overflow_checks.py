"""The scenarios in which shuffles are larger than the pool."""

import contextlib
import gc
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import (
    METERED,
    Application,
    Pool,
    Settings,
    bytes_written,
    eventually,
    failure,
    finished_maps,
    said_by_spark,
)
from pyspark import SparkContext
from pyspark.sql import SparkSession
from row_checks import MIB, NOISE, Rows, sql_on, wait_until_used
from scenario import KEEP_SHUFFLES, drop_shuffles, kill_executors, say


def collects() -> None:
    """Nobody asks for a collection here, and the driver's young generation is too large to need one."""
    roomy = {"spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmn1500m"}
    roomy["spark.driver.memory"] = "2g"
    with Pool(32) as pool:
        pool.start()
        with sql_on(pool, "local-cluster[1,2,1024]", roomy) as app:
            wait_until_used(app)
            kept = Rows(app, 4, 2)
            kept.run()
            for _ in range(4):
                gc.collect()
                Rows(app, 8, 6).run()
                assert None not in app.servers(), app.servers()
            assert finished_maps(kept.run()) == []
            say("finished shuffles make room for the next, and one that is still referred to stays")

            # Python may still refer to an earlier shuffle. If that went first, the pool would no longer be short.
            gc.collect()
            last = Rows(app, 64, 2)
            last.run()
            assert pool.sealed_bytes() > 80 * MIB
            del last
            gc.collect()
            eventually(lambda: pool.sealed_bytes() < 16 * MIB, "the idle application lets go")
            say("an idle application gives a finished shuffle back to a pool that is short")


def oversize() -> None:
    with Pool(24, servers=2) as pool, said_by_spark() as said:
        pool.start()
        with sql_on(pool, "local[1]", KEEP_SHUFFLES | METERED) as app:
            wait_until_used(app)
            before = app.counters()["bytes.pool"]
            ends = Rows(app, 8, 28).run()
            assert set(app.servers()) == {None} and not any(map(failure, ends))
            counters = app.counters()
            in_files = {key: value for key, value in counters.items() if "localFiles" in key}
            assert sum(in_files.values()) == bytes_written(ends), counters
            assert in_files["bytes.localFiles.poolFull"] > 0 and counters["bytes.pool"] == before
            assert 0 < counters["bytes.takenBack"] <= 2 * 2 * 24 * MIB, counters
            assert "to executors' files, because the pool was full" in said()
            taken_back = counters["bytes.takenBack"] // MIB
            say(f"of 224 MiB that no server can hold, {taken_back} were sent, and the log says why")

            wait_until_used(app)
            before = app.counters()["bytes.pool"]
            ends = Rows(app, 2, 6).run()
            assert app.counters()["bytes.pool"] - before == bytes_written(ends)
            say("the next shuffle uses the pool")


def patience() -> None:
    with Pool(16, servers=1) as pool, sql_on(pool, "local[1]", {}) as app:
        pool.start()
        wait_until_used(app)
        jvm, answers = app.sc._jvm, []
        ours = jvm.org.apache.spark.shuffle.keelring.Pool(app.scala.getConf(), None, jvm.Always())
        buffer = jvm.java.nio.ByteBuffer.allocateDirect(32 * MIB).position(32 * MIB)
        threading.Thread(
            target=lambda: answers.append(ours.appendNow(0, buffer).toString()), daemon=True
        ).start()
        eventually(lambda: answers, "the append gives up")
        assert answers == ["Full"], answers
        ours.close()
    say("an output that cannot fit stops waiting, although other shuffles keep giving pages back")


def check_overflow(uri: str, settings: Settings) -> None:
    def files(app: Application) -> list[tuple[Any, Any]]:
        path = app.sc._jvm.org.apache.hadoop.fs.Path(uri)
        system, found = path.getFileSystem(app.sc._jsc.hadoopConfiguration()), []
        # A listing fails if a file goes meanwhile, or if there has been none.
        try:
            listing = system.listFiles(path, True)
            while listing.hasNext():
                found.append((system, listing.next().getPath()))
        except Exception as error:
            assert "FileNotFound" in str(error) or "No such file" in str(error), error
            return files(app) if system.exists(path) else []
        return found

    settings = settings | {
        "spark.keelring.overflow": uri,
        "spark.dynamicAllocation.enabled": "true",
        "spark.dynamicAllocation.shuffleTracking.enabled": "false",
        "spark.dynamicAllocation.executorIdleTimeout": "4s",
    }
    with Pool(16) as pool:
        pool.start()
        with sql_on(pool, "local-cluster[2,1,1024]", settings | METERED) as app:
            wait_until_used(app)
            keys = app.spark.range(0, 16 * 5000, 1, 16).selectExpr("id % 5000 as id")
            rows = keys.selectExpr(NOISE).selectExpr("to_json(noise)")._jdf.javaRDD()
            assert rows.distinct(2).count() == 5000
            assert {"overflow"} < set(app.servers()) and None not in app.servers(), app.servers()
            say("one reader combines the rows of the pool with those of the path")
            del keys, rows
            drop_shuffles(app, pool)
            wait_until_used(app)

            shuffle = Rows(app, 16, 5)
            ends = shuffle.run_with(lambda: kill_executors(app, least=1), "reduce", 1)
            places = app.servers()
            away = [task for task, place in enumerate(places) if place == "overflow"]
            assert finished_maps(ends) == list(range(16)) and any(map(failure, ends))
            assert 0 < len(away) < 16 and None not in places, places
            assert app.counters()["bytes.overflow.poolFull"] > 0
            assert not list(Path(os.environ["SPARK_LOCAL_DIRS"]).rglob("shuffle_*.data"))
            eventually(lambda: not app.executors(), "every idle executor is released")
            assert finished_maps(shuffle.run()) == []
            say(f"{len(away)} of 16 outputs overflowed, outlived their executors, and pinned none")

            app.may_lose_outputs = True
            for system, path in files(app):
                system.delete(path, False)
            assert finished_maps(shuffle.run()) == away
            say("the path lost its files: only their map tasks were repeated")

            del shuffle
            drop_shuffles(app, pool)
            eventually(lambda: not files(app), "the dropped shuffles have no files")
            last = Rows(app, 16, 5)
            assert last.run() and (listing := files(app))
            app.sc.stop()
            assert not any(system.exists(path) for system, path in listing)
            say("files go with their shuffle, and with the application")


def overflow() -> None:
    with tempfile.TemporaryDirectory() as folder:
        check_overflow(f"file://{folder}/shuffles", {})


def bad_overflow() -> None:
    with Pool(16) as pool, tempfile.NamedTemporaryFile() as file, said_by_spark() as said:
        settings = {"spark.keelring.overflow": f"file://{file.name}/shuffles"}
        with sql_on(pool, "local[2]", settings | METERED) as app:
            assert not any(map(failure, Rows(app, 4, 1).run())) and set(app.servers()) == {None}
            assert app.counters()["bytes.localFiles.poolUnavailable"] > 0
        assert "Keelring cannot write to file:" in said()
    say("with no pool and a path that takes nothing, outputs stay in files, and the log says why")


def silent_overflow() -> None:
    """A named pipe stands for a store that does not answer. Its opening ignores interrupts too."""
    with Pool(16) as pool, tempfile.TemporaryDirectory() as folder:
        settings = KEEP_SHUFFLES | {
            "spark.keelring.overflow": f"file://{folder}",
            "spark.keelring.readTimeout": "5s",
            "spark.keelring.writeTimeout": "10s",
        }
        with sql_on(pool, "local[2]", settings) as app:
            app.may_lose_outputs = True
            shuffle = Rows(app, 2, 1)
            shuffle.run()
            assert set(app.servers()) == {"overflow"}, app.servers()
            [root] = Path(folder).iterdir()
            for file in list(root.glob("*/[0-9]*")):
                file.unlink()
                os.mkfifo(file)
            assert finished_maps(shuffle.run()) == [0, 1]
            say("a read from a silent path ends, and the outputs are made again")

            (coming := root / str(app.shuffles()[-1] + 1)).mkdir()
            for task in range(100):
                os.mkfifo(coming / str(task))
            assert not any(map(failure, Rows(app, 2, 1).run())) and set(app.servers()) == {None}
            say("a write to a silent path ends, and the outputs stay in files")


def contexts() -> None:
    """Both contexts write files of the same names and lengths, whose partitions begin at other places."""

    def count_keys(spark: SparkSession, first: int) -> tuple[int, int]:
        key = f"{first} + id % 1000 + 500 * (id div 1000 % 2) as key"
        counts = spark.range(0, 4000, 1, 4).selectExpr(key).groupBy("key").count().collect()
        assert len(list(Path(folder).glob("*/0/[0-3]"))) == 4
        return len(counts), sum(row["count"] for row in counts)

    with Pool(16) as pool, tempfile.TemporaryDirectory() as folder:
        settings = KEEP_SHUFFLES | {
            "spark.keelring.overflow": f"file://{folder}",
            "spark.shuffle.compress": "false",
            "spark.sql.shuffle.partitions": 8,
        }
        with sql_on(pool, "local[2]", settings) as app:
            assert count_keys(app.spark, 0) == (1500, 4000)
            app.spark.stop()
            # The JVM has kept the settings that it was started with.
            with SparkContext() as sc:
                found = count_keys(SparkSession(sc), 77_000)
                assert found == (1500, 4000), found
    say("a JVM's second context reads its files with their own indexes")


@contextlib.contextmanager
def seaweed(host: str) -> Iterator[Settings]:
    """An S3 server on loopback, and the settings for its client."""
    ports = {"master.port": 27500, "volume.port": 27501, "filer.port": 27502, "s3.port": 27503}
    with tempfile.TemporaryDirectory() as folder:
        keys = {"accessKey": "keelring", "secretKey": os.urandom(16).hex()}
        identity = {"name": "spark", "credentials": [keys], "actions": ["Admin", "Read", "Write"]}
        Path(folder, "s3.json").write_text(json.dumps({"identities": [identity]}))
        flags = ports | {"ip": host, "ip.bind": host, "dir": folder, "s3": "true"}
        flags |= {"s3.config": f"{folder}/s3.json", "master.telemetry": "false"}
        flags |= {"master.volumeSizeLimitMB": 256, "volume.max": 32, "s3.port.iceberg": 0}
        command = [shutil.which("weed"), "server", *(f"-{k}={v}" for k, v in flags.items())]
        with subprocess.Popen(command, cwd=folder) as server:
            try:

                def listens() -> bool:
                    with socket.socket() as probe:
                        return probe.connect_ex((host, ports["s3.port"])) == 0

                eventually(listens, "the S3 server listens")
                shell = ["weed", "shell", f"-master={host}:{ports['master.port']}"]
                subprocess.run(shell, input=b"s3.bucket.create -name bucket\n", check=True)
                time.sleep(1)
                client = {
                    "endpoint": f"http://{host}:{ports['s3.port']}",
                    "endpoint.region": "us-east-1",
                    "path.style.access": "true",
                    "access.key": keys["accessKey"],
                    "secret.key": keys["secretKey"],
                    "aws.credentials.provider": "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider",
                }
                yield {f"spark.hadoop.fs.s3a.{key}": value for key, value in client.items()}
            finally:
                server.kill()


def s3() -> None:
    """This needs SeaweedFS's `weed` on the path, and the jars of Hadoop's S3 client in $S3_JARS."""
    assert shutil.which("weed") and "S3_JARS" in os.environ, s3.__doc__
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    paths = "spark.driver.extraClassPath", "spark.executor.extraClassPath"
    with seaweed("127.0.0.1") as settings:
        jars = dict.fromkeys(paths, f"{os.environ['S3_JARS']}/*")
        check_overflow("s3a://bucket/shuffles", settings | jars)


SCENARIOS = [collects, oversize, patience, overflow, bad_overflow, silent_overflow, contexts]
