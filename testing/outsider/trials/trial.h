// What the trials share. Each is a C program that uses keelring.h alone, and `run` stages its faults.
#define _GNU_SOURCE
#include <keelring.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

// As `run` formats the pool.
enum { SERVERS = 3, PAGES = 65536, TOTAL = SERVERS * PAGES };

static inline double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// Ends a trial that could not be staged. A broken promise exits with 1 instead.
static inline void must(keelring_status status) {
    if (status == KEELRING_OK) return;
    fprintf(stderr, "code %d: %s\n", status, keelring_last_error());
    exit(2);
}

static inline keelring_client *connect_to(const char *pool_file) {
    keelring_client *client;
    must(keelring_connect(pool_file, NULL, &client));
    return client;
}

// Asks until it has `count` pages or `seconds` have passed, and says how many it got.
static inline size_t gather(keelring_client *client, keelring_page *pages, size_t count, double seconds) {
    size_t held = 0, got;
    for (double end = now() + seconds; held < count && now() < end;) {
        if (keelring_grab_up_to(client, 5000, pages + held, count - held, &got) == KEELRING_OK) held += got;
        else usleep(1000);
    }
    return held;
}
