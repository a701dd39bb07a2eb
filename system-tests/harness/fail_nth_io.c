// An LD_PRELOAD library that fails one file access: the one whose number, from 1 on, is FAILED_IO_NUMBER.
// It counts the accesses under the path FAILED_IO_PREFIX, fails with the errno FAILED_IO_ERRNO, and then
// writes the call and its path to the file FAILED_IO_REPORT.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_long access_count;

static int fail_path(const char *call, const char *path) {
    const char *prefix = getenv("FAILED_IO_PREFIX");
    if (!path || strncmp(path, prefix, strlen(prefix)) != 0 || ++access_count != atol(getenv("FAILED_IO_NUMBER"))) {
        return 0;
    }
    int report = syscall(SYS_openat, AT_FDCWD, getenv("FAILED_IO_REPORT"), O_WRONLY | O_CREAT, 0600);
    dprintf(report, "%s %s", call, path);
    close(report);
    errno = atoi(getenv("FAILED_IO_ERRNO"));
    return 1;
}

static int fail_descriptor(const char *call, int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && fail_path(call, path);
}

#define FORWARD(name, ...) ((typeof(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
#define WRAP_PATH(name, path, parameters, ...) \
    int name parameters { return fail_path(#name, path) ? -1 : FORWARD(name, __VA_ARGS__); }
#define WRAP_DESCRIPTOR(type, name, parameters, ...) \
    type name parameters { return fail_descriptor(#name, file) ? -1 : FORWARD(name, __VA_ARGS__); }

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    return fail_path("open64", path) ? -1 : FORWARD(open64, path, flags, mode);
}

DIR *opendir(const char *path) { return fail_path("opendir", path) ? NULL : FORWARD(opendir, path); }

WRAP_PATH(mkdir, path, (const char *path, mode_t mode), path, mode)
WRAP_PATH(rename, target, (const char *source, const char *target), source, target)
WRAP_PATH(statx, path, (int at, const char *path, int flags, unsigned mask, struct statx *status), at, path, flags, mask, status)
WRAP_DESCRIPTOR(ssize_t, read, (int file, void *bytes, size_t count), file, bytes, count)
WRAP_DESCRIPTOR(ssize_t, write, (int file, const void *bytes, size_t count), file, bytes, count)
WRAP_DESCRIPTOR(ssize_t, pread64, (int file, void *bytes, size_t count, off64_t offset), file, bytes, count, offset)
WRAP_DESCRIPTOR(ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t offset), file, bytes, count, offset)
WRAP_DESCRIPTOR(int, ftruncate64, (int file, off64_t length), file, length)
WRAP_DESCRIPTOR(int, fsync, (int file), file)
WRAP_DESCRIPTOR(int, fdatasync, (int file), file)
