// An external merge sort of made-up rows. It keeps each sorted run in a stream, and has no buffers
// for that: it appends one block at a time, and merges straight from the readers' views.

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <queue>
#include <stdexcept>
#include <string_view>
#include <vector>

struct Row {
    uint64_t key;
    uint64_t values[15];

    uint64_t hash() const {
        uint64_t hash = key;
        for (uint64_t value : values) hash = 31 * hash + value;
        return hash;
    }
};

constexpr size_t rows_per_run = (32 << 20) / sizeof(Row);

// Sorts `run_count` runs of rows. It throws unless the very same rows come back, in order.
// `open` makes an empty stream, and a `Reader` is made from that.
template <class Reader, class Open>
void external_sort(Open open, size_t run_count, size_t block_len, uint64_t random) {
    using Key = std::pair<uint64_t, size_t>;
    std::vector<Row> rows(rows_per_run), block;
    std::vector<Key> order(rows_per_run);
    std::vector<Reader> readers;
    uint64_t balance = 0;

    while (readers.size() < run_count) {
        for (size_t at = 0; at < rows.size(); at++) {
            uint64_t value = random = random * 6364136223846793005 + 1442695040888963407;
            order[at] = {rows[at].key = random, at};
            for (uint64_t& field : rows[at].values) field = value += random;
            balance += rows[at].hash();
        }
        std::sort(order.begin(), order.end());

        auto stream = open();
        for (const Key& key : order) {
            block.push_back(rows[key.second]);
            if (block.size() * sizeof(Row) == block_len || &key == &order.back()) {
                stream.append(block.data(), block.size() * sizeof(Row));
                block.clear();
            }
        }
        stream.trim();
        readers.emplace_back(stream);
    }

    std::priority_queue<Key, std::vector<Key>, std::greater<>> smallest;
    std::vector<std::string_view> unread(run_count);
    auto offer = [&](size_t run) {
        if (unread[run].empty()) unread[run] = readers[run].view(block_len);
        if (unread[run].empty()) return;
        uint64_t key;
        std::memcpy(&key, unread[run].data(), sizeof key);
        smallest.emplace(key, run);
    };
    for (size_t run = 0; run < run_count; run++) offer(run);
    for (Row row{}; !smallest.empty();) {
        auto [key, run] = smallest.top();
        if (key < row.key) throw std::runtime_error("the rows are out of order");
        smallest.pop();
        std::memcpy(&row, unread[run].data(), sizeof row);
        unread[run].remove_prefix(sizeof row);
        balance -= row.hash();
        offer(run);
    }
    if (balance != 0) throw std::runtime_error("other rows have come back");
}
