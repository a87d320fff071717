"""Promise: "A file whose `read` or `write` raises has kept its position, so the call can be repeated" (docs/python.md).

Trigger: a signal handler raises just as a stream's `write` succeeds, and the program repeats the call.
The handler raises only inside the package, so the program never repeats a call that has returned.
See journal/bug-python-repeated-write.md.

With --control the program skips as many bytes as the exception's `written` says.
"""

import signal
from types import FrameType

import keelring
from _pool import CONTROL, Pool, main

ROW, ROWS = bytes(100_000), 2000


def interrupt(_: int, frame: FrameType | None) -> None:
    if frame and frame.f_globals["__name__"] == "keelring.files":
        signal.signal(signal.SIGPROF, lambda *_: None)
        raise KeyboardInterrupt


def test() -> tuple[bool, str]:
    pool, repeats = Pool(1, size="256MiB"), 0
    stream = keelring.Client(pool.file).stream()
    signal.signal(signal.SIGPROF, interrupt)
    signal.setitimer(signal.ITIMER_PROF, 0.001, 0.001)
    for _ in range(ROWS):
        try:
            signal.signal(signal.SIGPROF, interrupt)
            stream.write(ROW)
        except KeyboardInterrupt as error:
            repeats += 1
            stream.write(ROW[getattr(error, "written", 0) if CONTROL else 0 :])
    signal.setitimer(signal.ITIMER_PROF, 0)
    if not repeats:
        raise RuntimeError("no write was interrupted")
    extra = stream.tell() - ROWS * len(ROW)
    return extra != 0, f"after {repeats} repeated writes, the stream has {extra} bytes too many"


main(test)
