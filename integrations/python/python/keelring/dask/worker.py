"""The workers' part: Dask's own run of a shuffle encodes and decodes, and the pool stores."""

import asyncio
import copy
import dataclasses
from collections.abc import Sequence
from typing import Any

import numpy as np
from dask.context import thread_state
from distributed import Reschedule, Worker
from distributed.protocol import Serialize
from distributed.shuffle import ShuffleWorkerPlugin
from distributed.shuffle._arrow import buffers_to_table
from distributed.shuffle._core import ShuffleSpec
from distributed.shuffle._exceptions import DataUnavailable
from distributed.shuffle._pickle import pickle_bytelist, unpickle_bytestream
from distributed.shuffle._shuffle import DataFrameShuffleSpec

import keelring
from keelring.dask import digests, frames
from keelring.dask.errors import losses_unwrapped
from keelring.dask.history import INPUT
from keelring.dask.manifest import ENTRY, Block, Manifest, Receipt
from keelring.dask.pool import POOL_ERRORS, Pool, close_apart
from keelring.dask.renames import follow_renames
from keelring.dask.store import Store

# Every worker gets the manifest, so entries of more bytes than this go into the pool.
_INLINE_BYTES_MAX = 128 * 1024


@dataclasses.dataclass(frozen=True)
class PoolSpec(ShuffleSpec):
    """Wraps Dask's description of a shuffle, and pins no output to a worker."""

    id: str
    disk: bool
    inner: ShuffleSpec
    pool: Pool
    group: str
    uses_pool: bool = True

    output_partitions = ()

    def pick_worker(self, partition: Any, workers: Sequence[str]) -> str:
        raise AssertionError("there is no output to pin")

    def create_run_on_worker(
        self, run_id: int, span_id: str | None, worker_for: Any, plugin: ShuffleWorkerPlugin
    ) -> "PoolRun":
        return PoolRun(self, run_id, span_id, plugin)


