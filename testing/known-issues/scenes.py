"""Scenes of the simulator in which many seeds show a known issue, so that no shift of their timing hides it."""

import json
import subprocess
from pathlib import Path

import harness
from harness import expected_to_fail, require


def require_scene(scene: str, seeds: int) -> None:
    lab = str(Path(str(harness.command)).with_name("keelring-lab"))
    line = [lab, "sim", "--json", "--suite", scene, "--seeds", str(seeds)]
    failures = json.loads(subprocess.run(line, capture_output=True, text=True).stdout)["failures"]
    require(not failures, next(iter(failures.values()), ""))


@expected_to_fail(r"1 shares and 1 pages are left")
def failovers_stretch_a_keep_time() -> None:
    """Twenty leaders die during a keep time. The pages must be back 5 s after it, plus the time without a leader."""
    require_scene("groups/expiry-under-failing-leaders", 8)


@expected_to_fail(r"its pages spread from")
def pauses_spread_a_clients_pages() -> None:
    """All servers of a large pool pause, and a client's standbys wake first. Its pages must stay on its two lenders."""
    require_scene("homes/uneven-pauses", 48)
