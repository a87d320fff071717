"""Promise (docs/c.md): if malloc fails inside the library, the process aborts.

Symptom: under RLIMIT_AS the process lives on, and calls on the open client give KEELRING_CLOSED.

Likely cause: `zeroed` (crates/protocol/src/client/cache/sync.rs) panics when calloc fails, which ends only the
background thread. See journal/bug-failed-calloc-passes-for-a-close.md.

With --control the process has no limit.
"""

import os
import subprocess

from _pool import CONTROL, Pool, main

SOURCE = r"""
#include <keelring.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int n, char **v) {
  keelring_client *c; keelring_page p[32]; long got = 0, vm; int s = 0, is_set = 0;
  if (keelring_connect(v[1], 0, &c)) return 2;
  while (got < 9500000 && (s == KEELRING_OK || s == KEELRING_BUSY)) {
    if (got > 6000000 && !is_set++ && atoi(v[2]) && fscanf(fopen("/proc/self/statm", "r"), "%ld", &vm))
      setrlimit(RLIMIT_AS, &(struct rlimit){vm * 4096 + (30 << 20), RLIM_INFINITY});
    if (!(s = keelring_grab_exact(c, 100000, p, 32))) got += 32;
  }
  printf("status %d after %ld pages: %s", s, got, s ? keelring_last_error() : "");
  return s == KEELRING_CLOSED;
}
"""


def test() -> tuple[bool, str]:
    pool, prefix = Pool(servers=1, size="400GiB", wardens=1, old=False), os.environ["KEELRING_PREFIX"]
    program = pool.programs / "program"
    flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lkeelring"]
    subprocess.run(["cc", "-xc", "-", *flags, "-o", program], input=SOURCE, text=True, check=True)
    ran = subprocess.run([program, pool.file, str(int(not CONTROL))], capture_output=True, text=True, timeout=100)
    if ran.returncode == 2:
        raise RuntimeError("the client did not connect")
    return ran.returncode == 1, f"exit {ran.returncode}, {ran.stdout}"


main(test)
