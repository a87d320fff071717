"""Dask wraps each error of a shuffle in a `RuntimeError`, unless it is of one of Dask's kinds."""

import contextlib
from collections.abc import Iterator

from distributed.shuffle._exceptions import P2PConsistencyError

import keelring


class ShuffleLostError(keelring.LostError, P2PConsistencyError):
    """A `LostError` that reaches the program as such."""


@contextlib.contextmanager
def losses_unwrapped() -> Iterator[None]:
    try:
        yield
    except keelring.LostError as error:
        raise ShuffleLostError(str(error)) from error
