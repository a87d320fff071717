"""Promise: on a full file system, a page's first write gives NoSpace. Returns get through while the server answers.

A server has 2,600 small parcels, so its table has grown. Its file system fills up. A seal of pages that are already written
then takes its whole deadline, uses the pages up, and advises a longer deadline. It never says that the file system is full.

Cause, by reading: a part in an annex has its body in one more page, which the SESSION writes
(crates/protocol/src/client/parcels/moves.rs, `seal`). The node answers NoSpace by ending the session
(crates/node/src/tcp/connection.rs), and the client resumes and repeats the seal. --control leaves the file system alone.
"""
import threading, time
import keelring, _pool, _small


def test(control):
    pool = _small.Pool(servers=1, wardens=1)
    client = keelring.Client(pool.file, timeout=10)
    group = client.join_group("job", keep=600, timeout=20)
    for _ in range(2600): group.put(b"x")
    runs, slowest = [client.grab(1) for _ in range(900)], [0]
    for run in runs: run.write(b"y" * 4096)
    def returns():
        while True:
            began = time.monotonic()
            try: client.grab(1).return_confirmed()
            except keelring.KeelringError: pass
            slowest.append(time.monotonic() - began); time.sleep(.3)
    if not control: pool.fill()
    threading.Thread(target=returns, daemon=True).start()
    for run in runs:
        began = time.monotonic()
        try: group.seal(run, 4096)
        except keelring.KeelringError as error:
            took = time.monotonic() - began
            return took > 5, f"a seal failed after {took:.1f} s (another thread's slowest return: {max(slowest):.1f} s) with {error!r}"
    return False, "900 seals succeeded"

_pool.main(test)
