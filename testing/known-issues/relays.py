"""A relay that the operator runs and a relay that a stranger runs send the same bytes. So a node that
admits relayed clients can be fooled. The stranger in these tests does not have the key."""

import select, shutil, socket, struct, threading
from contextlib import suppress

from harness import (Client, PRECIOUS, Pool, attempt, expected_to_fail, free_port, must, patiently,
                     require, require_data, run, serve, ticks, write)

SMALL, FEW_SEATS = 32 * 2**20, ("--seats", 16)

def listen(port):
    return socket.create_server(("127.0.0.1", port))

def receive(peer, count):
    data = b""
    while len(data) < count:
        if not (piece := peer.recv(count - len(data))):
            raise ConnectionError("the other end hung up")
        data += piece
    return data

class Session:
    """Posts verbs on a connection whose handshake is over."""

    def __init__(self, peer):
        self.peer, self.token = peer, 0

    def post(self, tag, address, count, payload=b""):
        verb = struct.pack("<BQI", tag, address, count)
        self.peer.sendall(struct.pack("<QII", self.token, len(verb), len(payload)) + verb + payload)
        self.token, count, status = struct.unpack("<QII", receive(self.peer, 16))
        if status % 2**31:
            raise ConnectionError("the node ended the session")
        return receive(self.peer, count)

    def overwrite(self, old, new):
        """Reads all of a small region, and writes where it finds the old bytes."""
        for start in range(0, SMALL, 2**20):
            if (at := self.post(0, start, 2**20).find(old)) >= 0:
                self.post(1, start + at, len(new), new)

def connect(port, source="127.0.0.1"):
    return socket.create_connection(("127.0.0.1", port), 3, (source, 0))

def take_over(client, port):
    """Passes a client's handshake on to a node, and keeps the node's end. Gives a session or None."""
    with suppress(OSError), client:
        ends = [client, node := connect(port)]
        for turn in range(4):
            if not select.select([ends[turn % 2]], [], [], 0.5)[0]:
                return None
            ends[1 - turn % 2].sendall(piece := ends[turn % 2].recv(2**16))
        if len(piece) == 64 and not piece[0]:
            session = Session(node)
            session.token = int.from_bytes(piece[40:48], "little")
            session.post(0, 0, 8)
            return session

def steal(listener, port, pool_file="pool.toml"):
    """Takes over the handshake of a command that dials the listener."""
    threading.Thread(target=attempt, args=("status", "--pool", pool_file)).start()
    listener.settimeout(1)
    for _ in ticks(4):
        with suppress(OSError):
            if session := take_over(listener.accept()[0], port):
                return session

@expected_to_fail(r"wrote b'precious' and reads b'stranger'")
def stranger_at_a_removed_servers_port():
    """Server 1 of a pool on loopback is replaced by a node on another port, which gets its number. A
    local user without the key listens on the old port, which an older pool file still lists. A
    holder on the new server must keep its data."""
    pool = Pool(*FEW_SEATS, servers=2, size=SMALL)
    shutil.copy("pool.toml", "older.toml")
    run("server", "drain", 1)
    run("server", "remove", 1, "--wait-s", 10)
    pool.kill(1)
    run("server", "add", pool.start_spare(), *FEW_SEATS)
    must(patiently(write, page := Client().hold_on(1)))
    if session := steal(listen(pool.ports[1]), pool.ports[2], "older.toml"):
        session.overwrite(PRECIOUS, b"stranger")
    require_data(page, "with a stranger at a removed server's port, a holder on the new server")

@expected_to_fail(r"a stranger has a session on the new node")
def new_node_believes_a_strangers_relay():
    """A new node listens on loopback, and has no `--server`. A local user without the key listens on
    a dead server's port, and passes a client's handshake on to that node. That must give no session."""
    pool = Pool(*FEW_SEATS, servers=2, size=SMALL)
    pool.start_spare()
    pool.kill(1)
    require(not steal(listen(pool.ports[1]), pool.ports[2]), "a stranger has a session on the new node")

def tunnel(front, back):
    """The operator's own relay."""
    def carry(source, sink):
        with suppress(OSError):
            while piece := source.recv(2**16):
                sink.sendall(piece)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept(listener):
        while near := listener.accept()[0]:
            with suppress(OSError):
                ends, near = (near, socket.create_connection(("127.0.0.1", back))), None
                for end in ends:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for way in ends, ends[::-1]:
                    threading.Thread(target=carry, args=way).start()

    threading.Thread(target=accept, args=[listen(front)]).start()

def behind_a_tunnel(*flags):
    """A formatted pool of one server. Gives the node's own port, and a function that starts the node."""
    tunnel(front := free_port(), back := free_port())
    run("init", f"127.0.0.1:{front}")
    line = "memnode", "--listen", f"127.0.0.1:{back}", "--size", SMALL, "--region", "region", *flags
    node = serve(*line)
    run("format", *FEW_SEATS)
    return back, node, lambda: serve(*line)

@expected_to_fail(r"whoever held the node's port has a session")
def stranger_holds_the_port_behind_a_tunnel():
    """A node behind a tunnel restarts. Meanwhile a local user without the key accepts a connection on
    the node's own port, and passes it on once the node is back. That must give no session."""
    port, node, start = behind_a_tunnel("--server", 0)
    node.kill(), node.wait()
    with listen(port) as listener:
        threading.Thread(target=attempt, args=["status"]).start()
        held = listener.accept()[0]
    start()
    require(not take_over(held, port), "whoever held the node's port has a session")
