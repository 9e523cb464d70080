// Preload this into a mount server to change how its pinned threads wait for requests. WAKEUP_MODE is a sum of:
// 1 yields after an answer, 2 waits in poll, 4 uses SCHED_IDLE, 16 spins, and 64 spins only after a release.
#define _GNU_SOURCE
#include <poll.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread int is_pinned;
static int mode;

__attribute__((constructor)) static void read_mode(void) { mode = atoi(getenv("WAKEUP_MODE")); }

int sched_setscheduler(pid_t id, int policy, const struct sched_param *parameters) {
    is_pinned |= policy == SCHED_BATCH;
    if (policy == SCHED_BATCH && mode & 4) policy = SCHED_IDLE;
    return syscall(SYS_sched_setscheduler, id, policy, parameters);
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    if (is_pinned && length > 1000000) {
        // The buffer still has the last request.
        int was_release = ((int *)buffer)[1] == 18;
        int spin_count = mode & 16 ? 30 : mode & 64 && was_release ? 100 : 0;
        struct pollfd request = {descriptor, POLLIN};
        while (spin_count-- && !poll(&request, 1, 0)) sched_yield();
        if (mode & 1 && !was_release) sched_yield();
        if (was_release ? mode & 64 : mode & 2) poll(&request, 1, -1);
    }
    return syscall(SYS_read, descriptor, buffer, length);
}
