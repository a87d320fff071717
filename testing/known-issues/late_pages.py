"""Pages that come back later than 5 s after their lease has expired."""

import json, mmap
from ctypes import c_size_t
from time import monotonic, sleep

from harness import (Client, Group, Page, Pool, attempt, call, expected_to_fail, in_process,
                     in_threads, must, once_ready, patiently, processes, read_parcel,
                     require, serve, ticks, write)

def require_reclaim_by_short_lived_clients(seconds):
    """The pool's pages are all a dead process's. Two clients are running at any time."""
    def come_and_go(delay):
        sleep(delay)
        while not served and monotonic() < killed + 15:
            client = Client()
            if any(client.grab_up_to((Page * 1)(), 0.01) for _ in ticks(0.8, 0.01)):
                served.append(monotonic() - killed)
            client.close()

    killed, served = monotonic(), []
    in_threads(come_and_go, [0, 0.4])
    require(served, "no page is back 15 s after the crash")
    require(served[0] <= seconds, f"the first page is back {served[0]:.1f} s after the crash")

def seal_all(group, pages):
    must(patiently(write, pages[0]))
    status, reference = group.seal(pages, 4096 * len(pages))
    must(status)
    return reference

@expected_to_fail(r"no page is back|the first page is back")
def short_lived_clients_end_no_group():
    """A client is killed whose group has every page in a parcel, and a keep time of one lease. No warden
    runs, but other clients always do, each for 0.8 s. They must get a page within 11 s."""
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
def dead_freer_in_a_partly_lost_group():
    """A repair has discarded one of a group's parcels. A client is then killed while it frees another,
    of 1 GiB. After the promised 9 s and 1 s more, that parcel must be whole, or all its pages back."""
    def first_run():
        Group(client := Client(), "job", keep_s=600).put_on(0, b"the damaged parcel")
        client.close()

    Pool("--pages", 2**18, "--seats", 16).far_away(0.02)
    once_ready(first_run)
    with open("region0", "r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        region[region.find(b"the damaged parcel")] ^= 1
    attempt("audit", "--repair")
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
