"""Promise (docs/operations.md): the command drops lines that nobody reads. Scratch exits with 1 after a lost lease.

Symptom: with standard error on a full pipe, a node whose start fails never exits, so no supervisor starts it again.
`scratch` without CAP_SYS_RESOURCE never mounts, so programs write to the disk beneath.

Cause: `eprintln!` in cli/src/lib.rs (`run_program`) and cli/src/scratch/mod.rs. With --control, the pipe is empty.
"""
from _pool import *

def test():
    pool = Pool(1)
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while not CONTROL:
            os.write(writer, b"\n")
    os.set_blocking(writer, True)
    def start(*line):
        pool.children.append(subprocess.Popen(list(map(str, line)), cwd=pool.dir, stdout=writer, stderr=writer))
        return pool.children[-1]
    (spill := pool.dir / "spill").mkdir()
    node = start(BIN, "memnode", "--server", 0, "--size", "64MiB", "--region", "other")  # Its port is taken.
    scratch = start("setpriv", "--bounding-set=-sys_resource", BIN, "scratch", "--size", "32MiB", spill)
    mounted = bool(sleep_until(lambda: os.path.ismount(spill), 12))
    ended = bool(sleep_until(lambda: node.poll() is not None, 3))
    node.terminate(), time.sleep(2)
    obeys = node.poll() is not None
    pool.stop(scratch, signal.SIGTERM)
    return not (mounted and ended), f"scratch mounted: {mounted}; the failed node exited: {ended}, and after SIGTERM: {obeys}"
main(test)
