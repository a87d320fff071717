// What it costs a thread to have another thread woken, which has slept in epoll for a while.
//
//     cc -O2 -pthread wake.c -o wake && ./wake
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { TURNS = 400 };
static int poller;

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare(const void *one, const void *other) {
    return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

static void *sleeper(void *unused) {
    for (struct epoll_event event;;) epoll_wait(poller, &event, 1, 450);
}

int main(void) {
    int bell = eventfd(0, 0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
    poller = epoll_create1(0);
    epoll_ctl(poller, EPOLL_CTL_ADD, bell, &(struct epoll_event){EPOLLIN | EPOLLET});
    epoll_ctl(poller, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN | EPOLLET});
    pthread_create(&(pthread_t){0}, NULL, sleeper, NULL);
    // -1 is an empty system call, and 0 is the eventfd.
    int delays_us[] = {-1, 0, 20, 500, 1000, 4000, 10000};
    for (int *delay = delays_us; delay < delays_us + 7; delay++) {
        double times[TURNS];
        for (int turn = 0; turn < TURNS; turn++) {
            usleep(1000 + *delay);
            double began = now_us();
            if (*delay < 0) getppid();
            else if (!*delay) eventfd_write(bell, 1);
            else timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = *delay * 1000}, NULL);
            times[turn] = now_us() - began;
        }
        qsort(times, TURNS, sizeof *times, compare);
        printf("%5d: median %.1f us, p99 %.1f us\n", *delay, times[TURNS / 2], times[TURNS * 99 / 100]);
    }
}
