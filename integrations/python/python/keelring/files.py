"""Streams and parcels as binary file objects, for `pickle`, NumPy, Arrow and the like.

A signal's handler can raise as any Python function begins, and after any native one returns. So the
`except` blocks here call nothing before their work is done, or a second signal would skip it.
"""

from __future__ import annotations

import io
from typing import TYPE_CHECKING, TypeVar

from keelring.errors import ClosedError

if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from types import TracebackType

    from keelring._native import ParcelRef, RawParcelWriter, RawReader, RawStream, _Buffer

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_APPENDED = "The write has appended its bytes. Do not repeat it."


class _Writer(io.BufferedIOBase):
    """A file that can only be appended to.

    A call that fails has appended nothing. If a signal's handler raises when the bytes are in
    already, the exception's `written` says how many they were.
    """

    def __init__(self, native: RawStream | RawParcelWriter) -> None:
        self._appender = native

    def writable(self) -> bool:
        return True

    def write(self, data: _Buffer, /) -> int:
        """Appends all the bytes of a contiguous buffer, and returns how many there were."""
        moved = [0]
        try:
            return self._appender.write(data, moved)
        except BaseException as error:
            attributes = error.__dict__
            attributes["written"] = moved[0]
            if moved[0]:
                notes = {"__notes__": [], **attributes}["__notes__"]
                attributes["__notes__"] = [*notes, _APPENDED]
            raise

    def writelines(self, lines: Iterable[_Buffer], /) -> None:
        # Each line is copied before the next is asked for, since the caller may reuse its buffer.
        joined = io.BytesIO()
        joined.writelines(lines)  # type: ignore[arg-type]
        self.write(joined.getvalue())

    def tell(self) -> int:
        """Returns how many bytes have been written."""
        return self._appender.tell()


class Stream(_Writer):
    """A temporary file in the pool, made by `Client.stream`.

    Its pages go back to the pool when the stream and all its readers have been closed.
    """

    def __init__(self, native: RawStream) -> None:
        super().__init__(native)
        self._native = native

    def reader(self) -> Reader:
        """Opens a seekable reader at the start. It also sees what is written later."""
        return Reader(self._native.reader())

    def trim(self) -> None:
        """Moves all but the last partial page out of local memory, and waits for that."""
        self._native.trim()

    def close(self) -> None:
        self._native.close()
        super().close()


class ParcelWriter(_Writer):
    """A file that becomes a parcel when it is sealed, made by `Group.writer`.

    Closing it only ends the writing, since wrappers close the files that they wrap. It can still be
    sealed. Its bytes are discarded by `abort`, by an exception that leaves its `with` block, and by
    the garbage collector.
    """

    def __init__(self, native: RawParcelWriter) -> None:
        super().__init__(native)
        self._native = native

    def write(self, data: _Buffer, /) -> int:
        """Appends all the bytes of a contiguous buffer, and returns how many there were."""
        if self.closed:
            raise ClosedError("the writer has been closed; write to it only while open")
        return super().write(data)

    def seal(self, *, key: bytes = b"") -> ParcelRef:
        """Hands the bytes to the group, and closes this file.

        Unless it raises `InvalidError`, a seal that fails has used the bytes up too. So one that
        runs out of time raises `LostError`, and not `BusyError`.
        """
        reference = self._native.seal(key)
        self.close()
        return reference

    def abort(self) -> None:
        """Discards the bytes, and closes this file. After a seal, it does nothing."""
        self._native.close()
        self.close()

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if kind is None:
            self.close()
        else:
            self.abort()


class Reader(io.BufferedIOBase):
    """A seekable file that reads a parcel or a stream.

    A call that raises leaves the position where it was, so it can simply be repeated.
    """

    def __init__(self, native: RawReader) -> None:
        self._native = native

    def _whole(self, read: Callable[[_Argument, list[int]], _Result], what: _Argument) -> _Result:
        """Undoes a read whose result is lost, as when a signal's handler raises just after it."""
        moved = [0]
        try:
            return read(what, moved)
        except BaseException:
            try:
                if moved[0]:
                    self._native.seek(-moved[0], io.SEEK_CUR)
            except ClosedError:
                pass  # The handler has closed the file.
            raise

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def read(self, size: int | None = -1, /) -> bytes:
        return self._whole(self._native.read, -1 if size is None else size)

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(io.DEFAULT_BUFFER_SIZE if size < 0 else size)

    def readinto(self, buffer: _Buffer, /) -> int:
        return self._whole(self._native.readinto, buffer)

    # The inherited method is native, so a handler could raise after it, and lose its bytes.
    readinto1 = readinto

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._whole(self._native.readline, -1 if size is None else size)

    def readlines(self, hint: int = -1, /) -> list[bytes]:
        start = self.tell()
        try:
            return super().readlines(hint)
        except BaseException:
            self._native.seek(start, io.SEEK_SET)
            raise

    def peek(self, size: int = 0, /) -> bytes:
        """Returns some of the next bytes, and does not move the position."""
        return self._native.peek(max(size, io.DEFAULT_BUFFER_SIZE))

    def tell(self) -> int:
        return self._native.tell()

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        start = self.tell()
        try:
            return self._native.seek(offset, whence)
        except BaseException:
            try:  # noqa: SIM105, since a second signal could end `suppress` before the seek.
                self._native.seek(start, io.SEEK_SET)
            except ClosedError:
                pass  # The handler has closed the file.
            raise

    def close(self) -> None:
        self._native.close()
        super().close()
