/* Preloaded to imitate a suspend: CLOCK_MONOTONIC is one second behind for each byte of $SUSPEND_FILE. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    struct stat status;
    if (result == 0 && clock_id == CLOCK_MONOTONIC && stat(getenv("SUSPEND_FILE"), &status) == 0)
        time->tv_sec -= status.st_size;
    return result;
}
