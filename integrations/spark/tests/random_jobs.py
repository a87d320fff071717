"""Random jobs under random faults. Each gives every row once, or is refused. With no fault, none is refused.

A job draws a token for each id, and pins the tokens with a cache or a shuffle. Two branches then pass through
further shuffles and caches, and meet again. They must agree on every token.

SEEDS=100-199 chooses the seeds. A seed chooses the job, the faults and their moments, but not the tokens.
"""

import os
import random
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cache_checks import replace_executor
from harness import PATIENCE_S, Application, Pool, eventually
from pyspark import RDD
from pyspark.sql import DataFrame
from rerun_checks import REFUSAL
from row_checks import sql_on, wait_until_used
from scenario import say

IDS = range(600)
SEEDS = "6-9"
# The second is Spark's own, where a result stage has begun.
REFUSALS = REFUSAL, "Spark cannot rollback"


@dataclass
class Job:
    """The rows are pairs of a token and an id. A task that reaches an armed gate waits for its fault."""

    app: Application
    dice: random.Random
    folder: Path
    steps: list[str] = field(default_factory=list)
    gates: list[Path] = field(default_factory=list)

    def choose(self, *options: str) -> str:
        self.steps.append(self.dice.choice(options))
        return self.steps[-1]

    def new_gate(self) -> tuple[Path, int]:
        self.gates.append(self.folder / f"gate{len(self.gates)}")
        return self.gates[-1], self.dice.choice(IDS)

    def of_rdds(self) -> Callable[[], list[Any]]:
        def gated(rows: RDD) -> RDD:
            gate, at = self.new_gate()

            def hold(row: tuple[int, int]) -> tuple[int, int]:
                while row[1] == at and gate.exists():
                    Path(f"{gate}-{at}").touch()
                    time.sleep(0.05)
                return row

            return rows.map(hold)

        def step(rows: RDD, kind: str) -> RDD:
            if kind == "cache":
                return gated(rows).cache()
            place = hash if kind == "by token" else lambda _: random.SystemRandom().randrange(3)
            return gated(rows).partitionBy(3, place)

        rows = self.app.sc.parallelize(IDS, 3).map(lambda id: (uuid.uuid4().int, id))
        left, right = self.branches(rows, step)
        if self.choose("join", "union") == "join":
            joined = gated(left).join(gated(right), 3).map(lambda it: (it[0], it[1][0]))
            last = gated(joined)
            return lambda: 2 * last.collect()
        return gated(left).union(gated(right)).collect

    def of_tables(self) -> Callable[[], list[Any]]:
        lot = "reflect('java.util.UUID', 'randomUUID')"

        def gated(rows: DataFrame) -> DataFrame:
            gate, at = self.new_gate()
            return rows.where(f"if(id = {at}, reflect('Hold', 'at', '{gate}', id), '') = ''")

        def step(rows: DataFrame, kind: str) -> DataFrame:
            if kind == "cache":
                return gated(rows).cache()
            key = "token" if kind == "by token" else lot
            return gated(rows).selectExpr("*", f"{key} as lot").repartition(3, "lot").drop("lot")

        is_adaptive = self.choose("adaptive", "planned") == "adaptive"
        self.app.spark.conf.set("spark.sql.adaptive.enabled", is_adaptive)
        rows = self.app.spark.range(0, len(IDS), 1, 3).selectExpr(f"{lot} as token", "id")
        # SQL shares a shuffle only between equal branches, so only a cache can pin the tokens.
        left, right = map(gated, self.branches(rows, step, pins=("cache",)))
        if self.choose("join", "union") == "join":
            joined = left.hint("merge").join(right.withColumnRenamed("id", "other"), "token")
            return lambda: 2 * [(row.token, row.id) for row in joined.collect()]
        return left.union(right).collect

    def branches(
        self,
        rows: Any,
        step: Callable[[Any, str], Any],
        pins: tuple[str, ...] = ("cache", "by token", "at random"),
    ) -> Iterator[Any]:
        pinned = step(rows, self.choose(*pins))
        if self.choose("cache", "no cache") == "cache":
            pinned = pinned.cache()
        for side in "left:", "right:":
            self.steps.append(side)
            branch, is_shuffled = pinned, False
            for _ in range(self.dice.randrange(3)):
                branch = step(branch, kind := self.choose("by token", "at random", "cache"))
                is_shuffled |= kind != "cache"
            # If result tasks draw a lost block's tokens again, no shuffle can notice, and Spark alone mixes them too.
            if not is_shuffled:
                branch = step(branch, self.choose("by token"))
            yield branch


def strike(app: Application, pool: Pool, fault: str) -> None:
    if fault == "kill":
        replace_executor(app)
    else:
        pool.replace(int(fault.removeprefix("wipe ")))


def run(app: Application, pool: Pool, seed: int) -> str:
    """Gives the job's outcome, unless that is one which must not be."""
    dice = random.Random(seed)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
        job = Job(app, dice, Path(folder))
        collect = job.of_rdds() if job.choose("RDD", "SQL") == "RDD" else job.of_tables()
        chosen = dice.sample(job.gates, dice.choice([0, 1, 1, 1, 2, 2]))
        faults = {gate: dice.choice(["kill", "kill", "wipe 0", "wipe 1"]) for gate in chosen}
        story = (
            f"seed {seed} ({' '.join(job.steps)}; {[(at.name, it) for at, it in faults.items()]})"
        )
        for gate in faults:
            gate.touch()
        outcome, waiting = threads.submit(collect), dict(faults)

        def reached() -> list[Path]:
            return [gate for gate in waiting if any(gate.parent.glob(f"{gate.name}-*"))]

        try:
            while waiting and not outcome.done():
                eventually(lambda: reached() or outcome.done(), f"{story} reaches a gate")
                for gate in reached()[:1]:
                    # The job's other tasks get as far as they can.
                    time.sleep(dice.choice([0, 2]))
                    strike(app, pool, waiting.pop(gate))
                    gate.unlink()
            error = outcome.exception(3 * PATIENCE_S)
        finally:
            app.sc.cancelAllJobs()
            for gate in faults:
                gate.unlink(missing_ok=True)
    if error:
        assert faults and any(text in str(error) for text in REFUSALS), (
            f"{story}: {str(error)[:3000]}"
        )
        say(f"{story} is refused")
        return "refused"
    counts = Counter(map(tuple, outcome.result()))
    is_right = sorted(id for _, id in counts) == list(IDS) and set(counts.values()) == {2}
    assert is_right, f"{story} gave {len(counts)} rows, so often: {Counter(counts.values())}"
    return "right"


def random_jobs() -> None:
    first, last = map(int, os.environ.get("SEEDS", SEEDS).split("-"))
    # A master would give the application up after ten dead executors.
    settings = {"spark.sql.shuffle.partitions": 3, "spark.deploy.maxExecutorRetries": -1}
    outcomes: Counter[str] = Counter()
    # Spark alone mixes two runs of a cached block if two executors compute it, so there is only one.
    with Pool(64, servers=2) as pool, sql_on(pool, "local-cluster[1,2,1024]", settings) as app:
        pool.start()
        app.may_lose_outputs = True
        for seed in range(first, last + 1):
            wait_until_used(app)
            outcomes[run(app, pool, seed)] += 1
            app.spark.catalog.clearCache()
            for rows in app.sc._jsc.getPersistentRDDs().values():
                rows.unpersist()
    say(
        f"of the seeds {first} to {last}, {outcomes['right']} jobs were right and {outcomes['refused']} refused"
    )
