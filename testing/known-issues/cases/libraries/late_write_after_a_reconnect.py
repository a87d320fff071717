"""Promise: a holder reads what it last wrote. The pages of a submitted transfer cannot be returned until its completion
is collected, a C++ page that is destroyed meanwhile goes back only then, and a queue may serve any clients.

A C++ program keeps one queue, and connects a client for each job. Its first job ends with a completion that is still in
the queue. The second job submits a long write, polls the queue, and then drops some of its pages. Those go back at
once. Another process grabs and fills them, and then reads the first program's bytes from them. Nothing fails or is
paused.

Cause: closing a client zeroes its table of handles, and the next client takes that table, so the words' generations
start again (crates/ffi/src/table/mod.rs, `release`). The old completion still has its pins, by word and generation.
Collecting it ends the pins of the new client's transfer (crates/ffi/src/handle.rs, `PinGuard::drop`).
Control: the first job collects its completion before its client closes.
"""

import contextlib
import subprocess
import time

import keelring
from _pool import CONTROL, Pool, main

PROGRAM = r"""
#include <keelring.hpp>
#include <cstdio>
#include <iostream>
using namespace std::chrono_literals;

int main(int, char** arguments) {
    std::string rows(keelring::page_size, 'A'), line;
    keelring::Queue queue;
    int first, second;
    {
        keelring::Client client(arguments[1]);
        keelring::Pages pages = client.grab_exact(512, 5s);
        keelring::Ranges ranges;
        for (auto& page : pages) ranges.push_back(page.range(0, rows.data(), rows.size()));
        client.submit_write(queue, ranges, 30s, &first);
        while (arguments[2][0] == 'c' && queue.complete(1, 1s).empty()) {}
    }
    keelring::Client client(arguments[1]);
    keelring::Pages dropped = client.grab_exact(256, 5s), kept = client.grab_exact(256, 5s);
    std::cout << "grabbed" << std::endl;
    std::getline(std::cin, line);

    // The write takes some seconds, and the pages that will be dropped come last.
    keelring::Ranges ranges;
    for (int round = 0; round < 8000; round++) {
        for (auto& page : kept) ranges.push_back(page.range(0, rows.data(), rows.size()));
    }
    for (auto& page : dropped) ranges.push_back(page.range(0, rows.data(), rows.size()));
    client.submit_write(queue, ranges, 100s, &second);
    bool has_ended = false;
    auto poll = [&](keelring::Deadline wait) {
        for (auto& done : queue.complete(8, wait)) has_ended |= done.user_data == &second;
    };
    poll(0s);
    dropped.clear();
    std::cout << "dropped" << std::endl;
    while (!has_ended) poll(1s);
    std::cout << "ended" << std::endl;
    std::getline(std::cin, line);
}
"""


def test() -> tuple[bool, str]:
    with Pool(size="32MiB", flags=("--seats", 16, "--lease-s", 30)) as pool:
        line = [pool.compile(PROGRAM, cxx=True), pool.file, "collect" if CONTROL else "leave"]
        program = pool.spawn(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert program.stdout.readline() == "grabbed\n"
        with keelring.Client(pool.file) as other:
            rest = []
            for count in 256, 16, 1:
                with contextlib.suppress(keelring.PoolFullError, keelring.BusyError):
                    while True:
                        rest.append(other.grab(count, timeout=2))
            print(file=program.stdin, flush=True)
            assert program.stdout.readline() == "dropped\n"
            began, pages = time.monotonic(), None
            while pages is None:
                with contextlib.suppress(keelring.PoolFullError, keelring.BusyError):
                    pages = other.grab(256, timeout=1)
            pages.write(b"B" * pages.nbytes)
            written = time.monotonic() - began
            assert program.stdout.readline() == "ended\n"
            ended, foreign = time.monotonic() - began, pages.read().count(b"A") // 4096
            assert foreign or ended > 0.7, "the write was too short to tell"
            return foreign > 0, (
                f"the next holder filled 256 pages after {written:.1f} s, the earlier holder's write ended after "
                f"{ended:.1f} s, and {foreign} of the pages then had the earlier holder's bytes"
            )


main(test)
