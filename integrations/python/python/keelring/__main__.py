"""The `keelring` command, which is also `python -m keelring`."""

import os
import signal
import sys

from keelring._native import run_command


def main() -> int:
    # A socket or a region's file would take a closed standard descriptor's number,
    # and get the log's lines.
    while (null := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(null, True)
    os.close(null)
    # No Python code runs until the command ends, so Python's own handler would swallow Ctrl-C.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    # With -P, a folder called keelring in the working directory cannot stand in for this package.
    module = ["-P", "-m", "keelring"]
    return 0 if run_command(["keelring", *sys.argv[1:]], sys.executable, module) else 1


if __name__ == "__main__":
    sys.exit(main())
