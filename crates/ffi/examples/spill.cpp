// An external sort that spills into the pool:  spill POOL_FILE
//
// Threads sort runs of keys and spill them. Other threads then merge the runs, each taking one
// range of keys and a page at a time. It fails unless every key comes back, in order, and every
// page goes back to the pool.

#include <algorithm>
#include <array>
#include <cstdio>
#include <functional>
#include <future>
#include <keelring.hpp>
#include <numeric>
#include <queue>
#include <random>

using namespace std::chrono_literals;

constexpr size_t threads = 8;
constexpr size_t pages_per_run = 64;
constexpr size_t keys_per_page = keelring::page_size / sizeof(uint64_t);
constexpr size_t keys_per_run = pages_per_run * keys_per_page;
constexpr keelring::Deadline patience = 30s;

// How many keys there are, and their sum.
using Digest = std::pair<uint64_t, uint64_t>;

// What one thread spilled: a sorted run for each range of keys.
struct Spill {
    std::array<keelring::Pages, threads> runs;
    uint64_t sum = 0;
};

static void require(bool holds, const char* what) {
    if (!holds) throw std::runtime_error(std::string("expected that ") + what);
}

static Spill spill(const keelring::Client& client, size_t seed) {
    Spill spill;
    std::mt19937_64 random(seed);
    std::vector<uint64_t> keys(keys_per_run);
    for (uint64_t range = 0; range < threads; range++) {
        std::generate(keys.begin(), keys.end(), [&] { return range << 56 | random() >> 8; });
        std::sort(keys.begin(), keys.end());
        spill.sum = std::accumulate(keys.begin(), keys.end(), spill.sum);
        spill.runs[range] = client.grab_exact(pages_per_run, patience);
        client.write(spill.runs[range], keys.data(), keys.size() * sizeof keys[0]);
    }
    return spill;
}

// Merges one range of every spill, and returns each page as soon as it has been read.
static Digest merge(std::vector<Spill>& spills, size_t range) {
    using Head = std::pair<uint64_t, size_t>;
    std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
    std::vector<std::array<uint64_t, keys_per_page>> buffers(spills.size());
    std::vector<size_t> taken(spills.size());
    auto advance = [&](size_t run) {
        size_t at = taken[run]++;
        if (at == keys_per_run) return;
        if (at % keys_per_page == 0) {
            keelring::Page page = std::move(spills[run].runs[range][at / keys_per_page]);
            page.read(0, buffers[run].data(), keelring::page_size);
        }
        heads.emplace(buffers[run][at % keys_per_page], run);
    };
    for (size_t run = 0; run < spills.size(); run++) advance(run);

    Digest digest;
    for (uint64_t last = 0; !heads.empty();) {
        auto [key, run] = heads.top();
        require(key >= last && key >> 56 == range, "keys come back in order");
        digest = {digest.first + 1, digest.second + key};
        last = key;
        heads.pop();
        advance(run);
    }
    return digest;
}

template <class Work>
static auto in_parallel(Work work) {
    std::vector<std::future<decltype(work(0))>> running;
    for (size_t at = 0; at < threads; at++) running.push_back(std::async(std::launch::async, work, at));
    std::vector<decltype(work(0))> results;
    for (auto& result : running) results.push_back(result.get());
    return results;
}

static void sort(const keelring::Client& client) {
    auto spills = in_parallel([&](size_t seed) { return spill(client, seed); });
    Digest spilled{threads * threads * keys_per_run, 0}, merged;
    for (const Spill& spill : spills) spilled.second += spill.sum;
    for (auto [keys, sum] : in_parallel([&](size_t range) { return merge(spills, range); })) {
        merged = {merged.first + keys, merged.second + sum};
    }
    require(merged == spilled, "every key comes back");
    std::printf("sorted %zu keys on %zu threads\n", size_t(merged.first), threads);
}

// A thread may keep a page until it exits, and the last one returns its pages with confirmation.
static void use_scratch_pages(const keelring::Client& client) {
    in_parallel([&](size_t) {
        thread_local keelring::Page scratch;
        scratch = client.try_grab(patience).value();
        return client.grab().server();
    });
    keelring::Pages pages = client.grab_up_to(100, patience);
    std::vector<char> written(pages.size() * keelring::page_size, 'k'), read(written.size());
    client.write(pages, written.data(), written.size());
    client.read(pages, read.data(), read.size());
    require(!pages.empty() && read == written, "pages keep what was written");
    client.return_confirmed(std::move(pages), patience);
}

// One thread keeps many small writes in flight, and then gathers them with one call.
static void scatter_and_gather(const keelring::Client& client) {
    keelring::Pages pages = client.grab_exact(100, patience);
    std::vector<uint64_t> written(pages.size()), read(pages.size());
    std::iota(written.begin(), written.end(), 1);
    keelring::Registration registration(written.data(), written.size() * 8);
    keelring::Queue queue;
    keelring::Ranges ranges;
    for (size_t at = 0; at < pages.size(); at++) {
        client.submit_write(queue, {pages[at].range(at, &written[at], 8)}, patience, &pages[at]);
        ranges.push_back(pages[at].range(at, &read[at], 8));
    }
    for (size_t left = pages.size(); left > 0;) {
        for (const keelring_completion& completion : queue.complete(left, patience)) {
            require(completion.status == KEELRING_OK, "a submitted write succeeds");
            left--;
        }
    }
    client.read(ranges, patience);
    require(read == written, "ranges keep what was written");
    try {
        client.read(pages, read.data(), read.size() * 8);
        require(false, "a short buffer is refused");
    } catch (const std::length_error&) {
    }
}

// A run hides where its pages begin and end.
static void use_a_run(const keelring::Client& client) {
    keelring::Run run(client, 10000, patience);
    std::string rows = "rows";
    run.write(keelring::page_size - 2, "keys", 4);
    run.read(keelring::page_size - 2, rows.data(), 4);
    require(rows == "keys", "a run keeps what was written");
    require(!client.next_drain(0s) && !run.is_draining(), "no server is draining");
}

int main(int argc, char** argv) try {
    keelring_options options = keelring::default_options();
    options.name = "spill";
    options.deadline_us = patience.count();
    keelring::Client client(argc > 1 ? argv[1] : "pool.toml", options);
    sort(client);
    use_scratch_pages(client);
    scatter_and_gather(client);
    use_a_run(client);

    client.flush(patience);
    keelring_stats stats = client.stats();
    require(stats.held == 0 && stats.returned + stats.reused == stats.grabbed, "every page is back");
    require(client.stats(0).reachable, "the first server is reachable");
    std::printf("borrowed and returned %zu pages\n", size_t(stats.grabbed));

    keelring::Page orphan = client.grab();
    client.close();
    try {
        orphan.write(0, "late", 4);
    } catch (const keelring::Error& error) {
        require(error.status() == KEELRING_CLOSED && !orphan.is_held(), "closing ends a page");
        return 0;
    }
    require(false, "a page cannot be written after its client has closed");
} catch (const std::exception& error) {
    std::fprintf(stderr, "spill: %s\n", error.what());
    return 1;
}
