"""Splits a data frame by output, and encodes it as one stream of Arrow's.

The stream begins with a *head*, which has the schema and the dictionaries, such as a categorical
column's labels. A block of rows for each output follows. The head and any blocks make a stream too.
"""

from collections.abc import Mapping

import pandas as pd
import pyarrow as pa
from distributed.shuffle._shuffle import DataFrameShuffleRun, split_by_partition, split_by_worker


def to_table(run: DataFrameShuffleRun, data: pd.DataFrame) -> pa.Table | None:
    """The rows that some output wants. The run must have given all outputs to one worker."""
    tables = split_by_worker(data, run.column, run.meta, run.worker_for)
    return tables.popitem()[1].unify_dictionaries() if tables else None


def encode(
    run: DataFrameShuffleRun, table: pa.Table, slots: Mapping[int, int]
) -> tuple[bytes, int, dict[int, int]]:
    """Gives the stream, the size of its head, and the size of each slot's block."""
    split = split_by_partition(table, run.column, run.drop_column)
    shards = sorted((slots[output], shard) for output, shard in split.items())
    sink, sizes = pa.BufferOutputStream(), {}
    with pa.ipc.new_stream(sink, shards[0][1].schema) as writer:
        writer.write_batch(shards[0][1].to_batches()[0][:0])
        head = sink.tell()
        for slot, shard in shards:
            start = sink.tell()
            writer.write_table(shard)
            sizes[slot] = sink.tell() - start
        assert not writer.stats.num_replaced_dictionaries, "a block has labels of its own"
    return sink.getvalue().to_pybytes(), head, sizes
