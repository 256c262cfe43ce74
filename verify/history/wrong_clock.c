// Preloaded, it sets a process's wall clock wrong by the nanoseconds in the file that CLOCK_ERROR names.
// The file is mapped, so writing to it makes the clock jump.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*true_gettime)(clockid_t, struct timespec *);
static volatile int64_t *error_ns;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_gettime) {
        error_ns = mmap(NULL, sizeof *error_ns, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY), 0);
        true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int failed = true_gettime(clock, time);
    if (!failed && clock == CLOCK_REALTIME) {
        int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + *error_ns;
        time->tv_sec = ns / 1000000000;
        time->tv_nsec = ns % 1000000000;
    }
    return failed;
}
