"""Pages that come back later than 5 s after their lease has expired."""

import json, os
from ctypes import c_size_t
from time import monotonic, sleep

from harness import (Client, Group, Page, Pool, attempt, call, expected_to_fail, in_process,
                     in_threads, microseconds, must, once_ready, patiently, require, serve, ticks,
                     write)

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

@expected_to_fail(r"pages of a killed client are not back")
def crashes_fill_the_ledgers_without_the_keep_alive():
    """Within 12 s, 40 jobs each grab 100,000 pages, return them, and exit without a close. The node has
    no keep-alive. The pages that the jobs had in reserve must be back 9 s after the last exit."""
    def job():
        client, pages = Client(), (Page * 100_000)()
        if client.grab_exact(pages, 1) == "OK":
            call("return_confirmed", client.pointer, microseconds(1), pages, c_size_t(len(pages)))
        os._exit(0)

    pool, jobs = Pool("--pages", 2**20, "--seats", 64, size="8GiB"), []
    pool.kill()
    serve("memnode", "--server", 0, "--size", pool.size, "--region", "region0", "--no-keep-alive")
    serve("warden")
    sleep(1)  # Clients wait for a node that has just started.
    for _ in range(40):
        jobs.append(in_process(job))
        sleep(0.3)
    for process in jobs:
        process.join()
    pool.require_all_free_within(9)

@expected_to_fail(r"no page is back")
def brief_clients_reclaim_no_distant_client():
    """A client that holds every page is a round trip of 300 ms away, and is killed. No warden runs, but
    other clients always do, each for 2.6 s. They must get a page within 15 s."""
    def come_and_go(delay):
        sleep(delay)
        while not served and monotonic() < killed + 15:
            client = Client()
            served.extend(1 for _ in ticks(2.6, 0.01) if client.grab_up_to((Page * 1)(), 0.01))
            client.close()

    round_trip = Pool("--pages", 1024).far_away(0)
    holder = once_ready(lambda: Client("far.toml").hold(1024))
    round_trip.value = 0.3
    sleep(5)
    holder.kill()
    killed, served = monotonic(), []
    in_threads(come_and_go, [0, 1.3])
    require(served, "no page is back 15 s after the crash")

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
