// Fills a pool of format 11. `make` builds this against commit e47feb22, and calls it once for each group.
//
// Each parcel gets a line: its fate, its group, its key, its length and its reference. `fill free REFERENCE` frees one.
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

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    const size_t lengths[] = {0, 1, 4096, 5000, 70000, 1 << 20, 1500000};
    keelring_client *client;
    keelring_group *group;
    keelring_store_options options = {.size = sizeof options};
    check(keelring_default_store_options(&options));
    options.copies = atoi(argv[2]);
    check(keelring_connect("pool.toml", NULL, &client));
    if (strcmp(argv[1], "free") == 0) {
        keelring_parcel_ref parcel;
        for (int at = 0; at < 32; at++) sscanf(argv[2] + 2 * at, "%2hhx", &parcel.bytes[at]);
        check(keelring_free_parcels(client, &parcel, 1));
        _exit(0);
    }
    check(keelring_join_group(client, argv[1], 7200000000, &group));
    for (int number = 0; number < 14; number++) {
        char key[80];
        size_t len = lengths[number % 7];
        keelring_parcel_ref made;
        sprintf(key, "%s-%d", argv[1], number);
        check(keelring_put_parcel_with(group, &options, key, strlen(key), contents(key, len), len, &made));
        if (number % 5 == 3) check(keelring_free_parcels(client, &made, 1));
        printf("%s %s %s %zu ", number % 5 == 3 ? "gone" : "live", argv[1], key, len);
        for (int at = 0; at < 32; at++) printf("%02x", made.bytes[at]);
        puts("");
    }
    // The client dies with a page in hand.
    keelring_page page;
    while (keelring_grab(client, &page) != KEELRING_OK) usleep(1000);
    fflush(stdout);
    _exit(0);
}
