"""Judges a record. README.md says what each verdict means, and all that is excused."""

# Each closure here is called before its loop goes on.
# ruff: noqa: B023

import glob
import json
import os
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from cluster import Record

NEVER = float("inf")
BUSY = ("BusyError", "UnreachableError")
# The ways of a put that end with a seal. Only a seal is in doubt, or is refused after it has used its bytes up.
SEALING = ("writer", "pages")
OUTAGES = ("kill", "term", "pause", "drop", "reset", "wipe", "retired", "link", "amnesia")


def lines(path: str) -> Iterator[Record]:
    for line in open(path):
        try:
            yield json.loads(line)
        except ValueError:
            pass


def load(folder: str) -> tuple[list[Record], list[Record]]:
    calls = []
    for path in glob.glob(folder + "/*.jsonl"):
        mine = {}
        for it in lines(path):
            mine.setdefault(it["i"], {"c": os.path.basename(path)[:-6], "t1": NEVER, "r": "unfinished"}).update(it)
        calls += mine.values()
    faults = list(lines(folder + "/faults"))
    for path in glob.glob(folder + "/*.log"):
        text = open(path, errors="replace").read()
        for found in re.finditer("panicked at|Traceback", text):
            faults.append(
                dict(
                    kind="broken" if found[0][0] == "p" else "harness",
                    verdict="crash",
                    t0=0,
                    t1=0,
                    what=os.path.basename(path) + ": " + text[found.start() :][:900],
                )
            )
    return sorted(calls, key=lambda c: c["t0"]), faults


