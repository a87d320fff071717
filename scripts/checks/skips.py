"""A test that the machine cannot run says `SKIPPED` and why. On a machine that allows everything, that is a failure."""

import functools
import subprocess
import tempfile

MARK = "SKIPPED"

# All that any test skips itself for.
_PROBE = """
[ "$(id -u)" = 0 ]; unshare -Urm true; exec 3<> /dev/fuse
echo 1 > /proc/sys/kernel/shm_rmid_forced
mkdir small disk; mount -t tmpfs none small
mkfs.ext4 -q image 8M; mount -o loop image disk
"""


@functools.cache
def what_is_refused() -> str | None:
    """The machine's own words, or None if it allows everything."""
    apart = ["unshare", "--mount", "--ipc", "--uts", "--net", "--pid", "--fork"]
    with tempfile.TemporaryDirectory() as folder:
        probe = subprocess.run([*apart, "sh", "-ec", _PROBE], cwd=folder, capture_output=True, text=True)
    return probe.stderr.strip() if probe.returncode else None
