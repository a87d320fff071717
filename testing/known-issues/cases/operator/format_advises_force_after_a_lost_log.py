"""No message advises destroying data that a command can keep.

The only warden loses its disk, and an operator tries `format`. Its refusal must name `recover` for every server.
"""

from _pool import Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB")
    pool.stop(pool.wardens[0]), pool.wipe_warden(0), pool.start_warden(0)
    for chosen in (), ("--server", 1):
        code, said = pool.run("format", "--seats", 64, *chosen)
        if code == 0 or "--force" in said or "keelring recover" not in said:
            return True, said
    return False, said


main(test)
