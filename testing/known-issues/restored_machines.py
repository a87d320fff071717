"""A machine that is restored with its RAM takes back all that its node could compare: the region, the
`.witness` file, and the kernel's count of changes, which is in a System V segment. Here the node's
process is stopped, all three are wound back, and the process goes on."""

import ctypes, os, signal, tempfile
from pathlib import Path

from harness import Client, Group, Pool, call, expected_to_fail, must, patiently, read_parcel, require

def stop(process):
    os.kill(process.pid, signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)

def restore_machine(pool, server, saved):
    files, segments = saved
    stop(node := pool.nodes[server])
    for file, contents in files.items():
        with open(file, "r+b") as opened:
            opened.write(contents)
    for address, contents in segments.items():
        ctypes.memmove(address, contents, len(contents))
    os.kill(node.pid, signal.SIGCONT)

libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_ssize_t

def segments_of(process):
    """Attaches the process's System V segments here too, and gives each one's address and length."""
    for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
        if "/SYSV" in line:
            span, _, _, _, segment = line.split()[:5]
            start, end = (int(address, 16) for address in span.split("-"))
            if (address := libc.shmat(int(segment), None, 0)) == -1:
                raise RuntimeError("the node's segment cannot be attached")
            yield address, end - start

def save_machine(pool, server):
    stop(node := pool.nodes[server])
    files = {file: file.read_bytes() for file in Path().glob(f"region{server}*")}
    segments = {address: ctypes.string_at(address, size) for address, size in segments_of(node)}
    os.kill(node.pid, signal.SIGCONT)
    return files, segments

def read_after_an_instant_restore():
    """Gives the status of the read, or None if the node has ended. A real restore also takes the node's
    registers back, but ours can stop it between the readings of two counts."""
    pool = Pool("--pages", 1024, "--seats", 16, servers=2, size="16MiB")
    writer, reader = Group(Client(), "job", keep_s=600), Client()
    reference = writer.put_on(1)
    must(patiently(read_parcel, reader, reference))
    saved = save_machine(pool, 1)
    must(patiently(call, "free_parcels", writer.client.pointer, reference, ctypes.c_size_t(1)))
    writer.client.close()  # Its next renewal would give the restore away.
    restore_machine(pool, 1, saved)
    status = read_parcel(reader, reference)
    has_ended = pool.nodes[1].poll() is not None
    reader.close()
    for server in pool.nodes:
        pool.kill(server)
    return None if has_ended else status

@expected_to_fail(r"a freed parcel is read")
def instant_restore_brings_a_freed_parcel_back():
    """One client frees a parcel, and its server's machine is at once restored to before that. The witness is
    prompt, and has the evidence. Another client must not be able to read the parcel.

    The reader can notice the restore by luck, if it renews its lease just then or has been stalled. So five
    pools are tried. A client that asked the witness would refuse the read in all of them."""
    statuses = []
    for _ in range(5):
        os.chdir(tempfile.mkdtemp(dir="."))
        statuses.append(read_after_an_instant_restore())
        require(statuses[-1] != "OK", f"a freed parcel is read, in pool {len(statuses)}")
    if not any(statuses):
        raise RuntimeError("every node ended, so no machine was restored as a whole")
