"""Pages that come back later than 5 s after their lease has expired."""

import ctypes, json, threading
from contextlib import suppress
from ctypes import byref, c_size_t
from pathlib import Path
from time import monotonic, sleep

from harness import (Client, Group, Page, Pool, attempt, call, expected_to_fail, in_process,
                     in_threads, must, once_ready, patiently, processes, read_parcel, require, run,
                     serve, ticks, write)

def require_reclaim_by_short_lived_clients(seconds):
    """The pool's pages are all a dead process's. Two clients are running at any time."""
    def come_and_go(delay):
        sleep(delay)
        while not served and monotonic() < killed + 30:
            client = Client()
            if any(client.grab_up_to((Page * 1)(), 0.1) for _ in ticks(1.5, 0.01)):
                served.append(monotonic() - killed)
            client.close()

    killed, served = monotonic(), []
    in_threads(come_and_go, [0, 0.75])
    require(served, "no page is back 30 s after the crash")
    require(served[0] <= seconds, f"the first page is back {served[0]:.1f} s after the crash")

@expected_to_fail(r"no page is back|the first page is back")
def short_lived_clients_reclaim_nothing():
    """A client that holds every page is killed. No warden runs, but other clients always do, each
    for 1.5 s. They must get a page within the promised 9 s, and 1 s more."""
    Pool("--pages", 1024)
    once_ready(lambda: Client().hold(1024)).kill()
    require_reclaim_by_short_lived_clients(10)

def seal_all(group, pages):
    must(patiently(write, pages[0]))
    status, reference = group.seal(pages, 4096 * len(pages))
    must(status)
    return reference

@expected_to_fail(r"no page is back|the first page is back")
def short_lived_clients_end_no_group():
    """The same, when the pages are in a parcel of the killed client's group, whose keep time is one
    lease."""
    Pool("--pages", 1024)
    once_ready(lambda: seal_all(Group(client := Client(), "job"), client.hold(1024))).kill()
    require_reclaim_by_short_lived_clients(11)

def figure(name, server=0, command="status"):
    """One of a server's figures. The command reclaims nothing."""
    line = next(line for line in attempt(command, "--json")[1].splitlines() if "{" in line)
    return json.loads(line)["servers"][server].get(name)

def free(client, reference):
    return patiently(call, "free_parcels", client.pointer, reference, c_size_t(1))

def wait_until(condition, what):
    if not any(condition() for _ in ticks(20, 0.01)):
        raise RuntimeError(f"{what} did not happen in 20 s")

@expected_to_fail(r"the parcel is GONE, and \d+ pages stay away")
def dead_freers_pages_stay():
    """A client is killed while it frees a parcel of 1 GiB, and a warden and a member keep running.
    After the promised 9 s and 1 s more, the parcel must be whole, or else all its pages back."""
    Pool("--pages", 2**18).far_away(0.02)
    serve("warden")
    references, sender = processes.Pipe(duplex=False)
    process = in_process(lambda: free(Client("far.toml"), references.recv()))
    group = Group(member := Client(), "job")
    sender.send(bytes(reference := seal_all(group, member.hold(2**18))))
    wait_until(lambda: figure("sealed") < 2**18, "the free")
    process.kill()
    sleep(9)
    lacking = Client().gather(2**18, 1)
    status = patiently(read_parcel, member, reference)
    require(status == "OK" or not lacking, f"the parcel is {status}, and {lacking} pages stay away")

@expected_to_fail(r"no parcel exists, and \d+ pages are not back")
def dead_sealers_pages_stay():
    """A client is killed while it seals a parcel of 1 GiB. No warden runs, but a member does. After
    the promised 9 s and 1 s more, the parcel must be whole, or else all its pages back."""
    def sealer():
        seal_all(Group(client := Client("far.toml"), "job"), client.hold(2**18))

    Pool("--pages", 2**18).far_away(0.02)
    process = in_process(sealer)
    group = Group(Client(), "job")
    wait_until(lambda: figure("sealed") > 2**16, "the seal")
    process.kill()
    sleep(9)
    lacking = Client().gather(2**18, 1)
    require(group.list()[1] or not lacking, f"no parcel exists, and {lacking} pages are not back")

