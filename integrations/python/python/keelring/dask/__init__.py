"""Shuffles and joins Dask data frames through a pool.

    with keelring.dask.Exchange("pool.toml") as exchange:
        joined = exchange.merge(lineitem, orders, left_on="l_orderkey", right_on="o_orderkey")
        totals = joined.groupby("o_orderpriority").l_quantity.sum().compute()

This needs the `dask` extra: `pip install 'keelring[dask]'`.
"""

from keelring.dask.exchange import Exchange, FallbackWarning

__all__ = ["Exchange", "FallbackWarning"]
