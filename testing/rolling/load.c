// A client that must see no failed call while its pool is upgraded.
//
// `load NAME` writes and reads pages and parcels until its input ends. It leaves some parcels in the file `parcels`, and
// checks those that earlier clients have left there. `load NAME hold` only keeps a page, and says how a write then fares.
#include <keelring.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PAGES = 600, LEN = 20000, DEADLINE_US = 10000000 };

#define CHECK(call) check(call, #call)

static void check(enum keelring_status status, const char *call) {
    if (status != KEELRING_OK) {
        printf("%s failed: %s\n", call, keelring_last_error());
        exit(1);
    }
}

static void expect_filled(const char *bytes, size_t len, char fill) {
    for (size_t at = 0; at < len; at++) {
        if (bytes[at] != fill) {
            puts("a read gave other bytes");
            exit(1);
        }
    }
}

struct kept {
    keelring_parcel_ref reference;
    char fill;
};

static void read_parcel(keelring_client *client, const struct kept *parcel) {
    static char bytes[LEN];
    CHECK(keelring_read_parcel(client, &parcel->reference, 0, bytes, LEN));
    expect_filled(bytes, LEN, parcel->fill);
}

static int read_kept_parcels(keelring_client *client) {
    FILE *file = fopen("parcels", "a+");
    int count = 0;
    for (struct kept parcel; fread(&parcel, sizeof parcel, 1, file) == 1; count++) read_parcel(client, &parcel);
    fclose(file);
    return count;
}

static void use_pages(keelring_client *client, char fill) {
    static keelring_page pages[PAGES];
    char bytes[4096];
    for (int at = 0; at < PAGES; at++) CHECK(keelring_grab_within(client, DEADLINE_US, &pages[at]));
    for (int at = 0; at < PAGES; at += 20) CHECK(keelring_write(pages[at], 0, memset(bytes, fill, 4096), 4096));
    for (int at = 0; at < PAGES; at += 20) {
        CHECK(keelring_read(pages[at], 0, memset(bytes, 0, 4096), 4096));
        expect_filled(bytes, 4096, fill);
    }
    for (int at = 0; at < PAGES; at++) CHECK(keelring_drop(pages[at]));
}

static void use_a_parcel(keelring_client *client, keelring_group *group, char fill, int keeps) {
    static char bytes[LEN];
    keelring_store_options options = {.size = sizeof options};
    CHECK(keelring_default_store_options(&options));
    options.copies = 2;
    struct kept parcel = {.fill = fill};
    CHECK(keelring_put_parcel_with(group, &options, "", 0, memset(bytes, fill, LEN), LEN, &parcel.reference));
    read_parcel(client, &parcel);
    if (keeps) {
        FILE *file = fopen("parcels", "a");
        fwrite(&parcel, sizeof parcel, 1, file);
        fclose(file);
    } else {
        CHECK(keelring_free_parcels(client, &parcel.reference, 1));
    }
}

int main(int argc, char **argv) {
    keelring_client *client;
    keelring_options options = {.size = sizeof options};
    CHECK(keelring_default_options(&options));
    options.name = argv[1];
    CHECK(keelring_connect("pool.toml", &options, &client));
    if (argc > 2) {
        keelring_page page;
        CHECK(keelring_grab_within(client, DEADLINE_US, &page));
        puts("ready");
        fflush(stdout);
        getchar();
        CHECK(keelring_write(page, 0, "late", 4));
        return 0;
    }
    keelring_group *group;
    CHECK(keelring_join_group(client, "job", 600000000, &group));
    puts("ready");
    fflush(stdout);
    int round = 0;
    for (struct pollfd input = {.fd = 0, .events = POLLIN}; poll(&input, 1, 20) == 0; round++) {
        use_pages(client, (char)(1 + round % 40));
        use_a_parcel(client, group, (char)(1 + round % 40), round % 10 == 0);
    }
    printf("%s made %d rounds, and read %d kept parcels\n", argv[1], round, read_kept_parcels(client));
    CHECK(keelring_leave_group(group));
    CHECK(keelring_close(client));
}
