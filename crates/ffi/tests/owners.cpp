// Checks that the C++ classes release what they own in any order:  owners POOL_FILE

#include <cstdio>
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

int main(int count, char** arguments) {
    if (count != 2) return 2;
    keelring::Client client(arguments[1]);
    if (page_is_returned(client, true) && page_is_returned(client, false)) return 0;
    std::fputs("A page that was destroyed during a transfer was never returned.\n", stderr);
    return 1;
}
