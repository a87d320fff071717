// What the C library costs an engine that loads it with dlopen. scripts/c-bench runs this program.
//
//     engine LIBRARY POOL crowded
//     engine LIBRARY POOL first
//     engine LIBRARY POOL idle
//     engine LIBRARY POOL aged PROCESSES THREADS HELD BATCH PAGES_PER_S
//
// LIBRARY may be "nothing", for calls that do nothing. Their figures are the machine's own.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "keelring.h"

enum { MS = 1000000, DEADLINE_US = 20000000 };

// ---- The library, or calls that do nothing

static keelring_status no_grab(const keelring_client *from, keelring_page *page) {
    (void)from, *page = (keelring_page){.serial = 1};
    return KEELRING_OK;
}
static keelring_status no_grab_exact(const keelring_client *from, uint64_t us, keelring_page *pages,
                                     size_t count) {
    for ((void)us; count--;) no_grab(from, &pages[count]);
    return KEELRING_OK;
}
static keelring_status no_return(keelring_page page) { return (void)page, KEELRING_OK; }
static keelring_status no_return_pages(const keelring_page *pages, size_t count) {
    return (void)pages, (void)count, KEELRING_OK;
}

static keelring_client *client;
static __typeof__(keelring_grab) *volatile grab = no_grab;
static __typeof__(keelring_grab_exact) *volatile grab_exact = no_grab_exact;
static __typeof__(keelring_return) *volatile return_page = no_return;
static __typeof__(keelring_return_pages) *volatile return_pages = no_return_pages;
static __typeof__(keelring_get_stats) *get_stats;
static __typeof__(keelring_close) *close_client;

static void require(bool condition, const char *what) {
    if (!condition) fprintf(stderr, "engine: cannot %s\n", what), exit(1);
}

static void connect_client(const char *path, const char *pool) {
    if (strcmp(path, "nothing") == 0) return;
    void *library = dlopen(path, RTLD_NOW);
    require(library, "load the library");
    grab = dlsym(library, "keelring_grab");
    grab_exact = dlsym(library, "keelring_grab_exact");
    return_page = dlsym(library, "keelring_return");
    return_pages = dlsym(library, "keelring_return_pages");
    get_stats = dlsym(library, "keelring_get_stats");
    close_client = dlsym(library, "keelring_close");
    __typeof__(keelring_connect) *connect = dlsym(library, "keelring_connect");
    require(connect(pool, NULL, &client) == KEELRING_OK, "connect");
}

// ---- Tools

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

