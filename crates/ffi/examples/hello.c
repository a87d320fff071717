// Borrows one page from plain C:  hello POOL_FILE

#include <keelring.h>
#include <stdio.h>
#include <stdlib.h>

static void check(keelring_status status) {
    if (status == KEELRING_OK) return;
    fprintf(stderr, "hello: %s\n", keelring_last_error());
    exit(1);
}

int main(int argc, char **argv) {
    const uint64_t patience_us = 10000000;
    keelring_client *client;
    keelring_page page;
    char text[6];

    check(keelring_connect(argc > 1 ? argv[1] : "pool.toml", NULL, &client));
    check(keelring_grab_within(client, patience_us, &page));
    check(keelring_write(page, 0, "hello", sizeof text));
    check(keelring_read(page, 0, text, sizeof text));
    printf("%s from page %u:%u, by libkeelring %s\n", text, page.server, page.index, keelring_version());

    check(keelring_return(page));
    if (keelring_return(page) != KEELRING_BAD_HANDLE) return 1;
    printf("a second return is refused: %s\n", keelring_last_error());
    check(keelring_close(client));
    return 0;
}
