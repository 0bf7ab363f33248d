/* Loaded into the command with LD_PRELOAD, to bring a fault at an exact step. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_named(const char *variable, const char *from, const char *to) {
    const char *path = getenv(variable);
    return path && (!strcmp(from, path) || !strcmp(to, path));
}

static int is_doomed;

/* Kills the process when it first deletes a folder's content after a rename to the path in KILL_AFTER. */
int unlinkat(int folder, const char *path, int flags) {
    if (is_doomed) raise(SIGKILL);
    return syscall(SYS_unlinkat, folder, path, flags);
}

/* Kills the process just before it renames something from or to the path in KILL_AT. For that in
 * PAUSE_AT it once makes the folder "paused", and waits up to two minutes for it to be removed. */
int rename(const char *from, const char *to) {
    static int pauses;
    if (is_named("KILL_AT", from, to)) raise(SIGKILL);
    is_doomed |= is_named("KILL_AFTER", to, to);
    if (is_named("PAUSE_AT", from, to) && pauses++ == 0 && mkdir("paused", 0700) == 0) {
        for (int waits = 0; waits < 12000 && access("paused", F_OK) == 0; waits++) usleep(10000);
    }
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

/* If FAT_TIMES is set, a file has one time for its last write and its last change, in even seconds. */
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, folder, path, flags, mask, found);
    if (result == 0 && getenv("FAT_TIMES")) {
        found->stx_mtime = (struct statx_timestamp){.tv_sec = found->stx_mtime.tv_sec & ~1};
        found->stx_ctime = found->stx_mtime;
    }
    return result;
}

/* A file whose path holds the text in NO_LOCKS_ON is on a disk that has no locks. */
int flock(int file, int how) {
    char link[32], path[4096] = "";
    const char *text = getenv("NO_LOCKS_ON");
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (text && readlink(link, path, sizeof path - 1) > 0 && strstr(path, text)) {
        errno = ENOSYS;
        return -1;
    }
    return syscall(SYS_flock, file, how);
}

/* If NO_FOLDER_SYNCS is set, the disk cannot sync a folder. */
int fsync(int file) {
    struct stat found;
    if (getenv("NO_FOLDER_SYNCS") && fstat(file, &found) == 0 && S_ISDIR(found.st_mode)) {
        errno = EINVAL;
        return -1;
    }
    return syscall(SYS_fsync, file);
}
