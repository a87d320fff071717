// A resolver for one name. It reads the file `address`, and answers after RESOLVER_MS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  char address[64] = "";
  if (name && !strcmp(name, "memory0.test")) {
    usleep(1000 * atoi(getenv("RESOLVER_MS")));
    FILE *file = fopen("address", "r");
    if (!file) return EAI_AGAIN;
    name = fgets(address, sizeof address, file);
    fclose(file);
  }
  return ((__typeof__(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
