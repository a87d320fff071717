"""Streams and parcels as binary file objects, for `pickle`, NumPy, Arrow and the like."""

from __future__ import annotations

import io
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from keelring._native import ParcelRef, RawParcelWriter, RawReader, RawStream, _Buffer

# Small reads are served from a buffer of this size, which saves a round trip for each of them.
_READ_BUFFER_SIZE = 256 * 1024


class _Writer(io.BufferedIOBase):
    """A file that can only be appended to."""

    def __init__(self, native: RawStream | RawParcelWriter) -> None:
        self._appender = native

    def writable(self) -> bool:
        return True

    def write(self, data: _Buffer, /) -> int:
        """Appends all the bytes of a contiguous buffer, and returns how many there were."""
        return self._appender.write(data)

    def tell(self) -> int:
        """Returns how many bytes have been written."""
        return self._appender.tell()

    def close(self) -> None:
        self._appender.close()
        super().close()


class Stream(_Writer):
    """A temporary file in the pool, made by `Client.stream`.

    Its pages go back to the pool when the stream and all its readers have been closed.
    """

    def __init__(self, native: RawStream) -> None:
        super().__init__(native)
        self._native = native

    def reader(self) -> io.BufferedReader:
        """Opens a seekable reader at the start. It also sees what is written later."""
        return open_reader(self._native.reader())

    def trim(self) -> None:
        """Moves all but the last partial page out of local memory, and waits for that."""
        self._native.trim()


class ParcelWriter(_Writer):
    """A file that becomes a parcel when it is sealed, made by `Group.writer`.

    Closing it without `seal` discards what was written.
    """

    def __init__(self, native: RawParcelWriter) -> None:
        super().__init__(native)
        self._native = native

    def seal(self, *, key: bytes = b"") -> ParcelRef:
        """Hands the bytes to the group, and closes this file."""
        reference = self._native.seal(key)
        self.close()
        return reference


class _Reader(io.RawIOBase):
    def __init__(self, native: RawReader) -> None:
        self._native = native

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: _Buffer, /) -> int:
        return self._native.readinto(buffer)

    def readall(self) -> bytes:
        # The inherited method would make a round trip for every 8 KiB.
        start = self.tell()
        size = self.seek(0, io.SEEK_END) - start
        self.seek(start)
        data = memoryview(bytearray(max(size, 0)))
        filled = 0
        try:
            while count := self.readinto(data[filled:]):
                filled += count
        except BaseException:
            self.seek(start)
            raise
        return bytes(data[:filled])

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        return self._native.seek(offset, whence)

    def close(self) -> None:
        self._native.close()
        super().close()


def open_reader(native: RawReader) -> io.BufferedReader:
    """Wraps a native reader of a stream or a parcel."""
    return io.BufferedReader(_Reader(native), _READ_BUFFER_SIZE)
