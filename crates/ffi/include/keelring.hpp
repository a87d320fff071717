// Keelring for C++17: owners for a client and its pages. See keelring.h for what each call does.
//
//     keelring::Client client("pool.toml");
//     keelring::Page page = client.grab();
//     page.write(0, "spilled rows", 12);
//
// Failures are thrown as keelring::Error. A page may outlive its client, and then does nothing.

#ifndef KEELRING_HPP
#define KEELRING_HPP

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "keelring.h"

namespace keelring {

inline constexpr size_t page_size = KEELRING_PAGE_SIZE;
using Deadline = std::chrono::microseconds;

class Error : public std::runtime_error {
  public:
    explicit Error(keelring_status status) : runtime_error(keelring_last_error()), status_(status) {}
    keelring_status status() const noexcept { return status_; }

  private:
    keelring_status status_;
};

namespace detail {
inline void check(keelring_status status) {
    if (status != KEELRING_OK) throw Error(status);
}

inline uint64_t us(Deadline deadline) { return std::max(deadline, Deadline::zero()).count(); }

inline void check_length(size_t pages, size_t len) {
    if (len != pages * page_size) {
        throw std::length_error("the buffer has " + std::to_string(len) + " bytes; give " +
                                std::to_string(pages * page_size));
    }
}

// The pages that were destroyed while a submitted transfer used them. They cannot be returned before
// its completion has been collected, and to wait for that could be to wait for ever.
class LateReturns {
  public:
    static void add(keelring_page page) noexcept {
        try {
            // A forked child needs a list of its own, because a thread of its parent may hold the lock.
            LateReturns* list = current_;
            while (!list || list->process_ != getpid()) {
                auto fresh = std::make_unique<LateReturns>();
                if (current_.compare_exchange_strong(list, fresh.get())) list = fresh.release();
            }
            std::lock_guard<std::mutex> guard(list->mutex_);
            // Another thread may have collected the completion meanwhile.
            if (keelring_drop(page) == KEELRING_IN_USE) list->pages_.push_back(page);
        } catch (const std::exception&) {
            return;  // Without memory, the page stays with its client until that closes.
        }
    }

    static void retry() noexcept {
        LateReturns* list = current_;
        if (!list || list->process_ != getpid()) return;
        std::lock_guard<std::mutex> guard(list->mutex_);
        auto has_gone = [](keelring_page page) { return keelring_drop(page) != KEELRING_IN_USE; };
        auto& pages = list->pages_;
        pages.erase(std::remove_if(pages.begin(), pages.end(), has_gone), pages.end());
    }

  private:
    static inline std::atomic<LateReturns*> current_{nullptr};
    const pid_t process_ = getpid();
    std::mutex mutex_;
    std::vector<keelring_page> pages_;
};

inline keelring_status close_queue(keelring_queue* queue) {
    keelring_status status = keelring_queue_close(queue);
    LateReturns::retry();
    return status;
}

template <class T, keelring_status (*close)(T*)>
struct Closer {
    void operator()(T* owned) const noexcept { close(owned); }
};

// Calls `open` with the place for a new object, and owns that object.
template <class T, keelring_status (*close)(T*)>
class Owner {
  public:
    T* get() const noexcept { return owned_.get(); }

  protected:
    template <class Open, class... Arguments>
    Owner(Open* open, Arguments... arguments) {
        T* opened = nullptr;
        check(open(arguments..., &opened));
        owned_.reset(opened);
    }

  private:
    std::unique_ptr<T, Closer<T, close>> owned_;
};
}  // namespace detail

// Owns one page, or none. Destroying it is the deferred return.
class Page {
  public:
    Page() noexcept = default;
    explicit Page(keelring_page handle) noexcept : handle_(handle) {}
    Page(Page&& other) noexcept : handle_(other.release()) {}
    Page& operator=(Page other) noexcept {
        std::swap(handle_, other.handle_);
        return *this;
    }
    // A page that a submitted transfer uses goes back when a Queue collects the completion, or is destroyed.
    // After any other failure the page has gone already, with its lease or its client.
    ~Page() {
        if (*this && keelring_drop(handle_) == KEELRING_IN_USE) detail::LateReturns::add(handle_);
    }

    explicit operator bool() const noexcept { return handle_.serial != 0; }
    uint32_t server() const noexcept { return handle_.server; }
    uint32_t index() const noexcept { return handle_.index; }
    bool is_held() const noexcept {
        const keelring_status status = keelring_check(handle_);
        return status == KEELRING_OK || status == KEELRING_UNREACHABLE;
    }
    keelring_page get() const noexcept { return handle_; }
    [[nodiscard]] keelring_page release() noexcept { return std::exchange(handle_, {}); }

    void read(size_t offset, void* into, size_t len) const {
        detail::check(keelring_read(handle_, offset, into, len));
    }
    void write(size_t offset, const void* from, size_t len) {
        detail::check(keelring_write(handle_, offset, from, len));
    }

