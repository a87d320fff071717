"""A worker's death must not mix two runs of an input that places its rows at random."""

import gc
import logging
import os
import signal
import time

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest
from conftest import eventually, sealed_pages
from dask.core import get_dependencies

from keelring.dask import Exchange, FallbackWarning, reruns

ROWS, PARTITIONS = 4000, 8


@pytest.fixture(scope="module")
def cluster():
    """The one worker is started again after each death."""
    options = dict(threads_per_worker=1, dashboard_address="127.0.0.1:0")
    # This long after a death, Dask gives the worker up for good if it is just then absent again.
    with (
        dask.config.set({"distributed.deploy.lost-worker-timeout": "1h"}),
        distributed.Client(n_workers=1, silence_logs=logging.CRITICAL, **options) as cluster,
    ):
        yield cluster


def numbers(partitions=PARTITIONS):
    return dd.from_pandas(pd.DataFrame({"id": range(ROWS)}), partitions)


def drawn(partitions=PARTITIONS):
    def draw(rows):
        return rows.assign(lot=np.random.default_rng().random(len(rows)))

    return numbers(partitions).map_partitions(draw, meta={"id": "int64", "lot": "float64"})


def mixed(method):
    return drawn().shuffle("lot", shuffle_method=method)


def deadly(frame, folder, deaths):
    """The tasks kill their worker when they are run for the times that `deaths` names."""

    def work(rows):
        run = len(os.listdir(folder))
        (folder / str(run)).touch()
        if run in deaths:
            time.sleep(0.5)  # The driver collects the finished tasks.
            os.kill(os.getpid(), signal.SIGKILL)
        return rows

    return frame.map_partitions(work, meta=frame._meta)


@pytest.mark.parametrize("source", ["p2p", "tasks", "persisted"])
def test_a_death_loses_no_row_of_an_input_that_was_mixed_at_random(cluster, pool, tmp_path, source):
    frame = mixed("p2p").persist() if source == "persisted" else mixed(source)
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        shuffled = exchange.shuffle(deadly(frame, tmp_path, [PARTITIONS - 2]), "id")
        assert sorted(shuffled.compute().id) == list(range(ROWS))
    eventually(lambda: sealed_pages(pool) == 0)


def test_dasks_own_shuffle_raises_if_it_may_have_mixed_two_runs(cluster, tmp_path):
    frame = deadly(mixed("tasks"), tmp_path, [PARTITIONS - 2])
    with Exchange("/missing/pool.toml") as exchange, pytest.warns(FallbackWarning):
        with pytest.raises(RuntimeError, match="a worker was lost"):
            exchange.shuffle(frame, "id").compute()
        assert sorted(exchange.shuffle(frame, "id").compute().id) == list(range(ROWS))


def test_a_call_gives_up_if_every_attempt_loses_a_worker(cluster, pool, monkeypatch):
    losses = iter(range(100))
    monkeypatch.setattr(reruns, "count", lambda client: next(losses))
    with Exchange(pool.pool_file) as exchange:
        with pytest.raises(RuntimeError, match="each of 4 attempts"):
            exchange.shuffle(mixed("tasks"), "id")
        eventually(lambda: sealed_pages(pool) == 0)


def test_a_death_repeats_no_finished_task_if_the_tasks_share_no_work(cluster, pool, tmp_path):
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        shuffled = exchange.shuffle(deadly(numbers(), tmp_path, [PARTITIONS - 2]), "id")
        assert sorted(shuffled.compute().id) == list(range(ROWS))
    assert len(os.listdir(tmp_path)) < 2 * PARTITIONS


def test_a_worker_that_leaves_without_any_work_is_no_loss(cluster):
    before = reruns.count(cluster)
    cluster.cluster.scale(2)
    cluster.wait_for_workers(2, timeout=60)
    cluster.cluster.scale(1)
    eventually(lambda: len(cluster.nthreads()) == 1)
    assert reruns.count(cluster) == before


