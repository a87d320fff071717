"""What scripts/test and scripts/mutants are made of."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
CORES = sorted(os.sched_getaffinity(0))
