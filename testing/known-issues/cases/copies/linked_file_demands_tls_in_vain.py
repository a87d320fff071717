"""Promise (docs/rare-cases.md): a running client ends its clear connections once its own file demands TLS.

Trigger: two clients reach their pool files through symbolic links, on a read-only mount. For one, a link is turned to a
file with `tls = true`, as the kubelet does for a Secret. For the other, only the file behind the links is replaced.
See journal/bug-linked-file-demanded-tls-in-vain.md.

With --control the paths have no link.
"""

import ctypes
import subprocess
from pathlib import Path

import keelring
from _pool import Pool, main
from _tls import is_written_in_the_clear, run_for

CLONE_NEWNS = 0x20000


def make_secret(pool: Pool, folder: Path) -> None:
    """The kubelet's layout. Only the second version demands TLS."""
    for it in (folder, folder / "v1", folder / "v2"):
        it.mkdir(0o700, parents=True)
    first, second = folder / "v1/pool.toml", folder / "v2/pool.toml"
    pool.run("key", "for-jobs", first)
    second.touch(0o600)
    second.write_text("tls = true\n" + first.read_text())
    (folder / "..data").symlink_to("v1")
    (folder / "pool.toml").symlink_to("..data/pool.toml")


def trial(control: bool) -> tuple[bool, str]:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise RuntimeError("no mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    pool = Pool(servers=1, size="32MiB", flags=("--seats", 16))
    secrets, view = Path(pool.memory, "secrets"), Path(pool.memory, "view")
    names = ["turned", "replaced"]
    for name in names:
        make_secret(pool, secrets / name)
    view.mkdir(0o700)
    subprocess.run(["mount", "--bind", "-o", "ro", secrets, view], check=True)
    try:
        own = "v1/pool.toml" if control else "pool.toml"
        clients = {name: keelring.Client(view / name / own, timeout=10) for name in names}
        for client in clients.values():
            client.grab(1, timeout=10).write(b"earlier")
        # A client also reads its file when it first meets a server.
        run_for(3)
        for name in names:
            folder = secrets / name
            if name == "turned" and not control:
                (folder / "..new").symlink_to("v2")
                (folder / "..new").rename(folder / "..data")
            else:
                (folder / "v2/pool.toml").rename(folder / "v1/pool.toml")
        for _ in range(6):
            run_for(5)
            clear = [name for name, it in clients.items() if is_written_in_the_clear(it.grab(1, timeout=10))]
            if not clear:
                break
    finally:
        subprocess.run(["umount", "-l", view], check=True)
    return bool(clear), f"after the change, these clients wrote in the clear: {clear}"


main(trial)
