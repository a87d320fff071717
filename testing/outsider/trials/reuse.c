// Promise 4 among busy clients, in a pool with FREE pages left.
//
//     reuse flush|confirm|none FREE BUSY DELAY_MS
//         The first of BUSY clients is busy until it returns its last pages in this way. It is killed
//         DELAY_MS after that call began, or as soon as the call ends. Only then does another client
//         begin to ask. Every page of that return must reach another client within 1 s, or the exit
//         status is 3. All of the victim's other pages must be back by the deadline of promise 2.
//     reuse large FREE BUSY DELAY_MS
//         The same as `confirm`, but the victim holds LARGE of those pages, and returns them with its last.
//     reuse newcomer FREE BUSY
//         A client with nothing to return must be served within 1 s.
#include "trial.h"
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

enum { THREADS = 4, RUN = 64, LARGE = TOTAL / 4 * 3, VICTIM = 1, PROBE = 100, LAST_RETURN = 101, LATE = 3 };

// The record, which all the processes share. A page's entry is its holder, or minus its last holder,
// or minus LAST_RETURN.
static struct {
    _Atomic int entry[TOTAL];
    _Atomic int started, stopping, closing, double_holds;
    keelring_stats victim;
    int last_count;
    double killed;
} *record;
static keelring_client *client;
static int self;
static keelring_page last_runs[THREADS * RUN + LARGE];
static _Atomic size_t last_count;

static size_t id(keelring_page page) { return page.server * PAGES + page.index; }

static void note(const keelring_page *pages, size_t count, int entry) {
    for (size_t n = 0; n < count; n++) {
        int before = __atomic_exchange_n(&record->entry[id(pages[n])], entry, __ATOMIC_SEQ_CST);
        record->double_holds += entry > 0 && before > 0;
    }
}

// Grabs a run and drops it, until told to stop. The last run stays held.
static void *churn(void *unused) {
    keelring_page pages[RUN];
    for (;;) {
        size_t got = gather(client, pages, RUN, 0.005);
        note(pages, got, self);
        usleep(200);
        note(pages, got, -self);
        if (self == VICTIM ? record->stopping && (got > 0 || last_count > 0) : record->closing) {
            memcpy(last_runs + __atomic_fetch_add(&last_count, got, __ATOMIC_SEQ_CST), pages, got * sizeof *pages);
            return unused;
        }
        must(keelring_return_pages(pages, got));
    }
}

static void be_busy(const char *way, double delay) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (!record->started) usleep(1000);
    client = connect_to("pool.toml");
    static keelring_page kept[LARGE];
    size_t kept_count = self == VICTIM && !strcmp(way, "large") ? LARGE : 0;
    if (gather(client, kept, kept_count, 20) != kept_count) exit(2);
    note(kept, kept_count, self);
    pthread_t threads[THREADS];
    for (int n = 0; n < THREADS; n++) pthread_create(&threads[n], NULL, churn, NULL);
    for (int n = 0; n < THREADS; n++) pthread_join(threads[n], NULL);
    if (self != VICTIM) exit(keelring_close(client));
    record->victim.size = sizeof record->victim;
    must(keelring_get_stats(client, &record->victim));
    memcpy(last_runs + last_count, kept, kept_count * sizeof *kept);
    last_count += kept_count;
    note(last_runs, last_count, -LAST_RETURN);
    record->last_count = last_count;
    double began = now();
    if (!strcmp(way, "confirm") || kept_count > 0) must(keelring_return_confirmed(client, 2000000, last_runs, last_count));
    else must(keelring_return_pages(last_runs, last_count));
    if (!strcmp(way, "flush")) must(keelring_flush(client, 2000000));
    while (now() < began + delay) usleep(1000);
    record->killed = now();
    raise(SIGKILL);
}

static int count_entries(int entry) {
    int count = 0;
    for (int page = 0; page < TOTAL; page++) count += record->entry[page] == entry;
    return count;
}

// The pages that the victim has returned, and that nobody has grabbed again.
static int count_owed(void) { return count_entries(-VICTIM) + count_entries(-LAST_RETURN); }

int main(int argc, char **argv) {
    if (argc < 4) return 2;
    const char *way = argv[1];
    int spare = atoi(argv[2]), busy = atoi(argv[3]), status;
    record = mmap(NULL, sizeof *record, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pid_t victim = 0;
    for (self = 1; self <= busy; self++) {
        pid_t child = fork();
        if (child == 0) be_busy(way, argc > 4 ? atoi(argv[4]) / 1e3 : 0);
        if (self == VICTIM) victim = child;
    }
    static keelring_page pages[TOTAL];
    client = connect_to("pool.toml");
    if (gather(client, pages, TOTAL - spare, 20) != (size_t)(TOTAL - spare)) return 2;
    note(pages, TOTAL - spare, PROBE);
    record->started = 1;
    usleep(3000000 + getpid() % 500 * 1000);

    if (!strcmp(way, "newcomer")) {
        keelring_client *newcomer = connect_to("pool.toml");
        double asked = now();
        size_t got = gather(newcomer, pages, RUN, 5);
        double waited = now() - asked;
        note(pages, got, PROBE);
        printf("got %zu pages in %.3f s; %d double holds\n", got, waited, record->double_holds);
        return waited > 1 || record->double_holds;
    }
    record->stopping = 1;
    waitpid(victim, &status, 0);
    if (!WIFSIGNALED(status) || record->killed == 0) return 2;
    // The other busy clients close, so that any page which they have claimed reaches the probe too.
    record->closing = 1;
    int late = record->last_count;
    double waited = 0;
    while (waited < 9 && (waited == 0 || count_owed() > 0)) {
        note(pages, gather(client, pages, TOTAL, 0.01), PROBE);
        int missing = count_entries(-LAST_RETURN);
        waited = now() - record->killed;
        if (waited <= 1) late = missing;
    }
    printf("reused %lu of %lu grabs; %d of the last %d pages were late; %d missing after %.3f s; %d double holds\n",
           record->victim.reused, record->victim.grabbed, late, record->last_count, count_owed(), waited,
           record->double_holds);
    return count_owed() > 0 || record->double_holds ? 1 : late > 0 ? LATE : 0;
}
