// A library with Keelring's C interface that allocates nothing. It shows the least that any shared library
// costs in `single`. Build it with `gcc -O3 -mprfchw -shared -fPIC -DSHAPE=n`; entry 1420 lists the shapes.
// Load it with --via c --set clients.library=FILE --set data.token_share=0. Its ids collide now and then.
#include <stdint.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <x86intrin.h>
typedef struct { uint32_t server, index, lease, entry, serial; } page;
typedef struct { uint64_t *volatile head; char *ring; char *volatile hint; } client;
#define HINTS (SHAPE == 7 || SHAPE == 8 || SHAPE >= 10)
#define SERVER_PAGES (1u << 23)
static char huge[4 << 20];
#define HUGE (huge + -(uintptr_t)huge % (2 << 20))
static uint32_t first, filled;
static void *map(int is_huge) {
    char *at = mmap(0, 8 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    at += -(uintptr_t)at % (2 << 20);
    if (is_huge) madvise(at, 2 << 20, MADV_HUGEPAGE);
    return memset(at, 0, 256 << 10);
}
int keelring_connect(const char *file, const struct { size_t size; const char *name; } *options, client **out) {
    first = atoi(options->name + strcspn(options->name, "0123456789")) % 80 * (SERVER_PAGES / 80);
    client *it = *out = map(SHAPE == 10);
    it->head = (uint64_t *)it + (SHAPE == 1 || SHAPE == 5 ? 4 : 128);
    it->ring = SHAPE == 2 ? (char *)it + 2048 : SHAPE == 6 || SHAPE == 9 ? (char *)it + 1024 + 64 : SHAPE == 3 || SHAPE == 7 || SHAPE == 10 ? (char *)it + 65536 : map(SHAPE > 10);
    if (SHAPE == 12) madvise(it->ring = HUGE, 2 << 20, MADV_HUGEPAGE), memset(HUGE, 0, 2 << 20);
    return 0;
}
int keelring_grab_within(client *it, uint64_t deadline, page *out) {
    __builtin_prefetch(out);
    uint64_t now = __rdtsc();
    if (SHAPE) {
        if (SHAPE == 12) __builtin_prefetch(HUGE);
        if (SHAPE == 5) __builtin_prefetch(it, 1);
        if (SHAPE == 9) for (int n = 0; n < 4; n++) for (int line = 0; line < 3; line++) __builtin_prefetch((char *)it + 256 + 768 * n + 64 * line, 1);
        uint64_t *head = it->head;
        if (SHAPE > 5) __builtin_prefetch(head, 1);
        if (SHAPE == 6) __builtin_prefetch(head + 8), __builtin_prefetch(head + 16);
        if (HINTS) for (int line = 0; line < 4; line++) __builtin_prefetch(it->hint + 64 * line);
        uint64_t at = *(volatile uint64_t *)head;
        char *cell = it->ring + at % (SHAPE == 2 ? 128 : SHAPE == 6 || SHAPE == 9 ? 10 : 8192) * 12;
        if (SHAPE > 1 && SHAPE != 5) now += *(volatile uint32_t *)cell;
        if (HINTS && at % 16 == 0) it->hint = cell;
        __atomic_compare_exchange_n(head, &at, at + 1, 0, __ATOMIC_RELEASE, __ATOMIC_RELAXED);
    }
    now *= 0x9e3779b97f4a7c15;
    *out = (page){now >> 62, (now >> 32) % (SERVER_PAGES / 8), 1, 0, 0};
    return 0;
}
int keelring_grab_exact(client *it, uint64_t deadline, page *out, size_t count) {
    uint32_t at = __atomic_fetch_add(&filled, count, __ATOMIC_RELAXED);
    for (; count--; at++) *out++ = (page){at % 4, (first + at / 4) % (SERVER_PAGES / 8), 1, 0, 0};
    return 0;
}
int keelring_grab_up_to(client *it, uint64_t deadline, page *out, size_t count, size_t *got) {
    return keelring_grab_exact(it, deadline, out, *got = count);
}
const char *keelring_last_error(void) { return ""; }
#define NOTHING(name) int keelring_##name() { return 0; }
NOTHING(default_options) NOTHING(close) NOTHING(return) NOTHING(return_pages) NOTHING(return_confirmed)
NOTHING(flush) NOTHING(check) NOTHING(read) NOTHING(write) NOTHING(read_pages) NOTHING(write_pages) NOTHING(get_stats)
