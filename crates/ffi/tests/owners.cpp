// Checks that the C++ classes release what they own in any order:  owners POOL_FILE

#include <cstdio>
#include <ctime>
#include <keelring.hpp>

using namespace std::chrono_literals;

// Destroys a page while a submitted read uses it, and says whether the page goes back after that read.
static bool page_is_returned(const keelring::Client& client, bool is_collected) {
    char byte;
    std::optional<keelring::Queue> queue(std::in_place);
    keelring::Pages pages = client.grab_exact(1, 30s);
    keelring_page handle = pages[0].get();
    client.submit_read(*queue, {pages[0].range(0, &byte, 1)}, 30s, nullptr);
    pages.clear();
    if (is_collected) {
        queue->complete(1, 30s);
    } else {
        queue.reset();
    }
    return keelring_check(handle) == KEELRING_BAD_HANDLE;
}

// Destroys many pages during one read. That takes milliseconds of this thread's own time, but a minute
// if each destructor tries all the earlier pages again.
static bool many_pages_go_quickly(const keelring::Client& client) {
    std::vector<char> bytes(20000);
    keelring::Queue queue;
    keelring::Pages pages = client.grab_exact(bytes.size(), 30s);
    std::vector<keelring_range> ranges;
    for (auto& page : pages) ranges.push_back(page.range(0, &bytes[ranges.size()], 1));
    client.submit_read(queue, ranges, 30s, nullptr);
    timespec before, after;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &before);
    pages.clear();
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &after);
    return after.tv_sec - before.tv_sec < 5;
}

int main(int count, char** arguments) {
    if (count != 2) return 2;
    keelring::Client client(arguments[1]);
    if (!many_pages_go_quickly(client)) {
        std::fputs("It took seconds to destroy the pages of one transfer.\n", stderr);
        return 1;
    }
    if (page_is_returned(client, true) && page_is_returned(client, false)) return 0;
    std::fputs("A page that was destroyed during a transfer was never returned.\n", stderr);
    return 1;
}
