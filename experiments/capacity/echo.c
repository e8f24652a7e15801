// The bare machine's part of a lookup: a thousand round trips a second over loopback, to a thread that only answers.
// It prints when each was due and how long after that its answer came, in seconds, and ends after SECONDS.
// usage: cc -O2 -pthread echo.c -o echo && ./echo SECONDS
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *answer(void *listener) {
    char byte;
    for (int link = accept(*(int *) listener, 0, 0); read(link, &byte, 1) == 1 && write(link, &byte, 1) == 1;) {}
    return 0;
}

int main(int count, char **arguments) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), link = socket(AF_INET, SOCK_STREAM, 0);
    pthread_t thread;
    if (count != 2 || bind(listener, (void *) &address, length) || listen(listener, 1) || getsockname(listener, (void *) &address, &length)
            || connect(link, (void *) &address, length) || pthread_create(&thread, 0, answer, &listener)) {
        return 1;
    }
    char byte = 0;
    for (double due = now(), end = due + atof(arguments[1]); due < end; due += 0.002 * drand48()) {
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec) {due, (due - (long) due) * 1e9}, 0);
        if (write(link, &byte, 1) != 1 || read(link, &byte, 1) != 1) {
            return 1;
        }
        printf("%.6f %.6f\n", due, now() - due);
    }
}