def test_shared_work_is_told_from_the_graph(cluster, pool, tmp_path):
    def shares(*frames):
        sides = [frame.map_partitions(len).to_delayed() for frame in frames]
        return reruns.share_work([task for side in sides for task in side])

    source = numbers()
    source.to_parquet(tmp_path)
    with Exchange(pool.pool_file) as exchange:
        for frame in source, dd.read_parquet(tmp_path), exchange.shuffle(source, "id"):
            assert not shares(frame[frame.id > 5].assign(more=frame.id + 1))
    assert shares(mixed("disk"))
    assert shares(dd.read_parquet(tmp_path).repartition(npartitions=20))
    assert shares(source.assign(off=source.id - source.id.mean()))
    assert shares(source.persist())
    assert shares(source.persist().assign(more=1))


def test_both_sides_of_a_join_see_one_run_of_a_source_that_they_share(cluster, pool):
    frame = drawn()
    halves = frame[frame.lot < 0.5], frame[frame.lot >= 0.5]
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        assert exchange.merge(*halves, on="id").compute().empty
        joined = exchange.merge(frame, frame.assign(twice=frame.id * 2)[["lot", "twice"]], on="lot")
        assert sorted(joined.compute().id) == list(range(ROWS))
    assert reruns.guarded(len, halves, cluster) is not len


def test_no_second_task_stands_between_a_map_task_and_the_driver():
    sides = [(dd.from_map(pd.Series, [[at], [at + 1]]), abs) for at in (1, 5)]
    map_tasks = reruns.in_one_graph(None, sides)
    assert [get_dependencies(task.dask, task.key) for task in map_tasks] == [set()] * 4


def test_sides_stay_apart_if_dask_reads_several_files_in_one_task(cluster, pool, tmp_path):
    numbers().assign(**{f"unread_{at}": 1.5 for at in range(40)}).to_parquet(tmp_path)
    left, right = dd.read_parquet(tmp_path)[["id"]], numbers().assign(more=1)
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        for sides in (left, right), (right, left), (left, left):
            assert sorted(exchange.merge(*sides, on="id").compute().id) == list(range(ROWS))


@pytest.mark.parametrize("method", ["p2p", "tasks"])
def test_after_a_fallback_a_death_raises_only_if_the_rows_have_changed(cluster, tmp_path, method):
    def survive(frame, on, name):
        (folder := tmp_path / name).mkdir()
        shuffled = exchange.shuffle(frame, on)
        for _ in range(2):
            assert sorted(shuffled.compute().id) == list(range(ROWS))
        assert sorted(deadly(shuffled, folder, [2]).compute().id) == list(range(ROWS))

    with (
        dask.config.set({"dataframe.shuffle.method": method}),
        Exchange("/missing/pool.toml") as exchange,
        pytest.warns(FallbackWarning),
    ):
        survive(numbers().map_partitions(lambda rows: rows.assign(text="x")), "id", "same")
        with pytest.raises(RuntimeError, match="a worker was lost"):
            survive(drawn(), "lot", "random")
        assert len(os.listdir(tmp_path / "random")) > 2


@pytest.fixture(scope="module")
def threads():
    """Workers in this process start quickly."""
    options = dict(processes=False, threads_per_worker=1, dashboard_address="127.0.0.1:0")
    with (
        dask.config.set({"distributed.scheduler.active-memory-manager.start": False}),
        distributed.Client(n_workers=1, set_as_default=False, **options) as threads,
    ):
        yield threads


def lose(client, future):
    """Moves one result to a new worker, which then leaves and takes it along."""

    async def on_scheduler(scheduler):
        task = scheduler.tasks[future.key]
        holders = [holder.address for holder in task.who_has]
        async with distributed.Worker(scheduler.address, nthreads=1) as worker:
            await scheduler.gather_on_worker(worker.address, {task.key: holders})
            for holder in holders:
                await scheduler.delete_worker_data(holder, [task.key], "test")
            await scheduler.remove_worker(worker.address, stimulus_id="test")

    client.sync(on_scheduler, client.cluster.scheduler)


