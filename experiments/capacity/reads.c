// Times ways to read 100 scattered pages of a file that isn't cached: the median and p99 in ms, and the processor time for a page in µs.
// usage: cc -O2 reads.c -o reads && ./reads SCRATCH_FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 1 << 16, READS = 100, ROUNDS = 400, WAYS = 4 };
static const char *NAMES[] = {"madvise", "process_madvise", "fadvise and pread", "direct, submitted together"};

static double now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static int ascending(const void *a, const void *b) { return (*(double *) a > *(double *) b) - (*(double *) a < *(double *) b); }

int main(int count, char **arguments) {
    int file = open(arguments[1], O_RDWR | O_CREAT | O_EXCL, 0600), direct = open(arguments[1], O_RDONLY | O_DIRECT), self = syscall(SYS_pidfd_open, getpid(), 0);
    char *room = aligned_alloc(PAGE, 256 * PAGE);
    aio_context_t context = 0;
    if (file < 0 || unlink(arguments[1]) || syscall(SYS_io_setup, READS, &context)) return 1;
    memset(room, 1, 256 * PAGE);
    for (int page = 0; page < PAGES; page += 256) write(file, room, 256 * PAGE);
    fsync(file);
    char *map = mmap(0, (long) PAGES * PAGE, PROT_READ, MAP_SHARED, file, 0);
    madvise(map, (long) PAGES * PAGE, MADV_RANDOM);
    static double times[WAYS][ROUNDS], cpu[WAYS];
    for (int round = 0; round < ROUNDS * WAYS; round++) {
        int way = round % WAYS;
        madvise(map, (long) PAGES * PAGE, MADV_DONTNEED);
        posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        struct iovec pages[READS];
        struct iocb reads[READS], *each[READS];
        struct io_event ends[READS];
        for (int at = 0; at < READS; at++) {
            long offset = random() % PAGES * PAGE;
            pages[at] = (struct iovec) {map + offset, PAGE};
            reads[at] = (struct iocb) {.aio_fildes = direct, .aio_buf = (long) room + at * PAGE, .aio_nbytes = PAGE, .aio_offset = offset};
            each[at] = &reads[at];
        }
        double start = now(CLOCK_MONOTONIC), startCpu = now(CLOCK_THREAD_CPUTIME_ID);
        if (way == 0) {
            for (int at = 0; at < READS; at++) madvise(pages[at].iov_base, PAGE, MADV_WILLNEED);
            for (int at = 0; at < READS; at++) madvise(pages[at].iov_base, PAGE, MADV_POPULATE_READ);
        } else if (way == 1) {
            if (syscall(SYS_process_madvise, self, pages, READS, MADV_WILLNEED, 0) < 0 || syscall(SYS_process_madvise, self, pages, READS, MADV_POPULATE_READ, 0) < 0) return 1;
        } else if (way == 2) {
            for (int at = 0; at < READS; at++) posix_fadvise(file, reads[at].aio_offset, PAGE, POSIX_FADV_WILLNEED);
            for (int at = 0; at < READS; at++) pread(file, room, PAGE, reads[at].aio_offset);
        } else if (syscall(SYS_io_submit, context, READS, each) != READS || syscall(SYS_io_getevents, context, READS, READS, ends, 0) != READS) {
            return 1;
        }
        times[way][round / WAYS] = now(CLOCK_MONOTONIC) - start;
        cpu[way] += now(CLOCK_THREAD_CPUTIME_ID) - startCpu;
    }
    for (int way = 0; way < WAYS; way++) {
        qsort(times[way], ROUNDS, sizeof(double), ascending);
        printf("%s: %.2f %.2f, %.1f\n", NAMES[way], times[way][ROUNDS / 2], times[way][ROUNDS * 99 / 100], 1e3 * cpu[way] / ROUNDS / READS);
    }
}
