"""Callers that get no page although others return plenty."""

import threading
from ctypes import c_size_t
from time import monotonic, sleep

from harness import (Client, Page, Pool, call, expected_to_fail, in_process, in_threads, microseconds,
                     once_ready, processes, require, ticks)

def busy_clients(count):
    """Leaves 200 pages in a new pool, which so many clients keep grabbing and returning. Gives the
    round trip of far.toml, and the counts of their returns."""
    def be_busy(number):
        def churn():
            pages = (Page * 64)()
            while True:
                got = client.grab_up_to(pages, 0.005)
                sleep(0.0002 if got else 0.001)
                if call("return_pages", pages, c_size_t(got)) == "OK":
                    returned[number] += got

        client = Client()
        for _ in range(4):
            threading.Thread(target=churn).start()

    pool, returned = Pool("--pages", 2**16, has_warden=True), processes.RawArray("l", count)
    round_trip = pool.far_away(0)
    once_ready(lambda: Client().hold(2**16 - 200))
    for number in range(count):
        in_process(be_busy, number)
    sleep(2)
    return round_trip, returned

def require_served(ask, gap_s, seconds, returned, askers):
    """`ask` grabs one page, and is repeated after each gap for as long as the promise allows. Says
    whether it got one. The promise holds only if enough pages were returned for so many askers."""
    asked, before, half = monotonic(), sum(returned), []
    threading.Timer(seconds / 2, lambda: half.append(sum(returned) - before)).start()
    while not ask():
        if (waited := monotonic() - asked) + gap_s > seconds:
            sleep(max(seconds - waited, 0))
            require(half[0] < 256 * askers, f"the caller got nothing in {seconds} s, although the "
                    f"others returned {half[0]} pages in the first half of that time")
            return False
        sleep(gap_s)
    return True


@expected_to_fail(r"the caller got nothing in 5 s", sometimes=True)
def crowd_of_distant_callers_starves():
    """Five busy clients share a pool's last 200 pages. Eight callers that are a round trip of 300 ms
    away ask for one page after another for a minute. Each must get every page within 5 s."""
    def keep_asking(client):
        for _ in ticks(60, 0.1):
            page = (Page * 1)()
            if require_served(lambda: client.grab_up_to(page, 0.1), 0.1, 5, returned, 5 + 8):
                call("return_pages", page, c_size_t(1))

    round_trip, returned = busy_clients(5)
    clients = [Client("far.toml") for _ in range(8)]
    round_trip.value = 0.3
    sleep(4)
    in_threads(keep_asking, clients)

@expected_to_fail(r"the caller got nothing in 5 s", sometimes=True)
def far_caller_misses_seldom_returns():
    """A thousand pages come back every 2 s, and a near client wants them all. A caller that is a round
    trip of 300 ms away asks for a page now and then. It must get each within 5 s."""
    def hold_and_return():
        pages = list((holder := Client()).hold(2**18))
        is_exhausted.set()
        for _ in ticks(150, 2):
            call("return_pages", (Page * 1000)(*[pages.pop() for _ in range(1000)]), c_size_t(1000))
            call("flush", holder.pointer, microseconds(1))
            returned[0] += 1000

    def hoard():
        client, pages = Client(), (Page * 1024)()
        for _ in ticks(150, 0.001):
            client.grab_up_to(pages, 0.5)

    pool = Pool("--pages", 2**18, size="2GiB", has_warden=True)
    returned, is_exhausted = processes.RawArray("l", 1), processes.Event()
    pool.far_away(0.3)
    in_process(hold_and_return)
    is_exhausted.wait(30)
    in_process(hoard)
    caller = Client("far.toml")
    sleep(3)
    for _ in ticks(100, 1):
        require_served(lambda: caller.grab_up_to((Page * 1)(), 0.1), 0.01, 5, returned, 2)
