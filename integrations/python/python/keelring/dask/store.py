"""Where one worker puts the bytes of one run of a shuffle, and how it reads any worker's."""

import asyncio
import contextlib
import errno
import shutil
import threading
import time
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from distributed import Worker
from distributed.shuffle._core import ShuffleRun
from distributed.shuffle._exceptions import P2PConsistencyError, P2POutOfDiskError
from distributed.utils import sync

import keelring
from keelring.dask import digests
from keelring.dask.manifest import Block, Overflow, Place, Read
from keelring.dask.pool import POOL_ERRORS, Pool, past_losses


class Store:
    """What the pool does not take stays on this worker, so no input runs twice."""

    def __init__(self, worker: Worker, run: ShuffleRun, pool: Pool, group: str, disk: bool) -> None:
        self._worker, self._run, self._pool, self._name = worker, run, pool, group
        self._joining = threading.Lock()
        self._group: keelring.Group | None = None
        self._refusal: str | None = None
        self._overflows = False
        # The worker that reads parcels for this one, which cannot.
        self._stand_in: str | None = None
        # Dask's setting `distributed.p2p.storage.disk` chooses between these two.
        self._folder = Path(worker.local_directory, Path(group).name) if disk else None
        self._memory: dict[str, bytes] = {}

    def ask(self, question: str, **details: Any) -> Any:
        """Calls one of the scheduler's handlers for this run."""
        call = getattr(self._worker.scheduler, f"keelring_{question}")
        return sync(self._worker.loop, call, id=self._run.id, run_id=self._run.run_id, **details)

    def avoid_pool(self) -> None:
        self._overflows = True

    def put(self, data: bytes) -> Place:
        if not self._overflows:
            try:
                return self._put_in_pool(data)
            except POOL_ERRORS as error:
                self.ask("overflow", worker=self._worker.address, why=repr(error))
                self._overflows = True
        return self._keep(data)

    def offer(self, data: np.ndarray) -> keelring.ParcelRef | None:
        """Puts bytes in the pool that can do without it."""
        with contextlib.suppress(*POOL_ERRORS):
            return None if self._overflows else self._put_in_pool(data)
        return None

    def read(self, streams: Sequence[Sequence[Block]]) -> list[memoryview]:
        """Gives the blocks of each stream end to end."""
        wholes, pieces = [], []
        for blocks in streams:
            wholes.append(rest := np.empty(sum(block.size for block in blocks), np.uint8).data)
            for block in blocks:
                pieces.append((block, rest[: block.size]))
                rest = rest[block.size :]
        parcels, kept = [], []
        for block, buffer in pieces:
            if isinstance(block.place, Overflow):
                kept.append((block.place, buffer, block.start))
            else:
                parcels.append((block.place, buffer, block.start))
        if parcels:
            self.read_parcels(parcels)
        if kept:
            sync(self._worker.loop, self._fetch, kept)
        for block, buffer in pieces:
            digests.check(buffer, block.digest)
        return wholes

    def read_parcels(self, reads: list[Read]) -> None:
        """An old key, an eviction or a firewall can cut one worker off. That loses no parcel."""
        if self._stand_in and self._read_through(self._stand_in, reads):
            return
        try:
            past_losses(self._pool.client().read_parcels_into, reads)
        except POOL_ERRORS as error:
            if isinstance(error, keelring.ParcelGoneError | keelring.CorruptError):
                raise
            until = time.monotonic() + self._pool.timeout
            for worker in self.ask("readers", worker=self._worker.address):
                if time.monotonic() < until and self._read_through(worker, reads):
                    self._stand_in = worker
                    return
            raise

    def read_for_another(self, spans: Sequence[tuple[bytes, int, int]]) -> list[bytearray]:
        reads = [(keelring.ParcelRef(ref), bytearray(size), start) for ref, start, size in spans]
        past_losses(self._pool.client().read_parcels_into, reads)
        return [buffer for _, buffer, _ in reads]

    def read_kept(self, name: str, start: int, size: int) -> bytes:
        if not self._folder:
            return self._memory[name][start : start + size]
        with open(self._folder / Path(name).name, "rb") as file:
            file.seek(start)
            return file.read(size)

    def close(self) -> None:
        with self._joining:
            if self._group:
                self._group.leave()
        self._discard()

    def _join(self) -> keelring.Group:
        """Tries once, or each thread in turn would wait a whole timeout for absent wardens."""
        with self._joining:
            self._run.raise_if_closed()
            if self._refusal:
                raise ConnectionError(self._refusal)
            try:
                # A worker asks for no keep time, so a group that it makes too late soon expires.
                self._group = self._group or self._pool.join(self._name)
            except POOL_ERRORS as error:
                self._refusal = f"this worker could not join the group: {error!r}"
                raise
            return self._group

    def _put_in_pool(self, data: bytes | np.ndarray) -> keelring.ParcelRef:
        group, until = self._join(), time.monotonic() + self._pool.timeout
        try:
            return past_losses(group.put, data, full_wait=0, copies=self._pool.copies)
        except (keelring.PoolFullError, keelring.UnreachableError) as error:
            # A put gives up on a silent server before its timeout only if the others are full.
            if isinstance(error, keelring.UnreachableError) and time.monotonic() >= until:
                raise
            self.ask("make_room")
            return past_losses(group.put, data, copies=self._pool.copies)

    def _keep(self, data: bytes) -> Overflow:
        name = uuid.uuid4().hex
        try:
            if self._folder:
                self._folder.mkdir(exist_ok=True)
                (self._folder / name).write_bytes(data)
            else:
                self._memory[name] = data
        except OSError as error:
            if error.errno == errno.ENOSPC:
                raise P2POutOfDiskError from error
            raise
        finally:
            if self._run.closed:
                self._discard()
        self._run.raise_if_closed()
        return Overflow(self._worker.address, name)

    def _discard(self) -> None:
        self._memory.clear()
        if self._folder:
            shutil.rmtree(self._folder, ignore_errors=True)

    def _read_through(self, worker: str, reads: list[Read]) -> bool:
        spans = [(bytes(parcel), start, len(buffer)) for parcel, buffer, start in reads]
        fill = self._fill([buffer for _, buffer, _ in reads], worker, "keelring_relay", spans)
        try:
            # The other worker may itself wait a whole timeout for the pool.
            sync(self._worker.loop, asyncio.wait_for, fill, 2 * self._pool.timeout)
        except POOL_ERRORS:
            self._stand_in = None
            return False
        return True

    async def _fill(self, buffers: list[memoryview], worker: str, handler: str, spans: Any) -> None:
        read = getattr(self._worker.rpc(worker), handler)
        try:
            reply = await read(id=self._run.id, run_id=self._run.run_id, spans=spans)
        except P2PConsistencyError as error:
            # A worker that the scheduler has given up still answers for a moment.
            raise ConnectionError(f"{worker} has left this run of the shuffle") from error
        for buffer, data in zip(buffers, reply, strict=True):
            buffer[:] = data

    async def _fetch(self, reads: list[tuple[Overflow, memoryview, int]]) -> None:
        async def from_worker(address: str) -> None:
            own = [read for read in reads if read[0].worker == address]
            spans = [(place.name, start, len(buffer)) for place, buffer, start in own]
            await self._fill([buffer for _, buffer, _ in own], address, "keelring_read", spans)

        await asyncio.gather(*map(from_worker, {place.worker for place, _, _ in reads}))
