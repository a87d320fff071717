"""One client process. It records every call before and after it: client.py POOL DIR NAME SEED SETTINGS"""

# Each closure here is called before its loop goes on.
# ruff: noqa: B023

import ctypes
import itertools
import json
import os
import random
import sys
import threading
import time
import zlib
from collections.abc import Callable
from typing import Any

import keelring
from cluster import Record

pool, folder, name, seed, cfg = *sys.argv[1:5], json.loads(sys.argv[5])
now, serials = time.monotonic, itertools.count()
CHUNK = 512 << 10
BLOB = random.Random(1).randbytes(12 << 20)
TIMEOUT = 30 if cfg.get("c") else cfg.get("timeout", 4)  # The C clients keep the default deadline.
log = os.open(f"{folder}/{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
board = os.open(f"{folder}/board", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def note(fd: int, it: Record) -> None:
    os.write(fd, (json.dumps(it) + "\n").encode())


def stopping() -> bool:
    return os.path.exists(f"{folder}/stop") or os.path.exists(f"{folder}/stop-{name}") or evicted


evicted = False


def data(key: str, start: int, size: int) -> bytes:
    at = zlib.crc32(key.encode()) % (4 << 20) + start
    return BLOB[at : at + size]


def differ(got: Any, want: Any) -> Record:
    if got == want:
        return {}
    at = next((i for i in range(min(len(got), len(want))) if got[i] != want[i]), -1)
    found, due = (BLOB.find(bytes(it[at : at + 16])) for it in (got, want))
    return {"wrong": f"{len(got)} bytes for {len(want)}; from {at} on, the blob's at {found} for those at {due}"}


def error(e: BaseException) -> Record:
    return {"r": type(e).__name__, "msg": str(e)[:230]}


def call(
    op: str, function: Callable[[], Any], tell: Callable[[Any], Record] | None = None, **args: Any
) -> tuple[BaseException | None, Any]:
    global evicted
    i = next(serials)
    note(log, {"i": i, "op": op, "t0": now(), "limit": TIMEOUT, **args})
    try:
        value = function()
    except BaseException as e:
        note(log, {"i": i, "t1": now(), **error(e)})
        evicted = evicted or isinstance(e, keelring.EvictedError) and random.random() < 0.1
        time.sleep(0.03)
        return e, None
    t1 = now()
    note(log, {"i": i, "t1": t1, "r": "ok", **(tell(value) if tell else {})})
    return None, value


def size_of(rng: random.Random) -> int:
    kind = rng.random()
    return (
        rng.choice([0, 1, 4095, 4096, 4097])
        if kind < 0.1
        else rng.randrange(1, 40000)
        if kind < cfg.get("small", 0.8)
        else rng.randrange(1, 600000)
        if kind < 0.95
        else rng.randrange(1 << 20, 3 << 20)
    )


def pages(rng: random.Random) -> None:
    held = []
    while not stopping():
        time.sleep(rng.random() * cfg["pace"])
        if len(held) < 2 or len(held) < 8 and rng.random() < 0.2:
            count, h = rng.choice([1, 2, 7, 40, 200]), next(serials)
            e, run = call("grab", lambda: client.grab(count, timeout=0.5), h=h, limit=0.5)
            if not e:
                held.append((h, run, bytearray(count * 4096), []))
            continue
        it = h, run, model, doubts = rng.choice(held)
        a = rng.randrange(len(model))
        b = rng.randrange(a, len(model)) + 1
        kind = rng.random()
        if doubts or kind < 0.4:
            a, b = doubts.pop() if doubts else (a, b)  # A failed write is overwritten with other bytes.
            new = data(f"{name}{next(serials)}", 0, b - a)
            e, _ = call("write", lambda: run.write(new, offset=a), h=h)
            model[a:b] = new
            if e:
                doubts.append((a, b))
        elif kind < 0.85:
            e, _ = call("read", lambda: run.read(offset=a, size=b - a), lambda got: differ(got, model[a:b]), h=h)
        else:
            held.remove(it)
            call("return", rng.choice([run.close, run.return_confirmed]), h=h)
            continue
        if isinstance(e, keelring.LostError):
            held.remove(it)
            run.close()


def streams(rng: random.Random) -> None:
    held = []
    while not stopping():
        time.sleep(rng.random() * cfg["pace"])
        if len(held) < 3:
            h, copies = next(serials), rng.choice([1, 2, 2])
            overflow = folder if rng.random() < 0.2 else None
            e, s = call("stream", lambda: client.stream(copies=copies, overflow=overflow), h=h, copies=copies)
            if not e:
                held.append(
                    {"h": h, "s": s, "n": 0, "rd": s.reader(), "end": now() + rng.choice([2, 10, 60, 200]), "lost": 0}
                )
            continue
        it = rng.choice(held)
        h, s = it["h"], it["s"]
        key = f"{name}s{h}"
        kind = rng.random()
        if now() > it["end"] or it["lost"] > 3:
            held.remove(it)
            it["rd"].close()
            call("s_close", s.close, h=h)
        elif kind < 0.4 and it["n"] < 2 << 20:
            n = rng.choice([10, 5000, 100000, 700000])
            limit = TIMEOUT * -(-n // CHUNK)  # Each chunk of a long append has the whole time.
            e, _ = call("append", lambda: s.write(data(key, it["n"], n)), h=h, limit=limit)
            it["n"] += 0 if e else n
            if e:
                call(
                    "tell",
                    s.tell,
                    lambda at: (
                        {} if at == it["n"] else {"wrong": f"a failed append moved the end from {it['n']} to {at}"}
                    ),
                    h=h,
                )
        elif kind < 0.5:
            call("trim", s.trim, h=h)
        else:
            if rng.random() < 0.3:
                it["rd"].close()
                it["rd"] = s.reader()
            a = rng.randrange(it["n"] + 1)
            n = rng.choice([100, 9000, 300000])
            it["rd"].seek(a)
            said = []
            for _ in range(4):  # Bytes are lost only if a read names the same lease again.
                e, _ = call(
                    "s_read",
                    lambda: it["rd"].read(n),
                    lambda got: differ(got, data(key, a, min(n, it["n"] - a))),
                    h=h,
                    said=said,
                )
                if not isinstance(e, keelring.LeaseLostError):
                    break
                if str(e)[:230] in said:
                    it["lost"] += 4
                    break
                said.append(str(e)[:230])


known, freed, tail, lock, handles = [], [], open(f"{folder}/board"), threading.Lock(), {}
rest, heard = "", set()


def catch_up() -> None:
    global rest
    with lock:
        *lines, rest = (rest + tail.read()).split("\n")
        for line in lines:
            it = json.loads(line)
            if "free" in it:
                gone = set(it["free"])
                freed.extend(p for p in known if p["key"] in gone)
                known[:] = [p for p in known if p["key"] not in gone]
            elif it["key"] not in heard:
                known.append(it)
                heard.add(it["key"])


def group_of(rng: random.Random) -> tuple[str, int, keelring.Group] | None:
    """Lasting groups are never closed. The others change their names as time passes, and are closed or abandoned."""
    kind = rng.choice(cfg.get("kinds", ["two", "two", "one", "mix"]))
    epoch = int(now() / cfg.get("epoch", 12))
    g = f"{kind}-lasting" if rng.random() < cfg.get("lasting", 0.55) else f"{kind}-{epoch - rng.randrange(2)}"
    for old in [old for old in list(handles) if not old.endswith("lasting") and int(old.split("-")[1]) < epoch - 1]:
        if (it := handles.pop(old, None)) and rng.random() < 0.3:
            call("close", it[1].close, g=old, h=it[0])
    if not (it := handles.get(g)):
        h, keep = next(serials), 900 if g.endswith("lasting") else cfg.get("keep", 10)
        e, group = call("join", lambda: client.join_group(g, keep=keep), g=g, h=h, keep=keep)
        if e:
            return None
        it = handles[g] = h, group
    return g, *it


def sealing(group: keelring.Group, key: str, size: int, rng: random.Random, **options: Any) -> keelring.ParcelRef:
    with group.writer(**options) as writer:
        at = 0
        for n in sorted(rng.randrange(size + 1) for _ in range(2)) + [size]:
            for attempt in range(2):
                try:
                    writer.write(data(key, at, n - at))
                    break
                except (keelring.BusyError, keelring.LeaseLostError, keelring.PoolFullError):
                    if attempt:
                        raise
            at = n
            time.sleep(rng.choice([0, 0, 0, 0, 0.05, 0.5]) * rng.random())
        return writer.seal(key=key.encode())


def from_pages(group: keelring.Group, key: str, size: int) -> keelring.ParcelRef:
    with client.grab(size // 4096 + 1, timeout=1) as run:
        run.write(data(key, 0, size))
        return group.seal(run, size, key=key.encode())


def read(p: Record, rng: random.Random, whole: bool = False) -> BaseException | None:
    ref = keelring.ParcelRef(p["ref"])
    a = 0 if whole or rng.random() < 0.5 else rng.randrange(p["size"] + 1)
    n = p["size"] - a if whole or rng.random() < 0.7 else rng.randrange(p["size"] - a + 1)

    def opened() -> None:
        with client.open_parcel(ref) as reader:
            reader.seek(a)
            return reader.read(n)

    way = rng.random() < 0.2 and not whole
    return call(
        "p_read",
        opened if way else lambda: client.read_parcel(ref, offset=a, size=n),
        lambda got: differ(got, data(p["key"], a, n)),
        key=p["key"],
        at=a,
        n=n,
        **({"limit": None} if way else {}),
    )[0]


def listing(g: str, h: int, group: keelring.Group, surviving: bool) -> tuple[BaseException | None, Any]:
    e, got = call(
        "list",
        lambda: group.parcels(surviving=surviving),
        lambda got: {"keys": [k.decode() for k, _ in got], "refs": [zlib.crc32(str(r).encode()) for _, r in got]},
        g=g,
        h=h,
        surviving=surviving,
    )
    catch_up()
    for key, ref in got or []:  # The parcel of a failed or unfinished put must be whole too.
        if key.decode() not in heard:
            note(board, {"key": key.decode(), "size": ref.nbytes, "ref": str(ref), "g": g})
    return e, got


def parcels(rng: random.Random) -> None:
    while not stopping():
        time.sleep(rng.random() * cfg["pace"])
        catch_up()
        kind = rng.random()
        if kind < 0.62:
            if not (it := group_of(rng)):
                continue
            g, h, group = it
            if kind < 0.55:
                copies = {"two": 2, "one": 1, "mix": rng.choice([1, 2])}[g[:3]]
                way = rng.choice(["put", "put", "put", "many", "writer"] + ["pages"] * (copies == 1))
                keys = [f"{name}.{next(serials)}" for _ in range(rng.randrange(2, 6) if way == "many" else 1)]
                sizes, limit = (
                    [size_of(rng) for _ in keys],
                    rng.choice([TIMEOUT] * 8 + [0.002, 0.02]) if way in ("put", "many") else TIMEOUT,
                )
                options = dict(copies=copies, one_server=way != "pages" and rng.random() < 0.3, timeout=limit)
                e, refs = call(
                    "put",
                    {
                        "put": lambda: [group.put(data(keys[0], 0, sizes[0]), key=keys[0].encode(), **options)],
                        "many": lambda: group.put_many(
                            [data(k, 0, n) for k, n in zip(keys, sizes, strict=False)],
                            keys=[k.encode() for k in keys],
                            **options,
                        ),
                        "writer": lambda: [sealing(group, keys[0], sizes[0], rng, **options)],
                        "pages": lambda: [from_pages(group, keys[0], sizes[0])],
                    }[way],
                    lambda refs: {"refs": list(map(str, refs)), "servers": [r.server for r in refs]},
                    g=g,
                    h=h,
                    keys=keys,
                    sizes=sizes,
                    way=way,
                    copies=copies,
                    one=options["one_server"],
                    limit=limit if way == "put" else None,
                )
                for k, n, ref in zip(keys, sizes, refs or [], strict=False):
                    note(board, {"key": k, "size": n, "ref": str(ref), "g": g})
            elif kind < 0.617 or g.endswith("lasting"):
                e, _ = listing(g, h, group, rng.random() < 0.3)
            else:
                call("close", group.close, g=g, h=h)
                handles.pop(g, None)
                continue
            if isinstance(e, keelring.GroupEndedError):
                handles.pop(g, None)
        elif len(known) > cfg.get("parcels", 300):
            with lock:
                some = rng.sample(known[40:], rng.choice([1, 1, 3, 9]))
            limit = rng.choice([TIMEOUT] * 8 + [0.001, 0.02])
            e, _ = call(
                "free",
                lambda: client.free_parcels(*(keelring.ParcelRef(p["ref"]) for p in some), timeout=limit),
                keys=[p["key"] for p in some],
                limit=limit,
            )
            if not e or rng.random() < 0.3:
                note(board, {"free": [p["key"] for p in some]})


def reads(rng: random.Random) -> None:
    while not stopping():
        time.sleep(rng.random() * cfg["pace"] / 2)
        catch_up()
        with lock:

            def pick() -> Record:
                return rng.choice(
                    known if rng.random() < 0.65 or not freed else freed[-30:] if rng.random() < 0.6 else freed
                )

            some = [pick() for _ in range(6)] if known else []
        if not some:
            continue
        if rng.random() < 0.8:
            read(some[0], rng)
        else:
            call(
                "p_reads",
                lambda: client.read_parcels(
                    [(keelring.ParcelRef(p["ref"]), 0, p["size"]) for p in some], return_exceptions=True
                ),
                lambda got: {
                    "each": [
                        {"n": p["size"], "at": 0}
                        | (
                            error(x)
                            if isinstance(x, BaseException)
                            else {"r": "ok"} | differ(x, data(p["key"], 0, p["size"]))
                        )
                        for p, x in zip(some, got, strict=False)
                    ]
                },
                keys=[p["key"] for p in some],
            )


def census(rng: random.Random) -> None:
    """After the faults: read every parcel, and list and close every group."""
    catch_up()
    end = now() + 25
    for p in known + freed[::-1]:
        if now() < end and not cfg.get("closes"):
            read(p, rng, whole=True)
    for g in cfg["groups"]:
        h = next(serials)
        e, group = call("join", lambda: client.join_group(g), g=g, h=h, keep=0)
        if not e:
            listing(g, h, group, False)
            for key, ref in listing(g, h, group, True)[1] or []:
                read({"key": key.decode(), "size": ref.nbytes, "ref": str(ref)}, rng, whole=True)
                call("free", lambda: client.free_parcels(ref), keys=[key.decode()])
            if cfg.get("closes", True):
                call("close", group.close, g=g, h=h)


def c_pages(rng: random.Random) -> None:
    """Through the C library, which shows the ids of pages."""

    class Page(ctypes.Structure):
        _fields_ = [(n, ctypes.c_uint32) for n in "server index lease entry serial".split()]

    names = {
        1: "PoolFullError",
        2: "BusyError",
        3: "UnreachableError",
        4: "PoolFullError",
        5: "LeaseLostError",
        7: "UnusableError",
        15: "LimitError",
        16: "EvictedError",
    }

    def c(function: str, *args: Any) -> None:
        if status := getattr(lib, "keelring_" + function)(*args):
            raise getattr(keelring, names.get(status, "KeelringError"))(
                f"{status}: {lib.keelring_last_error().decode()}"
            )

    size, held = ctypes.c_size_t, []
    while not stopping():
        time.sleep(rng.random() * cfg["pace"] / 2)
        if len(held) < 6:
            run, got, h = (Page * rng.choice([1, 16, 128]))(), size(), next(serials)
            e, _ = call(
                "grab",
                lambda: c("grab_up_to", pointer, ctypes.c_uint64(100000), run, size(len(run)), ctypes.byref(got)),
                lambda _: {"ids": [p.server << 24 | p.index for p in run[: got.value]]},
                h=h,
                limit=0.1,
            )
            if not e:
                held.append([h, run, got.value, bytes(4096)])
            continue
        it = h, run, count, model = held[0 if rng.random() < 0.1 else rng.randrange(2, 6)]
        kind, into = rng.random(), ctypes.create_string_buffer(4096)
        if model is None or kind < 0.3:
            new = data(f"{name}{next(serials)}", 0, 4096)
            e, _ = call("write", lambda: c("write", run[0], size(0), new, size(4096)), h=h, server=run[0].server)
            it[3] = None if e else new
        else:
            e, _ = call(
                "read",
                lambda: c("read", run[0], size(0), into, size(4096)),
                lambda _: differ(into.raw, model),
                h=h,
                server=run[0].server,
            )
        if isinstance(e, keelring.LostError) or rng.random() < (0.02 if it is held[0] else 0.4):
            held.remove(it)

            def give() -> None:
                for page in run[:count]:
                    lib.keelring_return_pages(ctypes.byref(page), size(1))

            call("return", give, h=h)
        if rng.random() < 0.005:
            rng.shuffle(held)


if cfg.get("c"):
    lib, pointer = ctypes.CDLL(os.environ["KEELRING_PREFIX"] + "/lib/libkeelring.so"), ctypes.c_void_p()
    lib.keelring_last_error.restype = ctypes.c_char_p
    while lib.keelring_connect(pool.encode(), None, ctypes.byref(pointer)):
        time.sleep(0.3)
    jobs, close = [c_pages] * 2, lambda: lib.keelring_close(pointer)
else:
    client = None
    while not client:
        _, client = call(
            "connect",
            lambda: keelring.Client(
                pool, name=name, timeout=TIMEOUT, lease=cfg.get("lease", 0), patient_transfers=cfg.get("patient", False)
            ),
            limit=None,
        )
    jobs, close = (
        [census]
        if "groups" in cfg
        else [globals()[job] for job in cfg.get("jobs", "pages streams parcels parcels parcels reads reads").split()],
        client.close,
    )
threads = [threading.Thread(target=job, args=[random.Random(f"{seed}{name}{i}")]) for i, job in enumerate(jobs)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
while "groups" not in cfg and os.path.exists(f"{folder}/stay"):
    time.sleep(0.1)
call("quit", close, limit=None)
os._exit(0)
