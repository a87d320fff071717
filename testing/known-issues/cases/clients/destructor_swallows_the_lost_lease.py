"""A C++ program is never told of its lost lease, because a page's destructor has taken the one notice.

Promise: "After a lease is lost, one call fails with KEELRING_LEASE_LOST before any further page of that server
is given out" (keelring.h), and in C++ failures are thrown (keelring.hpp).
Symptom: a client with 100 written pages is paused for 10 s. It destroys one page, and then grabs, writes, reads and
flushes with no exception, although its other 99 pages are gone. Rust's and Python's pages leave the notice alone.
Cause: `~Page` (crates/ffi/include/keelring.hpp:135) discards the status of `keelring_return`, which counts the loss as
reported (crates/ffi/src/handle.rs:183, crates/keelring/src/shared.rs:184).
The control destroys no page after the pause.
"""

import signal, subprocess, time
from _pool import CONTROL, Pool, main

PROGRAM = r"""
#include <keelring.hpp>
#include <iostream>
int main(int, char** arguments) {
    using namespace std::chrono_literals;
    keelring::Client client(arguments[1]);
    keelring::Pages pages = client.grab_exact(100, 5s);
    for (auto& page : pages) page.write(0, "rows", 4);
    std::cout << "ready" << std::endl;
    std::cin.get();
    if (arguments[2][0] == 'F') pages.pop_back();
    try {
        char rows[4];
        keelring::Pages fresh = client.grab_exact(1, 10s);
        fresh[0].write(0, "rows", 4);
        fresh[0].read(0, rows, 4);
        client.flush(5s);
        std::cout << (client.stats().leases_lost ? "untold" : "kept") << std::endl;
    } catch (const keelring::Error& error) {
        std::cout << (error.status() == KEELRING_LEASE_LOST ? "told" : error.what()) << std::endl;
    }
}
"""


def test():
    with Pool(1) as pool:
        line = [pool.compile(PROGRAM, cxx=True), pool.file, CONTROL]
        program = pool.spawn(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        program.stdout.readline()
        program.send_signal(signal.SIGSTOP)
        time.sleep(10)
        program.send_signal(signal.SIGCONT)
        time.sleep(3)
        said = program.communicate("\n", timeout=60)[0].strip()
        if said not in ("told", "untold"):
            raise RuntimeError(said)
        return said == "untold", f"the client lost its lease, and went on {said}"


main(test)
