"""Promise: a node's restart costs no page, and the server is used again within 1 s.

Symptom: the pool file has a host name. The node restarts with its region at a new IP address, and the old address is silent.
The client's resolver always gives the right address, after RESOLVER_MS (2,600 unless set). The client goes on dialling the
old address for seconds after a lookup could have told it, and the warden takes its pages.

Cause: `Dialer::resolve` (verbs/src/handshake/dial.rs). A dial whose lookup takes over 50 ms spends its whole second on
the old address, even after the answer has come. The dial that takes a finished lookup's answer starts no new lookup.

Eight pools run, each in its own network namespace, with outages of 8 to 11.5 s. With --control, the resolver answers at once.
"""
from _pool import *

DATA, HERE, MS = b"precious", Path(__file__).resolve(), "0" if CONTROL else os.environ.get("RESOLVER_MS", "2600")
NEW = "127.12.0.1"

def holder():
    os.environ["RESOLVER_MS"] = "0"
    client = Client()
    page = client.hold(1)[0]
    must(write(page, DATA))
    os.environ["RESOLVER_MS"] = MS
    print("ready", flush=True)
    back = float(sys.stdin.readline())
    while not client.server_stats(0)["reachable"] and monotonic() < back + 15:
        sleep(0.02)
    late = monotonic() - back
    while (outcome := read(page, len(DATA)))[0] in ("BUSY", "UNREACHABLE") and monotonic() < back + 25:
        sleep(0.05)
    print(outcome[0], f"{late:.1f} {monotonic() - back:.1f}", flush=True)
    os._exit(0)

def test():
    subprocess.run("ip link set lo up", shell=True, check=True)
    folders.append(tempfile.mkdtemp(prefix="keelring-resolver-"))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", resolver := f"{folders[-1]}/r.so", HERE.with_name("_moving.c"), "-ldl"], check=True)
    Path("address").write_text(HOST)
    os.environ.update(LD_PRELOAD=resolver, RESOLVER_MS="0")
    run("init", f"memory0.test:{(port := free_port())}")
    start = lambda: serve("node.log", "memnode", "--server", 0, "--size", "64MiB", "--region", "region")
    node = start()
    run("format", "--seats", 64)
    serve("warden.log", "warden", "--dir", "warden", "--listen", f"{HOST}:{free_port()}")
    line, env = [sys.executable, HERE, "--holder"], os.environ | {"RESOLVER_MS": MS}
    holders = [subprocess.Popen(line, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(1)]
    children.extend(holders)
    if any(it.stdout.readline() != "ready\n" for it in holders):
        raise RuntimeError("a holder did not get ready")
    sleep(3)
    node.terminate(), node.wait()
    rules = "table inet t { chain c { type filter hook input priority 0; ip daddr %s tcp dport %d drop; }; }" % (HOST, port)
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    sleep(float(os.environ["OUTAGE_S"]))
    Path("new").write_text(NEW), os.rename("new", "address")
    start()
    back = monotonic()
    for it in holders:
        it.stdin.write(f"{back}\n"), it.stdin.flush()
    said = [it.stdout.readline().split() for it in holders]
    lost = sum(it[0] != "OK" for it in said)
    return lost, f"{said[0][0]} after {said[0][2]} s"

if "--holder" in sys.argv:
    holder()
elif "OUTAGE_S" not in os.environ:
    line = ["unshare", "-n", "-i", sys.executable, *sys.argv]
    runs = [subprocess.Popen(line, env=os.environ | {"OUTAGE_S": str(8 + at / 2)}, stdout=subprocess.PIPE, text=True) for at in range(8)]
    said, codes = [it.communicate()[0].strip() for it in runs], [it.returncode for it in runs]
    print(f"with a resolver of {MS} ms, {codes.count(1)} of 8 holders lost their pages: {'; '.join(said)}")
    sys.exit(max(codes))
else:
    main(test)