static void sleep_until(uint64_t ns) {
    struct timespec time = {ns / 1000000000, ns % 1000000000};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static uint64_t random_below(uint64_t *state, uint64_t bound) {
    *state = *state * 6364136223846793005ull + 1442695040888963407ull;
    return (*state >> 32) * bound >> 32;
}

// Memory that is resident already, so that every page fault in a call is the library's.
static void *resident(size_t len, int sharing) {
    void *memory = mmap(NULL, len, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    require(memory != MAP_FAILED, "map memory");
    return memory;
}

static void in_threads(size_t count, void *(*work)(void *)) {
    pthread_t threads[count];
    for (size_t at = 0; at < count; at++) {
        require(pthread_create(&threads[at], NULL, work, (void *)at) == 0, "start a thread");
    }
    for (size_t at = 0; at < count; at++) pthread_join(threads[at], NULL);
}

static int by_value(const void *a, const void *b) { return *(const float *)a > *(const float *)b ? 1 : -1; }

static float quantile(float *values, size_t count, double share) {
    qsort(values, count, sizeof *values, by_value);
    return values[(size_t)((count - 1) * share)];
}

// ---- crowded: 48 threads that never sleep share four cores, and their holdings grow.
//
// Such a thread leaves its core of its own accord only inside the library. So its voluntary context
// switches tell a call that blocked from one that was merely preempted.

enum { CROWD = 48, CROWD_CORES = 4, CROWD_HELD = 8192, CROWD_COMPUTE_NS = 30000 };
static atomic_ulong crowd_begins, slow_blocked, slow_preempted, slow_first, longest, faults, blocks, refused;

static void *crowd_member(void *unused) {
    struct rusage first, before, after;
    while (now() < crowd_begins) getrusage(RUSAGE_THREAD, &first);
    getrusage(RUSAGE_THREAD, &first);
    for (size_t held = 0; held < CROWD_HELD; held++) {
        keelring_page page;
        getrusage(RUSAGE_THREAD, &before);
        uint64_t began = now();
        refused += grab(client, &page) != KEELRING_OK;
        uint64_t took = now() - began, most = longest;
        getrusage(RUSAGE_THREAD, &after);
        if (took > 100 * MS) {
            (*(after.ru_nvcsw > before.ru_nvcsw ? &slow_blocked : &slow_preempted))++;
            slow_first += held == 0;
        }
        while (took > most && !atomic_compare_exchange_weak(&longest, &most, took)) {}
        while (now() < began + CROWD_COMPUTE_NS) {}
    }
    faults += after.ru_minflt - first.ru_minflt;
    blocks += after.ru_nvcsw - first.ru_nvcsw;
    return unused;
}

static void crowded(const char *library, const char *pool) {
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    for (int core = 0; CPU_COUNT(&cores) > CROWD_CORES; core++) CPU_CLR(core, &cores);
    sched_setaffinity(0, sizeof cores, &cores);
    connect_client(library, pool);
    crowd_begins = now() + 1500 * MS;
    in_threads(CROWD, crowd_member);
    keelring_stats stats = {.size = sizeof stats};
    if (client) get_stats(client, &stats);
    printf("crowded: over 100 ms %lu blocked + %lu preempted (%lu first), longest %lu ms, "
           "faults %lu, blocks %lu, cold %lu, refused %lu\n",
           slow_blocked, slow_preempted, slow_first, longest / MS, faults, blocks, stats.cold_grabs, refused);
}

// ---- first: each of many new threads grabs one page and returns it, 5 ms after the last thread.

enum { NEWCOMERS = 200 };
static float first_grabs[NEWCOMERS], first_returns[NEWCOMERS];
static uint64_t first_begins;

static void *newcomer(void *argument) {
    size_t at = (size_t)argument;
    keelring_page page = {0};
    sleep_until(first_begins + at * 5 * MS);
    now();
    uint64_t began = now();
    grab(client, &page);
    uint64_t grabbed = now();
    return_page(page);
    first_returns[at] = (now() - grabbed) / 1e3, first_grabs[at] = (grabbed - began) / 1e3;
    sleep_until(first_begins + NEWCOMERS * 5 * MS);  // Lest a later thread inherit what this one made.
    return NULL;
}

static void first(const char *library, const char *pool) {
    connect_client(library, pool);
    first_begins = now() + 500 * MS;
    in_threads(NEWCOMERS, newcomer);
    float very_first = first_grabs[0];
    size_t late = 0;
    for (size_t at = 0; at < NEWCOMERS; at++) late += first_grabs[at] > 12;
    printf("first: grab us p50 %.1f p90 %.1f, the process's first %.1f, over 12 us %zu of %d; return us p50 %.1f\n",
           quantile(first_grabs, NEWCOMERS, 0.5), quantile(first_grabs, NEWCOMERS, 0.9), very_first, late,
           NEWCOMERS, quantile(first_returns, NEWCOMERS, 0.5));
}

// ---- idle: each of many processes sleeps for a second, and then grabs one page and returns it.

enum { SLEEPERS = 64, SLEEPS = 16 };

static void idle(const char *library, const char *pool) {
    float *grabs = resident(SLEEPERS * SLEEPS * sizeof *grabs, MAP_SHARED);
    uint64_t begins = now() + 2000ull * MS;
    for (size_t at = 0; at < SLEEPERS; at++) {
        if (fork()) continue;
        connect_client(library, pool);
        for (size_t round = 0; round <= SLEEPS; round++) {
            keelring_page page = {0};
            sleep_until(begins + (round * SLEEPERS + at) * 1000 * MS / SLEEPERS);
            now();
            uint64_t began = now();
            keelring_status status = grab(client, &page);
            uint64_t grabbed = now();
            require(status == KEELRING_OK && return_page(page) == KEELRING_OK, "grab and return");
            if (round) grabs[(round - 1) * SLEEPERS + at] = (grabbed - began) / 1e3;
        }
        exit(client && close_client(client) != KEELRING_OK);
    }
    for (int status; wait(&status) > 0;) require(status == 0, "run every process");
    printf("idle: grab us p50 %.1f p90 %.1f p99 %.1f\n", quantile(grabs, SLEEPERS * SLEEPS, 0.5),
           quantile(grabs, SLEEPERS * SLEEPS, 0.9), quantile(grabs, SLEEPERS * SLEEPS, 0.99));
}

// ---- aged: each process holds many pages. In a turn, a thread returns some at random, whichever
// thread grabbed them, and grabs as many. Every page is replaced a few times before timing begins.

enum { TURN = 256, AGEING_LAPS = 3, AGED_SECONDS = 3, TURNS_MAX = 1 << 21 };
static size_t processes, threads, held_count, batch, pages_per_s;
static keelring_page *held;
static atomic_bool *is_taken;
static struct {
    pthread_barrier_t aged;
    atomic_size_t turns, resident_kib;
    float grabs[TURNS_MAX], returns[TURNS_MAX];
} *fleet;

static void turn(uint64_t *random, size_t step, bool is_timed) {
    size_t places[TURN];
    keelring_page pages[TURN];
    for (size_t at = 0; at < TURN; at++) {
        do places[at] = random_below(random, held_count);
        while (atomic_exchange(&is_taken[places[at]], true));
        pages[at] = held[places[at]];
    }
    uint64_t began = now();
    for (size_t at = 0; at < TURN; at += step) {
        require((step == 1 ? return_page(pages[at]) : return_pages(&pages[at], step)) == KEELRING_OK, "return");
    }
    uint64_t returned = now();
    for (size_t at = 0; at < TURN; at += step) {
        if (step == 1 && grab(client, &pages[at]) == KEELRING_OK) continue;
        require(grab_exact(client, DEADLINE_US, &pages[at], step) == KEELRING_OK, "grab");
    }
    uint64_t grabbed = now();
    size_t sample = is_timed ? fleet->turns++ : TURNS_MAX;
    if (sample < TURNS_MAX) {
        fleet->returns[sample] = (float)(returned - began) / TURN;
        fleet->grabs[sample] = (float)(grabbed - returned) / TURN;
    }
    for (size_t at = 0; at < TURN; at++) held[places[at]] = pages[at], is_taken[places[at]] = false;
}

static void *aged_worker(void *argument) {
    uint64_t random = now() + (size_t)argument, period = 1e9 * TURN * threads * processes / pages_per_s;
    uint64_t end = now() + AGED_SECONDS * 1000ull * MS;
    for (uint64_t due = now() + random_below(&random, period); due < end && now() < end; due += period) {
        sleep_until(due);
        turn(&random, batch, true);
    }
    return NULL;
}

static size_t resident_kib(void) {
    size_t size = 0, pages = 0;
    FILE *file = fopen("/proc/self/statm", "r");
    require(file && fscanf(file, "%zu %zu", &size, &pages) == 2, "read statm");
    return fclose(file), pages * getpagesize() / 1024;
}

static void aged_process(const char *library, const char *pool) {
    held = resident(held_count * sizeof *held, MAP_PRIVATE), is_taken = resident(held_count, MAP_PRIVATE);
    size_t before = resident_kib();
    connect_client(library, pool);
    require(grab_exact(client, DEADLINE_US, held, held_count) == KEELRING_OK, "fill");
    uint64_t random = now();
    for (size_t done = 0; done < AGEING_LAPS * held_count; done += TURN) turn(&random, TURN, false);
    pthread_barrier_wait(&fleet->aged);
    in_threads(threads, aged_worker);
    fleet->resident_kib += resident_kib() - before;
    pthread_barrier_wait(&fleet->aged);
}

static void aged(const char *library, const char *pool, char **numbers) {
    size_t *settings[] = {&processes, &threads, &held_count, &batch, &pages_per_s};
    for (size_t at = 0; at < 5; at++) *settings[at] = atof(numbers[at]);
    require(batch && TURN % batch == 0 && held_count >= 2 * threads * TURN, "use these numbers");
    fleet = resident(sizeof *fleet, MAP_SHARED);
    pthread_barrierattr_t shared;
    pthread_barrierattr_init(&shared), pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&fleet->aged, &shared, processes);
    for (size_t at = 0; at < processes; at++) {
        if (fork() == 0) aged_process(library, pool), exit(client && close_client(client) != KEELRING_OK);
    }
    for (int status; wait(&status) > 0;) {
        if (status != 0) kill(0, SIGTERM);  // The others would wait at the barrier for ever.
    }
    size_t turns = fleet->turns < TURNS_MAX ? fleet->turns : TURNS_MAX;
    printf("aged %zux%zu held %zu batch %zu: ns a page p50 grab %.1f return %.1f; %.1f M/s; %zu KiB each\n",
           processes, threads, held_count, batch, quantile(fleet->grabs, turns, 0.5),
           quantile(fleet->returns, turns, 0.5), fleet->turns * TURN / 1e6 / AGED_SECONDS,
           fleet->resident_kib / processes);
}

int main(int count, char **words) {
    if (count == 4 && strcmp(words[3], "crowded") == 0) {
        crowded(words[1], words[2]);
    } else if (count == 4 && strcmp(words[3], "first") == 0) {
        first(words[1], words[2]);
    } else if (count == 4 && strcmp(words[3], "idle") == 0) {
        idle(words[1], words[2]);
    } else {
        require(count == 9 && strcmp(words[3], "aged") == 0, "understand the arguments; see engine.c");
        setpgid(0, 0);
        aged(words[1], words[2], &words[4]);
    }
    return client && close_client(client) != KEELRING_OK;
}
