"""Promise (none is numbered): a client's pages are spread over its homes.

Trigger: one thread grabs 33 pages at a time from four equal servers, and returns them soon.

See journal/1421-a-fast-grab-moves-on.md.

With --control it grabs single pages.
"""

import os
import statistics
import subprocess

from _pool import Pool, main

SOURCE = r"""
#include <keelring.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int n, char **v) {
  keelring_client *c; keelring_page p[60][33]; long on[4] = {0}; int size = atoi(v[2]);
  if (keelring_connect(v[1], 0, &c)) return 2;
  usleep(500000);
  for (int round = 0; round < 15000; round++, usleep(50)) {
    keelring_page *q = p[round % 60];
    if (round >= 60 && keelring_return_pages(q, 33)) return 2;
    for (int at = 0; at < 33; at += size)
      if (keelring_grab_exact(c, 5000000, q + at, size)) return 2;
    for (int i = 0; i < 33; i++) on[q[i].server]++;
  }
  printf("%ld %ld %ld %ld", on[0], on[1], on[2], on[3]);
  return keelring_close(c);
}
"""


def trial(control: bool) -> tuple[bool, str]:
    pool, prefix = Pool(servers=4, size="480MiB", flags=("--seats", 32)), os.environ["KEELRING_PREFIX"]
    program = f"{pool.dir}/program"
    flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lkeelring"]
    subprocess.run(["cc", "-xc", "-", *flags, "-o", program], input=SOURCE, text=True, check=True)
    line = [program, pool.file, "1" if control else "33"]
    runs = [[*map(int, subprocess.check_output(line, timeout=60).split())] for _ in range(5)]
    share = statistics.median(max(it) / sum(it) for it in runs)
    return share > 0.4, f"the fullest of four servers got {share:.0%} of the pages: {runs}"


main(trial)
