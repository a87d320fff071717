"""Promise: `connect` waits only briefly.

It must return in the constructor of a library that `dlopen` loads, and that has the static Keelring inside it.

It waits for a new thread, which must not need the loader's lock (journal/bug-connect-in-unusual-c-programs.md).
Control: the program connects after `dlopen`.
"""

import os
import subprocess
import sys
import tempfile

from _pool import CONTROL, Pool, main

SOURCE = """#include <keelring.h>
%s int use() { keelring_client *client; return keelring_connect("%s", 0, &client) || keelring_close(client); }"""


def test() -> tuple[bool, str]:
    prefix = os.environ["KEELRING_PREFIX"]
    with Pool(size="64MiB") as pool, tempfile.TemporaryDirectory() as folder:
        source = SOURCE % ("" if CONTROL else "__attribute__((constructor))", pool.file)
        flags = [f"-I{prefix}/include", "-xnone", f"{prefix}/lib/libkeelring.a", "-lm", "-Wl,-S"]
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", *flags], input=source, text=True, cwd=folder, check=True)
        program = [sys.executable, "-c", "import ctypes; exit(ctypes.CDLL('./a.out').use())"]
        try:
            subprocess.run(program, cwd=folder, timeout=15, check=True)
        except subprocess.TimeoutExpired:
            return True, "connect has not returned"
        return False, "it connected"


main(test)
