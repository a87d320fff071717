"""A machine that is restored with its RAM takes back all that its node could compare: the region, the
`.witness` file, and the kernel's count of changes, which is in a System V segment. Here the node's
process is stopped, all three are wound back, and the process goes on."""

import ctypes, os, signal
from pathlib import Path
from time import sleep

from harness import PRECIOUS, Client, Group, Page, Pool, expected_to_fail, must, patiently, require, write

def expect_running(pool, server):
    """A real restore also takes the node's registers back. So a node that has ended, because it was
    stopped between the readings of two counts, has shown nothing."""
    if pool.nodes[server].poll() is not None:
        raise RuntimeError("the node ended, so its machine was not restored as a whole")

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

def small_pool(servers):
    """Its regions can be copied or searched in a moment."""
    return Pool("--pages", 1024, "--seats", 16, servers=servers, size="16MiB")

@expected_to_fail(r"two clients hold")
def instant_restore_gives_a_page_two_holders():
    """One client takes most of the pool, and a server's machine is restored to before that. This takes far
    less than a validity window, and breaks no connection. Another client must not get the same pages."""
    pool = small_pool(2)
    sleep(1.5)
    first, second = Client(), Client()
    sleep(1)
    saved = save_machine(pool, 1)
    held = {(page.server, page.index) for page in first.hold(1700)}
    restore_machine(pool, 1, saved)
    got = second.grab_up_to(pages := (Page * 2048)(), 0.1)
    if second.grab_exact(more := (Page * 400)(), 0.2) == "OK":
        pages, got = pages[:got] + more[:], got + len(more)
    both = held & {(page.server, page.index) for page in pages[:got]}
    require(not both, f"two clients hold {len(both)} pages")
    expect_running(pool, 1)

@expected_to_fail(r"the list is OK, and has")
def instant_restore_gives_an_old_list():
    """One member seals a parcel, and its server's machine is at once restored to before that. Another member's
    list may fail, but must not lack the parcel."""
    pool = small_pool(2)
    sleep(1.5)
    writer, reader = (Group(Client(), "job", keep_s=600) for _ in range(2))
    page = writer.client.hold_on(1)
    must(patiently(write, page))
    sleep(1)
    saved = save_machine(pool, 1)
    must(writer.seal((Page * 1)(page), len(PRECIOUS), b"sealed")[0])
    restore_machine(pool, 1, saved)
    status, keys = reader.list()
    require(status != "OK" or keys == [b"sealed"], f"the list is OK, and has {keys}")
    expect_running(pool, 1)
