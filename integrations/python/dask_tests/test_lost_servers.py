"""Compares the plug-in with plain Dask while the pool loses its memory under a job that appends."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import pandas as pd
import pytest
import rig
import test_differential
from distributed import Client
from rig import Gate, cluster, events
from test_differential import OPERATIONS

from keelring import LocalPool


def append(rows: Any, file: Path) -> None:
    pd.DataFrame(rows).to_csv(file, mode="a")


def written(client: Client, name: str, folder: Path, fault: Callable[[], None]) -> list[str]:
    """A reader stops after one partition and keeps its future. Then the source changes."""
    folder.mkdir()
    parts, gate = OPERATIONS[name]().to_delayed(), Gate(1)
    parts = list(getattr(parts, "flat", parts))
    early = client.compute(dask.delayed(append)(parts[0], folder / "early"))
    early.result(rig.PATIENCE_S)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(test_differential, "SEED", test_differential.SEED + 1)
        held = map(dask.delayed(gate), parts)
        jobs = client.compute(
            [dask.delayed(append)(it, folder / str(n)) for n, it in enumerate(held)]
        )
        with gate.holding(2):
            fault()
        assert not any(job.exception(rig.PATIENCE_S) for job in jobs)
    return [file.read_text() for file in sorted(folder.iterdir())]


@pytest.mark.parametrize("name", OPERATIONS)
def test_the_files_are_exactly_dasks(pool: LocalPool, tmp_path: Path, name: str) -> None:
    with cluster(None) as client:
        right = written(client, name, tmp_path / "plain", lambda: None)
    with cluster(pool.pool_file, n_workers=1, threads_per_worker=1) as client:
        assert written(client, name, tmp_path / "pooled", lambda: rig.wipe(pool)) == right
        # Only the four outputs of the groupby may all have been read by then.
        assert "lost" in events(client) or name == "groupby"
