"""A warden whose standard error is not read stops taking back dead clients' pages.

Promise:. A dead client's pages are back within 5 s after its lease expires. the checks say so if not.
Symptom: the warden's standard error is a pipe whose reader has stalled (a container's log driver, `| tee` on a
  hung disk, a terminal after Ctrl-S). After its first line, the warden reclaims nothing more, for as long as that
  lasts. `health --warden` passes meanwhile.
Cause: crates/cli/src/logger.rs:73 writes each line on the thread that logs it, and crates/keelring/src/stats/mod.rs
  logs each reclaim on the one thread that reclaims.
--control: the pipe has room.
"""
from _pool import *

VICTIM = "client = keelring.Client(POOL); pages = client.grab(5000); print('ready'); input()"


def held(pool):
    rows = [row.split() for row in pool.run("status").stdout.splitlines() if re.match(r"\s*\d+ +127", row)]
    return sum(int(row[column].replace(",", "")) for row in rows for column in (4, 5))


def body():
    with Pool(1) as pool:
        pool.start(wardens=0)
        unread, log = os.pipe()
        pool.warden(0, stderr=log)
        pool.settle()
        time.sleep(2)
        if not CONTROL:
            fill(log)
        for _ in range(2):
            victim = pool.python(VICTIM)
            assert victim.stdout.readline() == "ready\n", pool.log("client")
            stop(victim, signal.SIGKILL)
            is_back = until(lambda: held(pool) == 0, 20, 0.5)
        if pool.wardens[0].poll() is not None:
            return False, "the warden has exited, which its supervisor sees"
        return not is_back, (f"20 s after a client's death, {held(pool)} pages are not back; `health --warden` "
                             f"{'passes' if pool.is_well(0) else 'fails'}, and `doctor` exits with {pool.run('doctor').returncode}")


main(body)
