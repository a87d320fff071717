"""A node that was told no number takes its name from the first client that comes through a tunnel of
its own user. The stranger in this test does not have the key, and uses the operator's tunnel."""

import select, socket, struct, threading
from contextlib import suppress

from harness import Pool, attempt, expected_to_fail, free_port, require, ticks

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

def steal(listener, port):
    """Takes over the handshake of a command that dials the listener."""
    threading.Thread(target=attempt, args=["status"]).start()
    listener.settimeout(1)
    for _ in ticks(4):
        with suppress(OSError):
            if session := take_over(listener.accept()[0], port):
                return session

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

@expected_to_fail(r"a stranger has a session on the new node")
def new_node_behind_a_tunnel_believes_a_stranger():
    """A new node listens on loopback behind the operator's tunnel, and has no `--server`. A local user
    without the key listens on a dead server's port, and passes a client's handshake into that tunnel.
    That must give no session."""
    pool = Pool(*FEW_SEATS, servers=2, size=SMALL)
    pool.start_spare()
    tunnel(front := free_port(), pool.ports[2])
    pool.kill(1)
    require(not steal(listen(pool.ports[1]), front), "a stranger has a session on the new node")
