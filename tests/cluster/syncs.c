/* Loaded into a node with LD_PRELOAD. Its syncs fail while the path in FAIL_SYNCS_WHILE exists,
 * hang while that in HANG_SYNCS_WHILE does, and are slow while that in SLOW_SYNCS_WHILE does. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int exists(const char *variable) {
    const char *path = getenv(variable);
    return path && access(path, F_OK) == 0;
}

static int sync_by(long call, int file) {
    while (exists("HANG_SYNCS_WHILE")) usleep(100000);
    if (exists("SLOW_SYNCS_WHILE")) usleep(300000);
    if (!exists("FAIL_SYNCS_WHILE")) return syscall(call, file);
    errno = EIO;
    return -1;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }

int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
