"""Promise 2: a running client keeps its pages through a restart of their server's node.

Trigger: a trial pool is made from a copy of the pool file, with other addresses. For 1.5 s a real node serves one of
the trial's regions, and then its own again. See journal/bug-trial-pool-ended-a-lease.md.

With --control the node serves its own region both times.
"""

import time

import keelring
from _pool import CONTROL, Pool, main, sleep_until

FLAGS = "--seats", 64, "--lease-s", 30


def read(pages: keelring.Pages) -> str:
    """Gives an outcome within about 10 s."""

    def attempt() -> str | None:
        try:
            return "intact" if pages.read() == b"x" * pages.nbytes else "other bytes"
        except keelring.BusyError:
            return None
        except keelring.KeelringError as error:
            return type(error).__name__

    return sleep_until(attempt, 5) or "BusyError"


def test() -> tuple[bool, str]:
    pool, trial = Pool(2, "16MiB", flags=FLAGS), Pool(2, "16MiB", start=False)
    client = keelring.Client(pool.file, timeout=5)
    # One server alone has too few pages for this.
    pages = client.grab(pool.status()["servers"][0]["pages"] + 256, timeout=20)
    pages.write(b"x" * pages.nbytes)

    text = pool.file.read_text()
    for real, other in zip(
        [*pool.at.values(), pool.warden_at[0]], [*trial.at.values(), trial.warden_at[0]], strict=True
    ):
        text = text.replace(real, other)
    trial.file.write_text(text)
    trial.start_node(0), trial.start_node(1), trial.start_warden(0)
    trial.must("format", *FLAGS)
    trial.stop(trial.nodes[0])

    for region in (None if CONTROL else trial.region(0)), None:
        pool.stop(pool.nodes[0])
        pool.start_node(0, region=region, may_refuse=region is not None)
        time.sleep(1.5)
    # The holder's time begins once the node serves again.
    if not sleep_until(lambda: pool.run("status")[0] == 0, 30):
        raise RuntimeError("the node has not come back")
    outcome = read(pages)
    return outcome != "intact", f"the holder's read gives {outcome}"


main(test)
