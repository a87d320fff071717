"""If a name takes over 1 s to look up, the commands say that healthy nodes do not answer, and that no warden runs.

Promise:. `doctor` says what to fix, and `health --server` passes if the node answers at its address.
Symptom: each lookup takes 1.5 s (glibc takes 5 s when the first name server is dead). A client connects and works.
  `status`, `health` and `doctor` say "no answer within 1s; check that the memory node is running", and `doctor`
  adds "the servers list none: start `keelring warden`", although it has read no server and a warden leads.
Cause: crates/verbs/src/handshake/dial.rs:244-252 counts the lookup towards the node's 1 s, and its message at :319
  does not name the lookup.
--control: lookups are prompt.
"""
from _pool import *


def body():
    with Pool(2, named=True) as pool:
        pool.start()
        pool.names("names", "" if CONTROL else "delay 1.5")
        assert pool.python("keelring.Client(POOL).grab(1)").wait(40) == 0, pool.log("client")
        runs = {it[0]: pool.run(*it) for it in (["status"], ["health", "--server", 0], ["doctor"])}
        names_it = re.compile(r"look(ing|ed)? ?up|resol|DNS", re.I)
        wrong = [name for name, done in runs.items() if done.returncode and not names_it.search(done.stdout)]
        return wrong, f"commands that fail without naming the lookup: {wrong}; {runs['health'].stdout.strip()}"


main(body)