    // An element of a scatter or gather list. An offset that is too large is refused when it is used.
    keelring_range range(size_t offset, void* buffer, size_t len) const noexcept {
        return {handle_, static_cast<uint32_t>(std::min(offset, page_size + 1)), buffer, len};
    }

  private:
    keelring_page handle_{};
};

using Pages = std::vector<Page>;
using Ranges = std::vector<keelring_range>;

// Keeps memory registered for transfers. Destroy it before the memory.
class Registration {
  public:
    Registration(void* buffer, size_t len) {
        keelring_registration* registration = nullptr;
        detail::check(keelring_register_buffer(buffer, len, &registration));
        owned_.reset(registration);
    }

  private:
    std::unique_ptr<keelring_registration, detail::Closer<keelring_registration, keelring_unregister_buffer>>
        owned_;
};

// Owns submitted transfers. Destroying it waits for them, so destroy it before their buffers.
class Queue {
  public:
    Queue() {
        keelring_queue* queue = nullptr;
        detail::check(keelring_queue_open(&queue));
        owned_.reset(queue);
    }

    keelring_queue* get() const noexcept { return owned_.get(); }

    // Up to `count` completions. If there are none yet, it waits up to `wait` for the first.
    std::vector<keelring_completion> complete(size_t count, Deadline wait) const {
        std::vector<keelring_completion> completions(count);
        detail::check(keelring_complete(get(), detail::us(wait), completions.data(), count, &count));
        detail::LateReturns::retry();
        completions.resize(count);
        return completions;
    }

  private:
    std::unique_ptr<keelring_queue, detail::Closer<keelring_queue, detail::close_queue>> owned_;
};

inline keelring_options default_options() {
    keelring_options options{};
    options.size = sizeof options;
    detail::check(keelring_default_options(&options));
    return options;
}

// Owns a connection, for all the threads of a process. Destroying it closes it.
class Client {
  public:
    explicit Client(const std::string& pool_file, const keelring_options& options = default_options()) {
        keelring_client* client = nullptr;
        detail::check(keelring_connect(pool_file.c_str(), &options, &client));
        client_.reset(client);
    }

    // Unlike the destructor, this reports a server that could not be reached.
    void close() { detail::check(keelring_close(client_.release())); }
    keelring_client* get() const noexcept { return client_.get(); }

    Page grab() const {
        keelring_page page;
        detail::check(keelring_grab(get(), &page));
        return Page(page);
    }

    // Gives nothing if the grab is refused as empty, busy, unreachable or over the limit.
    std::optional<Page> try_grab(Deadline deadline) const {
        keelring_page page;
        keelring_status status = keelring_grab_within(get(), detail::us(deadline), &page);
        if (status == KEELRING_EMPTY || status == KEELRING_BUSY || status == KEELRING_UNREACHABLE ||
            status == KEELRING_OVER_LIMIT) {
            return std::nullopt;
        }
        detail::check(status);
        return Page(page);
    }

    Pages grab_exact(size_t count, Deadline deadline) const {
        return grab_into(count, [&](keelring_page* pages, size_t*) {
            return keelring_grab_exact(get(), detail::us(deadline), pages, count);
        });
    }

    Pages grab_up_to(size_t count, Deadline deadline) const {
        return grab_into(count, [&](keelring_page* pages, size_t* got) {
            return keelring_grab_up_to(get(), detail::us(deadline), pages, count, got);
        });
    }

    // If this throws, whichever pages are still held get the deferred return.
    void return_confirmed(Pages pages, Deadline deadline) const {
        auto handles = handles_of(pages);
        detail::check(
            keelring_return_confirmed(get(), detail::us(deadline), handles.data(), handles.size()));
        for (Page& page : pages) (void)page.release();
    }

    void flush(Deadline deadline) const { detail::check(keelring_flush(get(), detail::us(deadline))); }

    // Whole pages. Unless `len` is pages.size() * page_size, these throw std::length_error.
    void read(const Pages& pages, void* into, size_t len) const {
        detail::check_length(pages.size(), len);
        detail::check(keelring_read_pages(get(), handles_of(pages).data(), pages.size(), into));
    }
    void write(Pages& pages, const void* from, size_t len) const {
        detail::check_length(pages.size(), len);
        detail::check(keelring_write_pages(get(), handles_of(pages).data(), pages.size(), from));
    }
    [[deprecated("pass the buffer's length too")]] void read(const Pages& pages, void* into) const {
        read(pages, into, pages.size() * page_size);
    }
    [[deprecated("pass the buffer's length too")]] void write(Pages& pages, const void* from) const {
        write(pages, from, pages.size() * page_size);
    }