def persist(client, frame):
    distributed.wait(frame := frame.persist(scheduler=client))
    return frame


def ids(client, frame):
    return sorted(frame.compute(scheduler=client).id)


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("method", ["tasks", "p2p"])
def test_a_persisted_frame_of_two_runs_is_refused(threads, pool, method):
    def refused(frame):
        for exchange in exchanges:
            with pytest.raises(RuntimeError, match="persist it anew"):
                exchange.shuffle(frame, "id")

    with (
        threads.as_current(),
        Exchange(pool.pool_file, client=threads) as with_pool,
        Exchange("/missing/pool.toml", client=threads) as without,
    ):
        exchanges, frame = (with_pool, without), persist(threads, mixed(method))
        lose(threads, distributed.futures_of(frame)[0])
        refused(frame)  # Dask may still be at work.
        derived = persist(threads, frame.assign(more=1))
        threads.cluster.scheduler._broker.truncate()
        refused(frame)
        refused(derived)


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("method", ["tasks", "p2p"])
def test_a_repeatable_persisted_frame_is_taken_after_a_loss(threads, pool, method):
    with threads.as_current():
        source = numbers().assign(rest=lambda rows: rows.id % 101)
        frame = persist(threads, source.shuffle("rest", shuffle_method=method))
        lose(threads, distributed.futures_of(frame)[0])
        for pool_file in pool.pool_file, "/missing/pool.toml":
            with Exchange(pool_file, client=threads) as exchange:
                assert ids(threads, exchange.shuffle(frame, "id")) == list(range(ROWS))


def test_a_loss_does_not_count_against_the_other_side_of_a_join(threads, pool):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        repeatable = persist(threads, numbers().shuffle("id", shuffle_method="tasks"))
        random = persist(threads, drawn())
        lose(threads, distributed.futures_of(repeatable)[0])
        assert ids(threads, exchange.merge(repeatable, random, on="id")) == list(range(ROWS))


@pytest.mark.parametrize("is_same", [True, False])
def test_dictionaries_in_a_persisted_frame_are_compared_by_value(threads, pool, tmp_path, is_same):
    def rows():
        is_first = not os.listdir(tmp_path)
        (tmp_path / "ran").touch()
        cells = [{"a": 1}] * 4 if is_first else [{"a": 1 if is_same else 2} for _ in range(4)]
        return pd.DataFrame({"id": range(4), "cell": cells})

    source, meta = dask.delayed(rows)(), {"id": "int64", "cell": "object"}
    with (
        dask.config.set({"dataframe.convert-string": False}),
        threads.as_current(),
        Exchange(pool.pool_file, client=threads) as exchange,
    ):
        frame = persist(threads, dd.from_delayed([source[:2], source[2:]], meta=meta))
        lose(threads, distributed.futures_of(frame)[0])
        if is_same:
            assert ids(threads, exchange.shuffle(frame, "id")) == list(range(4))
        else:
            with pytest.raises(RuntimeError, match="persist it anew"):
                exchange.shuffle(frame, "id")


@pytest.mark.parametrize("method", ["tasks", "p2p"])
def test_a_stage_takes_no_result_that_another_job_holds(threads, pool, method):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        frame = mixed(method).optimize()
        graph, keys = dict(frame.dask), frame.__dask_keys__()[:3]
        if method == "tasks":  # Dask fuses the last step of this shuffle with the map task.
            keys = [source for key in keys for source in get_dependencies(graph, key)]
        held = threads.get(graph, keys, sync=False)
        distributed.wait(held)
        assert ids(threads, exchange.shuffle(frame, "id")) == list(range(ROWS))


def test_an_input_may_come_from_a_peer_to_peer_shuffle_of_an_array(threads, pool):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        array = (numbers().to_dask_array(lengths=True) + 0).rechunk((300, 1), method="p2p") + 0
        frame = dd.from_dask_array(array, columns=["id"])
        assert ids(threads, exchange.shuffle(frame, "id")) == list(range(ROWS))


