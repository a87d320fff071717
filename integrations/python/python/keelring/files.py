"""Streams and parcels as binary file objects, for `pickle`, NumPy, Arrow and the like.

A signal's handler can raise as any Python function begins, and after any native one returns. So the
`except` blocks here call nothing before their work is done, or a second signal would skip it.
"""

from __future__ import annotations

import hashlib
import io
from typing import TYPE_CHECKING, TypeVar

from keelring.errors import ClosedError, InvalidError

if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from types import TracebackType

    from keelring._native import ParcelRef, RawParcelWriter, RawReader, RawStream, _Buffer

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_UNREPEATED = (
    "an interrupted write has left its bytes in this file; repeat that write, or start a new file"
)


def _digest_of(data: _Buffer) -> bytes:
    try:
        return hashlib.sha256(data).digest()  # type: ignore[arg-type]
    except BufferError:
        # A ctypes array tells of its dimensions unasked. `join` takes any buffer that a write does.
        return hashlib.sha256(b"".join([data])).digest()  # type: ignore[list-item]


class _Writer(io.BufferedIOBase):
    """A file that can only be appended to.

    A call that raises leaves the position where it was, so it can simply be repeated. A signal's
    handler may raise when the bytes are in already, and they cannot be taken out. The repeat then
    only moves the position. Until it comes, the file refuses other bytes.
    """

    def __init__(self, native: RawStream | RawParcelWriter) -> None:
        self._appender = native
        # How many bytes the file has beyond its position, and their digest.
        self._ahead = 0
        self._digest = b""

    def writable(self) -> bool:
        return True

    def write(self, data: _Buffer, /) -> int:
        """Appends all the bytes of a contiguous buffer, and returns how many there were."""
        moved = [0]
        try:
            if not self._ahead:
                return self._appender.write(data, moved)
            if _digest_of(data) != self._digest:
                raise InvalidError(_UNREPEATED)
            self._appender.tell()  # This raises if the file has been closed.
            count, self._ahead = self._ahead, 0
            return count
        except BaseException as error:
            error.__dict__["written"] = 0
            if moved[0]:
                # If a second signal leaves the digest empty, no write passes for the repeat.
                self._ahead, self._digest = moved[0], b""
                self._digest = _digest_of(data)
            raise

    def writelines(self, lines: Iterable[_Buffer], /) -> None:
        # Each line is copied before the next is asked for, since the caller may reuse its buffer.
        joined = io.BytesIO()
        joined.writelines(lines)  # type: ignore[arg-type]
        self.write(joined.getvalue())

    def tell(self) -> int:
        """Returns how many bytes have been written."""
        return self._appender.tell() - self._ahead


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

        Unless it raises `InvalidError`, a seal that fails has used the bytes up too. One that
        runs out of time raises `InDoubtError`, since it may have made the parcel.
        """
        if self._ahead:
            raise InvalidError(_UNREPEATED)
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
