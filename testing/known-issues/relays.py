"""A stranger without the key passes a client's handshake on to a node that expects a relay."""

import encodings.idna, os, select, socket, struct, threading
from contextlib import suppress

from harness import Pool, attempt, expected_to_fail, free_port, in_process, processes, require, serve, ticks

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

def steal(dead_port, port):
    """Listens on a dead node's port, and takes over the handshake of a command that gets there.
    Only root can make the stranger another user."""
    def stranger():
        if os.geteuid() == 0:
            os.setuid(12345)
        listener = listen(dead_port)
        listener.settimeout(1)
        far.send(None)
        for _ in ticks(6):
            with suppress(OSError):
                if take_over(listener.accept()[0], port):
                    return far.send(True)
        far.send(False)

    near, far = processes.Pipe()
    in_process(stranger)
    near.recv()
    for _ in range(2):
        attempt("status", "--pool", "far.toml")
    return near.recv()

def tunnel(front, back, connections=1000):
    """The operator's own relay, which stops after so many connections."""
    def carry(source, sink):
        with suppress(OSError):
            while piece := source.recv(2**16):
                sink.sendall(piece)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept(listener):
        for _ in range(connections):
            near = listener.accept()[0]
            with suppress(OSError):
                ends, near = (near, socket.create_connection(("127.0.0.1", back))), None
                for end in ends:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for way in ends, ends[::-1]:
                    threading.Thread(target=carry, args=way).start()
        listener.close()

    threading.Thread(target=accept, args=[listen(front)]).start()

@expected_to_fail(r"a stranger has a session on the relayed node")
def relayed_node_believes_a_stranger():
    """The operator's relay to a node with `--relayed` has stopped, and the stranger takes its port."""
    pool = Pool(*FEW_SEATS, size=SMALL)
    pool.kill(0)
    serve("memnode", "--server", 0, "--relayed", "--size", SMALL, "--region", "region0")
    pool.write_far_file([front := free_port()])
    require(not steal(front, pool.ports[0]), "a stranger has a session on the relayed node")

@expected_to_fail(r"a stranger has a session on the new node")
def stranger_between_two_tunnels():
    """A dead server and a new node without `--server` are each behind a tunnel of the operator's. The
    stranger listens on the dead node's port, and passes a handshake into the new node's tunnel."""
    pool = Pool(*FEW_SEATS, servers=2, size=SMALL)
    pool.start_spare()
    pool.kill(1)
    tunnel(to_dead := free_port(), pool.ports[1])
    tunnel(to_new := free_port(), pool.ports[2])
    pool.write_far_file([pool.ports[0], to_dead])
    require(not steal(pool.ports[1], to_new), "a stranger has a session on the new node")
