"""A shuffle that ran as plain P2P has no digests, and keeps the first rows that an input sends."""

from collections.abc import Iterator

import dask.dataframe as dd
import distributed
import pytest
import rig
from distributed import Client
from rig import ALL, META, PARTS, Gate, events, eventually, ids, mix, receipts, shared

from keelring import LocalPool, LostError
from keelring.dask.groups import Groups


@pytest.fixture
def client(pool: LocalPool, monkeypatch: pytest.MonkeyPatch) -> Iterator[Client]:
    """Its first shuffle finds no pool, and each worker has threads for all tasks that are held."""

    async def absent_once(groups: Groups) -> str:
        monkeypatch.undo()
        return "the pool does not answer"

    monkeypatch.setattr(Groups, "open", absent_once)
    with rig.cluster(pool.pool_file, threads_per_worker=6 * PARTS) as client:
        yield client


class Held:
    """A shuffle whose inputs wait at `early`, and whose barrier waits for one more at `late`."""

    def __init__(self, frame: dd.DataFrame, free: int) -> None:
        self.early, self.late = Gate(free), Gate(0)
        self.frame = rig.mix_after(frame.map_partitions(self.early, meta=META), self.late)


def halves(table: dd.DataFrame) -> tuple[dd.DataFrame, dd.DataFrame]:
    return table[table.lot < 0.5], table[table.lot >= 0.5]


def lose(client: Client, pool: LocalPool, pooled: Held, others: int) -> None:
    """Has the second shuffle lose its blocks, once the first has so many finished inputs."""
    with pooled.late.holding(1):
        with pooled.early.holding():
            eventually(lambda: len(receipts(client)) == others)
        eventually(lambda: len(receipts(client)) == others + PARTS)
        rig.wipe(pool)
    eventually(lambda: "lost" in events(client))
    assert events(client)[:3] == ["absent", "pooled", "lost"]


@pytest.mark.parametrize("sent", [PARTS - 1, PARTS])
def test_a_fresh_start_leaves_no_old_rows_in_it(client: Client, pool: LocalPool, sent: int) -> None:
    low, high = halves(shared(rig.drawn(), Gate()))
    unpooled, pooled = Held(low, sent), Held(high, 0)
    job = client.compute(dd.concat([unpooled.frame, pooled.frame]))
    with unpooled.early.holding(), unpooled.late.holding(1):
        lose(client, pool, pooled, sent)
        eventually(lambda: len(unpooled.early.runs) > PARTS)
    assert ids(job) == ALL


def test_a_fresh_start_gives_it_no_new_run_of_a_source_that_is_out(
    client: Client, pool: LocalPool
) -> None:
    low, high = halves(shared(rig.drawn(), Gate()))
    other = dd.from_map(rig.draw, range(PARTS, 2 * PARTS), meta=META)
    other_low, other_high = halves(shared(other, Gate()))
    unpooled, pooled = Held(dd.concat([low, other_low]), 10**6), Held(high, 0)
    job, out = client.compute([dd.concat([unpooled.frame, pooled.frame]), other_high])
    with unpooled.late.holding(1):
        distributed.wait(out)
        lose(client, pool, pooled, 2 * PARTS)
        eventually(lambda: job.done() or len(unpooled.early.runs) > 2 * PARTS)
    error = job.exception(rig.PATIENCE_S)
    assert isinstance(error, LostError) or ids(job, out) == list(range(2 * len(ALL)))


def test_a_rerun_that_passes_its_check_repeats_no_other_input(
    client: Client, pool: LocalPool
) -> None:
    table = shared(rig.drawn(), read := Gate())
    low, high = halves(table)
    plain = table.map_partitions(lambda rows: rows.assign(lot=0.0), meta=META)
    pooled = Held(mix(plain, "id").map_partitions(Gate(), meta=META), 0)
    waiting = Held(low, 0)
    job, *both = client.compute([pooled.frame, waiting.frame, high])
    with waiting.early.holding(), waiting.late.holding(1):
        distributed.wait(both[1])
        lose(client, pool, pooled, 0)
        eventually(lambda: len(read.runs) > PARTS)
    assert (ids(job), ids(*both), len(waiting.early.runs)) == (ALL, ALL, PARTS)
