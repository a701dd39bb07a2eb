// An LD_PRELOAD library that slows the monotonic clock and the wall clock of one process. Neither steps back.
// CLOCK_SLOWDOWN_FILE holds two int64 values: the CLOCK_MONOTONIC nanoseconds at which the slowdown starts,
// and the percentage of elapsed time that both clocks lose from then on.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000

static volatile struct { int64_t start_ns, loss_percent; } *slowdown;

__attribute__((constructor)) static void map_slowdown(void) {
    const char *path = getenv("CLOCK_SLOWDOWN_FILE");
    if (path) slowdown = mmap(NULL, sizeof *slowdown, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
}

static int64_t read_clock_ns(clockid_t clock) {
    struct timespec time;
    syscall(SYS_clock_gettime, clock, &time);
    return time.tv_sec * NANOSECONDS_PER_SECOND + time.tv_nsec;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!slowdown || (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME)) {
        return syscall(SYS_clock_gettime, clock, time);
    }
    int64_t monotonic_ns = read_clock_ns(CLOCK_MONOTONIC), elapsed_ns = monotonic_ns - slowdown->start_ns;
    int64_t time_ns = clock == CLOCK_MONOTONIC ? monotonic_ns : read_clock_ns(clock);
    if (elapsed_ns > 0) time_ns -= elapsed_ns * slowdown->loss_percent / 100;
    *time = (struct timespec){time_ns / NANOSECONDS_PER_SECOND, time_ns % NANOSECONDS_PER_SECOND};
    return 0;
}
