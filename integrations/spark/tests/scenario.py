"""What the scenarios of check.py share."""

import contextlib
import gc
import os
import signal
import sys
from pathlib import Path

from harness import (
    Application,
    Pool,
    Settings,
    application,
    eventually,
    keelring_settings,
)

BUILT = Path(sys.argv[1])
# These JVMs live too briefly to gain from the optimising compiler, which would take half of two cores.
BRIEF = {
    f"spark.{jvm}.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m -XX:+UseSerialGC"
    for jvm in ("driver", "executor")
}
KEEP_SHUFFLES = {"spark.cleaner.referenceTracking": "false"}


def on(
    pool: Pool, settings: Settings, cores: int = 1
) -> contextlib.AbstractContextManager[Application]:
    ours = keelring_settings(BUILT / "keelring-spark.jar", pool.file)
    # Unless a scenario says otherwise, the group outlasts it. So only freeing brings pages back.
    ours["spark.keelring.keepTime"] = "1h"
    return application(f"local-cluster[2,{cores},1024]", ours | BRIEF | settings)


def say(text: str) -> None:
    print(f"  {text}", flush=True)


def kill_executors(app: Application, least: int = 2) -> None:
    """Kills every executor of this application. Their workers start new ones."""
    eventually(lambda: len(app.executors()) >= least, "the executors run")
    threads = Path(f"/proc/{app.sc._gateway.proc.pid}/task")
    children = []
    for file in threads.glob("*/children"):
        with contextlib.suppress(OSError):
            children += file.read_text().split()
    victims = [
        pid for pid in children if b"ExecutorBackend" in Path(f"/proc/{pid}/cmdline").read_bytes()
    ]
    assert len(victims) >= least, victims
    for pid in victims:
        os.kill(int(pid), signal.SIGKILL)


def drop_shuffles(app: Application, pool: Pool) -> None:
    """Spark drops a shuffle when the driver has collected the last reference to it."""

    def are_back() -> bool:
        gc.collect()
        app.sc._jvm.System.gc()
        return not app.shuffles() and pool.sealed_bytes() == 0

    eventually(are_back, "the dropped shuffles have no pages")


def forget_indexes(app: Application) -> None:
    """A driver that runs its own tasks keeps the indexes that they have read, and would not see their damage."""
    app.sc._jvm.org.apache.spark.shuffle.keelring.BandCache.shrinkTo(0)
