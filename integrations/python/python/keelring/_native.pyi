import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final, Protocol, Self, TypeAlias, final

from typing_extensions import Buffer

from keelring.files import ParcelWriter, Reader, Stream

__all__ = [
    "PAGE_SIZE",
    "Client",
    "Group",
    "LocalPool",
    "Pages",
    "ParcelRef",
    "RawParcelWriter",
    "RawReader",
    "RawStream",
    "run_command",
]

PAGE_SIZE: Final[int]

# Before Python 3.12, NumPy's stubs cannot say that an array is a buffer.
class _Array(Protocol):
    @property
    def __array_interface__(self) -> dict[str, Any]: ...

# Any C-contiguous object with the buffer protocol, whatever the type of its items.
_Buffer: TypeAlias = Buffer | _Array

@final
class Client:
    """A connection to a pool, for all the threads of a process.

    `name` is what `keelring status` calls this client. `timeout` is the most seconds that one step
    of a call waits for the pool, unless the call has a `timeout` of its own. Leaving a `with` block
    closes the client.

    `lease` is for how many seconds the client may be stopped, as at a breakpoint, before it loses
    its pages and leaves its groups. It is at least the pool's lease, which is 30 s by default, and
    at most an hour. With `patient_transfers`, reads and writes of pages wait for a silent server
    until the `timeout`.
    """

    def __new__(
        cls,
        pool_file: str | os.PathLike[str],
        *,
        name: str | None = None,
        timeout: float = 30.0,
        lease: float = 0.0,
        patient_transfers: bool = False,
    ) -> Self: ...
    def grab(self, count: int = 1, *, timeout: float | None = None) -> Pages:
        """Borrows `count` pages of 4 KiB, or raises `PoolFullError` and borrows none.

        A count that is larger than the whole pool raises `InvalidError`.
        """

    def stream(
        self,
        *,
        full_wait: float = 1.5,
        one_server: bool = False,
        copies: int = 1,
        overflow: str | os.PathLike[str] | None = None,
    ) -> Stream:
        """Starts a temporary file that lives in the pool.

        Once the pool takes no more, the stream continues in the directory `overflow`, if one is
        given. The other options are those of `Group.put`.
        """

    def join_group(self, name: str, *, keep: float = 0.0, timeout: float | None = None) -> Group:
        """Joins a group, and creates it if it does not exist.

        The group outlasts its last member by `keep` seconds, and by at least 4 s.
        """

    def read_parcel(
        self,
        reference: ParcelRef,
        *,
        offset: int = 0,
        size: int | None = None,
        timeout: float | None = None,
    ) -> bytes:
        """Reads a parcel, or `size` bytes of it from `offset` on. Any client may do so."""

    def read_parcel_into(
        self,
        reference: ParcelRef,
        buffer: _Buffer,
        *,
        offset: int = 0,
        timeout: float | None = None,
    ) -> None:
        """Fills a buffer with the bytes of a parcel from `offset` on.

        After an exception, the buffer may hold anything.
        """

    def read_parcels_into(
        self, reads: Sequence[tuple[ParcelRef, _Buffer, int]], *, timeout: float | None = None
    ) -> None:
        """Fills a buffer for each `(reference, buffer, offset)`. The reads share round trips."""

    def read_parcels(
        self,
        reads: Sequence[tuple[ParcelRef, int, int]],
        *,
        return_exceptions: bool = False,
        timeout: float | None = None,
    ) -> list[Any]:
        """Reads each `(reference, offset, size)` as `bytes`. The reads share their round trips.

        With `return_exceptions`, a read that fails gives its exception in place of its bytes.
        """

    def open_parcel(self, reference: ParcelRef, *, timeout: float | None = None) -> Reader:
        """Opens a parcel as a seekable binary file."""

    def free_parcels(self, *references: ParcelRef, timeout: float | None = None) -> None:
        """Frees parcels. Any client may do so, and freeing one twice is harmless."""

    def stats(self) -> dict[str, Any]:
        """Returns this client's counters."""

    def space(self) -> dict[str, int]:
        """Asks every server, and returns the pool's `pages`, `free` pages and `silent_servers`."""

    def next_drain(self, *, timeout: float = 0.0) -> int | None:
        """Waits for an operator to drain a server, and returns its number. Each drain comes once.

        Copy the `Pages` that are `draining` to fresh ones. Streams and parcels move by themselves.
        """

    def close(self) -> None:
        """Gives back all pages and streams, and leaves the pool. Parcels stay with their groups."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Pages:
    """Borrowed pages, addressed as one run of bytes.

    Bytes that were never written read as zeros. The pages go back to the pool on `close`, at
    the end of a `with` block, or when the object is collected.
    """

    @property
    def nbytes(self) -> int:
        """How many bytes the pages have."""

    @property
    def draining(self) -> bool:
        """Whether an operator is draining a server that has some of these pages."""

    def write(self, data: _Buffer, *, offset: int = 0) -> None:
        """Writes a buffer at `offset`."""

    def read(self, *, offset: int = 0, size: int | None = None) -> bytes:
        """Reads all the pages, or `size` bytes from `offset` on."""

    def read_into(self, buffer: _Buffer, *, offset: int = 0) -> None:
        """Fills a buffer with the bytes from `offset` on."""

    def close(self) -> None:
        """Returns the pages without waiting for the servers."""

    def return_confirmed(self) -> None:
        """Returns the pages, and waits until the servers have them."""

    def __len__(self) -> int: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Group:
    """This process's membership of a group, which owns parcels for a job.

    The end of a `with` block calls `leave`, not `close`.
    """

    @property
    def name(self) -> str: ...
    def put(
        self,
        data: _Buffer,
        *,
        key: bytes = b"",
        full_wait: float = 1.5,
        one_server: bool = False,
        copies: int = 1,
        timeout: float | None = None,
    ) -> ParcelRef:
        """Writes a buffer to the pool as a new parcel. The key labels it in `parcels`.

        A full pool raises `PoolFullError` after `full_wait` seconds, which may be zero. With
        `one_server`, the whole parcel goes to one server, which `ParcelRef.server` names. With
        `copies=2`, it survives the loss of any one server or rack.
        """

    def put_many(
        self,
        buffers: Sequence[_Buffer],
        *,
        keys: Sequence[bytes] | None = None,
        full_wait: float = 1.5,
        one_server: bool = False,
        copies: int = 1,
        timeout: float | None = None,
    ) -> list[ParcelRef]:
        """Does what `put` does for each buffer. Small parcels share their round trips.

        After an exception, the parcels that it has made stay until they are freed. The exception's
        `made` has a reference for each buffer that is known to be a parcel, and `None` for others.
        """

    def writer(
        self,
        *,
        full_wait: float = 1.5,
        one_server: bool = False,
        copies: int = 1,
        timeout: float | None = None,
    ) -> ParcelWriter:
        """Starts a binary file that becomes a parcel when it is sealed, with `put`'s options."""

    def seal(
        self, pages: Pages, size: int, *, key: bytes = b"", timeout: float | None = None
    ) -> ParcelRef:
        """Makes a parcel of the first `size` bytes of pages, without a copy, and uses them up.

        A seal that runs out of time has used them up too, and raises `InDoubtError`.
        """

    def parcels(
        self, *, surviving: bool = False, timeout: float | None = None
    ) -> list[tuple[bytes, ParcelRef]]:
        """Lists the key and the reference of each parcel.

        Once a server has lost its share of the group, this raises `ParcelGoneError`. With
        `surviving`, it leaves out the lost parcels instead.
        """

    def leave(self) -> None:
        """Stops keeping the group alive. This frees nothing."""

    def close(self, *, timeout: float | None = None) -> None:
        """Ends the group for all its members, and frees every parcel."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class ParcelRef:
    """Names a parcel. It is plain data, which may be pickled and sent anywhere.

    The constructor accepts what `bytes()` or `str()` made of a reference.
    """

    def __new__(cls, value: _Buffer | str) -> Self: ...
    @property
    def nbytes(self) -> int:
        """How many bytes the parcel has."""

    @property
    def server(self) -> int:
        """The server where the parcel's root, or all of a one-server parcel, was first put."""

    def __bytes__(self) -> bytes: ...
    def __hash__(self) -> int: ...
    def __eq__(self, other: object, /) -> bool: ...
    def __lt__(self, other: ParcelRef, /) -> bool: ...
    def __le__(self, other: ParcelRef, /) -> bool: ...
    def __gt__(self, other: ParcelRef, /) -> bool: ...
    def __ge__(self, other: ParcelRef, /) -> bool: ...

