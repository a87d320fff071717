// A throwaway: a fleet goes from idle to its peak through the C library, while a real-time tracer
// asks the kernel where each background thread is whenever that thread has not run for 0.7 s.
//   surge POOL CLIENTS SECONDS RUN HOLD WARM
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <keelring.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#define T 48
typedef struct { int pid, bg, tids[T]; _Atomic long ok, refused, lost, ready; double trip_gap; } Slot;
struct { _Atomic double start; Slot s[2048]; } *sh;
int clients, seconds, run, hold, warm; Slot *me; keelring_client *client;
double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
void until(double at) { struct timespec t = {at, (at - (long)at) * 1e9}; clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0); }
char *slurp(int pid, int tid, const char *what) {
  static char text[4096]; char path[99]; sprintf(path, "/proc/%d/task/%d/%s", pid, tid, what);
  int fd = open(path, O_RDONLY), n = fd < 0 ? 0 : read(fd, text, 4095); close(fd); text[n < 0 ? 0 : n] = 0; return text;
}
pthread_barrier_t go;
void *work(void *arg) {
  unsigned seed = me->tids[(long)arg] = gettid(); keelring_page held[hold]; memset(held, 0, sizeof held);
  if (warm) for (int i = 0; i < 1100; i++) if (!keelring_grab_within(client, 5000000, held)) keelring_return(held[0]);
  memset(held, 0, sizeof held); setpriority(PRIO_PROCESS, gettid(), 19); me->ready++; pthread_barrier_wait(&go);
  double gap = run / 830.0, at = sh->start + gap * (rand_r(&seed) % 1000) / 1000;
  for (int n = 0; at < sh->start + seconds && now() < sh->start + seconds; at += gap) {
    until(at); long ok = 0;
    // With WARM = 2, the application maps memory of its own, twice a second in each thread.
    if (warm == 2 && rand_r(&seed) % 415 < run) { char *p = mmap(0, 1 << 18, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); *p = 1; munmap(p, 1 << 18); }
    for (int i = 0; i < run; i++, n = (n + 1) % hold) {
      if (held[n].serial) keelring_return(held[n]);
      if (keelring_grab(client, &held[n])) held[n].serial = 0; else ok++;
    }
    me->ok += ok; me->refused += run - ok;
  }
  pause(); return 0;
}
void be_client(const char *pool) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (keelring_connect(pool, 0, &client)) usleep(100000);
  char path[99]; sprintf(path, "/proc/%d/task", getpid()); DIR *dir = opendir(path);
  for (struct dirent *e; (e = readdir(dir));) if (atoi(e->d_name) > 0 && atoi(e->d_name) != getpid()) me->bg = atoi(e->d_name);
  pthread_barrier_init(&go, 0, T + 1); pthread_t t;
  for (long i = 0; i < T; i++) if (pthread_create(&t, 0, work, (void *)i)) exit(1);
  while (!sh->start) usleep(100000);
  pthread_barrier_wait(&go);
  struct sched_param rt = {1}; sched_setscheduler(0, SCHED_RR, &rt);
  for (double moved = now(), trips = 0;; usleep(200000)) {
    keelring_stats st = {sizeof st}; keelring_get_stats(client, &st); me->lost = st.leases_lost;
    if (st.round_trips != trips) trips = st.round_trips, moved = now();
    if (now() - moved > me->trip_gap) me->trip_gap = now() - moved;
  }
}
typedef struct { char text[200]; int count, of_lost; } Line; Line lines[3][999]; int used[3];
void tally(int table, const char *text) {
  int i = 0; while (i < used[table] && strcmp(lines[table][i].text, text)) i++;
  if (i == 999) return; if (i == used[table]) strcpy(lines[table][used[table]++].text, text);
  lines[table][i].count++;
}
int by_count(const void *a, const void *b) { return ((Line *)b)->count - ((Line *)a)->count; }
// A thread's state and the top of its kernel stack.
char *where(int pid, int tid) {
  static char out[200]; char *s = strrchr(slurp(pid, tid, "stat"), ')'); int n = sprintf(out, "%c", s ? s[2] : '?'), frames = 0;
  for (s = slurp(pid, tid, "stack"); (s = strstr(s, "] ")) && frames < 4; s += 2) {
    int len = strcspn(s + 2, "+\n"); if (len > 40) len = 40;
    if (strncmp(s + 2, "do_syscall", 10) && strncmp(s + 2, "entry_", 6) && strncmp(s + 2, "exc_", 4)) n += sprintf(out + n, " %.*s", len, s + 2), frames++;
  }
  unsigned long call, word;
  if (sscanf(slurp(pid, tid, "syscall"), "%lu %lx", &call, &word) == 2 && call == 202) sprintf(out + n, (word & 0x3ffffff) == 0x30 ? " ARENA" : " other");
  return out;
}
int main(int argc, char **argv) {
  clients = atoi(argv[2]), seconds = atoi(argv[3]), run = atoi(argv[4]), hold = atoi(argv[5]), warm = atoi(argv[6]);
  sh = mmap(0, sizeof *sh, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int c = 0; c < clients; c++) { me = &sh->s[c]; int pid = fork(); if (!pid) be_client(argv[1]); me->pid = pid; if (warm) usleep(8000); }
  double began = now();
  for (int c = 0; c < clients; c++) while (sh->s[c].ready < T && now() < began + 25) usleep(10000);
  struct sched_param rt = {2}; if (sched_setscheduler(0, SCHED_RR, &rt)) puts("no real time");
  sh->start = now() + 3; until(sh->start);
  static struct { double ran, waited, since, worst, worst_wait, waited_then; char at[200], worst_at[200]; int looked; } bg[2048];
  long before = 0; for (int c = 0; c < clients; c++) before += sh->s[c].lost;
  for (; now() < sh->start + seconds + 3; usleep(100000)) for (int c = 0; c < clients; c++) {
    Slot *s = &sh->s[c]; double ran, waited; sscanf(slurp(s->pid, s->bg, "schedstat"), "%lf %lf", &ran, &waited);
    if (ran != bg[c].ran) { bg[c].ran = ran, bg[c].since = now(), bg[c].looked = 0; continue; }
    double stall = now() - bg[c].since; if (stall < 0.7) continue;
    strcpy(bg[c].at, where(s->pid, s->bg)); tally(0, bg[c].at);
    if (stall > bg[c].worst) bg[c].worst = stall, strcpy(bg[c].worst_at, bg[c].at);
    if (stall > 1.5 && !bg[c].looked++) for (int t = 0; t < T; t++) tally(1, where(s->pid, s->tids[t]));
  }
  long ok = 0, refused = 0, lost = 0, struck = 0, stalled = 0, quiet = 0; double worst = 0;
  for (int c = 0; c < clients; c++) {
    Slot *s = &sh->s[c]; ok += s->ok, refused += s->refused, lost += s->lost, struck += !!s->lost, stalled += bg[c].worst > 2; quiet += s->trip_gap > 2;
    if (bg[c].worst > worst) worst = bg[c].worst;
    char text[200]; snprintf(text, 200, "%s %.150s", bg[c].worst > 3 ? ">3s" : bg[c].worst > 1.5 ? ">1.5s" : "short", bg[c].worst_at);
    if (s->lost) tally(2, text);
    kill(s->pid, SIGKILL);
  }
  const char *titles[] = {"stalled background threads", "their workers", "longest stall of each evicted client"};
  for (int k = 0; k < 3; k++) {
    qsort(lines[k], used[k], sizeof(Line), by_count); printf("%s:\n", titles[k]);
    for (int i = 0; i < used[k] && i < (k == 1 ? 6 : 4); i++) printf("%5d %.115s\n", lines[k][i].count, lines[k][i].text);
  }
  printf("ok %.1fM/s refused %.1fM/s; leases lost %ld (%ld before) by %ld clients; stalled>2s %ld, worst %.1fs; no trip>2s %ld\n", ok / 1e6 / seconds, refused / 1e6 / seconds, lost, before, struck, stalled, worst, quiet);
  while (wait(0) > 0) {}
}
