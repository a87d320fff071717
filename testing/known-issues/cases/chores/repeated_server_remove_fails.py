"""Expected: a script may repeat a removal whose outcome it has missed, as it may with `keelring warden remove`.

Trigger: `keelring server remove HOST:PORT` has finished, and is run again.

Control: both commands name the server by its number.
"""

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=2, size="32MiB")
    command = "server", "remove", 1 if CONTROL else pool.at[1]
    pool.must("server", "drain", 1)
    pool.must(*command, "--wait-s", 30)
    code, said = pool.run(*command)
    return code != 0, f"the repeated command gave {code}: {said}"


main(test)
