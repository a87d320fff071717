// The programs of hosts.rs.

#include <assert.h>
#include <dlfcn.h>
#include <string.h>

#include "keelring.h"

#ifdef THREAD_LOCAL_LEN
__thread char scratch[THREAD_LOCAL_LEN];
#endif

#ifdef LOADER
int main(void) { assert(dlopen("./plug-in.so", RTLD_NOW)); }
#else
__attribute__((constructor)) static void use_the_pool(void) {
    keelring_client *client;
    keelring_page page;
    char text[5];
    assert(keelring_connect("pool.toml", NULL, &client) == KEELRING_OK);
    assert(keelring_grab_within(client, 10000000, &page) == KEELRING_OK);
    assert(keelring_write(page, 0, "rows", sizeof text) == KEELRING_OK);
    assert(keelring_read(page, 0, text, sizeof text) == KEELRING_OK && !strcmp(text, "rows"));
    assert(keelring_close(client) == KEELRING_OK);
}

int main(void) {}
#endif
