/* Loaded into the command with LD_PRELOAD, to bring a fault at an exact step. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

/* Kills the process just before it renames something from or to the path in KILL_AT. */
int rename(const char *from, const char *to) {
    const char *path = getenv("KILL_AT");
    if (path && (!strcmp(from, path) || !strcmp(to, path))) raise(SIGKILL);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

/* Fails once if FAIL_FIRST_CHMOD is set. */
int chmod(const char *path, mode_t mode) {
    static int calls;
    if (getenv("FAIL_FIRST_CHMOD") && calls++ == 0) {
        errno = EIO;
        return -1;
    }
    return fchmodat(AT_FDCWD, path, mode, 0);
}
