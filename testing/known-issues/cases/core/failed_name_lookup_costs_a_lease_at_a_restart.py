"""Promises: a node's restart costs no lease and no page.

Symptom: the pool file names the server by a host name. The client's lookups fail for 7 s, in which the
node is restarted in good order at the same address. The client runs and its link is sound, but it never
dials, so the warden takes its pages. Its confirmed write is gone. With --threads, no lookup fails: the
client is only at its limit of threads, and loses its pages in the same way.

Cause: each dial needs a fresh lookup, on a fresh thread (crates/verbs/src/handshake/dial.rs:268-287).
The address of the last session is known, but is tried only if the process is out of files (dial.rs:246).

The resolver is a stand-in for getaddrinfo, which `cc` builds and only the client preloads. With
--control, the node restarts in the same way, and lookups work.
"""

import resource
from _pool import *

DATA, THREADS, HERE = b"precious", "--threads" in sys.argv, Path(__file__).resolve()

def holder():
    client = Client("named.toml")
    page = client.hold(1)[0]
    must(write(page, DATA))
    limits = resource.getrlimit(resource.RLIMIT_NPROC)
    if THREADS:
        if os.getuid() == 0:
            os.setuid(65534)  # The limit does not bind root.
        if not CONTROL:
            resource.setrlimit(resource.RLIMIT_NPROC, (1, limits[1]))
    print("ready", flush=True)
    sys.stdin.readline()
    resource.setrlimit(resource.RLIMIT_NPROC, limits)
    end = monotonic() + 10
    while (outcome := read(page, len(DATA)))[0] in ("BUSY", "UNREACHABLE") and monotonic() < end:
        sleep(0.05)
    print("wrong bytes" if outcome[0] == "OK" and outcome[1] != DATA else outcome[0], flush=True)
    os._exit(0)

def test():
    folders.append(tempfile.mkdtemp(prefix="keelring-resolver-"))
    resolver = f"{folders[-1]}/resolver.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", resolver, HERE.with_name("_resolver.c"), "-ldl"], check=True)
    pool = Pool()
    Path("named.toml").touch(0o600)
    Path("named.toml").write_text(Path("pool.toml").read_text().replace(HOST, "memory0.test"))
    env = os.environ | {"LD_PRELOAD": resolver, "MEMORY0_ADDRESS": HOST}
    line = [sys.executable, HERE, "--holder", *sys.argv[1:]]
    children.append(client := subprocess.Popen(line, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    if client.stdout.readline() != "ready\n":
        raise RuntimeError("the holder did not get ready")
    if not CONTROL and not THREADS:
        Path("no-names").touch()
    pool.stop(0, signal.SIGTERM)
    pool.start(0)
    sleep(7)
    Path("no-names").unlink(missing_ok=True)
    if not (status := client.communicate("read\n", 30)[0].strip()):
        raise RuntimeError("the holder said nothing")
    return status != "OK", f"after its node's restart, the running holder reads its page and gets {status}"

holder() if "--holder" in sys.argv else main(test)
