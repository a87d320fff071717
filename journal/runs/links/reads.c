// Reads of 256 KiB over plain loopback sockets, with Keelring's differences added one at a time.
//
//     cc -O2 -pthread reads.c -o reads && ./reads THREADS FLAGS...
//
// Each FLAGS is one run, and has any of these letters, or is "-" for plain sockets:
//   s  the 64 pages are scattered         e  the server sleeps in epoll     p  the client sleeps in poll
//   t  the server first touches each page, so that the misses of the TLB overlap
//   u  it prefetches one line of each page instead
//   f  it prefetches all of the bytes     z  it splices the pages, and copies nothing
//   b  it gathers the pages in a buffer, and prefetches each next one meanwhile
//   h  it sends in four parts             w  two threads of each server serve all its connections
//   a  the memory is private              W  the connections first carry writes
//   c  Reno replaces BBR, which paces     r  the client has a large receive buffer
//   y  it never sleeps
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
enum { PAGE = 4096, PAGES = 64, LEN = PAGE * PAGES, SERVERS = 4, REGION = 1 << 17, OBJECTS = 128 };
static const char *flags;
static char *region, *regions[2];
static unsigned order[REGION];
static int sockets[64][SERVERS];
static volatile int stop;
static long reads;
#define HAS(letter) strchr(flags, letter)

static int answer(int fd, char *buffer, int *pipes) {
    unsigned object;
    struct iovec pieces[PAGES];
    if (recv(fd, &object, 4, MSG_WAITALL) != 4) return 0;
    if (object >> 31) return recv(fd, buffer, LEN, MSG_WAITALL), send(fd, buffer, 1, 0);
    if (!HAS('s')) return send(fd, region + (size_t)object * LEN, LEN, MSG_NOSIGNAL) > 0;
    for (int at = 0; at < PAGES; at++)
        pieces[at] = (struct iovec){region + (size_t)order[object * PAGES + at] * PAGE, PAGE};
    if (HAS('t')) for (int at = 0; at < PAGES; at++) *(volatile char *)pieces[at].iov_base;
    if (HAS('u')) for (int at = 0; at < PAGES; at++) __builtin_prefetch(pieces[at].iov_base);
    if (HAS('f')) for (int at = 0; at < LEN; at += 64) __builtin_prefetch(pieces[at / PAGE].iov_base + at % PAGE, 0, 2);
    if (HAS('z')) return vmsplice(pipes[1], pieces, PAGES, 0) == LEN && splice(pipes[0], 0, fd, 0, LEN, 0) == LEN;
    if (HAS('b')) {
        for (int at = 0; at < PAGES; at++)
            for (int line = 0; line < PAGE; line += 64) {
                __builtin_prefetch(pieces[(at + 1) % PAGES].iov_base + line);
                memcpy(buffer + at * PAGE + line, pieces[at].iov_base + line, 64);
            }
        return send(fd, buffer, LEN, MSG_NOSIGNAL) > 0;
    }
    int part = HAS('h') ? PAGES / 4 : PAGES;
    for (int at = 0; at < PAGES; at += part) writev(fd, pieces + at, part);
    return 1;
}

static void *serve(void *argument) {
    int fd = (long)argument, pipes[2];
    char *buffer = malloc(LEN);
    struct epoll_event event = {.data.fd = fd};
    pipe(pipes), fcntl(pipes[1], F_SETPIPE_SZ, LEN);
    while ((!HAS('e') || epoll_wait(fd, &event, 1, -1)) && answer(event.data.fd, buffer, pipes)) {}
    return 0;
}

static void *read_on(void *argument) {
    unsigned thread = (long)argument, seed = thread;
    char *into = malloc(LEN);
    long count = 0;
    for (; !stop; count++) {
        unsigned object = thread * OBJECTS + rand_r(&seed) % OBJECTS;
        struct pollfd wanted = {sockets[thread][object % SERVERS], POLLIN};
        if (HAS('W') && count < 100) {
            writev(wanted.fd, (struct iovec[]){{&(unsigned){1u << 31}, 4}, {into, LEN}}, 2), recv(wanted.fd, into, 1, 0);
            continue;
        }
        send(wanted.fd, &object, 4, 0);
        for (long got = 0; got < LEN; got += recv(wanted.fd, into + got, LEN - got, 0))
            if (HAS('y')) while (!poll(&wanted, 1, 0)) {}
            else if (HAS('p')) poll(&wanted, 1, -1);
    }
    __sync_fetch_and_add(&reads, count);
    return 0;
}

static void run(int threads) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1, shared[SERVERS][2];
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    pthread_t id, ids[64];
    bind(listener, (void *)&address, size), listen(listener, 64), getsockname(listener, (void *)&address, &size);
    for (int thread = 0; thread < threads; thread++)
        for (int server = 0; server < SERVERS; server++) {
            int near = sockets[thread][server] = socket(AF_INET, SOCK_STREAM, 0);
            connect(near, (void *)&address, size);
            int far = accept(listener, 0, 0), is_new = !HAS('w') || thread < 2, *poller = &shared[server][thread % 2];
            for (int end = 0; end < 2; end++) setsockopt(end ? near : far, IPPROTO_TCP, TCP_NODELAY, &on, 4);
            if (HAS('c')) setsockopt(far, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
            if (HAS('r')) setsockopt(near, SOL_SOCKET, SO_RCVLOWAT, &(int){8 * LEN}, 4);
            setsockopt(near, SOL_SOCKET, SO_RCVLOWAT, &(int){1}, 4);
            if (is_new) *poller = HAS('e') ? epoll_create1(0) : far;
            if (HAS('e')) epoll_ctl(*poller, EPOLL_CTL_ADD, far, &(struct epoll_event){EPOLLIN, {.fd = far}});
            if (is_new) pthread_create(&id, 0, serve, (void *)(long)*poller);
        }
    for (long thread = 0; thread < threads; thread++) pthread_create(&ids[thread], 0, read_on, (void *)thread);
    usleep(400000), stop = 1;
    for (int thread = 0; thread < threads; thread++) pthread_join(ids[thread], 0);
    printf("%s=%.1f ", flags, reads * (double)LEN / 0.4e9);
    fflush(stdout), stop = reads = 0;
}

int main(int count, char **words) {
    for (int at = 0; at < 2; at++) {
        regions[at] = mmap(0, (size_t)REGION * PAGE, 3, (at ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS, -1, 0);
        memset(regions[at], 1, (size_t)REGION * PAGE);
    }
    for (unsigned at = 0; at < REGION; at++) {
        unsigned other = rand() % (at + 1);
        order[at] = order[other], order[other] = at;
    }
    for (int at = 2; at < count; at++) flags = words[at], region = regions[!!HAS('a')], run(atoi(words[1]));
    puts("GB/s");
}
