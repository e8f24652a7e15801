// Makes the C library's calls on one folder fail, as a bad disk would. The checker builds it and preloads it into its own
// cluster's processes, and steers it through the file that ALMANAC_DISK_ERRORS names. See DiskErrors.java.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { SYNC = 1, WRITE = 2, CREATE = 4, REMOVE = 8, READ = 16, SECTOR = 32 };
enum { SECTOR_BYTES = 4096, CURRENT = -1 };

static struct {
    _Atomic long calls, error, to_spare, to_fail, failed, inode, sector_at;
    char folder[PATH_MAX];
} *plan;

__attribute__((constructor)) static void map_plan(void) {
    const char *name = getenv("ALMANAC_DISK_ERRORS");
    int file = name ? open(name, O_RDWR) : -1;
    if (file >= 0) {
        void *mapped = mmap(NULL, sizeof *plan, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        plan = mapped == MAP_FAILED ? NULL : mapped;
        close(file);
    }
}

static bool is_planned(int call) {
    return plan && (plan->calls & call) && plan->to_fail > 0;
}

// The node's log is spared, so that it tells what happened.
static bool path_fails(int call, const char *path) {
    if (!is_planned(call) || strncmp(path, plan->folder, strlen(plan->folder)) != 0 || strstr(path, "/node.log")
        || plan->to_spare-- > 0 || plan->to_fail-- <= 0) {
        return false;
    }
    plan->failed++;
    errno = plan->error;
    return true;
}

static bool file_fails(int call, int file) {
    if (!is_planned(call)) {
        return false;
    }
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && path_fails(call, path);
}

// Whether a call touches the bad sector, or with `whole` covers it.
static bool meets_sector(int file, off64_t at, size_t size, bool whole) {
    struct stat status;
    if (!is_planned(SECTOR) || fstat(file, &status) != 0 || (long) status.st_ino != plan->inode) {
        return false;
    }
    long from = at == CURRENT ? lseek64(file, 0, SEEK_CUR) : at, to = from + size, sector = plan->sector_at;
    return whole ? from <= sector && to >= sector + SECTOR_BYTES : from < sector + SECTOR_BYTES && to > sector;
}

static bool read_fails(int file, off64_t at, size_t size) {
    return file_fails(meets_sector(file, at, size, false) ? SECTOR : READ, file);
}

// A disk replaces a bad sector when it is written.
static bool write_fails(int file, off64_t at, size_t size) {
    if (meets_sector(file, at, size, true)) {
        plan->to_fail = 0;
    }
    return file_fails(WRITE, file);
}

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

#define WRAP(type, name, parameters, arguments, fails) \
    type name parameters { \
        REAL(name); \
        return (fails) ? -1 : real arguments; \
    }

WRAP(int, fsync, (int file), (file), file_fails(SYNC, file))
WRAP(int, fdatasync, (int file), (file), file_fails(SYNC, file))
WRAP(ssize_t, write, (int file, const void *from, size_t size), (file, from, size), write_fails(file, CURRENT, size))
WRAP(ssize_t, writev, (int file, const struct iovec *from, int count), (file, from, count), file_fails(WRITE, file))
WRAP(ssize_t, read, (int file, void *to, size_t size), (file, to, size), read_fails(file, CURRENT, size))
WRAP(int, rename, (const char *from, const char *to), (from, to), path_fails(CREATE, from))
WRAP(int, unlink, (const char *path), (path), path_fails(REMOVE, path))
WRAP(int, mkdir, (const char *path, mode_t mode), (path, mode), access(path, F_OK) != 0 && path_fails(CREATE, path))

// Each of these has a twin with 64 in its name, and builds of Java differ in which they call.
#define WRAP_TWINS(bits, offset) \
    WRAP(ssize_t, pwrite##bits, (int file, const void *from, size_t size, offset at), (file, from, size, at), \
         write_fails(file, at, size)) \
    WRAP(ssize_t, pread##bits, (int file, void *to, size_t size, offset at), (file, to, size, at), read_fails(file, at, size)) \
    WRAP(int, ftruncate##bits, (int file, offset size), (file, size), file_fails(REMOVE, file)) \
    int open##bits(const char *path, int flags, ...) { \
        REAL(open##bits); \
        va_list rest; \
        va_start(rest, flags); \
        mode_t mode = va_arg(rest, mode_t); \
        va_end(rest); \
        return path_fails(flags & O_CREAT ? CREATE : READ, path) ? -1 : real(path, flags, mode); \
    }

WRAP_TWINS(, off_t)
WRAP_TWINS(64, off64_t)
