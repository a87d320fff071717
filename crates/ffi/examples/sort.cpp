// Sorts rows through streams, which continue in a directory when the pool is full:
//
//     sort POOL_FILE MiB DIRECTORY

#include "sort.hpp"

#include <cstdio>
#include <keelring.hpp>

int main(int argc, char** argv) try {
    if (argc != 4) throw std::runtime_error("give POOL_FILE MiB DIRECTORY");
    keelring::Client client(argv[1]);
    size_t runs = (std::stoul(argv[2]) + 31) / 32;
    std::printf("the pool has %zu MiB free\n", size_t(client.space().free_pages * keelring::page_size >> 20));

    auto open = [&] { return keelring::Stream(client, argv[3]); };
    external_sort<keelring::Reader>(open, runs, 32 << 10, 1);
    std::printf("sorted %zu rows\n", runs * rows_per_run);
} catch (const std::exception& error) {
    std::fprintf(stderr, "sort: %s\n", error.what());
    return 1;
}
