"""docs/wardens.md: `health --warden` and `doctor` show whether the wardens work. The pool carries on without lost data.

Symptom: one server of three is dead, and the pool works on. Then the machine with another server and the lone warden
reboots, with its disk intact. Two servers of three answer, but no job can join until the dead server is removed.
All the while `health --warden` passes with "leads".

Cause: crates/protocol/src/admin/leader/adoption.rs waits here, as docs/wardens.md says. But
`health --warden` does not ask for `admin::troubles`. `doctor` does, and the commands that it advises work.

It holds if a job can join, or if `health --warden` admits the wait. --control leaves server 2 running.
"""
import keelring
from _pool import *


def test():
    os.environ["KEELRING_ENDS_WITH_POD"] = "/proc/sys/kernel/random/uuid"  # Each start of a node is a reboot.
    pool = Pool(3, size="16MiB")

    def can_join():
        with contextlib.suppress(keelring.KeelringError), keelring.Client(str(pool.file), timeout=3) as client:
            return client.join_group("job")

    time.sleep(2)
    if not CONTROL:
        pool.stop(pool.nodes[2])
    if not sleep_until(can_join, 20):
        raise RuntimeError("no join before the reboot")
    pool.stop(pool.nodes[0])
    pool.stop(pool.wardens[0])
    pool.wipe(0)
    pool.start_node(0)
    pool.start_warden(0)
    if sleep_until(lambda: pool.run("limit", 1234)[0] == 0, 45):
        return False, "the wardens decide again"
    health, doctor = pool.health(0), pool.run("doctor")[1]
    print(doctor, pool.log("warden0"), sep="\n")
    for line in "format --server 0", "server drain 2", "server remove 2 --force --stopped", "warden remove --force", "limit 1234":
        print(line, pool.run(*line.split(), timeout=25))
    if "--way-out" in sys.argv:
        (pool.dir / "w.toml").write_text(pool.file.read_text().replace(pool.at[2], ""))
        os.chmod(pool.dir / "w.toml", 0o600)
        pool.stop(pool.wardens[0])
        pool.start_warden(0, "--pool", "w.toml")
        time.sleep(20)
        for line in "server drain 2", "server remove 2 --force --stopped":
            print(line, pool.run(*line.split(), timeout=25))
        print("join:", bool(sleep_until(can_join, 10)))
    return health[0] == 0, f"45 s after the reboot nothing is decided; health gives {health}; doctor: {doctor.partition('the wardens')[2][-120:]}"


main(test)