@expected_to_fail(r"after the free succeeded, \d+ pages are not back")
def freed_parcel_stays_after_a_reboot():
    """A parcel lies on two servers, and one of them reboots and is formatted. A member then frees
    the parcel. If that succeeds, the other server's pages must be back within 10 s."""
    pool = Pool("--pages", 2**16, servers=2)
    serve("warden")
    group = Group(client := Client(), "job")
    reference = seal_all(group, client.hold(2**17))
    must(call("parcel_server", reference, byref(root := ctypes.c_uint32())))
    pool.kill(root.value)
    for file in Path().glob(f"region{root.value}*"):
        file.unlink()
    pool.start(root.value)
    run("format", "--server", root.value, "--pages", 2**16)
    sleep(2)
    if "OK" in (free(client, reference), free(client, reference)):  # One may say LEASE_LOST.
        lacking = Client().gather(2**17, 10)
        require(not lacking, f"10 s after the free succeeded, {lacking} pages are not back")

@expected_to_fail(r"after the close began, \d+ of 1024 pages are not back")
def group_ends_with_every_seat_taken():
    """Running clients hold every seat, and one of them closes a group. Its pages must be back
    within the promised 5 s, and 1 s more."""
    Pool("--pages", 1024, "--seats", 4)
    serve("warden")
    clients = []
    for _ in range(4):
        with suppress(RuntimeError):  # The pool may keep a seat back.
            clients.append(Client())
    seal_all(group := Group(clients[0], "job"), clients[0].hold(1024))
    threading.Thread(target=group.close).start()
    lacking = clients[1].gather(1024, 6)
    require(not lacking, f"6 s after the close began, {lacking} of 1024 pages are not back")

def keep_restarting(pool, life_s, seconds):
    for _ in ticks(seconds, life_s):
        pool.kill()
        pool.start()

@expected_to_fail(r"the dead client still has \d+ pages")
def restarts_put_a_reclaim_off():
    """A near client is killed, and a near warden watches. The node's process then dies 0.8 s after
    each start. The pages must be back in 30 s, in which the server is up for over 25 s."""
    pool = Pool("--pages", 1024)
    serve("warden")
    once_ready(lambda: Client().hold(1024)).kill()
    keep_restarting(pool, 0.8, 30)
    require(not (held := figure("held")), f"after 30 s the dead client still has {held} pages")

@expected_to_fail(r"the pages are back \S+ s after the crash")
def distant_warden_reclaims_late():
    """A client with 4 GiB is killed, and the only warden is a round trip of 50 ms away. The pages
    must be back within the promised 9 s, and 1 s more."""
    Pool("--pages", 2**20, size="5GiB").far_away(0.05)
    serve("warden", "--pool", "far.toml")
    once_ready(lambda: Client().hold(2**20)).kill()
    killed = monotonic()
    any(figure("free") == 2**20 for _ in ticks(30, 0.1))
    took = monotonic() - killed
    require(took <= 10, f"the pages are back {took:.1f} s after the crash")

def for_each(function, count):
    """Calls the function with each number, on 50 threads, and gives the results in order."""
    shares = in_threads(lambda at: [function(n) for n in range(at, count, 50)], range(50))
    return [shares[n % 50][n // 50] for n in range(count)]

@expected_to_fail(r"pages of a killed client are not back")
def small_parcels_come_back_late():
    """A job with 30,000 parcels of one page is killed, and the warden is a round trip of 2 ms away.
    The keep time is one lease, so the pages must be back in 12 s: the promised 9, and 3 more."""
    def job():
        group, pages = Group(client := Client(), "job"), client.hold(30_000)
        for_each(lambda n: must(group.seal((Page * 1)(pages[n]), 1)[0]), len(pages))

    pool = Pool()
    pool.far_away(0.002)
    serve("warden", "--pool", "far.toml")
    once_ready(job).kill()
    pool.require_all_free_within(12)
