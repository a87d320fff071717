"""Spoils a record of `calm` in one way for each verdict, and shows that the judge notices."""

import zlib
from collections.abc import Callable
from typing import Any

import judge
from cluster import Record


def misjudged_puts(j: judge.Judge, put: Record) -> list[str]:
    """Judges each failed put alone, since another forgery could hide that it passes."""
    plain = [f for f in j.faults if f["kind"] in ("begin", "born")]
    during = dict(hosts=["n0"], t0=put["t0"], t1=put["t1"])
    outage, drain = during | dict(kind="kill"), during | dict(kind="drain")
    eviction = during | dict(kind="evict", name=put["c"])
    wrong = []
    for way, error, message, faults, due in (
        ("writer", "InDoubtError", "", [outage], []),
        ("pages", "InDoubtError", "", [outage], []),
        ("writer", "InDoubtError", "", [], ["needless_busy"]),
        ("put", "InDoubtError", "", [outage], ["odd_error"]),
        ("many", "InDoubtError", "", [outage], ["odd_error"]),
        ("writer", "LostError", "the seal was refused", [], []),
        ("writer", "LostError", "the seal has not finished", [outage], ["odd_error"]),
        ("writer", "ParcelGoneError", "is gone", [drain, eviction], []),
        ("writer", "ParcelGoneError", "is gone", [drain], ["false_partly_lost"]),
        ("writer", "ParcelGoneError", "is gone", [eviction], ["false_partly_lost"]),
        ("put", "ParcelGoneError", "is gone", [drain, eviction], ["false_partly_lost"]),
    ):
        calls = [j.joins[put["c"], put["h"]], put | dict(way=way, one=True, r=error, msg=message, limit=None)]
        if (found := [*judge.Judge(calls, plain + faults).broken]) != due:
            wrong.append(f"{error} by way of {way} broke {found}, and not {due}")
    return wrong


def main(folder: str) -> int:
    calls, faults = judge.load(folder)
    j = judge.Judge(calls, faults)

    def pick(op: str, test: Callable[[Record], bool] = lambda c: True) -> Record:
        return next(c for c in j.op[op] if c["r"] == "ok" and c["op"] == op and test(c))

    p = next(
        p
        for p in j.parcel.values()
        if p["put"]["g"] == "two-lasting"
        and p["put"]["r"] == "ok"
        and p["last_read"]
        and p["freed"]
        and p["may_free"] > j.zero + 10
    )
    put, key, end = p["put"], p["put"]["keys"][p["at"]], j.kind["end"][0]["t0"]

    def at(c: Record, t: float, /, **more: Any) -> Record:
        return c | {"t0": t, "t1": t + 0.001} | more

    read, t = p["last_read"] | {"op": "p_read"}, put["t1"] + 1
    listing = dict(op="list", c=put["c"], h=put["h"], g=put["g"], r="ok", surviving=False, keys=[], refs=[])
    ref, grab = zlib.crc32(put["refs"][p["at"]].encode()), pick("grab", lambda c: "ids" in c)
    calls += [
        at(read, t, wrong="forged"),
        at(read, t, r="CorruptError"),
        at(read, t, r="BusyError", limit=4),
        at(read, t, t1=t + 9, limit=4),
        at(read, t, r="ParcelGoneError", msg="is gone"),
        at(read, end),
        at(listing, t),
        at(listing, t, surviving=True),
        at(listing, t, keys=["x"], refs=[0]),
        at(listing, end, keys=[key], refs=[ref]),
        at(listing, t, r="GroupEndedError"),
        at(listing, t, r="ParcelGoneError"),
        at(listing, t, r="BusyError", limit=4),
        at(listing, t, r="LeaseLostError"),
        at(put, t, r="PoolFullError", way="put", keys=["y"]),
        at(listing, t + 1, keys=["y"], refs=[0]),
        pick("s_read") | dict(r="LeaseLostError", msg="m", said=["m"]),
        at(grab, end + 22, h=-3),
    ]
    for h in -1, -2:
        calls += [at(grab, t, h=h), at(grab, t + 1, h=h, op="return")]

    def fault(kind: str, t: float, **more: Any) -> Record:
        return dict(kind=kind, t0=t, t1=t) | more

    faults += [
        fault("evict", end + 10, name=grab["c"], code=0),
        fault("emptied", end, left=[{"name": "two-lasting"}]),
        fault("pause", end + 20, hosts=[f"n{grab['ids'][0] >> 24}"], **{"from": end + 20, "to": end + 25}),
        fault("kill", end, hosts=[grab["c"].split("-")[0]]),
        fault("status", end + 10, servers=[], clients=[(grab["c"], 5)]),
    ]
    spoiled = judge.Judge(sorted(calls, key=lambda c: c["t0"]), [f for f in faults if f["kind"] != "stall"])
    missed = [name for name in spoiled.judged if len(spoiled.broken[name]) <= len(j.broken[name])]
    print(f"{len(spoiled.judged) - len(missed)} of {len(spoiled.judged)} verdicts failed; missed: {missed}")
    print(f"misjudged puts: {(wrong := misjudged_puts(j, put))}")
    return int(bool(missed or wrong))
