"""A C client behind a link, and whether it writes in the clear. It uses cases/copies/_pool.py."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

from _pool import Pool

SOURCE = r"""
#include <keelring.h>
#include <stdio.h>
int main(int n, char **v) {
  keelring_client *c; keelring_page p;
  if (keelring_connect(v[1], 0, &c)) return 2;
  while (getchar() > 0)
    printf("%d\n", keelring_grab_within(c, 5000000, &p) || keelring_write(p, 0, "confidential rows", 17)),
      fflush(stdout);
}
"""


def start(pool: Pool, file: Path) -> subprocess.Popen[str]:
    prefix, program = os.environ["KEELRING_PREFIX"], f"{pool.dir}/program{len(pool.children)}"
    flags = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lkeelring"]
    subprocess.run(["cc", "-xc", "-", *flags, "-o", program], input=SOURCE, text=True, check=True)
    client = pool.spawn("client", [program, file], stdin=subprocess.PIPE)
    if not is_clear(client):
        raise RuntimeError("the first write was not seen")
    return client


def is_clear(client: subprocess.Popen[str]) -> bool:
    assert client.stdin and client.stdout
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as wire:
        print(file=client.stdin, flush=True)
        if client.stdout.readline() != "0\n":
            raise RuntimeError("the write failed")
        wire.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while b"confidential rows" not in wire.recv(65536):
                pass
            return True
    return False


def files(pool: Pool, folder: Path) -> None:
    """Makes clear/pool.toml and tls/pool.toml."""
    for it in (folder, folder / "clear", folder / "tls"):
        it.mkdir(0o700)
    pool.run("key", "for-jobs", folder / "clear/pool.toml")
    (folder / "tls/pool.toml").touch(0o600)
    (folder / "tls/pool.toml").write_text("tls = true\n" + (folder / "clear/pool.toml").read_text())


def turn(link: Path, target: Path | str) -> None:
    link.with_name("new").symlink_to(target)
    link.with_name("new").rename(link)
