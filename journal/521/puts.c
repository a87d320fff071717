// Times puts from one thread. Usage: puts POOL_FILE BYTES COUNT GAP_US
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "keelring.h"

static double now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare(const void *one, const void *other) {
  return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

int main(int argc, char **argv) {
  if (argc != 5) return 2;
  int len = atoi(argv[2]), count = atoi(argv[3]), gap_us = atoi(argv[4]);
  struct keelring_client *client;
  struct keelring_group *group;
  struct keelring_parcel_ref reference;
  char *bytes = calloc(len, 1);
  double *times = calloc(count, sizeof(double)), sum = 0;
  if (keelring_connect(argv[1], NULL, &client) || keelring_join_group(client, "puts", 0, &group)) return 1;
  // The first puts open the channels and the group's shares.
  for (int put = -count / 2; put < count; put++) {
    double began = now_us();
    if (keelring_put_parcel(group, "", 0, bytes, len, &reference)) return 1;
    if (put >= 0) sum += times[put] = now_us() - began;
    if (gap_us) usleep(gap_us);
  }
  qsort(times, count, sizeof(double), compare);
  printf("%d bytes, gap %d us: least %.0f, median %.0f, mean %.0f, p90 %.0f us\n", len, gap_us, times[0],
         times[count / 2], sum / count, times[count * 9 / 10]);
  return keelring_close_group(group) || keelring_close(client);
}
