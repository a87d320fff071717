// Writes pages and seals parcels, waits while `run` stages a fault, and must then read them all back.
//
//     keep POOL_FILE SECONDS [no-files]    With `no-files`, threads take every descriptor meanwhile.
#include "trial.h"
#include <fcntl.h>
#include <string.h>
#include <sys/resource.h>

enum { COUNT = 30000, PARCELS = 30, THIEVES = 4 };

static _Atomic int stealing = 1;

static void *steal_files(void *unused) {
    int stolen[256], count = 0;
    while (stealing) {
        int file = open("/dev/null", O_RDONLY);
        if (file >= 0) stolen[count++] = file;
    }
    while (count > 0) close(stolen[--count]);
    return unused;
}

int main(int argc, char **argv) {
    if (argc < 3) return 2;
    keelring_client *client = connect_to(argv[1]);
    static keelring_page pages[COUNT];
    size_t held = gather(client, pages, COUNT, 2), written = 0, on[SERVERS] = {0};
    for (size_t n = 0; n < held; n++) {
        pages[written] = pages[n];
        if (keelring_write(pages[n], 0, &written, sizeof written) == KEELRING_OK) on[pages[written++].server]++;
    }
    keelring_group *group;
    keelring_parcel_ref parcels[PARCELS];
    size_t sealed = 0, lost = 0, value;
    if (keelring_join_group(client, "keep", 600000000, &group) == KEELRING_OK) {
        while (sealed < PARCELS && !keelring_put_parcel(group, "", 0, &sealed, sizeof sealed, &parcels[sealed])) sealed++;
    }
    printf("wrote %zu + %zu + %zu pages, sealed %zu parcels\n", on[0], on[1], on[2], sealed);
    fflush(stdout);

    pthread_t thieves[THIEVES];
    int count = argc > 3 ? THIEVES : 0;
    if (count > 0) setrlimit(RLIMIT_NOFILE, &(struct rlimit){256, 256});
    for (int n = 0; n < count; n++) pthread_create(&thieves[n], NULL, steal_files, NULL);
    sleep(atoi(argv[2]));
    stealing = 0;
    for (int n = 0; n < count; n++) pthread_join(thieves[n], NULL);

    for (size_t n = 0; n < written; n++) lost += keelring_read(pages[n], 0, &value, sizeof value) || value != n;
    for (size_t n = 0; n < sealed; n++) {
        lost += keelring_read_parcel(client, &parcels[n], 0, &value, sizeof value) || value != n;
    }
    keelring_stats stats = {.size = sizeof stats};
    must(keelring_get_stats(client, &stats));
    printf("%zu of them unreadable, %lu leases lost\n", lost, stats.leases_lost);
    return lost > 0 || stats.leases_lost > 0;
}
