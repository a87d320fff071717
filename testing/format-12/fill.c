// Fills a pool of format 12. `make` builds this against commit 94b4ce5a.
//
// `fill GROUP COPIES COUNT [LENGTH]` puts parcels, and gives each a line: its fate, its group, its key, its length and
// its reference. `fill free REFERENCE MOST` frees a parcel and prints how many allocations that took, or dies at the most.
#include <keelring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void check(enum keelring_status status) {
    if (status != KEELRING_OK) {
        fprintf(stderr, "%s\n", keelring_last_error());
        exit(1);
    }
}

// Each page begins with the key and its number, and ends with 0xff.
static char *contents(const char *key, size_t len) {
    char *bytes = calloc(len + 4096, 1);
    for (size_t at = 0; at < len; at += 4096) {
        bytes[(at + 4096 < len ? at + 4096 : len) - 1] = (char)0xff;
        sprintf(bytes + at, "%s %zu", key, at / 4096);
    }
    return bytes;
}

static _Atomic int allocations, limit;

// The linker puts this in place of `malloc`, so that the process can die at a chosen point.
void *__real_malloc(size_t len);
void *__wrap_malloc(size_t len) {
    if (limit && ++allocations == limit) _exit(0);
    return __real_malloc(len);
}

static void free_one(keelring_client *client, const char *reference, int most) {
    keelring_parcel_ref parcel;
    for (int at = 0; at < 32; at++) sscanf(reference + 2 * at, "%2hhx", &parcel.bytes[at]);
    sleep(1);
    limit = most;
    check(keelring_free_parcels(client, &parcel, 1));
    printf("%d\n", allocations);
    fflush(stdout);
}

int main(int argc, char **argv) {
    const size_t lengths[] = {0, 1, 4096, 5000, 70000, 1 << 20, 1500000};
    keelring_client *client;
    keelring_options named = {.size = sizeof named};
    check(keelring_default_options(&named));
    named.name = "red-1";
    check(keelring_connect("pool.toml", &named, &client));
    if (argc == 4 && strcmp(argv[1], "free") == 0) {
        free_one(client, argv[2], atoi(argv[3]));
        _exit(0);
    }
    if (argc < 4) return 2;
    keelring_group *group;
    keelring_store_options options = {.size = sizeof options};
    check(keelring_default_store_options(&options));
    options.copies = atoi(argv[2]);
    check(keelring_join_group(client, argv[1], 7200000000, &group));
    for (int number = 0; number < atoi(argv[3]); number++) {
        char key[80];
        size_t len = argc > 4 ? (size_t)atol(argv[4]) : lengths[number % 7];
        int is_freed = argc == 4 && number % 5 == 3;
        keelring_parcel_ref made;
        sprintf(key, "%s-%d", argv[1], number);
        check(keelring_put_parcel_with(group, &options, key, strlen(key), contents(key, len), len, &made));
        if (is_freed) check(keelring_free_parcels(client, &made, 1));
        printf("%s %s %s %zu ", is_freed ? "gone" : "live", argv[1], key, len);
        for (int at = 0; at < 32; at++) printf("%02x", made.bytes[at]);
        puts("");
    }
    // The client dies with a page in hand.
    keelring_page page;
    while (keelring_grab(client, &page) != KEELRING_OK) usleep(1000);
    fflush(stdout);
    _exit(0);
}