class Judge:
    def __init__(self, calls: list[Record], faults: list[Record]) -> None:
        self.calls, self.faults = calls, faults
        self.judged, self.excused, self.broken = Counter(), Counter(), defaultdict(list)
        self.kind, self.op = defaultdict(list), defaultdict(list)
        for f in faults:
            self.kind[f["kind"]].append(f)
        for c in calls:
            self.op[c["op"]].append(c)
            if c["op"] == "p_reads" and c["r"] == "ok":
                self.op["p_read"] += [
                    {k: c[k] for k in ("c", "i", "t0", "t1")} | {"op": "p_reads", "key": key} | each
                    for key, each in zip(c["keys"], c["each"], strict=False)
                ]
        begin = self.kind["begin"][0]
        self.zero, self.cfg = begin["t0"], begin["cfg"]
        self.outages = [f for f in faults if f["kind"] in OUTAGES]
        self.born = {f["name"]: f for f in self.kind["born"]}
        self.numbers = defaultdict(set)
        for s in self.kind["status"]:
            for x in s["servers"]:
                self.numbers[x["server"]].add(begin["addresses"].get(x["address"]))
        for f in self.kind["broken"]:
            self.verdict(f["verdict"], True, None, f["what"])
        for step in (
            self.each_call,
            self.pages,
            self.streams,
            self.groups,
            self.parcels,
            self.lists,
            self.reclaims,
            self.service,
        ):
            step()

    def verdict(self, name: str, is_bad: object, excuse: Callable[[], object] | None, *evidence: Any) -> None:
        self.judged[name] += 1
        if is_bad:
            if excuse and excuse():
                self.excused[name] += 1
            else:
                self.broken[name].append(evidence)

    def during(self, kind: str | None, t0: float, t1: float) -> list[Record]:
        return [f for f in (self.kind[kind] if kind else self.outages) if f["t0"] <= t1 and f["t1"] >= t0]

    def own(self, c: Record, t0: float, t1: float) -> list[Record]:
        host = c["c"].split("-")[0]
        return [f for f in self.during(None, t0, t1) if host in f["hosts"] + f.get("others", [])] + self.during(
            "stall", t0, t1
        )

    def silences(self, c: Record, t0: float, t1: float) -> list[list[float]]:
        """Trains of the client's own faults, with under 1 s between them, that are longer than its lease survives."""
        trains, born = [], self.born[c["c"]]
        for f in sorted(self.own(c, born["t0"] + 0.3, t1), key=lambda f: f["t0"]):
            if f["kind"] == "link" and not any(h[0] == "w" for h in f["hosts"] + f["others"]):
                continue  # The client can plead.
            if trains and f["t0"] < trains[-1][1] + 1:
                trains[-1][1] = max(trains[-1][1], f["t1"])
            else:
                trains.append([f["t0"], f["t1"]])
        survives = min(born["lease"] - 2, 20)
        return [t for t in trains if t[1] - t[0] > survives and t[1] >= t0 - 1]

    def evicted(self, c: Record) -> bool:
        return any(f["name"] == c["c"] and f["t0"] < c["t1"] for f in self.kind["evict"])

    def double_loss(self, t0: float, t1: float) -> bool:
        wipes = sorted(self.during("wipe", t0, t1), key=lambda f: f["t0"])
        return any(
            a["rack"] != b["rack"] and not any(a["t1"] <= r["t1"] <= b["t0"] for r in self.kind["repaired"])
            for a, b in zip(wipes, wipes[1:], strict=False)
        )

    def doubt(self, t0: float, t1: float) -> bool | None:
        """The wardens lost their disks, or all restarted while a lost server was silent."""
        if self.during("amnesia", t0 - 35, t1):
            return True
        for wipe in self.during("wipe", t0, t1):
            since = wipe["t0"]
            while earlier := [
                f["t0"]
                for f in self.during(None, since - 3, since)
                if set(f["hosts"] + f.get("others", [])) & set(wipe["hosts"]) and f["t0"] < since
            ]:
                since = min(earlier)
            down = {
                h
                for f in self.during(None, since - 6, wipe["t1"])
                if f["kind"] in ("kill", "term")
                for h in f["hosts"]
                if h[0] == "w"
            }
            if len(down) > self.cfg["wardens"] // 2:
                return True

    def each_call(self) -> None:
        for c in self.calls + [c for c in self.op["p_read"] if c["op"] == "p_reads"]:
            if c["op"] in ("read", "s_read", "p_read", "p_reads", "fetch", "tell") and c["r"] == "ok":
                self.verdict("wrong_bytes", "wrong" in c, None, c)
            if c["t1"] == NEVER:
                continue
            t0, t1, r = c["t0"], c["t1"], c["r"]
            if c.get("limit"):

                def paused() -> float:
                    return sum(
                        min(f["t1"], t1) - max(f["t0"], t0)
                        for f in self.own(c, t0, t1)
                        if f["kind"] in ("pause", "stall")
                    )

                self.verdict("deadline", t1 - t0 > c["limit"] + 0.5, lambda: t1 - t0 - paused() < c["limit"] + 0.5, c)
            odd = r not in BUSY + ("ok", "PoolFullError", "LeaseLostError", "ParcelGoneError", "GroupEndedError")
            self.verdict(
                "odd_error",
                odd,
                lambda: {
                    "InDoubtError": c.get("way") in SEALING,
                    "LostError": c.get("way") in SEALING and "the seal was refused" in c["msg"],
                    "EvictedError": self.evicted(c),
                    "LimitError": self.during("limit", t0 - 3, t1)
                    or self.during("limit", 0, t1)
                    and (
                        self.own(c, t0 - 3, t1)
                        or any("--unset" in f["args"] and f["code"] for f in self.kind["command"])
                    ),
                    "UnusableError": self.during("wipe", t0 - 3, t1) or self.during("retired", t0 - 3, t1),
                }.get(r),
                c,
            )
            # A put that seals is several calls, so it has no limit of its own. Its seal has the client's timeout.
            patience = self.cfg.get("timeout", 4) if r == "InDoubtError" else c.get("limit") or 0
            if r in (*BUSY, "InDoubtError") and c["op"] != "grab" and patience > 1:
                self.verdict(
                    "needless_busy",
                    True,
                    lambda: (
                        self.during(None, t0 - 12, t1)
                        or self.during("stall", t0, t1)
                        or self.during("amnesia", t0 - 35, t1)
                        or self.evicted(c)
                        or c["op"] in ("put", "free", "append", "trim")
                        and (
                            self.during("drain", t0, t1)
                            or self.during(None, t0 - 30, t1)
                            or self.cfg["size"] == "40MiB"
                        )
                    ),
                    c,
                )
        for f in self.kind["evict"]:
            for c in (
                self.op["grab"] + self.op["read"] + self.op["write"] + self.op["put"] if f.get("code") == 0 else []
            ):
                if c["c"] == f["name"] and c["t0"] > f["t1"] + 1.5:
                    self.verdict("evicted_goes_on", c["r"] == "ok", None, f, c)

    def pages(self) -> None:
        held, holds = {}, defaultdict(list)
        for c in self.calls:
            if c["op"] == "grab" and c["r"] == "ok":
                held[c["c"], c["h"]] = {"grab": c, "last": c["t1"], "end": None}
                for server in {i >> 24 for i in c.get("ids", [])}:
                    self.guessed(c, server)
            elif c["op"] in ("read", "write", "return") and (it := held.get((c["c"], c["h"]))):
                if c["op"] == "return":
                    it["end"] = c["t0"]
                    continue
                if c["r"] == "ok":
                    it["last"] = c["t0"]
                    if "server" in c:
                        self.guessed(c, c["server"])
                self.verdict(
                    "lease_lost",
                    c["r"] == "LeaseLostError",
                    lambda: self.may_lose(c, it["grab"]["t0"], c["t1"]),
                    it["grab"],
                    c,
                )
        for it in held.values():
            c = it["grab"]
            if "ids" not in c:
                continue
            is_safe = it["end"] and not self.may_lose(c, c["t0"], it["end"])
            for i in c["ids"]:  # After a possible loss, a hold counts up to the last success on that server.
                end = it["end"] if is_safe else it["last"] if i >> 24 == c["ids"][0] >> 24 else 0
                if end > c["t1"]:
                    holds[i].append((c["t1"], end, c))
        for i, spans in holds.items():
            spans.sort(key=lambda s: s[0])
            self.judged["double_hold"] += 1
            for a, b in zip(spans, spans[1:], strict=False):
                self.verdict("double_hold", b[0] < a[1], None, f"page {i >> 24}:{i & 0xFFFFFF}", a[2], b[2])

    def may_lose(self, c: Record, t0: float, t1: float) -> object:
        wipes = [
            f for f in self.during("wipe", t0, t1) if "server" not in c or self.numbers[c["server"]] & set(f["hosts"])
        ]
        return self.silences(c, t0, t1) or wipes or self.evicted(c)

    def guessed(self, c: Record, server: int) -> None:
        out = [
            f
            for f in self.outages
            if f.get("from", NEVER) + 1 < c["t0"]
            and c["t1"] < f["to"]
            and self.numbers[server]
            and self.numbers[server] <= set(f["hosts"])
        ]
        self.verdict("guessed", out, None, c, *out)

    def streams(self) -> None:
        made = {(c["c"], c["h"]): c for c in self.op["stream"]}
        for c in self.op["s_read"]:
            s = made[c["c"], c["h"]]
            self.verdict(
                "stream_lost",
                c["r"] == "LeaseLostError" and c["msg"] in c["said"],
                lambda: (
                    self.silences(c, s["t0"], c["t1"])
                    or self.evicted(c)
                    or (
                        self.double_loss(s["t0"], c["t1"])
                        if s["copies"] == 2
                        else self.during("wipe", s["t0"], c["t1"])
                    )
                ),
                s,
                c,
            )
            if s["copies"] == 2:
                self.verdict(
                    "pair_unreadable",
                    c["r"] in BUSY + ("UnusableError",),
                    lambda: self.two_out(c) or self.expired_in_an_outage(c, s["t0"]),
                    s,
                    c,
                )

    def expired_in_an_outage(self, c: Record, since: float) -> bool:
        """Whether the caller's own silence has cost it its leases, except on a server that has been out ever since."""
        outages = [f for f in self.during(None, c["t0"] - 2, c["t1"]) if any(h[0] == "n" for h in f["hosts"])]
        told = [o["t1"] for o in self.calls if o["c"] == c["c"] and o["r"] == "LeaseLostError"]
        lapses = [end for start, end in self.silences(c, since, c["t1"]) if any(t > start for t in told)]
        return any(f["t0"] < end for f in outages for end in lapses)

    def two_out(self, c: Record) -> bool:
        """Whether the caller was struck itself, or lacked two racks in the call or the 2 s before it."""
        host, out = c["c"].split("-")[0], set()
        for f in self.during(None, c["t0"] - 2, c["t1"]):
            if f["kind"] == "link":
                out |= set(f["others"] if host in f["hosts"] else f["hosts"] if host in f["others"] else [])
            elif host in f["hosts"]:
                return True
            elif f["kind"] != "retired":
                out |= set(f["hosts"])
        return (
            len({int(h[1:]) % (self.cfg["racks"] or 999) for h in out if h[0] == "n"}) > 1
            or self.evicted(c)
            or any(f["t1"] - f["t0"] > 0.3 for f in self.during("stall", c["t0"], c["t1"]))
        )

    def groups(self) -> None:
        """For each membership: from when its group may have ended, and from when it must have."""
        self.joins = {(c["c"], c["h"]): c for c in self.op["join"] if c["r"] == "ok"}
        closes, uses = defaultdict(list), defaultdict(list)
        for c in self.op["close"]:
            closes[c["g"]].append(c)
        for c in self.op["put"] + self.op["list"] + self.op["join"]:
            if c["r"] == "ok":
                uses[c["g"]].append(c["t0"])
        for j in self.joins.values():
            g, keep = j["g"], 900 if j["g"].endswith("lasting") else self.cfg.get("keep", 10)
            over = max((c["t0"] for c in closes[g] if c["r"] == "ok" and c["t1"] < j["t0"]), default=0)
            first = min((c["t0"] for c in closes[g]), default=NEVER)
            # A close does not count if it ended before the join, or is of an earlier group of the name.
            may = [
                c["t0"]
                for c in closes[g]
                if not (c["r"] == "ok" and c["t1"] < j["t0"] or over and self.joins[c["c"], c["h"]]["t1"] < first)
            ]
            seen = j["t0"]
            for t in sorted(uses[g]):
                if seen < t < seen + keep - 1.5:
                    seen = t
            j["may_end"] = min(may + [seen + keep - 1.5])
        for j in self.joins.values():

            def is_mine(k: Record) -> bool:
                return (
                    k is j
                    or max(j["t1"], k["t1"]) < min(j["may_end"], k["may_end"])
                    and not self.during("amnesia", min(j["t0"], k["t0"]) - 35, max(j["t1"], k["t1"]))
                )

            j["closed"] = min(
                (c for c in closes[j["g"]] if c["r"] == "ok" and is_mine(self.joins[c["c"], c["h"]])),
                key=lambda c: c["t1"],
                default=None,
            )
        for c in self.op["put"] + self.op["list"]:
            j = self.joins[c["c"], c["h"]]
            self.verdict(
                "group_ended",
                c["r"] == "GroupEndedError" and c["t1"] < j["may_end"],
                lambda: self.during("amnesia", j["t0"] - 35, c["t1"]),
                j,
                c,
            )
            if j["closed"] and j["closed"]["t1"] < c["t0"]:
                self.verdict("closed_goes_on", c["r"] == "ok", None, j["closed"], c)
            if c["t1"] < j["may_end"]:
                birth = min(uses[c["g"]])
                self.verdict(
                    "false_partly_lost",
                    c["r"] == "ParcelGoneError",
                    lambda: (
                        self.doubt(birth, c["t1"])
                        or self.must_move_lost_bytes(c)
                        or (
                            self.double_loss(birth, c["t1"])
                            if c["g"].startswith("two")
                            else self.during("wipe", birth, c["t1"])
                        )
                    ),
                    j,
                    c,
                )

    def must_move_lost_bytes(self, c: Record) -> object:
        """A `one_server` writer gives `Gone` if its server drains, and its lease there is lost."""
        t0, t1 = c["t0"], c["t1"]
        is_tied = c.get("way") == "writer" and c["one"] and "is gone" in c["msg"]
        return is_tied and self.during("drain", t0, t1) and self.may_lose(c, t0, t1)

    def parcels(self) -> None:
        self.parcel = {}
        for c in self.op["put"]:
            for at, key in enumerate(c["keys"]):
                self.parcel[key] = dict(
                    put=c, at=at, join=self.joins[c["c"], c["h"]], may_free=NEVER, freed=None, gone=None, last_read=None
                )
        for c in self.op["free"]:
            for p in map(self.parcel.get, c["keys"]):
                p["may_free"] = min(p["may_free"], c["t0"])
                if c["r"] == "ok" and (not p["freed"] or c["t1"] < p["freed"]["t1"]):
                    p["freed"] = c
        for c in self.op["p_read"]:
            p = self.parcel[c["key"]]
            if c["r"] == "ParcelGoneError" and "is gone" in c["msg"] and (not p["gone"] or c["t1"] < p["gone"]["t1"]):
                p["gone"] = c
        for c in self.op["p_read"]:
            p = self.parcel[c["key"]]
            put = p["put"]
            if c["t1"] < min(p["may_free"], p["join"]["may_end"]):
                self.verdict(
                    "parcel_gone",
                    c["r"] == "ParcelGoneError",
                    lambda: self.may_be_lost(p, c["t1"]) or "in doubt" in c["msg"] and self.doubt(put["t0"], c["t1"]),
                    put,
                    c,
                )
                if put["copies"] == 2 and put["r"] == "ok" and put["t1"] < c["t0"]:
                    self.verdict(
                        "pair_unreadable", c["r"] in BUSY + ("UnusableError",), lambda: self.two_out(c), put, c
                    )
            if c["r"] == "ok" and c["n"]:
                p["last_read"] = c
                for name, end in (
                    ("risen_after_free", p["freed"]),
                    ("risen_after_close", p["join"]["closed"]),
                    ("risen_after_gone", p["gone"]),
                ):
                    self.verdict(name, end and end["t1"] < c["t0"], None, put, end, c)

    def may_be_lost(self, p: Record, t1: float) -> object:
        put = p["put"]
        if put["copies"] == 2 and put["r"] == "ok":
            return self.double_loss(put["t0"], t1)
        wipes = self.during("wipe", put["t0"], t1)
        if put["one"] and put["r"] == "ok" and not self.during("drain", put["t0"], t1):
            return any(self.numbers[put["servers"][p["at"]]] & set(f["hosts"]) for f in wipes)
        return wipes

    def lists(self) -> None:
        of = defaultdict(list)
        for key, p in self.parcel.items():
            if p["put"]["r"] == "ok":
                of[p["put"]["g"]].append((key, p))
        for c in self.op["list"]:
            if c["r"] != "ok":
                continue
            j, keys = self.joins[c["c"], c["h"]], set(c["keys"])
            twice = [k for k, n in Counter(c["keys"]).items() if n > 1]
            self.verdict(
                "list_wrong",
                c["keys"] != sorted(c["keys"]) or twice,
                None,
                f"order, or twice: {twice}",
                *[self.parcel[k]["put"] for k in twice[:1]],
                c,
            )
            for key, ref in zip(c["keys"], c["refs"], strict=False):
                p = self.parcel.get(key)
                if (
                    not p
                    or p["put"]["g"] != c["g"]
                    or p["put"]["t0"] > c["t1"]
                    or p["put"]["r"] == "ok"
                    and zlib.crc32(p["put"]["refs"][p["at"]].encode()) != ref
                ):
                    self.verdict(
                        "list_wrong", True, None, f"{key} is foreign, or has another reference", p and p["put"], c
                    )
                    continue
                for name, end in (
                    ("list_has_ghost", p["freed"]),
                    ("list_has_ghost", p["join"]["closed"]),
                    ("gone_is_listed", p["gone"]),
                ):
                    self.verdict(name, end and end["t1"] < c["t0"], None, key, p["put"], end, c)
                self.verdict(
                    "refused_put_is_listed",
                    p["put"]["r"] in ("PoolFullError", "LimitError", "GroupEndedError")
                    and p["put"]["way"] != "many"
                    and p["put"]["t1"] < c["t0"]
                    and c["t1"] < j["may_end"],
                    None,
                    p["put"],
                    c,
                )
            for key, p in of[c["g"]]:
                k = p["join"]
                if (
                    p["put"]["t1"] < c["t0"]
                    and c["t1"] < p["may_free"]
                    and (k is j or max(j["t1"], k["t1"]) < min(j["may_end"], k["may_end"]))
                ):
                    later = p["last_read"] if p["last_read"] and p["last_read"]["t0"] > c["t1"] else None
                    self.verdict(
                        "surviving_incomplete" if c["surviving"] else "list_incomplete",
                        key not in keys,
                        lambda: (
                            c["surviving"] and not later and (self.may_be_lost(p, c["t1"]) or c["t1"] > j["may_end"])
                        ),
                        key,
                        p["put"],
                        c,
                        later,
                    )

    def reclaims(self) -> None:
        """A killed client must have left `status` within 9 s, if nothing else was struck."""
        for f in self.kind["emptied"]:
            self.verdict(
                "parts_left",
                f["left"],
                lambda: (
                    self.doubt(0, NEVER)
                    or self.double_loss(0, NEVER)
                    or self.kind["wipe"]
                    and not any(g["name"][:3] == "two" for g in f["left"])
                ),
                f,
            )
        for f in self.kind["kill"]:
            earlier = [b for b in self.kind["born"] if b["hosts"] == f["hosts"] and b["t0"] < f["t0"]]
            if not earlier:
                continue
            # Only a client that has reached the wardens gives up the rest of a longer lease.
            nearby = self.during(None, f["t0"] - 5, f["t0"] + 4)
            blows = [o for o in nearby if o is not f and (o["hosts"][0][0] != "c" or f["hosts"][0] in o["hosts"])]
            lease = earlier[-1]["lease"] if blows or f["t0"] < earlier[-1]["t0"] + 2 else 4
            if s := next((s for s in self.kind["status"] if s["t0"] > f["t0"] + lease + 5.2), None):
                self.verdict(
                    "late_reclaim",
                    any(name == earlier[-1]["name"] and pages for name, pages in s["clients"]),
                    lambda: any(h[0] != "c" for o in self.during(None, f["t0"] - 2, s["t1"]) for h in o["hosts"]),
                    f,
                    f"status at {s['t0'] - self.zero:.1f}",
                )

    def service(self) -> None:
        """While at most one rack is out, or one of three wardens, the rest of the pool must serve."""
        for c in self.op["grab"] + self.op["append"] + self.op["put"] + self.op["list"] + self.op["join"]:
            if c["t1"] == NEVER:
                continue
            t0, t1 = c["t0"], c["t1"]
            self.verdict(
                "lease_lost", c["r"] == "LeaseLostError", lambda: self.may_lose(c, self.born[c["c"]]["t0"], t1), c
            )

            def is_troubled() -> object:
                out = self.during(None, t0 - 3, t1)
                wardens = [
                    f
                    for f in self.during(None, t0 - 6, t1)
                    if any(h[0] == "w" for h in f["hosts"] + f.get("others", []))
                ]
                needs_wardens = c["op"] in ("put", "list", "join")
                return (
                    self.two_out(c)
                    or self.own(c, t0 - 3, t1)
                    or self.cfg["size"] == "40MiB"
                    or self.during("limit", t0 - 3, t1)
                    or needs_wardens
                    and (
                        self.during("amnesia", t0 - 35, t1)
                        or wardens
                        and (
                            self.cfg["wardens"] < 3
                            or len(wardens) > 1
                            or wardens[0]["kind"] == "link"
                            or wardens[0]["t0"] > t1 - 5
                        )
                        or any(
                            w["kind"] in ("kill", "term")
                            and len(w["hosts"]) * 2 > self.cfg["wardens"]
                            and w["hosts"][0][0] == "w"
                            for f in out
                            for w in self.during(None, f["t0"] - 3, t1)
                        )
                    )
                    or (c["op"] in ("put", "grab") and any(f["t0"] > t0 - 1 for f in out))
                )

            if (c.get("limit") or 0) >= 0.5:
                self.verdict(
                    "not_serving",
                    c["r"] in BUSY + ("UnusableError",) and (c["op"] != "list" or c["g"][:3] == "two"),
                    is_troubled,
                    c,
                )

            def is_short() -> bool:
                near = self.during("status", t0 - 5, t1 + 5)

                def lenders(s: Record) -> set[int]:
                    return {x["server"] for x in s["servers"] if (x["free"] or 0) > 4000 and not x["draining"]}

                return not near or any(len(lenders(s)) < 3 for s in near)

            if not self.cfg.get("is_scarce"):  # There the pool fills between two looks, and `false_empty` is exact.
                self.verdict("false_full", c["r"] == "PoolFullError", is_short, c)

    def show(self, it: Any) -> str:
        if not isinstance(it, dict):
            return str(it)[:2500]

        def short(v: object) -> object:
            return f"[{len(v)}]" if isinstance(v, list) and len(v) > 9 else v

        rest = " ".join(
            f"{k}={short(v)}"
            for k, v in it.items()
            if k not in ("t0", "t1", "refs", "closed", "may_end", "said", "from", "to", "i", "each")
        )
        return f"{it['t0'] - self.zero:.3f}..{it['t1'] - self.zero:.3f} {rest}"


