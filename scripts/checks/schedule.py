"""Runs jobs side by side, each as soon as those that it needs have passed.

A job with deadlines in real time gets cores of its own. All other jobs share the remaining cores, and
are moved off a core before it is given away. The longer the chain of jobs that waits for a job, the
earlier it starts. Jobs for which nothing waits run at a lower priority, and fill the gaps.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

from . import ROOT, skips
from .affinity import confine

# A job that takes this long could end last, so it does not yield to all others.
LONG_S = 200
# A job that hangs is ended when it could have used this much of the whole machine: 25 minutes of 32 cores.
CORE_SECONDS_MAX = 48_000


@dataclass(frozen=True)
class Job:
    name: str
    command: str  # For bash, at the top of the repository.
    seconds: int  # About how long it takes with enough cores. Only the order of the jobs depends on this.
    needs: tuple[str, ...] = ()
    cores: int = 0  # How many it gets for itself. Without deadlines it needs none.
    parts: str = ""  # A command that lists words. Each becomes a job, which finds its word in $PART.


class Running(NamedTuple):
    job: Job
    process: subprocess.Popen[bytes]
    cores: set[int]
    began: float


class Result(NamedTuple):
    began: float
    name: str
    verdict: str
    seconds: float = 0
    processor_s: float = 0
    cores: int = 0

    def __str__(self) -> str:
        figures = f"{self.began:7.0f}{self.seconds:9.0f}{self.processor_s:11.0f}{self.cores or '':>11}"
        return f"{self.name:<72}{self.verdict:<8}{figures}".rstrip()


HEADING = f"{'':<80}{'start':>7}{'seconds':>9}{'processor':>11}{'own cores':>11}"


class Schedule:
    def __init__(self, jobs: list[Job], cores: list[int], logs: Path) -> None:
        self.waiting, self.cores, self.logs = list(jobs), set(cores), logs
        self.running: dict[int, Running] = {}
        self.results: dict[str, Result] = {}
        self.began = time.monotonic()

    def run(self) -> list[Result]:
        try:
            while self.waiting or self.running:
                self.start_jobs()
                self.finish_a_job()
        finally:
            for leader in self.running:
                with suppress(ProcessLookupError):
                    os.killpg(leader, signal.SIGINT)
        return sorted(self.results.values())

    def now(self) -> float:
        return time.monotonic() - self.began

    def log(self, name: str) -> Path:
        return self.logs / name.replace("/", ".")

    def followers(self, job: Job) -> list[Job]:
        return [other for other in self.waiting if job.name in other.needs]

    def chain(self, job: Job) -> int:
        """The seconds from this job's start to the end of the last job that waits for it."""
        return job.seconds + max(map(self.chain, self.followers(job)), default=0)

    def shared_cores(self) -> set[int]:
        return self.cores.difference(*(running.cores for running in self.running.values()))

    def sharers(self) -> set[int]:
        return {leader for leader, running in self.running.items() if not running.cores}

    def cores_to_spare(self) -> int:
        """Half of all cores stay shared while a job waits for a sharer, and a quarter for other sharers."""
        sharers = [self.running[leader].job for leader in self.sharers()]
        kept = max(1, len(self.cores) // (2 if any(map(self.followers, sharers)) else 4)) if sharers else 0
        return len(self.shared_cores()) - kept

    def start_jobs(self) -> None:
        ready = [job for job in self.waiting if self.results.keys() >= set(job.needs)]
        ready.sort(key=self.chain, reverse=True)
        for job in ready:
            # Each build takes some GiB, so a small machine runs few at once.
            has_room = self.shared_cores() and len(self.sharers()) <= len(self.cores) // 2
            if not job.cores and has_room or job.parts and self.shared_cores():
                self.start(job, set())
        for job in ready:
            count = min(job.cores, len(self.cores))
            if not job.parts and 0 < count <= self.cores_to_spare():
                self.start(job, set(sorted(self.shared_cores())[:count]))
        confine(self.sharers(), self.shared_cores())

    def start(self, job: Job, own: set[int]) -> None:
        if own:
            confine(self.sharers(), self.shared_cores() - own)
        cores = ",".join(map(str, sorted(own or self.shared_cores())))
        nice = 0 if job.cores or self.followers(job) else 5 if job.seconds >= LONG_S else 19
        script = f'({job.parts}) > "{self.log(job.name)}.parts"' if job.parts else job.command
        command = ["taskset", "-c", cores, "nice", f"-n{nice}", "bash", "-euo", "pipefail", "-c", script]
        command[:0] = ["timeout", "--verbose", "--kill-after=30", str(CORE_SECONDS_MAX // min(len(self.cores), 32))]
        with self.log(job.name).open("w") as log:
            process = subprocess.Popen(
                command, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        self.waiting.remove(job)
        self.running[process.pid] = Running(job, process, own, self.now())
        print(f"== {job.name} began at {self.now():.0f} s{f', on cores {cores}' if own else ''}", flush=True)

    def finish_a_job(self) -> None:
        leader, status, usage = os.wait3(0)
        job, process, own, began = self.running.pop(leader)
        process.returncode = os.waitstatus_to_exitcode(status)
        if job.parts and status == 0 and (words := Path(f"{self.log(job.name)}.parts").read_text().split()):
            return self.split(job, words)
        verdict, seconds = "FAILED" if status or job.parts else "passed", self.now() - began
        said = self.log(job.name).read_text(errors="replace")
        if verdict == "passed" and skips.MARK in said:
            refusal = skips.what_is_refused()
            verdict = "FAILED" if refusal is None else "skipped"
            said += f"Tests were skipped, and this machine refuses: {'nothing' if refusal is None else refusal}\n"
            self.log(job.name).write_text(said)
        self.results[job.name] = Result(began, job.name, verdict, seconds, usage.ru_utime + usage.ru_stime, len(own))
        cost = f"{seconds:.0f} s, with {self.results[job.name].processor_s:.0f} s of processor time"
        print(f"{said}== {job.name} {verdict} in {cost}", flush=True)
        if verdict == "FAILED":
            self.skip_followers(job)

    def split(self, job: Job, words: list[str]) -> None:
        parts = [replace(job, name=f"{job.name}/{at}", command=f"PART='{at}'\n{job.command}", parts="") for at in words]
        for follower in self.followers(job):
            needs = (*(need for need in follower.needs if need != job.name), *(part.name for part in parts))
            self.waiting[self.waiting.index(follower)] = replace(follower, needs=needs)
        self.waiting += parts

    def skip_followers(self, job: Job) -> None:
        while followers := self.followers(job):
            self.waiting.remove(followers[0])
            self.results[followers[0].name] = Result(self.now(), followers[0].name, "NOT RUN")
            self.skip_followers(followers[0])