@final
class LocalPool:
    """A whole pool of `size` bytes on threads of this process, for a notebook or a test.

    The default is 1 GiB, or as much as fits in half of the free memory. Pages take memory once they
    have been written, and they are lent in turn. A size that cannot fit gives a `RuntimeWarning`.
    """

    def __new__(cls, size: int | None = None, *, servers: int = 1) -> Self: ...
    @property
    def size(self) -> int:
        """The bytes of all its pages."""

    @property
    def pool_file(self) -> Path:
        """The file that other processes of this machine connect with."""

    def connect(
        self,
        *,
        name: str | None = None,
        timeout: float = 30.0,
        lease: float = 0.0,
        patient_transfers: bool = False,
    ) -> Client:
        """Connects a client, which keeps the pool running unless the pool is closed."""

    def audit(self) -> list[dict[str, Any]]:
        """Accounts for every page of each server by its id."""

    def stop_server(self, server: int) -> None:
        """Stops a server and discards its memory, as a power cut would."""

    def stop_warden(self) -> None:
        """Stops the pool's warden for good. Joins, lists and closes then raise `BusyError`."""

    def replace_server(self, server: int) -> None:
        """Puts an empty, formatted server in the place of one that is stopped or running."""

    def close(self) -> None:
        """Stops the pool, and discards all that it holds."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

# The rest is private to the package.

def run_command(line: list[str], python: str, module: list[str]) -> bool:
    """Runs a line of the `keelring` command."""

@final
class RawStream:
    def write(self, data: _Buffer, moved: list[int]) -> int: ...
    def tell(self) -> int: ...
    def trim(self) -> None: ...
    def reader(self) -> RawReader: ...
    def close(self) -> None: ...

@final
class RawParcelWriter:
    def write(self, data: _Buffer, moved: list[int]) -> int: ...
    def tell(self) -> int: ...
    def seal(self, key: bytes) -> ParcelRef: ...
    def close(self) -> None: ...

@final
class RawReader:
    def readinto(self, buffer: _Buffer, moved: list[int]) -> int: ...
    def read(self, size: int, moved: list[int]) -> bytes: ...
    def readline(self, size: int, moved: list[int]) -> bytes: ...
    def peek(self, size: int) -> bytes: ...
    def tell(self) -> int: ...
    def seek(self, offset: int, whence: int) -> int: ...
    def close(self) -> None: ...
