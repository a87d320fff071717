"""A Dask cluster of one worker process, with the plug-in."""

import logging

import dask
import distributed
from _pool import Pool


def cluster(pool: Pool) -> distributed.Client:
    dask.config.set({"distributed.scheduler.preload": ["keelring.dask"], "keelring.pool-file": pool.file})
    return distributed.Client(
        n_workers=1,
        threads_per_worker=1,
        host="127.0.0.1",
        dashboard_address="127.0.0.1:0",
        silence_logs=logging.CRITICAL,
    )
