"""Promise 4: a returned page can be grabbed within 1 s.

Sixty clients are killed while they wait at an empty pool. The holder then returns 16,384 pages at once, and
256 more every 50 ms. One client asks all the time, and is often refused. It must get each page within 1.5 s of its
confirmed return, which is the promised second and a half more (journal/bug-fed-client-never-skipped-dead-waiters.md).
"""

import threading
from ctypes import c_size_t
from time import monotonic, sleep

import _frame
from harness import Client, Page, Pool, call, in_process, in_threads, microseconds, must, processes, require, ticks


def test() -> None:
    def wait_for_pages() -> None:
        def ask(client: Client) -> None:
            while True:
                client.grab_up_to((Page * 1)(), 0.2)

        is_full.wait()
        for client in in_threads(lambda _: Client(), range(60)):
            threading.Thread(target=ask, args=[client]).start()

    def give(count: int) -> None:
        pages = (Page * count)(*(held.pop() for _ in range(count)))
        must(call("return_confirmed", holder.pointer, microseconds(5), pages, c_size_t(count)))
        returned_at.update(dict.fromkeys((page.index for page in pages), monotonic()))

    def trickle() -> None:
        give(16384)
        for _ in ticks(5, 0.05):
            give(256)

    Pool("--pages", 2**16, size="512MiB", has_warden=True, lease_s=30)
    is_full, returned_at, got_at, refusals = processes.Event(), {}, {}, 0
    waiters = in_process(wait_for_pages)
    holder, asker = Client(), Client()
    held = list(holder.hold(2**16))
    is_full.set()
    sleep(3)
    waiters.kill()
    (giver := threading.Thread(target=trickle)).start()
    for _ in ticks(7, 0.001):
        count = asker.grab_up_to(pages := (Page * 4096)(), 0.005)
        got_at.update(dict.fromkeys((page.index for page in pages[:count]), monotonic()))
        refusals += not count
    giver.join()
    waits = [got_at.get(page, monotonic()) - at for page, at in returned_at.items()]
    late = sum(wait > 1.5 for wait in waits)
    require(not late, f"{late} of {len(waits)} pages took up to {max(waits):.1f} s, beside {refusals} refusals")


_frame.main(test)
