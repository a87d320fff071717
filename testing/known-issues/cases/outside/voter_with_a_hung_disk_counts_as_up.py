"""A voter whose disk hangs counts as up for ever, so no standby replaces it, and the next failure stops all decisions.

Promise: docs/wardens.md says that standbys replace a failed voter after 10 s, and that `keelring doctor` shows how
many failures the wardens survive.
Symptom: of three voters and a standby, one voter's disk stops answering. After 25 s the doctor still says
"voters up: 3 of 3, so decisions survive 1 failure". Another voter is then stopped. No job can join a group any more,
although the leader and the standby are well.
Cause: crates/warden/src/leader.rs:148 takes a warden for up if it answers `Status`, and disk.rs:148 notices only a
write that returns. openraft answers heartbeats without waiting for the disk (engine/engine_impl.rs:680), so only
`RaftMetrics:replication` shows such a voter, and nothing reads that.

It needs root and loop devices. With --control, no disk is frozen.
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


def doctor():
    return subprocess.run([BIN, "doctor"], capture_output=True, text=True).stdout


def check():
    import re
    import keelring

    def join(name, seconds):
        try:
            client.join_group(name, timeout=seconds).close()
            return "OK"
        except keelring.KeelringError as error:
            return str(error)

    start_pool()
    os.mkdir("disk")
    run("mkfs.ext4", "-q", "image", "64M")
    run("mount", "-o", "loop", "image", "disk")
    cleanup.callback(run, "umount", "--lazy", "disk")
    wardens = {}
    for folder in "leader", "disk/hung", "voter", "standby":
        wardens[folder] = serve(BIN, "warden", "--dir", folder, "--listen", free_address())
        time.sleep(2)
    roles = [re.search(f"{each.args[-1]} (\\w+)", doctor())[1] for each in wardens.values()]
    if roles != ["leads", "votes", "votes", "stands"]:
        raise RuntimeError(f"the wardens' roles are {roles}")
    client = cleanup.enter_context(keelring.Client("pool.toml"))
    if not CONTROL:
        run("fsfreeze", "--freeze", "disk")
        cleanup.callback(run, "fsfreeze", "--unfreeze", "disk")
    for number in range(25):
        if (outcome := join(f"job-{number}", 10)) != "OK":
            raise RuntimeError(outcome)
        time.sleep(1)
    verdict = re.search("voters up.*", doctor())[0]
    stop(wardens["voter"])
    outcome = join("last", 75)
    return outcome == "OK", f"the doctor said {verdict!r}; after one failure, a join with 75 s gives: {outcome}"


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
