// A stand-in for the leader's link, for kernels without netem. It relays loopback ports to others.
// All connections share one queue each way, with this rate, and then wait for half of the round trip.
//
//     link ROUND_TRIP_MS MIB_PER_S PORT:PORT...
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { CHUNKS = 64, CHUNK = 64 << 10 };  // 4 MiB, which is the most that Linux gives a socket to send

struct way {
    int from, to, side, *ends;
    sem_t empty, full;
    struct { double due; long len; char bytes[CHUNK]; } chunks[CHUNKS];
};

static double delay, rate, free_at[2];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static double now(void) {
    struct timespec at;
    clock_gettime(CLOCK_MONOTONIC, &at);
    return at.tv_sec + at.tv_nsec / 1e9;
}

static void *take(void *it) {
    struct way *way = it;
    for (unsigned at = 0;; at = (at + 1) % CHUNKS) {
        sem_wait(&way->empty);
        long len = way->chunks[at].len = read(way->from, way->chunks[at].bytes, CHUNK);
        pthread_mutex_lock(&lock);
        double *end = &free_at[way->side], began = now();
        *end = (*end > began ? *end : began) + (len > 0 ? len / rate : 0);
        way->chunks[at].due = *end + delay;
        pthread_mutex_unlock(&lock);
        sem_post(&way->full);
        if (len <= 0) return NULL;
    }
}

static void *give(void *it) {
    struct way *way = it;
    pthread_t taker;
    pthread_create(&taker, NULL, take, way);
    for (unsigned at = 0;; at = (at + 1) % CHUNKS) {
        sem_wait(&way->full);
        double due = way->chunks[at].due;
        struct timespec until = {due, (due - (long)due) * 1e9};
        if (due > now()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
        if (way->chunks[at].len <= 0) break;
        if (write(way->to, way->chunks[at].bytes, way->chunks[at].len) < 0) shutdown(way->from, SHUT_RDWR);
        sem_post(&way->empty);
    }
    shutdown(way->to, SHUT_RDWR);
    pthread_join(taker, NULL);
    if (__sync_sub_and_fetch(way->ends, 1) == 0) close(way->from), close(way->to), free(way->ends);
    free(way);
    return NULL;
}

static int tcp(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    return fd;
}

static void *serve(void *ports) {
    int front, back, listener = tcp();
    if (sscanf(ports, "%d:%d", &front, &back) != 2) exit(2);
    struct sockaddr_in at = {AF_INET, htons(front), {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, (void *)&at, sizeof at) || listen(listener, 128)) perror(ports), exit(1);
    at.sin_port = htons(back);
    for (;;) {
        int fds[2] = {accept(listener, NULL, NULL), tcp()};
        if (connect(fds[1], (void *)&at, sizeof at)) {
            close(fds[0]), close(fds[1]);
            continue;
        }
        int *ends = malloc(sizeof *ends);
        *ends = 2;
        for (int side = 0; side < 2; side++) {
            struct way *way = malloc(sizeof *way);
            way->from = fds[side], way->to = fds[!side], way->side = side, way->ends = ends;
            sem_init(&way->empty, 0, CHUNKS), sem_init(&way->full, 0, 0);
            pthread_t thread;
            pthread_create(&thread, NULL, give, way), pthread_detach(thread);
        }
    }
}

int main(int count, char **words) {
    signal(SIGPIPE, SIG_IGN);
    delay = atof(words[1]) / 2e3, rate = atof(words[2]) * (1 << 20);
    pthread_t thread;
    for (int at = 3; at < count; at++) pthread_create(&thread, NULL, serve, words[at]);
    pause();
}