def test_a_fallback_keeps_the_futures_of_its_input(threads):
    with threads.as_current(), Exchange("/missing/pool.toml", client=threads) as exchange:
        futures = threads.map(lambda at: pd.DataFrame({"id": [at]}), range(3), pure=False)
        with pytest.warns(FallbackWarning):
            shuffled = exchange.shuffle(dd.from_delayed(futures, meta={"id": "int64"}), "id")
        del futures
        gc.collect()
        threads.submit(int, pure=False).result()  # The scheduler has heard of every release.
        assert ids(threads, shuffled) == list(range(3))


def test_the_delayed_partitions_of_a_fallback_keep_the_futures_of_its_input(threads):
    with threads.as_current(), Exchange("/missing/pool.toml", client=threads) as exchange:
        futures = threads.map(lambda at: pd.DataFrame({"id": [at]}), range(3), pure=False)
        with pytest.warns(FallbackWarning):
            shuffled = exchange.shuffle(dd.from_delayed(futures, meta={"id": "int64"}), "id")
        parts = shuffled.to_delayed()
        del futures, shuffled
        gc.collect()
        threads.submit(int, pure=False).result()  # The scheduler has heard of every release.
        assert sorted(pd.concat(dask.compute(*parts, scheduler=threads)).id) == list(range(3))


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("way", ["pool", "fallback"])
def test_an_optimised_frame_and_its_source_see_one_run(threads, pool, way):
    def draw(rows):
        return rows.assign(id=np.random.default_rng().integers(2**62, size=len(rows)))

    frame = numbers().map_partitions(draw, meta={"id": "int64"}).assign(more=3)
    file = pool.pool_file if way == "pool" else "/missing/pool.toml"
    with threads.as_current(), Exchange(file, client=threads) as exchange:
        assert len(ids(threads, exchange.merge(frame.optimize(), frame, on="id"))) == ROWS


def test_an_optimised_frame_can_be_joined_with_its_source(threads, pool):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        frame = numbers().assign(more=3).drop_duplicates()
        joined = exchange.merge(frame.optimize(), frame, on="id")
        assert ids(threads, joined) == list(range(ROWS))


def test_sides_that_dask_can_plan_only_together_are_joined(threads, pool):
    rows = dd.from_pandas(pd.DataFrame({"id": range(90), "v": np.arange(90) * 11 % 97}), 4)
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        sums = rows.groupby("id").v.sum(split_out=2).reset_index()
        joined = exchange.merge(sums[sums.id % 3 > 0], sums.sort_values("v"), on="id")
        assert ids(threads, joined) == [at for at in range(90) if at % 3]


def test_persisted_frames_that_cannot_be_mixed_are_taken(threads, pool):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        # Each partition has a source of its own.
        lose(threads, distributed.futures_of(apart := persist(threads, drawn()))[0])
        assert ids(threads, exchange.shuffle(apart, "id")) == list(range(ROWS))
        # A source is run again for other reasons than a loss.
        source = (
            numbers().assign(rest=lambda rows: rows.id % 7).shuffle("rest", shuffle_method="tasks")
        )
        sides = [persist(threads, source.assign(side=side)) for side in range(2)]
        source.compute(scheduler=threads)
        assert ids(threads, exchange.merge(*sides, on="id")) == list(range(ROWS))


def test_two_persisted_halves_of_a_random_frame_are_refused_if_one_has_lost_a_part(threads, pool):
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        frame = drawn().assign(more=2)
        halves = dask.persist(frame[frame.lot < 0.5], frame[frame.lot >= 0.5], scheduler=threads)
        distributed.wait(halves)
        assert not ids(threads, exchange.merge(*halves, on="id"))
        lose(threads, distributed.futures_of(halves[0])[0])
        with pytest.raises(RuntimeError, match="persist it anew"):
            exchange.merge(*halves, on="id")


