"""A worker that cannot use the pool, or a pool file that is being copied, loses no parcel."""

from pathlib import Path

import pytest
from dask.context import thread_state
from distributed import Client, Scheduler
from rig import ALL, META, PARTS, Gate, cluster, drawn, events, ids, mix

import keelring
from keelring.dask.pool import Pool
from keelring.dask.worker import PoolRun


@pytest.mark.parametrize("manifest", ["inline", "in the pool"])
@pytest.mark.parametrize("error", [keelring.UnusableError, keelring.EvictedError])
def test_another_worker_reads_for_one_that_is_cut_off(
    client: Client, monkeypatch: pytest.MonkeyPatch, error: type[Exception], manifest: str
) -> None:
    def refuse_one(pool: Pool) -> keelring.Client:
        state = getattr(thread_state, "execution_state", None)
        if state and state["worker"].address == victim:
            raise error("this worker may not use the pool")
        return connect(pool)

    def note(*args: object, **options: object) -> object:
        readers.add(thread_state.execution_state["worker"].address)
        return read(*args, **options)

    def keep_outputs_on_the_victim(dask_scheduler: Scheduler) -> None:
        for task in dask_scheduler.tasks.values():
            if "barrier" in str(task.key):
                task.worker_restrictions = {healthy}
                for output in task.dependents:
                    output.worker_restrictions = {victim}

    victim, healthy, _ = client.cluster.scheduler.workers
    connect, read, readers = Pool.client, PoolRun.read_output, set()
    monkeypatch.setattr(Pool, "client", refuse_one)
    monkeypatch.setattr(PoolRun, "read_output", note)
    if manifest == "in the pool":
        monkeypatch.setattr("keelring.dask.worker._INLINE_BYTES_MAX", 0)
    job = client.compute(mix(drawn(gate := Gate(0))))
    with gate.holding():
        client.run_on_scheduler(keep_outputs_on_the_victim)
    assert (ids(job), len(gate.runs), readers) == (ALL, PARTS, {victim})
    assert "lost" not in events(client)


@pytest.mark.parametrize("state", ["empty", "half written", "missing"])
def test_a_pool_file_that_is_being_copied_loses_no_shuffle(
    pool: keelring.LocalPool, tmp_path: Path, state: str
) -> None:
    (file := tmp_path / "pool.toml").write_bytes(whole := pool.pool_file.read_bytes())
    with cluster(file, n_workers=1, threads_per_worker=1) as client:
        frame = mix(drawn(read := Gate())).map_partitions(write := Gate(1), meta=META)
        job = client.compute(frame)
        with write.holding(2):
            file.write_bytes(whole[: len(whole) // 2] if state == "half written" else b"")
            if state == "missing":
                file.unlink()
        assert (ids(job), len(read.runs), events(client)) == (ALL, PARTS, ["pooled"])
