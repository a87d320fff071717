"""Trials of the failure detector on real processes: hour.py TRIAL[,ARGUMENT...]. The arguments are those of its function.

OLD names a folder with bin/keelring and venv/ of commit 94b4ce5a. See ../an-hour-against-the-failure-detector.md.
"""

import os
import random
import signal
import subprocess
import sys
import threading
from time import sleep

import _pool
from _pool import now, sh
from stage import RELAY, Stage

STOP, CONT = signal.SIGSTOP, signal.SIGCONT


def begin(*args, hold={}, **more):
    s = Stage(*args, **more)
    s.holder(**hold)
    s.steal()
    return s


def shapes(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    sides = [(["c"], None), (s.N + s.W, None), (s.N[:1] + s.W[:2], None)]
    for these, those in sides:
        for how, one_way in ("drop", False), ("reset", False), ("drop", True):
            s.cut_for(s.short, these, those, how=how, one_way=one_way)
            if not s.kept(f"{these} {how} {one_way}"):
                return s
    s.cut_for(s.short, s.N + s.W, ["c"], one_way=True)
    s.kept("inbound")
    sleep(2)
    s.slay("kill after cuts", "c")
    return s


def server_alone(servers, wardens, lease=30, seconds=45):
    s = begin(servers, wardens, lease)
    for how, one_way in [("drop", False), ("reset", False), ("drop", True)][: 3 if seconds < 100 else 1]:
        cut = s.net.cut(s.N, ["c"], how, one_way)
        sleep(seconds)
        code, said = s.run("doctor")
        s.say('client "c"' in said, f"doctor names it: {'pleading' in said}")
        s.net.heal(cut)
        s.kept(f"{seconds} s {how} {one_way}")
    job = s.holders["c"]
    sleep(3)
    job.pause()
    sleep(s.short)
    job.resume()
    s.kept("then a pause")
    s.net.cut(s.N, ["c"])
    sleep(8)
    began = now()
    code, said = s.run("evict", "c", "--yes")
    s.say(not code and not s.has_pages("c"), f"evict {code} in {now() - began:.1f} s")
    sleep(5)
    s.say(True, f"evicted, cut: {job.attempt('len(run.read())')[0]}")
    s.back("group of the evicted", "c", 20, began, has=s.has_group)
    s.net.heal(s.net.serial)
    sleep(3)
    seen = job("check()")
    s.say(seen["pages"] == "LeaseLostError", f"healed: {seen}")
    return s


def pauses(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    job.pause()
    sleep(s.short)
    job.resume()
    s.kept("pause")
    for run in 0.5, 0.1, 0.02:
        for _ in range(4):
            job.pause()
            s.restart(s.N)
            sleep(s.short)
            job.resume()
            sleep(run)
        if not s.kept(f"train, nodes restart, runs {run}"):
            return s
    for run in 0.5, 0.05:
        for _ in range(4):
            job.pause()
            s.spawn("c", ["ss", "-K", "-t"]).wait()
            sleep(s.short)
            job.resume()
            sleep(run)
        if not s.kept(f"train, all reset, runs {run}"):
            return s
    job.pause()
    s.back("paused for good", "c", lease + 5)
    sleep(5)
    job.resume()
    sleep(1)
    seen = job("check()")
    s.say(seen["pages"] == "LeaseLostError", f"woken {seen}")
    return s


def loss(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    for percent, to in (8, None), (20, None), (35, None), (70, s.N):
        cut = s.net.cut(["c"], to, "lossy")
        s.net.rules[cut] = [it.replace("lt 8", f"lt {percent}") for it in s.net.rules[cut]]
        s.net.apply()
        sleep(70)
        s.net.heal(cut)
        if not s.kept(f"{percent}% to {to}"):
            return s
    s.net.cut(["c"], None, "lossy")
    sleep(3)
    s.slay("kill under 8%", "c")
    return s


def kills(servers, wardens, lease=30):
    s = Stage(servers, wardens, lease)
    s.holder("plain")
    t = now()
    s.slay("kill", "plain")
    s.back("its group", "plain", 13, t, has=s.has_group)
    s.holder("hour", lease=3600)
    s.slay("hour", "hour")
    s.holder("parent", lease=3600)("fork(100)")
    s.slay("child outlives", "parent")
    job = s.holder("c")
    job("os.waitpid(fork(0), 0)")
    sleep(1)
    job.pause()
    sleep(s.short)
    job.resume()
    s.kept("child precedes, then a pause")
    s.holder("spawner", lease=3600)("__import__('subprocess').Popen(['sleep', '100'], close_fds=False).pid")
    s.slay("spawned child", "spawner")
    job = s.holder("exec", lease=3600)
    s.holders.pop("exec")
    print("os.execvp('sleep', ['sleep', '100'])", file=job.process.stdin, flush=True)
    s.back("exec", "exec", 9)
    job = s.holder("stopped", lease=3600)
    job.pause()
    sleep(50)
    s.slay("kill after a stop of 50 s", "stopped")
    s.holder("old", lease=3600)
    sleep(70)
    s.slay("kill after idling", "old")
    s.holder("machine")
    s.net.cut(["machine"])
    s.slay("machine dies", "machine", lease + 5)
    return s


def early(servers, wardens):
    s = Stage(servers, wardens, thief=False)
    for ms in 0, 5, 20, 100, 300, 1000:
        job = s.job("c")
        print(
            f"(c := keelring.Client(pool, name='k{ms}'), r := c.grab(100), time.sleep({ms} / 1000), os.kill(os.getpid(), 9))",
            file=job.process.stdin,
            flush=True,
        )
        job.process.wait()
        s.back(f"kill {ms} ms after the first grab", f"k{ms}", 9)
    for us in 0, 0, 300, 1000, 3000, 10000:
        name = f"f{us}-{now():.0f}"
        job = s.job("c")
        job(f"(c := keelring.Client(pool, name='{name}'), time.sleep({us} / 1e6), fork(60), r := c.grab(100))")
        sleep(2)
        job.process.kill()
        s.back(f"fork {us} us after connect, kill 2 s later", name, 9)
    return s


def files(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    job("exhaust()")
    sleep(1)
    s.restart(s.N)
    sleep(40)
    s.kept("out of files, nodes restart", parts=["pages", "parcels"])
    s.cut_for(45, s.N, ["c"])
    s.kept("and cut from the servers", parts=["pages", "parcels"])
    for w in s.W:
        s.restart([w])
        sleep(6)
    s.cut_for(45, s.N, ["c"])
    s.kept("and after wardens restarted", parts=["pages", "parcels"])
    s.cut_for(s.short, ["c"])
    s.kept("and cut from all", parts=["pages", "parcels"])
    s.cut_for(45, s.N, ["c"])
    s.kept("and cut from the servers again")
    s.slay("kill", "c")
    return s


def flapping(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    for up in 0.1, 0.4, 1.5:
        end = now() + 45
        while now() < end:
            s.restart(s.N)
            sleep(up)
        s.kept(f"nodes live {up} s")
    s.holders.pop("c").process.kill()
    t = now()
    for _ in range(3):
        s.restart(s.N)
        sleep(1)
    s.back("kill among restarts", "c", 9)
    return s


def harm(s, how, hosts):
    """Strikes wardens, and gives the way to end that."""
    if how == "pause":
        s.signal(hosts, STOP)
        return lambda: s.signal(hosts, CONT)
    if how == "cut":
        cut = s.net.cut(hosts)
        return lambda: s.net.heal(cut)
    if how == "deaf":
        cut = s.net.cut(hosts, ["c"])
        return lambda: s.net.heal(cut)
    for it in hosts:
        s.kill(it)
    return lambda: s.restart(hosts, wipe=how == "wipe")


def wardens_struck(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    cut = s.net.cut(s.N, ["c"])
    sleep(5)
    for how in "pause", "cut", "deaf", "kill", "wipe":
        for count in sorted({wardens // 2, wardens // 2 + 1, wardens} - {0}):
            if how == "deaf" and count > wardens // 2:
                continue
            end = harm(s, how, s.W[:count])
            sleep(lease + 6)
            end()
            sleep(8)
            s.say(has := s.has_pages("c"), f"{how} {count}: {has}")
            if not has:
                return s
    s.net.heal(cut)
    s.kept("healed", parts=["pages"])
    s.say(True, str(s.holders["c"]("check()")))
    return s


def paused_member(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    for how in "pause", "cut", "kill", "wipe":
        for count in sorted({wardens // 2, wardens} - {0}):
            for stop in "pause", "cut":
                cut = job.pause() if stop == "pause" else s.net.cut(["c"])
                end = harm(s, how, s.W[:count])
                sleep(1)
                end()
                sleep(s.short - 1.2)
                job.resume() if stop == "pause" else s.net.heal(cut)
                sleep(5)
                if not s.kept(
                    f"{stop} while {how} {count}",
                    parts=["pages", "parcels"] + ["group"] * (how != "wipe" or count < wardens),
                ):
                    return s
    return s


def kill_beside(servers, wardens, lease=30):
    s = Stage(servers, wardens, lease)
    for how in "pause", "cut", "kill", "wipe":
        s.holder(how, lease=3600)
        end = harm(s, how, s.W[: wardens // 2])
        sleep(1)
        s.slay(f"kill beside {how}", how)
        end()
        sleep(8)
    s.holder("a", lease=3600)
    s.restart(s.W)
    sleep(3)
    s.slay("kill 3 s after all restart", "a")
    sleep(5)
    s.holder("b", lease=3600)
    s.restart(s.W[:-1])
    s.kill(s.W[-1])
    sleep(3)
    s.slay("leaderless", "b")
    s.start(s.W[-1])
    sleep(8)
    s.holder("d")
    s.holders.pop("d").process.kill()
    sleep(1)
    s.restart(s.W)
    s.back("all restart after the kill", "d", lease + 6)
    s.holder("e")
    s.holders.pop("e").process.kill()
    t = now()
    sleep(1)
    s.restart(s.W[:1])
    s.back("one restarts after the kill", "e", 9, t)
    s.holder("f")
    s.signal(s.W, STOP)
    s.holders.pop("f").process.kill()
    sleep(10)
    s.signal(s.W, CONT)
    s.back("killed while all are paused", "f", 9)
    s.holder("g")
    cut = s.net.cut(["g"])
    s.holders.pop("g").process.kill()
    t = now()
    sleep(2)
    s.net.heal(cut)
    s.back("killed in a cut of 2 s", "g", 11, t)
    s.holder("h")
    cut = s.net.cut(["h"])
    s.holders.pop("h").process.kill()
    t = now()
    sleep(6)
    s.net.heal(cut)
    s.back("killed in a cut of 6 s", "h", 35, t)
    s.holder("i", copies=2)
    cut = s.net.cut(s.N[:1])
    sleep(3)
    s.holders.pop("i").process.kill()
    s.back("group beside a silent server", "i", 13, has=s.has_group)
    s.net.heal(cut)
    s.back("pages after the heal", "i", 9)
    return s


def warden_with_server(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    for how in "drop", "reset":
        s.cut_for(150, s.N[:1] + s.W[:1], how=how)
        if not s.kept(f"n0 and w0 {how}"):
            return s
    s.cut_for(70, s.N[:1] + s.W[: wardens // 2 + 1])
    s.kept("n0 and most wardens") if servers > 2 else 0
    return s


def grown(servers, lease=30):
    s = begin(servers, 1, lease)
    cut = s.net.cut(s.N, ["c"])
    sleep(3)
    s.start("w1")
    s.start("w2")
    s.say(s.voters(3, 30), "grown")
    sleep(lease + 15)
    s.net.heal(cut)
    s.kept("grown from one to three while cut from the servers")
    return s


def replaced(servers, lease=30, standbys=0):
    s = begin(servers, 3, lease)
    for new in ["w3", "w4"] * standbys:
        s.start(new)
        sleep(5)
    cut = s.net.cut(s.N, ["c"])
    sleep(3)
    for old, new in ("w0", "w3"), ("w1", "w4"):
        standbys or s.start(new)
        s.kill(old)
        sleep(20)
    sleep(lease + 10)
    s.net.heal(cut)
    s.kept("two replaced while cut from the servers")
    sleep(3)
    s.slay("kill", "c")
    return s


def late_wardens(servers, lease=30):
    s = Stage(servers, 0, lease)
    s.holder(group=False)
    s.holder("d", group=False, lease=3600)
    for w in "w0", "w1", "w2":
        s.start(w)
    s.voters(3, 30)
    sleep(2)
    s.slay("kill 2 s after the wardens came", "d")
    s.cut_for(45, s.N, ["c"])
    s.kept("cut")
    return s


def relay(servers, wardens, lease=30, nat=0):
    """Only the client goes through the relay."""
    s = Stage(servers, wardens, lease)
    c, r = s.net.ip("c"), s.net.ip("relay")
    up = lambda: [s.spawn("relay", [sys.executable, "-c", RELAY, 8000 + i, s.net.ip(w)]) for i, w in enumerate(s.W)]
    rules = "\n".join(
        f"ip saddr {c} ip daddr {s.net.ip(w)} dnat to {r}:{8000 + i}".replace(" dnat", " tcp dport 7420 dnat")
        for i, w in enumerate(s.W)
    )
    if nat:
        sh(
            ["nft", "-f", "-"],
            f"table ip n {{ chain p {{ type nat hook postrouting priority 100;\nip saddr {c} masquerade\n}}\n}}\n",
        )
    else:
        sh(["nft", "-f", "-"], f"table ip n {{ chain p {{ type nat hook prerouting priority -100;\n{rules}\n}}\n}}\n")
        relays = up()
        sleep(1)
    job = s.holder()
    s.steal()
    s.cut_for(40, s.N, ["c"])
    s.kept("pleads through it")
    job.pause()
    nat or [it.kill() for it in relays]
    sleep(s.short)
    job.resume()
    nat or up()
    s.kept("relay killed in a pause")
    sleep(3)
    s.slay("kill", "c", lease + 5)
    return s


def keys(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    for after in 8, 3, 2, 1, 0.3:
        s.holder(name := f"k{after}")
        s.must("key", "add")
        s.until("key", "retire", seconds=30)
        sleep(after)
        s.slay(f"kill {after} s after a retire", name)
    job = s.holders["c"]
    s.must("key", "add")
    sleep(4)
    job.pause()
    code = s.run("key", "retire")[0]
    sleep(s.short - 5)
    job.resume()
    s.kept(f"retire ({code}) in a pause")
    s.run("key", "retire")
    cut = s.net.cut(s.N, ["c"])
    sleep(2)
    s.must("key", "add")
    s.say(s.run("key", "retire")[0], "retire is refused")
    sleep(45)
    s.net.heal(cut)
    s.kept("rotation while it pleads")
    return s


def old_client(servers):
    s = Stage(servers, 1, thief=False)
    code = "import keelring, sys; keelring.Client(sys.argv[1], timeout=3).grab()"
    for line in (
        [os.environ["OLD"] + "/venv/bin/python", "-c", code, s.file],
        [os.environ["OLD"] + "/bin/keelring", "status"],
    ):
        it = s.spawn("c", line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        said = it.communicate(timeout=40)[0]
        s.say("version" in said, said.strip()[-350:])
    return s


def lost_homes(servers, wardens, lease=30):
    """The member's seats end for reasons that are not its own, while it is paused, or reaches only wardens."""
    s = begin(servers, wardens, lease, hold=dict(copies=2, pages=1))
    job = s.holders["c"]
    homes = [it for it in s.status()["clients"] if it["name"] == "c"]
    s.say(True, str(homes)[:300])
    cut = s.net.cut(s.N, ["c"])
    for i, n in enumerate(s.N):
        s.restart([n], wipe=True)
        s.until("format", "--server", i, seconds=40)
        sleep(12)
    s.say(s.has_group("c"), "group after all its seats went")
    s.net.heal(cut)
    job.pause()
    sleep(s.short)
    job.resume()
    sleep(3)
    s.kept("paused without a seat", parts=["parcels", "group"])
    return s


def starved(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    pid = s.holders["c"].process.pid
    core = max(os.sched_getaffinity(0))
    for task in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(task), [core])
        os.sched_setscheduler(int(task), os.SCHED_IDLE, os.sched_param(0))
    hogs = [s.spawn("hog", ["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(3)]
    sleep(70)
    [it.kill() for it in hogs]
    s.kept("idle class beside three hogs")
    return s


def narrow(servers, wardens, lease=30):
    s = begin(servers, wardens, lease)
    s.holders["c"](
        "threading.Thread(target=lambda: [outcome(lambda: run.read() == data) for _ in range(30)], daemon=True).start()"
    )
    for rate in "1mbit", "100kbit", "20kbit":
        s.net.narrow("c", rate)
        sleep(60)
        s.net.narrow("c", None)
        s.kept(rate)
    return s


def mix(servers, wardens, lease=30, seed=1, seconds=420):
    """Lanes strike nodes, wardens and links at random. Each client's own silences stay within the promise."""
    s = Stage(servers, wardens, lease)
    names = ["c", "d", "e"]
    end = now() + seconds
    for name in names:
        s.holder(name, settle=0)
    s.steal()

    def client(name, r):
        job = s.holders[name]
        kind = r.choice(["pause", "all", "servers"])
        how = r.choice(["drop", "reset"])
        time = r.uniform(0.5, 1) * s.short
        if kind == "pause":
            job.pause()
            sleep(time)
            job.resume()
        elif kind == "all":
            s.cut_for(time, [name], how=how, one_way=r.random() < 0.3)
        else:
            s.cut_for(r.uniform(5, 50), [name], r.sample(s.N, r.randint(1, servers)), how=how)
        sleep(r.uniform(2, 4))

    def node(_, r):
        stop = harm(s, r.choice(["pause", "cut", "kill"]), r.sample(s.N, r.randint(1, servers)))
        sleep(r.choice([0.2, 2, 8]))
        stop()
        sleep(r.uniform(1, 25))

    def warden(_, r):
        stop = harm(s, r.choice(["pause", "cut", "kill"]), r.sample(s.W, r.randint(1, wardens)))
        sleep(r.choice([0.2, 3, 15, 35]))
        stop()
        sleep(r.uniform(1, 30))

    def lane(step, name):
        r = random.Random(f"{seed}{name}")
        while now() < end:
            step(name, r)

    lanes = [
        threading.Thread(target=lane, args=it) for it in [(client, n) for n in names] + [(node, "n"), (warden, "w")]
    ]
    [it.start() for it in lanes]
    [it.join() for it in lanes]
    sleep(5)
    for name in names:
        s.kept(name, name)
    s.slay("kill", "c")
    return s


def homes(s, name="c"):
    return next(it["servers"] for it in s.status()["clients"] if it["name"] == name)


def few_homes(servers, wardens, lease=30, drain=0):
    """A driver that only joins the group is paused, while its homes lose their memory or are drained."""
    s = Stage(servers, wardens, lease, thief=False)
    job = s.holder(pages=1, group=False, reads=False)
    job("(g := c.join_group('c', timeout=20), run.close())")
    sleep(5)
    mine = homes(s)
    s.say(True, f"homes {mine}")
    job.pause()
    t = now()
    for i in mine[: servers // 2 - 1]:
        if drain:
            s.say(
                True, s.run("server", "drain", i, limit=5)[1][-100:] + s.run("server", "remove", i, limit=5)[1][-100:]
            )
        else:
            s.restart([f"n{i}"], wipe=True)
            s.until("format", "--server", i)
    sleep(max(0, t + s.short - now()))
    job.resume()
    s.say(True, f"paused {now() - t:.0f} s")
    sleep(3)
    s.say((seen := job.attempt("len(again(lambda: g.parcels(timeout=10)))"))[0] == "ok", f"group {seen}")
    return s


def delay(s, host, ms):
    s.net.host(host)
    sh(f"tc qdisc replace dev {s.net.host(host)[2]} root netem delay {ms}ms")


def far_fork(servers, wardens, ms):
    s = Stage(servers, wardens, thief=False)
    proxy = None
    for wait in 0, 1, 3:
        name = f"f{wait}"
        s.signal(s.W, STOP)
        job = s.job("c")
        job(f"(c := keelring.Client(pool, name='{name}'), r := c.grab(100), time.sleep({wait} / 10), fork(100))")
        sleep(ms / 1000)
        s.signal(s.W, CONT)
        sleep(3)
        job.process.kill()
        s.back("fork while the wardens answer late, kill 3 s later", name, 9)
    for n in range(4):
        name = f"pool{n}"
        job = s.job("c")
        job(f"(c := keelring.Client(pool, name='{name}'), [fork(100) for _ in range(16)], r := c.grab(100))")
        sleep(3)
        job.process.kill()
        s.back("16 forks after connect, kill 3 s later", name, 9)
    return s


def cut_at_once(servers, wardens, lease=30):
    """The client is cut from the servers before it can have learnt much."""
    s = Stage(servers, wardens, lease)
    job = s.holders["c"] = s.job("c")
    job("hold('c', 100, group=False)")
    s.steal()
    s.cut_for(lease + 10, s.N, ["c"])
    s.kept("cut just after the first write")
    return s


def paused_grown(servers, lease=30):
    s = Stage(servers, 1, lease)
    job = s.holder(lease=3600)
    job.pause()
    s.start("w1")
    s.start("w2")
    s.voters(3, 30)
    sleep(3)
    s.slay("killed at a breakpoint, after the wardens grew", "c")
    job = s.holder("d", lease=3600)
    job.pause()
    for w in "w0", "w1", "w2":
        s.restart([w])
        sleep(5)
    s.slay("killed at a breakpoint, after a rolling restart", "d")
    return s


def stale_roll(servers, lease=30):
    """A server is down while the wardens are replaced."""
    s = Stage(servers, 3, lease)
    s.holder()
    s.holder("d")
    s.kill("n0")
    for old, new in ("w0", "w3"), ("w1", "w4"):
        s.start(new)
        s.kill(old)
        sleep(20)
    s.start("n0")
    sleep(1)
    s.slay("kill after the server is back", "d")
    s.kept("other")
    s.holder("e")
    s.kill("w2")
    s.slay("kill with the last old one dead", "e")
    return s


def half_links(servers, wardens, lease=30):
    """The client is cut from the servers and from a minority of the wardens, which changes."""
    s = begin(servers, wardens, lease)
    cut = s.net.cut(s.N, ["c"])
    for n in range(6):
        s.cut_for(lease + 3, [s.W[n % wardens]], ["c"])
    s.net.heal(cut)
    s.kept("a changing minority is deaf")
    cut = s.net.cut(s.N, ["c"])
    s.cut_for(lease + 10, s.W[:1], s.W[1:] + ["c"])
    s.net.heal(cut)
    s.kept("one warden alone with the servers")
    cut = s.net.cut(s.N, ["c"])
    for n in range(4):
        s.cut_for(s.short, s.W, ["c"])
        sleep(3)
    s.net.heal(cut)
    s.kept("cuts from all, with 3 s of wardens between")
    for n in range(4):
        s.cut_for(s.short, ["c"])
        sleep(1.5)
    s.kept("cuts from all, with 1.5 s between")
    return s


def kill_pleader(servers, wardens, lease=30):
    s = Stage(servers, wardens, lease)
    s.holder("a", lease=3600)
    s.net.cut(s.N, ["a"])
    sleep(40)
    t = now()
    s.slay("killed while it pleads", "a")
    s.back("its group", "a", 13, t, has=s.has_group)
    s.holder("b")
    s.net.cut(s.N, ["b"])
    sleep(10)
    s.net.cut(["b"])
    s.slay("a pleader's machine dies", "b", lease + 5)
    s.holder("d", lease=3600)
    s.cut_for(20, ["d"])
    sleep(2.5)
    s.slay("killed 2.5 s after a cut of 20 s", "d")
    s.holder("e", lease=3600)
    s.kill("n0")
    s.holders.pop("e").process.kill()
    sleep(70)
    s.start("n0")
    sleep(1)
    s.back("killed in an outage of 70 s", "e", 9)
    s.holder("f")
    s.net.cut(["f"])
    s.holders.pop("f").process.kill()
    t = now()
    sleep(20)
    s.restart(s.N)
    s.back("machine dies, nodes restart", "f", lease + 7, t)
    s.holder("g")
    s.net.cut(["g"])
    s.holders.pop("g").process.kill()
    t = now()
    sleep(20)
    s.restart(s.W[:1])
    s.back("machine dies, one warden restarts", "g", lease + 5, t)
    s.holder("h")
    s.net.cut(["h"])
    s.holders.pop("h").process.kill()
    s.back("machine dies, its group", "h", lease + 9, has=s.has_group)
    job = s.holder("i", lease=3600)
    s.holders.pop("i")
    s.net.cut(s.N, ["i"])
    sleep(1)
    job.attempt("c.close()")
    s.back("closes while cut from the servers", "i", 9)
    return s


def long_outage(servers, wardens, seconds=660):
    s = Stage(servers, wardens)
    s.holder("e", lease=3600)
    s.holder()
    s.kill("n0")
    s.holders.pop("e").process.kill()
    sleep(seconds)
    s.start("n0")
    sleep(1)
    s.back(f"killed in an outage of {seconds} s", "e", 9)
    s.kept("other")
    return s


def few_files(clients, limit):
    """Wardens with a low limit on files, and more clients than they have places."""
    start = Stage.start

    def limited(s, host):
        start(s, host)

    Stage.start = lambda s, host: (
        start(s, host)
        if host[0] == "n"
        else s.procs.__setitem__(
            host,
            s.spawn(
                host,
                [
                    "prlimit",
                    f"--nofile={limit}",
                    _pool.BIN,
                    "warden",
                    "--dir",
                    f"{s.mem}/{host}",
                    "--listen",
                    s.net.ip(host) + ":7420",
                ],
            ),
        )
    )
    s = begin(1, 1, 30)
    crowd = s.job("crowd")
    crowd(f"len(cs := [keelring.Client(pool, name='crowd') for _ in range({clients})])")
    sleep(3)
    s.cut_for(45, s.N, ["c"])
    s.kept("cut in a crowd")
    for n in range(3):
        s.holder(f"k{n}", pages=10)
        s.slay("kill in a crowd", f"k{n}")
    crowd.process.kill()
    return s


def breakpoint_(servers, wardens):
    s = begin(servers, wardens, hold=dict(lease=3600))
    job = s.holders["c"]
    job.pause()
    sleep(100)
    job.resume()
    s.kept("a stop of 100 s")
    job.pause()
    s.restart(s.W)
    s.restart(s.N)
    sleep(60)
    job.resume()
    s.kept("and all restart")
    sleep(3)
    job.pause()
    sleep(50)
    s.say(s.has_pages("c"), "has pages")
    s.slay("kill", "c")
    return s


def added_server(lease=30):
    """The wardens' cards must reach a new server, and a formatted one, before its clients need them."""
    s = begin(3, 3, lease)
    s.restart(s.N[:1], wipe=True)
    s.until("format", "--server", 0)
    job = s.holder("d", settle=0.3, group=False)
    s.cut_for(lease + 10, s.N, ["d"])
    s.kept("cut just after a format", "d")
    return s


def resets_to_wardens(servers, wardens, lease=30):
    """Something resets the client's connections to the wardens again and again, while it pleads or is paused."""
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    cut = s.net.cut(s.N, ["c"])
    for period in 1.5, 0.2:
        end = now() + lease + 8
        while now() < end:
            s.spawn("c", ["ss", "-K", "-t", "dport", "7420"]).wait()
            sleep(period)
    s.net.heal(cut)
    s.kept("resets at the client")
    job.pause()
    for w in s.W:
        s.spawn(w, ["ss", "-K", "-t", "dst", s.net.ip("c")]).wait()
    sleep(s.short - 0.2)
    job.resume()
    s.kept("resets at the wardens, in a pause")
    job.pause()
    for w in s.W:
        s.kill(w, signal.SIGTERM)
        s.start(w)
    sleep(max(0, s.short - 3))
    job.resume()
    s.kept("orderly restart in a pause")
    return s


def new_address(servers, wardens, lease=30):
    """All wardens come back on their directories with other addresses, while the client is cut from the servers."""
    s = begin(servers, wardens, lease)
    cut = s.net.cut(s.N, ["c"])
    sleep(2)
    for w in s.W:
        s.kill(w)
        s.procs[w] = s.spawn(w, [_pool.BIN, "warden", "--dir", f"{s.mem}/{w}", "--listen", s.net.ip(w) + ":7421"])
        sleep(15)
    sleep(lease + 10)
    s.net.heal(cut)
    s.kept("new ports")
    return s


def one_server_cut(servers, wardens, lease=30):
    """The client reaches the other servers, and so sees the wardens change."""
    s = begin(servers, 1, lease)
    cut = s.net.cut(s.N[:1], ["c"])
    s.start("w1")
    s.start("w2")
    sleep(lease + 20)
    s.net.heal(cut)
    s.kept("grown")
    cut = s.net.cut(s.N, ["c"])
    s.kill("w2")
    s.say(True, s.run("warden", "remove", s.net.ip("w2") + ":7420")[1][-80:])
    sleep(lease + 15)
    s.net.heal(cut)
    s.kept("shrunk")
    sleep(2)
    s.slay("kill", "c")
    return s


def joins_while_cut(lease=30):
    """A client's seats are full of strangers' deaths, so seats and their numbers are reused around a pleader."""
    s = Stage(2, 3, lease, flags=("--quarantine-s", 30))
    s.holder()
    s.steal()
    cut = s.net.cut(s.N, ["c"])
    end = now() + 150
    n = 0
    while now() < end:
        n += 1
        s.holder(f"k{n}", settle=0.3, pages=20)
        s.holders.pop(f"k{n}").process.kill()
        t = now()
        sleep(0.7)
    s.back(f"the last of {n}", f"k{n}", 9, t)
    s.net.heal(cut)
    s.kept("pleader")
    s.say(not [it for it in s.status()["clients"] if it["name"][0] == "k" and it["pages"]], "all are back")
    return s


def no_seat_member(lease=30):
    """A member loses its seat on the only server that it has used, by a reboot, and the server is not formatted."""
    s = begin(1, 3, lease)
    job = s.holders["c"]
    job.pause()
    s.restart(s.N, wipe=True)
    sleep(s.short)
    job.resume()
    s.until("format", seconds=40)
    sleep(5)
    s.say(True, str(job("check()")))
    return s


def split_brain(lease=30):
    """Two halves, each with servers, wardens and a client."""
    s = Stage(4, 3, lease)
    s.holder()
    s.holder("d")
    s.steal()
    for how in "drop", "reset":
        s.cut_for(s.short, ["n0", "n1", "w0", "c"], how=how)
        s.kept("c")
        s.kept("d", "d")
        sleep(3)
    s.cut_for(lease + 20, ["n0", "n1", "w0", "c"])
    s.kept("long, the side with most wardens", "d")
    s.say(True, str(s.holders["c"]("check()")))
    return s


def lone_side(lease=30):
    """Most servers are with one warden. The client is with two wardens and one server."""
    s = begin(3, 3, lease)
    s.cut_for(2 * lease + 20, ["n0", "n1", "w0", "thief"])
    s.kept("with most wardens")
    s.cut_for(2 * lease + 20, ["n0", "w0", "w1"])
    s.kept("most wardens with one server of three")
    return s


def upgraded(orderly):
    """A pool of the earlier release, with its default lease, is served by the new programs."""
    new, _pool.BIN = _pool.BIN, os.environ["OLD"] + "/bin/keelring"
    s = Stage(2, 3, 4, thief=False)
    s.short = 20
    for it in s.W + s.N:
        s.kill(it, signal.SIGTERM if orderly else signal.SIGKILL)
    _pool.BIN = new
    for it in s.N + s.W:
        s.start(it)
    s.voters(3, 40)
    s.say(True, str(s.run("upgrade"))[-250:])
    job = s.holder()
    job.pause()
    sleep(20)
    job.resume()
    s.kept("a pause of 20 s")
    s.slay("kill", "c")
    return s


def files_pleading(servers, wardens, lease=4):
    """The client is out of files and cut from the servers, while its connections to the wardens break."""
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    cut = s.net.cut(s.N, ["c"])
    sleep(3)
    job("exhaust()")
    sleep(3)
    for n in range(9):
        s.restart([s.W[n % wardens]])
        sleep(6)
    for n in range(20):
        s.spawn("c", ["ss", "-K", "-t", "dport", "7420"]).wait()
        sleep(1.3)
    sleep(lease + 5)
    s.net.heal(cut)
    s.kept("kept", parts=["pages"])
    return s


def cut_group(servers, wardens, lease=30):
    """The wardens all change while a member is cut from the servers."""
    s = begin(servers, wardens, lease)
    cut = s.net.cut(s.N, ["c"])
    sleep(3)
    for old, new in ("w0", "w3"), ("w1", "w4"), ("w2", "w5"):
        s.start(new)
        s.kill(old)
        sleep(20)
    sleep(lease + 10)
    s.say(s.has_group("c"), "group during the cut")
    s.net.heal(cut)
    s.kept("all replaced")
    return s


def homeless_leader(lease=30):
    """As few_homes, while the leader changes too, and with a chosen lease."""
    s = Stage(12, 3, lease, thief=False)
    job = s.holder(pages=1, group=False, reads=False, lease=300)
    job("(g := c.join_group('c', timeout=20), run.close())")
    sleep(5)
    mine = homes(s)
    job.pause()
    t = now()
    for i in mine:
        s.restart([f"n{i}"], wipe=True)
        s.until("format", "--server", i)
    for w in s.W:
        s.restart([w])
        sleep(4)
    sleep(max(0, t + 80 - now()))
    job.resume()
    sleep(3)
    s.say(
        (seen := job.attempt("len(again(lambda: g.parcels(timeout=10)))"))[0] == "ok",
        f"group after a stop of 80 s under a lease of 300 s {seen}",
    )
    job = s.holder("d", pages=1, reads=False)
    mine = homes(s, "d")
    job.pause()
    for i in mine[:5]:
        s.restart([f"n{i}"], wipe=True)
        s.until("format", "--server", i)
    s.holders.pop("d").process.kill()
    s.back("a seatless member is killed", "d", 13, has=s.has_group)
    return s


WRITER = r"""
def churn(name, count, rest):
    global c
    c = keelring.Client(pool, name=name, timeout=1)
    def loop():
        while True:
            runs = []
            try:
                for _ in range(count): runs.append(c.grab(32, timeout=0.05 if rest > 1 else 8))
            except Exception: pass
            try:
                for _ in range(1 if rest > 1 or not runs else 100000):
                    mine = os.urandom(16) * (32 * 256)
                    for it in runs: it.write(mine)
                    time.sleep(rest)
                    for it in runs: seen["ok" if it.read() == mine else "CORRUPT"] += 1
            except Exception as error: seen[type(error).__name__] += 1; time.sleep(0.05)
            for it in runs: it.close()
            time.sleep(0.3 * (rest > 1))
    threading.Thread(target=loop, daemon=True).start()
"""


def late_writers(lease=4, seed=1, seconds=300):
    """Writers are silenced for about a lease, or evicted, while another client takes and checks every free page."""
    s = Stage(2, 3, lease, thief=False, pages=512, seats=256)
    end = now() + seconds

    def start(name, *args):
        job = s.holders[name] = s.job(name.split("-")[0])
        job(f"exec({WRITER!r}, globals())")
        job(f"churn({name!r}, *{args})")
        return job

    start("taker", 64, 1.5)

    def lane(host):
        r = random.Random(f"{seed}{host}")
        n = 0
        job = start(name := f"{host}-0", 2, 0.01)
        sleep(1)
        while now() < end:
            kind, time = r.choice(["pause", "out", "in", "both", "evict"]), lease + r.uniform(-1, 3)
            if kind == "pause":
                job.pause()
                sleep(time)
                job.resume()
            elif kind == "evict":
                cut = s.net.cut(s.N, [host], one_way=True)
                s.run("evict", name, "--yes")
                s.net.heal(cut)
                sleep(1)
                n += 1
                job("1")
                job.pause()
                job = start(name := f"{host}-{n}", 2, 0.01)
            else:
                s.cut_for(time, *((s.N + s.W, [host]) if kind == "in" else ([host],)), one_way=kind != "both")
            sleep(r.uniform(0.5, 3))

    lanes = [threading.Thread(target=lane, args=[it]) for it in "ab"]
    [it.start() for it in lanes]
    [it.join() for it in lanes]
    total = __import__("collections").Counter()
    for job in s.holders.values():
        job.resume()
        total.update(job("dict(seen)"))
        job.process.kill()
    s.holders.clear()
    s.say("CORRUPT" not in total, str(dict(total)))
    sleep(6)
    return s


def fleet(lease=30):
    """300 clients plead at once, are cut off from all, and are killed at once."""
    s = Stage(2, 3, lease, seats=384, pages=4096, thief=False)
    jobs = [s.job("c") for _ in range(6)]
    for job in jobs:
        job(
            "len(rs := [((c := keelring.Client(pool, name='c', timeout=5)), r := c.grab(1, timeout=30), r.write(b'x')) for _ in range(50)])"
        )
    alive = lambda: sum(job("sum(outcome(lambda: it[1].read(size=1) == b'x') == 'ok' for it in rs)") for job in jobs)
    sleep(3)
    s.cut_for(lease + 15, s.N, ["c"])
    s.say((n := alive()) == 300, f"{n} after pleas")
    s.cut_for(s.short, ["c"])
    s.say((n := alive()) == 300, f"{n} after a cut")
    cut = s.net.cut(s.N, ["c"])
    sleep(5)
    s.restart(s.W)
    sleep(lease + 10)
    s.net.heal(cut)
    s.say((n := alive()) == 300, f"{n} after all wardens restarted")
    sleep(3)
    [job.process.kill() for job in jobs]
    s.back("all killed", "c", 9)
    return s


def forker(period_ms):
    """A server that forks a lasting child all the time, while the wardens restart."""
    s = Stage(1, 3, thief=False)
    for n in range(3):
        job = s.holder(name := f"k{n}", group=False, reads=False)
        job(
            f"threading.Thread(target=lambda: [(fork(45), time.sleep({period_ms} / 1000)) for _ in range(3000 // {period_ms})], daemon=True).start()"
        )
        s.restart(s.W)
        sleep(6)
        s.slay("kill", name)
    return s


def abandoned(lease=30):
    """The client dies while one warden of three is down, and another has just restarted."""
    s = Stage(2, 3, lease)
    s.holder()
    s.holder("d")
    s.kill("w0")
    s.restart(["w1"])
    sleep(2)
    s.slay("kill", "c")
    s.net.cut(["d"])
    s.slay("machine dies", "d", lease + 5)
    s.start("w0")
    s.holder("e")
    s.kill("n1")
    s.holders.pop("e").process.kill()
    t = now()
    sleep(9)
    s.say(not s.status()["servers"][0]["held"], "back on the living server")
    s.start("n1")
    sleep(1)
    s.back("and on the other", "e", 9)
    return s


def wardens_dead(servers, lease=30):
    """No majority for two leases, while the client is cut from the servers and then from everything for 20 s."""
    s = begin(servers, 3, lease)
    cut = s.net.cut(s.N, ["c"])
    s.kill("w1")
    s.kill("w2")
    sleep(2 * lease)
    all_ = s.net.cut(["c"])
    s.start("w1")
    s.start("w2")
    sleep(s.short)
    s.net.heal(all_)
    sleep(lease + 5)
    s.net.heal(cut)
    s.kept("kept")
    return s


def outage_then_pause(servers, wardens, lease=30):
    """Each silence is within the promise, and they follow each other closely."""
    s = begin(servers, wardens, lease)
    job = s.holders["c"]
    s.cut_for(2 * lease, s.N + s.W[:1])
    job.pause()
    sleep(s.short)
    job.resume()
    s.kept("pause at the end of an outage")
    s.signal(s.N, STOP)
    sleep(lease + 10)
    job.pause()
    s.signal(s.N, CONT)
    sleep(s.short)
    job.resume()
    s.kept("pause as the nodes wake")
    cut = s.net.cut(s.N, ["c"])
    s.signal(s.W, STOP)
    sleep(lease + 10)
    job.pause()
    s.signal(s.W, CONT)
    sleep(s.short)
    job.resume()
    sleep(lease)
    s.net.heal(cut)
    s.kept("pause as the wardens wake")
    s.signal(s.N + s.W, STOP)
    job.pause()
    sleep(2 * lease + 10)
    s.signal(s.N + s.W, CONT)
    sleep(s.short)
    job.resume()
    s.kept("all sleep, and the client wakes last")
    return s


name, *args = sys.argv[1].split(",")
_pool.main(lambda _: globals()[name](*map(int, args)).finish())