@pytest.fixture
def new_threads():
    """This scheduler has none of the adapter's plugins yet, and no worker has left it."""
    options = dict(processes=False, threads_per_worker=1, dashboard_address="127.0.0.1:0")
    with (
        dask.config.set({"distributed.scheduler.active-memory-manager.start": False}),
        distributed.Client(n_workers=1, set_as_default=False, **options) as threads,
    ):
        yield threads


@pytest.mark.parametrize("is_watched", [False, True])
def test_a_worker_that_took_none_of_an_input_along_does_not_count(new_threads, pool, is_watched):
    threads, source = new_threads, dask.delayed(lambda: pd.DataFrame({"id": range(ROWS)}))()
    halves = source[: ROWS // 2], source[ROWS // 2 :]
    parts = [half.assign(lot=dask.delayed(os.urandom)(8).hex()) for half in halves]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        frame = persist(threads, dd.from_delayed(parts, meta={"id": "int64", "lot": "str"}))
        if is_watched:
            exchange.shuffle(frame, "id")
        distributed.wait(other := threads.submit(int))
        lose(threads, other)
        source.compute(scheduler=threads)
        threads.cluster.scheduler._broker.truncate(None if is_watched else "all")
        assert ids(threads, exchange.shuffle(frame, "id")) == list(range(ROWS))


@pytest.mark.parametrize("is_watched", [False, True])
@pytest.mark.parametrize("cover", ["two frames", "third run"])
def test_a_mix_is_refused_after_the_loss_has_left_the_log(new_threads, pool, cover, is_watched):
    threads = new_threads
    # A second run all but never puts the same 2,000 ids in the first half.
    source = dask.delayed(lambda: pd.DataFrame({"id": np.random.default_rng().permutation(ROWS)}))()
    halves = [source[: ROWS // 2], source[ROWS // 2 :]]
    groups = [halves[:1], halves[1:]] if cover == "two frames" else [halves]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        frames = [dd.from_delayed(group, meta={"id": "int64"}) for group in groups]
        distributed.wait(frames := dask.persist(*frames, scheduler=threads))
        if is_watched:
            exchange.shuffle(frames[0], "id")
        lose(threads, distributed.futures_of(frames[0])[0])
        frames[0].compute(scheduler=threads)
        if cover == "third run":
            source.compute(scheduler=threads)
        threads.cluster.scheduler._broker.truncate()
        with pytest.raises(RuntimeError, match="persist it anew"):
            exchange.shuffle(dd.concat(list(frames)), "id")


def test_a_mix_is_refused_if_only_the_lost_half_is_persisted_anew(new_threads, pool):
    threads = new_threads
    source = dask.delayed(lambda: pd.DataFrame({"id": np.random.default_rng().permutation(ROWS)}))()
    parts = source[: ROWS // 2], source[ROWS // 2 :]
    halves = [dd.from_delayed([part], meta={"id": "int64"}) for part in parts]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        reruns.count(threads)
        first, second = dask.persist(*halves, scheduler=threads)
        distributed.wait([first, second])
        lose(threads, future := distributed.futures_of(first)[0])
        future.release()
        eventually(lambda: future.key not in threads.cluster.scheduler.tasks)
        (first,) = dask.persist(halves[0], scheduler=threads)
        with pytest.raises(RuntimeError, match="persist it anew"):
            exchange.shuffle(dd.concat([first, second]), "id")


@pytest.mark.parametrize("is_retired", [False, True])
def test_two_frames_of_a_restarted_shuffle_are_refused(new_threads, pool, tmp_path, is_retired):
    def keep_busy():
        started.touch()
        eventually(end.exists)

    threads, started, end = new_threads, tmp_path / "started", tmp_path / "end"
    threads.cluster.scale(2)
    threads.wait_for_workers(2, timeout=60)
    idle, busy = threads.nthreads()
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        other_job = threads.submit(keep_busy, workers=[busy])
        eventually(started.exists)
        source = drawn(1)
        parts = source.shuffle("lot", npartitions=2, shuffle_method="p2p").to_delayed()
        frames = [dd.from_delayed([part.copy()], meta=source._meta) for part in parts]
        frames = dask.persist(*frames, scheduler=threads)
        # One partition is done, and the other waits for the busy worker.
        distributed.wait(frames, timeout=60, return_when="FIRST_COMPLETED")
        if is_retired:
            threads.retire_workers([idle], close_workers=False)
        else:
            scheduler = threads.cluster.scheduler
            threads.sync(scheduler.remove_worker, busy, close=False, stimulus_id="test")
        end.touch()
        other_job.release()
        distributed.wait(frames, timeout=60)
        dask.compute(*parts, scheduler=threads)  # A third run hides the second.
        with pytest.raises(RuntimeError, match="persist it anew"):
            exchange.shuffle(dd.concat(list(frames)), "id")


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("way", ["pool", "fallback"])
def test_a_change_in_place_on_one_side_of_a_join_does_not_reach_the_other(cluster, pool, way):
    def double(rows):
        rows["value"] *= 2
        rows.tags.iloc[0].append(1)
        return rows

    def twice(rows):
        return double(rows)

    def make(at):
        return pd.DataFrame({"id": [at], "value": 1, "tags": [[]]})

    # Both sides make the change, so whichever runs second on the one thread would see the other's.
    with dask.config.set({"dataframe.convert-string": False}):
        source = dd.from_map(make, range(PARTITIONS))
    sides = [source.map_partitions(step, meta=source._meta.copy()) for step in (double, twice)]
    with Exchange(pool.pool_file if way == "pool" else "/missing/pool.toml") as exchange:
        joined = exchange.merge(*sides, on="id").compute()
    assert sorted(joined.id) == list(range(PARTITIONS))
    assert {*joined.value_x, *joined.value_y} == {2}
    assert [*joined.tags_x, *joined.tags_y] == [[1]] * 2 * PARTITIONS


def test_a_change_in_place_does_not_reach_the_other_side_through_a_container(threads, pool):
    def add(tables, amount):
        rows = tables["all"][0]
        rows["value"] += amount
        return rows

    source = dask.delayed(lambda: {"all": (pd.DataFrame({"id": [0], "value": 0}),)})()
    meta = {"id": "int64", "value": "int64"}
    sides = [dd.from_delayed([dask.delayed(add)(source, at)], meta=meta) for at in (1, 2)]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        joined = exchange.merge(*sides, on="id").compute(scheduler=threads)
    assert joined.to_numpy().tolist() == [[0, 1, 2]]


def test_each_task_of_a_side_gets_its_own_copy_of_a_data_frame_of_both(threads, pool):
    def double(rows, table):
        table["value"] *= 2
        return rows.assign(value=table.value.iloc[0])

    table = dask.delayed(lambda: pd.DataFrame({"value": [1]}))()
    meta = {"id": "int64", "value": "int64"}
    sides = [numbers(count).map_partitions(double, table, meta=meta) for count in (2, 3)]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        joined = exchange.merge(*sides, on="id").compute(scheduler=threads)
    assert {*joined.value_x, *joined.value_y} == {2}


@pytest.mark.parametrize("is_cyclic", [False, True])
def test_a_table_of_both_sides_is_copied_once_for_each(threads, pool, is_cyclic):
    def table():
        entries = {}
        entries["next"] = entries if is_cyclic else None
        return entries

    def mark(rows, entries):
        return rows.assign(copy=entries.setdefault("copy", os.urandom(8).hex()))

    shared, meta = dask.delayed(table)(), {"id": "int64", "copy": "str"}
    frames = (dd.from_pandas(pd.DataFrame({"id": range(8)}), count) for count in (4, 8))
    sides = [frame.map_partitions(mark, shared, meta=meta) for frame in frames]
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        joined = exchange.merge(*sides, on="id").compute(scheduler=threads)
    assert (len(joined), joined.copy_x.nunique(), joined.copy_y.nunique()) == (8, 1, 1)


def test_a_sorted_frame_can_be_joined_with_a_repartition_of_itself(cluster, pool):
    def give_up(*_):
        raise TimeoutError("the join hangs")

    # Dask remembers how it has divided a column, so no other test may sort these values.
    rows = pd.DataFrame({"id": range(60), "rank": np.arange(60) * 7 % 61})
    frame = dd.from_pandas(rows, 3).sort_values("rank")
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        before = signal.signal(signal.SIGALRM, give_up)
        signal.alarm(20)
        try:
            joined = exchange.merge(frame.repartition(npartitions=2), frame, on="id")
        finally:
            signal.alarm(0)
            signal.signal(signal.SIGALRM, before)
        assert sorted(joined.compute().id) == list(range(60))


@pytest.mark.parametrize("first", ["kept", "lazy"])
def test_a_persisted_side_keeps_its_rows_beside_its_own_source(cluster, pool, first):
    lazy = mixed("p2p")
    kept = lazy.persist()
    sides = [kept.rename(columns={"lot": "kept"}), lazy][:: 1 if first == "kept" else -1]
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        rows = exchange.merge(*sides, on="id").compute()
    assert sorted(rows.kept) == sorted(kept.compute().lot)


@pytest.mark.parametrize("given", ["disk", None])
def test_a_fallback_never_appends_its_blocks_to_shared_files(cluster, given):
    """A task that is repeated after a death would append them twice."""
    with (
        dask.config.set({} if given else {"dataframe.shuffle.method": "disk"}),
        Exchange("/missing/pool.toml") as exchange,
        pytest.warns(FallbackWarning),
    ):
        joined = exchange.merge(numbers(), numbers(3), on="id", shuffle_method=given)
        assert not [key for key in joined.optimize().dask if "partd" in str(key)]
        assert sorted(joined.compute().id) == list(range(ROWS))


def test_persisted_delayed_partitions_keep_their_rows_beside_the_lazy_ones(threads, pool):
    def draw(at):
        return pd.DataFrame({"id": [at], "lot": np.random.default_rng().random(1)})

    meta, parts = {"id": "int64", "lot": "float64"}, list(map(dask.delayed(draw), range(4)))
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        lazy = dd.from_delayed(parts, meta=meta)
        held = dask.persist(*parts, scheduler=threads)
        kept = dd.from_delayed(held, meta=meta)
        joined = exchange.merge(kept, lazy.assign(mean=lazy.lot.mean()), on="id")
        lots = pd.concat(dask.compute(*held, scheduler=threads)).lot
        assert sorted(joined.compute(scheduler=threads).lot_x) == sorted(lots)


def test_a_source_may_take_a_table_that_contains_itself():
    table = {}
    table["self"] = table
    frame = dd.from_map(lambda at, table: pd.Series([at]), range(2), table=table, meta=(None, int))
    assert len(reruns.in_one_graph(None, [(frame, len)])) == 2


@pytest.mark.parametrize("source", ["p2p", "tasks"])
def test_a_single_map_task_behind_a_shuffle_shares_work(cluster, source):
    """A death can leave it some partitions of one run of the shuffle, and some of another."""
    frame = mixed(source).map_partitions(abs).repartition(npartitions=1)
    assert reruns.share_work(reruns.in_one_graph(None, [(frame, len)]))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue; see the README")
@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
def test_the_partitions_of_a_fallback_come_from_one_run(threads):
    with threads.as_current(), Exchange("/missing/pool.toml", client=threads) as exchange:
        shuffled = exchange.shuffle(drawn(2), "lot")
        found = [ids(threads, shuffled.partitions[at]) for at in range(2)]
        assert sorted(found[0] + found[1]) == list(range(ROWS))


def dealt():
    """Delayed partitions, to which one task deals the rows at random."""

    def deal():
        lots = np.random.default_rng().integers(4, size=ROWS)
        return [pd.DataFrame({"id": np.flatnonzero(lots == at), "lot": at}) for at in range(4)]

    return list(dask.delayed(deal, nout=4)())


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("way", ["pool", "fallback"])
@pytest.mark.parametrize("first", ["kept", "lazy"])
@pytest.mark.parametrize("held", ["future", "persisted"])
def test_a_side_takes_no_single_partition_from_the_other_sides_run(threads, pool, way, first, held):
    meta, parts = {"id": "int64", "lot": "int64"}, dealt()
    file = pool.pool_file if way == "pool" else "/missing/pool.toml"
    with threads.as_current(), Exchange(file, client=threads) as exchange:
        one = threads.compute(parts[0]) if held == "future" else threads.persist(parts[0])
        kept = dd.from_delayed([one], meta=meta).rename(columns={"lot": "kept"})
        kept_ids = ids(threads, kept)
        sides = [kept, dd.from_delayed(parts, meta=meta)][:: 1 if first == "kept" else -1]
        rows = exchange.merge(*sides, on="id", how="outer").compute(scheduler=threads)
        assert sorted(rows.id[rows.lot.notna()]) == list(range(ROWS))
        assert sorted(rows.id[rows.kept.notna()]) == kept_ids


def test_a_future_that_the_input_was_not_given_is_not_mixed_with_a_new_run(threads, pool):
    parts = dealt()
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        preview = threads.compute(parts[0])
        frame = dd.concat([dd.from_delayed([part], meta=preview.result()) for part in parts])
        assert ids(threads, exchange.shuffle(frame, "id")) == list(range(ROWS))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue; see the README")
def test_pieces_of_a_persisted_delayed_keep_their_rows_beside_the_lazy_ones(threads, pool):
    def draw():
        return [pd.DataFrame({"id": [0], "lot": np.random.default_rng().random(1)})]

    meta, whole = {"id": "int64", "lot": "float64"}, dask.delayed(draw)()
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        lazy, held = dd.from_delayed([whole[0]], meta=meta), threads.persist(whole)
        joined = exchange.merge(dd.from_delayed([held[0]], meta=meta), lazy, on="id")
        lots = held.compute(scheduler=threads)[0].lot
        assert list(joined.compute(scheduler=threads).lot_x) == list(lots)


@pytest.mark.filterwarnings("ignore::keelring.dask.FallbackWarning")
@pytest.mark.parametrize("way", ["pool", "fallback"])
@pytest.mark.parametrize("rest", ["other side", "both sides"])
def test_a_future_that_no_side_was_given_is_not_mixed_with_a_new_run(threads, pool, way, rest):
    meta, parts = {"id": "int64", "lot": "int64"}, dealt()
    file = pool.pool_file if way == "pool" else "/missing/pool.toml"
    with threads.as_current(), Exchange(file, client=threads) as exchange:
        preview = threads.compute(parts[0])
        preview.result()
        first, lazy = dd.from_delayed(parts[:1], meta=meta), dd.from_delayed(parts[1:], meta=meta)
        if rest == "other side":
            joined = exchange.merge(first, lazy, on="id", how="outer")
        else:
            joined = exchange.merge(dd.concat([first, lazy]), first, on="id", how="left")
        assert ids(threads, joined) == list(range(ROWS))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue; see the README")
def test_one_side_with_a_future_and_its_lazy_siblings_comes_from_one_run(threads, pool):
    meta, parts = {"id": "int64", "lot": "int64"}, dealt()
    with threads.as_current(), Exchange(pool.pool_file, client=threads) as exchange:
        kept = dd.from_delayed([threads.compute(parts[0])], meta=meta)
        ids(threads, kept)
        joined = dd.from_delayed(parts, meta=meta).merge(kept, on="id", how="left")
        assert ids(threads, exchange.shuffle(joined, "id")) == list(range(ROWS))
