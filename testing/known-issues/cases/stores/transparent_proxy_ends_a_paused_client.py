"""Promise 2: a client never loses a lease by a pause of up to 20 s. A relay's FIN says nothing about the client.

Trigger: a client reaches the wardens through a transparent proxy, which keeps the client's address and port, as
HAProxy's `usesrc client` does. The proxy stops during a pause of 10 s. See journal/bug-proxy-passed-for-its-client.md.

The proxy here has its listening sockets in the client's network namespace, and dials in the wardens'.
In the control it dials from ports of its own.
"""

import os
import signal
import subprocess
import sys
import time

import _pool

PROXY = """
import ctypes, socket, threading
def enter(file):
    assert ctypes.CDLL(None).setns(file, 0) == 0
def carry(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass
def serve(listener):
    while True:
        near, client = listener.accept()
        far = socket.socket()
        far.bind(client if KEEPS_PORT else (client[0], 0))
        far.connect(listener.getsockname())
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends).start()
home = os.open("/proc/self/ns/net", os.O_RDONLY)
enter(os.open(CLIENTS, os.O_RDONLY))
listeners = [socket.create_server((at.split(":")[0], int(at.split(":")[1]))) for at in WARDENS]
enter(home)
for listener in listeners:
    threading.Thread(target=serve, args=[listener]).start()
print("ready")
"""
CLIENT = """
import keelring, os, time
client, data = keelring.Client(os.environ["KEELRING_POOL"]), os.urandom(1 << 20)
pages = client.grab(256, timeout=10)
pages.write(data)
print("ready")
input()
for _ in range(20):
    try:
        outcome = "intact" if pages.read() == data else "wrong"
        break
    except keelring.KeelringError as error:
        outcome = type(error).__name__
        if "Busy" not in outcome:
            break
        time.sleep(0.5)
print(outcome)
"""


def test() -> tuple[bool, str]:
    subprocess.run("ip link set lo up".split(), check=True)
    with _pool.Pool(1, "32MiB", wardens=3) as pool:
        machine = pool.spawn(["unshare", "--net", "sleep", "300"], "machine")
        clients = f"/proc/{machine.pid}/ns/net"
        assert _pool.until(lambda: os.readlink(clients) != os.readlink("/proc/self/ns/net"), 5)
        inside = f"nsenter --net={clients}"
        subprocess.run(
            [
                "sh",
                "-ec",
                f"""
            ip link add name server type veth peer name client netns {machine.pid}
            ip address add 10.91.0.1/24 dev server; ip link set server up
            {inside} sh -ec 'ip address add 10.91.0.2/24 dev client; ip link set client up; ip link set lo up'
            {inside} sh -c 'echo 10000 19000 > /proc/sys/net/ipv4/ip_local_port_range'""",
            ],
            check=True,
        )
        pool.at = ["10.91.0.1:7400"]
        os.remove(pool.file)
        pool.run("init", *(f"--warden={it}" for it in pool.warden_at), *pool.at, check=True)
        pool.start(("--seats", 64, "--lease-s", 30))
        proxy = pool.python(
            f"CLIENTS, WARDENS, KEEPS_PORT = {(clients, pool.warden_at, not _pool.CONTROL)!r}\n{PROXY}", "proxy"
        )
        assert proxy.stdout.readline() == "ready\n", pool.log("proxy")
        client = pool.spawn(
            [*inside.split(), sys.executable, "-u", "-c", CLIENT],
            "client",
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert client.stdout.readline() == "ready\n", pool.log("client")
        time.sleep(3)
        client.send_signal(signal.SIGSTOP)
        proxy.terminate()
        time.sleep(10)
        client.send_signal(signal.SIGCONT)
        outcome = _pool.ask(client)
        assert outcome, pool.log("client")
        return outcome != "intact", f"after a pause of 10 s with a lease of 30 s, the read gave: {outcome}"


if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
_pool.main(test)
