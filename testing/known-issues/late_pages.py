"""Pages that come back later than 5 s after their lease has expired."""

from time import monotonic, sleep

from harness import (Client, Group, Page, Pool, expected_to_fail, in_threads, must,
                     once_ready, patiently, require, ticks, write)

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