class PoolRun:
    """One worker's part in one run of a shuffle. It stands in for Dask's, which it wraps."""

    def __init__(
        self, spec: PoolSpec, run_id: int, span_id: str | None, plugin: ShuffleWorkerPlugin
    ) -> None:
        outputs = dict.fromkeys(spec.inner.output_partitions, 0)
        self._slots = {output: slot for slot, output in enumerate(outputs)}
        self._is_frame = isinstance(spec.inner, DataFrameShuffleSpec)
        # Dask splits an array by worker, so each of its outputs passes for a worker of its own.
        workers = outputs if self._is_frame else self._slots
        diskless = dataclasses.replace(spec.inner, disk=False)
        self._run = diskless.create_run_on_worker(run_id, span_id, workers, plugin)
        self._worker = plugin.worker
        self.store = Store(plugin.worker, self._run, spec.pool, spec.group, spec.disk)
        if not spec.uses_pool:
            self.store.avoid_pool()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._run, name)

    def add_partition(self, data: Any, partition_id: Any) -> Receipt:
        self._run.raise_if_closed()
        self._run.validate_data(data)
        task = self._worker.state.tasks[thread_state.key]
        attempt = task.key, task.run_id
        encode = self._encode_frame if self._is_frame else self._encode_array
        encoded, entries, digest = encode(data, partition_id)
        size = int(entries["start"][0])
        seal = digests.of_bytes(memoryview(encoded)[:size])
        head = Block(partition_id, self.store.put(encoded), 0, size, seal)
        task.metadata[INPUT] = self.id, digest
        return Receipt(self.run_id, attempt, head, entries, digest)

    @losses_unwrapped()
    def make_manifest(self, receipts: Sequence[Receipt]) -> Manifest:
        told = [(*each.attempt, each.digest) for each in receipts]
        match self.store.ask("barrier", receipts=told):
            case "outdated":
                raise Reschedule
            case "mixed":
                raise keelring.LostError(
                    "a fault made a shuffle's inputs run again, and they gave other rows than "
                    "those that are in use; discard what the job has written, and run it again"
                )
        heads = tuple(each.head for each in receipts)
        entries = np.stack([each.entries for each in receipts], axis=1)
        seals = tuple(digests.of_bytes(entries[n : n + 2].tobytes()) for n in self._slots.values())
        is_large = entries.nbytes > _INLINE_BYTES_MAX
        parcel = self.store.offer(entries.view(np.uint8)) if is_large else None
        return Manifest(self.run_id, heads, parcel or entries, seals)

    @losses_unwrapped()
    def read_output(self, manifest: Manifest, partition_id: Any) -> Any:
        self._refuse_misnumbered(partition_id)
        try:
            streams = manifest.streams(self._slots[partition_id], self.store.read_parcels)
            buffers = self.store.read(streams)
        except POOL_ERRORS as error:
            if not self.store.ask("lost", why=repr(error)):
                raise
            raise Reschedule from error
        if not self.store.ask("use", key=thread_state.key):
            raise Reschedule
        inputs = [blocks[0].partition for blocks in streams]
        reader = copy.copy(self._run)
        reader._read_from_disk = lambda _: self._decode(inputs, buffers)
        return reader._get_output_partition(partition_id, thread_state.key)

    async def close(self) -> None:
        await self._run.close()
        await close_apart(self.store.close)

    def _refuse_misnumbered(self, partition_id: Any) -> None:
        """Dask 2026.11 does not renumber a join's chosen partitions, and gives keys for rows."""
        key = thread_state.key
        is_join = isinstance(key, tuple) and str(key[0]).startswith("hashjoinp2p-")
        if is_join and key[-1] == partition_id and max(self._slots) >= len(self._slots):
            raise ValueError("Dask cannot choose these partitions of a join; persist it first")

    def _encode_frame(self, data: Any, _: Any) -> tuple[bytes, np.ndarray, bytes]:
        """Gives the input's bytes, their entries, and the digest that tells its runs apart."""
        if (table := frames.to_table(self._run, data)) is None:
            return b"", self._entries(b"", 0, {}), digests.of_bytes()
        digest = digests.of_rows(table)
        encoded, head, sizes = frames.encode(self._run, table, self._slots)
        return encoded, self._entries(encoded, head, sizes), digest

    def _encode_array(self, data: Any, partition_id: Any) -> tuple[bytes, np.ndarray, bytes]:
        sizes, pickles = {}, []
        for slot, (_, shard) in sorted(self._run._shard_partition(data, partition_id).items()):
            block = pickle_bytelist([piece for _, piece in shard])
            sizes[slot] = sum(map(len, block))
            pickles += block
        encoded = b"".join(pickles)
        entries = self._entries(encoded, 0, sizes)
        if digests.may_pickle_unlike(data):
            return encoded, entries, digests.of_array(data)
        return encoded, entries, digests.of_bytes(entries.tobytes())

    def _entries(self, encoded: bytes, head: int, sizes: dict[int, int]) -> np.ndarray:
        """The blocks follow the head, in the order of their slots."""
        entries: np.ndarray = np.zeros(len(self._slots) + 1, ENTRY)
        starts = entries["start"]
        starts[0] = head
        for slot, size in sizes.items():
            starts[slot + 1] = size
        starts[:] = starts.cumsum()
        for slot in sizes:
            block = memoryview(encoded)[starts[slot] : starts[slot + 1]]
            entries["digest"][slot] = digests.of_bytes(block)
        return entries

    def _decode(self, inputs: list[Any], buffers: list[memoryview]) -> list[Any]:
        if not buffers:
            raise DataUnavailable
        if not self._is_frame:
            return [pieces for buffer in buffers for pieces in unpickle_bytestream(buffer)]
        return [buffers_to_table(zip(inputs, buffers, strict=True))]


class PoolWorkerPlugin(ShuffleWorkerPlugin):
    """Where a P2P shuffle's tasks pass on the number of their run, ours pass on more."""

    def setup(self, worker: Worker) -> None:
        super().setup(worker)
        worker.handlers.update(keelring_read=self._read_kept, keelring_relay=self._relay)
        follow_renames(worker)

    def barrier(self, shuffle_id: str, run_ids: Sequence[Any]) -> Any:
        numbers = [getattr(each, "run_id", each) for each in run_ids]
        if isinstance(run_ids[0], Receipt) and len(set(numbers)) == 1:
            return self.get_shuffle_run(shuffle_id, numbers[0]).make_manifest(run_ids)
        return super().barrier(shuffle_id, numbers)  # This also restarts a mix of two runs.

    def get_output_partition(
        self, shuffle_id: str, run_id: Manifest | int, partition_id: Any, meta: Any = None
    ) -> Any:
        if not isinstance(run_id, Manifest):
            return super().get_output_partition(shuffle_id, run_id, partition_id, meta)
        return self.get_shuffle_run(shuffle_id, run_id.run_id).read_output(run_id, partition_id)

    async def _read_kept(
        self, id: str, run_id: int, spans: Sequence[tuple[str, int, int]]
    ) -> list[Serialize]:
        store = (await self._get_shuffle_run(id, run_id)).store
        return await asyncio.to_thread(lambda: [Serialize(store.read_kept(*at)) for at in spans])

    async def _relay(
        self, id: str, run_id: int, spans: Sequence[tuple[bytes, int, int]]
    ) -> list[Serialize]:
        store = (await self._get_shuffle_run(id, run_id)).store
        return [*map(Serialize, await asyncio.to_thread(store.read_for_another, spans))]
