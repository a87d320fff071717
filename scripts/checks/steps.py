"""The steps of scripts/test. A job's name begins with its step, or with `build` if it only serves others.

A job with deadlines in real time says how many `cores` it must have for itself. It should find all that
it needs built and installed, and must not wait for a folder in which cargo is building for another job.
$TARGET is cargo's folder, and $TESTS has a command for each test program, such as `lab.faults`.
"""

import tomllib
from pathlib import Path

from . import ROOT
from .schedule import Job

HAS_DEVICE = any("ACTIVE" in state.read_text() for state in Path("/sys/class/infiniband").glob("*/ports/1/state"))
TESTS = ("build/tests",)
RELEASE = ("build/release",)
COMMAND_AND_LIBRARY = '"$TARGET/ci/keelring" "$TARGET/ci/deps/libkeelring_ffi.so"'
NEXT = '"$TARGET"/next-level/target/debug/{keelring,libkeelring_ffi.so}'
DATAFUSION = "--manifest-path=integrations/datafusion/Cargo.toml"
RELEASED = 'KEELRING_BIN="$TARGET/release/keelring"'
SPARK = f"{RELEASED} scripts/spark --no-build check"
CASES = ("build/python", "build/cases")
HISTORY = f'{RELEASED} KEELRING_PREFIX="$TARGET/cases" testing/history/run'
PYTEST = ". target/python/venv/bin/activate; cd integrations/python; pytest --quiet -rfEs -p no:cacheprovider"


def case_jobs(step: str, is_extra: bool) -> list[Job]:
    """A job for each script of testing/known-issues/cases, with the needs that needs.toml gives it."""
    folder, jobs = ROOT / "testing/known-issues", []
    listed = tomllib.loads((folder / "needs.toml").read_text())
    for script in sorted(folder.glob("cases/*/[!_]*.py")):
        needs = listed["default"] | listed.pop(script.stem, {})
        command = f'{RELEASED} KEELRING_PREFIX="$TARGET/cases" testing/known-issues/case {script.stem}'
        if needs["extra"] == is_extra:
            builds = (*CASES, *(f"build/{it}" for it in needs["builds"]))
            jobs.append(Job(f"{step}/{script.stem}", command, needs["seconds"], builds, needs["cores"]))
    if unmatched := listed.keys() - {"default"}:
        raise SystemExit(f"{folder}/needs.toml names scripts that do not exist: {sorted(unmatched)}")
    return jobs


BUILDS = [
    # The tests would fetch these themselves, but then a download would compete with their deadlines.
    Job("build/tools", "scripts/apt-install jq gcc tmux redis-server; scripts/promtool --version", 30),
    Job("build/tests", "scripts/apt-install gcc; PYTHONPATH=scripts python3 -m checks.programs", 300),
    Job("build/release", "cargo build --quiet --release --locked -p keelring-cli -p keelring-ffi", 200),
    # Compressing the package well would take minutes.
    Job(
        "build/package",
        "DPKG_DEB_COMPRESSOR_LEVEL=0 scripts/package; scripts/apt-install g++ systemd man-db pkg-config curl",
        30,
        RELEASE,
    ),
    Job(
        "build/cases",
        """
        scripts/apt-install iproute2 nftables procps fuse3 g++
        BUILT="$TARGET/release" scripts/install-c "$TARGET/cases"
        """,
        10,
        RELEASE,
    ),
    Job("build/previous", "scripts/build-previous", 200),
    Job("build/rdma", "scripts/soft-roce --build; scripts/stand-in --no-build true", 250),
    Job("build/python", "rm -rf target/python/venv; scripts/python --install-only", 200),
    Job("build/spark", f"{RELEASED} scripts/spark check --list", 200),
    Job("build/spark-3.5", f"SPARK_VERSION=3.5.10 {RELEASED} scripts/spark check --list", 60, ("build/spark",)),
    Job("build/datafusion", f"cargo build --quiet {DATAFUSION} --examples --test overflow", 350),
    Job("build/next-level", "scripts/apt-install gcc; testing/rolling/next_level.py", 200),
    Job("build/sanitize", "scripts/sanitize --no-run", 200),
]

