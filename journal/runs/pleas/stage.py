"""What the trials of hour.py share: a pool, clients that check what they read, and the verdicts."""

import json
import time

import _pool
from _job import Job
from _pool import now

WORK = r"""
import os, threading, time, collections, resource
seen = collections.Counter()
def hold(name, pages, lease=0, group=True, copies=1, reads=True):
    global c, run, data, g, refs
    c = keelring.Client(pool, name=name, timeout=1, lease=lease)
    run = c.grab(pages, timeout=20); data = os.urandom(run.nbytes); retry(lambda: run.write(data)); refs = []; g = None
    if group:
        g = c.join_group(name if group is True else group, timeout=30)
        refs = [g.put(data[:50000], timeout=30, copies=copies) for _ in range(3)]
    if reads: threading.Thread(target=reader, daemon=True).start()
def retry(call, seconds=20):
    end = time.monotonic() + seconds
    while True:
        try: return call()
        except keelring.KeelringError as error:
            if time.monotonic() > end or type(error).__name__ in ("LeaseLostError", "ParcelGoneError") and time.monotonic() > end - seconds + 2: raise
            time.sleep(0.1)
def reader():
    n = 0
    while True:
        n += 1; at = n * 4096 * 37 % len(data)
        try: seen["ok" if run.read(offset=at, size=4096) == data[at:at + 4096] else "CORRUPT"] += 1
        except Exception as error: seen[type(error).__name__] += 1
        time.sleep(0.2)
def outcome(call):
    try: return "ok" if retry(call) else "CORRUPT"
    except Exception as error: return type(error).__name__
def check():
    return dict(pages=outcome(lambda: run.read() == data), parcels=outcome(lambda: all(c.read_parcel(it) == data[:50000] for it in refs)),
                group=outcome(lambda: not g or len(g.parcels(timeout=3)) >= 3), seen=dict(seen))
def thieve():
    global c
    c = keelring.Client(pool, name="thief", timeout=1)
    def loop():
        while True:
            runs = []
            try:
                while True: runs.append(c.grab(128, timeout=0.05))
            except Exception: pass
            for it in runs:
                try:
                    mine = os.urandom(16) * (it.nbytes // 16); it.write(mine); seen["ok" if it.read() == mine else "CORRUPT"] += 1
                except Exception as error: seen[type(error).__name__] += 1; break
            for it in runs: it.close()
            time.sleep(3)
    threading.Thread(target=loop, daemon=True).start()
def fork(seconds):
    if not (child := os.fork()):
        time.sleep(seconds); os._exit(0)
    return child
def exhaust():
    global files
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)); files = []
    def loop():
        while files is not None:
            try: files.append(os.open("/dev/null", 0))
            except OSError: time.sleep(0.002)
    threading.Thread(target=loop, daemon=True).start()
"""
RELAY = r"""
import asyncio, sys
async def pipe(a, b):
    try:
        while data := await a.read(65536): b.write(data)
    finally: b.close()
async def serve(r, w):
    r2, w2 = await asyncio.open_connection(sys.argv[2], 7420)
    await asyncio.gather(pipe(r, w2), pipe(r2, w), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
"""


class Stage(_pool.Pool):
    def __init__(self, servers=3, wardens=3, lease=30, advertised=None, thief=True, flags=(), seats=64, pages=2048):
        self.advertised, self.lease, self.notes, self.bad, self.holders, self.began = (
            advertised,
            lease,
            [],
            [],
            {},
            now(),
        )
        self.N, self.W = [f"n{i}" for i in range(servers)], [f"w{i}" for i in range(wardens)]
        self.short = 20 if lease == 30 else lease - 2.1
        super().__init__(
            servers, wardens, 0, "48MiB", flags=("--seats", seats, "--pages", pages, "--lease-s", lease, *flags)
        )
        self.thief = thief and self.job("thief")

    def start(self, host):
        if host[0] == "w" and self.advertised:
            line = [
                "warden",
                "--dir",
                f"{self.mem}/{host}",
                "--listen",
                self.net.ip(host) + ":7420",
                "--advertise",
                self.advertised(self, host),
            ]
            self.procs[host] = self.spawn(host, [_pool.BIN, *line])
        else:
            super().start(host)

    def job(self, host):
        job = Job(self, host)
        job(f"exec({WORK!r}, globals())")
        return job

    def holder(self, name="c", settle=2, **more):
        job = self.holders[name] = self.job(name)
        job(f"hold({name!r}, {more.pop('pages', 300 * len(self.N))}, **{more})")
        time.sleep(settle)
        return job

    def steal(self):
        if self.thief:
            self.thief("thieve()")

    def signal(self, hosts, how):
        for host in hosts:
            self.procs[host].send_signal(how)

    def restart(self, hosts, wipe=False):
        for host in hosts:
            self.kill(host)
            if wipe:
                self.wipe(host)
        for host in hosts:
            self.start(host)

    def cut_for(self, seconds, *args, **more):
        cut = self.net.cut(*args, **more)
        time.sleep(seconds)
        self.net.heal(cut)

    def say(self, is_good, text):
        (self.notes if is_good else self.bad).append(text)

    def kept(self, what, name="c", parts=("pages", "parcels", "group")):
        seen = self.holders[name]("check()")
        is_good = all(seen[it] == "ok" for it in parts) and "CORRUPT" not in seen["seen"]
        self.say(is_good, f"{what}: kept" if is_good else f"{what}: {seen}")
        return is_good

    def has_pages(self, name):
        status = self.status()
        return not status or any(it["name"] == name and it["pages"] for it in status["clients"])

    def has_group(self, name):
        return f'"{name}"' in json.dumps((self.status() or {"groups": name})["groups"])

    def back(self, what, name, limit, since=None, wait=50, has=None):
        since = since or now()
        while (at := now() - since) < wait and (has or self.has_pages)(name):
            last = at
            time.sleep(0.4)
        self.say(
            at < wait and locals().get("last", 0) <= limit,
            f"{what}: " + (f"back in {at:.1f} s" if at < wait else f"NOT back after {wait} s") + f" (limit {limit})",
        )

    def slay(self, what, name, limit=9, **more):
        self.holders.pop(name).process.kill()
        self.back(what, name, limit, **more)

    def finish(self):
        for name, job in self.holders.items():
            if "CORRUPT" in (seen := job("dict(seen)")):
                self.bad.append(f"{name} read {seen}")
        if self.thief:
            seen = self.thief("dict(seen)")
            self.say("CORRUPT" not in seen and "LeaseLostError" not in seen, f"thief {seen}")
            self.thief.process.kill()
        for _ in range(25):
            code, said = self.run("audit")
            if not code:
                break
            time.sleep(2)
        self.say(not code, "audit " + ("passes" if not code else said[-300:]))
        return bool(self.bad), " | ".join(["!! " + it for it in self.bad] + self.notes)
