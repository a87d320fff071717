"""Runs a TPC-H join through a pool under faults, and checks what docs/dask.md says."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pandas as pd
from harness import pool_of_processes, run_job, tpch_data

import keelring

SCALE = 0.05
FILES = 16
POOL_SIZE = 128 * 2**20
LEASE_S = 4
RECLAIM_S = 5  # How long after a lease has expired its pages must be back.


def check(holds, complaint, outcome=None):
    if not holds:
        details = f"\n{outcome.report}\n{outcome.log}" if outcome else ""
        sys.exit(f"scripts/dask: {complaint}{details}")


def check_all_back(pool, within_s):
    """Waits until the servers' own records have every page free, each id exactly once."""
    began = time.monotonic()
    while True:
        is_late = time.monotonic() - began > within_s
        audits = pool.audit()
        if all(each["quiet"] and each["free"] == each["pages"] for each in audits):
            check(all(each["sound"] for each in audits), f"the pool is not sound: {audits}")
            return f"every page was back after {time.monotonic() - began:.1f} s"
        check(not is_late, f"pages are not back after {within_s} s: {audits}")
        time.sleep(0.1)


class Checks:
    def __init__(self, data):
        self.data = data
        self.expected = run_job(data, "--workers", 3, "--method", "p2p", "--rows")
        check(self.expected.rows is not None, "Dask's own shuffle failed", self.expected)

    def run(self, pool, *options, keep=LEASE_S, **hooks):
        options = "--workers", 3, "--pool", pool.pool_file, "--keep", keep, "--rows", *options
        return run_job(self.data, *options, **hooks)

    def check_rows(self, outcome, *events):
        check(outcome.rows is not None, "the job failed", outcome)
        seen = set(outcome.report["events"])
        check(seen >= set(events) if events else seen == {"pooled"}, "wrong events", outcome)
        pd.testing.assert_frame_equal(outcome.rows, self.expected.rows, check_exact=True)
        pd.testing.assert_frame_equal(outcome.totals, self.expected.totals, check_exact=True)

    def rows_go_through_the_pool(self):
        with keelring.LocalPool(POOL_SIZE, servers=2) as pool:
            sealed = []

            def count_sealed():
                sealed.append(sum(server["sealed"] for server in pool.audit()))

            # The group would outlast this check by far, so only closing it can free its pages.
            outcome = self.run(pool, keep=600, between_stages=count_sealed)
            self.check_rows(outcome)
            # The numbers and the comments of nearly all of `lineitem` have this many bytes.
            rows = outcome.rows
            least = 0.9 * (36 * len(rows) + rows.l_comment.str.len().sum())
            stored = sealed[0] * keelring.PAGE_SIZE
            check(stored >= least, f"the servers held {stored} bytes of {least}", outcome)
            check(outcome.repeated_scans == 0, "a file was read twice", outcome)
            back = check_all_back(pool, LEASE_S + RECLAIM_S)
        return f"{len(rows)} rows equal Dask's, {stored >> 20} MiB were in the pool, and {back}"

    def a_killed_worker_loses_no_finished_output(self):
        with keelring.LocalPool(POOL_SIZE, servers=2) as pool:
            outcome = self.run(pool, "--kill", "worker")
            self.check_rows(outcome)
            finished = sum(outcome.killed in readers for readers in outcome.scans.values())
            # Its last files were read, but their rows may not have reached the pool.
            again = outcome.repeated_scans
            check(again <= 3 < finished, f"files were read again: {outcome.scans}", outcome)
            back = check_all_back(pool, LEASE_S + RECLAIM_S)
        return f"only {again} of its {finished} files were read again, and {back}"

    def a_killed_job_leaks_nothing(self):
        with keelring.LocalPool(POOL_SIZE, servers=2) as pool:
            outcome = self.run(pool, "--kill", "job")
            check(outcome.killed and outcome.totals is None, "the job was not killed", outcome)
            sealed = sum(server["sealed"] for server in pool.audit())
            check(sealed > 0, "the job was killed before it had sealed anything", outcome)
            return f"it left {sealed} sealed pages, and {check_all_back(pool, LEASE_S + RECLAIM_S)}"

    def a_full_pool_fails_no_job(self):
        with keelring.LocalPool(POOL_SIZE // 8, servers=2) as pool:
            outcome = self.run(pool, keep=600)
            self.check_rows(outcome, "overflow")
            check(outcome.repeated_scans == 0, "a file was read twice", outcome)
            return f"the rows are the same, and {check_all_back(pool, LEASE_S + RECLAIM_S)}"

    def restarts_cost_no_task(self):
        """The memory nodes are killed in turn, from before the first task until after the last."""
        with pool_of_processes(POOL_SIZE, servers=2) as pool, ThreadPoolExecutor() as threads:
            job, restarts = threads.submit(self.run, pool, keep=600), 0
            while not job.done():
                pool.restart(restarts % 2, downtime=0.3)
                restarts += 1
                time.sleep(0.3)
            outcome = job.result()
            self.check_rows(outcome)
            check(outcome.repeated_scans == 0, f"files were read again: {outcome.scans}", outcome)
            return f"after {restarts} of 0.3 s, {check_all_back(pool, LEASE_S + RECLAIM_S)}"

    def a_lost_server_fails_no_job(self):
        with keelring.LocalPool(POOL_SIZE, servers=2) as pool:

            def lose_a_server():
                # Other bytes take the place of the job's, so a read that went through would show.
                audits = pool.audit()
                pool.replace_server(max((0, 1), key=lambda server: audits[server]["sealed"]))
                with pool.connect() as client:
                    with client.grab(POOL_SIZE // 2 // keelring.PAGE_SIZE) as pages:
                        pages.write(b"\xa5" * pages.nbytes)

            outcome = self.run(pool, between_stages=lose_a_server)
            self.check_rows(outcome, "lost")
            return f"the rows are the same, and {check_all_back(pool, LEASE_S + RECLAIM_S)}"


def main(names):
    every = (
        Checks.rows_go_through_the_pool,
        Checks.a_killed_worker_loses_no_finished_output,
        Checks.a_killed_job_leaks_nothing,
        Checks.a_full_pool_fails_no_job,
        Checks.restarts_cost_no_task,
        Checks.a_lost_server_fails_no_job,
    )
    cases = {case.__name__: case for case in every}
    if names == ["--list"]:
        return print(*cases, sep="\n")
    check(set(names) <= set(cases), f"choose checks from: {' '.join(cases)}")
    with tpch_data(SCALE, FILES) as data:
        checks = Checks(data)
        for name in names or cases:
            print(f"{name.replace('_', ' ')}: {cases[name](checks)}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