TIMED = (*TESTS, "build/tools")
NO_SHORT_UNIT = r"^(sim|lab|outsider)\.|\.simulated$|^cli\.commands$|^keelring\.client$"

QUICK = [
    Job("lint", "scripts/lint", 150),
    # Each suite fills all cores by itself.
    Job("simulator/suites", '"$TESTS/sim.suites" --test-threads 4', 100, TESTS),
    Job(
        "simulator",
        '"$TESTS/$PART"',
        100,
        TESTS,
        parts=r'ls "$TESTS" | grep -E "^sim\.|\.simulated$" | grep -vx sim.suites',
    ),
    Job("unit", '"$TESTS/$PART"', 60, TIMED, 4, parts=f'ls "$TESTS" | grep -vE "{NO_SHORT_UNIT}"'),
    Job("unit/cli.commands", '"$TESTS/cli.commands"', 700, TIMED, 4),
    Job("unit/keelring.client", '"$TESTS/keelring.client"', 200, TIMED, 4),
    Job("unit/examples", "cargo test --quiet --profile ci --workspace --locked --doc", 60, TIMED, 4),
    Job("faults", '"$TESTS/$PART"', 300, TIMED, 4, parts=r'ls "$TESTS" | grep "^lab\."'),
    Job("outsider", '"$TESTS/$PART"', 100, TIMED, 4, parts=r'ls "$TESTS" | grep "^outsider\."'),
    Job("outsider/changes", '"$TARGET/ci/keelring-outsider" changes', 200, TIMED, 4),
    Job("outsider/copies", '"$TARGET/ci/keelring-outsider" changes --copies', 160, TIMED, 2),
    Job("outsider/upgraded", '"$TARGET/ci/keelring-outsider" changes --upgraded', 80, TIMED, 2),
    Job(
        "trials",
        """
        prefix=$TARGET/trials/$PART
        mkdir -p "$prefix/lib"
        ln -sfn "$PWD/crates/ffi/include" "$prefix/include"
        ln -sf "$TARGET/ci/deps/libkeelring_ffi.so" "$prefix/lib/libkeelring.so"
        ln -sf libkeelring.so "$prefix/lib/libkeelring.so.0"
        testing/outsider/trials/run "$TARGET/ci/keelring" "$prefix" "$PART"
        """,
        130,
        TIMED,
        4,
        parts="echo returns servers",
    ),
]