def report(folder: str, j: Judge) -> int:
    struck = sum(f["kind"] in OUTAGES + ("drain", "evict", "limit") for f in j.faults)
    done = sum(c["r"] == "ok" for c in j.calls)
    print(f"== {os.path.basename(folder)}: {len(j.calls)} calls, {done} succeeded, {struck} faults")
    print("   judged/excused: " + " ".join(f"{name}={n}/{j.excused[name]}" for name, n in sorted(j.judged.items())))
    for name, cases in j.broken.items():
        kinds = defaultdict(list)
        for case in cases:
            last = next((it for it in case[::-1] if isinstance(it, dict)), {})
            kinds[last.get("op"), last.get("r")].append((case, last))
        for kind, some in kinds.items():
            seconds = sorted({int(last["t0"] - j.zero) for _, last in some if last})
            print(f" BROKEN {name} {kind}: {len(some)} times, in seconds {seconds[:25]}")
            for case, _ in some[: int(os.environ.get("SHOW", 1))]:
                for it in case:
                    if it:
                        print("      " + j.show(it))
    if os.environ.get("FAULTS"):
        for f in sorted(j.faults, key=lambda f: f["t0"]):
            if f["kind"] not in ("status", "begin", "born", "hiccup"):
                print("   " + j.show(f)[:230], f.get("said", "")[-150:] if f.get("code") else "")
    for f in j.kind["harness"][:3]:
        print(" SET-UP", f["what"])
    return 1 if j.broken else 2 if j.kind["harness"] or not j.kind["end"] else 0
