"""Volumes, and ways to fill and read a pool."""
import collections
from _pool import *
TERM = signal.SIGTERM
os.environ.pop("KEELRING_ENDS_WITH_POD", None)  # A volume outlasts its pod.

def sh(*line):
    subprocess.run(list(map(str, line)), check=True)

def attempt(call, *args, **options):
    import keelring
    try:
        return call(*args, **options)
    except keelring.KeelringError as error:
        return error

def show(it):
    return f"{type(it).__name__}({str(it)[:110]})" if isinstance(it, Exception) else repr(it)[:110]

class Volumes(Pool):
    """Each region lies on a volume, which is a bind mount on a folder of the pool."""
    def __init__(self, servers=3, start=True, wardens=1, **options):
        super().__init__(servers, start=False, size="32MiB", **options)
        for it in range(servers):
            (self.dir / f"device{it}").mkdir(), (self.dir / f"volume{it}").mkdir()
        if start:
            for it in range(servers):
                self.mount(it), self.start_node(it)
            self.found(wardens)

    def found(self, wardens=1):
        self.must("format", "--seats", 64)
        for it in range(wardens):
            self.start_warden(it)
        if wardens:
            self.await_wardens(wardens)

    def region(self, node):
        return self.dir / f"volume{node}/region"

    def mount(self, node):
        sh("mount", "--bind", self.dir / f"device{node}", self.region(node).parent)
        self.mounts.append(self.region(node).parent)

    def unmount(self, node):
        sh("umount", self.region(node).parent)
        self.mounts.remove(self.region(node).parent)

def fill(group, servers, count=30, **options):
    made = {}
    while len(made) < count or not set(servers) <= {it.server for it in made}:
        assert len(made) < 3000
        data = os.urandom(9000)
        made[group.put(data, key=os.urandom(6), one_server=True, **options)] = data
    return made

def read_all(client, made, patience=0):
    def count():
        got = attempt(client.read_parcels, [(it, 0, it.nbytes) for it in made], return_exceptions=True, timeout=3)
        got = [got] * len(made) if isinstance(got, Exception) else got
        return dict(collections.Counter(type(it).__name__ if isinstance(it, Exception) else "whole" if it == made[ref] else "wrong" for ref, it in zip(made, got)))
    if patience:
        sleep_until(lambda: set(count()) <= {"whole", "ParcelGoneError"}, patience)
    return count()

def read_pages(pages, data):
    got = attempt(pages.read)
    return type(got).__name__ if isinstance(got, Exception) else "whole" if got == data else "wrong"
