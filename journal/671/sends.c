// The median time that one thread takes to send 64 pages from memory over loopback, by how it prefetches them.
//
//     cc -O2 sends.c -o sends && ./sends
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>

enum { PAGE = 4096, PAGES = 64, LEN = PAGE * PAGES, REGION = 1 << 17, TURNS = 1500, WAYS = 9 };

// The pages of each call are prefetched before it: so many lines of each, page by page or line by line.
static const struct { const char *name; int is_scattered, lines, is_across, calls; } ways[WAYS] = {
    {"contiguous", 0, 0, 0, 1},         {"scattered", 1, 0, 0, 1},       {"first line", 1, 1, 0, 1},
    {"first 8 lines", 1, 8, 1, 1},      {"first 32 lines", 1, 32, 1, 1}, {"all, page by page", 1, 64, 0, 1},
    {"all, line by line", 1, 64, 1, 1}, {"first line, 4 calls", 1, 1, 0, 4}, {"all, 4 calls", 1, 64, 0, 4}};

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare(const void *one, const void *other) {
    return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

int main(void) {
    static char into[LEN];
    static double times[WAYS][TURNS];
    char *region = memset(mmap(0, (size_t)REGION * PAGE, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, (size_t)REGION * PAGE);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), near = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
    connect(near, (void *)&address, size);
    int far = accept(listener, 0, 0);
    setsockopt(far, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
    for (int turn = 0; turn < TURNS * WAYS; turn++) {
        int way = turn % WAYS, first = rand() % (REGION - PAGES), count = PAGES / ways[way].calls, lines = ways[way].lines;
        struct iovec pieces[PAGES];
        for (int at = 0; at < PAGES; at++)
            pieces[at] = (struct iovec){region + (size_t)(ways[way].is_scattered ? rand() % REGION : first + at) * PAGE, PAGE};
        double began = now_us();
        for (struct iovec *part = pieces; part < pieces + PAGES; part += count) {
            for (int page = 0; page < count && lines; page++) __builtin_prefetch(part[page].iov_base);
            if (ways[way].is_across)
                for (int line = 1; line < lines; line++)
                    for (int page = 0; page < count; page++) __builtin_prefetch(part[page].iov_base + 64 * line, 0, 2);
            else
                for (int page = 0; page < count; page++)
                    for (int line = 1; line < lines; line++) __builtin_prefetch(part[page].iov_base + 64 * line, 0, 2);
            if (ways[way].is_scattered) writev(far, part, count);
            else send(far, part->iov_base, LEN, 0);
        }
        times[way][turn / WAYS] = now_us() - began;
        recv(near, into, LEN, MSG_WAITALL);
    }
    for (int way = 0; way < WAYS; way++) {
        qsort(times[way], TURNS, sizeof(double), compare);
        printf("%s: %.1f us\n", ways[way].name, times[way][TURNS / 2]);
    }
}
