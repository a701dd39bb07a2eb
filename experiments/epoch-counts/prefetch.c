// LD_PRELOAD: a chain replica prefetches its stack and the start of its heap when it wakes.
// PREFETCH_STACK_KIB and PREFETCH_HEAP_KIB set the sizes, and PREFETCH_SLEEP_US the shortest wait that counts.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static long stack_bytes, heap_bytes, min_sleep_us;
static char *heap_start;
static __thread int is_main_thread;

static long read_setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

__attribute__((constructor)) static void start(int argument_count, char **arguments) {
    for (int index = 0; index < argument_count; index++) is_main_thread |= strstr(arguments[index], "/chain-") != 0;
    stack_bytes = read_setting("PREFETCH_STACK_KIB") << 10;
    heap_bytes = read_setting("PREFETCH_HEAP_KIB") << 10;
    min_sleep_us = read_setting("PREFETCH_SLEEP_US");
    heap_start = sbrk(0);
}

static long read_time_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void prefetch_stack(void) {
    char *top = __builtin_frame_address(0);
    for (long offset = 0; offset < stack_bytes; offset += 64) __builtin_prefetch(top - offset, 1, 2);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *duration, struct timespec *remainder) {
    static int (*next)(clockid_t, int, const struct timespec *, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_nanosleep");
    int result = next(clock, flags, duration, remainder);
    if (is_main_thread && result == 0) {
        char *end = sbrk(0);
        for (char *line = heap_start; line < end && line < heap_start + heap_bytes; line += 64) __builtin_prefetch(line, 0, 2);
        prefetch_stack();
    }
    return result;
}

int epoll_wait(int poller, struct epoll_event *events, int capacity, int timeout_ms) {
    static int (*next)(int, struct epoll_event *, int, int);
    if (!next) next = dlsym(RTLD_NEXT, "epoll_wait");
    if (!is_main_thread || timeout_ms == 0 || !stack_bytes) return next(poller, events, capacity, timeout_ms);
    long start_us = read_time_us();
    int result = next(poller, events, capacity, timeout_ms);
    if (result > 0 && read_time_us() - start_us >= min_sleep_us) prefetch_stack();
    return result;
}