    // Scatter and gather. See Page::range().
    void read(const Ranges& ranges, Deadline deadline) const {
        detail::check(keelring_read_ranges(get(), detail::us(deadline), ranges.data(), ranges.size()));
    }
    void write(const Ranges& ranges, Deadline deadline) const {
        detail::check(keelring_write_ranges(get(), detail::us(deadline), ranges.data(), ranges.size()));
    }

    // The same, without waiting. Keep the pages and the buffers until the queue gives the completion.
    void submit_read(const Queue& queue, const Ranges& ranges, Deadline deadline, void* user_data) const {
        detail::check(keelring_submit_read(
            get(), queue.get(), detail::us(deadline), ranges.data(), ranges.size(), user_data));
    }
    void submit_write(const Queue& queue, const Ranges& ranges, Deadline deadline, void* user_data) const {
        detail::check(keelring_submit_write(
            get(), queue.get(), detail::us(deadline), ranges.data(), ranges.size(), user_data));
    }

    keelring_stats stats() const {
        keelring_stats stats{};
        stats.size = sizeof stats;
        detail::check(keelring_get_stats(get(), &stats));
        return stats;
    }

    keelring_server_stats stats(uint32_t server) const {
        keelring_server_stats stats{};
        stats.size = sizeof stats;
        detail::check(keelring_get_server_stats(get(), server, &stats));
        return stats;
    }

    // How much of the whole pool is free. This asks every server.
    keelring_space space() const {
        keelring_space space{};
        space.size = sizeof space;
        detail::check(keelring_get_space(get(), &space));
        return space;
    }

    // Waits up to `wait` for an operator to drain a server, and gives that server's number.
    std::optional<uint32_t> next_drain(Deadline wait) const {
        uint32_t server;
        detail::check(keelring_next_drain(get(), detail::us(wait), &server));
        return server == KEELRING_NO_SERVER ? std::nullopt : std::optional(server);
    }

  private:
    // It allocates first, so that no handle is ever without an owner.
    template <class Grab>
    static Pages grab_into(size_t count, Grab grab) {
        std::vector<keelring_page> handles(count);
        Pages pages;
        pages.reserve(count);
        detail::check(grab(handles.data(), &count));
        for (size_t at = 0; at < count; at++) pages.emplace_back(handles[at]);
        return pages;
    }

    static std::vector<keelring_page> handles_of(const Pages& pages) {
        std::vector<keelring_page> handles;
        handles.reserve(pages.size());
        for (const Page& page : pages) handles.push_back(page.get());
        return handles;
    }

    std::unique_ptr<keelring_client, detail::Closer<keelring_client, keelring_close>> client_;
};

// Owns enough pages for `len` bytes, and addresses them by byte.
class Run : public detail::Owner<keelring_run, keelring_return_run> {
  public:
    Run(const Client& client, size_t len, Deadline deadline)
        : Owner(keelring_grab_run, client.get(), detail::us(deadline), len) {}

    void read(size_t offset, void* into, size_t len) const {
        detail::check(keelring_read_run(get(), offset, into, len));
    }
    void write(size_t offset, const void* from, size_t len) {
        detail::check(keelring_write_run(get(), offset, from, len));
    }
    bool is_draining() const {
        bool is_draining;
        detail::check(keelring_run_is_draining(get(), &is_draining));
        return is_draining;
    }
};

inline keelring_store_options default_store_options() {
    keelring_store_options options{};
    options.size = sizeof options;
    detail::check(keelring_default_store_options(&options));
    return options;
}

// Owns a temporary file in the pool. With an `overflow` directory, it continues there when the pool is full.
class Stream : public detail::Owner<keelring_stream, keelring_close_stream> {
  public:
    explicit Stream(const Client& client, const char* overflow = nullptr,
                    const keelring_store_options& options = default_store_options())
        : Owner(keelring_open_stream, client.get(), &options, overflow) {}

    void append(const void* from, size_t len) { detail::check(keelring_append_to_stream(get(), from, len)); }
    void trim() { detail::check(keelring_trim_stream(get())); }
    uint64_t size() const {
        uint64_t len;
        detail::check(keelring_stream_len(get(), &len));
        return len;
    }
};

// A position in a stream. It keeps the stream's bytes, so it may outlive the Stream.
class Reader : public detail::Owner<keelring_reader, keelring_close_reader> {
  public:
    explicit Reader(const Stream& stream) : Owner(keelring_open_reader, stream.get()) {}

    // Gives fewer than `len` bytes only at the end.
    size_t read(void* into, size_t len) {
        detail::check(keelring_read_stream(get(), into, len, &len));
        return len;
    }
    // The same without a copy. The bytes are valid until the next call.
    std::string_view view(size_t len) {
        const void* bytes;
        detail::check(keelring_view_stream(get(), len, &bytes, &len));
        return {static_cast<const char*>(bytes), len};
    }
    void seek(uint64_t offset) { detail::check(keelring_seek_reader(get(), offset)); }
};

}  // namespace keelring

#endif  // KEELRING_HPP
