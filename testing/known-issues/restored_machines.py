"""A machine that is restored with its RAM takes back all that its node could compare: the region, the
`.witness` file, and the kernel's count of changes, which is in a System V segment. Here the node's
process is stopped, all three are wound back, and the process goes on."""

import ctypes, os, signal
from ctypes import c_size_t
from pathlib import Path
from time import monotonic, sleep

from harness import (Client, Group, Page, Pool, call, expected_to_fail, must, once_ready, patiently,
                     require)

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

@expected_to_fail(r"a newcomer gets \d+ of the holder's pages")
def restored_machine_lends_held_pages():
    """A client takes every page of two servers, and is paused for 2 s. One server's machine is then
    restored to before that. No newcomer may get a page during the pause."""
    pool = small_pool(2)
    sleep(1.5)
    saved = save_machine(pool, 1)
    stop(once_ready(lambda: Client().hold(2048)))
    paused = monotonic()
    restore_machine(pool, 1, saved)
    newcomer, pages, got = Client(), (Page * 1024)(), 0
    while not got and monotonic() < paused + 1.9:
        got = newcomer.grab_up_to(pages, 0.05)
    require(not got, f"a newcomer gets {got} of the holder's pages")
    expect_running(pool, 1)

def free(client, reference):
    return patiently(call, "free_parcels", client.pointer, reference, c_size_t(1))

@expected_to_fail(r"the list is OK, and has .*freed")
def restored_machine_lists_old_parcels():
    """A job frees one parcel, seals another and exits. One of two servers' machines is then restored
    to before that. The job's next run may get an error, but no list of the old state."""
    pool = small_pool(2)
    group = Group(client := Client(), "job", keep_s=600)
    old = group.put_on(1, key=b"freed")
    saved = save_machine(pool, 1)
    group.put_on(1, key=b"sealed")
    must(free(client, old))
    client.close()
    restore_machine(pool, 1, saved)
    if (group := Group(Client(), "job", may_fail=True)).status == "OK":
        status, keys = group.list()
        require(status != "OK" or keys == [b"sealed"], f"the list is OK, and has {keys}")
    expect_running(pool, 1)