SLOW = [
    Job("models", "scripts/apt-install spin gcc; testing/models/run", 150),
    Job("mutants/beside", "scripts/mutants --only beside", 100, TESTS),
    Job("mutants/edited", "scripts/mutants --only edited", 350),
    # The clock of a guest counts instructions, so only a real device has deadlines.
    Job("rdma", "scripts/soft-roce --no-build", 300, ("build/rdma",), 4 if HAS_DEVICE else 0),
    Job("rdma/lint", "scripts/lint --features", 60, ("build/rdma",)),
    Job("systemd-test", 'scripts/systemd-test "$TARGET"/package/keelring_*.deb', 300, ("build/package",)),
    Job("restore-test", f"scripts/restore-test {COMMAND_AND_LIBRARY}", 60, TIMED, 4),
    Job("known-issues", f"testing/known-issues/run {COMMAND_AND_LIBRARY}", 200, TIMED, 2),
    *case_jobs("known-issues", is_extra=False),
    Job("history", f"{HISTORY} --forge --seconds 20 calm; {HISTORY} --seconds 20 faults", 130, CASES, 4),
    Job(
        "rolling/from-13",
        f"testing/rolling/run target/previous/13/{{bin/keelring,prefix/lib/libkeelring.so}} {COMMAND_AND_LIBRARY}",
        80,
        (*TIMED, "build/previous"),
        4,
    ),
    Job(
        "rolling/next",
        f"testing/rolling/run {COMMAND_AND_LIBRARY} {NEXT} --made-up",
        80,
        (*TIMED, "build/next-level"),
        4,
    ),
    Job("sanitize", "scripts/sanitize", 150, ("build/sanitize",), 4),
    # The same tests as on Soft-RoCE, under each way of addressing, and those that need a NIC's manners.
    Job(
        "stand-in",
        """
        run() { scripts/stand-in --no-build "target/soft-roce/job/$1" "${@:2}"; }
        run device --quiet --skip cable:: --skip stand_in:: --skip shortages:: --test-threads 8
        run device --quiet stand_in:: shortages:: --test-threads 1
        PATH=$PWD/target/soft-roce/job:$PATH scripts/stand-in --no-build bash scripts/guest/check ports
        for link in infiniband infiniband-grh; do STAND_IN_LINK=$link run device --quiet preflight registered; done
        run keelring-lab restart --rdma --clients 32 --outage-ms 100
        run keelring-lab cold-grab --rdma --pages 262144 --grabs 100
        scripts/stand-in --no-build python3 testing/stand-in/errands.py target/soft-roce/job/keelring-lab
        STAND_IN_ROUND_TRIP_US=20000 scripts/stand-in --no-build \
            python3 testing/stand-in/trains.py target/soft-roce/job/keelring-lab
        """,
        150,
        ("build/rdma",),
        4,
    ),
    Job("c-example", "scripts/c-example", 30, ("build/package",), 4),
    Job("package-test", "scripts/release --prepared deb", 60, ("build/package", "build/tools"), 4),
    Job("pack-crates/build", "scripts/release --prepare crates", 200),
    Job("pack-crates/try", "scripts/release --prepared crates", 10, ("pack-crates/build",), 4),
    Job("pods", 'testing/pods/run "$TARGET/release/keelring"', 100, ("build/python", *RELEASE), 2),
    Job("python/lint", "scripts/python --lint", 100, ("build/python",)),
    Job("python/tests", PYTEST, 150, ("build/python",), 4),
    Job("python/wheel", "scripts/release --prepared wheel", 10, ("python/tests", "python/lint"), 4),
    Job(
        "dask",
        f'{PYTEST} "dask_tests/$PART"',
        100,
        ("build/python",),
        2,
        parts="cd integrations/python/dask_tests; ls -S test_*",
    ),
    Job(
        "dask/tpch",
        f"{RELEASED} target/python/venv/bin/python integrations/python/tpch/check.py",
        100,
        ("build/python", *RELEASE),
        4,
    ),
    Job("spark/lint", "scripts/spark lint", 60, ("build/spark",)),
    Job("spark", f'{SPARK} "$PART"', 150, ("build/spark", *RELEASE), 2, parts=f"{SPARK} --list"),
    Job(
        "spark/3.5",
        f"SPARK_VERSION=3.5.10 {SPARK} rows reruns caches lost_caches cleanups",
        260,
        ("build/spark-3.5", *RELEASE),
        2,
    ),
    Job(
        "spark/3.5-digests",
        f"SPARK_VERSION=3.5.10 {SPARK} digests plans stragglers",
        160,
        ("build/spark-3.5", *RELEASE),
        2,
    ),
    Job("spark/jar", "scripts/release --prepared jar", 1, ("spark", "spark/lint")),
    Job(
        "datafusion",
        f"""
        cargo fmt {DATAFUSION} --check
        {RELEASED} scripts/datafusion
        cargo test {DATAFUSION} --test overflow
        cargo test {DATAFUSION} --doc
        """,
        200,
        ("build/datafusion", *RELEASE),
        4,
    ),
]

# Only `scripts/test extra` runs these.
EXTRA = case_jobs("extra", is_extra=True)
