"""A warden whose log has one flipped bit in its header never takes part again.

Promise: docs/wardens.md says "A warden's disk is empty, old or damaged ... Start the warden. It catches up".
Symptom: the warden runs, but logs "Manual upgrade required. Expected file format version 3, but file is version 2",
and stays out however often it is restarted.
Cause: crates/warden/src/disk.rs:89-95 does not count redb's `UpgradeRequired` as damage. redb reads a commit
slot's version before that slot's checksum (tree_store/page_store/header.rs, `TransactionHeader:from_bytes`).

With --control, another bit of the same byte is flipped, which redb calls `Corrupted`.
"""

import contextlib, os, random, socket, subprocess, sys, tempfile, time, traceback
from pathlib import Path

BIN = os.path.abspath(os.environ.get("KEELRING_BIN", "target/release/keelring"))
CONTROL = "--control" in sys.argv
os.environ["KEELRING_NEVER_RESTORED"] = "1"
cleanup = contextlib.ExitStack()


def run(*line):
    done = subprocess.run([*map(str, line)], capture_output=True, text=True, timeout=60)
    if done.returncode:
        raise RuntimeError(f"{line}: {done.stderr.strip()}")
    return done.stdout


def stop(process):
    process.terminate()
    try:
        process.wait(15)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def serve(*line):
    """Starts a command, and waits for the line which says that it is up."""
    with tempfile.TemporaryFile("w+") as log:
        process = subprocess.Popen(
            [*map(str, line)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log, text=True
        )
        cleanup.callback(stop, process)
        if not process.stdout.readline():
            log.seek(0)
            raise RuntimeError(log.read().strip())
    return process


def free_address():
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := random.randrange(20000, 30000)))
            return f"127.0.0.1:{port}"


def start_pool():
    run(BIN, "init", free_address())
    serve(BIN, "memnode", "--server", 0, "--size", "512MiB", "--region", "region")
    run(BIN, "format", "--seats", 64)


def health(address):
    end = time.monotonic() + 20
    while True:
        done = subprocess.run([BIN, "health", "--warden", address], capture_output=True, text=True)
        if not done.returncode or time.monotonic() > end:
            return not done.returncode, (done.stdout + done.stderr).strip()
        time.sleep(0.2)


def check():
    def start(address):
        return serve(BIN, "warden", "--dir", address.replace(":", "-"), "--listen", address)

    start_pool()
    for _ in range(3):
        warden = start(address := free_address())
        if not health(address)[0]:
            raise RuntimeError("a new warden does not take part")
    time.sleep(3)
    stop(warden)
    (log,) = Path(address.replace(":", "-")).glob("*.redb")
    contents = bytearray(log.read_bytes())
    contents[64] ^= 0x80 if CONTROL else 1
    log.write_bytes(contents)
    start(address)
    return health(address)


if __name__ == "__main__":
    try:
        with cleanup:
            os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
            holds, seen = check()
    except Exception as error:
        traceback.print_exc()
        print("the set-up failed:", " ".join(str(error).split()))
        sys.exit(2)
    print(seen)
    sys.exit(0 if holds else 1)
