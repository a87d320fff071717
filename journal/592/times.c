// The median times of first writes, later writes and reads. Every read is checked.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "keelring.h"

enum { TURNS = 1000, PAGES_MAX = 64 };

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare(const void *one, const void *other) {
    return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

int main(int argc, char **argv) {
    static keelring_page pages[TURNS][PAGES_MAX];
    static _Alignas(4096) int words[PAGES_MAX][1024];
    keelring_client *client;
    assert(argc == 2 && !keelring_connect(argv[1], NULL, &client));
    for (int count = 1; count <= PAGES_MAX; count *= PAGES_MAX) {
        for (int turn = 0; turn < TURNS; turn++) assert(!keelring_grab_exact(client, 9000000, pages[turn], count));
        printf("C, %d KiB:", 4 * count);
        for (int pass = 0; pass < 3; pass++) {
            double times[TURNS];
            for (int turn = 0; turn < TURNS; turn++) {
                words[count - 1][0] = pass < 2 ? turn + pass : -1;
                double began = now_us();
                assert(!(pass < 2 ? keelring_write_pages(client, pages[turn], count, words)
                                  : keelring_read_pages(client, pages[turn], count, words)));
                times[turn] = now_us() - began;
                assert(pass < 2 || words[count - 1][0] == turn + 1);
            }
            qsort(times, TURNS, sizeof *times, compare);
            printf(" %s %.1f us", (char *[]){"first write", "later write", "read"}[pass], times[TURNS / 2]);
        }
        puts("");
    }
    return keelring_close(client);
}
