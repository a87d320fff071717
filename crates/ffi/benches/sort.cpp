// Times the example's sort with a choice of store, and prints the seconds. scripts/sort-bench runs it.
//
//     sort STORE WHERE WORKERS MiB_EACH BLOCK_KiB
//
// The stores `stream` and `copies` take a pool file, `valkey` a port on loopback, and `file` a directory.

#include "../examples/sort.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/uio.h>

#include <cstdio>
#include <future>
#include <keelring.hpp>
#include <random>

using Clock = std::chrono::steady_clock;

static void require(bool holds, const std::string& what) {
    if (!holds) throw std::runtime_error(what + " has failed");
}

// One blocking connection for each worker. A command and its reply take one system call each, and no copy.
class Valkey {
  public:
    static inline int port;

    static void call(std::vector<iovec> command, std::vector<iovec> reply) {
        thread_local Valkey connection;
        auto len = [](const std::vector<iovec>& parts) {
            ssize_t sum = 0;
            for (const iovec& part : parts) sum += part.iov_len;
            return sum;
        };
        require(writev(connection.socket_, command.data(), command.size()) == len(command), "a command");
        msghdr message{};
        message.msg_iov = reply.data();
        message.msg_iovlen = reply.size();
        require(recvmsg(connection.socket_, &message, MSG_WAITALL) == len(reply), "a reply");
    }

  private:
    Valkey() {
        sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
        setsockopt(socket_, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);  // As a channel does on loopback.
        require(connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0, "connecting");
        int on = 1;
        timeval patience{30, 0};
        setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    }
    ~Valkey() { close(socket_); }
    int socket_ = socket(AF_INET, SOCK_STREAM, 0);
};

// A key for each block. A copy of the run is its reader.
class ValkeyRun {
  public:
    void append(void* block, size_t len) {
        std::string head = "*3\r\n$3\r\nSET\r\n" + key(written_++) + "$" + std::to_string(len) + "\r\n";
        char end[] = "\r\n", reply[5];
        Valkey::call({{head.data(), head.size()}, {block, len}, {end, 2}}, {{reply, sizeof reply}});
        require(reply[0] == '+', "SET");
    }
    void trim() {}
    std::string_view view(size_t len) {
        if (read_ == written_) return {};
        std::string command = "*2\r\n$6\r\nGETDEL\r\n" + key(read_++);
        char frame[32];
        block_.resize(len);
        Valkey::call({{command.data(), command.size()}},
                     {{frame, std::to_string(len).size() + 3}, {block_.data(), len}, {frame, 2}});
        return block_;
    }

  private:
    std::string key(size_t block) const {
        std::string name = std::to_string(run_) + ":" + std::to_string(block);
        return "$" + std::to_string(name.size()) + "\r\n" + name + "\r\n";
    }
    static inline std::atomic<size_t> runs_;
    size_t run_ = runs_++, written_ = 0, read_ = 0;
    std::string block_;
};

// A file that stays in the page cache. It is closed when the process ends, which is not timed.
class FileRun {
  public:
    explicit FileRun(const char* directory) : file_(open(directory, O_TMPFILE | O_RDWR, 0600)) {}
    void append(void* block, size_t len) { require(write(file_, block, len) == ssize_t(len), "a write"); }
    void trim() { lseek(file_, 0, SEEK_SET); }
    std::string_view view(size_t len) {
        block_.resize(len);
        ssize_t got = read(file_, block_.data(), len);
        require(got >= 0, "a read");
        return {block_.data(), size_t(got)};
    }

  private:
    int file_;
    std::string block_;
};

template <class Reader, class Open>
static void time_sort(char** sizes, Open open) {
    size_t workers = std::stoul(sizes[0]), runs = std::stoul(sizes[1]) / 32, block_len = std::stoul(sizes[2]) << 10;
    require(block_len > 0 && rows_per_run * sizeof(Row) % block_len == 0, "dividing 32 MiB into blocks");
    std::vector<std::future<void>> sorts;
    auto began = Clock::now();
    while (sorts.size() < workers) {
        sorts.push_back(std::async(std::launch::async, external_sort<Reader, Open>, open, runs, block_len,
                                   std::random_device()()));
    }
    for (auto& sort : sorts) sort.get();
    std::printf("%.3f\n", std::chrono::duration<double>(Clock::now() - began).count());
}

int main(int argc, char** argv) try {
    if (argc != 6) throw std::runtime_error("give STORE WHERE WORKERS MiB_EACH BLOCK_KiB");
    std::string store = argv[1];
    if (store == "valkey") {
        Valkey::port = std::stoi(argv[2]);
        time_sort<ValkeyRun>(argv + 3, [] { return ValkeyRun(); });
    } else if (store == "file") {
        time_sort<FileRun>(argv + 3, [&] { return FileRun(argv[2]); });
    } else {
        require(store == "stream" || store == "copies", "finding the store " + store);
        keelring::Client client(argv[2]);
        keelring_store_options options = keelring::default_store_options();
        options.copies = store == "copies" ? 2 : 1;
        time_sort<keelring::Reader>(argv + 3, [&] { return keelring::Stream(client, nullptr, options); });
    }
} catch (const std::exception& error) {
    std::fprintf(stderr, "sort: %s\n", error.what());
    return 1;
}
