"""Parcels whose bytes follow from their keys, and a process that holds plain pages."""

import hashlib
import subprocess
import sys

import keelring

HOLDER = """
import keelring, sys
client, runs, mark = keelring.Client(sys.argv[1], name=sys.argv[2]), [], sys.argv[2].encode()[:1]
for line in sys.stdin:
    if line.startswith("fill"):
        for count in (256, 16, 1):
            try:
                while sum(map(len, runs)) + count <= int(line.split()[1]):
                    runs.append(run := client.grab(count, timeout=1.5))
                    run.write(mark * run.nbytes)
            except keelring.KeelringError:
                pass
        print(sum(map(len, runs)), flush=True)
    else:
        print(sum(len(it) - it.count(mark) for it in (run.read() for run in runs)) // 4096, flush=True)
"""


def data(key, size):
    return (hashlib.sha256(key.encode()).digest() * (size // 32 + 1))[:size]


def attempt(call, *args, **options):
    """Gives the call's result, or the name of its error."""
    try:
        return call(*args, **options)
    except keelring.KeelringError as error:
        return type(error).__name__


def put(group, count, size, copies=1):
    keys = (f"{group.name}-{number}" for number in range(count))
    return {key: group.put(data(key, size), key=key.encode(), copies=copies) for key in keys}


def read(client, key, reference, timeout=3):
    """Gives "right", "wrong" or the name of the error."""
    got = attempt(client.read_parcel, reference, timeout=timeout)
    return got if isinstance(got, str) else "right" if got == data(key, reference.nbytes) else "wrong"


def listed(group, **options):
    """Gives the number of a group's parcels, or the name of the error."""
    got = attempt(group.parcels, timeout=3, **options)
    return got if isinstance(got, str) else len(got)


class Holder:
    """`ask("fill N")` grabs and writes up to N pages. `ask("check")` counts those that have other bytes."""

    def __init__(self, pool, name):
        line = [sys.executable, "-c", HOLDER, pool.file, name]
        self.child = subprocess.Popen(
            line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
        )
        pool.children.append(self.child)

    def ask(self, what):
        print(what, file=self.child.stdin, flush=True)
        return int(self.child.stdout.readline())
